# A flood of large requests can delay other clients by more than 250 ms

Status: open.

## How it showed

The timed `skein fuzz` failed in a few rounds of a hundred: an unrelated client waited 0.3 to 0.7 s. Nothing is lost or wrong.

## Cause

1. **The throttle rested by bytes, and not by time.** An answer of 100,000 short elements counts as about 3 MB, which earned a rest of 6 ms, but it took the leader 30 to 70 ms. In round 42006 a flood on one connection so kept the event loop
   about 90% busy with long turns. A small request takes several turns, and waited behind a long one each time.
2. **The event loop copies and decodes messages of megabytes.** Such turns take 50 to 130 ms of processor time on a busy machine, much of it in page faults. A write meets one at its delegate, its leader and a follower.
3. **The frontends compete with the event loop for cores.** In round 41005 all twelve parse the flood. Where cores are short, the leaders' loops then wait for one more than half of the time, and the leader can change.

## Fix

Only of the first. After a turn with expensive work, or one that has sent a large answer, the leader rests for as long as that turn took. That is at most 16 times what the bytes suggest, and at most 88 ms.

| Rounds 41000–41012, 42000–42012 and 43000–43012, once each, on 32 idle cores | Before | After |
| --- | --- | --- |
| Rounds with a wait over 250 ms | 2 (41001, 41005) | 0 |
| The longest wait | 480 ms | 190 ms |
| The mean of the rounds' longest waits | 77 ms | 56 ms |
| Elections | 0 | 0 |

That is too few rounds to show that a long run would pass. On a machine at a load of 30 to 90, rounds 41001 and 41005 still fail.

## Test

`testing/sim/tests/sim/floods.rs` holds floods to the fuzzer's limits in simulated time, with prices for large answers and for the log.
`a_flood_of_the_largest_reads_delays_nobody_for_long` fails without the fix, as the mutant `RestIgnoresTimeTaken` shows. `nor_does_one_of_the_largest_writes` is expected to fail.
The simulator has no model of the third cause.

## Cost

A leader spends less of its time on expensive requests: about half at most, unless one takes over 88 ms. With values of 1 MB on four connections, on a busy machine, `GET`s fell from 347 and 316 a second to 294 and 250, and `SET`s from 68 and 53
to 64 and 52. Requests that cost less than 16 KiB earn no rest.

## Attempts that failed

Both were built, run in turns with the old code on 32 cores at a load of 100 to 300, and dropped. There the event loops waited for a core about half of the time, so the waits say little about a quiet machine.

**Fewer copies, for the second cause.** In a profile of `MSET`s of 8 MB from six nodes, the leader's event loop spent 26% of its time copying a part out of its frame and the values out of the part,
19% in buffers that grew by doubling, 19% in the kernel's sockets, 9% on checksums, and most of the rest on single copies into frames, the log and checkpoints. Page faults are included in those.
The attempt gave each large frame its whole room at once, at the sender and the receiver.

| Three runs each | Before | With it |
| --- | --- | --- |
| Processor time of the shard's three event loops for one such write, ms | 85, 103, 96 | 80, 89, 87 |
| Their page faults for it | 4,500, 6,200, 4,900 | 3,500, 4,000, 3,800 |
| The longest turn at two of them, in ms of processor time | 32, 45, 50 | 39, 90, 39 |
| The same with 9,999 values of 780 bytes | 58, 56, 64 | 58, 51, 49 |
| A bystander's longest wait, ms | 295, 499, 621 | 422, 1,176, 465 |

It saves a tenth of the work, and shortens neither the longest turns nor the waits. The other copies were left: values that shared their frame's memory would keep megabytes alive for a few bytes.
No saving of this kind can make the simulator's test pass. At its prices a block of 8 MB takes the leader 160 ms and then a follower as long, and a small write that comes just behind waits for both.
That needs large parts to be logged in pieces, which changes the disk format, or off the event loop. Neither was built.

**Resting frontends, for the third.** For half a second after refusing a request as overloaded, a frontend left its busy connections alone for three times as long as it had last worked on them. Quiet ones were served as before.
In 13 pairs of the floods of round 41005, eight of them on four cores, the frontends' median processor time fell from 11.7 to 9.4 s, and the median of the longest waits from 800 to 600 ms.
But 12 of the 13 still had a wait over 250 ms and an election, and in four pairs the wait grew. It would also slow honest pipelines during any overload.
Frontends once had a low priority, which [slowed honest clients](../one-way-to-run.md) too.

## Review

A model review found two faults in the fix, and mended both.

- **A stream of barely large answers could starve large requests.** The allowance counted a read's values, but the rest went by the size of the whole answer. A read just between the two was served during a rest, and prolonged it.
  In the simulator, 40,000 of them a second held up a read of 100 kB until they ended, and not for 5 ms. Such a read now waits at the throttle too: `a_stream_of_barely_large_answers_does_not_starve_a_large_read`.
- **The simulator had become milder.** It reported busy time in every run, so a leader's long turns no longer counted as stalls: seeds 0 to 1499 had 508 transfers of leadership, down from 546. Only tests that ask for real processors report it now,
  and there are 545. The price of large answers only makes turns longer.

What held:

- A pause during a turn adds one rest of at most 88 ms, and under 1 ms after a read of 20 kB: `a_leader_that_is_paused_during_expensive_work_rests_only_briefly`. Rests by time do not add up, and the wall clock plays no part.
- Only the leader rests, and it sends heartbeats meanwhile. No verdict depends on a rest.
- At 5,000 bookings a second no request was throttled, except while the data was loaded and audited.
- In total order, small requests wait behind throttled ones, as they did before. The longest wait in the simulator's floods, apart from that of the largest writes, fell from 630 to 420 ms.
- On a starved core, a request that takes longer than its deadline is refused, with or without the fix.

Also with or without it, [a stream of cheap requests held up large ones](cheap-stream-starves-large-requests.md). That is fixed.
