# Refusals came late after a stall, or with a write under way

Status: open. Found by a model reading the fix for [distant reads](distant-read-is-refused.md).

## How it showed

A failed shard is promised to be refused within half a second, while the manual also said that a node tries for 0.7 s. After all of a shard's replicas had stalled for a moment, its deadlines were up to 2.1 s longer still.

## Cause

- One late answer to a ping set the shard's distance, and nothing asked again while the shard answered in time.
- A healthy leader kept a transaction without its vote until the deadline, even if it knew that another of its shards had failed.
- If a leader's last message crossed a request, its silence counted only from the resend. The refusal then came just after 500 ms.

## Fix

Only of the third cause: a request is refused by its own age once its shard has been suspected for nearly a failover.

## Test

`a_stall_before_a_failure_delays_no_refusal` and `a_stall_lengthens_no_deadline` in `testing/sim/tests/sim/refusing.rs` are expected to fail.

## Attempts that failed

[A patch](../patches/quick-refusals-after-a-stall.patch) makes both pass. After an answer has set a distance, another ping goes with the next request. And a leader abandons what needs a failed shard, unless its followers still hear a leader.
With it [load seed 76](load-seeds-miss-their-bounds.md#after-refusing-a-failed-shard-sooner) misses its bound by 0.1 s. The list of excused seeds may only shrink, so the patch waits for a quicker recovery from overload.
