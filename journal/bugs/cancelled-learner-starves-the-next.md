# A cancelled learner could stop every later replacement of its node

Status: fixed.

## How it showed

A cancelled learner restarted beside the next one. From then on that one reported "no answer", and `skein replace` gave up.

## Cause

Both have the old server's own id, and the newest connection got the link. The other stayed open, so its owner never dialled again.

## Fix

The handshake turns a learner away while one of a higher generation has called in the last 5 s (`net/learners.rs`). When the current learner changes, the old server closes all
connections of that id, so whoever is current dials again.

## Test

`a_cancelled_learner_that_starts_again_does_not_displace_the_next`, in the cluster tests' `learners.rs`, and the unit test of `net/learners.rs`.

## Cost

None. Generations follow the operator's clock, so a learner that was added in the same second as a cancelled one, or by a clock that is behind, may be the lower. It then
copies only once the cancelled one is stopped, as its log says.

## Attempts that failed

None.

## Review

The test fails without the fix, and the first case holds on real processes. It was suspected that a connected learner makes no more handshakes, and is displaced after 5 s.
It is not: `follow_predecessor` calls for as long as it is a learner.
