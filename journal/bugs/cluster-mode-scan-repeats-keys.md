# A cluster-mode scan can repeat keys

Status: open, though Redis promises no more. The manual lists it, and a model reproduced the first case.

## How it shows

A cluster-mode client scans each master in turn. If it has finished with a shard, that shard is removed, and it then scans the shard that inherits its share, it gets those keys twice.
Without a `cluster_port`, it gets every key from every master.

## Why it is hard

The heir sees `SCAN 0`, perhaps on a new connection. A client that fetched its map after the removal sends the same bytes, and would miss keys unless it got the inherited ones.
Likewise a node without a second port cannot tell a cluster-mode client's `SCAN` from an ordinary one. A repeated key is the lesser harm, and the manual of Redis's `SCAN` says that an element may be returned several times, which applications must handle.

A cursor could record the shares with which it began, which would help a scan that is already under way at the heir. But a client that goes on after the removed shard's error would then miss keys.

That is no proof for the first case. The new map could name the heir at another address, so that the two clients' bytes differ. It would take a further port on every node for each removal, and was not built.

## Test

`slot_map::a_scan_of_each_master_across_a_removal_repeats_no_key` is expected to fail.
