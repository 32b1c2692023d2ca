# Five replicas with a hung disk and a slow one can take over 20 s to find a leader

Status: open.

## How it showed

In the simulator, after [the fix for broken links](five-replicas-with-a-broken-link-can-have-no-leader.md). Of 297 draws with a hung disk in which some replica reached a majority that could save, 6 had no commit for over 20 s, and the longest for 40 s.
Each of the six had two replicas hung or dead, a broken link, and a disk that took 1.3 to 2.9 s in every majority. Where a majority of sound disks was in touch, the longest wait was 7 s.

## Cause

For its first 10 s a hung disk looks like a slow one. The replicas then take turns at campaigning, and each turn costs several slow saves.
A trace showed a greater waste. The one replica that reached a majority had the slow disk, so it handed over a second after its election.

## Fix

In part. From level 3, a leader of five whose disk is slow searches for the silent replicas. It stays unless the others may be a majority of quick disks, or, once its own save has taken 3 s, of disks that have not stalled.
That counts towards no vote, ack or read.

A new sweep drew five replicas as sound, dead, hung or slow, with up to three broken links, mostly such that every majority needs a slow disk:

| Saves | Draws | | Mean time to the first commit | Over 20 s | Of those, with a hung disk | Longest |
| --- | --- | --- | --- | --- | --- | --- |
| 1.1 to 3 s | 316 | Before | 7.1 s | 19 | 13 | 49 s |
| | | After | 5.2 s | 8 | 4 | 27 s |
| 1.1 to 4.8 s | 194 | Before | 9.9 s | 25 | 11 | 50 s or more |
| | | After | 7.6 s | 15 | 7 | 50 s or more |

Four draws of the second kind became over 3 s slower. While such a leader stays, leadership does not return to the first replica.

## Test

`five_replicas_soon_serve_with_a_hung_disk_a_slow_one_a_dead_one_and_a_broken_link` in `testing/sim/tests/sim/slow_disks.rs` took 40 s, takes 3 s, and has a mutant.
`five_replicas_soon_serve_with_two_dead_two_slow_disks_and_a_broken_link` is expected to fail.

## Attempts that failed

Counting a peer as silent once its save has taken 10 s, so that no later candidate waits for it. The longest wait fell to 29 s, but 7 draws took over 20 s, and one with no broken link rose from 16 to 25 s.

On the 316 draws, these left 17 to 20 over 20 s:

- No pre-vote from a replica that is still saving its last promise, or whose save has taken over 1 or 3 s and twice as long as its last.
- That, and a candidate or a leader that stops waiting for a stalled disk once a search has found another replica.

Together with the fix, the best of them left 5 and a mean of 5.0 s. That did not seem worth three more rules.

## Elections that go on

A sweep of 377 random layouts in the simulator found one in which an idle shard holds about one election a minute: b's disk hangs, those of d and e take 1,177 ms, and the link from b to a is cut.
The cause was not traced, and 0.3.0 was not tried. `five_replicas_stop_electing_once_nobody_has_done_better` leaves that layout out. Six other layouts had no leader after 40 s, and had one 10 s later.
