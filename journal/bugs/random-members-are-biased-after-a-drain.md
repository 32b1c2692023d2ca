# Random members were biased after a scan had drained a set

Status: fixed.

## How it showed

After such a drain, `SPOP`, `SRANDMEMBER` and `HRANDFIELD` gave a new member five times as often as an old one.

## Cause

The rejection sampling took its bound from the average page. Members of fuller pages had a smaller chance.

## Fix

A table's header counts its pages by size, in powers of two. That gives a bound which no page exceeds, and which falls again when the full pages are gone.
All pages are read where that takes fewer reads than drawing.

## Test

`crates/data/tests/parts/uneven_pages.rs`: `members_of_full_pages_are_drawn_as_often_as_the_others`.

## Cost

A few bytes in each header. A draw from an uneven table reads more pages. The disk format changes, and so do the draws that replicas repeat.

## Attempts that failed

None.

## Review

Every place that changes a page was read, and each keeps the counts. The test fails with this fix alone taken out.
