# How the client follows a failover

Status: current.

**The problem.** A shard has a new leader some 20 ms after a kill and 170 ms after a pause. A client with the usual
timeout for each request either waits far longer than that, or, with a short timeout, resends thousands of requests
to a leader that was only busy. And whatever it does, its caller must learn whether a write happened.

**The design.** Each shard has one task, a route, which owns the connection and every request in flight on it.
There is no timer for a request and no lock between shards.

- *Silence starts a search, and nothing more.* After 100 ms in which requests waited and none got a real answer, the
  route asks the other replicas for their `INFO`. It resends only once one of them claims to lead under a ballot at
  least as high. A false alarm costs a few small messages.
- *Refusals are silence too.* A leader that is cut off from its peers still talks to clients, so "no bytes arrived"
  would miss it.
- *A refusal is passed on only if it is the whole truth.* `TRYAGAIN` speaks of one attempt. If another copy went out on
  a connection that was lost, the client keeps asking, past its patience and its budget.
- *A retry is paid for by every shard that the request touches.* With one budget for the client, or one for each
  connection, a dead shard would spend the retries of its bystanders.

**Considered and not built.** Moving to a follower as soon as the connection closes, since any replica holds a request
through a failover. The requests would then be sent a third time when the leader is found, or else two connections
kept, to save one probe interval of 3 ms. The route waits for the leader instead, and settles for a follower after
400 ms without one.

**Measured** with `skein bench` at 4,000 bookings a second on 8 × 3 with 1 ms of delay, one run each, on a 32-core machine
that others kept at a load average of 40 to 55. The time runs from the fault to the first acknowledgment of a
transaction sent after it, so it includes the election and a whole commit.

| Leader | Commits again after | Bystanders' p99 | Affected p99 | Left unanswered |
| --- | --- | --- | --- | --- |
| killed | 30 ms | 16 ms | 19 ms | 0 |
| cut off | 173 ms | 16 ms | 146 ms | 0 |
| paused | 174 ms | 27 ms | 148 ms | 0 |

With a whole shard of 4 × 3 down for 30 s, 99% of the refusals came within 821 ms, and bystanders' p99 was 30 ms.

**Changed after those runs.** They had a silence of 60 ms and a question every 3 ms. Then a run on 60 × 3 on a starved machine had
waits of seconds, and made me count: with every route silent, that allows up to 40,000 questions a second to a cluster that is
already behind. (I did not measure how many were sent.) No election ends within 100 ms of a pause anyway. So the silence is now
100 ms, doubling to 400 ms after false alarms, and the questions come every 10 ms unless the connection closed.

**Still open.** A route holds up to 32,768 requests and sends them as fast as the node reads. When 100,000 bookings a second
were offered to a cluster that committed 39,000, the median wait was 2.4 s: the queue is bounded, but long.
