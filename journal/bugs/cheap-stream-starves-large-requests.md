# A steady stream of cheap requests got all large ones refused

Status: fixed.

## How it showed

[A review](floods-delay-other-clients.md#review) noted it for reads of about 1 GB a second. Slower links need far less. In the simulator, with links of 10 ms and 10,000 reads of 12 kB a second, a read of 100 kB
and a write of 10 kB were not served until the stream ended, and so were refused. With links of 80 ms, 5,000 writes of 3 kB a second did the same to the read. The shard was not overloaded.

## Cause

A leader did no expensive work while over 2 MiB of the log were uncommitted, or over 2 MiB of answers to reads were unconfirmed. Cheap requests counted towards both, but did not wait for either.
A steady stream always has a round trip's worth under way, so the limit could be passed for good.

## Fix

Only large answers count, and the log counts only until the last expensive work in it has committed. The limits of 64 MiB, which hold for all requests, are unchanged.

## Test

`testing/sim/tests/sim/throttle.rs`: `a_stream_of_cheap_reads_does_not_starve_large_requests` and `nor_does_one_of_cheap_writes`. They lower the limit to 64 KiB, to be quick. Both fail without the fix.
At the real limit, the large requests above now take as long as they do alone.

## Cost

Where cheap writes fill a link or a disk, one turn's expensive work can now join their queue in each round of commits. That is 1 MiB and one more request. It used to be refused.

## Attempts that failed

None.

## Review

A model review saw both tests fail with the fix taken out, and found no fault by reading. The change only decides when a request is run. If the noted block is never written, the old limit applies.
A new leader has noted none, so it may do one turn's expensive work beside a log that it has inherited.
