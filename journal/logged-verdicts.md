# A logged verdict stands

Status: current.

## The problem

An outside test stopped all three replicas of a shard with two legal commands, and they stopped again at every restart. A block tested and
added to a missing counter with a name of 4,000 bytes, and read enough to pass the cost limit by a little. The leader voted "too expensive". A
plain `ADD` passed the block and created the counter. Every replica certified the block again as it applied it, found it affordable, and panicked.

The cost had changed because a large record is paid for once however often it is read, while a missing key with a long name was paid for each
time. But the cause was wider: every replica computed the limit again, so any change to the meter could contradict a log.

## The options

| Option | What it leaves |
| --- | --- |
| Cache missing keys too (one line) | Stops this recipe. The next mistake in the meter stops a shard again. |
| Skip the second run only if the logged verdict is "too expensive" | Other verdicts depend on the meter too. A run that the limit cuts short can end as a decline, or as a list of due keys, and a batch of expiries stops at half of the limit. Run again without a limit, such a part could read 10 GB. |
| **Take every vote but yes from the log, and replay a yes with no limit** | Replicas no longer check rejections, which write nothing but the token. |
| Log each vote before it is sent | A sync more in every commit. |
| Log only "too expensive" before it is sent | A new leader that finds no such entry cannot refuse, for a yes may have counted. It would have to run the part at any cost, or have a second, higher limit and log its own yes. |

We took the third, and the first with it. An expiry that is skipped for its cost now outputs `Nil`, and the replay skips the same ones.

## The log is not enough

With the replay alone and the meter as it was, the replicas survived the recipe. But votes are not logged, and a new leader votes again. We staged it in
the simulator: only the delegate hears the first vote, and tells its client "too expensive"; an add creates the counter; the leader dies; its successor
votes yes. **The transaction committed although its client had been told that it failed**, and no replica would have stopped.

So the cost must still depend on nothing that a passing add can change. A counter costs the same as no value, and the cache of reads now goes by a key's cost alone.
We read the rest of certification for the same weakness. An add keeps a key's deadline and type, and the escrow covers bounds and overflow. Any step that could see
a counter's value or version makes the claim a read or a write, which adds do not pass. The times are logged with the proposal, and the token's cost does not count toward the limit.

Three tests hold this. A property test compares verdicts before and after an add at a hundred limits. The staged failover is a test. And one seed in ten has a
limit of 20,000 bytes and requests near it, while a checker certifies every delivery again, rejections and limit included. With the old cache put back, 18 of
20,000 seeds failed. Without that checker only one did, and not by a disagreement of two leaders: random faults seldom find the second vote.

**What is left:** two versions of Skein with different meters could vote differently on a transaction that is at the limit and undecided during the upgrade. So a change
to the meter is a change of the wire and disk formats. Once those can be upgraded, it will need the last option in the table, or the meter's version in the proposal.

## When a replica disagrees anyway

A yes that replays differently means wrong data, and the replica still stops, now with a message that names the transaction and its keys. If a minority stops,
a rebuild is enough. For a majority there was no way back, so an operator can now name the transaction in a file, and the replicas go on.

They could skip the transaction, or apply it without its conditions. Skipping always loses an acknowledged write, and leaves the other shards' parts without
their counterpart. Applying keeps both unless a command fails, so they apply it. They never do that by themselves: a single replica with wrong data would carry on and
could come to lead. The tests falsify one, two and three stores of real nodes, with valid checksums, and follow [the manual](../docs/operations.md#a-verdict-mismatch).
