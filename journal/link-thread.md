# A link thread for the busiest leader

Status: current.

**Problem.** Offered 150,000 bookings a second, 8 × 3 committed 137,000 and left the rest unanswered, although it commits 172,000 of 200,000. That looked like a regression, or like a rule against overload that fires too early.

## It was neither

The busiest shard is home to 31% of the bookings, and its leader's event loop is full at about 40,000 a second. The other seven shards commit all that they are offered, less the 4% that are declined.
So 137,000 of 150,000 is 99,000 and 38,000, and 172,000 of 200,000 is 132,000 and 40,000. **Both say that the cluster is saturated at about 130,000.**

The same sum answers [an open question](batched-bookkeeping.md#three-more-ways-to-raise-it-which-did-not): why taking work from that loop seemed to gain so little. The total dilutes a gain fourfold.
A thread that only sent the messages had raised it from 168,400 to 172,300, which is from 36,400 to 40,300 at the busiest shard.

## Options

| Design | Verdict |
| --- | --- |
| A link thread on every node | It adds wake-ups to every hop, which are what 60 × 3 is short of |
| The links as one more worker that [shares threads](shared-frontend-threads.md) | Not built. It costs every node a poller, and heartbeats could wait behind a client's flood |
| **A leader lends its links to a thread while its loop is near its limit** | Chosen. Until then it costs nothing |

This [existed once](threads.md#a-link-thread), and was [removed](one-way-to-run.md) for simplicity. It then shared the links under a lock. Now they move, with their sockets, so nothing is shared.
The thread encodes, sends, receives and decodes, and fetches the records for other shards' parts.

## Measured

One plain build ran with and without lending, in turn, for 6 s with 1 ms links. The machines had 32 cores (AMD EPYC), and the first one's host withheld up to 8% of the time. All audits were clean.

| Machine, offered | Committed, links kept | Lent | Cross-shard p99, ms: kept | Lent | The busiest loop's load |
| --- | --- | --- | --- | --- | --- |
| First, 100,000 | All | All | 52 | 59 | 91% to 75% |
| First, 150,000 | 128,500; 134,400 | 141,000; 137,600 | No answer | 420; no answer | Full |
| First, 190,000 | 143,100; 142,100 | 148,900; 152,500 | No answer | No answer | Full |
| Second, 130,000 | 124,100 | All, 124,600 | 173 | **45** | 95% to 81% |
| Second, 150,000 | 138,800, twice | All, 143,800 | 726; 702 | **59; 78** | 97% to 91% |

The CPU for a booking stayed within 5%. A single shard has little to lend: of 120,000 it committed 81,000 and 114,000 without the thread, and 108,000 and 107,000 with it. Turns of 256 requests gained nothing clear.

A third machine ran the profile-guided build, which by then had [two-delay reads](two-delay-reads.md). These are single runs of 6 to 12 s, which flatter.

| Offered | Median | p99; cross-shard | CPU, µs | Held |
| --- | --- | --- | --- | --- |
| 8 × 3, 150,000, the machine's first run | 19.5 | 54; 61 | 136 | no |
| The same without two-delay reads | 20.1 | 31; 35 | 121 | yes |
| 175,000 | 19.4 | 33; 36 | 116 | yes |
| The same without two-delay reads | 22.7 | 34; 36 | 113 | yes |
| 200,000, of which 191,700 committed | 24.6 | 104; 109 | 105 | no |
| 140,000 through a paused leader, and through a killed one | 16.0, 15.9 | | 135, 131 | both |
| 1 × 3, 120,000 | 12.7 | 176 | 68 | no |
| The same with the links kept | 88.6 | 290 | 72 | no |

What is left of the loop is flat: copying takes 7%, the overlay's index 7%, the kernel 7%, and no other function over about 3%.

## Surges of scripts

[These had not recovered](surges.md#scripts) on a crowded machine. On the second machine here, one shard at 50,000 committed 96,000 during 10 s of twice that, and was within the bound at once.
8 × 3 at 90,000 committed 150,000, and was back after 1.6 s. Each ran once, with no control, and no rule was changed.
