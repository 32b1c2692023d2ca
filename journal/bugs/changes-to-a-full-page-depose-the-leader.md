# One block that changes a large page many times deposed its leader

Status: fixed.

## How it showed

A set had 26,000 members whose names hash to one page. A block that removed and added the first thousand 20 times took 4.5 s, and held another client's `SET` for 2 s.
With 40 times the leader was deposed. The bug came with [pages of up to 1 MiB](drained-set-refuses-ordinary-members.md).

## Cause

A page is paid for once, but each insertion or removal shifts all the fields behind it. Also, only new fields were checked against the page's limit, so longer
values could take a page to 14 times that.

## Fix

A change costs a byte for each field that it shifts. A full page refuses a value that would take more room in it. The same blocks now fail as too expensive, and the
other client waited under 0.1 s.

## Test

`crates/data/tests/parts/costs.rs`: `a_change_pays_for_the_fields_that_it_shifts_in_its_page` and `a_page_cannot_be_made_to_grow_by_longer_values`.

## Cost

A transaction can change only about a thousand fields at the front of a full page. The meter is part of the wire and disk formats.

## Attempts that failed

None.

## Review

Read for a refusal that comes after the page has changed, and for a removal that is refused as a collision. Neither was found.
