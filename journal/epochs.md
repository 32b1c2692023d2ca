# A node that runs twice

Status: current.

**The problem.** Recovery took the replica's former process to be dead. A [review](operator-check.md) started a second `s0a` beside the first. It recovered, and acked a write
with `s0c`. The first had never restarted, so it later voted without a fence and without that write, which was lost. Dialling one's own address at a start finds only a process that answers there.

**The answer.** [Generations](replacing-a-server.md) already shut out a living predecessor, but only an operator could raise one. Now every start does. A process's **epoch** is
its server's generation, a number and 32 random bits, compared in that order. The vector of generations in the hard state and in every message within a shard became a vector of epochs.
Acks, and all that goes to other shards, are unchanged. There is one new message, which carries nothing but the header.

## What was weighed

None of the losers was built.

| Way | Why not |
| --- | --- |
| Name a process by its fence, which peers save anyway | The fence is picked from the first round's answers, and peers would shut the other process out only in the second. In between it can ack under a ballot above the fence, which then kills nothing. The epoch must come with the first question. |
| A vector of its own, beside the generations | A replaced server that restarts would take a higher number than its successor's, and stop that. One order avoids it. |
| An epoch on every ack | It costs the commit path, and other shards would have to remember epochs durably. The fence already covers acks. |
| The earlier process recovers again, in place | Two living processes would depose each other as fast as they can recover, and nobody would be told. It would also be the only way back from serving to recovering. |
| Remove the dial at a start | It is no longer needed for safety. But without it, a start on the wrong host would stop the healthy process, which is the one that clients can reach. |

## Why it is safe

Let N be a process that recovers, and O any process of the same replica with a lower epoch. N's *witnesses* are the peers whose answers it used, and every majority that includes the
replica includes one of them ([(W)](five-replicas.md#why-three-do)).

1. **A witness ignores O from N's first question on**, for that carries N's epoch. It answers every round in one life, and any save of the fence or a higher ballot includes the epoch, so the epoch is as durable as the fence.
2. **The leader of any ballot above N's fence knows N's epoch or a higher one**, unless the replica is in none of its quorums. The fence is above all that the witnesses had promised when they first
   answered, so a witness promised that ballot later, and the promise carried the epoch. By 1 that leader is not O, and O takes none of its appends or polls, for they name a higher epoch than its own.
3. **So O acks only under ballots below the fence.** Those acks may reach a leader, another shard or a delegate at any time. But so may a dead process's, which recovery has always allowed for.
   The same goes for O's ids as a delegate, whose incarnation is lower. If O leads, no majority answers its polls, so it serves no read.
4. **A witness that restarts learns the epoch again**, from its disk or from another witness, as it does a ballot. It may be answered by O, which lacks what N has acked. So a recovery starts over when it
   hears of a higher epoch of a peer whose answer it holds. Once its last round is complete that no longer applies: no witness knew of N when it answered, so N had not begun to take part.
5. **A process that hears of a higher epoch of its own replica** before it has a fence takes one above that, and starts over. That is the ordinary case of an old disk and a clock that is behind. After that it stops.
   Safety does not depend on the stopping, and in the simulator O runs on.

No clock is trusted. The number is the Unix time in milliseconds or one above the disk's, which only saves a round.

## What it does not cover

- Step 4 needs a second witness. If one of three replicas is excluded, N has only one. Should that lose its disk while O still runs and neither O nor the excluded one has heard of N, nothing that
  answers knows of N, and no rule could tell this from a world without it. `skein replace` has the same limit. This was closed by [removing exclusion](counting-every-replica.md).
- A shard of one replica has no witness.
- Two processes that take the same number and the same 32 bits.

## When it fires wrongly

A dead process may have told its epoch only to a peer that the next one recovered without. If the next one's is lower, which takes a clock that is behind and a disk that lacks the epoch, it is
stopped when that peer returns. Its next start hears of the epoch and passes it. The simulator's hosts stop and start such a process as a service manager would.

## What it costs

About 11 bytes for each replica, on each message within a shard other than an ack, and in each saved hard state. A restart takes the same rounds and the same syncs as before. Throughput was not measured.

At first a new epoch caused a save of its own, which cost every restart a sync that step 1 does not need. That showed because it moved the dice of the load runs, and `crowd` seed 12 then had 6 refusals.
The refusals are not the epochs' doing: without them, seeds 22, 30, 34, 48 and 52 of the first 54 have some too. A crowd of 400 is [at the limit](deadlines.md) of what the key windows share fairly. Some twenty
settings of their floor and growth, of the leader's limits and of the overload factor were tried on 16 such seeds, and the best still failed 4, against 7. None was kept.

## Evidence

`crates/sim/tests/sim/twins.rs` plays the loss with three replicas and with five, and step 4. Each play also runs with the planted bug `TwinIsHeeded`, and must then fail. Storms have a new
fault, `Twin`, which starts a second process from an empty disk or an old copy, and sends each message to either. The seeds catch `TwinIsHeeded` too.
`crates/cli/tests/cluster/twins.rs` stages the review's recipe on real processes, with the first one paused. With the binary from before, it reads the old value.
150,000 seeds passed, with 16,034 tries at a twin among them, and so did 6,000 with the real storage. No twin was started under load on real processes.

Two planted bugs were affected. `RivalsShareAGeneration` is gone, since such rivals are now merely twins. And the play for `FenceUnconfirmed` began to pass with its bug: step 4 makes epochs
the [crash vectors](five-replicas.md#not-chosen) that were once turned down, so a recovery notices that a witness has restarted even without asking twice. That bug now switches off both rules. The second asking may
be needless now, but I have not proved it, and it stays.
