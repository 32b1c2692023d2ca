# Convoys

Status: current.

**Problem.** Under total order, a paused leader at 8 × 3 stopped everybody: the cluster committed 6 bookings in the first 100 ms instead of
410, and bystanders waited over 50 ms for 1.7 s ([baseline.md](baseline.md)). One hot counter brought it to 76 bookings a second.

## Who waits for whom

| Option | Cost of one delivery |
| --- | --- |
| Compare the voter with every undelivered transaction | Grows with the number that are stuck, just when many are. |
| A queue for each key, waiting on the *first* conflicting claim | A line of n writers is woken n²/2 times. |
| **A sorted queue for each key, waiting on the *last* one** | Chosen. A lookup for each key, and one wake-up for each writer. |

For counters, the exact rule looks at all earlier claims on the key. Each key also keeps the sum of *all* its claims, earlier or not, which
is a stronger test and needs no walk. Only near a bound does the exact one run.

## Conflict-aware delivery is not enough

A booking that was voted on just as its other shard paused holds a read claim on its train's fare until the failover. Once a second the fare
is changed. That writer must wait, and every later booking on the busiest train waits behind *it*, though none conflicts with the stuck one.

- **Abandon whatever has waited too long.** Then a deep but moving queue on a hot key is torn up and retried, over and over.
- **Let later readers overtake a waiting writer.** They cannot: its stamp is lower.
- **Abandon only where that frees somebody** (chosen). A sweep follows each chain of waits to its head. If the head has waited on another
  shard for 17 ms, or that shard is known to be gone, it is abandoned if it may be. If not, whoever stands behind it is, but only for a
  waiter that does not itself conflict with the head. The delegate retries with a growing pause, so the fare changes late and no client sees
  an error.

The `convoy` and `letting_go` transcripts show each step.

## Not sending at all

A transaction that is never sent holds no keys. So a delegate that has heard nothing from a leader for 58 ms, or whose link to it broke,
*holds* new work for that shard, and asks its replicas who leads. After 0.7 s it refuses. A part that provably never left the node, because
the connection was refused, also counts as refused; that is what makes the very first request to a dead shard fail quickly and definitely.

## Reads of a hot counter

With both counters read 1,000 times a second, the reads' barriers came back to back. At 12,000 bookings a second on 8 × 3, one run each of 6 s:

| Rest between two batches of reads | Bookings' p99 | Reads' p99 |
| --- | --- | --- |
| none | 43 ms | 27 ms |
| 8 ms (chosen) | 24 ms | 26 ms |
| 17 ms | 24 ms | 34 ms |

## Detecting the failure

Heartbeats come every 25 ms and a follower gives up after 150, so that a pause is over within 250 ms. A closed connection counts at once.
Both followers must agree before anything changes, so one that is cut off or starved unseats nobody. Other shards' complaints are *not* used
as evidence: they come after 58 ms, and under load they are often false, so they would have bought 90 ms at the price of needless elections.

The results are in [the past runs](past-runs.md).

## One shard dead for 30 s

After [the](bugs/acknowledged-write-stays-locked-on-a-healthy-shard.md) [three](bugs/read-of-expired-keys-blocks-writers.md) [fixes](bugs/refused-read-stops-other-bookings.md) for small convoys, I ran `skein bench --duration 60s --fault shard-down` at 8 × 3.
A throwaway build printed each refused booking that had no key on the dead shard, and the keys of each transaction that a healthy leader had held in doubt for 10 s.

| Bookings a second | Delay | In doubt | Keys that they held on healthy shards | Bookings without the dead shard that were refused during the outage |
| --- | --- | --- | --- | --- |
| 8,000, standard | 1 ms | 11 | 31 | 0 |
| 2,000, hot counters | 1 ms | 0 | 0 | 0 |
| 1,500, hot counters | 10 ms | 7 | 4, among them both counters | 0 |
| 1,500 scripts, 3,000 riders | 10 ms | 9 | 18 | 0 |

Every audit was clean. In the third run every booking added to the two counters in doubt and went on, while the reads of those counters were refused.
The machine had other work, at a load of 100 to 240 on 32 cores, so no run kept the bounds on waits. The third also had 91 refusals, most of them for overload, all at least 9 s before the outage or 3 s after it.

### Again, beside 499dc03

A model review repeated this at 8 × 3 with the build from before the fixes beside it, to see whether any new limit refuses what was served before. The load average was 35 to 210, so the waits say little.
A **bystander** has no key on the dead shard. First with `skein bench`, whose client retries:

| Run | 499dc03 | Now |
| --- | --- | --- |
| No fault, 10,000 a second for 30 s: refusals by nodes | 27 | 0 |
| No fault, 4,000 a second on plain connections for 20 s: the same | 0 | 0 |
| Shard down for 30 s, 3,000 a second: bystanders refused | 0 of 58,256 | 0 of 58,199 |
| The same: bookings refused during the outage, and after the restart | 31,360 and 77 | 31,210 and 61 |
| The same at 8,000 a second | 83,803 and 210 | 84,051 and 3,230 |

Every audit was clean. In the last run the restarted shard took 1.2 s to commit again, against 0.7 s, at a load of 100.

Then with a throwaway client that never retries. It sent bookings, reads of wallets and changes of fares to the healthy nodes, one in twenty on a new connection. A key counts as **held** if a write that also needed the dead
shard had it, and stayed unanswered for over 10 s. Each run had 69,000 to 137,000 requests of bystanders.

| Delay, and riders a second | 499dc03: refused for a held key; for another | Now |
| --- | --- | --- |
| 1 ms, 2,000 | 0; 0 | 0; 0 |
| The same, while 3,000 clients of the dead shard keep reconnecting to one node | 0; 0 | 0; 0 |
| 10 ms, 1,000, two runs | 1; 0 | 23; 0 |
| 10 ms, 2,000, three runs | | 60; 1 |
| 10 ms, 2,000, at a load of 180 to 210 | 74; 1 | 6; 8 |

How many are refused for a held key depends on whether a busy fare happens to be in doubt. In the last row the present build's run stalled for up to 21 s and the older one's for 4 s. That did not recur at a lower load, and was not traced.

To explain the single other refusal, twelve more runs tried every healthy wallet and fare during the outage. Eleven found no locked key but those held. One, whose client ran seconds late, found two. One was the wallet of a booking that was
sent 55 ms before the kill, and acknowledged. That fits the [window that remains](bugs/acknowledged-write-stays-locked-on-a-healthy-shard.md#fix): the delegate had the dead shard's vote, and the healthy leader did not. The other, a fare, was not traced.
