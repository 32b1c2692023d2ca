# Retry storms

Status: partly replaced by [one deadline](deadlines.md).

**Problem.** With [backlogs kept at the delegates](backlogs.md), both named workloads recovered. Then we ran 100 random members of the family, each on 8 × 3 on one
machine of eight cores, and **only 31 held**. Some ended with no answers at all, and 15 or more elections. Those machines are harsh on purpose: the 24 nodes and the clients share the
cores, so whatever a retry costs is taken from useful work. All of some 1,400 such runs had a clean audit.

## What the counters showed

Seed 64 has transfers among eight accounts, and a shard down for 4 s. Summing the nodes' metrics each second showed three storms, one behind the other.

1. **Refusals.** They came within 3 ms, and the clients came back within 30: 80,000 requests a second, for 11,000 offered.
2. **Chases.** When the shard returned, each of 24 delegates sent a full window, and leaders had 3,000 wide transactions open. Their turns outlasted the election timeout. Each new
   leader chased all that it had inherited, 200,000 times a second in all, which cost the next leader its place.
3. **Connections.** Once waits passed the clients' timeout, every request cost a new connection, and the nodes ran requests whose clients had gone.

## What we changed

| Change | Why |
| --- | --- |
| Beyond 50 a second, a node keeps a refusal until the request is 150 ms old | It bounds how often a connection can ask. Only if no other reply waits behind it. |
| A transaction counts in a window once for each of its shards | A leader's work grows with the width, and its chases with the square. |
| A window widens only when answers are quick | It had also widened when there were none, and so never stayed narrow on a slow shard. |
| A request waits 0.36 s for a window, and then the newest go first | Waiting costs nothing, and a refusal does. |
| But only 150 ms, once clients are seen to hang up | A timeout costs more than a refusal. |
| New requests pass those that a failover held | These are late anyway. |
| A standing accept queue drops closed connections, and is 1,024 long | After a pause it held 90,000 dead requests. |
| The `QUEUED`s of a pipelined block go out with its answer | One write, and one wake-up of the client, instead of two. |

## The runs

Each seed ran every version on the same machine in turn, at 70% of the capacity that the first version measured. Compare only within a block: the machines differ by a factor
of two, and the same version varies by several seeds from run to run. *Goodput* is the mean over the members with an overload, each capped at 100%. Elections leave out the members whose leader is cut off.

| Seeds | Version | Held | Never recovered | Elections | Goodput |
| --- | --- | --- | --- | --- | --- |
| 0 to 74 | Before (169ccdd) | 39 | 17 | 138 | 71% |
| | Slow refusals, and windows by width with a floor of 32 (chosen); 16; 8 | 43; 38; 39 | 11; 10; 11 | 87; 69; 67 | 74; 71; 81% |
| | A floor of 16, the oldest first, and overload refused after 150 ms instead of 400 | 33 | 12 | 55 | 77% |
| 50 hard ones | A wait of 150 ms for a window | 26 | 7 | 25 | 47% |
| | 360 ms (chosen) | 27 | 3 | 23 | 54% |
| | Twice the tolerance for delay | 27 | 5 | 23 | 56% |
| 100 to 199, fresh | Before (169ccdd) | 31 of 95 | 37 | 288 | 69% |
| | 95c9e4b, which also has [measured timers](timers.md) | **49 of 94** | 23 | 29 | 77% |
| 60 hard ones | 95c9e4b | 21 | 17 | 55 | 55% |
| | Widening only on evidence | 23 | 15 | 51 | 59% |
| | That, and 150 ms once any request has been refused | 24 | 17 | 27 | 63% |
| | That, and 150 ms once clients hang up (chosen) | 25 | 13 | 13 | 69% |

For the other fresh seeds no rate held even without a fault, mostly on one machine whose host withheld 40% of its time. The last row is of a prototype of d18c0e4.

## What did not help

- **Moving a crowd's connections to a thread of lower priority.** It was starved in turn, and clients timed out in its sockets.
- **Very small windows** ended the elections at once, but made batches small, and so halved the goodput. A delay-based window cannot tell a queue of its own making from a machine that retries have made slow.
- **Warning of a hot key sooner**, at 34 or 17 ms instead of 51. At ten times the capacity on 32 cores, `tight-accounts` went from 76, 78 and 78% to 77, 80 and 77, and to 77, 83 and 84. We did not measure what it costs a busy healthy cluster, and left it.

Our first versions had four mistakes. Kept refusals were not counted against the delegate's room, which the simulator caught. `WATCH` and `MGET` in one pipeline were each kept for 150 ms. And a model's independent check
found that a burst of clients who only half-close was dropped, when the queue was judged by its length and not its age, and that a `PONG` waited behind a blocked `SET`.

## What is still missed

**Half of the members miss some bound on these machines.** Of the 45 fresh seeds that did, 14 missed the 50 ms even before their fault, for a capacity that is found in trials of 0.7 s does not last on a noisy host. The rest are mostly of three kinds.

- *The retries take the machine.* At 70% of a capacity that is bound by the processor, refusing a few times the usual rate uses up the rest. Bystanders then miss their bound, and the overload can outlast its cause. In most of those runs the generator itself ran late.
- *Wide transactions on few keys thrash.* Every delegate may have one under way for each key, and together that is already too many. Goodput was 35 to 45% for seed 183. It would take a limit that the delegates share.
- *A cut leader.* The requests that gather during the failover make 1 to 25% of the bystanders late.

With clients that never give up, `tight-accounts` at 70% of its capacity had not recovered 5 s after ten times the capacity. It served 22,000 to 24,000 a second under the retries, and 22,400 were offered.

[One age and one deadline](deadlines.md) replaces the waits of 0.36 s above, and the rule that new requests pass those that a failover held.
