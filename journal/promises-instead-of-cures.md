# Two promises in place of two partial cures

Status: current for TTLs. The wait for a stream's readers [has come back](bugs/blocked-xread-misses-a-trimmed-entry.md).

Two known bugs had each been fixed several times, and both were still open. Each fix covered more cases, cost the ordinary path something, and could not cover a failover. We asked what a user can rely on in Redis, and promised that.

## When a TTL starts

[The bug](bugs/lifetime-runs-before-its-turn.md) was that a TTL starts at the proposal, so a transaction that waits can commit a key that has already expired.

| Option | Cost | What it leaves |
| --- | --- | --- |
| 0.3.0: date a part whose turn is late, vote last on a short TTL, and exchange `Dating::Later` if two shards want to | A fourth message delay for every block of several shards with a TTL under 12 minutes, or a seventh with a date | Failovers, deciders, and the reply's way back |
| Date every TTL at the final vote | Three more delays and a sync | Failovers, and the reply's way back |
| **Promise that a TTL starts between the request and the reply** | None | Nothing that breaks the promise |

A client cannot know when its reply was sent, in Redis either. So a lock is safe only if it is counted from the request, and the first two options protect no correct program. In three failovers on real processes, a TTL of 5 s never ended early by that count.

Blocks that set short TTLs on two shards now take three delays in place of four. `Dating::Later` is still understood, because leaders of 0.3.0 say it during an upgrade. `early_ends.rs` checks both ends of the bound through five kinds of wait.

## Stream entries that are removed at once

[The bug](bugs/blocked-xread-misses-a-trimmed-entry.md) was that a woken reader reads in a transaction of its own, which a trim can overtake. That is strictly serializable, but Redis serves a blocked reader at the `XADD`.

A model ran a looping `XREAD BLOCK` beside 200 pipelined pairs of `XADD` and `XTRIM`. Redis's reader got 1 entry, and Skein's 0. So no program can rely on such entries.

| Option | Why, or why not |
| --- | --- |
| Serve readers at the write | Every waiter would have to be in the log, and dead consumers would get entries. |
| Keep what is removed for a reader of one stream | Kept. It delays nobody. |
| Hold a removal until the woken readers have read | Removed, 136 lines. It delayed writers by up to 24 ms, and a tenth in all, and still failed for slow readers, renames and entries that were not the newest. |

The price is that groups and readers of several streams miss more entries that are trimmed at once. With the wait they got 106 of 108 in one trial, and without it 12. Redis gives all of those to a reader that is blocked, and the manual says so.

The removed code is in [a patch](patches/late-dates-and-held-removals.patch), which undoes this change.
