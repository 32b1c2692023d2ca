# A script could commit seconds after the `TIME` that it had read

Status: fixed.

## How it showed

A script took an order only while `TIME` was before the end of a sale. Its node was cut off for six seconds. Five seconds after the end, another script saw no order. The first then committed.
A `TIME` in a block was also read when it was queued, and one in a pipeline before the commands ahead of it had run.

## Cause

`TIME` was the only result that a script saw and that left no trace in its steps. So the steps stayed valid however late they came.

## Fix

A script now takes effect within a second of its `TIME`, or runs again with a new one, twice at most. The limit grows by twelve round trips (2.1 s at most), by the script's own running time up to 2 s, and by 4 µs for each byte.
So neither slow links nor a slow or large script are refused for good.

- A step marks the run. Its part is dated, and [its leader checks the limit then](../../crates/protocol/src/delivery/script_time.rs), when the transaction holds all its locks. A new leader does not know the limit, and abandons the part unless it has its date.
- A leader runs a script of its shard alone again if that has waited for its turn.
- A script that only reads is answered only from records that were fetched within the limit of its `TIME`, before or after.
- A plain `TIME` is read when its command or block starts.

## Test

`testing/sim/tests/sim/script_time.rs` stalls a shard or the script's node at each step, and has a mutant for each rule. The transcript `time` in `crates/commands/tests` has the plain `TIME`.

## Cost

A script of several shards that reads `TIME` takes three more message delays. One of a single shard takes none.

## Attempts that failed

The first two were built:

- Six round trips. On links of 300 ms, a script whose key depends on the time was always refused: a node counts no round trip as longer than 175 ms.
- A limit on the proposal alone, as for watches. It is now the mutant `TimeIsCheckedOnlyAtTheProposal`: a script that was proposed in time commits after a failover.
- Comparing `TIME` with the leader's wall clock. It would need no unlogged limit, but one wrong clock would refuse every such script.
- A limit of a few hundred milliseconds. A node measures the round trip only to its nearest peers, so a distant shard would always miss it.
- An exact `TIME`, by waiting for a forecast as `PTTL` does. That [can miss its time](script-misses-its-time.md), and is a second clock beside any `PTTL`.
