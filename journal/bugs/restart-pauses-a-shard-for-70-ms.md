# About one planned restart in four delayed a request for 70 ms, not 20

Status: fixed.

## How it showed

In [the check of the promises](../promise-check-earlier.md), and then on an idle machine. Clients at another shard's nodes read and wrote one key, while its shard's nodes were restarted or replaced in turn.
In 5 of 24 cases at 3b40752 a request took 68 to 71 ms, and in the others at most 24 ms. At 499dc03 it was 5 of 24 too. No request failed, and the count was right.

## Cause

A leader drops its scheduler when it transfers the leadership, and when a starting peer's fence makes it campaign again. It dropped the requests in there without a word.
The next leader repeats every open proposal, and that tells a write's delegate of it. Nothing did so for:

- a read or a chunk of a walk, which is not in the log;
- a script that was delivered at once, or an abandoned transaction, whose outcome is sent when its entry commits;
- a request that waits at the throttle.

A delegate with other requests for the shard soon heard of the new leader, and sent everything again. One without any waited for `retry_us`. On real processes the late request was always the `GET` at the node that had no other client.

## Fix

The leader tells those delegates. After a transfer it sends `NotLeader`, as it did for requests that it had not yet taken up. After a fence it sends `Leading` once it leads again. No message is new, and both are only hints.

## Test

`rolling::a_leader_that_leaves_tells_the_delegates_that_it_has_not_answered` and `rolling::so_does_one_that_is_elected_again_after_a_followers_start` send six kinds of lone request at each step around the change,
to a quiet shard and to a busy one. Without the fix, reads, scripts and walks take over 60 message delays in both.

On real processes, two shards of five replicas ran on a busy machine, with their folders in memory. The table counts the periods in which some request took 50 ms or more.

| | At a stop | At a start | With no restart | Longest wait |
| --- | --- | --- | --- | --- |
| Before | 12 of 60 | 15 of 60 | 0 of 60 | 80 ms |
| After | 0 of 60 | 0 of 60 | 0 of 60 | 46 ms |

The median of each period's longest wait stayed at 18 ms for a stop and 25 ms for a start, against 15 ms with no restart.

The script that first showed the bug had a limit of 50 ms, which a busy machine exceeds by itself. With 55 to 100 runnable threads on 32 cores it still failed 12 runs of 13, with waits of 51 to 67 ms, after 3 to 117 restarts.
To tell that from a timeout, `retry_us` was raised to 500 ms. In 79 restarts a request then waited that long 21 times without the fix, and none waited 200 ms with it. The review has runs on an idle machine.

## Cost

One or two messages to each such delegate, and a pass over the leader's unanswered requests, when it steps down.

## Attempts that failed

None.

## Review

A model review found no fault in the fix.

- `NotLeader` and `Leading` change only the directory. A delegate refuses a write by itself only if its host gives back every copy, and it resends under the same id, as after a timeout. Over 150 restarts, 12,114 `INCR`s returned each number once.
- A step-down costs each delegate a fixed number of messages. The probes and resends that follow are those of any change of leader.

The removed script, with 80 to 120 runnable threads on 32 cores, failed 4 runs of 4 at 3b40752, within 3 restarts, at 71 to 81 ms. With the fix it still failed 6 runs of 6, after 3 to 70 restarts, at 52 to 68 ms.
To see whether those waits are timeouts, eight timers were raised to between 100 and 900 ms: `probe_us`, `patience_us`, `check_us`, `heartbeat_us`, `linger_us`, `suspicion_us`, `retry_us` and `election_us`.

| Longest wait in a period | Stops: median, most | Starts: median, most | Starts with 50 ms or more |
| --- | --- | --- | --- |
| 3b40752, 40 restarts | 19, 78 ms | 36, 78 ms | 15 |
| With the fix, 400 restarts | 20, 46 ms | 29, 79 ms | 18 |
| With the fix and long timers, 1,150 restarts | 20, 44 ms | 29, 74 ms | 25 |

With no restart the median was 17 ms and the most 42 ms. No wait reached the shortest of the long timers, and the tail stayed, so it is not a timeout. In it all four clients are slow together, where before only the lone `GET` was.
So the script's limit measured the machine.

The sweeps have the tighter limit, but had only three replicas where the script had five. They now have both, over a longer span. The longest wait is 18 message delays with three and 21 with five, whose limit is 22 because a candidate asks twice.
In 750 simulated restarts with the long timers and uneven links, no request waited for a timer either. With links that reorder messages, which TCP does not, some did, and a few writes took a second even with no restart. That was not pursued.

Another model review found the wider sweeps as strict as before. Three replicas keep their limit of 20. If a leader tells no delegate when it steps down, both sweeps fail with three and with five: reads, scripts and walks then take 63 to 67 delays, so the limit of 22 hides no timeout.

On an idle machine, with a release build of ec523ab5, the removed script ran three times, for at most 65 s of its 150 restarts. Two runs had no wait over 26 ms in 100 restarts each. **The third failed:** a request waited 160 ms at the seventh stop, after one of 42 ms at the start before it.
To tell a slow disk from a timeout, six clusters then ran side by side for 100 s without the limit, two on disk and four in memory, beside a process that timed its own syncs.

| Longest wait in a period | Stops: median, most | Starts: median, most | Periods with 50 ms or more |
| --- | --- | --- | --- |
| The three runs, on disk | 9, 160 ms | 19 to 20, 42 ms | 1 of 411 |
| Side by side, on disk | 9, 57 ms | 20, 60 ms | 2 of 609 |
| Side by side, in memory | 8, 24 ms | 18, 23 ms | 0 of 1,237 |

The waits of 57 and 60 ms were `INCR`s of two separate clusters at the same moment, in which the other process's sync took 43 ms. So the disk caused those. It probably caused the 160 ms too, but no syncs were timed in that run, so that was not shown.
The wait of 70 ms in one restart of four is gone.
