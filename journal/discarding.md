# A replica with no room for a snapshot

Status: current.

## The problem

The cluster test `nothing_that_a_full_shard_accepts_uses_up_its_reserve` failed now and then on a crowded machine. A full shard keeps only 1 MiB of log for a replica that lags, so a
follower that is slow for a moment needs a snapshot. By then its peers had rewritten their tables, so it could reuse few of its own. It had 77 MiB of store on a disk of 96 MiB, the
snapshot had 54 MiB, and it tried without end. The documents sent an operator to empty its folder. Killing a follower of a full shard and deleting a third of the keys gives the same stall without any load.

## The options

| Option | Verdict |
| --- | --- |
| Keep more log | The reserve has no room for it, and a replica can always be away for longer. |
| Have the leader wait for the slowest follower | One dead replica would stop the deletes that a full shard needs. |
| Rebuild as after damage, and delete the quarantined copy | The replica forgets its promises and counts as a lost disk. One real loss during the copy would stop the shard for an operator. |
| Delete the store, and keep the log | A log without the store that it continues is a new state for the whole protocol. And the snapshot replaces that log anyway. |
| Delete old tables as new ones arrive | A crash leaves half of each store, so it needs the same proof, and more code. |
| **Delete the store and the log's blocks, and keep the hard state** | Chosen. The replica is then one that has lagged since the first block, which the protocol knows already. |

Only the last was built ([`discard.rs`](../crates/disk/src/discard.rs)). It adds no message: the head of a snapshot says how far a peer's store reaches.

## Why it loses nothing

Being told that it is too far behind is not enough. That is one peer's word, and the replica's log may still be the second copy of a committed block. So it asks for the heads of all
its peers' snapshots, and goes on only if a majority of the shard, without it, have checkpoints beyond the end of its log, which is frozen meanwhile. Then each committed block that it has is in a
majority of stores, and its other blocks can never be committed. An election needs one of that majority, who refuses every candidate that this replica would have refused.

| What if | Then |
| --- | --- |
| The disk was full only briefly | It costs a restart and a whole copy. The first three failures are let pass. |
| Two replicas do it at once | One that the other has counted on can go only if a majority is further ahead still. |
| It crashes on the way | The marker is removed last, and each step can be repeated. |
| The snapshot does not fit even then | An empty store is not discarded, so it waits for room and does not restart again. |
| A peer is down or empty | With three replicas it waits. Its old store is all that an unsafe recovery would have if the last good disk failed. |

## What was wrong at first

A snapshot that arrived whole and was too old reset the count of failures. With an empty peer in the rotation the count never passed two, so the replica retried several times a second and
logged each try. The test with an empty peer found it.

The same test then found a deadlock. The empty peer copied the stale replica's snapshot, and so there were two stale stores, neither with a majority ahead of it. A replica that is still being
rebuilt has acked nothing, so it now needs only one peer that is ahead. If the stale snapshot fits its disk and the current one does not, it may copy and discard the stale one again and again,
until it is given room. Refusing a snapshot that ends before the log on offer would prevent that, and was not tried.

## How it is tested

Two tests in `full_disks.rs` run on real, small file systems: one in which the store must go, which fails without the change, and one in which it must stay until a wiped peer has caught up.
The joint simulation does not count a discarded store as a bad disk, so its other faults still strike that shard. The first 6,000 seeds discarded 137 stores.
One of them failed, with no discarding in it: a stuck store beside a dead peer, which is among [the known limits](progress.md#limits).
