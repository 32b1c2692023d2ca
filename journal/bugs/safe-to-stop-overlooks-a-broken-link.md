# `/safe-to-stop` spared a leader whose followers could not reach each other

Status: fixed.

## How it showed

A model testing the operator's tools broke the link between two followers. The leader said that it was safe to stop, and the shard then had no leader. `skein restart` went by the same rule.

## Cause

The check counted the replicas that ack to the present leader. Followers send each other nothing, so none knew of the broken link.

## Fix

When asked for this check, each replica makes a handshake with each peer, and names those that fail. One of the remaining replicas must have links both ways with enough others for a majority. A node of an earlier release names none.

## Test

`health::a_leader_is_not_safe_to_stop_while_its_followers_cannot_reach_each_other`, and a unit test in `spare.rs`.

## Cost

Each look takes six handshakes in a shard of three, and up to 400 ms longer if a peer is silent.

## Attempts that failed

None.
