# Five replicas can have no leader if a link is broken, and two are down or slow

Status: fixed. [A replica that lags](five-replicas-cannot-elect-the-one-that-lags.md) needed another fix.

## How it showed

In the simulator, in the sweep for [a slow minority](five-replicas-with-a-slow-minority-have-no-leader.md), alike before and after that fix. For example, `s0d` hangs, `s0e` takes 2 s for each save, and `s0a` does not hear `s0c`.
The shard served nothing in the next 40 s, although `s0b` reaches a quick majority. Of 10,832 combinations in which three replicas that can save were all in touch, 493 served nothing in the last 20 s. Before that fix it was 3,026.

Without a broken link, it took slower disks. With the leader and one more replica dead, and two or three saving in 4.5 s, nothing was served in 40 s. One such case showed at 3.5 s, and none at 3 s. That was not traced.

Requests are refused, and nothing is lost. The sweep found no such case among three replicas.

## Cause

A pre-vote needs no disk, and a replica sees only its own links. So one that waits for slow disks cannot know whether another would do better, and gives up to let it try. But nothing made another try, or learned that none could:

- The replica that had given up knew first that there was no leader, and was elected again, every few seconds for ever.
- A leader with a slow disk handed over to a quick follower that reached no majority, was elected again, and handed over again.
- Replicas whose disks had hung for good granted pre-votes, so candidates that needed them waited 10 s each.

The first guess, that the highest of simultaneous ballots prevails, explained few cases.

## Fix

A replica that has given up over slow disks lets the others go first: 450 ms for each that has not had a turn since, as the ballots' rounds show. If it is elected all the same, it waits for any majority that is in touch, muted and for up to 10 s as before.
It forgets this after 10 s under a leader whose majority is timely. See `crates/protocol/src/group/leadership/turns.rs`. A replica whose save has taken over 10 s grants no pre-vote. None of this counts towards a vote, an ack or a read.

## Test

In `testing/sim/tests/sim/slow_disks.rs`: `five_replicas_serve_with_a_hung_disk_a_slow_one_and_a_broken_link` and `five_replicas_take_turns_until_one_can_lead_across_broken_links`. Each of the three rules has a mutant.
The fix hid the mutant `PrepareWaitsForProbe` from its test, so that has a new one, which counts campaigns.

**A sweep in the simulator.** Each replica was sound, dead, hung or slow (1.1 to 3 s a save), with up to three links cut one way or both. In 1,257 of 1,500 draws, some replica that could save reached a majority of such.
Each live replica had a client for 60 s.

| | No commit in the last 30 s | First commit after 20 s, or never |
| --- | --- | --- |
| Before | 142 | 97 |
| Turns, timed from the loss of the leader, and the last resort | 32 | |
| Timed from the first granted pre-vote, and a transfer for a slow log counts as giving up | 10 | |
| No pre-votes from hung disks | 2 | 38 |
| That, without the last resort | 72 | |
| That, without the head start | 2 | |

The rows with one figure ran only the 142. The head start matters in the 25 of them where some leader needs no slow disk: 659 commits in 30 s with it, and 156 without. In the rest it delays the first commit by 2 s.
No draw lost half its commits, or began 10 s later. For 301 draws of three replicas, the totals were the same before and after.

## Cost

If a replica has given up over slow disks, and within 10 s is the only one that can be elected, that election takes up to 0.9 s longer among three, and 1.8 s among five.
With hung disks, finding the right leader can still take over 20 s.

## Attempts that failed

Timing the head start from the loss of the leader. A replica that does not hear the current candidate has been without a leader all along, so two such replicas took every turn.
