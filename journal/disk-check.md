# A review: failing disks during elections

Status: a record of a model's review.

[Judging health by progress](progress.md) added several guards. This review read them for cases in which they fire wrongly, twice or
during an election, and tried each suspicion on real processes. It found four bugs. All stopped a shard or a replica, and none gave a wrong answer.

## Method

Each node had a small `tmpfs` of its own and 8 MiB of cache. A preloaded library delayed, hung or failed its reads, writes and syncs. Another
program filled the disks, flipped bits and zeroed sectors. Shards had three or five replicas, and were written, only read, or idle.

Four clients recorded every request and reply. They wrote versioned values, each key from one client, and raised two counters in one block. A
value had to be intact, no older than the last acknowledged one, and no newer than the last one sent. The counters had to be equal, and in
real-time order. Every key was read at the end. While a minority of the disks was bad, the shard had to serve within 25 s: the machine was crowded, so no
smaller delay was judged. The driver was a script for this one use. The tests named below are what remains.

Some 450 trials with 4.7 million answered requests showed no lost write, no wrong answer and no panic.

## What was found

**1. A slow disk was worse than a hung one.** With one disk of three that took 0.7 s to save, restarting a healthy replica stopped the shard until
that disk was quick again. A peer's answer waits for the save under way and for the next. The restarted replica starts over after a second, and
the peer answered from memory only once a single save had taken a second. Between 0.5 and 1 s neither happened. A peer now also answers from memory once a save has taken a quarter of a second. The
safety of such an answer never rested on the length of the wait. Test: `nor_for_one_whose_log_is_slow`.

**2. Elections had the same gap.** A candidate gave up after a second, its own save included, and asked again under a new ballot. When an excluded replica
came back beside a slow one, the leader won under the old members, stood again at once to readmit it, and timed out, for ever. Two replicas were sound all
the while. And with all disks at 0.6 s, a shard never elected a leader again. A candidate now counts from its own save, and waits two seconds once any peer has
promised. Test: `elections_end_although_saves_take_most_of_a_second`.

The first version gave every candidate two seconds, and `a_forgotten_promise_elects_nobody` failed. The test was right: a candidate that hears nobody may still be heard, and keeps
its peers loyal. Doubling the wait after each failure was not built, because in this loop every other election succeeds.

**3. Read errors caused a crash loop.** A table that had just been written and could not be opened counted as a damaged store. So a node whose reads failed
quarantined its sound log and store, copied a snapshot, could not open that either, and went round up to thirty times a second. Each start cost an election, and 650 rounds filled its
disk with quarantined copies. A new table is no part of the store, so this is now an I/O error: the node stops and leaves its files alone.
Test: `a_disk_that_cannot_read_back_a_new_table_stops_its_node_and_costs_no_data`.

**4. A leader whose reads hung kept the lead, and reported good health.** Requests wait for their records before the replica sees them, so neither the log nor the applier
was late. This was tried on ext4, with the tables evicted from the page cache. The disk threads now count such reads, and "some are under way and none ends" is one more
wait of the store. Test: `a_leader_whose_reads_hang_gives_way_although_it_can_save`.

At first the reads of certifying and applying counted too. Most of those are served from memory, so any other traffic passed for progress, and the guard worked only on
an idle shard. Now only the threads that fetch for requests count. Test: `reads_count_as_hung_although_other_requests_go_on`.

That is a new guard, so it was made to fire wrongly, with the reads of all three replicas delayed alike for 25 s:

| Each read takes | 0.8 s | 2.5 s | 5 s | For ever |
| --- | --- | --- | --- | --- |
| Elections | 0 | 0 | 1 | 2 |

## What remains

- **A hung disk can silence a node altogether**: while it opens its files, or if its event loop reads a table. A peer that restarts before it is excluded then
  waits for it, as for a dead one. The documents said that a hung replica always answers, and are corrected. On `tmpfs`, which cannot say whether a read would wait, a leader under load
  gets there at once. Mending it would take a second thread that answers for the replica's state.
- **A replica can fill a small disk with its own log.** With its store hung for 30 s under load, one used up 120 MiB and its reserve, for a small save takes a whole page. Afterwards neither
  log nor store could save until it was given room. It said so, and the shard served.
- A table whose two block lists both fail to be read at a start still has the node rebuilt, even if the error would have passed.
- The reads of `SCAN` and of expiry are not counted as in 4.

## What held

| Trial | Runs | Result |
| --- | --- | --- |
| A crash under load, then flipped bits in one or two replicas, mostly in the newest tables; sometimes a sound replica then dies | 216 | Served within 1.2 s. 286 tables were repaired, 3 stores replaced, and no replica was emptied. |
| A disk filled from outside, then restarts of the others, the return of the lead, or a power cut | 7 | Served within 1.3 s |
| Writes hang on a shard that is only read or idle, and a healthy replica restarts 0 to 10 s later | 5 | Served within a second, and `/health` did not answer 200 |
| The same sector zeroed in every table of one replica, at its start or among its last three | 4 | Repaired, with no rebuild |
| A bit flipped or a sector zeroed in the last frames of a minority's logs, after a crash of all | 27 | Nothing lost |
| A full, hung, slow or damaged disk at either end of a snapshot | 16 | Served, but for two whose disk hung while the node opened its files |
| Damaged tables on replicas that lag, with a crash, restart, pause, hang or full disk during their return | 54 | Served |
| Random mixes of all these, with disks that flap, wipes, handovers and pauses | About 30, of 30 to 70 s | Only the findings above |
| Repairs held back for 10 s so that stores must be replaced, then a crash, restart, hang or full disk, in 23 runs as the replacement began | 30 | Served. 26 stores were replaced, and no replica was emptied. |
