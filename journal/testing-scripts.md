# Testing scripts

Status: current.

A script becomes steps with expectations, and shards validate those. The simulator's checkers already judged steps. But that would show
only that the expectations held, and not that they were the right ones, or that the client was told of the right run.

## An oracle that knows nothing of expectations

Two ways were open. The one machine could call `script::rerun` on its state and drop the expectations, in a dozen lines. But that goes through
the recorder, which is what most needs checking. So it has a host of its own for the interpreter, which runs each of about twenty commands at
once on the true state. Attempts stay in the history for the other checkers, and only the request takes part in the search for an order.

It found no bug in the script path. To see what that is worth, seven mistakes were planted, and each was given seeds 0 to 30,000:

| Mistake | Seeds that caught it | First caught as |
| --- | --- | --- |
| A stale run spends its token | 20 before the sweep stopped, the first at 368 | Liveness |
| A delivered script gives up its keys early | 20 before the sweep stopped, the first at 3,817 | Stable verdicts |
| A stale run's decline is reported | 14 | Strict serializability |
| A stale run's error is reported | 9 | Strict serializability |
| An answer from two snapshots | 8 | Strict serializability |
| An amendment outside the claimed keys | 7 | Order |
| An add passes a delivered script | **0** | |

So seeds alone are weak here, and the last mistake needs a counter's bound, an amendment and a leader's loss within a few delays. All but the
first are therefore caught by transcripts. One of those missed its mistake at first: it ended before the overtaken transaction's delivery,
for which nobody waits, had been applied.

## What the fuzzer found

The first 42 rounds of `skein fuzz --only scripts --seed 1`, on a shared and busy machine, had 18 violations. Unrelated clients waited up
to 5.7 s, and shards held elections. There were two causes.

- **A quiet connection could run a millisecond's script.** A connection counts as busy only after it has done much. So 2,000 new ones stood in
  the queue of the quiet, with a whole inline run each. Now a connection with little budget gets 4,000 steps. If that is too few, it uses up
  its budget, and runs the script from the queue of the busy. A run that gives up is charged in full, since filling its memory takes few steps.
- **What a script sees was free.** A record is paid for once, and the limit on outputs counts only what goes to a client. A part with 4,900
  `HGETALL`s of one hash made and hashed them all at the leader, twice if it was stale. Now a part costs at least twice what its scripts see, so a
  run may see 8 MiB. Validation skips further reads of a key that is stale already, and a snapshot skips a read that it has just made.

The same 42 rounds then had none, and a longest wait of 215 ms. Seeds 43 and on ran while the machine's load average was 90 to 150 on 32 cores.
Three rounds (54, 62 and 73) had waits of 318 to 506 ms, and 73 an election, which 84 undid. In 62 the machine itself took 206 ms to sync. The other
two did not recur in three runs each at a load of 50, where the longest wait was 112 ms. Their cause is not known.
