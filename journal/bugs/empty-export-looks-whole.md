# An export that is cut to nothing looks like an empty cluster's

Status: open, and no fix keeps the exports of 0.2.0 working. Found by a model while fixing [cut exports](cut-export-looks-whole.md).

## How it showed

The import of such a file succeeds with no keys.

## Cause

0.2.0 exports an empty cluster as no bytes, and marks no end. So a file of its that is cut between lines is also a whole export of fewer keys.

## Fix

None. The import says that its input is empty, and an export that is cut short ends with an error itself.

## Test

`an_export_that_is_cut_to_nothing_is_an_error` is expected to fail.
