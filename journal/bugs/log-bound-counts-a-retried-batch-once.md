# The simulator's bound on a log counted a retried batch once

Status: fixed.

## How it showed

At ee9ebd04, `skein sim --storage --seed 1299` broke `BoundedMemory`: "s0b keeps 8960 bytes of log". The bound was 8,690. The seed had passed
before the fix for slow disks, which only changed its schedule.

## Cause

The check was wrong, and the replica kept its rules. A batch of 3,685 bytes was multicast, abandoned by another shard, and multicast again under
a new id. The leader logged the second attempt after it had checkpointed the first. The follower had not yet heard that the first was committed,
so it was not congested and took the second. It then held two entries, one of them committed.

The rules are asked before an entry is added, so the bound allows for `open + 4` entries of any size. It takes their sizes from the largest
requests that were sent, and it took each request once. But each attempt is an entry of its own.

## Fix

A request counts once for each time it was multicast. The limits, the number of entries allowed and the workload are unchanged, and so is the bound
in a run in which no large request is multicast twice.

A request's size is still that of its keys and values, without the encoding of its steps. That errs on the strict side: these two entries took
over 4,000 bytes each.

## Test

`testing/sim/src/check/memory.rs`: `a_batch_counts_once_for_each_multicast_up_to_the_number_of_entries_allowed`. The seed passes, with the same
schedule.

## Cost

None. The database is unchanged.

## Attempts that failed

None.
