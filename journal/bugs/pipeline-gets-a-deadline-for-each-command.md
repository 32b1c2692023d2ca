# A pipeline was refused at one command in 0.7 s

Status: fixed.

## How it showed

Beside a shard that refused slowly, 30 pipelined commands took 21 s.

## Cause

After a refusal the commands are sent one by one, and each one's deadline began when it was sent.

## Fix

`session/overdue.rs` charges the time of a refusal to the entries that waited behind it: in full if they need all its shards, and half if they need some. At a deadline's worth they get the same refusal unsent. A block keeps its watches then, and a `WATCH` stops its `EXEC`. The refusal of a shared transaction is not charged, since its units may pass alone, so the pipeline takes two deadlines.

## Test

`crates/commands/tests/transcripts/overdue` (`transcripts::overdue`).

## Cost

A command that has waited a deadline behind a refused one of its shard is refused, even if its own key was free.

## Attempts that failed

None.

## Review

By reading: only refusals are passed on, and only to entries that have not been sent or whose shared transaction was refused. An overdue `WATCH` stops its `EXEC`, and an overdue block keeps its watches. A jump of the wall clock can only cause a refusal sooner or later.
