# Followers waited up to 77 s for a leader that had stepped down with a hung log

Status: fixed.

## How it showed

All three logs of a shard hung for 1.5 s, and the leader's for longer, several times in a row. Once both followers' disks were back, the first commit took 0.02 s,
then 0.8, 4.6, 50, 81 and 80 s. With the fix it took 0.03 s at most in each of six rounds.

## Cause

The leader lost its majority and stepped down. With a hung log it could not campaign, so it sent nothing. Its process still answered, so its followers took it for
[a busy leader](inherited-transactions-depose-every-leader.md), waited for it, and gave the next leader four times as long.

## Fix

A former leader sends its pre-vote even if it cannot stand. A follower that gets a pre-vote from its own leader stops checking that process, and does not count it as busy.

## Test

`a_leader_that_has_stepped_down_and_cannot_campaign_is_not_waited_for`, in `testing/sim/tests/sim/detection.rs`. Its leader [no longer steps down](slow-disks-leave-a-shard-without-a-leader.md), so the mutant `FormerLeaderPassesForBusy` is now caught by
`a_leader_that_has_heard_nobody_and_cannot_campaign_is_not_waited_for`.

## Cost

A few small messages while the shard has no leader.

## Attempts that failed

None.

## Review

1,800 rounds were simulated, with three and five replicas: the leader's log hung for 8 s, the followers' logs or stores for up to 2.8 s, and links to and from the leader were cut.
The first commit came within 0.3 s of the followers' return in each. A late pre-vote can only shorten a wait. The test fails if a former leader does not ask.
