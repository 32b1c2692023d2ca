# In an idle shard, a damaged store can wait long for its replacement

Status: fixed. A cluster test failed once, on a machine with three times as much work as cores.

## How it showed

A follower had a damaged range that was too large for a patch, and that nobody read. For a minute it copied the leader's snapshot every 12 s, and used none. The shard served throughout.

## Cause

The leader kept sending the same checkpoint. A replica cannot use one that is older than its own, an idle leader makes another only once a minute, and the replica keeps to that peer.

## Fix

A replica that has sent a snapshot makes a checkpoint.

## Test

`repair::a_store_is_replaced_although_the_checkpoints_of_its_idle_peers_are_older`.

## Cost

One checkpoint for each snapshot.
