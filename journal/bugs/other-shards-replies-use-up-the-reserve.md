# Large replies from other shards could use up a small disk's reserve

Status: fixed.

## How it showed

Shard 0 had disks of 128 MiB with 14 MiB free. Four blocks came at once, each with a small `SET` on shard 0 and an `MGET` of 7 MB on shard 1. All committed, no byte was left free, and shard 0 still refused `DEL` 30 s later.
Read-only scripts that fetched 3 MB from shard 1 did the same.

## Cause

Every shard of a write logs the replies of all, and keeps them in its checkpoints until the delegate releases them. A leader learns their size only after its own vote, when it can no longer refuse.
What a read-only script fetches from several shards is logged too, and was not counted even for the shard's own keys.

The shard cannot heal. It forgets a reply through an entry in its log, and trims the log after a checkpoint, and there is room for neither.

## Fix

A proposal says whether its shard has a small disk. If one does, the other leaders cast no vote above their share of 16 KiB unless the attempt has announced it. They abandon the attempt
instead, and tell the delegate the size. The next attempt announces that size and an eighth more in every part. The leader with the small disk counts it twice, or three times if it saves the token, before it proposes and before it votes.
It refuses what exceeds the margin, has votes out for at most one margin of announced replies, and rests after each delivery (`delivery/flow/small_disks.rs`).

The check is on the verdict that was found, so it covers every kind, and no verdict depends on a disk. Its only action is to abandon before the first vote, which a leader may always do.

Not counted: a transaction that a new leader has inherited, and a second vote for another timestamp, since neither can be abandoned. That is [a bug of its own](inherited-replies-use-up-the-reserve.md).
Nothing is announced to shards with the whole margin of 64 MiB. With 66 MiB free, such a shard took replies of 2 to 7 MB from 8 to 24 shards at once, and never had less than 20 MiB left.

## Test

`the_replies_of_other_shards_count_against_a_small_margin`, `a_small_disk_awaits_no_more_replies_than_its_margin_holds` and `what_a_script_fetches_counts_against_a_small_margin` in `testing/sim/tests/sim/full_disks.rs`.

On real processes the first case is now refused. In 20 runs with 9 to 20 MiB free and up to 48 blocks or scripts with replies of 1 to 3 MB, the shard always went on deleting.

## Cost

Only where a shard has a disk of less than 1 GiB. A transaction takes a second attempt if its other shards reply with more than 16 KiB, and is refused above four ninths of the margin: 3.5 MiB on 128 MiB.
That includes read-only scripts of several shards. While such a transaction is in doubt, others like it may be refused.

A part on the wire has two more bytes and a proposal one, and there is one more kind of message.

## Attempts that failed

A rest after each large delivery changed nothing, because all four transactions had their votes by then.

Counting the other parts' output quotas was considered. They add up to 8 MiB, smaller ones would change what batches and scripts do, and they do not bound saved answers or lists of expired keys.

## Review

No way to two outcomes was found: the new abandons have the guard that all others have, and the delegate acts only on the outcome. Without a small disk nothing changes. Two faults were found and fixed:

- The resend of a commit needs more room than its first attempt, so it could be refused for good. That is [a bug of its own](small-disk-refuses-a-saved-answer.md).
- An attempt may find the size of only one shard's reply, and each was followed by a longer pause. So a request with large replies from many shards could miss its deadline every time. An attempt that has found a size is now repeated at once.
  Test: `replies_that_are_announced_one_by_one_do_not_use_up_the_deadline`.

Another model review checked that repeat. It follows only an attempt that can never commit, and has a new id, so nothing runs twice. It cannot loop: each takes a leader's answer, and is sent only before the request's one deadline.

No random seed had a small disk. `no_seed_with_small_disks_fails` now runs seeds that do, with about one such abandon each, and these found the second fault. They do not reach the limit on awaited replies.
When requests compete for that limit on two small shards, they can displace each other. In 72 simulated bursts of six, one to six committed before the deadline.

A change of leader [still used up the reserve](inherited-replies-use-up-the-reserve.md).
