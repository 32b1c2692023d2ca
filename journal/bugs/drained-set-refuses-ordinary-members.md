# A set that a scan had drained refused ordinary members

Status: open for a set through which millions of members have passed, and fixed for others.

## How it showed

After a job had removed most of a large set with `SSCAN` and `SREM`, `SADD` failed with "too many of the hash's field names collide".

## Cause

A scan removes members in the order of their hashes, so the rest share a few pages. Linear hashing cannot split a chosen page, and a page
refused its 257th field.

## Fix

A page may grow to 1 MiB, like a string. The limits on joins and on one cursor stay. A queue that is always scanned from cursor 0 can still
reach the new limit, if its backlog is over 1 MiB and millions of members have passed through; the manual says so.

## Test

`crates/data/tests/parts/uneven_pages.rs`: `a_set_that_serves_as_a_work_queue_takes_every_ordinary_name`.
`a_page_cannot_be_made_to_grow_without_end` now checks the new limit.

## Cost

A change to such a page writes all of it, up to 1 MiB. The cost limit and the throttle count that.

## Attempts that failed

None.

## Review

The larger pages let [one block depose a leader](changes-to-a-full-page-depose-the-leader.md), and longer values could pass their limit. Both are fixed.
The test fails with this fix alone taken out.

## What is left

A page fills once the members that have ever been added, divided by the table's pages, take 1 MiB. With the smallest backlog that shows it, that is a few million names of 500 bytes, or some tens of millions of short ones.
`a_set_through_which_millions_of_long_names_have_passed_takes_more` is expected to fail. It adds only the names that such a scan would have left.

A table could split further pages whenever it writes one that is half full. That was not built: it changes what every operation that adds to a table writes and costs, so each would need a second variant.
