# `PUBLISH` counts no subscriber just after level 4 is activated

Status: fixed.

## How it showed

A model testing the upgrade from 0.3.0 saw `PUBLISH` count 0 of 2 subscribers, just after `finalize` had returned. They got the message.

## Cause

This was found by reading. At level 3 a node counts its own subscribers, and at level 4 it leaves that to the channel's leader. But nodes began to report only at level 4, and an idle one learnt of that level only in its next turn, up to half a second later.

## Fix

A node reports from the moment that it is bound to level 4, since it then talks only to nodes that can read reports. All are bound before any activates. A change of levels also gives the replica a turn at once.

## Test

`headcounts::they_count_at_the_first_node_that_activates_it`, in the simulator. The server's wake-up has no test.
