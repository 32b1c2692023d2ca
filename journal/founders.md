# The config names each shard's founders

Status: current.

**Problem.** [The resumable bootstrap](origins.md) inferred which folders may start a shard from those same folders. Four rounds of patches narrowed what could go wrong and added
two refusals. [One case could not be closed](bugs/two-bootstraps-that-have-both-begun.md): when every node is back on the folders of an earlier attempt, no witness of the live cluster remains.

## Options

The first five were run in a small exhaustive model, with three nodes, two folders each, two `init`s and one lost log.

| Option | Result |
| --- | --- |
| Format each folder with the cluster's id | Loses a write. Formatting under and on a mount point gives a node two complete disks of one origin. Emulated on 4ed77cb2 at tolerance 0, it lost one too. |
| Folder ids, listed only in the operator's folder | Loses a write. |
| Folder ids that stay in a note | Loses a write, since a folder founds again after its log is lost. |
| Folder ids, and a founder skips recovery | Loses a write if its node has filled another folder. |
| **Folder ids in every server's config, each used once** | Chosen. No loss in 172,809 states. |
| Order the bootstrap's attempts, like ballots | Not built. The order would again be kept in the folders that get swapped. |

`skein format` gives a folder a random id. `skein init` writes the ids into the config, with each shard's origin, which is a hash of the cluster's id, the shard and those ids.
So an origin determines one folder for each replica. A node that starts on its named folder gets a log that is complete under that origin, and then recovers like any other.
No command coordinates the start, so none can be interrupted or raced.

## Where the id is kept

The first plan was a field in the hard state, so that the id dies with the log. But every file of a log is labelled with its cluster, shard and node, and `format` runs before those are known.
The log would have needed relabelling, and the hard state a new disk format.

Instead the id dies *before* the log exists. It is all that a formatted folder's `identity` holds. The first start prepares the log in `incoming/`, and then renames the node's identity over the id.
That one rename is the commit point. A crash before it leaves the id and a log that is never used. After it nothing on the disk knows the id. The disk format stays 10.

A formatted folder that the config does not name loses its id too, and is an empty disk. One that is named for another node is refused and left alone, since that is a mistake in `--data`.
A successor never founds. That would be safe, but a learner must not start complete, and one rule covers both.

## The commands

The unit's data path holds the node's name, which only `init` knows. So `init --plan` prints the layout first, and the list of ids repeats each line of it. Ids in the hosts file were
rejected for that reason: with several nodes on a host, nobody could know which folders to format.

A wrong id is safe, but would show only at the start, as an empty disk. So an id ends in a checksum that catches any one wrong digit, and any swap of neighbours.

Each shard's hash leaves the other shards out. So a shard can be appended with founders of its own, also to a config that names none.

## What remains

- Installing another cluster's config *and* mounting its folders runs that cluster. No byte tells that from intent.
- A copy of a formatted folder is an old disk, and counts against `rollback_tolerance`. `init` refuses two nodes with one id, which catches a folder that was formatted in a machine image.
- After a forced recovery, folders on which a node had started before it are still "the real folders" if a majority of them turns up. [Unused founders are not](bugs/unused-founders-replace-a-forced-shard.md),
  unless [their former config returns too](bugs/former-config-revives-unused-founders.md) and no node on the forced shard's data answers.

## Cost

A deployment takes one more pass over its servers. On a busy machine, 180 formats in a row took 3.1 s, and their `init` 1.1 s. `skein up` served 60 × 3 after 3.2 s, against 10.3 s with the bootstrap. Each was timed once.

## Review

