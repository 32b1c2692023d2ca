# Version 0.1.0 quarantined every folder that this version had written to

Status: fixed.

## How it showed

In a model review, on real processes. A cluster of 0.1.0 was upgraded, given one write, and started with 0.1.0 again. All three replicas reported a damaged segment, moved their data to quarantine, and
started empty. The shard then served with neither version. Nothing was deleted.

## Cause

The log's frames had changed to Zstandard, and entries had gained variants, but the folder still said format 10. To 0.1.0, a frame that passes its checksum and cannot be decoded is damage.

## Fix

The format is now 11. A node accepts 10 too, and replaces the number in `identity` before it opens its log. So 0.1.0 refuses the folder, names both formats, and changes nothing.

That write is part of loading, not of opening, so on a full disk the reserve has been freed first.

## Test

`a_folder_of_the_first_release_is_closed_to_that_once_it_is_loaded` in `crates/storage/tests/data_dir.rs`. The steps above were repeated by hand with the released program.
