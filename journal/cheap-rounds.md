# The fixed cost of a shard

Status: current.

**Problem.** A shard pays for its turns and rounds [at any load](pacing.md), so 60 × 3 on one machine missed its bound at 80,000 bookings a second.

Unless they say otherwise, runs lasted 10 s with 1 ms links, beside their controls, on 32 cores with 100 to 160 runnable threads. CPU is in µs for a booking, and waits are in ms. All audits were clean.

## The count

One shard of 20 × 3 at 26,000 a second, before any change, from `schedstat`:

| Thread | CPU, ms a second | Times it got a core, a second |
| --- | --- | --- |
| Leader's event loop | 151 | 2,016 |
| Leader's frontend | 86 | 1,769 |
| Both followers' event loops | 72 | 1,498 |
| Three log writers | 80 | 2,006 |
| Three appliers | 32 | 144 |

So the cost follows the wake-ups, at 40 to 75 µs each. No function of a leader's loop took over 3.4%, and reading clocks took 1%. Two of five packets to a follower held only a read index.

After the changes below, a leader of that cluster still sends 13 packets for each block of its log, nearly all to other leaders. Under `strace`, it made 26 `recvfrom`, 23 `sendto`, 15 `epoll_wait`, 7 `ppoll` and 5 naps
for each save. A follower made 4 `epoll_wait`, 4 `ppoll`, 2 `sendto` and 1 `recvfrom`. Sending and receiving are 17% of a leader's process.
Short runs overstate a save: the log's index is read again for 3 s after each change, and a young log keeps changing it.

## Frontends on the event loop's thread

`io_threads = 0` does without the frontends' wake-ups, but caps a busy leader. Now the frontends start on the loop's thread, and all leave it [when it is busy](shared-frontend-threads.md). They go before the loop
and again after it, so a request meets no nap between them. Only a poller whose worker takes a turn is asked for its events.

| | Before: CPU; median | Before, with `io_threads = 0` | All changes | All, with `io_threads = 0` |
| --- | --- | --- | --- | --- |
| 12 × 3, 16,000 | 356; 20.8 | 286; 22.4 | | |
| The same, more crowded | 242; 33.7 | 210; 34.3 | 206; 36.7 | 205; 32.9 |
| 8 × 3, 12,000 | 319; 27.6 | | 248; 28.5 | |
| 4 × 3, 12,000 scripts | 265; 13.5 | | 225; 15.2 | |
| 4 × 3, 32,000, where threads split | 111; 41.6 | | 102; 39.8 | |

Sharing alone thus saves 13 to 20%, and being able to leave costs nothing that shows. The build with all changes was also newer in other ways, such as direct requests. Its run in the second row was profiled, and its generator
was 96 ms late at the p99.

- **I expected the median to fall by two naps or more.** It mostly rose by about 1 ms. A thread that uses more CPU is probably woken later, and the pacing follows that. I did not establish it.
- One client's `GET`, with no added delay, went from 6,940 and 5,880 a second to 7,720 and 7,430. Pipelined `SET`s went from 177,000 and 187,000 to 188,000 and 164,000.
- For the 20 to 60 ms before a thread splits, a flood delays the replica too. And if the event loop blocks, so do the frontends that are with it.

## Read indexes that wait for a round

A round's rest is fixed when it begins, and a read index's is worked out anew in each turn. So the read index often went just before the round, and to both followers. It now waits up to half a rest longer.
A follower then got 56 read indexes with 47 appends, where it had got 76 with 45. In the second row above, with `io_threads = 0`, followers' loops went from 639 to 528 wake-ups and from 40 to 35 ms a second. That is 2% of all CPU.

The opposite also works. With three delays between read indexes in place of eight ([patch](patches/rest-knobs.patch)), the third row's median fell from 28.5 to 24.1, and its CPU rose from 248 to 309. On one machine CPU is the limit, so I kept eight.

## No rest for a disk of one's own

Rounds were three writes apart, to spare a shared disk. With syncs of 1.9 ms that is 5.7 ms on an idle server. Unless `one_machine` is set, it is now one write. By calculation that saves such a commit up to 1.9 ms. I did not measure it.

## All together, on a quiet machine

cb455a7e against 4d3424b1, plain release builds, three runs of 6 to 8 s each, in turn, on 32 cores.

| | CPU, before | After | Median, before | After | Cross-shard p99, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 8 × 3, 100,000 | 169, 159, 156 | 159, 157, 151 | 19.8, 19.5, 19.5 | 19.9, 19.6, 19.5 | 36, 36, 32 | 36, 35, 36 |
| 20 × 3, 50,000 | 397, 399, 402 | 358, 365, 364 | 19.8, 19.5, 19.1 | 17.9, 19.0, 17.6 | 147, 74, 76 | 202, 156, 69 |
| 60 × 3, 80,000 | 306, 304, 309 | 305, 303, 306 | 35.1, 31.3, 29.3 | 31.1, 30.1, 29.4 | 206, 166, 186 | 157, 192, 232 |

**So 60 × 3 gained nothing, and still misses.** I had overlooked that `skein up` already sets `io_threads = 0` when shards outnumber cores, so my smaller stand-ins had a cost that it has not.
At 20 and 60 shards the generator was 19 to 81 ms late at its p99, and the bookings' p99 follows that. Whether it lacks threads or cores is the next thing to find out.
On [separate machines](noisy-fleet.md), no gain in CPU showed either.

## Not built

| Design | Why |
| --- | --- |
| A read in two delays | Without a lease, the client must ask a follower itself. [That was built](witnesses.md), and collapsed at 60 × 3 for its packets. Followers' wake-ups are still what is scarce |
| Passive leaders | Their gain is that an outcome waits for a packet to ride on, and for just that long [an acknowledged write can stay locked](bugs/acknowledged-write-stays-locked-on-a-healthy-shard.md). I found no form with one and not the other |
| A new fare that passes the bookings which have voted on the old one | It could run early, but by reasoning neither its answer nor any read of it could leave before their outcomes. Locks were [a small part of the tail](traces.md) |
| Log writes through io_uring | It could save at most the log writers' 19%. The simulated and the faulty disks would both need a second path |
