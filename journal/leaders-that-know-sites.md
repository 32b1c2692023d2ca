# Leaders and timers that know sites

Status: current.

**Problem.** A model's trial as an operator ran three sites behind a delaying router, with one-way delays of 1 ms inside a site, and 5, 15 and 40 ms for a–b, a–c and b–c. Failover was good. But leaders went anywhere,
so the p99 from site a was 154 ms with three replicas and 178 with five. And 128 of 2,961 bookings on hot counters got no answer, because the timers followed the nearest node.

## Sites on one machine

`skein up --sites` has a lane of the delay line for each site. Four shortcuts would have made rehearsals pass falsely:

| Shortcut | What is done instead |
| --- | --- |
| The check of a silent leader's process crosses any distance at once | A handshake waits two round trips, or three with TLS. The simulator's check had the same flaw, and now takes the length of its links where there are sites. |
| `one_machine` turns off transfers from slow machines | It is off with `--sites`. Tools ask `Config::is_local`. |
| `SIGKILL` closes connections, which tells peers at once | `power-off` freezes the nodes, and `power-on` kills and reboots them. |
| A cut node still answers far clients, with quick refusals | Its output to clients across the cut is held. |

A client names its site by its source address, 127.83.0.N. A command would have changed a connection's delay midway, and would have been in every client's first round trip.
With these, the trial's finding repeated: 43 of 2,961 bookings on hot counters were unanswered.

## Where the choice is kept

| Option | Verdict |
| --- | --- |
| The config only | A change takes a rolling restart. It is kept as the first value. |
| In the shard's log, as its `Succession` is | `ShardState` cannot gain a field, so that takes a new entry, control and tail of the checkpoint. And a shard whose state is not the default checks the slot of every key. Not built. |
| **A versioned note at each node** | `skein lead` tells a majority. A node asks its peers at its start and whenever it is elected. Of two notes the greater wins. |

Ranks only advise, so a stale note costs a transfer, and never an answer. Two commands at once can overwrite each other, so each repeats its edit until the nodes show it.
The price for a cluster without a choice is one status request to each peer at a start and after an election.

## The policy

`group/leadership/home.rs` has it. A leader gives way to a follower of a better rank that has been well for 2 s.

- **Keeping up is judged by time.** The other transfers want a follower within 16 blocks of the commit index. At a block each millisecond, a site that is 30 ms away never is.
- **The backoff is its own.** `TransferBackoff` doubles at each transfer and forgets after 20 waits, so the fourth outage in a few minutes would have cost 16 s. Here the wait grows only if the giver is elected again within 30 s. At first it doubled then, and two outages just after a start took 8.5 s of the 10 that are allowed. Now it grows by half.
- **The follower must reach the other replicas.** Another model's test found that I had missed this. With a–b cut, a complaint moved the leader to c, which all reach, and 2 s later its rank moved it to b. A follower cannot complain of its own leader,
  so a's node refused that shard for as long as the cut lasted. Now a leader that is away from home sends `Health::Tour` over each link of a better follower, five times a second. A tour also has that follower ping its complainant,
  so its cooldown of 60 s ends when the link is mended.
- **A slow machine is left for a worse site only if a save takes more than two round trips to that.** The usual average caps a save at 8 ms, which can never exceed a 10 ms round trip, so there is a second one.
- **Elections ignore ranks.** If c wins, it gives way to b after 2 s.
- A wrong guess: I added a rule against going back to a node with a wrong clock. Its mutant survived, since the leader already takes such a follower for only `Able`. The rule is gone.

## The timers

| Option | Verdict |
| --- | --- |
| A configured least round trip, as in the trial | It answered all bookings, but is one more setting, and lengthens every timer. |
| `Distances`, for each shard | It takes the first answer of any replica. Every shard has one at the asker's site, so that is always near. |
| The least round trip to each node | Among 60 shards a node is pinged every few seconds, so queues would pass for distance, also without sites. Not built. |
| **The least round trip to each zone; timers follow the farthest that the node waits for** | `time/sites.rs`. Without zones nothing changes. |

At first a site counted as waited for only if a ping had gone to it. Under light load most pings ride on heartbeats, so now any request or ack counts.
The cost: a node has one set of timers, so one that works with a far leader is also more patient with near ones. With all leaders at a, a's timers follow 10 ms, or 30 ms while b is lost.

## Figures

`scripts/three-sites`, with 6 shards and data in memory, on a quiet 32-core machine that ran five such clusters at once. Three runs, before the tours and the gentler backoff. Clients are at a. All audits were clean, and every booking was answered.

| | 3 replicas | 5 replicas |
| --- | --- | --- |
| p99 at 2,000 a second, leaders at a (six runs of 10 s) | 47.1 to 48.9 ms | 49.8 to 52.6 ms |
| p99 on hot counters at 500 a second | 48.7 to 50.4 ms | 48.3 to 51.6 ms |
| Longest pause of writes when a is powered off or cut off | 0.64 to 0.65 s | 0.73 to 0.79 s |
| The same for b or c | 0.04 s | 0.08 s |
| All leaders are at b after that | Within 1.9 s | Within 1.9 s |
| And back at a, after one outage and after a second | 2.5 to 4.5 s; 4.4 to 8.5 s | 2.5 s; 4.3 s |
| Returns in a minute of a flapping every 3 s, for all six shards | Only simulated | 7, 8 and 9 |

A wrong guess: I took a cluster without a preference to have its leaders spread. On the quiet machine most first elections went to a, and none to c, with or without this change. So those runs say nothing of the timers, and the script now spreads the leaders itself.
The timers' own gain is from one run each on a busy machine, with leaders at a, b, c, a, b and a: 43 unanswered bookings on hot counters before, and none after, at a p99 of 350 ms.

Three more runs had the tours, and four clusters at once on the quiet machine. Every booking was answered, and all audits were clean.

| p99 | 3 replicas | 5 replicas |
| --- | --- | --- |
| Leaders at a, 2,000 a second (six runs) | 46.2 to 50.9 ms | 48.8 to 52.5 ms |
| Leaders spread, 2,000 a second | 145 to 147 ms | 148 to 149 ms |
| Leaders spread, hot counters | 219 to 221 ms | 224 to 230 ms |

Those runs had four elections in all, each among five replicas, whose causes I did not look up. On a machine with a load average of 280, the same spread clusters had 7 to 11 elections in three of four runs, and left up to 3,790 bookings unanswered. Their audits were clean too.

## What is left

- A follower cannot complain of its own leader. So if one link is cut and no other shard needs that leader, the nodes behind the cut refuse their own shard for as long as that lasts.
- A site that has failed four times in a row, each within 30 s of a return, waits over 10 s.
- No test covers an added shard's taking over the oldest one's choice, or two `skein lead` commands at once.
