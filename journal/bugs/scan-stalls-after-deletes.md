# One `SCAN` or `RANDOMKEY` took tens of seconds after many deletions

Status: fixed.

## How it showed

After 200,000 keys had come and gone on three shards, `SCAN 0` took 8 to 27 s, and so did `RANDOMKEY`.

## Cause

A call went on until it had found enough names, however many deleted keys it passed. Each leg of 1,024 rows copied and filtered the whole memtable, so the time grew with the square of their number.

## Fix

- A call ends with the first leg that has read its fill of rows. Such a leg stops inside a slot, so no message had to change.
- Scans keep [a sorted copy](../../crates/storage/src/store/sorted_rows.rs) of the memtable's names, and add only the rows that are new. Snapshots and the search for expired keys share it.
- `RANDOMKEY` may answer null only if there is no key, so it must still pass every deleted one before the next. It now does so in requests of 16,000 rows, each of which is bounded.

The same case now takes 0.01 s for `SCAN 0`, and 0.12 s for `RANDOMKEY`.

## A full scan

`redis-cli --scan` over a million keys on 3 × 3 nodes. These are single runs of release builds at the same time, on a machine with three times as many runnable threads as cores.

| Two scans in a row, right after the load | Before | With the sorted copy |
| --- | --- | --- |
| No delay | 1.2 and 14.1 s | 1.8 and 2.4 s |
| Links of 1 ms | 7.8 and 19.0 s | 8.7 and 9.7 s |

What is left on links with a delay is three round trips for each of 1,000 calls. So calls after the first now examine 4,000 keys. On a quieter machine two such scans then took 2.2 s each.

## Test

`a_scan_does_not_pass_all_deleted_keys_in_one_call_and_randomkey_does` in `crates/cli/tests/cluster/types.rs`, and `a_leg_copies_only_what_was_written_since_the_last` in the store's tests.

## Cost

A leader that scans keeps up to one more copy of its memtable's names and headers, until the next flush. The first leg after a flush sorts all that is left in memory.

## Attempts that failed

None.
