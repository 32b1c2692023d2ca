# Pipelines: only the proposer withdraws

Status: current.

## The problem

A pipeline's units share one transaction, to keep their order. If one of its shards fails after the others have voted, those
[withdraw](bugs/pipelined-neighbour-locks-a-healthy-key.md) the units that do not need it. In 0.3.0 that made every round take nine message delays and three syncs,
where an `MSET` of the same keys takes three and one. Long pipelines of scripts were so slow that they were made to do without withdrawals, and so still locked healthy keys.

Four of the delays and both extra syncs bought one thing: a *new* leader could withdraw too. For that, a vote had to commit before it was cast, and a delivery before it was told.

## The options

A model prototyped these behind a switch. They are release builds on one overloaded machine with free syncs, so trust the counts more than the times.

| Variant | Delays | 100 `SET`s on 1 ms links, median of three | Rounds a second at two hot keys | Locked beside a paused shard, of 8 moments | With the healthy leader paused too |
| --- | --- | --- | --- | --- | --- |
| Logged votes, as in 0.3.0 | 9.2 | 16.1 ms | 466 | 0 | 0 |
| **Only the proposer withdraws** | **5.2** | **9.9 ms** | **829** | **0** | **4** |
| The same, voting before the timestamp is final | 4.1 | 8.3 ms | 808 | 0 | 3 |
| No withdrawals, as in 0.2.0 | 3.1 | 7.3 ms | 814 | 1 | 3 |

We took five. With the early vote, a leader without followers draws votes again, so its neighbours would be refused where they now succeed.

The price is the last column. One shard must lose its majority, and a healthy one its leader before that has withdrawn. Those keys then wait as for any transaction in doubt, and no answer is wrong.

## The rules

1. A leader votes once the timestamp is final, and does not log the vote.
2. Only the leader that proposed a part may withdraw from it. The withdrawal's entry carries the vote, and is told once it has committed.
3. A leader that has not withdrawn delivers as for any transaction, but only once its proposal has committed. It tells the delegate at once that it keeps the part.
4. A successor keeps whatever it inherits without a withdrawal.

"Kept" is told only when every successor must inherit the part, and successors never withdraw. So a shard has one fate.

## The upgrade

A leader of 0.3.0 that inherits a loose part abandons it if it has no logged vote, and otherwise feels free to withdraw. Either would undo a vote or a delivery of rules 1 and 3.

| Option | Why, or why not |
| --- | --- |
| Keep the old rules until level 4, and have each part name its rule | Logged votes would stay in the code for another release. |
| No withdrawals until level 4 | Old delegates still send loose parts, and old logs hold them, so it needs the last row's code too. And the bug would be back meanwhile. |
| **Log each proposal as if it were not loose** | Chosen. |

Only the proposer withdraws, so only its memory needs the units. The log gets the form that 0.3.0 gives a pipeline whose units all need every shard. A successor of either release
can neither abandon that nor withdraw from it, which is rule 4 with no code of its own. A withdrawal is logged as 0.3.0 logged it. So the change needs no level, and each shard
follows the rule of the leader that proposed.

What is left is a loose proposal of an old leader. A new successor amends it to the whole form, and takes no step until that has committed.

## What we guessed wrong

- **The prototype kept a tentative delivery,** for a leader that learns the outcome before its proposal has committed. Only a deposed leader does, so it now just waits.
- **We expected to delete the rule that sends a short pipeline apart at a hot key.** Without it, 100 connections that pipeline `INCR`s of two hot keys on 4 ms links waited 400 ms on average in the simulator,
  which is one message delay for each. The test allows 300. So it stays.
- **A leader without followers no longer holds anybody up,** since it can vote. It still does if it must log a date for a key with a TTL, so its word that it has no majority is still heeded.

## Results

On real processes with 20 ms links, a round of `SET`s to three shards takes 5.2 message delays, and an `MSET` 3.1. A shard was paused at eight moments of a short pipeline and of a long one of scripts, and no healthy key stayed locked.
Eight pipelining writers and eight readers ran through 38 pauses and kills, which withdrew 71 writes. No read was out of order, no `MSET` was torn, and every counter matched its replies.

The same check ran twice for two minutes on a cluster in which each restart drew this program or that of 0.3.0, with delegates of both. It passed through 129 faults and 152 withdrawn writes. Of its 102 failovers, 27 went from the old release to the new one, and 24 the other way.

The tests are in `neighbours.rs` and `old_pipelines.rs` of the simulator, and the mutants in `isolation.toml`.
