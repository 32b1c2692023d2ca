# A year's HyperLogLogs could not be counted

Status: fixed. Found by a model testing limits.

## How it showed

`PFCOUNT` and `PFMERGE` of over 125 full keys failed, with an error that named 8 MiB. They had 1.6 MB.

## Cause

The union was sorted again after each key, and charged 128 KiB each time.

## Fix

The keys are merged into one array of ranks, which the charge for reading them covers. So the limit is the 8 MiB that the error names, or about 680 full keys. A union of small keys now pays for one pass over the array.

## Test

`a_years_hyperloglogs_are_counted_and_merged` in `crates/commands/tests/session/backlogs.rs`.
