# Keeping an old write ahead of new ones

Status: partly replaced by [one deadline for each write](one-deadline.md), which also closes [what stayed](#what-stays).

## The problem

A write without a token must land soon or never. Its limit is checked when it is proposed, but its place in the order is the highest of its shards' proposals, and no clock bounds those.
So [an inherited write could move behind one that was sent seconds later](bugs/inherited-write-overwrites-later-ones.md). In the simulator that took a new leader which heard of the other shard's proposal a few milliseconds after its first client.

## Options

| Option | Why not |
| --- | --- |
| When a lock moves, abandon the younger ones that it passes | It costs nothing until the race happens. But after a second failover both are inherited, and neither may be abandoned. |
| Abandon an inherited write whose timestamp is above the clock that its leader began with. No earlier vote on it can count. | A second failover defeats this too: the first successor has saved a higher clock, and its log has the later write. |
| Hold conflicting arrivals in a queue | A fifth place where requests wait, which status queries, handovers and sweeps must all know of. |
| Mark the write as in doubt at once | That lasts until its delivery, abandons those that already wait, and does not cover flushes. |
| Reject what conflicts with *any* inherited write without a final timestamp | Every failover and every planned transfer would make hot keys' requests try twice. |
| **Reject what conflicts with an *overdue* one** | Chosen. |

The first two were wrong by reasoning, and none of the five was built. They taught that the later write must never enter the log with a lower timestamp, since the log is all that survives.

## The choice

A write is overdue 0.7 s after its proposal, which is when its own leader would abandon it. Its age is in the shard's time, which the log already has. That time stands still while all replicas are down, so a replica
now remembers from which reading on its count has been steady. Anything that was logged before that is overdue at once. An ordinary failover takes 60 to 150 ms, and so meets no overdue write. All transcripts and timed tests stayed as they were.

The leader keeps one number, the highest proposal of an overdue write. An arrival is rejected if it would have to wait for a lock at or below that. This is the lock table's own question, so flushes conflict with everything,
readers pass readers, and adds pass adds by escrow, with no second definition of a conflict. A rejection takes one commit, as long as the timestamp takes to become final, so the delegate's immediate retry mostly succeeds.
While the other shard is down, the rule for transactions in doubt refuses the same requests first.

My first guess was that a *known* timestamp is enough. It is not: the other shard's next leader can propose a higher one. And I first took a leader's own writes to be safe because of its timers, until I read that those leave out pauses.

A model's review then found that I had screened a part as it arrived, although a leader that runs a script again can give it other keys. The screen now follows that run.
And the exhaustive search, which has no heartbeats, stopped reaching a second vote: its followers first heard the shard's time with the first write, which so was overdue at once. I first guessed that one more tick would do. It needed a message from the leader before that write.

## What stays

A script that has waited may take a further key in its turn. It cannot if an inherited or voted write claims that key. It can pass this leader's own write if that is overdue, has had no vote, and has meanwhile got a higher timestamp. That needs syncs of over 0.7 s beside a fast clock, and was only reasoned, not staged.

A model then tried to stage it, in 7,200 draws of slow saves, held links and a fast clock, with a script or a `SET` 2 to 3 s after the write. In 58 the write was still open then and both committed, always in the right order.
The likely reason is that a sweep either abandons an overdue write, or keeps it and marks it as voted, and no script takes a key from a voted write. That leaves one which the throttle holds until its followers have it.
No draw was shown to reach that, and the search was never seen to fail, so the case is not ruled out.

The log does not say whether a write has a token at another shard, so inherited writes with tokens count too. That only costs their neighbours a retry after an outage.
