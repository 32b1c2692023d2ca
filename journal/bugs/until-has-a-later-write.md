# `restore --until` has a write that was sent a millisecond later

Status: fixed.

## How it shows

After failovers, a write was sent at T or later, and `--until` for T less 1 ms restored it, in 3 and 7 of 10 tries on one clock. A model testing backups found it.

## Cause

A change's time is its shard's time less an offset, which the leader corrects only in steps of 2 ms.

## Fix

Cuts and backups' moments count each transaction as 2 ms later than its time. So `--until` can lack 2 ms more. The test is `a_cut_by_time_has_no_transaction_that_may_have_been_sent_later`.
