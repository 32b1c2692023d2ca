# Where a transfer's time goes

Status: current. It continues [A transfer of leadership in one message delay](succession.md).

**Problem.** On real servers a transfer of leadership [slowed its shard for 75 to 100 ms](leaders-by-steal.md#what-is-left), where the simulator counted two or three message delays (δ). A noisy fleet has two a second.

**Result.** Most of that was the client's, which the simulator does not run. It now turns to the heir after one δ. On noisy machines that takes a third to a half off what a transfer adds to the bookings around it. On calm ones the gain is within the noise.
**A transfer still costs more than one round trip:** the bookings that it catches in flight wait 8 to 10 ms longer on one machine. Times are in ms.

## The account

[A prototype](patches/forced-transfers.patch) makes a leader give way every 150 ms. This is 8 × 3 at 21,000 a second on 32 cores, with 1 ms links, a shared disk and 24 generators. Times count from the decision to give way.

| Step | Before | Now |
| --- | --- | --- |
| Draining | Nothing is drained | |
| The heir is elected: one δ, one save, and a nap before each turn | 4.1 | The same |
| Its store has applied the last blocks, it has rebuilt its locks, and it serves | 5.9 | The same |
| Other shards' leaders hear of the heir, and send their parts again | 1δ | The same |
| A client hears of it | From a witness after its next read, and then by a question: 4δ or more. Without witnesses, up to 50 | 1δ |
| That client sends to the heir | After a dial, a question, and polls 3 apart: 4δ or more | At once, on its link to that witness. Without witnesses, as before |
| Its reads in flight | Went on by way of the former leader, in 6δ for 2 | Are sent to the heir too |
| Its next reads have witnesses | After up to 250, if the third replica was asked during the election | After 5 to 30 |
| A transaction whose part a status query has overtaken | 50 more | 6 more |
| One whose outcome the heir learns before it has voted | Up to 100 more | The heir tells the delegate |

So the window was a booking's own length, the election, and the time for which clients stayed with the former leader. That one has given way because its machine is slow, so each of those requests met the slow machine twice more.
On 4 × 3 real servers, elections took up to 13, and once 30, by clocks that differ by several. The reads of bookings that began in the next 40 ms mostly took 9 to 22, against 4.

## The client

A link's health check is now `INFO skein FOLLOW`, and the node then says unasked when it begins or ceases to lead. A server of 0.4.0 ignores the word, and no other client is sent anything.

A cell has what the shard's bookings waited beyond the usual mean, if they began from 25 before a transfer to 50 after. Each run had about 50 transfers, and every audit was clean.
**The host was noisy,** most of all in the first round: the usual mean of the calm runs was 16 to 32.

| | Calm, three rounds | `--steal 15` |
| --- | --- | --- |
| The old client | 3.8, 3.0, 3.7 | 41, 24, 19 |
| **The new one** | 4.3, 3.3, 2.0 | 27, 12, 9.6 |
| That, and the eager heirs below | 6.8, 4.6, 2.9 | 13, 9.8, 12 |

The runs with steal had usual means of 39 to 230, and the old client's were higher in the last two rounds. As a share of those, the excess was 34, 36 and 37% before, and 12, 27 and 25% now.

| Calm, by when a booking began; the last two rounds | −10 | −5 | 0 | 5 | 10 | 15 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The old client | 4.7, 5.0 | 9.3, 10.9 | 10.6, 10.9 | 10.1, 11.3 | 5.4, 6.7 | 1.3, 2.4 | 0.0, 0.9 |
| The new one | 5.4, 4.4 | 9.7, 7.9 | 8.8, 6.9 | 4.5, 3.2 | 2.3, 1.2 | 2.1, 1.0 | 1.3, −0.1 |

So on calm machines the peak is shorter, but **the sum shows no gain.** In most of the new client's runs, 1 or 2 remained for 40 ms more. That may be reads without witnesses, and was not traced.

| Option | Verdict |
| --- | --- |
| Only ask the witnesses more often | Not built. A sparse client would still learn from its first read, and one without witnesses would gain nothing |
| Wait until the heir says that it serves | Not built. A candidate holds requests anyway, and meanwhile they would go to the slow machine |
| Send the writes in flight to the heir too | Not built. A copy waits for the original's token, so it gains only if the former leader stalls. They are sent again after 50 ms, as before |
| **The former leader names its heir** | Chosen |

## Two timers

Counting delays among busy leaders found two timers.

News of an heir makes leaders ask about their open transactions at once. Where followers carry parts, a query can overtake one, and has the transaction abandoned.
Only the asker was told. A third shard kept the keys, and the next attempt waited for its timer: 65δ in all, against the usual 10. The late part names all shards, so they are now told when it comes, and the worst is 16δ.

A new leader repeats each open proposal, which voids its predecessor's vote for whoever hears that. If another shard then told it the outcome, it never voted. A delegate that had not yet heard from all
shards was left to ask again, after 119δ. A delegate that is late in reading its links is enough, and the former leader often is. The new leader now passes such an outcome on, after a failover too.

The tests are in `testing/sim/tests/sim/succession/busy.rs`, with the mutants `OvertakenPartTellsNobody` and `HeirKeepsOutcomeToItself`. Neither cure was in the runs above.

## Eager heirs, which lost

[These three](patches/eager-heirs.patch) ran together, in the last row of the table above. The heir served after 5.9 with them and 5.8 without, in the only calm round.

| Change | By itself, in the simulator |
| --- | --- |
| The third replica promises unasked too | If the former leader stalls, the heir is elected after 2.3δ for 3.3. Refusals through restarts on slow disks did not change, but for one lucky schedule in ten |
| A briefed heir keeps its store up to date | It lags by under 5 blocks for over 20, but serves no sooner. That may differ on a large and cold store, which was not tried |
| No query abandons anything for 25 ms after a transfer | It also cured the first timer. But a test of restarts on slow disks then had two refusals, where it allows none |

**Wrong guesses.** I expected the heir's cold state to matter: its windows, its timeout for stalls, and its links. No request waited for the first two in the simulator. And I took the 50 ms for a retry's pause, but the first retry has none.

## After a lost zone

On 96 shards [the p99 stayed at 67](the-target-again.md#the-faults) after a zone was lost. Each shard then waits for one particular follower, which may also carry packets. **The carrying is not the cause, so carriers are unchanged.**

`skein-lab fleet --shards 24 --duration 3s --sync 500us`, seeds 0 and 1. A cell has the typical p99 of a tenth of a second, once the failovers are over.

| | `--steal 5` | `--steal 14` |
| --- | --- | --- |
| No fault | 20, 23 | |
| A lost zone, and nothing is carried | 26, 26 | 41, 43 |
| A lost zone, with the budget of three cores | 25, 26 | 40, 43 |

The model has no throttling, so it may understate what packets cost a starved follower. But two real runs agree with it.

- On 96 shards an ordinary leader had about 2,600 packets a second for other shards, by arithmetic. Its budget was 3,000, so it had nothing carried.
- On 4 × 3 real servers no node sent more than 201 parcels in the whole run, and the tail came all the same. It followed the steal of one shard's last follower:

| That follower's host withheld | Cross-shard bookings that need its shard: over 50 ms | The others |
| --- | --- | --- |
| Mostly under 0.3 of a core | 0.3% | 0.6% |
| 0.2 to 1.5 | 1.7% | 0.3% |
| 1.1 to 1.6 | 10% | 2.0% |

Steal is not the whole story, for another shard's last follower lost about one core for 12 s, and made nothing slow. Leadership has moved to the calmest machine, so the follower that is left is a worse one than average. The last column's 2% may be ours: among four shards, those that wait fill a delegate's window for its own shard.

One thing was ours, and is removed. A read whose witness was 10 ms late was sent again, and its first answer was dropped. The second then waited for the same follower, and a round trip more. Now whichever holds first counts. That gain was not measured.

## What stands in the way

- **The election and the store take 5.9,** where one δ and one save are about 2.5. Requests that arrive meanwhile wait, and reads that were nearly confirmed begin again.
- **Writes in flight are answered by the former leader,** and wait for its stalls.
- **A shard with two replicas left needs both.** Only a third replica, or five from the start, gets round a starved one.
- The fleet model's riders still look for a new leader every 50 ms, so it overstates a transfer's cost.
