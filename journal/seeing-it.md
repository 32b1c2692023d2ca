# Seeing what a cluster does

Status: current.

**The problem.** A leader's event loop limits its shard, so whatever is measured there is paid for in bookings. And the
protocol is genuine, so nothing central knows how the cluster is, and nothing should start to.

These choices were made by reasoning. The alternatives were not built, and the cost to the door was not measured.

| Question | How it is answered | Instead of |
| --- | --- | --- |
| How long do requests wait? | The door has the time of its turn anyway. It stores that with the ticket, and adds one to one of 16 buckets at the reply. | Timing in the event loop, which would also miss the wait in line before it. |
| What is stuck? | The loop goes through its open transactions when asked, and twice a second for the metrics. | An index by age, kept up for every transaction. |
| Which keys are hot? | The door keeps the keys of one request in 32, and they are counted when asked. The gaps are random, since the booking workload alternates reads and commits, and an even gap would see only one kind. | Counting waits for each key in the conflict table. That would show contention and not traffic, but on the hot path, and it would miss counters, which do not wait. |
| What is wrong? | Each node words its own concerns, so the log, `skein status` and the dashboard say the same. | Three sets of thresholds. The alert rules are a second set, for they must work when a node is down. |
| How is the whole cluster? | While a page is open, its node keeps one connection to every other node's peer port, and asks every 400 ms. It stops 3 s after the last look. | The browser asking each node, which needs a route, a trusted certificate and a password for each. Or gossip, which goes on when nobody looks. |

A lag is counted in blocks and not in seconds, because followers ack positions, and the leader keeps no time for a block.

The dashboard is three files of plain HTML, CSS and JavaScript with no build step. Its first layout put nine cards in a
row, and at 60 shards the one that had just failed over lay below the edge of a window of 1440 × 800. The browser test now
asserts that the last card is in view.
