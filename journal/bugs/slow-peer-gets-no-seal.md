# A planned stop took its only peer for dead after 150 ms

Status: fixed. A model found it by reading the code, after `seals::with_a_zone_down_each_other_machine_is_stopped_and_rebooted_in_turn_under_load` had failed at a load of 400 on 32 cores.

## How it showed

With one replica dead, a node was stopped cleanly and its machine rebooted. It came back without its seal, so its shard waited for an operator. That run's logs do not show why, so the cause below is only its likeliest one.

## Cause

A process that stops asks its peers who could [keep its seal](../planned-reboots.md). It waited one election timeout for their offers. If none came, it took all for dead, and kept a seal that the reboot then erased.

## Fix

The short wait only decides whether a keeper is needed. While too few peers have answered for any start to succeed, the process goes on asking for the second after which a silent majority counts as lost. The short wait then counts from the offer that was enough.

The first version counted it from the question. A model testing that stalled both peers for 0.5 s, and the first to answer got the seal. A plain restart then needed that peer.

A peer that is silent for longer is still taken for dead, since a stop must end.

## Cost

A node without a willing peer stops 0.85 s later, as when a whole cluster is shut down.

## Test

`reboots::so_it_does_if_its_only_peer_stalls_just_then` and `nor_does_it_leave_if_all_peers_answer_late` in the simulator, each with a mutant.
