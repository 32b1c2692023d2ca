# The Rust client moved to another cluster

Status: fixed, unless the nodes of both clusters run 0.2.0. A model testing clients found it.

## How it showed

A retired server's address went to another unlocked cluster. After a second without a leader, `skein import` put 3,625 of its 6,000 keys there, and reported success.

## Cause

To outlast replaced servers, the client keeps every address that it has known, and asks them when a shard is silent. It believed whoever answered.

## Fix

`INFO` names the cluster, as `skein_cluster`. The client links to no node that names another, and takes lists of servers only from those that name its own.
A cluster with exactly the servers that the client follows is taken for its own, so that it outlasts a restore onto the same machines, as it did in 0.2.0.

## Test

`rust_client::a_client_stays_with_its_cluster_although_another_has_a_retired_address`, and `a_client_follows_a_cluster_that_is_rebuilt_in_place`.

## Cost

One more round trip when a client connects. It notices a rebuilt cluster up to a second later.
