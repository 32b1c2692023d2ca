# Starting a shard once

Status: partly replaced by [founders](founders.md).

[Founders](founders.md) have since replaced the first bootstrap. The origins described here remain.

**Problem.** An outside test sold a seat, moved a shard's three data folders aside, and started it. The seat read as free and was
sold again. Putting the real folders back one at a time then overwrote the first booking on all three, because the empty shard's
ballots were higher. A shard founded itself whenever all its logs were empty and nothing "showed a past". We had patched that guess
twice, once for successors and once for elections. No patch could work: three empty disks are the same bytes in both cases.

## Who may say that a shard is new

| Option | Why not |
| --- | --- |
| A flag of `skein node`, like etcd's `--initial-cluster-state new` | It ends up in the service file, and is then given at every start. |
| A command that formats each data folder, like TigerBeetle's | It has to be run on 180 machines, and a replacement needs a second kind of empty folder. |
| Asking other shards whether they remember this one | A cluster of one shard has none, and a whole cluster's volumes can be missing. |
| **One command for the running cluster, like `cockroach init`** | Chosen. `skein up` makes the same call, so every test uses it. |

What makes it happen *once* is a file in the cluster's folder, which is not on the servers. The file permits the initialization, and is
deleted by it. The reverse, a file that records it, would fail the wrong way when it is lost.

A first idea was to initialize one replica, and let the others copy its empty log. But then one early copy of that disk and two empty
ones would start an empty shard, although two lost disks can be seen. So every replica is told, and the usual rule (a majority of whole
disks) has no exception left.

### The nodes refuse too

An outside test ran `skein bootstrap` from a copy of the folder taken right after `init`, while one shard's volumes were not mounted, and got an empty shard.
"Refuse if any other shard has served" is not enough by itself. A first bootstrap that is interrupted after shard 0 leaves exactly the same picture: shard 0
elects a leader and takes writes, and shard 1 is empty.

| Option | Why not |
| --- | --- |
| Refuse if another shard has *data* | Clients may write to shard 0 during the interruption, and a shard that has served may be empty. |
| Each shard logs which others it has seen serve | Shards that share no transaction never hear of each other. |
| Finish an interrupted bootstrap with `--lost-shard` | It teaches operators to type `--accept-data-loss` on their first day. |
| **Two phases** | Chosen. Every node saves that it is *enrolled* before any is initialized. |

So an empty folder that is not enrolled, in a cluster where some node has an origin, has replaced one that was. The enrollment is kept in the note that holds the origin
later, so it cannot outlive the node's first catching up, and a folder whose log is in quarantine still says that it has served.

An enrollment also names the origin with which its attempt begins, and counts only once some node has that. A shard starts on the folders of one attempt. [Two attempts can enroll two folders of one node](bugs/bootstraps-initialize-two-folders.md).

The command checks all nodes. Each node also asks for itself before it enrolls, but only the replicas of eight shards, since all pairs would be a million connections
at a thousand nodes. All of those must answer, so a firewall between shards now stops the bootstrap, with a message that names the two nodes.

What cannot be known: if every folder of the cluster is empty, it is new for all that the nodes can tell. That is as likely as any lost shard when there is only one.

## Origins

The command gives the shard a random origin, which every disk saves before it takes any of the log. It is in the header of every message
within the shard, and in the request for a snapshot. To a recovering replica, a peer of another origin has answered, and has lost its
disk. That one rule gives the behaviour that an operator wants: one real folder among two impostors waits, untouched, and two real
folders serve the real data.

It would have been cheaper to compare origins only at a start. That misses a replica that keeps running while the other two get their
real folders back.

## Vouching is a new origin too

`skein vouch` could erase the last copy in the same way: vouch for a stale or empty disk, and the good one is overwritten when it comes
back. A replica cannot tell by itself whether blocks that a leader cuts off were committed. We looked at recording the point of the fork,
as PostgreSQL's timelines do, so that a replica that merely lags could rejoin. It needs a history of forks in every message, for a command
that is run once in years. So vouching gives the shard a new origin, and **whoever was left out must be emptied by hand**, even if
nothing was lost.

That made the command one call for the shard. It names the replicas to go on without, instead of waiting a second for each, tells the
best log first, and refuses if no complete copy answers.

## What the checks by other models found

