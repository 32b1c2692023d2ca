# How many threads serve clients

Status: current. Frontends now [start on the event loop's thread](cheap-rounds.md), and [leave it later](cheaper-turns.md).

**Problem.** A node had two frontends, each with a thread. At 200,000 scripts or 120,000 stock bookings a second on 8 shards, the busiest leader
would need 1.5 to 1.8 cores for them (calculated), so two are too few. Yet each thread has a price: a turn costs about 24 µs however little it does, for the sleep, the
poll and the cold caches. [The method](flat-path.md) is that of pairs at the same time on 2 × 3. Figures are the frontends' µs for a booking from stock clients.

| Option | Rate | Control | Result |
| --- | --- | --- | --- |
| Four threads, always | 24,000 | Two: 57.4 | 74.4 |
| Four frontends on one thread, which sends one away whenever it is over 55% busy | 10,000 | Two: 72.4 | 53.8 |
| The same, which then ran on three threads | 30,000 | Two: 51.6 | **59.5** |
| **A thread that is over 60% busy gives half of its frontends to a new one** | 30,000 | The row above: 46.3 | 47.3 |

The last pair ran with 100 runnable threads on 32 cores, and shows no gain. I kept the halving because it cannot make three threads where two would do. The code of the other
rule is in commit 7ec113a5. With the benchmark's own client and one connection to each node, one, two and four threads cost the same.

## On a quiet machine

These are three runs of 8 s each, in turn, at 8 × 3 on 32 cores with 1 ms links, on commit e92629e8 with the plain release build. Both rates are past the peak on purpose, so none held. The audits were clean.

| | Committed a second | p99, ms | Frontends, µs for each offered | Busiest frontend thread |
| --- | --- | --- | --- | --- |
| 110,000 from stock clients, two threads | 95,300 to 97,800 | No answer | 59 to 62 | 62 to 83% |
| The same, up to four | **103,400 to 105,400** | 121 to 1,015 | 66 to 67 | 57 to 59% |
| 150,000 scripts, two threads | 120,800 to 124,600 | No answer | 41 to 44 | 76 to 93% |
| The same, up to four | 123,200 to 124,000 | No answer | 45 | 66 to 68% |

Scripts gain nothing there, since the busiest leader's event loop is over 90% busy. Refused scripts are sent and run again, which these figures include. So at full load frontends
are far from the aim of 25 µs for a script, which they met only in the small pairs.

## Why frontends move, and not connections

A connection with `ASYNC` requests is never idle, so moving it would mean moving its tickets while replies are on their way. A frontend with its poller and its mailbox can change
threads between any two turns, and nothing else needs to know. The price is an `epoll_wait` for each frontend in each turn, and smaller batches than one frontend would make.

## The load

It is CPU time over 20 ms, because time on the wall takes every preemption for load. But a thread that is starved of its core uses little CPU while its backlog grows. So three spans in a row
that are 90% full of turns count too. Frontends return after a second in which both threads together stay under 50%.

## Costs

- Until a thread has split, which takes 20 to 60 ms, a quiet client can wait for the turns of four frontends instead of one.
- A new thread compiles its scripts again.
- Elsewhere than on Linux each frontend keeps a thread.
- Four frontends [exposed a bug](bugs/frontends-hold-the-wide-permits.md) in the count of wide pipelines.

## Under faults

One run each of 16 s on 2 × 3, at 24,000 a second from stock clients, killed and paused the busiest leader while frontends were on one to three threads. Both audits were clean.
Neither held the latency bound, even outside the fault, on a machine with over 100 runnable threads. The simulator does not run this code.
