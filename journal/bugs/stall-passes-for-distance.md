# Refusals came late after a stall, or with a write under way

Status: fixed. Found by a model reading the fix for [distant reads](distant-read-is-refused.md).

## How it showed

A failed shard is promised to be refused within half a second, while the manual also said that a node tries for 0.7 s. After all of a shard's replicas had stalled for a moment, its deadlines were up to 2.1 s longer still.

## Cause

- One late answer to a ping set the shard's distance, and nothing asked again while the shard answered in time.
- A healthy leader kept a transaction without its vote until the deadline, even if it knew that another of its shards had failed.
- If a leader's last message crossed a request, its silence counted only from the resend. The refusal then came just after 500 ms.

## Fix

- After an answer has set a distance, another ping goes with the next request.
- A leader abandons what needs a failed shard, unless that shard's followers still hear a leader.
- A request is refused by its own age once its shard has been suspected for nearly a failover.

## Test

`a_stall_before_a_failure_delays_no_refusal` and `a_stall_lengthens_no_deadline` in `testing/sim/tests/sim/refusing.rs`, with the mutants `FailedShardGetsTheWholeDeadline` and `DistanceIsNotChecked`.

## Cost

One more ping after a shard was suspected.

## Attempts that failed

The first two rules were taken out once, because [a load seed](load-seeds-miss-their-bounds.md#after-refusing-a-failed-shard-sooner) then missed its bound. They came back with a quicker recovery from overload.
