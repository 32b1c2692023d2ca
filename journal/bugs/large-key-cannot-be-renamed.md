# A collection of over 8 MiB cannot be renamed

Status: open. The manual lists it, and a model reproduced it.

## How it showed

`RENAME` of a list of 10 MB gets an error, even within one slot. So do `COPY` and `DUMP`. Nothing is applied.

## Cause

The pages of a collection are stored under its name, so `RENAME` copies them in one transaction.

## Fix

None has been tried.

## Test

`testing/known-bugs/large-key-cannot-be-renamed.py`, which is expected to fail.
