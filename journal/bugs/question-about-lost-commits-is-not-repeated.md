# A shard whose disks were all rolled back could go unreported until it was used again

Status: fixed.

## How it showed

`another_shard_reports_that_all_disks_of_a_shard_were_rolled_back` failed once in CI. The restored shard had two elections within a millisecond, took one write, and no node logged "saw shard 1 lose commits" in the next minute.

## Cause

Found by reading, and it fits the logs; the lost message itself was not seen. A node asks the first later leader that it hears of whether that has a committed block. A replica that does not lead at that instant gives no answer.
The question was repeated only on news of that shard, and only after an election's time. If the shard was then left alone, it never was.

## Fix

The node also asks again when it first sees a commit under a later ballot, since that leader serves. And it asks all the shard's replicas once a second until it has an answer.

## Test

`a_lost_question_is_repeated_once_the_later_leader_has_committed` in `crates/protocol/src/multicast/regression.rs`. It fails without the fix. The cluster test is unchanged.

`and_although_the_question_or_its_answer_is_lost` in `testing/sim/tests/sim/histories/lost_commits.rs` fails without the timer.

## Cost

At most one more small message from a node for each new leader of a shard that it uses. While a question is open, one a second to each replica.

## Attempts that failed

None.

## Review

A model review found, by reading, no false report and no excess of messages. Another staged the loss of the second question, and of its answer. No report came while the node left the shard alone. Hence the timer.

The timer was reviewed by reading only. The question goes only to a shard whose acks the node has counted and that has since shown a later ballot, and it wakes no idle shard. The first answer ends it.
While that shard has no leader above the block's ballot it never ends, at one small message a second to each replica.
