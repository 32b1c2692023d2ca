# Interrupted bootstraps initialized two folders of one node

Status: fixed.

[Founders](../founders.md) have since replaced the bootstrap, and that page names the tests that now cover this.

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
Any other folder is an empty disk, and is filled as usual. The shards of a new cluster now mostly share one origin.

## Test

`interrupted_bootstraps_do_not_initialize_two_folders_of_a_node` and `folders_that_an_abandoned_bootstrap_has_enrolled_do_not_replace_a_live_shard`, in `crates/cli/tests/cluster/bootstrap.rs`.
The simulator has no enrollment, so it cannot show this.

## Cost

A repeated first phase asks the peers and saves the note again. A shard beside such a folder needs a confirmation, as beside any empty disk. The note has one more word, and the status one more field.

## Attempts that failed

None was built. Recording the first recovery as a fill would not do, since a replica that is down then has no record.

## Review

A model review found three gaps, and closed them. Each test fails without its repair.

- **Only the command made the check.** A node that changed its folder between the two phases was initialized on an earlier attempt's folder. After one more interruption and a change back,
  an acknowledged write was lost on real processes. The second phase now names its attempt, and a node refuses unless that has enrolled this folder. The command then looks at all nodes again.
  A process remembers every attempt that it has enrolled for, so that two at once do not shut each other out. The tests are `a_folder_that_is_changed_between_the_two_phases_is_not_initialized`
  and, for what must still work, `a_bootstrap_goes_on_although_another_has_enrolled_some_nodes_after_it`.
- **Two attempts can both have begun**, on different folders of one node. The folders of both then counted in every other shard. A shard now starts only on those of one attempt
  (`a_shard_is_initialized_on_the_folders_of_one_attempt`).
- **The quarantine told another shard's files by their origin.** If they were moved in by hand while a rebuild was due, they could now be deleted. It compares the shard too
  (`a_copy_of_another_shard_that_was_moved_in_by_hand_is_kept`, in `crates/disk/src/quarantine.rs`). Labels, notes, snapshots, repairs and transaction ids already name the shard.

A review of those repairs found three more gaps, and closed them. Each test fails without its repair.

- **An attempt that was overtaken between its phases gave the other's origin to its own folders.** With a change of folders, two of one node could share an origin again.
  It now goes on only with the other's folders, in all shards (`a_bootstrap_that_was_overtaken_does_not_give_the_other_origin_to_its_own_folders`). The test shows the origin being given. The loss itself was not staged.
- **One command that was killed and repeated at once was refused for good**, in 4 of 26 starts with ten shards. It saw no origin yet, enrolled distant shards anew, and was then turned away by the first node.
  That node now answers with its origin, and none of 54 starts failed (`a_bootstrap_that_is_repeated_at_once_finishes_the_interrupted_one`).
- **A resumed bootstrap gave a shard two origins** if another attempt had been the last to enroll its one initialized replica (`a_bootstrap_goes_on_with_the_origin_of_a_replica_that_another_has_enrolled`).

It found nothing wrong with the quarantine, by reading. `skein up` started 60 shards of 3 replicas. One cost remains: [simultaneous bootstraps cannot always be resumed](simultaneous-bootstraps-cannot-be-resumed.md).

Another model review found no fault in those three repairs. But [two attempts that have both begun](two-bootstraps-that-have-both-begun.md) could still lose a write, or start a live shard again. That is fixed only in part.
