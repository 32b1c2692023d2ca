# Every file says whose it is

Status: current.

**Problem.** An outside test stopped a cluster, copied another shard's `store/` over one follower's, and started it. The store's checkpoint had a later
ballot than any log, so the follower took it for a snapshot that it had installed just before a crash, and reset its log to it. It then had the most recent
log, and both sound replicas copied it. Only the folder had an `identity` file, and only the log had an origin.

## What ties a file to its node

| Option | Verdict |
| --- | --- |
| Refuse a store that is ahead of its log | A snapshot's install legally leaves that, and a foreign store can also be behind. |
| An `identity` file in `log/` and in `store/` | Misses single files, such as a copied `layout`. |
| Seed every checksum with the identity | Catches all, but reports it as damage. A damaged copy is deleted after the rebuild, and this one may be another shard's last. |
| **A label under each file's checksum** | Chosen. It names the cluster, the shard, the node, the origin, and a random number that a log shares with its store. |

The node's name is in it because a sibling's log holds the sibling's promises. Used here, it is an old disk that claims to be whole.

Tables are the exception. Snapshots copy them byte for byte, so their label names whoever first wrote them. What ties one to the store is its random salt, which
the layout lists. We had assumed that this already caught a foreign table at the start. It did not for a table of the same shape, as a replica with the same rows
has: the list of blocks had no salt, so only reading a block found it. The salt is now in the trailer.

A segment had no header. A foreign one was noticed only because its frames failed their salted checksums, so an unused spare, which is all zeros, would have passed.

Notes have a label too. A foreign `successors.note` would have told the node that servers had been replaced, and it would have told its peers.

## The store's origin

`skein vouch` gives a log a new origin while its store is in use, and the two files cannot change at once.

We first meant to put the origin in the protocol's checkpoint, and to have a replica refuse a snapshot with another. That deadlocks after a vouch: the last
replica cannot make a new checkpoint without a quorum, and the quorum needs its snapshot. So the protocol is not involved. The log tells the store of each origin
that it has saved, and the store writes that on its next layout and on each snapshot. A store with another origin than its log is accepted only if the log
contains its checkpoint, or still names that origin as its former one.

*When it fires wrongly:* a running follower is vouched for, its log stalls for a whole election while its store saves a checkpoint, and it crashes between its next two saves.
It is then rebuilt, and its copy is kept. We have not seen that happen.

*What it does not catch:* an older version of a node's own file is an old disk, as before. A segment from a copy of the node's own folder that has since gone on
under another origin is caught only if its frames do not line up with the others.

## The two copies of a table's block list

They were adjacent, so in any table with fewer than about 500 blocks one 4 KiB sector could hold both. The second now begins a page.

The padding broke five tests of space at first, whose tables are 4 KiB: merges took it for garbage. Counting the trailers without the padding still tipped one test's
merge the other way. Merges now go by the size of the blocks and the locator alone.

## Tests

`crates/storage/tests/foreign.rs` tries six kinds of file or folder from five kinds of stranger, all with the same rows. `foreign_files_are_quarantined_and_no_peer_copies_them` plays
the outside recipe and three more on real processes; before the change its first read found the key gone. `any_one_bad_sector_of_a_table_is_repaired` spoils each sector in turn.
