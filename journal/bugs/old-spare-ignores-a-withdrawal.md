# A spare or healer of 0.2.0 lets a withdrawn spare shut out a sound server

Status: open. Found by a model testing the fixes to healing.

## How it showed

A cluster was upgraded and finalized, while its waiting spare or its healer ran on as 0.2.0. A server died, the spare accepted, the server came back, and the claim was withdrawn. The spare's node then started, and the sound server ended for good.

## Cause

Only a new spare that a new healer has assigned notes that its node must [have its claim confirmed](dead-spares-claim-blocks-its-shard.md). The nodes' level says nothing of those two processes.

## Fix

None yet. The steps of an upgrade have both restarted. A claim would have to record that its spare knows of withdrawals.

## Test

`testing/known-bugs/old-spare-ignores-a-withdrawal.py` is expected to fail. It needs the previous release.
