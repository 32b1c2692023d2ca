# One deadline for each write without a token

Status: current. It replaces the timers of [the entry on overdue writes](overdue-writes.md).

## The problem

The manual promises that such a write lands within 2 s of its client's close, and 4 s more for each megabyte. No number in the code said so. The bound was a sum:

| Term | What stretched it |
| --- | --- |
| Up to 1 s from the stamp to the start | Nothing |
| 1.05 s from the start to the proposal | [Four round trips](bugs/write-from-a-far-site-lands-late.md), and [the bytes of a whole round or batch](bugs/shared-turn-lets-a-small-write-land-late.md) |
| 0.7 s from the proposal until it was overdue | [Twelve round trips](bugs/inherited-write-lands-late-across-sites.md), and [each word that a part was arriving](bugs/slow-links-let-an-abandoned-write-land-late.md) |

Even unstretched, those come to 2.75 s. The simulator's checkers took their limits from the same constants, so they could not see it.

## The choice

`WriteDeadline` is an instant: the stamp, 2 s, and the write's own bytes. It can only be compared and shortened.

- Every copy of every attempt has a limit that ends by then. A round has the deadline of its oldest stamp and its smallest write, and a joint batch the earliest of its members'.
- A leader that was elected since the delegate read the shard's time takes off a round trip for each election, since that time loses a message delay at each.
- An open write is overdue at that same instant, and not some time after its proposal. The rules from then on are at the top of `late_writes.rs`.
- The checkers use the literal 2 s.

A write needs less than 2 s for a round trip to its leader. A node logs a warning if two answers of a peer take longer, the second to a ping that was sent after the first had come. A pause cannot cause that.

## What a new leader knows

The log has no deadline, and a write may have been proposed a millisecond before it. The test here was `contending_clients_outlast_quick_restarts_on_slow_disks`, in which three clients contend through 180 handovers, and none may be refused.

| Option | Requests answered | Refused |
| --- | --- | --- |
| 0.4.0: overdue 0.7 s after the proposal. That breaks the promise. | 1,082 | 0 |
| Propose only with 0.7 s left | Not built. A script of several shards would have 1.3 s to reach its write, where 2 s are promised. | |
| Log the deadline | Not built. It needs a level, so the promise would stay broken until then. | |
| Overdue at once, and reject what conflicts | Not counted | At least 2 |
| The same, until the delegate's resend brings the limit | 931 | 17 |
| Overdue at once, and set aside what conflicts | 1,017 | 4 |
| **The same, and such a part is not turned away from its keys afterwards** | 1,043 | 0 |

I expected the resend to help. But the usual inherited write has been answered already, so its delegate sends nothing. And a rejection costs a save, where the wait for a final timestamp is two message delays.
The earlier entry had dismissed a queue as a fifth place to wait. It needs none: the throttle already sets requests aside, and status queries, handovers and sweeps know of those.

## Large values in a pipeline

A round of twenty values of 200 kB used to get 16 s, and now gets those of its smallest write. On a link of 8 Mbit/s it was refused.

My first cure sent large values alone after such a refusal. But the refused writes are too old by then, so the client saw errors that 0.4.0 had spared it. Now a round writes at most 256 KiB at first, and then as much as the last one has shown to take half a second.
A value that goes alone has its own deadline.

## Another wrong guess

At first an overdue write kept reads behind it even after it had been abandoned. With saves of 2 s, some read then always waited, so every next writer was abandoned too, and none committed.

## Cost

- A connection's first pipeline of over 256 KiB takes one more round, and a few more between far sites.
- After a change of leader, a request that conflicts with an inherited write of several shards enters the log only once that has its timestamp. It would have waited for that write anyway.
- Only what a script writes counts as its size. One that also carries large arguments or replies needs a link of more than 2 Mbit/s.
- A booking's path has one addition at the leader, and one comparison for each request. A leader reviews its open transactions about every 2 s, where it did every 0.7 s.
- No format changes. While leaders of 0.4.0 remain, they keep their own rules, and take a write for up to 2 s after its stamp.
