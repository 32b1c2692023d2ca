# A feed missed the target of a move whose source was rolled back

Status: open if the whole target is down, and otherwise fixed. Found by the model that fixed [halves after a rollback](feed-shows-halves-after-a-rollback.md), which staged it on real processes.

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

## What is left

If the target is wholly down, the writes to it alone are passed over, and the feed ends when it returns or when the source adopts the flip. Only the target knows of those writes. Waiting for every empty shard would close that,
but a shard is in the roster before its servers run, and would stop feeds and backups of a cluster that serves.

Marking started shards in the roster would spare only those that have never run. Take two histories: in one an empty shard dies, and in the other it gets slots and writes, dies, and all other shards go back to copies from before the move.
The living nodes then have the same folders in both, whatever the move has recorded on them. So a feed must wait in both or in neither. The manual promises that it goes on beside an empty shard that is down, and a test holds it to that.

## Attempts that failed

The first fix had two rules. A source that hears of a flip which it has lost records its adoption, which no reader passes. That stays, but comes only after the rollback.

The other, now deleted, ended the feed at a transaction that named an unread shard and left out an active one, since only a `FLUSHALL` or a script's `KEYS` names an empty shard. After growing from one shard to two, every transaction of two shards passed for those.
Runs showed 8 to 227 halves, from up to about a second.

| Way that was not built | Objection |
| --- | --- |
| Read all shards alike. | An empty shard would stall the feed, or end it with a gap. Cursors would have to name it. |
| End as soon as an adoption has been read, ahead of its turn. | A reader with a backlog has not read that far. |
| Nodes tell readers the slots' epochs, and each one after the cursor must come out as a flip. | A map has only the last epoch, so slots that have moved on hide the first. A forced recovery makes epochs without flips. |
| A change says whether its transaction is of all shards. | It stops only halves, and not all of those. It changes the format. |

## Cost

A reader polls the empty shards too, and they record. It starts with a request for each removed shard. It pauses for up to 5 s when an empty shard is added or goes down. None of that was timed.

## Test

`feed::rollbacks` on real processes, and `merge::lost_moves` in `skein-changes`. The simulator's reader hears bystanders in every seed, which finds false alarms, and the mutant is `TargetStaysABystander`. No seed rolls a shard back under a reader.
`the_feed_passes_over_no_write_to_the_target_of_a_lost_move_that_is_down` is expected to fail.
