# The benchmark's exact definitions

Status: a record of 0.1.0. [The manual](../docs/benchmark.md) has today's benchmark.

These are the rules by which `skein bench` drew its traffic, injected faults and audited at 4ed77cb2. [The manual](../docs/benchmark.md) has the booking and the commands.

#e run, so one cluster can serve run after run.

### As a script

`--client script` sends the same booking as [one Lua script](../testing/kestrel/src/drive/booking.lua), to the train's leader:

```
MULTI
ONCE {train}:id SENT <now>
EVALSHA <digest> 4 fare:{train} seat:{train}:… sold:{train}:… booking:{train}:id wallet:{rider} points:{another} id <200 bytes>
EXEC
```

The script reads the fare, requires the seat and the money, makes the same five writes, and returns the fare. So a booking takes
one round trip instead of two, and after a change of fare it runs again in the node, unseen by the rider. This is a different job
from the one that [the number](#the-number) is defined by. Its report says "bookings as scripts", its JSON has `"client": "script"`,
and its figures belong beside the other's, never in their place.

## The traffic

| | |
| --- | --- |
| Arrivals | Poisson, fixed by `--seed`. |
| Shards | Of N ≥ 4 shards, the busiest (the seed modulo N) is home to 2.5/N of the bookings, and the others share the rest evenly. Fewer than four are all equally busy. |
| Trains | 100 on each shard, drawn by Zipf's law with exponent 1.2. With 8 shards, one train gets 8.7% of all bookings. |
| Seats | 1,000 to a departure, offered in shuffled order, and then the next departure opens. 3% of riders want the same seat as the rider before them on that train. |
| Accounts | For 70% of bookings the wallet and the points are on the train's shard, for 20% both on one other shard, for 10% on two others. Within that, shards and accounts are drawn evenly. One wallet in a hundred starts empty, the rest with 1,000,000. |
| Fares | From 20 to 200. Each shard's busiest train gets a new one every second. |

About 4% of bookings are declined.

## The number

The number is the **bookings committed each second, at the highest rate that holds for 60 s**, with 1 ms of delay
one way on every link. A rate holds if the audit is clean, and 99% of all bookings offered, and 99% of the
cross-shard ones by themselves, have their answer within 50 ms.

- The load is open loop. A booking starts when it is due, whatever has become of the others, and its wait runs from
  then. Reads, queues, retries and the generator's own lateness are all part of it; the lateness is also shown alone.
- A booking that is refused or never answered counts as over any bound. In the JSON its wait is 4294967.295 ms.
- Declines and resends add nothing to the count, nor does a backlog that is worked off after the run.
- Percentiles are exact: every wait is kept.

The same rate must also hold with `--fault kill` and with `--fault pause`; one that does not is "fault-free only".
The target is 150,000 a second on 60 shards of 3 replicas, with 40 million riders and 2 TB. Each report says what it
ran on, and whether that was smaller.

## Faults

`--fault` strikes the busiest shard a third of the way into the run (sooner, if it would not fit), and mends it
afterwards. A booking with a key on that shard is **affected**, and any other is a **bystander**. Each event is
judged by the bookings that are in flight at it or due in the next 5 s, or for as long as it lasts. All other
bookings are held to the usual bound.

| `--fault` | What happens | Bystanders' p99 | The affected |
| --- | --- | --- | --- |
| `kill` | The leader is killed. | 50 ms | p99 within 2 s |
| `pause` | The leader is paused, and resumed after 5 s. | 50 ms | p99 within 2 s |
| `cut` | The leader is cut off from other nodes for 5 s. | 50 ms | p99 within 2 s |
| `stutter` | Whoever leads is paused for 200 ms, once a second, ten times. | 50 ms | may wait |
| `follower-kill`, `follower-pause` | The same for a follower. | 50 ms | everyone's p99 within 50 ms |
| `follower-wipe` | A follower restarts with an empty disk. Judged to the run's end. | 50 ms | everyone's p99 within 50 ms |
| `follower-reboot` | A follower is killed, and restarted without its page cache and seal. Judged to the run's end. | 50 ms | everyone's p99 within 50 ms |
| `shard-reboot` | The same for all its replicas at once. Judged for 10 s. | 50 ms | may wait |
| `shard-down` | All its replicas are killed, and restarted after 30 s. | 50 ms | 99% of new ones refused within 1 s |
| `rolling-restart` | Every node gets SIGTERM and is restarted, each once the last is back; with over 8 shards, several shards' at a time. | | everyone's p99 within 50 ms, and nobody refused |
| `rolling-reboot` | The same, without their page cache and seals. | | the same |
| `crash-all` | Every node is killed and restarted. | none | only the audit counts |
| `outside` | You inject the faults; see below. | 50 ms | as for a leader or a follower |

The report also gives the time until the shard *commits again* (to the first acknowledgment of a transaction sent
after the event) and its *longest stall*. A bench that is interrupted mends nothing; `skein status` says what is left.

Faults can be injected only with `--dir`. With `--connect`, give `--fault outside` and break what you like. The bench
asks every node for its status once a second, and takes a node that stops or starts answering, or a leader that stops
leading, for an event. One that has passed on the lead of its own accord is counted in `handovers`: the time after it is
judged as after a failover, but also counts as calm, so it earns no allowance. It dates a lost leader by the moment at which the shard stopped committing. Other events are
known only to within that second, so their time is judged from the earlier end until 5 s after the later. Check that the
events it lists are the ones you caused. A machine with several leaders makes an event of each, and each counts the
others' bookings among its bystanders. Servers that are put in during the run are not watched.

## Variants

| Option | What changes |
| --- | --- |
| `--traffic cross-shard` | Every booking crosses shards: two in three over two, the rest over three. |
| `--traffic read-heavy` | Each rider first makes nine more reads at once, of the train's latest sales. They are part of the wait. |
| `--traffic hot-counters` | Every booking also adds to one counter and draws on another, on two shards. Each counter is read 1,000 times a second, and those reads must keep the bound too. |
| `--traffic surge` | Twice the rate for 10 s. Commits must stay above 90% of the rate, and p99 be back under 50 ms within 2 s of the end. |
| `--client plain` | No `ASYNC`: a pool of connections to the leaders, each with one booking in flight. After 500 ms of silence the rider drops the connection and asks `OUTCOME`. |
| `--client watch` | The same pool, and the booking as written for Redis: `WATCH` and read the fare, the seat and the wallet, then `SET` and `INCRBY`. It keeps its token. |
| `--client script` | The booking [as a script](#as-a-script). |
| `--client plain-script` | That script on the pool of plain connections. If `OUTCOME` says that it committed, the rider sends it again to learn the fare. |
| `--riders N` | By default one for every four bookings, and at most 40 million. |
| `--archive SIZE` | Loads that much in pages of 4 KiB of random bytes. Nothing changes them, so later runs reuse them. |
| `--archive-reads N` | Reads N random pages a second, which must keep the bound too. |

## From several machines

Start the same command on each, with its own number:

```sh
skein bench --connect db1:6379 --rate 150000 --riders 40000000 --worker 0/4 --gather load0:7000 --json rail.json
skein bench --connect db1:6379 --rate 150000 --riders 40000000 --worker 1/4 --gather load0:7000    # and 2/4, 3/4
```

The rate is that of all together. They have two minutes to find worker 0 at the `--gather` address, and then share the
loading, start together, and each drive their own trains. The traffic of a seed is the same however it is divided. At the end
they send their records to worker 0, which audits and reports the whole. Their clocks need not agree. The connection
between them has no authentication, so use a network that you trust.

Worker 0 needs about 140 bytes of memory for each booking and 20 for each rider.

## The audit

The clients keep a record of every attempt: what it read, how it ended, and when each request left and returned.
One thread runs all the riders of a train, so a train's times come from one clock.

| It finds | When |
| --- | --- |
| seat sold twice | Two riders were told that they had the same seat. |
| stale read | A seat was read as free after its sale had been acknowledged. A fare was read, or booked at, that was not current at any moment of the request. A hot counter showed fewer bookings than had been acknowledged or read before. |
| false decline | A seat was said to be taken before its buyer had sent the booking, or by nobody. A fare was said to have changed when no change can have fallen within the request. A wallet was said to be short of a fare that it still holds after the run (wallets only fall). |
| unknown outcome | A booking or a change of fare had no answer a minute after the run. |
| lost booking | It was acknowledged, and neither its seat nor its record is in the database. |
| partial booking | Its seat or its record is missing or wrong, or is there although it was not booked; or a counter has moved less than the acknowledged bookings add up to. |
| doubled booking | A departure's count, a wallet, a points account or a hot counter has moved further than they add up to. |
| negative wallet | A wallet is below zero. |
| wrong reply | Any error other than `REFUSED`, or a value that nobody wrote. |

A booking without an answer is first settled with `OUTCOME`, and then held to all of this like any other.

A script tells its fare only if it books. That fare must have been current at some moment of the request, and must be the one in
the record. A script that finds the wallet short is held to the highest fare that can have been current, and has thereby also
said that the seat was free. For an unanswered script that committed, the fare is taken from its record and checked in the same way.

It reads back every seat, record, count and account that any booking named, and one in sixteen of the other accounts.
Counters are checked by their sums, so two errors that cancel exactly in all three of a booking's counters would pass.
Orderings between unrelated keys are the business of `skein check`.

`testing/kestrel/src/tests.rs` plants a bug for each row in a fake cluster, most of them in a single booking, and
requires the audit to find it.

## Beside etcd and PostgreSQL

```sh
sudo apt-get install etcd-server postgresql
cargo build --release --workspace
target/release/skein-peers                              # about half an hour
target/release/skein-peers --duration 20s --runs 4      # about seven minutes
```

This offers the standard traffic to etcd, to PostgreSQL (serializable, then read committed) and to Skein, in turn on
one machine. Each keeps three copies, syncs two before it acknowledges, and has no added delay. Every run has fresh
data, and is audited and judged as above. [The journal](peers.md) says how the peers are set up and tuned.

Each system's rate rises or falls by a factor of 1.3 until one run has held and one has not, and then closes in. The
starting rates suit 32 cores; change them with `--etcd`, `--serializable`, `--read-committed` and `--skein`, where 0
leaves a system out. The table at the end has each system's best run that held, with the processor time of all its
servers for each booking. A dash under `not at` means that its limit was not reached: start higher.

The servers are the command's own, on ports from 29000 and in a folder under `/var/tmp`, and are gone when it ends. They
listen on loopback without passwords, so use a machine whose other users you trust.

## The JSON

The fields of `skein_kestrel::Report`. The main ones are `held`, `shortfalls`, `audit`, `committed_per_s`, `p99_ms`,
`cross_shard_p99_ms`, `server_cpu_us_per_booking`, `elections`, `setup` and `events`. `waits` has the median, p99, p99.9
(`p999_ms`) and the longest of all waits. `series` has the run in steps of
100 ms, for plots of your own. Server CPU comes from the nodes' own counters; a killed node takes up to a second's worth
with it.

## Transfer workloads

`--workload` replaces the bookings with transfers between accounts. These workloads look for convoys and for overload that
outlasts its cause, so each comes with a fault, and the report says how the cluster came back.

```sh
skein bench --dir /tmp/rail --workload tight-accounts
skein bench --dir /tmp/rail --workload cross-shard-reads --fault shard-pause --fault-for 10s --json reads.json
skein bench --dir /tmp/rail --workload random --seed 7
skein bench --dir /tmp/rail --workload tight-accounts --load 0.5 --fault overload --overload 20 --fault-for 10s
skein bench --dir /tmp/sweep --workload random --seeds 0..100          # a fresh 8 × 3 cluster for each seed
```

A transfer moves an amount *m* from 1 to 10:

```
MULTI
ONCE {a}:id SENT <now>
REQUIRE {a} GE m
ADD {a} -m
ADD {b} m
EXEC
```

In a wider one, the first half of the accounts pay and the rest are paid. Account *n* lives on shard *n* modulo the number
of shards. A read is one `MGET`. An optimistic transfer reads its accounts, and then overwrites them with `SET` under a guard.

| Option | Meaning | `tight-accounts` | `cross-shard-reads` | `random` |
| --- | --- | --- | --- | --- |
| `--accounts` | How many there are | 40 | 40 | 24 to 50,000 |
| `--skew` | Zipf exponent by which they are drawn | 0 | 0 | 0 to 1.2 |
| `--balance` | What each starts with | 20 | 1,000,000 | 10 to 1,000,000 |
| `--width` | Accounts in each request | 2 | 2 | 2 to 8 |
| `--reads` | Share of requests that only read | 0 | 0.2 | 0 to 0.9 |
| `--optimistic` | Share of transfers that read first | 0 | 0 | 0 to 1 |
| `--guard` | `watch`, or `require` for `REQUIRE … EQ` | | | either |
| `--rounds` | Conflicts after which the conflict is the answer | | | 1 or 2 |
| `--route` | First try to `any` node, or to the first account's `leader` | `any` | `any` | either |
| `--timeout` | Silence after which a client sends again | 500 ms | 500 ms | 250 ms to 1 s |
| `--backoff` | It waits 1 to 5 times this after a refusal | 10 ms | 10 ms | 5 to 50 ms |
| `--give-up` | Age at which a request is no longer sent again | never | never | 250 ms to 1.5 s |
| `--rate` or `--load` | Requests a second, or a multiple of the capacity | 8,000 | 8,000 | 0.7 |
| `--fault`, `--fault-for` | See below | `shard-down`, 1 s | `shard-down`, 3 s | drawn |

A random member's clients give up because no cluster could otherwise recover in time: ten seconds at three times the rate
leave a backlog that takes 37 s to serve with 30% to spare. Each report shows the options that give its member.

With `--client script` every request is one script, sent with `EVALSHA`, and with `EVAL` after a `NOSCRIPT`. A transfer calls the
same `REQUIRE` and `ADD`, and a read calls `MGET`. An optimistic transfer calls `MGET`, `REQUIRE … GE` and `SET`; the node runs it again
after a conflict, so `--guard` and `--rounds` do nothing. `--optimistic 1` thus gives the nearest thing to a script written for Redis.

### The clients

They are plain Redis clients, with one request on each connection. Arrivals are Poisson and open loop, and a wait runs from
the arrival. After a refusal or a broken connection a client backs off, and after its timeout it closes the connection; then it
sends the same token to another node. A `WATCH` is lost with its connection, so that client asks `OUTCOME` instead and reads again.

Two limits make them a finite application. They open at most `--connections` (16,000, or what the limit on open files allows). At
most `--backlog` requests (16,000) wait for a connection or a resend, and any more that would have to are **shed**. A request that
is shed or given up counts as over any bound. Under overload the report says how many of those offered got a connection at all.

The generator is called **limited** if it started more than 1% of some second's requests over 20 ms late, or ran out of file
descriptors or ports. The report says whether one of its threads was saturated, or the machine was too busy to run it. It uses at most half
of its cores, so give `--drivers` if it has them to itself. With `--server` naming a script that runs `taskset`, the nodes keep to other cores.

The **capacity** is the highest rate at which p99 is within 50 ms without a fault. It is found to within 20% by trials of 0.7 s,
which can hold up to a tenth more than a long run would. Give `--capacity` to skip the search.

### Their faults, and the figures

The fault begins at 3 s (`--fault-at`), and the run goes on for 5 s after it. A random member draws one of the first five below, and a
length that is uniform on a log scale: 1 to 30 s for the first two, and 1 to 10 s for the others.

| `--fault` | What happens | Judged by |
| --- | --- | --- |
| `shard-down` | All replicas of `--shard` are killed, and restarted at the end. | recovery, bystanders, refusals |
| `shard-pause` | They are paused. | the same |
| `cut` | Its leader is cut off from the other nodes. | the same |
| `pause-all` | Every node is paused. | recovery |
| `overload` | The rate is multiplied by `--overload` (3). | recovery, goodput, elections |
| `crash-all` | The shard is paused under that overload, to build a backlog. At the end every node is killed and restarted. | restart |
| `none` | Nothing, for 10 s. | p99, as before any fault |

| Figure | Definition | Bound |
| --- | --- | --- |
| recovery | From the fault's end until p99 is within 50 ms in every later window of one second. Windows start every 100 ms, and hold the requests that arrived in them. The end is when the restart or the signal is issued. | 2 s |
| bystanders | The requests that arrived during the fault, and needed neither the failed shard nor an account in doubt. The figure is also given without the second exception. | 99% within 50 ms |
| refusals | How long the nodes that knew of the failure held the first tries that they did not answer within 50 ms. One that is held until the client's timeout counts as never refused. Resends are shown beside them. | p99 within 250 ms |
| goodput | Definite answers a second (commits, declines, reads, final conflicts) that reached a waiting client during the overload. | 80% of the capacity |
| elections | Elections that nodes stood in, and ballots that rose. | none |
| restart | From the restart until every shard has committed a transfer that was first sent after it. | 5 s |

A request **needs the failed shard** if it names an account there, or was first sent to a failed node. An account is **in doubt** if a
transfer between it and the failed shard was in flight when the fault struck, until that transfer's first copy is refused or its
client learns the outcome. Reads, later transfers and waiting in a queue put nothing in doubt. A node **knows** of the failure from its
first refusal, and one second after the fault at the latest.

The report has a row for each second. `--json` writes the fields of `skein_kestrel::transfers::Report`. With `--seeds`, each
seed gets one line, and its report is left in `seed-N.txt` under `--dir`; the cluster's folder is kept only if the audit failed.

### Their audit

Every token that a client gave up on is first settled with `OUTCOME`. Then every account is read back.

| It finds | When |
| --- | --- |
| unknown outcome | The cluster did not answer the audit for `--drain` (20 s). Nothing else can be checked then. |
| money not conserved | The accounts together hold more or less than at first. |
| wrong balance | An account is not its opening balance plus the transfers that were said to be committed, each once. |
| changed outcome | `OUTCOME` contradicts a client's answer. It is asked for up to 5,000 tokens that had a lost copy, and as many others. |
| negative balance | An account was read below zero, or a transfer committed that its payer cannot have covered. |
| stale read | A balance lies outside what the transfers before the read and those concurrent with it allow. |
| torn read | No set of whole concurrent transfers gives the balances that were read. This is tried if there are at most eight. |
| false decline | A payer was said to be short, or a guard to have failed, and no order of the other transfers allows that. |
| wrong reply | Any other error, or a value that is no balance. |

Two errors that cancel exactly in all of their accounts would pass, unless a read or the sample of tokens caught them.
`testing/kestrel/src/transfers/tests.rs` plants bugs in a fake cluster, and requires the audit to find them.

## A rate limiter on one key

```sh
cargo run --release --example rate_limiter -- 127.0.0.1:6379 leader 10000 20
cargo run --release --example rate_limiter -- 127.0.0.1:6379 all 10000 20
```

This offers 10,000 calls a second, for 20 s, of a typical limiter's script (`INCR`, `PEXPIRE` for the first, `PTTL`) on one key. The
load is open loop, with one request on each connection, and goes to the key's leader or to all nodes in turn. It prints the waits, and
fails unless the counts that came back are exactly 1 to N, in an order that real time allows, and the key holds N.
