# A forced shard took another's empty disks as proof that no slot had moved

Status: fixed. Found by the model that fixed [the wider case](forced-shard-serves-slots-that-it-gave-away.md).

## How it showed

A slot moved from shard 0 to shard 1. The nodes of both then started without their volumes, and shard 0 was forced to start. When shard 1's volumes came back, both served the slot until they heard each other.
Shard 0 then deleted what it had acknowledged there.

## Cause

The commands asked a majority of each other shard for its moves, and counted nodes on empty disks. They did so on purpose, so that two lost shards would not wait for each other.

## Fix

Only complete disks count. Shards that have no such majority are forced together, in one command: `--lost-shard` can be repeated, and `skein unsafe-recover` takes it too, and several nodes.
So the operator gives up every disk that could know of a move before any shard serves without it.

Folders that were given up and are put back all the same are a rollback of their whole shard, which no promise covers.

## Test

`forced::no_shard_is_forced_while_the_disks_that_know_of_its_moves_may_come_back` and `forced::shards_that_have_all_lost_their_disks_are_forced_together`.
Beside them, `an_old_disk_and_one_that_lags_do_not_pass_for_proof_that_no_slot_has_moved` and `nor_do_followers_whose_leader_is_silent` stage the failed attempts below.

## Cost

Lost shards can no longer be forced one after the other. The error says what to add to the command. One that is lost for good waits while the operator still looks for another's disks.

## Attempts that failed

The first fix took any majority of complete disks. A model testing recovery lost acknowledged writes with that in two ways. One of the two disks was an old copy. Or the absent leader alone had logged the flip, and its log won later.
So the other shard must now answer with all its disks, or with a majority that has recovered and has a block of its latest ballot.

That was too little as well. A model reviewing its tests paused the leader just after it had logged the flip, and cut off both followers, so that they kept its ballot. The forced shard acknowledged a write, and lost it when that leader woke, in two runs of two on real processes.
The leader must now be in that majority. So a forced start also waits for an election beside a missing node.

The shard could also have started and stayed closed until it heard the other. But only a note on its nodes would say so, and a node that is rebuilt meanwhile lacks that, and could lead.
