# Five replicas with a hung disk and a slow one can take over 20 s to find a leader

Status: open.

## How it showed

In the simulator, after [the fix for broken links](five-replicas-with-a-broken-link-can-have-no-leader.md). Of 297 draws with a hung disk in which some replica reached a majority that could save, 6 had no commit for over 20 s, and the longest for 40 s.
Each of the six had two replicas hung or dead, a broken link, and a disk that took 1.3 to 2.9 s in every majority. Where a majority of sound disks was in touch, the longest wait was 7 s.

## Cause

For its first 10 s a hung disk looks like a slow one. The replicas then take turns at campaigning, and each turn costs several slow saves.

## Fix

None.

## Test

`five_replicas_soon_serve_with_a_hung_disk_a_slow_one_a_dead_one_and_a_broken_link` in `testing/sim/tests/sim/slow_disks.rs` is expected to fail.

## Attempts that failed

Counting a peer as silent once its save has taken 10 s, so that no later candidate waits for it. The longest wait fell to 29 s, but 7 draws took over 20 s, and one with no broken link rose from 16 to 25 s.
