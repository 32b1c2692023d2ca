# A second import took a group with 80,000 consumers for another value

Status: fixed. Found by a model testing imports.

## How it showed

The same import, run again, said that another value exists already.

## Cause

`XINFO CONSUMERS` was over the limit of a read, and every such error counted as proof of a larger value.

## Fix

No command looks up one consumer. So a script tries `XGROUP CREATECONSUMER` for those of one piece, and raises an error with the count, which undoes it.

A group's position can only be read with all other groups. If `XINFO GROUPS` is over the limit, the import now says that it cannot compare the stream. A scan of another Skein that meets either limit names `skein export`.

## Test

`a_group_with_more_consumers_than_a_reply_can_list_is_compared_exactly` in the cluster tests. It also checks that a comparison creates nothing.

## Cost

Comparing consumers runs a script.

## Attempts that failed

None was built. Comparing only their number would call different groups the same.
