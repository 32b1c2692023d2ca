# Two imports at once mixed their values of a key

Status: fixed, before any release.

## How it showed

In a model review, one import wrote a list of 200,000 elements while another, with `--replace`, wrote a list of two under the same name. Both reported success, and the list had 185,230 elements.

## Cause

Only large collections touched the marker. After a small one had replaced the part, the key and the marker were both there, so the first import went on adding.

## Fix

A collection that replaces a key deletes its marker. The other import is then declined, and compares the key anew.

I first did so for strings too. That took the nodes' CPU time for 500,000 of them from 4.5 s to 11 s. No piece can be added to a string, so they are left out.
A marker therefore stays behind if a string replaces an abandoned part, as it does if a user deletes the part.

## Test

`a_small_value_that_replaces_a_part_of_a_large_one_is_not_added_to`.
