# Ready, alive, and on time

Status: current, but exclusion was [removed](counting-every-replica.md), and clients of databases 1 to 15 [stay through an outage](waiting-in-outages.md#a-node-that-is-not-ready).

**The problem.** An operator put a load balancer before a cluster and cut off a node. It answered 200 at `/health` and `TRYAGAIN` to every request, for as long as the cut lasted. A leader whose clock was two hours ahead answered `EXPIRED` to every new
token, and nothing said why. And on a locked cluster `/health` needed a password.

## What ready means

A node cannot tell whether it is cut off or the others are down. So the question is which mistake is harmless.

| Not ready if | Why not |
| --- | --- |
| It refuses many requests, or misses some shard's leader | One dead shard would take every node out of the load balancer. And a node without clients refuses nothing, so it would flap. |
| It reaches no other shard | With two shards, that is one dead shard again. It also needs probes, and a transaction must involve only its own shards. |
| It has no leader at this instant | Every failover would take out a shard's nodes. |
| **It has had no leader of its own shard for a second** | Chosen. It needs no message. A dead shard takes out its own nodes, which could still have served other keys, but the rest remain. |

A leader counts as cut off the moment that it steps down for lack of a quorum, since it has waited its second by then. An excluded follower counts too, which finds one that hears and is not heard, after 7 s. A node of another origin never has a leader,
and needed no rule. What remains is a node that reaches its own shard and no other: it stays ready, and refuses.

## Its clients

A health check moves only new connections. Forwarding requests to another node cannot help one that is cut off. Closing every connection would lock out `skein status`, and the clients of a node that serves them well while its own shard is down.
So a connection is closed once the node has failed it: after a `TRYAGAIN`, when it is next idle, or when a request has waited a second, which is past the deadline for a refusal. A closed connection promises nothing, and tokens resolve it.

`scripts/load-balancer` runs 36 clients without timeouts through HAProxy 2.6, on 3 × 3 locked nodes, a debug build, on a 32-core machine at a load of 50 or more. This is the longest that any request took, with its resends. Every audit was clean.

| A node of one shard is | Three runs, in seconds |
| --- | --- |
| cut off, as leader | 1.40, 1.59, 1.52 |
| cut off, as follower | 1.62, 1.61, 1.49 |
| paused, as leader | 0.87, 0.76, 0.81 |
| killed or stopped, and restarted (the worst of three drills) | 0.59, 0.33, 0.34 |
| replaced (the worse of leader and follower) | 0.63, 0.46, 0.34 |
| replaced, and the leader is killed during the drain | 0.34, 0.38, 0.34 |

Before this change a client waited for as long as the cut lasted: 3.31 s for a cut of 3 s. Without `on-marked-down shutdown-sessions`, so that only the node closed connections, the two cuts took 1.50 and 1.68 s. A paused node needs that option.

Most of a cut's time is the second in which it may still be a failover. The rest is HAProxy's: `leastconn` sends a disconnected client straight back to the node, now the emptiest, until two checks have failed. The first run took 1.70 s, and `fastinter` was added for slack.

## Clocks

The answer to the ping that measures round trips now carries the wall time, so there is no new packet.

| Choice | Why |
| --- | --- |
| Not the wall time in every message | One way, a paused receiver takes its backlog for skew. A round trip bounds the error, and samples slower than 250 ms are dropped. It is timed by the monotonic clock, because the protocol's own time leaves pauses out. |
| A sample is kept against the monotonic clock | Then it stays true when the node's own wall clock is set. Otherwise an old sample of zero would hide the step. |
| Only the leader assigns blame | Followers ping only their leader. One that disagrees with it warns, and stops once a wrong leader has been replaced. |
| Leadership moves only if a majority agrees on another time | With two replicas up, or three different clocks, a move would be a guess, and the next leader would move it back. |
| And only after a second | The first version moved at once, which would also have answered every step of all clocks with an election. A transcript in which two clocks are set showed it. |
| No node exits, as CockroachDB's do | Nothing here is unsafe under a wrong clock. |

A shard whose clocks are all wrong agrees with itself, so the alert also compares each with Prometheus's.

The first test of the rule against slow samples paused a follower 130 times at different moments, and never while an answer was on its way. Its mutant survived. The test now waits for the ping.

## Causes and symptoms

When a shard was down, the dashboard listed the healthy nodes that refused requests first, because it went by shard number. Three kinds of warning are now marked as symptoms: stuck transactions, refusals, and a silent follower. The dashboard hides them while their
cause is in sight, and `skein status` prints them last.
