# A node that crashed during the first bootstrap could leave its shard with two origins

Status: fixed.

[Founders](../founders.md) have since replaced the bootstrap, and that page names the tests that now cover this.

## How it showed

`a_first_bootstrap_that_is_interrupted_at_any_step_can_be_finished` failed once, on a busy machine. s0a ended with another origin than s0b and s0c, and the shard waited for an operator. No data was lost.

## Cause

A node answered `/initialize` before it had saved the origin. The bootstrap passed that origin on to s0b, and s0a was killed with its save unfinished.
The next bootstrap found s0a enrolled and empty, and gave it a new origin. The others kept the first.

## Fix

The event loop holds the answer back until the origin is saved. That covers `bootstrap --lost-shard` too.

`/unsafe-recover` also answers before its save. That is harmless: no replica goes on until every one that is kept has answered under the new origin, and the command can be repeated.

## Test

`a_node_does_not_answer_with_an_origin_that_it_has_not_saved`, in `crates/cli/tests/cluster/bootstrap.rs`. It holds up the node's disk.

## Cost

A bootstrap waits for one more save on each node, one after the other.

## Attempts that failed

None.

## Review

The test fails without the fix. `stalls.rs` only makes a function public, so no test is weaker.

One more way to two origins was found on real processes, and fixed. If an interrupted bootstrap had passed over the first replica, as when its volume was not mounted, the next gave that a new origin.
A bootstrap now begins with any origin that an enrolled replica has. The test is `a_bootstrap_goes_on_with_an_origin_that_only_a_later_replica_has`. It costs nothing.

After `/unsafe-recover`, replicas can also go on without one that was kept, but only if the ordinary census holds. They would have done so without the command.

A model review checked that change. It also took the origin of an enrolled disk that was only about to copy a history, and so could declare empty disks complete under an origin that has commits.
That takes a majority of enrolled folders without a log after the shard has served, as after `--lost-shard` beside volumes that were not mounted. It was found by reading, and not staged.
Only a complete disk now passes on its origin (`a_disk_that_was_about_to_copy_passes_on_no_origin`, in `crates/cluster/src/origin.rs`).
`--lost-shard` itself always draws a new origin. An old marker reaches only enrolled nodes, and a node refuses another cluster's or node's folder.

A further model review found nothing wrong with that. The test fails without the filter. A status shows the saved origin, and a disk is saved as complete together with the origin that initializes it, so the filter hides no such disk.
