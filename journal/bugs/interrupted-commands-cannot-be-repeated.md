# Some interrupted commands could not be repeated in a local cluster

Status: fixed. A model testing the operator's tools found it.

## How it showed

After a killed `add-shard`, `skein up` waited for nodes that the folder lacked, or failed for a missing key, and stopped all others. A repeated `replace` of a dead node waited for a successor that it never started. A repeated `restore --locked` refused its own keys, and an immediate repeat met nodes that were still being stopped.

## Cause

Each command had a step that its repeat did not expect to find half done.

## Fix

`add-shard` issues keys before the folder lists their nodes, and `up` waits only for the shards that the folder lists. `replace` starts a successor that does not run. A locked cluster may be made in a folder that has all its formatted data folders and no config. A repeat waits for the killed command's nodes to end.

A restore that is cut between writing `cluster.toml` and its own note is told that the folder is a cluster already. That folder has no data, and can be deleted. Writing the note first could leave it in a folder that later gets a real cluster.

## Test

`outdated_folders.rs` in the cluster tests.

## Cost

None.
