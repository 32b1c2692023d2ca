# A power cut just after a restore lost the writes since

Status: fixed.

## How it showed

Three nodes were stopped, and their folders were put back from a backup with `cp -a`. They started, and acknowledged a write. Then the power was cut, on ext4.
The first node then refused its folder, whose `identity` file was empty. The list of segments, the manifest and the tables had been copied in the same way, and without that list no frame of the log can be read.

Linux writes a copy out within about half a minute. A restore puts every replica in that state at once.

## Cause

A start synced the log's segments and the folders, because a killed process may have left those unsynced. It took every other file to be durable, since a node syncs those before it names them. `cp`, `tar` and `rsync` do not.

## Fix

A start also syncs the `identity` file, the list of segments, the manifest, every table, and the folder above its own if it can. It does so before it saves anything.

## Test

- `crates/storage/tests/data_dir.rs`: `a_backup_that_has_just_been_put_back_survives_a_power_cut`. It fails if any one of the new calls is left out.
- `crates/cli/tests/cluster/power_cuts.rs`: `a_power_cut_just_after_a_restore_loses_no_write`, on loop devices.

## Cost

Each start makes four more syncs, and one for each table. For 2,000 files with nothing to write that took 0.13 s on a virtual disk. The first start after a restore waits until the copy is on the disk.

## Attempts that failed

None. One `syncfs` would also wait for what other programs have written. Nothing in a file's metadata tells a copy from the original.

## Review

A model review found no fault.

- A start was traced on a plain copy, on hard links, with read-only tables, with a symbolic link for the folder or the store, and with a `restore` folder. It synced every file of the log and the store.
- It does not sync `reserve` or the notes. No commit depends on them, and a damaged note counts as missing. Nor does it sync `cluster.toml` or the certificates, without which a node does not start.
- A table is opened before it is synced, and a sync reads nothing. So a damaged table was still handed to repair, and a missing one still led to a rebuild. A sync that does fail stops the node, as any other does.
- The 11 mutants of `disk.toml` are caught, and `--storage --seeds 0..3000 --reach-all` passes.
