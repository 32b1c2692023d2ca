# A feed missed the target of a move whose source was rolled back

Status: fixed. Found by the model that fixed [halves after a rollback](feed-shows-halves-after-a-rollback.md), which staged it on real processes.

## How it showed

After a cursor, slots moved to a shard that had none. All folders of the source then went back to copies from between the cursor and the move. The feed from that cursor lacked all the target's writes, and showed halves of its transactions with other shards.
An incremental backup reads by the same merge.

## Cause

A reader turned to a shard only at the flip that gives it slots, and found that in the source's log. It asked no shard without slots, since one may be down, or record nothing.

## Fix

**A shard that is not read must show that it has changed nothing.** The merge passes no timestamp until each such **bystander** has resolved it. If one has got slots or changed a key by then, and no flip has come out, the feed ends just before that.

- A bystander's log may have gaps, since it records nothing while nobody reads. Nodes skip those on request. A move makes its target record from before the flip, so no gap hides that.
- A bystander that resolves nothing for 5 s is passed over, unless a node takes it for an owner. It is checked once it is back.
- A transaction that names a bystander waits for it in any case. So no half comes out.
- A removed shard's log is asked of its heirs.

No stored format changes. A node of 0.3.0 answers a gap with its latest stretch, so during an upgrade it hides what lies between.

## If the target is down

Only the target knows of the writes to it. Take two histories: in one an empty shard dies, and in the other it gets slots and writes, dies, and all other shards go back to copies from before the move.
The living nodes then have the same folders in both, so a feed must wait in both or in neither. At first it waited in neither, since a shard is in the roster before its servers run, and waiting would stop feeds and backups of a cluster that serves.

But the second history needs a start on disks for which no seal and no running peer vouches, and the [census](../rollback-tolerance.md) knows when that is so. Such a replica notes [the time](running-feed-passes-over-a-lost-move.md). A majority then has that **doubt**, and keeps it through restarts.
Before a reader passes over a silent bystander, it asks a majority of each shard with slots (`client/src/feed/doubts.rs`). If one has a doubt since the cursor, it waits until the bystander is back or removed, and says so. Failovers, rolling reboots and later cursors wait for nothing.

The doubt follows the directory in a node's answer, where readers of 0.4.0 do not look. No level is needed.

## What is left

- A reader asks once for each silence. One that has passed a bystander over, and is then cut off during its return, the move, its death and the rollback, does not ask again.
- A new server has no doubt. So replacing most of a shard's servers within `keep_changes` of the rollback ends the wait.
- A rollback to before the target was added leaves no node that names it.

## Attempts that failed

The first fix had two rules. A source that hears of a flip which it has lost records its adoption, which no reader passes. That stays, but comes only after the rollback.

The other, now deleted, ended the feed at a transaction that named an unread shard and left out an active one, since only a `FLUSHALL` or a script's `KEYS` names an empty shard. After growing from one shard to two, every transaction of two shards passed for those.
Runs showed 8 to 227 halves, from up to about a second.

| Way that was not built | Objection |
| --- | --- |
| Read all shards alike. | An empty shard would stall the feed, or end it with a gap. Cursors would have to name it. |
| End as soon as an adoption has been read, ahead of its turn. | A reader with a backlog has not read that far. |
| Nodes tell readers the slots' epochs, and each one after the cursor must come out as a flip. | A map has only the last epoch, so slots that have moved on hide the first. A forced recovery makes epochs without flips. |
| Mark the shards that have started, and wait for those. | The mark can be rolled back too. And every dead empty shard would stop feeds. |
| Wait once a shard has changed its leader. | That is sound, but any failover would stop feeds until a new shard's servers run. |
| A change says whether its transaction is of all shards. | It stops only halves, and not all of those. It changes the format. |

## Cost

A reader polls the empty shards too, and they record. It starts with a request for each removed shard. It pauses for up to 5 s when an empty shard is added or goes down. None of that was timed.

After a power cut of a shard with slots, an empty shard that stays down stops feeds and following backups that resume from before it. A backup still saves its tail.

## Test

`feed::rollbacks` on real processes, and `merge::lost_moves` in `skein-changes`. The simulator's reader hears bystanders in every seed, which finds false alarms, and the mutant is `TargetStaysABystander`. No seed rolls a shard back under a reader.
`the_feed_passes_over_no_write_to_the_target_of_a_lost_move_that_is_down` has the target down, through further restarts, beside a feed that began later.
