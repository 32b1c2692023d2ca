# A replica that was far behind in applying won an election and stalled its shard

Status: fixed.

## How it showed

One follower saved its log promptly but applied it slowly. When the leader died it won, and the shard served nothing until it had applied all of it, though the third replica was up to date.

## Cause

A new leader that does not serve yet gave way only after a second without any progress.

## Fix

It now gives way a second after its first block has committed, progress or not, to a follower whose store is not behind. The time counts from the commit, so a slow log causes no transfer.
A replica that is behind still campaigns, since it may have the only log that can win.

## Test

`one_that_is_elected_far_behind_gives_way_although_its_store_goes_on`, in `testing/sim/tests/sim/stalls.rs`. The mutant `NewLeaderAppliesAtLeisure` fails it.

## Cost

One more election if the store would have caught up just after that second. A follower counts as behind by the size of its unapplied log, so two that lag by a short but costly log can pass the lead back and forth, once a second, until one has caught up.

## Attempts that failed

None.

## Review

Read for endless transfers. Stores go on applying whoever leads, and a transfer adds only one block, so the transfers end. This was not staged.
