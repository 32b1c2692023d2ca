# Several doors, and clients with many connections

Status: replaced by [One way to run](one-way-to-run.md), and then by [frontends that move between threads](shared-frontend-threads.md).

*Some or all of what this entry chose was removed later: see [One way to run](one-way-to-run.md).*

**Problem.** At 90,000 bookings a second the busiest leader's one door was 75 to 80% busy. And a plain client, with one booking in flight on each
connection, held only 19,100 a second: it costs the door a read and a write for every request, where our own client shares them among dozens.

## Who gets which connection

Only the last was built (5c5e288), so the rest of this table is reasoning.

| Design | Why not |
| --- | --- |
| As many doors as cores allow, with connections dealt out as they come | Every node pays for the wake-ups of all its doors, also one of 180 on a machine. |
| Open a door when the others are busy, for new connections only | Our client opens its few connections before there is any load, and keeps them. |
| Move a connection once it has nothing in flight | Ours never has. To stop reading until then would hold up its requests for a round, or for as long as a shard is down. |
| **Move it at once, and have the old door forward the replies that it still gets** | Chosen. |

A door measures its thread's processor time. Above half a core it gives some connections away, chosen by their recent requests, and two doors
that together use less than 30% become one. One connection is never split, so it is limited to what one thread can parse.

4 × 3 at 50,000 a second for 10 s, one run each, on a shared machine:

| | The busiest leader's doors | p99, ms | Server CPU for a booking, µs |
| --- | --- | --- | --- |
| One door | 63% | 31.8 | 130 |
| As many as needed | 39% and 41% | 26.9 | 140 |

So a second door costs a quarter more than one. In six minutes of 100,000 a second at 8 × 3, no door of any node averaged more than 65%.

## The plain client

Two things held it back. One was the door: at 4 × 3 and 28,000 a second, the busiest leader's doors together used a whole core. The other was the benchmark's
own pool. A thread of it starts 6,700 bookings a second and kept at most 256 connections to a shard, so once bookings took 38 ms they queued for a
connection, and stayed queued. The limit is now 1,024, and a pool is filled before the start, as an application server's would be. It is still one booking
on a connection, with no `ASYNC`.

8 × 3 on a 32-core virtual machine (AMD) that ran nothing else, generator included, with 1 ms of delay. All audits were clean. Waits are in ms.

| Client | Offered | For | Committed | p99 | Across shards | Server CPU, µs | Held |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Plain | 62,000 | 60 s | 59,547 | 29, 43, 35 | 31, 48, 41 | 252, 261, 272 | all three |
| | 70,000 | 20 s | 67,138 | 38 | 45 | 240 | yes |
| | 80,000 | 12 s | 76,713 | 82 | 89 | 225 | no |
| `WATCH` | 30,000 | 12 s | 28,748 | 40 | 45 | 369 | yes |
| | 35,000 | 60 s | 33,593 | 73 | 86 | 391 | no; the host withheld about three cores |
| | 40,000 | 15 s | 38,305 | 43 | 52 | 312 | no |
| Ours, nine more reads for each booking | 40,000 | 60 s | 38,405 | 42 | 47 | 278 | yes |
| | 50,000 | 15 s | 47,914 | 61 | 65 | 258 | no |

The generator takes 64 to 70 µs for a plain booking, against 16 to 18 with our client. With many reads the limit is the busiest leader's event loop, whose profile is
flat. Merging a turn's reads into one would spare it much, but a read would then wait for a stranger's stuck key, so I did not build that.

## A wrong guess

Plain clients wait 100 to 250 ms in the first third of a second of a run. I took that for the doors parting too slowly, one step every 100 ms, and had a door with
no rest for 20 ms act at once (3988539, removed in 3661fb5). The p99 of the first tenth of a second at 70,000 was 254, 186 and 154 ms without that, and 108, 174 and 190 with it.
I have not found the cause.
