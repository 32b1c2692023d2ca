# A crowd of readers of one large value shut out the other keys of its shard

Status: fixed. Seen once by a model testing clients, and then reproduced.

## How it showed

A thousand clients waited in `XREAD`, and one `XADD` brought an entry of 1 MB. While they were served, a small `SET` of another key at the same node waited 0.73 s, and was often refused. A `PING` did not wait.

## Cause

Cheap requests pass large reads at the leader's throttle, but must first get there. The reads that waited at the throttle filled their delegate's window for the shard, and the `SET` queued behind the rest.
A delegate cannot tell that a read is large.

## Fix

A read that has waited at the throttle for longer than `patience_us`, behind another with the same first key, is sent back with the usual notice of a congested key. Its delegate gives that key a window, and the crowd waits there.
The `SET` now waited at most 0.05 s, and all readers were served in 6 s in place of 8.

That needs no level. Earlier releases handle the notice in the same way, and it changes no verdict.

A crowd in which each client reads a large value of its own is not covered, and was not tried.

## Test

`throttle::a_crowd_of_readers_of_one_large_value_leaves_room_for_other_keys` in the simulator, and its mutant `CrowdedReadsFillTheShardsWindow`.

## Cost

Reads that saturate a leader with one large value are slower. On a debug build and a busy machine, 50 clients of a 1 MB value got 340 to 370 a second in place of 430 to 470, and 500 clients of 100 kB got 3,300 to 3,500 in place of 4,400 to 4,800.
Small reads of that same key wait in its window too.
