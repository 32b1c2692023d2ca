# Interrupted bootstraps initialized two folders of one node

Status: fixed.

## How it showed

On real processes, after a reading of the bootstrap.

1. A first bootstrap enrolls s0b, and is interrupted. s0b restarts on another folder, as when its volume is mounted late.
2. A second enrolls all nodes, initializes s0a and s0b, and is interrupted too. s0b restarts on its first folder.
3. A third initializes that folder with the same origin. s0c dies, and after a true confirmation s0a and s0b commit a write.
4. s0a dies, s0b restarts on its other folder, and s0c is back. After another true confirmation the write is gone. The same happened at a tolerance of 0.

One interruption was enough for a related case. The folders that it had enrolled lay under the mount points of a whole shard. When those volumes were missing later, an early copy of the operator's folder started the shard again, empty.

## Cause

An enrollment did not say which attempt had made it. An initialized disk is complete without a fill, so no peer had a record that made the other folder count as lost.

## Fix

Each attempt draws the origin that it will give to the shards, and every node saves that with its enrollment. A bootstrap that goes on from an earlier one initializes only folders whose origin some node has.
Any other folder is an empty disk, and is filled as usual. The shards of a new cluster now mostly share one origin. Nothing compares the origins of different shards.

## Test

`interrupted_bootstraps_do_not_initialize_two_folders_of_a_node` and `folders_that_an_abandoned_bootstrap_has_enrolled_do_not_replace_a_live_shard`, in `crates/cli/tests/cluster/bootstrap.rs`.
The simulator has no enrollment, so it cannot show this.

## Cost

A repeated first phase asks the peers and saves the note again. A shard beside such a folder needs a confirmation, as beside any empty disk. The note has one more word, and the status one more field.

## Attempts that failed

None was built. Recording the first recovery as a fill would not do, since a replica that is down then has no record.

The command makes the check, and the node does not. So a node that changes its folder between the two phases of one attempt is still initialized on an earlier attempt's folder.
Two folders under one origin then take yet another interrupted bootstrap, and a change back. That was not staged.
