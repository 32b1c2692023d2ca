# An export that was cut to nothing looked like an empty cluster's

Status: fixed. Found by a model while fixing [cut exports](cut-export-looks-whole.md).

## How it showed

The import of such a file succeeded with no keys.

## Cause

An empty cluster was exported as no bytes.

## Fix

An export of no keys is one space, and an input of no bytes is an error.

An export of 0.2.0 that is cut between lines cannot be told from a whole one, for it has the same bytes as one of fewer keys.

## Test

`an_export_that_is_cut_to_nothing_is_an_error`.

## Cost

The import of 0.2.0's export of an empty cluster fails, as does that of any other empty input.

## Attempts that failed

None was built. A line without a key would say more, but `wc -l` would count it, and `jq` would print it. Both pass over a space, as the import of 0.2.0 does.
