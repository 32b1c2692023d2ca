# A repeated import did not compare fields' deadlines

Status: fixed.

## How it showed

A hash whose fields had the source's values counted as imported already, even if a hold had become permanent. And a field that ended during the import made its hash count as different. No release had this.

## Cause

The comparison read only values, and wanted every field that it had spooled.

## Fix

It reads the deadlines too, with the tolerance that keys have. A missing field whose deadline may have passed counts as the same.

## Test

`a_hash_is_compared_with_its_fields_deadlines_but_without_those_that_end_meanwhile` in `crates/cli/tests/cluster/import/files.rs`.

## Cost

One more read for each piece of a hash. For each field that ends meanwhile, the cluster can have one that the source lacks without that being noticed.