A model review staged its suspicions on real processes, and found three faults: [unused founders after a forced start](bugs/unused-founders-replace-a-forced-shard.md), which was a wrong answer, and
[two at a formatted folder's first start](bugs/formatted-folder-owner-and-stray-files.md).

It found none with eight kinds of partial deletion, a formatted copy laid over a used folder, late founders among five, or `replace` of a node that never founded. Deployments of the former version that had been
bootstrapped kept their data. Those that had not, or only in part, waited and said why. Each changed test is as strict as the one that it replaced.

## Tests

The simulator's clusters now start on formatted disks, with the real files in storage runs. Half of the empty disks that stand in for a missing volume or a wiped majority are formatted too.
[Five mutants](../testing/mutants/catalogue/founding.toml) plant the rejected options, an origin that ignores the ids, and a founding in two saves.

`crates/cli/tests/cluster/founding.rs` replaces `bootstrap.rs`. It runs the manual's commands on locked deployments, mostly at tolerance 0, where a wrong founder serves at once.

| Former tests, and their bug | Now |
| --- | --- |
| `an_early_copy_of_the_folder_…` (two), `the_marker_of_an_unfinished_bootstrap_…`: [an old marker](bugs/old-marker-bootstraps-empty-disks-again.md) | `folders_that_were_formatted_under_the_mount_points_are_empty_disks`, `a_cluster_that_has_served_needs_no_founders_in_its_config`, `origins::three_empty_disks_do_not_serve` |
| `a_lone_shard_whose_logs_are_all_in_quarantine_is_not_new` | `a_founder_whose_log_is_in_quarantine_or_deleted_does_not_found_again` |
| `a_first_bootstrap_that_is_interrupted_at_any_step_…`, `…_an_origin_that_only_a_later_replica_has`: [two origins after a crash](bugs/bootstrap-splits-a-shard-after-a-crash.md) | `a_founder_that_is_killed_at_any_save_still_founds_its_shard`, `a_format_that_is_killed_at_any_save_…` |
| `a_node_does_not_answer_with_an_origin_that_it_has_not_saved`: the same | The same name in `origins.rs`, for `--lost-shard` |
| The unit test `a_disk_that_was_about_to_copy_passes_on_no_origin`: the same | No origin is passed on. `origins::a_replica_that_is_copying_does_not_pass_on_its_origin` stays. |
| `interrupted_bootstraps_do_not_initialize_two_folders_of_a_node`, `a_folder_that_is_changed_between_the_two_phases_…`, `a_shard_is_initialized_on_the_folders_of_one_attempt`: [two folders of a node](bugs/bootstraps-initialize-two-folders.md) | `a_second_formatted_folder_of_a_node_makes_no_majority_with_an_unused_founder`, `a_late_founder_counts_as_lost_if_its_node_has_filled_another_folder` |
| `a_bootstrap_that_was_overtaken_…`, `a_resumed_bootstrap_does_not_give_another_origin_…`: the same | `an_edited_id_cannot_give_a_node_a_second_founder`, `a_folder_founds_only_the_first_cluster_that_uses_it` |
| `folders_that_an_abandoned_bootstrap_has_enrolled_…`, `an_abandoned_bootstrap_…` (three, one expected to fail): [two bootstraps](bugs/two-bootstraps-that-have-both-begun.md) | `an_earlier_attempt_does_not_replace_a_live_shard_even_if_all_volumes_are_missing` |
| `a_bootstrap_goes_on_although_…`, `a_bootstrap_goes_on_with_the_origin_of_…`, `…_repeated_at_once_…`, `simultaneous_bootstraps_…` (expected to fail): [several at once](bugs/simultaneous-bootstraps-cannot-be-resumed.md) | `formatting_twice_gives_one_id_and_erases_nothing`, `a_folder_founds_only_the_first_cluster_that_uses_it` |
| `a_bootstrap_that_is_interrupted_twice_…` (two, one expected to fail): [two interruptions](bugs/bootstrap-interrupted-twice-is-refused.md) | `a_deployment_serves_once_its_founders_run`, and the simulator's `power_cuts_at_any_time_do_not_keep_founders_from_founding` |
| `origins::a_deployment_serves_once_it_is_bootstrapped` | `a_deployment_serves_once_its_founders_run`, `whoever_follows_the_former_steps_is_told_what_to_do` |
