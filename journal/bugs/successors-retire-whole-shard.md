# Promotions from different folders could retire a whole shard

Status: fixed.

## How it showed

Three operators each promoted one learner at the same time, from their own copies of the folder. All old servers exited, and no successor could recover.

## Cause

Only a lock file in the folder kept promotions apart.

## Fix

Before its checks, a command takes the shard's turn: a lease of 15 s at each server, asked for in the order of their places (`POST /turn/…`). Just before it promotes, a
majority must confirm that nobody else has had the turn since. It renews the lease until the successor is active. The next command's checks then find its folder out of date. They also
refuse while another learner says that it has been promoted, which covers a command that was killed.

## Test

`of_promotions_from_copies_of_the_folder_that_come_at_once_only_one_goes_ahead`, in the cluster tests' `learners.rs`, and the unit test of `http/turn.rs`.

## Cost

A promotion needs the HTTP ports of a majority of the shard, or `--force`. After a command was killed, the next waits up to 15 s. Successors that are started by hand
in their predecessors' places take no turn.

## Attempts that failed

None.

## Review

Only read, for two commands that both hold a majority, and for a lease that lapses between the checks and the promotion. The last confirmation covers both. A command that is paused for 15 s just after that is not covered.
