# Successors could get a change log that had a gap

Status: fixed. A model testing copies found it.

## How it showed

One replica was stopped, and caught up from a snapshot. After the other two had been replaced, a cursor from that time was refused.

## Cause

[The copy for a successor](replacements-lose-recent-changes.md) came from the peer whose log began first, whatever gaps it had. Each heir of a removed shard likewise got one replica's log. And the replaced server was never asked, though it may be the only one to have some changes.

## Fix

Both commands copy the union of all replicas' intact frames of the present origin. Before a promotion, a peer gets what only the old server has. A node reads the last of its files that has a block, and no longer just the last that begins before it.

## Test

`feed::replaced::a_cursor_outlasts_servers_whose_change_logs_all_have_gaps`, in which each change is on one replica only, and `inherited_files_may_overlap_in_any_order`.

## Cost

A peer's log is read up to any gap that it is to fill, also before the promotion. `--now` skips that first copy.

## Attempts that failed

None was built. Nodes could have listed their gaps, but those of 0.2.0 cannot.
