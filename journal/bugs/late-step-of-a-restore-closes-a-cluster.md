# An abandoned restore could close a cluster much later

Status: fixed. A model testing backups suspected it, and the simulator showed it. It has not been staged on real processes.

## How it showed

A restore's first step, which closes an empty cluster, was held up between two nodes. The command was given up, and clients began to write. When the step arrived, the cluster closed until somebody ran a restore again.

## Cause

Steps count as harmless when late, because a stage can be entered only once. But a cluster that is in use is still at the first stage.

## Fix

That step has the deadline of a write without a token. It is proposed within 2 s of reaching a node, or never.

## What was tried in vain

The first test passed without the fix. It had two shards, and held only the messages to their leaders.

## What is left

The 2 s begin when the node has read the request. A node that is paused before that must notice that the command has gone. A cluster from `skein init --for-restore` serves nobody before its restore, and is safe in any case.

## Test

`restores::the_late_first_step_of_an_abandoned_restore_closes_no_cluster` in the simulator.
