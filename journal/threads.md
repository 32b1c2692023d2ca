# Which threads a node has

Status: partly replaced by [frontends that move between threads](shared-frontend-threads.md). [The manual](../docs/design.md#one-transaction-through-the-code) lists today's threads.

*Some or all of what this entry chose was removed later: see [One way to run](one-way-to-run.md).*

**Problem.** The protocol is one state machine for each replica, so one thread must own it, and at the busiest leader that thread
is the limit. It must never wait for a disk. And the 1 ms of delay that stands in for a network on one machine has to be honest, while
tokio's timers tick in whole milliseconds.

## Options

Only the last was built (e944458), so this table is reasoning.

| Design | Why not |
| --- | --- |
| A tokio task for each connection, and a channel to the replica | A wake-up and a queue for each message, and a write for each unless the batching is built on top. Its timers would make 1 ms of delay anything up to 2. |
| One poller for everything | Handshakes, TLS, name lookups and HTTP would have to be written as state machines, on the thread that can least afford them. |
| **Pollers (mio) where the traffic is, and tokio for the rest** | Chosen. The price is two ways of doing I/O in one crate. |

The event loop takes all the input there is, lets the replica work once, and writes once to each socket. So batches grow with the load
and no timer is needed for them. Whatever is rare, slow or has many steps runs on one tokio thread, which hands over a connection only
when it is ready for use. The log and the store each have a thread that may block.

## Measured

With `--delay 1ms` a client's link got 1.055 ms and a link between nodes 0.914 ms ([the baseline](baseline.md)). That takes more than
mio: `epoll` rounds its timeout up to milliseconds too, so a short wait polls the poller itself, with a finer clock.

## What was wrong at first

Clients were served on the event loop. Giving them a thread of their own took the busiest leader's loop from 84% to 64% busy, for 8% more
CPU in all ([the busiest leader's one thread](hot-leader.md)). The opposite move, having followers save on the event loop to spare two
wake-ups, gained nothing and was undone ([packets, wake-ups and syncs](packets.md)).

Neither one thread for clients nor none suits every node. So they now begin on the event loop's thread (10293ed), and move to as many
threads of their own as the load calls for (5c5e288).

## Both, as the load asks

The door's own thread pays only on a busy leader. At 30 × 3 and 21,000 a second a booking caused 9.5 wake-ups in the cluster, of which the leaders' doors and loops had 5,
and each cost about 55 µs with the cold caches that it left. So the first door now shares the loop's thread, and gives all its connections to
[another](doors.md) when that thread is more than half busy (10293ed). A mailbox makes a system call only if its owner is asleep.

With one thread in a request's way instead of two, that thread can nap for longer. On 16 cores, one run of 10 s each, with waits in ms:

| | Leaders' wake-ups a second | CPU for a booking, µs | Median | p99 |
| --- | --- | --- | --- | --- |
| Two threads | 152,000 | 585 | 19.0 | 28 |
| One | 84,000 | 550 | 20.9 | 33 |
| One, and naps of 0.6 ms from three requests on | 46,000 | 486 | 21.9 | 32 |
| One, and naps of 1 ms from two on | 35,000 | 476 | 23.3 | 34 |

I had expected the single thread to shorten the waits too. It did not, and it saved less CPU than wake-ups; a sync also took 1.0 ms in the first run and 1.1 to 1.4 in the others, for the disk was
shared. On the whole machine, at 60 × 3 and 42,000 a second, naps of 0.6 ms took the CPU from 532 to 441 µs for 0.7 ms on the median. That is a good trade only where CPU is what requests wait for, so
a node takes them only if the config puts more nodes on its machine than that has cores.

The applier's nap went from 8 ms to 32, unless 192 deliveries gather first (d1905e2). It then had a third of the wake-ups, and three quarters of the CPU.

## A link thread

With the [bursts](interrupts.md) gone, the busiest loop's plain capacity was the limit again, and its profile was flat. The largest piece that needs no replica was the links to
other nodes: encoding, checksums, system calls, and fetching for other shards' parts. So a loop near its limit now lends them to a thread of their own (15ccf46). It takes them back by taking a lock, so
there is no state in between. 8 × 3 for 20 s, in turn:

| Offered | Links | The loop's load | Median | p99 |
| --- | --- | --- | --- | --- |
| 135,000 | lent | 82%, 73% | 18.6, 16.7 | 32, 26 |
| | kept | 91% | 17.3 | 27 |
| 157,000 | lent | 85% | 19.0 | 31 |
| | kept | 95%, and it refused work | 22.1 | no answer |

The link thread uses a third of a core to spare the loop a seventh of one, so it must not be there when it is not needed. At first the links were lent at 75% and taken back at 45%. Then the seven ordinary
leaders, at 55 to 70%, each lent theirs in some hiccup and never took them back, which cost 1.8 cores. It is now 85% and 60%.

157,000 held for 20 s, and not for 60; nor did 145,000. By then the whole machine is the limit: 23 of its 32 virtual cores are busy, a booking costs 150 µs of CPU where it cost 125 in the short run, and the disk writes 690 MB a second.

## A model review

It read how frontends move between threads, and found nothing. No frontend keeps a reading of its thread's CPU clock, or any of its thread's Lua state, from one turn to the next. No move was staged.
