# A feed, a following backup and an idle Rust client lost a cluster whose servers were all replaced

Status: fixed. Found by a model testing backups.

## How it showed

The three servers of a cluster of one shard were replaced in turn. From the third on, `backup --follow` archived nothing and `skein feed` printed only empty lines. Neither ended.

## Cause

A reader asked for a new list of servers only after all that it knew had failed, and then asked just those. It also took any node's list in place of its own, even an older one.
The backup's copier and its reports to the metrics never learned of a successor. A Rust client learned of them only from shards that it was using at the time.

## Fix

A reader asks a random node for its `/config` every second, and merges that by generations, as the nodes do. `/config` is what 0.2.0's nodes have too, so the directory's format is unchanged. The copier uses the same addresses.
If no node and no seed has answered for 30 s, the reader ends with `FeedError::Lost`.

The client port has no generations, so a client's lists only add to its contacts. It keeps the connection on which it fetched the map, and sends `INFO` there every second.

The shards at which a mark begins are refreshed with the servers. By reading, a mark could otherwise keep naming a shard that had left and was not yet removed.

## Test

`feed::replaced` in the cluster tests, and `what_an_outdated_node_says_undoes_nothing` in `skein-client`.

## Cost

Two HTTP requests a second for each reader. One more connection and one `INFO` a second for each `Client::connect`.

A feed or a backup no longer waits out an outage of every node that is longer than 30 s. No reader can tell that from a cluster that has moved.

## Attempts that failed

None was built.
