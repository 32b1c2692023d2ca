# A shard with a small disk never gave the saved answer of a commit

Status: fixed.

## How it showed

In a directed test. A block under `ONCE` wrote on a shard with a small disk, read much on another, and committed. Every resend, and every `OUTCOME`, then got `REFUSED a disk of shard N is too small`.
On a disk of 128 MiB that takes a reply of 4 MiB. A client that had lost the reply could never learn the outcome, and was told to split a transaction that had committed.

## Cause

The saved answer is logged again as the resend's verdict, and [counts twice](large-replies-use-up-the-reserve.md) against the margin. The first attempt had not counted the other shard's replies.
[Now it does](other-shards-replies-use-up-the-reserve.md), but a resend was also refused if a smaller disk had joined since, or if what it reads had grown.

## Fix

A request with a token that is refused for a small disk becomes a read of that token, as it does for a full disk. Only if the token is unknown is it refused.

## Test

`a_shard_with_a_small_disk_answers_for_the_tokens_that_it_knows` in `testing/sim/tests/sim/full_disks.rs`.

## Cost

Such a refusal takes one more read.

## Attempts that failed

None.

## Review

A reviewing model met the same fault independently and wrote the same fix. Nothing more was found.

The test fails without the fix. The read writes nothing, and returns only a saved answer that is committed, so it can neither run a block again nor say `ABORTED` of a commit.
In 324 simulated runs a block raced three resends, an `OUTCOME` and a write that made it too large, mostly with a leader paused. It ran once or never, all answers but refusals agreed, and no copy of a commit was refused for the small disk.

That can still happen, by reading: the read does not wait for an earlier copy that is under way. A refusal speaks only of its own attempt, but this one advises to split the transaction. The manual now says to ask `OUTCOME` first.
