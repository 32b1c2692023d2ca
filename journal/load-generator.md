# A load generator that shares the machine

Status: current.

**The problem.** On one machine the generator competes with 24 to 180 servers for 32 cores, and must offer 150,000
bookings a second and more without being late, since its lateness counts as waiting. It must also be able to run on
several machines whose clocks disagree, and still be audited as a whole.

**One stream for each train.** The obvious generator draws one Poisson stream and hands bookings to threads, which costs
a queue and a wakeup for each, or has every thread draw everything and keep its share. Instead each train has its own
stream and its own random numbers. Merged they are the same process, and a thread or a machine can take any trains
without knowing of the rest. A test checks that the traffic is identical whole and in seven parts.

Threads take neighbouring trains, so a leader hears from few connections. And all that the audit compares in time (a
seat's rivals, a fare's changes) belongs to one train, hence to one clock. Wallets are shared between trains, but they only
fall, so a decline can be checked against the final balance without any clock.

**What it costs**, in µs of the generator's CPU for each booking, in runs of 3 s. The machine was shared, at the load average shown.

| Against | Bookings a second | Threads | µs | Load |
| --- | --- | --- | --- | --- |
| a stand-in that answers at once, 8 shards | 100,000 | 3 | 10.2 | 36 |
| the same | 150,000 | 8 | 14.7 | 65 |
| the same, 60 shards | 100,000 | 3 | 17.1 | 31 |
| the same, 60 shards | 150,000 | 8 | 17.9 | 60 |
| real nodes, 8 × 3 | 30,000 | 1 | 22.8 | 25 |
| real nodes, 8 × 3 (12 s) | 4,000 | 1 | 66 | 51 |

In the first row the profile is flat: a quarter in the kernel, and no function above 7%. Decoding replies with the
`redis-protocol` crate takes about 6%, so it stays. The rest of the table is wakeups and packets, which grow with the number of
shards and with how scattered the replies are.

**A wrong guess.** I gave a thread 40,000 bookings a second, expecting 10 µs each. Against real nodes 30,000 already kept one
two thirds busy, and its p99 lateness was 15 and 58 ms in two runs. A thread now gets 20,000.

**Tried: a nap before waiting** (82dd00f, removed in ca95618). Sleeping briefly whenever a thread runs out of work gathers more
replies into each wakeup.

| Nap | Real 8 × 3 at 30,000, two runs | Stand-in, 8 shards | Stand-in, 60 shards |
| --- | --- | --- | --- |
| none | 22.8, 22.8 | 10.2 | 17.1 |
| 250 or 300 µs | 21.7, 18.2 | 12.0 | 17.6 |
| 500 or 600 µs | 18.9, 18.4 | 11.4 | 15.7 |

It saves at most a fifth, adds to every wait, and two of its runs had by far the worst lateness (203 ms on real nodes, 50 ms on
the stand-in). That may have been the neighbours, or the runtime napping between batches of a backlog. An instrument should
not leave that in doubt for 4 µs.

## Drivers for many shards

The number of drivers followed the rate alone. At 60 shards few requests share a packet, so a booking costs the generator 30 µs and not 20. Packets now count too. This is no gain of the database.

| In turn on one machine, 6 or 8 s each | Drivers | The busiest one's CPU | p99 of lateness, ms | p99 of bookings |
| --- | --- | --- | --- | --- |
| 60 × 3 at 80,000, a disturbed host | 4; 10 | 61%; 25% | 340; 110 | 941; 361 |
| The same, another host | 4; 10, 10 | 54%; 25% | 89; 13, 41 | 211; 127, 200 |
| 8 × 3 at 150,000 | 8; 9 | 42%; 37% | 2; 2 | No answer, in both |

So it never limited 8 × 3. At 60 × 3 the drivers still [wait for cores](pinned-shards.md) as the nodes do.
