# A dead spare's claim blocked its shard, and a cancelled one could still start

Status: fixed at level 3. The model that built the healer had listed both.

## How it showed

A healer claimed a place, its spare died, and the old server came back. If another server of the shard then died, neither the healer nor `skein replace` could replace it.
And a spare that had accepted could start after `skein replace --cancel` had closed the claim. It then shut out a sound server.

## Cause

A claim could never be withdrawn, because a spare that has accepted may start at any later time, and its first handshake retires the old server.

## Fix

The node that a spare becomes now stays hidden at its first start, until a peer has it as a member, or the leader has it in the open claim.

A model testing recovery broke the first version in two ways. A follower that had been paused vouched for a withdrawn claim, so now only a leader does, after a commit.
And the spare wrote itself into its host's `cluster.toml` as a member, from where the host's other nodes spread it. It is now listed there as a learner, which they ignore.

So a claim can be withdrawn. The healer does that if the old server is back, the spare has not answered for `--after`, and no other spare can see it through. `skein replace NODE --cancel` does it at once. Either revokes the key that was issued.

Having the nodes refuse the withdrawn successor was rejected. The next successor, or any wiped node, would not know of that.

## Test

In `healing::spares`: `a_dead_spares_claim_is_withdrawn_if_the_old_server_is_back` and `a_spare_that_has_accepted_takes_no_place_once_its_claim_is_cancelled`.

## Cost

A former spare with an empty disk needs an answer from one peer before it dials anybody.
A node that is paused between that answer and its first handshake, or whose spare accepted below level 3, can still take its place late. That can make the shard wait, and loses no commit.
