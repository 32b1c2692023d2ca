# Fewer bare acks

Status: current.

**Problem.** On two-core servers the busiest leader is at its host's quota, mostly for its packets. [A fifth of those](carriers.md#not-built) are TCP's bare acks. The aim was 10,000 packets a second there, and 9,000 at other leaders.

Linux acks at once when a read *empties* a socket that has had two small segments since the last ack. So links between nodes now peek, and take the bytes only after 3 KiB or twelve reads. The next message in the other direction carries the ack.

## On real servers

24 × 3 two-core servers on very noisy hosts, at 62,800 a second for 140 s. The variants took turns in shuffled slices, 35 s each, by [throwaway switches](patches/leader-knobs.patch). **There was no audit:** my time limit ended the run during it.
Waits are of cross-shard bookings, in ms.

| Variant | A leader's packets a second | Its kernel's ms a second | The busiest leader's packets | Median | The busiest shard's median | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| As it was | 10,360 | 761 | 13,000 | 29.3 | 29.7 | 144 |
| **Peeking** | **8,960** | **720** | **11,800** | 28.4 | 26.9 | 136 |
| Frontends never leave the event loop's thread | 10,300 | 764 | 12,980 | 29.3 | 29.3 | 176 |
| The event loop, frontends and log writer at nice −10 | 10,470 | 776 | 13,430 | 28.5 | 27.7 | 126 |

- Peeking saves an eighth of a leader's packets, and 0.04 of a core. The busiest leader's CPU did not fall. The p99s follow two bad hosts, and cannot tell the variants apart.
- **The fear of probes for a lost tail was unfounded:** they rose from 1.5 to 19 a second, against 1,400 packets saved.
- A higher priority may gain as much, but needs a privilege, and one run does not show it.
- **The aim is missed at the busiest leader, and not shown at 60 shards.** Links are 2.5 times sparser there, so more acks fall to the timer of 40 ms.

## How it differs from the prototype

The prototype also peeked at clients' sockets, which by the generators' counts was about 200 of the 1,400. The product does not: closing a socket with unread input resets it, which can destroy the last replies. Between nodes any message may be lost.
The prototype had no limit on the number of peeks, and always kept one byte. So the product acks a little more often. It has not run on many machines.

## On one machine

It neither gains nor costs anything that shows. These are three alternating runs each on 32 cores with 1 ms links, by one release build without the compiler's profile. The host withheld 5 to 25 s of processor time in each pair. Every audit was clean.

| | CPU for a booking, µs: before | Peeking | Cross-shard p99: before | Peeking |
| --- | --- | --- | --- | --- |
| 8 × 3 at 120,000 for 6 s | 132, 122, 124 | 126, 133, 118 | 48, 39, 41 | 38, 47, 35 |
| 60 × 3 at 100,000 for 10 s | 258, 241, 236 | 238, 243, 243 | 472, 227, 187 | 171, 187, 267 |

**So 60 × 3 still misses 100,000.** Its p99 follows the generator's lateness, which had a p99 of 24 to 117 ms in those runs.

## Not built

| Design | Why |
| --- | --- |
| Followers that serve the busiest leader's clients | Each request would cross two more hops, and [every further machine on the path has lengthened the tail](carrying-packets.md). The leader would still decode each part |
| UDP between shards | It has no acks at all, but needs its own encryption, and its own word of lost peers |
