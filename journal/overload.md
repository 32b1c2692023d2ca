# Overload

Status: partly replaced by [queues at the delegates](backlogs.md) and [one deadline](deadlines.md).

**Problem.** Bounded queues were not enough. On a starved machine, 20 × 3 offered 30,000 bookings a second fell to **none**, and stayed
there for a minute after the traffic had ended. One node's counters told the story: 29 elections won, 230,000 transactions inherited,
166,000 parts sent again, and 3,644 transactions applied.

The loop was this. Work piled up until every transaction was older than the timers. Then each was chased, resent and at last abandoned;
its client, having lost track of a copy, had to keep asking. Turns grew so long that followers elected new leaders, each of which
inherited and chased thousands. All of that is work, and none of it finishes anything.

## Three places to say no

**At the door.** The event loop serves peers first and takes 128 new requests a turn, so its excess gathers in one line, where a request
has cost only its parsing. A standing line is kept short by refusing, reads first: a read begins a booking and a write ends one. This was
built first, and did not prevent the collapse, because it sees only a bottleneck in its own node.

**At the delegate**, with a window for each shard (0952cc9). The options:

| Signal | Why not |
| --- | --- |
| A fixed limit | The busiest leader needs 1,000 under way. Sixty delegates with that many are seconds of backlog. |
| The number of overdue attempts | Those stuck on a dead shard would close the window of the healthy shards that they also touch. |
| **Whether any attempt at that shard has ended quickly of late** | Chosen. A healthy shard always has some. |

**In the failure detector.** A follower whose own process keeps stalling waits longer before it calls for an election. And the timers run on the time
that a replica was *awake*, so a machine that stood still does not blame its peers.

The same test afterwards, on a machine at a load average of 160: 13,400 commits a second, the rest refused, a clean audit, and nothing
left over when the traffic ended.

## Two wrong guesses

**That a stalling leader should always hand over.** It is right for a leader on a sick machine. But under overload it is the *leading*
that makes a replica stall, so its idle follower looks healthier, takes over and stalls in turn: 81 elections in that test. Now only stalls
of over 50 ms count, and a replica that was handed the lead keeps it for a minute.

**That 100 ms of standing line means overload.** After a paused leader at 80,000 a second, 5,000 bookings arrive at its successor at once,
and need most of a second to clear. Refusing them spent the clients' retry budget, and more than 1% of the affected got no booking at all.
Now a line is taken for a burst until a request has waited 500 ms, or it has stood for 4 s (f170afe).

## Fairness across shards

All three kinds of room were shared by all shards, and a test of each now shows work for a sound shard getting through (34a58bf, 4f974a0). For the first
two, the old rule is a planted bug. These are staged cases, not measurements.

| What one shard's work could take | Now |
| --- | --- |
| All of the delegate's requests or bytes, if it was stuck | Requests are counted by their set of shards, and a set gets more only while it has less than is free. |
| A sound shard's window, with requests that span both. Nothing could then get through to open it | Up to 32 requests that need only that shard always go. |
| The line at the door, if it was hot | Each shard has a line, and they take turns. |

A fixed share for each shard would be too small for a leader's own. And counting by single shards would charge a sound shard for all that it shares
with the stuck one. The price is that one set of shards can use only half of the room.

## Known weaknesses

Transactions that each need many overloaded shards can keep refusing one another. And a leader's own limit on open transactions is still common to
all, whichever shard they wait for.
