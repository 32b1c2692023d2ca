# Scripts

Status: current, and continued by [Contended scripts](contended-scripts.md).

A booking in the frozen style reads its fare and then commits, which takes nine message delays from the client. A trial client that skipped the
read had a cross-shard p99 of 29 to 33 ms at the target, against 50 to 77. A script can skip it honestly, because it runs where the data is. This entry is about how a
script reads and commits. [The sandbox](lua-sandbox.md) and [the tests](testing-scripts.md) have their own. Waits are in milliseconds.

## What a run is validated by

| Option | Verdict |
| --- | --- |
| The version of each key that it read, as for `WATCH` | Unsound here. A deposed leader goes on learning outcomes, and can hold a record with a true version and a false value. So every read would have needed a read index. A hash would also conflict on every field. |
| Running the script again at every replica | Puts Lua in the log, so that replay and upgrades depend on it. It cannot span shards. |
| **The result of each command that it saw** | Chosen. The steps run again at certification, each followed by the expected result, or by its hash if that is long. |

With the third it does not matter where a run's data came from. So the first run uses the node's own store, however far that lags, and takes any other key to be absent. A lock that is free is then
taken without any read. A time to live changes between the run and its certification, so its deadline was compared instead. That was [a bug](bugs/script-sees-the-ttl-of-its-run.md).

Writes whose results the script does not see (`SET`, `ADD`, `REQUIRE`) are only recorded. That keeps adds commutative, and the wallet on another shard costs no round trip. The price is that `pcall` cannot catch
their failure.

Validation goes on after a step fails, because a decline or an error may be told only if *every* result before it was right, on all shards. I first meant to stop at the first anomaly and report the earliest. That needs
an order across shards for steps that share a position, and more cases.

## How a node reads another shard

I began to design a fetch message, and then saw that none is needed. A wrong guess makes the transaction stale, and the stale verdict brings the records. It takes the same rounds as a read would, and those
records are certified. So a script that only reads is answered from them, and never conflicts, however hot its keys.

A script is run again from its start after each such answer. Suspending it in a coroutine would save those runs, but would keep an interpreter for each waiting request. It would also fetch one key at a time,
while a run that carries on with guesses finds most of its keys in one round.

## Where it runs

| Option | For | Against |
| --- | --- | --- |
| Always on the leader's event loop | Never stale on one shard | That thread limits a hot shard, and would take on Lua, cutting and all lookups |
| Always on the client's I/O thread | Scales with threads | On a hot key one run in each round trip commits: about 300 a second |
| There, merging the runs that conflict | One node does well | Nodes starve each other, and a transaction has only one token |
| **There first, and again at the leader if stale** | The usual booking costs the event loop nothing more | Two places |

The first three were reasoned about and not built. With the last, a rate limiter on one key took 10,000 scripts a second from clients on all 24 nodes with a p99 of 13, 14 and 25, and 30,000 on 4 × 3.

The hard case is a script that has to wait at its leader. By its turn it is stale, and so is every script behind it, so the key would never drain. It is therefore *amended* in its turn, and delivered without a vote. My first idea
was to let it go ahead like any transaction that runs at once. That loses data: a transaction that was proposed earlier, and is final, would vote on the script's write and commit, and the write could then be lost with its leader.
So the script keeps its keys until a majority holds its delivery, and only other such scripts pass it. Not even an add may, since the counter that escrow would judge it by already shows the script's own add.

## A change of fare

Each shard's busiest train gets a new fare every second. The write waits for the cross-shard bookings that have read the old one. Every booking that arrives meanwhile reads the old fare too, queues behind the write, and is stale.
With 5 ms links those took two commits, and made the p99.

| 4 × 3 on 8 cores, 15,000 a second, 5 ms links | Median | p99 | Cross-shard | Runs repeated by delegates |
| --- | --- | --- | --- | --- |
| 07c99ca | 27.1 | 53.1 | 65.6 | 1,614 |
| 400927a, two runs | 27.5, 27.1 | 43.2, 42.0 | 44.7, 43.3 | 451, 440 |

400927a does two things. A leader checks its own client's cross-shard script before it multicasts it. And if a plain `SET` is waiting at a key that the script read, it runs the script on the value that the `SET` will leave.
That is only a better guess, and is certified like any other.

## Three delays on slow links

A busy leader sums up its followers' acks, which costs a delay and saves packets. It now does so only below a measured round trip of 5 ms. On 8 × 3, three runs each, before the change above:

| | | Cross-shard p99 | CPU, µs |
| --- | --- | --- | --- |
| 5 ms links, 52,000 a second | With summaries | 68, 68, 67 | 207, 212, 196 |
| | Without | 57, 56, 56 | 243, 239, 226 |
| | Without, and rounds twice as often | 57, 57, 56 | 245, 245, 240 |
| 1 ms links, 100,000 a second | With summaries | 32, 45, 33 | 181, 183, 186 |
| | Without | 33, 37, 25 | 201, 203, 207 |

No round trip between 2 and 10 ms was measured, so the 5 is a guess within that range. With both changes 50,400 committed a second held for 60 s three times of three (cross-shard 41, 39 and 46).

## What did not help

- **Backing off after lost conflicts** (412d23c, removed by ed0397b). Transfers that read and overwrite two of 40 accounts on different shards do not recover from an outage at 500 a second, as scripts or with `WATCH`. A random
  wait and a fresh read did not change that, and raised the p99 without a fault from 47 to 84. Such scripts stay optimistic. The cure would be to hold the keys while the script runs, which makes shards wait for a delegate.
- **Having a read wait for a write that is about to change its key** (602eaa0, removed by d64b74b), for the frozen style. Restarts fell from 825 and 845 to 593 and 557, and the p99 and the p99.9 did not move.
- **Charging a script by its time instead of its steps,** so that a stream of bookings is not taken for a flood and moved to another thread. 184, 186 and 179 µs, against 183, 188 and 178. Never committed to main.

## CPU

The aim was no more server CPU than in the frozen style. **It is missed by 10%** at 8 × 3 on 32 cores: 178 to 188 µs against 161 to 169, at half the median wait. On 4 × 3 with 8 cores the difference was mostly 2 to 8%.

On the smaller machine a profile puts Lua at 2.5% of the servers' time. The rest is spread thinly: each of three replicas decodes two more steps, and keeps the script's reply in the verdict and under the token. Together that
about cancels the read that is saved. Making a step 32 bytes smaller and naming its key once gained nothing that I could measure. I guessed that shorter waits mean smaller batches, but scripts send a quarter
*fewer* frames. **Why the gap is wider on 32 cores I did not find out.**

## Memory

The fuzzer took a node with 256 MiB to 2.5 GiB, with slow scripts on 2,000 connections. Each left a transaction of a megabyte, and the threads for slow scripts left them faster than the busy connections took them.
Those threads now refuse work while eight such results each are waiting. The same two seeds reach 0.8 GiB.

## At the target

See [performance](past-runs.md#scripts).
