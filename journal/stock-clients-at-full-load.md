# Stock clients on a full machine

Status: current.

**Problem.** `skein bench --client plain` should hold 128,000 bookings a second on 8 × 3, which is 80% of the rate of Skein's own client. It missed that, and one run [broke down](bugs/benchmark-runs-out-of-files.md).

**128,000 is still missed.** The server became only about 1.5 µs cheaper, of 135. 95,000 held for 16 s, and 110,000 in one such run of four. **No rate has been shown to hold for 60 s.** On a calm host, 110,000 missed only by its first 4 s.

CPU is in µs for a booking, and waits are in ms. *Late* is the share of cross-shard bookings over 50 ms, of which 1% may be. About 0.45% meet a new fare and begin again, so that is the least.

## Where the CPU goes

8 × 3 at 110,000 on 32 quiet virtual EPYC cores, with 1 ms links and the compiler's profile.

| Threads | CPU | Of it in the kernel, by a profile of a smaller cluster |
| --- | --- | --- |
| Frontends | 55 to 58 | 25 to 33, of which 20 to 23 are the two `send`s |
| Leaders' event loops | 32 | |
| Log writers, appliers and flushes | 33 | |
| Followers' event loops | 7 | |
| **The servers** | **133 to 135** | |
| The generator | 45 to 51 | 22 to 32 |

A booking has 4.6 TCP segments, of which four are its two requests and their replies. So there are no spare acks to remove, and each request takes one `recv` and one `send`.
A bare echo server with 600 connections takes 12 to 14 µs for each request there, and its client as much. **So about 50 of the 180 are the least that these packets cost on one machine.**
The kernel's profile is flat: waking the receiver is a seventh of a `send`, and the rest looks like misses on two cold sockets.

## Every run

Each was made once, after 64 GB of the machine's memory had been touched, with a clean audit and no election. None has the warming below. *Withheld* is the seconds of processor time that the host took.

| Offered | Seconds | Drivers | Change | Withheld | Servers | Generator | Median | Cross-shard p99 | Late, after 8 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 110,000, the machine's first | 16 | 17 | | 12 | 148 | 56 | 29 | 66 | 0.7 |
| 110,000 | 16 | 9 | | Under 5 | 135 | 45 | 27 | 59 | 0.5 |
| 95,000 | 16 | 15 | | Under 5 | 145 | 54 | 27 | **42** | 0.5 |
| 110,000 | 16 | 9 | Frontends' threads split at 55% | Under 3 | 144 | 46 | 27 | **48** | 0.9 |
| 110,000 | 16 | 9 | Reno in place of BBR | Under 3 | 137 | 45 | 27 | 53 | 0.5 |
| 110,000 | 26 | 11 | Five paces in turn | 3 | 134 | 47 | 29 | 53 | 0.4 to 1.3 |
| 128,000 | 16 | 11 | Reno, and splits at 65% | 9 | 143 | 50 | 35 | 96 | 4.8 |
| *On a second machine:* 125,000 | 36 | 13 | Six settings in turn | 172 | 145 | 45 to 53 | 239 | No answer | 70 to 99 |
| 120,000 | 60 | 12 | | 121 | 139 | 50 | 34 | No answer | 37 |
| 110,000 | 60 | 11 | | 53 | 136 | 53 | 29 | 75 | 6.4 |
| 110,000 | 60 | 17 | | Under 2 | 133 | 51 | 27 | 63 | 0.5 |

In the last run 14% were late in the first 8 s, mostly from 2 to 4 s. That is when [the first flushes](bursts.md#the-causes) come, but I did not trace it.

## What changed

**Whole connections are warmed.** A connection's fields take 2.2 KB, and a prefetch stopped after the first. They are now all fetched, for eight connections at a time, with the buffers that they point to.
Both forms took turns every 97 ms within a run of one shard at 13,000 a second, on a crowded machine and without the profile.

| The frontends' turns, µs | Before | After |
| --- | --- | --- |
| 1 ms links, two runs | 68.0; 69.7 | 67.3; 68.3 |
| No delay | 65.9 | 64.3 |

I had expected 5 µs, since a profile showed 9 in one function's loads.

**The generator has a third fewer drivers.** That is no gain of the database. They were a third busy, and woke 35,000 times a second where nine woke 18,000 times.
On the first machine that seemed to save the generator 10 µs and the servers 13. But the control was that machine's first run, and on the second machine no gain showed.

## What gained nothing

[A patch](patches/stock-client-knobs.patch) has the switches.

| Idea | Result |
| --- | --- |
| Reno on the nodes' sockets | The echo server took 11.1 to 13.8 µs against 12.7 to 13.7. Skein's servers took 137 against 135 |
| Frontends' threads split sooner | 9 µs more, and the same waits after the start. It is the one run at 110,000 that held |
| Rounds of 4 ms; turns of 0.5 ms | About 4 µs more for 1 to 2 ms less. No fewer were late, beyond the noise |
| Rounds of 8 ms; of 9, with turns of 1 ms | 2 and 6 µs less, for 6 and 10 ms more |
| Shorter turns for the frontends' threads alone; `SCHED_BATCH` | Unknown: the host withheld up to six cores from that run |

These were not built.

| Idea | Why |
| --- | --- |
| io_uring | Entering the kernel and finding the socket are about 2.5 µs of a booking. The rest is TCP, which it would still run |
| Unix sockets, or holding the injected delay only once | They would help the benchmark, and no client on another machine |
