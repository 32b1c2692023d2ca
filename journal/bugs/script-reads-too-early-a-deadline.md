# A script over two shards reads an earlier deadline than the one that it sets

Status: fixed.

## How it showed

With links of 10 ms, a script that set a key with `EX`, wrote to another shard and returned the key's `PEXPIRETIME` was 32 to 216 ms too early,
through every node.

## Cause

A lifetime counts from the transaction's time, which is fixed when it is proposed. The script ran before that, and only the lifetime was certified.

## Fix

If a script reads the Unix time of a deadline that its transaction has set by a lifetime, the step is `PinnedUnixTime`, which moves the deadline to
the one that it saw. That counts from a time that the shard reported after the request came, so the key does not end early. A leader that runs a
script of several shards again gives it no time, since it may be deposed and its clock behind.

## Test

`crates/commands/tests/session/scripts.rs`: `the_deadline_that_a_script_sets_is_the_one_that_it_reads`.

## Cost

One more operation in the wire and disk formats. A script of several shards that reads a time to live on a hot key is optimistic: its leader cannot
refresh it.

## Attempts that failed

None.

## Review

Pinning [could end a lifetime early](script-that-reads-a-deadline-ends-it-early.md) in two ways. Both are fixed.
