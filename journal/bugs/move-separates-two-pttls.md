# A block was refused once if a move separated the keys of its `PTTL`s

Status: fixed.

## How it showed

In a review of moves. The block was refused after 0.7 s, and its resend got the error for `PTTL`s of two shards.

## Cause

Only the session made that check. A delegate that split the block again tried it until its deadline.

## Fix

The delegate makes the same check. A block gets the error at once, and the commands of a pipeline are run one by one.

## Test

`a_block_whose_pttls_a_move_separates_gets_its_error_at_once` in `testing/sim/tests/sim/moves.rs`.

## Cost

None.

## Attempts that failed

None.
