# On databases 1 to 15, requests wait and are not refused

Status: current.

## The problem

Job queues are written for one Redis, which answers late or not at all, but never says "try again". They take `REFUSED` for a final error.
Sidekiq and Celery [dropped a job](bugs/another-shards-outage-loses-jobs.md) whose second step was refused, Celery's worker exited, and BullMQ recorded good jobs as failed.

A prototype tried two changes, alone and together. Each row is one outage of 20 s, with 40 jobs for each framework.

| | Sidekiq lost | Celery lost | Celery's exits |
| --- | --- | --- | --- |
| Keys on two shards, refusing | 18 | 4 | 6 |
| Keys on two shards, waiting | 1 | 0 | 0 |
| One shard, refusing; two runs | 0 | 0 | 0 and 7 |
| **One shard, waiting** | **0** | **0** | **0** |

One shard is not enough by itself. With BullMQ's keys under one tag, eight pauses of 1.5 s gave 1 failed job and 5 failed adds. A paused Redis gave none.

## The choice

A numbered database lives on one shard, and there a request without a token is **patient**. After a refusal its session sends it again. That is safe because a refused attempt has no effect.

**Not on database 0.** With one shard of eight down, waiting took a pool of 16 threads from 777 writes a second to 28, since each thread soon met that shard. On a numbered database no other key could have been served.

**Not with a token.** Such a client can resend through another node, and is better served by a quick refusal.

### Where to resend

| Option | Result |
| --- | --- |
| The frontend resends the prepared transaction | The prototype. By reading, it keeps a script's old `TIME` and guesses, and never sees the refusals that a session makes itself, as for a script whose keys keep changing. |
| The delegate has no deadline for such requests | Not built. It cannot see the client, and its queues would hold the requests of a whole outage. |
| **The session keeps the request as it was made** | One copy for each request in flight, counted in the connection's memory. A script starts anew, and a move needs no care. |

The pause between attempts is a quarter of the wait so far, from 50 to 400 ms. So a short fault costs little, and a long one does not keep thousands of scripts running.

### Knowing that the client is still there

A waiting write gets no replies to [renew its stamp](progress-not-age.md). So the node has its kernel send a TCP keepalive each second, and reads the time of the last acknowledgment from `TCP_INFO`.
That is one more source of stamps, and the rule for starting a write is unchanged. It has the same limits as an acknowledged reply:

- A keepalive counts only while the input has been read to its end. Otherwise a close could wait behind it. So a load of over 32 MiB is still refused in an outage.
- A gap of 2 s ends the wait for good, as after a pause of the node.
- A proxy answers for a client that it has lost, now for as long as the outage lasts. So the HAProxy config sends its own keepalives each second. With `behind_proxy = true` none counts.

Keepalives begin after 200 ms without a reply, so a healthy cluster pays no system call for them. A worker that is only blocked gets none.

### Other ways to be refused

| Case | Rule |
| --- | --- |
| A neighbouring `PUBLISH` needs a shard that fails | A withdrawn unit cannot be sent again, since later ones may have taken effect. So patient units are never withdrawn, and can stay in doubt like any transaction. |
| A subscription needs a shard that is down | It waits. Celery subscribes again after each lost connection. |
| The client's node is not ready | See below. |
| The node is stopped | It hangs up if that cannot repeat a write, since libraries then try again. Otherwise it refuses. |
| A full disk; a `KEYS` that has lost its snapshot; a watch of a missing key that is over five minutes old | Still refused. No resend of the same request would help. |

### A node that is not ready

Such a node sends its clients away, so that they try another. That is wrong if it is the last node of a failed shard, because no other could serve them, and a lost connection can cost the job in hand.

The first design never sent a patient client away, since a node cannot tell that case from being cut off. That was a bad trade. A model's test cut off one follower of a healthy cluster, and all workers on it hung for as long as the cut lasted.

Now the node asks all shards. If some answer and some do not, it is an outage, and the clients stay. If none answers, or none is down, the fault is probably its own, and they go after a second.
A cluster of one shard has nobody to ask, so there they go after 30 s.

Random seeds found one more case, in 4 of 260. A refused token made such a node stop reading, and the requests that waited beside it were then refused. It now closes such a connection only once that is idle.

## Results

These are single runs of a debug build, on 3 × 3 nodes of an overloaded machine.

| Case | Result |
| --- | --- |
| Sidekiq and Celery with only `/1`, and each shard down for 20 s in turn | Neither lost any of 40 jobs, and Celery never exited |
| BullMQ through eight pauses of 1.5 s | All 790 jobs were added and completed |
| Writes that wait for 8 s, direct and through HAProxy | Those of the two clients that stayed landed, and none of the six that left |

## Tests

`late_writes::patience` in the simulator has a test and a mutant for each rule. Its session seeds from 2,000,000,000 use database 1 through outages and moves, and fail if a client that stays in contact is refused.
`crates/cli/tests/cluster/late_writes.rs` checks the real keepalives. `scripts/stock-clients` takes Sidekiq, Celery, BullMQ and RQ through an outage.
