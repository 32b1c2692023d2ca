# Damage in a large store can go unnoticed for hours

Status: open. It is a limit that the manual has always given. The promise is that damaged data is never served, and the checksums of every read keep that. No time is promised for finding it.

## How it shows

The scrub reads a table of a store of 33 GB every nine hours. Damage in a table that nothing else reads stays until then. It is never served, but more may join it, on this replica or on others.

## Cause

Only reading finds damage, and after its first pass the scrub reads 1 MiB/s.

## Fix

None. The time is the store's size divided by the rate, so no rate ends it: at the first pass's 16 MiB/s, 500 GB still take eight hours. Which rate a busy disk can spare was not measured, and the rate was left as it is.

Two designs were considered, and not built:

- **Scrubbing faster while the node is idle.** A node that serves is never idle, so this would help only stores that nobody uses.
- **Giving the scrub a share of the disk's time,** by how long its own reads take. On one machine a direct read of 1 MiB took 1.1 ms, so a hundredth of its time would read 33 GB in an hour, and 500 GB in 15 hours.
  A disk that takes 10 ms would gain nothing. Nor does a read's time show what it costs on a volume whose throughput is capped or billed. That moves the limit, for up to nine times the reads, and does not end it.

## Test

`every_table_of_a_large_store_is_read_within_an_hour`, in `crates/storage/src/store/scrub.rs`, is expected to fail. It checks only the period.
