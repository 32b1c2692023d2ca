# Six tests of the store raced its own threads

Status: fixed. CI found it, with one failure of the storage crate's unit tests on a busy machine.

## How it showed

The end of CI's output named the crate but not the test. The runner now ends with what each failed test printed.

A model then ran the crate's tests beside builds on a real disk, where three runs of six failed. It also ran them with a preloaded library that stalls a thread for up to 1.5 s at some of its
syncs, opens and wake-ups. That costs no CPU, and five runs of 15 failed.

## Cause

The store was right each time.

| Tests | What they assumed | What can happen |
| --- | --- | --- |
| Three of saved filters. These were the ones that failed on the real disk | Stopping the store every 50 ms leaves its runs as they are | A copy that is saved during a flush counts a member that it does not list. The next start gives that run a new filter, which is one too many, and compacts |
| `a_peer_that_no_longer_has_the_old_values_says_so` | Some compaction reaches the oldest run | They may all stop above it, and what is left is within the allowance for garbage |
| `reclaiming_gives_back_the_room_…` | The deleted rows are still on disk when it measures | An idle store has compacted them after 200 ms |
| `a_preload_spares_the_reads_…` | 385 keys fit in the row cache | One of its 32 stripes overflows, in about one run of 3,000, since the hash is seeded at random |

## Fix

The first three wait for the copies while the store runs, and then check them after a restart as before. The fourth compacts by itself. The fifth measures before it deletes, which is a lower bound.
The sixth has a larger cache. No assertion was dropped.

## Test

With the first four mended, 66 of 67 runs under the stalls passed. The other showed the sixth. With all six mended, 44 of 44 passed. A model that did not write these changes found them as strict as before.
