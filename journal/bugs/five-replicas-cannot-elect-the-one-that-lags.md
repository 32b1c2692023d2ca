# Five replicas have no leader if the only one that reaches a majority lags

Status: fixed.

## How it showed

In 2 of 1,257 draws of the sweep for [a broken link](five-replicas-with-a-broken-link-can-have-no-leader.md), before and after that fix. It needs no slow disk. `s0b` misses a write. Then the leader and one more replica die,
and the link between the two that have the write is broken. Requests are refused until the link or a replica is back, and nothing is lost.

Five replicas also had no leader if two were down, and two or three took 4.5 s for each save.

## Cause

The most recent log wins an election, as in Raft. The replicas that have it reach no majority, and the one that does cannot catch up without a leader.

The slow disks had another cause. A candidate of five asks each peer twice. The first answer can take two saves, and the second then waited for a probe of the disk. After three saves the candidate had given up.

## Fix

A follower that has had no leader for a second **borrows** the log of a peer whose pre-vote shows a more recent one (`group/borrowing.rs`). If that peer has dropped the blocks, it takes a snapshot, as from a leader.

Elections and commits are counted as before. Any log is a prefix of the log of the leader that wrote its last block. So to borrow it is to get that leader's appends late, and not to ack them. Suppose that the follower has acked a block under
ballot *p*, which a majority also acks, sooner or later. Its own log then ends in ballot *p* or later. A more recent log either extends that, or ends in a later ballot, whose leader was elected with the block.
So the block is never overwritten. The follower checks each answer against its log as it is then, and first promises the ballot of the log's last block.

A promise that is saved already is now repeated at once while the disk is only being probed.

## Test

`five_replicas_serve_although_the_only_one_that_reaches_a_majority_lags` and `five_replicas_elect_with_two_dead_and_very_slow_disks` in `testing/sim/tests/sim/slow_disks.rs`, and `borrowing.rs`. They catch three mutants.
The seeds have a new fault, `LaggingHub`, which leaves a replica that lags as the only one with links.

With two of five dead and saves of 4 to 4.9 s, 9 of 36 cases committed nothing in the first minute. Now none does, and they commit about as often as three replicas. From 5 s a save on, a disk counts as hung, as among three.

## Cost

None while there is a leader. Three replicas never borrow, since the argument for [a quick transfer](../succession.md) assumes that blocks come only from leaders and recoveries.

## Attempts that failed

None was built. A candidate could copy the best log among its promises, as in classic Paxos. But replicas that lag would then have to be granted pre-votes, and would compete with better ones in every failover.
