# A spare or healer of 0.2.0 let a withdrawn spare shut out a sound server

Status: fixed. Found by a model testing the fixes to healing.

## How it showed

A cluster was upgraded and finalized, while its waiting spare or its healer ran on as 0.2.0. A server died, the spare accepted, the server came back, and the claim was withdrawn. The spare's node then started, and the sound server ended for good.

## Cause

Only a new spare that a new healer had assigned noted that its node must [have its claim confirmed](dead-spares-claim-blocks-its-shard.md).

## Fix

The node goes by `spare-PORT.id`, which every release writes, and learns from any peer whom to ask. It believes a peer that runs 0.2.0, since no healer's claim is withdrawn while one does.

Such a spare also lists itself as a member in its host's `cluster.toml`. So the host's other nodes tell their peers of a former spare only once they have been told of it, and it shows itself only to a node that tells of it.

## Test

`rolling::spares::a_withdrawn_spare_takes_no_place_though_it_has_listed_itself_as_a_member`, which CI also runs with the real 0.2.0 as the spare. The script that showed it held with the real 0.2.0 as the spare, and as the healer.

## Cost

Every former spare with an empty disk needs a peer's answer before it dials. A node that starts on the file which a withdrawn spare of 0.2.0 has written turns the old server away, until it gets the cluster's own `cluster.toml`.

## Attempts that failed

None was built. Refusing spares of 0.2.0 would have left an upgraded cluster without healing.
