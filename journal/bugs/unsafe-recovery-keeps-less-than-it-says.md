# An unsafe recovery kept less than it said

Status: fixed.

## How it showed

`skein unsafe-recover` says that the shard "will continue from the data of X, the most recent that answers". On real processes that was false in three cases.

1. **An empty learner took X's place.** A power cut interrupts `skein replace s0c` just after the folder has promoted the learner. The learner and s0a come back empty, and s0b on an old copy.
   The command names s0c. Before s0b has copied that log, the learner starts, and the operator repeats `skein replace`. The shard serves from the old copy, and s0c is shut out.
2. **A learner had more than X.** s0b lags, and s0a and s0c lose their disks. The learner of s0c has the write, and answers. The command went on from s0b.
3. **X restarted without its volume** between its report and the command's request. Those can be three seconds apart if another node hangs. The empty folder took the new origin in X's place.

## Cause

The other replicas wait until every replica that is kept answers under the new origin, and take that for the disk that the command has seen. A learner got the origin from its predecessor, without the log.
The plan looked at no learner. And a `skein replace` that was resumed after the promotion in the folder made no check.

## Fix

- A server does not answer a learner without an origin from an unsafe recovery until its own log changes or it leads. If that learner is promoted all the same, the shard waits.
- A resumed `skein replace` whose learner has not been told checks the peers again, if one of them is recovering.
- The command refuses while a learner of that history is ahead of every replica. It sees only the learners that its config lists, so the manual says to give it the folder.
- The request to X names the end of its log, and X refuses if it has less.

## Test

Each fails without its part of the fix. That of the resumed replacement does so by waiting for ever.

- `an_unsafe_recovery_does_not_take_an_empty_learner_for_the_best_log`, in `testing/sim/tests/sim/handover.rs`. The mutant is `EmptyLearnerJoinsAnUnsafeRecovery`.
- `an_interrupted_promotion_is_not_finished_while_the_old_server_has_the_last_copy` and `an_unsafe_recovery_does_not_pass_over_a_learner_that_has_the_last_copy`, in `crates/cli/tests/cluster/learners.rs`.
- `an_unsafe_recovery_does_not_begin_without_the_log_that_it_has_named`, in `crates/cli/tests/cluster/origins.rs`.

## Cost

A new learner waits until an unsafe recovery has ended. Both commands refuse in a few more cases. No format changes.

## Attempts that failed

None. A successor that the folder has put in place still shuts out the old server when it starts, whatever the peers have lost since the check. The shard then waits, and the old server keeps its folder.
A further unsafe recovery names the replica that it goes on from.

## Review

A model review found nothing wrong. The run of the mutants catches `EmptyLearnerJoinsAnUnsafeRecovery`.

No refusal is final. A learner that is ahead can be promoted or stopped, a request that names too long a log is planned anew when the command is repeated, and `--force` resumes a replacement.
An empty learner is answered again after its predecessor's first append from a leader, also on an idle shard.

A resumed `skein replace` makes no check if the learner does not answer at that moment. That is the case above: the shard waits, and the old server keeps its folder.
