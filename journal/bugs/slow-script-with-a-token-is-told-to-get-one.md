# A slow script with a token was told to get one

Status: fixed.

## How it showed

In a model review, on links of 15 ms. A script under `ONCE` wrote to two shards, and followed a chain of 30 large hashes with `HINCRBY`. Every send failed after 3.4 s,
with the error for a slow script without a token. That error says that nothing was applied, which need not be true of a resend. Before the error existed, every send was refused.

## Cause

A fetch carries no token. To find the pages that a write needs, it keeps the steps that write. So it counted as a write without a token, which must start within two seconds.

## Fix

A transaction that is certain to be stale is no such write. The script now commits in 3.5 s, and its resend gets the same answer.

## Test

`a_fetch_of_the_pages_for_a_write_is_no_write_without_a_token` in `crates/commands/tests/session/guesses.rs`.

## Cost

One more pass over the steps of a write without a token.

## Attempts that failed

None was made.
