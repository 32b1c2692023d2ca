# A leader that only other shards cannot reach

Status: current.

**The problem.** Followers replace a leader that they do not hear, and a leader steps down when they do not answer. Neither
happens if the broken links all lead to other shards. In the simulator, with complaints switched off, a transaction across such a
leader's shard was refused as unreachable, and nothing ever changed that.

**The difficulty** is that silence has four causes, and only one is cured by a new leader.

| Cause | How it is told apart | Planted bug |
| --- | --- | --- |
| The leader cannot be reached | A follower answers the same probes for 150 ms, and the leader none | `ComplaintsGoUnheard` |
| The leader, or its machine, is stalled | The leader itself decides, and only after hearing the same complaint for 150 ms of its own waking time. One that was stalled has answered by then. A backlogged one ignores complaints | `FirstComplaintOusts` |
| The complainer is cut off from everybody | Its complaints reach nobody. When the partition ends, one connection may mend seconds before another, so it waits as long again as it heard nobody, up to 3 s | `ComplainsRightAfterACut` |
| The complainer is cut off from the leaders | It waits longer for each leader that it misses, so that their complaints of it come first. If it misses more than half, it complains only of those that it [still needs 3 s later](bugs/two-unreachable-leaders-never-give-way.md) | `ComplainerNeverBlamesItself` |

The heir is the follower that brought the complaint, for that is the one known to be reachable.

**Flapping.** Where each replica is out of somebody's reach, no leader pleases everybody. Without a further rule, the test of that case had
600 elections in ten minutes. So a replica that has given way is shunned for a minute, then two, up to about an hour. It takes no
complaints meanwhile, and does not get the lead back for being first in the config. The test allows 12 elections. The cost is that
somebody stays cut off in between, and that a first replica which is still unreachable gets the lead back after a minute and a half,
and blocks its shard's cross-shard work once more for half a second. A cooldown now [ends early](bugs/complaint-cooldown-leaves-shard-unreachable.md) if it is in the way and helps nobody.

**Traffic.** None while all is well. A node that doubts a leader was already probing all of that shard's replicas. The complaint rides on
those probes, and what is new is the followers' answers, and one message to the leader for each complaint.

**Not chosen.** *Letting the follower campaign* needs no help from the leader, but the follower cannot tell a stalled leader from an
unreachable one, and often lacks the last blocks. *Waiting for most shards to complain* would leave one broken link between two leaders
blocking their common transactions for ever. *Relaying through the follower* would heal without an election, but doubles the paths
that every message can take.

**Measured** in the simulator, with 1 ms links and the usual timers. A transaction sent at the moment of the cut commits within 500 ms,
so its client sees no refusal. If one of the two followers is out of reach as well, no majority's acks get through, and the first commit
at first took 818 ms. It too takes less than 500 now that a leader sends a summary to whoever has had to ask twice (`ChaserGetsOnlyAcks`). On a
quiet shard every transaction still has to be chased once until the partition ends.

**What I got wrong.** A follower's answer names the leader's ballot, and a node that learned a ballot trusted its leader afresh. So the first
complaint against a leader that it had never heard from came a whole round of doubt late, and the commit took about 600 ms.
