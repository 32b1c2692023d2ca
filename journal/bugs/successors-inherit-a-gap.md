# Successors can get a change log that has a gap

Status: open. A model testing copies found it.

## How it showed

One replica was stopped, and caught up from a snapshot. After the other two had been replaced, a cursor from that time was refused.

## Cause

[The copy for a successor](replacements-lose-recent-changes.md) comes from the peer whose log begins first, whatever gaps it has.

## Fix

None has been tried. Peers would have to report their gaps.

## Test

`testing/known-bugs/successors-inherit-a-gap.py`, which is expected to fail.
