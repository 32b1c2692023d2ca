# An overload of cold reads can close connections

Status: fixed, as far as one machine shows. Models had measured unanswered bookings [at 2 TB](../full-scale.md). That was not measured again.

## How it showed

Four runs of five had such bookings. The benchmark counts one so if its client has given up after refusals, so that need not mean a missing reply.

On one machine, two shards with 8 MiB of memory got 6,000 bookings at once, each with four cold keys. Every read of the disk took 20 ms, and left nothing in the page cache.
Event loops stalled for seconds, leaders changed, and nodes closed their clients' connections.

## Cause

The event loop read tables itself: in four runs the six loops made 256 to 681 such reads. The prefetcher only made that unlikely. By the code, the loop read

- whatever had left the caches since its prefetch, which passes on only 16 short strings;
- all that a new leader inherits, and the keys of blocked clients;
- expensive requests that the prefetcher had passed on unread;
- any request once the prefetcher's queue was full.

Damage in such a record stopped the loop until the repair.

## Fix

The loop's view of the store gives up instead of waiting, and a run that has missed a record has no result. The request or transaction is set aside, four threads fetch its records, and it runs again (`delivery/fetching.rs`).
Its keys are pinned in the overlay from before the fetch, so a write in between wins, and each round makes progress whatever the caches drop. Nothing stored, sent or decided changes.

That needs a file system which can say whether a read would wait (`RWF_NOWAIT` on Linux). On others a node reads as before.

Appliers fall behind under such a load too, and a new leader serves only once its store has caught up. A node whose store had finished no block for 3 s hung up on the clients that it had refused or kept waiting.
At a load of about 450 on 32 cores, starved processes changed leaders, the logs showed stalled stores, and connections closed in 3 runs of 10.

Hanging up helps only if another node might answer sooner. No request waits for a follower's store to apply or save, and all wait alike for a leader's. So now only a log or a read that hangs makes a node
hang up (`Group::holds_up_clients`). A store that lags still raises its alert, and fails `/health`. [One that hangs alone](hung-store-keeps-its-clients.md) counts again.

**What is left.** A write that has already gone to the new leader cannot be refused, and gets its answer when a leader's store has caught up. A node that has had no leader for a second
still [hangs up](../readiness.md), since it may be cut off, and a starved machine can cause that. The runs at a load of 450 were not repeated.

## Test

- `cold_overload`: `cold_reads_never_stall_an_event_loop` was expected to fail. It passed with its 20 waves, and now has five, with which the former program fails too.
  `every_request_is_answered_and_every_booking_commits_once_after_the_overload` again allows no closed connection.
- `testing/sim/tests/sim/cold_stores.rs`, with the mutants of `fetching.toml`.
- `an_election_while_all_stores_lag_closes_no_connection`, in that file, has a mutant. Its namesake in the cluster tests' `stalls.rs` hangs both followers' appliers and kills the leader. It fails with the former rule.
  `a_node_whose_reads_hang_sends_away_a_client_that_waits_for_them` shows what was kept.
- In the simulator's seeds from 10^12 on, 30% of a leader's lookups miss. In every seed a lookup that would wait is a failure.

## Cost

Four more threads. On the booking's path, a counter is compared around each step and each run. A transaction that misses keeps its locks during the fetch.

## Attempts that failed

The first run of the test got every reply, and was wrongly taken to show that there was no fault. When it failed later, it was changed to resend.

These were considered, and not built:

- Only warming the page cache, and running again. Under pressure that need never end.
- Holding back the overlay's pruning during a fetch, as for prefetches. A hung read would then keep every write in memory.
- Taking every table read for a miss where the file system cannot tell. Scripts there would lose most of their local records.
