# Short commands with long replies

Status: current.

## The problem

[The throttle](cost-limits.md) counted what a request is, reads and writes, and a record counts once however often it is read. So an `MGET` that names two keys of
15 KB 60 times each cost 15 KB on each shard, was cheap, and returned 1.8 MB. An outside test kept 32 of those in flight, and got elections, waits of 13 s and 2.8 GiB in a
node. I repeated it on 2 × 3 with `--memory 256MiB`, and followed the bytes.

- **A read of several shards moved its reply nine times or more.** Each leader sent its half in a vote to the other and to the delegate, logged the whole decision on three
  replicas, and sent its half again as its reply. The decision then stayed in every replica's ledger and checkpoints until it was forgotten. After 32 such `MGET`s, with 58 MB of replies, the
  logs held 160 MB. A pipeline of `GET`s is merged into the same kind of transaction.
- **Votes were not charged for their size**, so they went out as fast as they came, and only their deliveries queued.
- **Every resend or chase got the whole vote or outcome again**, up to ten of them in a sweep of 3 ms.
- **`HSCAN` was not slow in the matcher**, which is linear. The door wrote out all the answers that it had, in one turn and on whichever thread it was. Its budget
  counted input and output, and this command has almost none of either.

## Options

| Option | |
| --- | --- |
| Count outputs in the cost limit | It would change verdicts, and replies have a limit of their own. What was missing is a rate. |
| Send a repeated value once | That mends the recipe. 120 different keys make the same reply. |
| Start every part with a small ration, so that the retry declares its size and waits in the delegate's window | Every larger reply would take two rounds. I kept it in reserve, and did not need it. |
| Bound the bytes of undelivered votes | Two shards that have each filled the bound with different transactions wait for each other. |
| **Charge outputs in the throttle, keep a read's values out of votes, and give the door a budget for answers** | Chosen. |

A run now gives up when its outputs pass its allowance, and is charged for them. A vote is charged for each node that it goes to, and a decision three times, like a logged
part. Large votes and outcomes are repeated at 32 MB/s at most. A door queues answers of over 1 KiB with their connection, and writes them out within its share of a turn, so that such a connection is
also seen as a flood. One answer has 8 MiB at most, which bounds the matching in one go. Patterns of under 64 elements now take one word of state instead of five.

**My wrong guess.** I first meant a leader to answer a read with whatever it had found, once it hears the decision. But a deposed leader can hear a decision that rests on its
successor's vote, and the successor may have let writes in below the final stamp. When the decision carried the values, that did not matter. So a leader sends what it withheld only if a majority holds its
proposal and a clock at the final stamp, which is when its own vote could count. Otherwise it sends the sizes, and the delegate tries again. A scripted test fails without that condition.

The price is that replicas no longer check such a read again as they apply it. It changes nothing, and reads of one shard never were checked.

## Figures

One connection to a follower, and an unrelated client on every node. These are single runs of 4 to 8 s on 8 cores of a machine at a load of 13 to 38, so only large differences mean anything.

| | Longest unrelated wait, ms | Elections | Peak memory, MiB | Answers a second |
| --- | --- | --- | --- | --- |
| 32 `MGET`s of 1.8 MB on two shards | 1,672 → 39 | 3 → 0 | 1,088 → 186 | 17 → 400 |
| A pipeline of `GET`s on two keys of 15 KB | 88 → 19 | 0 → 0 | 282 → 80 | 6,600 → 49,000 |
| 1,000 `HSCAN … MATCH *y` on a name of 1 MB | 567 → 53 | 0 → 0 | 205 → 204 | 330 → 44 |
| 4,000 `MGET`s of 30 KB | 202 → 66 | 0 → 0 | 785 → 179 | 2,300 → 31,000 |
| 32 blocks that write, and return 1.8 MB | 215 → 75 | 0 → 0 | 469 → 207 | 67 → 38 |

The scans now run at the flood threads' low priority, and the machine was at a load of 35. The writes are slower because they are now charged for their log.

## Other causes of long waits

The fuzzer still had an unrelated wait of over 250 ms in 2% of its rounds. I went through the slow seeds of the last runs and some new ones, and found three causes.

- **A leader's own clients waited for its store.** A transaction that is run at once was answered when the ledger had taken in its block, and the ledger goes at the pace of the store. Tokens with answers of 7 MB made
  the store wait for its flushes, and an unrelated `SET` then took 1.5 and 2.5 s (seed 2003). It is now answered at the commit.
- **A flood of `CLUSTER SHARDS` stayed on the event loop's thread.** A connection could not move while it waited for the map, and this one always does. A profile of seed 1121 showed the loop formatting
  maps, and seed 1154 has the same command. Such requests now move with their connection.
- **Small messages waited behind large ones**, on a link that holds up to 32 MiB, as the earlier entry had traced. Requests and answers of over 8 KiB now have a connection of their own. Blocks of the log do not, for their order matters.

I could not measure what the last two gain. The machine was at a load of 60 to 110 on 32 cores, where a turn of 30 ms of processor time took up to 117 ms, and eight seeds before and after the bulk link differed by less than
the noise.

## Nine minutes of the fuzzer

From seed 2000, before the first of those three changes, on 16 cores of that machine at a load of 60 to 90: 50 rounds, 98 GiB sent, no crash, no wrong result of a race, and a peak of 1,027 MiB. **It failed on time**: seven
rounds had a wait of over 250 ms, and there were eight elections. I looked at the first six. None followed a timeout: five leaders handed over, and one gave the lead back. The counters do not say why one hands over. It does so if its loop is starved of a core, or
if its store has stalled for 3 s, which fits one of them. With the change, seed 2003 had waits of 246 and 406 ms in two runs, and one election. A machine with free cores has yet to show what is left.

## What is not solved

- A flood can outrun the store's flushes on a slow disk, and after 3 s of that the leader hands over. I did not make expensive work wait for checkpoints: a leader whose flush hangs would then never count as stalled.
- Transactions of 7 MiB still make turns of 25 to 50 ms of processor time, and an unrelated write needs several turns.
- No test holds the limit on repeated votes and outcomes.
- I did not see seed 1301's refusals of a sparse request again, and so have not found their cause.
