# Some scripts that read a lifetime could never commit

Status: fixed.

## How it showed

In the simulator, during a review of [the certification of a script's time](script-sees-the-ttl-of-its-run.md). On an idle cluster, these were refused every time:

1. A script of one shard with a `PTTL` that is too slow for a leader to run, over links of 20 ms or more.
2. A script that only reads, and reads a `PTTL` and more than one answer holds (8 MiB).

And over links of 60 ms, a script of two shards with a `PTTL` could be refused after a single conflict.

## Cause

1. In its turn, it was kept for its time only if that was at most 50 ms away. But it is dated a round of replication later. So each guess was too early for the one check or too late for the other.
2. A read counts from the time of its records, since it is answered from them. This one cannot be. It was certified, at a time that had passed.

A wrong guess of the time counted as a lost conflict, and after a second three of those end a request. Learning the delay of slow links takes two or three.

## Fix

1. In its turn it is kept however far off its time is. The limit of 50 ms applies only when it could be dated.
2. A read that its records cannot confirm counts from the guessed time, like a write.

The first six runs that are wrong only about the time count as no conflict.

## Test

`testing/sim/tests/sim/forecasts.rs`: `a_slow_script_of_one_shard_commits_over_slow_links`, `a_script_that_reads_more_than_an_answer_holds_can_read_a_lifetime` and `a_script_on_slow_links_survives_a_conflict`.

## Cost

A script that keeps missing its time runs up to six more times before it is refused. A very large read with a `PTTL` is run twice for each attempt.

## Attempts that failed

None.

## Review

A model review found nothing wrong, by reading:

- A time that is far off only sends the script the way of a vote. It then gets the present time and is stale. The wait is still chosen once, for 50 ms at most, so its locks are held for one more round of replication and no longer.
- The second run happens at most once for an attempt, also if it moves to a background thread. It counts from a guess, so it is never answered from its records.
- Free misses are counted for the whole request and never reset. A lost conflict still counts, and the limit on runs still holds.

A full shard refuses the very large read, which is part of [an open bug](full-shard-refuses-a-reading-script.md).
