# Replacing a server

Status: current for a dead server. One that is alive is [replaced by a learner](learners.md), and generations are now part of [epochs](epochs.md).

(A server that is alive is now [replaced by a learner](learners.md).)

**The problem.** A dead server must be replaced by one at a new address while the rest run on. Recovery already copes
with a replica that comes back with an empty disk, so the obvious way is to give the new server the old one's place and
change an address. But recovery's argument takes the former process to be dead, and a server that was only cut off is
not. Two processes with one identity can each make a majority with a different peer. With the planted bug
`PredecessorListens`, which is just that, the simulator first lost a committed block at seed 459.

## What was weighed

None of the losers was built.

| Way | Why not |
| --- | --- |
| A change of membership in the log, as in Raft | Acks are counted outside the shard too, by other leaders and by delegates, so each would need to know which members a ballot had. And it needs a leader, while the commonest reason to replace is a restarted node that waits for a dead peer, in a shard that then has none. |
| Turning the old server away at the handshake, and nothing more | Safety would rest on sockets being closed and files synced in the right order, in code that the simulator does not run. |
| A generation on every message | It costs every ack some bytes, and other shards would have to remember generations durably. |
| **Generations on the messages within a shard, saved with the promise** | Chosen. Five bytes on an append until somebody is replaced, and no new message. |

## Why the shard's own messages are enough

A peer saves the successor's generation before it answers, and from then on all that it sends is marked as meant for the
successor. That leaves the predecessor these ways to matter:

| It could | But |
| --- | --- |
| Ack a block, to a leader or to a listener that has not heard of the change | It takes blocks only from before a peer's answer, so under a ballot below the successor's fence. Any majority for that ballot includes a peer that acked before it promised the fence, and the successor copies what that peer has. The same goes for clocks. |
| Be elected, or promise | It gets no promise and no `Prepare` after those answers. |
| Go on leading, and serve reads | It needs a majority's acks under a ballot that the fence has ended. |
| Answer a peer that lost its disk, and with it the generation | Another peer's answer carries the generation, and the recovery starts over. |
| Send transactions as a delegate | Its ids have a lower incarnation. The successor's first horizon covers them, and then its parts are ignored, as a dead delegate's are. Its clients get a true answer or none. |
| Lend a snapshot | That is committed data, whoever has it. |

With five replicas there is one more way, found by reasoning and not by the simulator. A peer answers the successor, loses
its disk, and recovers from the predecessor and from peers that have not been asked yet. It can then lead above the fence
with the predecessor following. So a successor goes round once more before it picks its fence.

## The rest is only about addresses

Since safety does not depend on it, the news spreads without agreement: the higher generation wins, and nodes compare
whenever they connect. The successor tells every node until each has heard, so the command needs no node to be up and no
new way to change a running one. A generation is the Unix time, so that two operators with two copies of the config are
unlikely to make the same. Two commands for one place in the same second would, and nothing detects that.

The successor gets a new id (`s1b-2`). With the same id, a tool that pushes the new config to every machine would turn the
old server into a second successor, which no generation could tell from the first.

**Later: two replacements at once.** Two commands in one second made two servers with one generation, and in any second two with
one id, so that the winner's config would have made the loser its twin. The planted bug `RivalsShareAGeneration` showed that twins
broke the promises (until [epochs](epochs.md)). Rivals that differ are harmless, for the lower is one more predecessor. So a generation is now the time followed by 28 random
bits, and the id ends in those bits (`s1b-4f09c2e`). Agreeing on the successor in the shard's log would leave nothing to chance, but
needs a leader, as above. Commands in one folder take turns under a lock, and a folder that is older than what the shard knows is refused.

## What I got wrong

At first a replica dropped a message meant for its predecessor without looking at the generations in it. Two successors
that had not heard of each other then ignored each other for ever. The simulator's test of the time passed. A test that
replaces all three real servers in turn hung at the third. A plot that replaces one server after another then failed 10 of
6,000 seeds, and none of 150,000 after the fix, which had 31,092 tries at a replacement among them.

## Five replicas still wait for all four peers

(They [no longer do](five-replicas.md).)

Going on after three answers is tempting, and unsafe: the restarted replica may have promised the silent peer a ballot
that lies above any fence drawn from the other three, and forgotten it. With that promise and one more, the silent peer
could be elected without blocks that the restarted replica has since helped to commit. Candidates would have to check that
no promiser has restarted since, which is a change to elections that I did not make. Replacing the dead peer ends the wait
without any risk, and the manual says to.

## Measured

On 8 × 3 with 1 ms of delay at 3,000 bookings a second, on a 32-core machine that others kept at a load average of 70, one
run. The busiest shard's leader was killed, and replaced a second later. The successor took part 0.3 s after the command
began; it had about 45 s of light load to copy, so this says nothing about large stores. In the 5 s from the kill, p99 was
33 ms for the affected and 25 ms for bystanders, and the audit was clean. `skein check` was clean for 60 s on 3 × 3 and on
2 × 5, with ten replacements each among some ninety faults.
