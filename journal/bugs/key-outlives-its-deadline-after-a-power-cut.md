# Key outlives its deadline after a power cut

Status: fixed from level 5 on, but [not for fields](field-outlives-its-deadline-after-a-power-cut.md). A model testing 0.4.0 as users would found it.

## How it showed

A login got a deadline 6 s ahead, with `EXAT`. Its shard lost power for 12 s, while the other shard ran on. Afterwards `GET` returned the login, `TIME` was past the deadline, and `EXPIRETIME` named a later one that nobody had set.

## Cause

A Unix deadline was stored in the shard's own time. That resumes from its last logged value once no replica can bridge the outage by its machine's monotonic clock.

## Fix

A key's Unix deadline is stored as one, and ends by a majority's wall clocks. Nodes of other shards count on for TTLs. [The design](../outages.md) has the options and the costs.

## Tests

`testing/sim/tests/sim/outages.rs`, with the last five mutants of `time.toml`. `levels::passed_deadlines` in `skein-commands` tries each command that gives or carries a deadline, and `time::a_unix_deadline_passes_in_a_power_cut` runs real processes.
