# A collection of over 8 MiB cannot be renamed

Status: open. The manual lists it, and a model reproduced it.

## How it showed

`RENAME` of a list of 10 MB gets an error, even within one slot. So do `COPY` and `DUMP`. Nothing is applied.

## Cause

The pages of a collection are stored under its name, so `RENAME` copies them in one transaction.

## Fix

None was built. Two were weighed.

- Keeping the pages under the old name would serve only one slot. The store finds a page's owner by that name, and it seeds a table's hash, so merges, moves, backups and the feed would all have to follow the alias.
- Copying in several transactions needs a hidden destination, and a source that stays unchanged or locked for all that time.

The limit at least gives an error, and no refusal. So it did on real processes for `COPY` and `DUMP` of lists, sets, sorted sets and hashes of 250,000 members, for `SUNIONSTORE`, `ZRANGESTORE` and `SORT` of those,
and for `XGROUP DESTROY` with 35,000 consumers.

## Test

`testing/known-bugs/large-key-cannot-be-renamed.py`, which is expected to fail.