- **A second initialization could take over the old origin**, and the real disks were then overwritten after all. So that an interrupted
  first one can be completed, a replica answers with the origin that it has, and the others are given that. But a wiped replica saves
  the old origin before it copies anything. Our first fix missed the one that is still waiting for its snapshot. Now only a whole disk
  answers, and `--lost-shard` insists on its own new origin.
- **An interrupted `vouch` could not be repeated**, because the survivors then differed in origin. A disk now also remembers the origin
  before, until its log changes.
- **Other shards ignored the real disks when they came back**, whose ballots were lower than the stand-in's. Every fence is now at least
  the Unix time in seconds. That does not help if a replica once started with its clock far ahead; restarting every node does. The floor is
  capped, for one start with a clock in the year 2106 had used up all rounds and stopped the shard for good.
- **A healthy shard acknowledged a write and did not apply it**, when another shard's real folders came back within two seconds of a `--lost-shard`.
  Rounds run a few ahead of the clock, so a delegate had the same incarnation in both histories, and used a transaction's id twice. Sequence numbers now
  start from the clock in microseconds, for about five bytes more in each id. A ballot can still occur in both histories. We know of no harm from that,
  because an ack counts only with a clock above the stamp, but the manual says to wait a minute.

## Two histories in one transaction

**Problem.** Run `--lost-shard` under load, kill every node within 0.2 s, and put the real volumes back: the replicas panicked at every start. Our reproduction
showed the cause in the panic itself. The replica's `INCR` gave 998, and "its shard's vote" said 1. The transaction was open in the real log. Its delegate had sent it
again to the empty shard, which proposed it and voted, and the other shard decided it. The real shard then came back, asked how it stood, and logged that decision. The 0.2 s
is how long the other shard remembers one. Origins separated the replicas of a shard, but other shards and delegates saw one shard throughout.

| Option | Verdict |
| --- | --- |
| The leader skips any decision that its data contradicts | It turns every real disagreement into a silently half applied transaction. |
| A decision names the origin of each vote, and a shard skips one that is not its own | Not enough, by reasoning that we did not run. The second history proposes another stamp, so a *healthy* shard may reorder the transaction, and later hear the first history's decision, with a vote of its own that no longer holds. |
| Refuse what was first sent under an older ballot | Every failover would refuse what is under way, and it relies on the clock to order the ballots of two histories. |
| **A part names the origin that may propose it** | Chosen. It costs five bytes in the message and four in the log. |

A delegate learns the origin from the answer to "who leads?", which it needs before its first write anyway. If it knows none, as for a first read of several shards, the first copy
may go to any history, and later copies to none. A leader names its origin to whoever has it wrong. So when this fires wrongly, it costs one retry.

At first the leader named it in the message that says "I lead", and one simulator seed in 13,000 never ended. A swamped leader answered each such part with both that and "nobody leads".
Every such pair made the delegate send all its parts again. The origin now has a message of its own, which has no other effect.

`skein vouch` needs a second rule, for it keeps the log: a transaction is then open in both histories, with the same stamp, and they may vote differently. Refusing all of those
would half apply transactions after a vouch that lost nothing. So a leader delivers such a decision if its data gives the same verdict, and otherwise logs that it skips its part.
The vouched history knows which transactions these are from the origin in their proposals. The old one cannot, so the vote and the decision carry a flag.

**Found on the way.** Our first test ran `--lost-shard` 0.2 s after the cluster's first start. The new history drew the very ballot of the old one, and 48
transactions were stuck until the test gave up. It is the known reliance on the clock, but it needs no wrong clock, only rounds that are a few seconds ahead. Random bits in each ballot have [since fixed it](bugs/limits-of-recovery-staged-again.md).

## Tests

The simulator now empties any majority of a shard's disks, all of them included, at any time. Before, it left out the cases that could
not be told from a new shard, which is where the bug was. Two planted bugs, `EmptyDisksStartShard` and `OriginsMix`, replace the two
for the old guesses. `crates/cli/tests/cluster/origins.rs` plays the outside recipe on real processes. `bootstrap.rs` interrupts a first bootstrap at each of its steps, and
`returning.rs` plays the recipe with two histories. `crates/sim/tests/sim/unsafe_recovery.rs` stages both directions of a vouch that loses a commit.
