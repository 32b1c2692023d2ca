# A prune deletes the base of a backup that it cannot read just then

Status: fixed. A model testing operators' tools found it in 0.4.0.

A mock of S3 answered 503 for one run's head throughout a prune. That run was within `--keep`, and rested on a base from before it. The prune spared the run, deleted its base, and exited with 0.

`Plan::new` took what is needed only from the heads that it could read. It now fails, and deletes nothing, if it would delete a finished backup while it spares a run that it cannot read.

Sparing only the earlier runs would have let the prune go on. But runs are ordered by the clocks of the machines that made them, and an operator should hear of a backup that cannot be read. The cost is that a head which is damaged for good stops pruning until its run is older than `--keep`.

The test is `no_base_is_pruned_while_a_recent_run_that_may_need_it_cannot_be_read` in `skein-backup`.
