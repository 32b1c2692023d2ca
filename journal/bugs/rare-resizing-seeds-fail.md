# Twelve of 250,000 simulated runs with resizing fail a check

Status: open.

## How it showed

`skein-lab sim --resize --seeds 77000000..77250000`, at 8b080db8. These runs also add and remove a shard, under all the simulator's faults.

| Check | Seeds | What it says |
| --- | --- | --- |
| Watches | 77147198 | A guard passed although its key was written after it was watched. |
| Changes | 77046935, 77168300 | The recorded changes lack a key that the shard has. Both runs end soon after a `FLUSHALL`. |
| Changes | 77006160, 77180490 | They make a token expired that the shard has as committed. |
| Tokens | 77081941 | A token was forgotten 1.6 s after its outcome. |
| StrictSerializability | 77187038 | The checker gave up its search for an order, which proves nothing either way. |
| Liveness | 77028600 | A shard never leaves. |
| Liveness | 77129575, 77137085, 77175096 | A leader does not come to rest. |
| Genuineness | 77152135 | A `NotLeader` went to a node that had no business with its sender. |

## Cause

Not traced. Each may be a fault of Skein or of its checker. The first six would be wrong answers, or wrong backups and feeds, if they are Skein's.
In 77147198 the trace shows no client's write between the watch and the commit, so the check may have counted a move's copy.
In 77046935 and 77168300 a shard had been removed before the flush, and the check may have read its old store. Neither guess was tested.
Half an hour of `skein-lab check --resize` on real processes found nothing.

## Fix

None.

## Test

`skein-lab sim --resize --seed N --trace` replays one at that commit. There is no directed test.
