# An independent check

The simulator, `skein check` and the booking audit were written beside the code that they judge, and share its types
and its ideas. So an independent check took the promises from the documents, and wrote its own client and judge before
reading any source. It uses raw sockets and the public commands only, and is not part of this repository. Afterwards it
read the audit, and the changes that had been made to fault tests. The machine was shared and overloaded throughout.

## The promises, and how each was judged

Keys are growing strings, hashes with a field for each write, and counters in which each `ADD` owns a digit. So every
read names exactly the writes that it saw.

| Promise | What the record had to show |
| --- | --- |
| Saved means acknowledged | Every acknowledged write is in the final state, once, on all its shards. |
| Strict serializability | No cycle among the dependencies and real time, over commands, blocks, `WATCH`, `REQUIRE`, `EXEC IFEQ` and `ASYNC`. |
| One connection, one order | The order of each pipeline is in that graph too. |
| Fresh or refused | So are the reads that are sent every 40 ms to the leader that is paused or cut off. |
| Definite outcomes | `TRYAGAIN`, null, `DECLINED` and `EXECABORT` leave no trace. A refused `WATCH` refuses its `EXEC`. |
| Truthful declines | The write that made the condition false can have come first. Wallets never go below zero. |
| `ONCE`, `OUTCOME`, `SENT` | Copies sent at once, after a hang-up or minutes later, to any node, get one answer or `EXPIRED`, and run once. `OUTCOME` agrees, also when it races the first copy. `EXPIRED` does not come in the first half of a token's time. |
| Delay or refusal | No wrong answer under overload or on full disks. Shards that a fault spares go on. All heals by itself. Two empty disks make the shard wait. |
| Expiry | A key does not end early, is not seen again once seen gone, ends at last, and stays if `PERSIST` said so. Without faults it is not seen late. |
| `FLUSHALL` | Each flush reads the keys in its own block, and every write is in exactly one such snapshot, whole. |
| `SCAN` | A full scan through changing nodes returns each lasting key once. |
| The command line | 31 stated behaviours of `up`, `down`, `status`, `fault`, `node` and `vouch`, of limits and of malformed input. |

The faults: leaders killed, stopped, paused, made to stutter and cut off; majorities cut; disks wiped, rolled back,
damaged and filled, one or all of a shard's; kills in the midst of recovery; a whole shard killed; the whole cluster
killed, with one bad disk in each shard; clocks wrong by 20 s and by a day; 45,000 blocks sent at once. It also staged
the worst case for a restart: of the two replicas that hold a write, one is cut off and the other forgets it.

*Not covered:* power cuts (a kill leaves unsynced writes in the page cache), `skein replace`, locked clusters, RESP3, and
how soon a refusal comes.

**The judge can fail.** It catches nine lies planted in a real record, from one lost write to one stale read. With all
three disks of a shard rolled back, which no promise covers, it reported violations of 16 kinds.

## Results

Eight runs on three shards: five with the usual settings (one of them with 2 ms of delay), and one each with five
replicas, one replica, and total order. They had 223 faults, and 1.4 million transactions in their graphs.
**No client got a wrong answer.** These things did turn up.

| Finding | Done |
| --- | --- |
| A shard's *sole* replica led before its ballot was saved, so after a crash it could use that ballot again, with another log. With peers, their promises imply the save. One of 300,000 simulated seeds showed it (107989, on 224cda8); no client's record did. | Mended in e8c4f02, with a test. |
| The booking audit blamed the cluster for what it only did not know. See below. | 9adc628, 1727e14 |
| `skein fault wipe` failed on a data folder that is a mount point. | ab9151a |
| Keys outlived their deadlines by up to 1.2 s when a shard had no majority, though its replicas were running. The documents said so only of a shard that is down. A new leader counts time from when it *applied* the last entry. | The documents say so now. |
| With total order, a failed shard has unrelated keys on other shards refused. That is what total order means, but promise 5 did not say so. | It does now. |
| The manual said to vouch first for the node that kept its data, which is refused if that node never restarted. | Corrected. |

## Were the doubled bookings real?

When an overloaded cluster collapsed, `skein bench` reported doubled bookings and false declines beside its unknown
outcomes. The audit took an unanswered booking for undone. If it had committed, its counters had moved too far, and
whoever lost the seat to it was declined for no known reason.

Allowing each counter a range would have silenced that, but could hide a real fault. Instead the audit now settles every
unanswered booking with `OUTCOME`, and then holds it to the same exact sums as any other. That is stricter than before,
when the seat and record of such a booking were not looked at. The servers of dd81c83, 20 shards on 4 cores at 30,000 a
second for 10 s, given more cores for the audit:

| Audit | Unknown outcomes | Doubled bookings | False declines |
| --- | ---: | ---: | ---: |
| Before | 12,039 | 17,472 | 5 |
| After (another run) | 8,558 | 0 | 0 |

So they were artefacts. A run with an unknown outcome still fails. The first version settled 3,200 bookings at a time on
each shard and gave up at the first refusal, which the same overloaded cluster was quick to supply.

## Changes to fault tests

| Commit | As strict as before? |
| --- | --- |
| f70968a | Nearly. Damage counts once between two starts, so it would miss only a second damage in a node that is killed while it discards the first. But had the word `started` left the log, all damage would have counted as one, in silence. A test now pins it (6663b56). |
| 93ef050 | Stricter across shards: no message of any kind, and a control shows that the count can rise. It newly allows only a shard's own replicas to ask one another who leads. |
| 3318e2a | Stricter. Outcomes that a follower applies first had escaped the checks for "decided twice" and "refused and decided". |
| 70311a9, ed35e79 | Yes. They change only the order in which the search guesses. Every order is still held to the clients' answers and times, and giving up is a failure. |
| 75aded7 | Looser, with reason: the search for a leader, which names no transaction, may reach a delegate's peers. A shard with neither a part nor the delegate must still hear nothing. |
| ad0ae9c | Looser, with reason: the bound on the log grew by the two backlogs that the protocol had been given for refusals. The old bound was never exceeded in 300,000 seeds, but the code does not guarantee it, so the new one stays. |
| 07e8051 | It allows more seeds for catching a planted bug, and catches one bug by a script. Every bug must still be caught. |
