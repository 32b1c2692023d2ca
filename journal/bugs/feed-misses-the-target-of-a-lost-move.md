# A feed misses the target of a move whose source was rolled back

Status: open, but the feed now ends with an error. Found by the model that fixed [halves after a rollback](feed-shows-halves-after-a-rollback.md), which staged it on real processes. A model testing that fix found the halves that remain.

## How it shows

After a cursor, slots move to a shard that had none. All folders of the source then go back to copies from between the cursor and the move. The feed from that cursor lacked all the target's writes for good, and showed halves of its transactions with other shards.
An incremental backup reads by the same merge.

## Cause

A reader turns to a shard only at the flip that gives it slots, and finds that in the source's log. It reads no shard without slots, since one may be down, or record nothing.

## What is fixed

- **The feed ends.** A shard that hears of a flip which it has lost adopts it, by a control in its log. At level 3 that is recorded like the end of a restore, which no reader passes. Only a shard that has lost commits applies one.
- **It ends sooner at some halves.** A shard without slots takes part only in moves, and in a `FLUSHALL` or a script's `KEYS`, which must name every active shard.
  So a transaction that names a shard which is not read, and leaves out an active one, shows a lost flip. One from before the rollback that names the source lacks its receipt there.

The second rule first took only a shard with slots for active. That failed on real processes, where the source had given them all up by the time of the reading. It led to the first rule.

## What is left

The adoption comes after the rollback. Up to it, the feed passes over the writes to the target alone. A following backup that starts from before the move can save those moments too.

It also shows halves. Until the adoption, the source serves the slots that it has kept, and records its part of new transactions. One that names every active shard passes for a `FLUSHALL`, and comes out without the target's part.
After growing from one shard to two, that is every transaction of two shards. Runs showed 8 to 227 such lines, from up to about a second. With three replicas it took a cut between the shards until the source served: 8 of 8 runs with it, and 0 of 4 without. With one replica, 4 of 5 runs with copies from before `add-shard` showed it.

None of these ways was built.

| Way | Objection |
| --- | --- |
| Read all shards. | An empty shard would stall the feed, or end it with a gap. |
| End as soon as an adoption has been read, ahead of its turn. | A reader with a backlog has not read that far. |
| Nodes tell readers the slots' epochs, and each one after the cursor must come out as a flip. | It is the most promising. But a reader must hear of the epoch before it passes it, and a forced recovery makes epochs without flips. |
| A change says whether its transaction is of all shards. Any other that names an unread shard ends the feed. | It stops only halves, and not those of a transaction of all shards that also writes to the target. It changes the format. |

## Cost

A cursor that is taken between a loss and its adoption is an error too. Nothing more is recorded in ordinary use.

## Test

In `feed::rollbacks`, `the_feed_ends_once_a_source_hears_…` and `the_feed_ends_before_a_transaction_with_a_new_shard_…` show the two rules, and `the_feed_passes_over_no_write_…` is expected to fail.
So is `a_write_to_every_shard_does_not_come_out_…` in `crates/changes/src/merge/tests.rs`, for the halves.
