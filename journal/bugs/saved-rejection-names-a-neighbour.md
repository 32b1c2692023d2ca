# A saved rejection named a neighbouring command

Status: fixed as far as the stored bytes allow. What is left, after a restore or if the client's clock was over 5 s ahead, is [a stated limit](../../docs/promises.md#why-these-limits-cannot-be-lifted). Found by the model that fixed [the saved commits](finalize-scrambles-a-saved-answer.md).

## How it showed

A block with `XINFO GROUPS` or `XINFO STREAM FULL` was rejected at level 1, and resent after finalizing. The outcome was right, but the error could give the number of another command.

## Cause

The token saves the position of a step, and those commands have fewer steps at level 1. One block can be declined by its second `REQUIRE` at level 1, or on other data by its first at level 2.
Released programs save the same record for both, byte for byte, so the right number cannot be recovered.

## Fix

Such a rejection names no command: `DECLINED a requirement is not met`, or an `EXECABORT` without a number. That takes all of these:

- The cluster was founded at level 1.
- The token's `SENT` is at most 5 s after the node left that level. After a restart, the time of its `identity` file stands in, which is never earlier.
- The position fits different commands at different levels.

A `SENT` that is further ahead passes for that of a later request. To doubt every token would take the number from clusters that left level 1 long ago.

A model testing the fix found two more gaps. One was a node that is still at level 1 when a `ONCE` is queued, and went when [that level was retired](../retiring-levels.md). The other is a restored cluster, which is founded at a higher level though its tokens are from level 1.

## Why the rest stays

No release saves such answers any more, but the old ones cannot be repaired. A token holds a hash of its commands and one position, so a migration cannot renumber it. A backup names no level, and a `SENT` may be a week ahead.
So a right number would take knowledge that nothing has kept. The only other way is to drop the number from every rejection that fits two layouts, in every cluster and for good. That would make sound answers worse, to mend those of one hour.

## Tests

`levels/first_level.rs` in the session tests of `skein-commands` has records that level 1 saved. One test shows that two different rejections have the same record. No test on real processes covers the node's note of the time.

## Cost

In those cases the Rust client returns `Error::Unexpected` with the reply. A first attempt that meets the conditions loses its number too.
