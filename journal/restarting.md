# Restarting without being noticed

Status: current.

**The problem.** A leader already handed over on SIGTERM, but then ended 100 ms later whatever its clients were doing, and
a follower ended at once. And leaders stayed wherever the last failover had put them, so after a rolling restart some
machines would lead every shard that they had.

**Letting clients go.** A stopping node closes each connection when it waits for nothing and is in no `MULTI` or `WATCH`.
Answering `TRYAGAIN` to push clients away would have been simpler, but it is an error that they see. Ceasing to read at
once would hold a busy client's new requests behind its slowest old one. So busy connections are served for another
second, in which Skein's client sees that the node no longer leads, and moves.

**Going home.** It is the leader that decides, and that remembers how often it has given the lead back. The first replica
knows its own health better, but one that keeps crashing would forget its backoff each time. Seen on real processes,
seven shards went home within 2 s of each other, and the longest time without a commit on each was 14 to 23 ms.

**Answering those who ask too early.** A node that lost a shard's leader asked who leads, got no answer because the heir
was still being elected, and asked again 12 ms later. Now a replica without a leader remembers who asked, and tells them if it
comes to lead.
In the simulator, the slowest cross-shard commit around a handover fell from 20 message delays to 9.

At first only candidates remembered, and the transcript `leader_dies` failed: another shard now found the new leader before
the delegate did, and chased a part that had not come. That laid bare an older stall. The refusal went to the delegate
alone, so the chaser held its keys for 50 ms more, until it chased again. It is now told too. The runs below that are
marked "after" had only the first version.

## Measured

`skein bench --fault rolling-restart` on 8 × 3 with 1 ms of delay: 24 restarts back to back, which take 4 to 9 s. The p99
is of every booking in that time. Others kept the 32-core machine busy, so that runs often missed 50 ms outside the
restarts too. This is every run that was made, and each had a clean audit.

| Client | Rate | Load average | p99 in ms, before that last change | p99 after it |
| --- | --- | --- | --- | --- |
| Skein's | 3,000 | 104; 28 | 50.2; 26.7 | |
| Skein's | 5,000 | over 130 | 52.0 | |
| Skein's | 10,000 | 29 | 60.1 | |
| Skein's, alternating between the two builds | 10,000 | 80 to 89 | 91.4; 27.9; 37.6 | 26.3; 43.9; 51.1 |
| Plain connections | 3,000 | 88 | 33.5 | |
| `WATCH` | 3,000 | 39 | 34.3 | |

The machine's noise is larger than the difference between the builds, and these runs do not show that 50 ms always holds.
Nobody was refused during the restarts, but for 10 of the `WATCH` client's bookings. That client does not try again on
another connection, and no server can close a pooled connection without a chance of crossing its next request.

## Later: the causes

The machine's noise had hidden several real ones. They came out when each stop and each start was looked at alone, and in a
simulated rolling restart under load, where only the protocol costs time.

| Cause | Seen as | Cure |
| --- | --- | --- |
| A replica counted as back once it had the log, while its store was still replaying it. The next node to stop handed it the lead. | 133 ms, on 2 × 3 at 20,000 a second | It says `recovering` until its store has caught up, so whoever restarts in turn waits for that. |
| The follower that went was the one that a busy leader relied on, and the other stood by until its next batch. | 19 message delays in the simulator, against 6 | The other fetches as soon as its connection with the first closes: 6. |
| A fence made the leader drop the proposals that it had not yet logged, and wait to be sent them again. | 13 delays | It keeps the parts, and proposes them as soon as it leads again: at most 12. |
| Skein's client asked only twice a second whether its node still led. Until then it paid for a detour, and named a node that had stopped listening. | The `WATCH` client's refusals | A link in use asks every 50 ms, and a stopping leader listens for 100 ms more. |

So I was wrong above about the `WATCH` client. A request that crosses a closing connection is settled and made again. What failed was
opening a new connection to the old leader.

Runs of 16 s on 16 cores that others were using too. The figure is p99 in ms during the restarts, with that of the whole run in
brackets. These are all the runs of a series in which the two builds took turns, and all had clean audits.

| Case | Before | After |
| --- | --- | --- |
| 8 × 3 at 10,000 | 59 (60), 31 (31), 24 (22), 61 (131) | 28 (26), 46 (45), 24 (21), 433 (417) |
| 8 × 3, `WATCH`, at 3,000 | 33 (25), 53 (47), 42 (29), 1,723 (1,586) | 31 (25), 45 (48), 31 (24), 108 (97) |
| Bookings refused in those | 9, 4, 19, 7 | 0, 0, 0, 0 |
| 2 × 3 at 20,000 | 79 (36), 35 (26), 126 (31), 149 (118) | 57 (24), 45 (26), 1,025 (808), 100 (69) |

The 24 restarts now take 4 s where they took 8, so they are twice as dense. The 57 on a quiet machine had one more cause, which had come
in between the builds: when reads are so many that every poll is full, no poll is ever late, and a leader goes on polling only the follower
that has gone. One follower's stop, looked at alone, cost 88 and 92 ms in two runs. A leader now goes by how long reads have waited, and the same
stop cost 29. In twelve more runs, four of each case, p99 during the restarts was 25 to 33 in nine. In the other three it was 69, 98 and 349, and
the whole run missed 50 too. Nobody was refused during the restarts.

## A cut that hurt bystanders

In one of three runs at 72,600 a second, bystanders had a p99 of 98 ms after a leader was cut off, and as much after it was back. I looked
for anything that a cut leaves behind, in two runs on 8 × 3 at 25,000 and two on 4 × 3 at 45,000, and found nothing. Bystanders' p99 in those
four did not rise at the cut by more than 10 ms. In the last two, the event loops of other shards' leaders were as busy before, during and after,
within the machine's drift. The new leader's took about 10 points more of a core for the half second in which the old one fetched the log. Only the node
that was cut off narrowed its windows. One run had a spell of 50 to 130 ms five seconds after the heal and another before the cut, so the machine
can do that by itself. That does not explain the run in question, which was at a rate that these cores cannot carry.
