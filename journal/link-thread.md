# A link thread for the busiest leader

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
