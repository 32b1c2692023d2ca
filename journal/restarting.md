# Restarting without being noticed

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
