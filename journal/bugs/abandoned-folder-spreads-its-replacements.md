# A folder from before a restore shuts out the servers that its history had replaced

Status: open.

## How it showed

A backup was taken, `s0a` was replaced, and the cluster went back to the backup with the `cluster.toml` of that time. Then `s0c` started on its folder from before the restore.
`s0a` stopped as a replaced server, and the shard with it. With that folder emptied, its peers still waited for the successor. No answer was wrong, and no folder was changed.

## Cause

Replacements spread whenever two nodes connect, before any comparison of histories, and are saved. They also spread with the epochs in every message,
but [no longer](abandoned-folder-stops-sound-nodes.md) to a replica whose committed log contradicts the folder's.

## Fix

None. But [the manual](../../docs/operations.md#a-folder-from-before-a-restore) has a way out that loses nothing: the operator gives the server a higher generation in `cluster.toml`, and it rejoins with its own folder.
`skein unsafe-recover` would lose the commits that only that server has.

## Test

`testing/known-bugs/abandoned-folder-spreads-its-replacements.py` is expected to fail. `an_abandoned_folder_raises_no_generation`, in `testing/sim/tests/sim/histories.rs`, covers the epochs.
`a_higher_generation_brings_back_a_server_that_an_abandoned_folder_has_shut_out`, in `crates/cli/tests/cluster/histories.rs`, takes the way out on real processes, with a commit that only that server has.

## Cost

None.

## Attempts that failed

A replica was made to take a higher generation only from the successor itself. That passed the test of the epochs, but failed 20 of 18,314 seeds. In 19 a replica or a request stayed stuck, and in one the checker of durability objected.
It would not have been enough either: nodes of other shards pass replacements on too, and they have no log of this shard to hold them against.

A replacement must hold even at a peer that lags, and such a peer cannot tell an abandoned folder from a recent one. A restore would have to raise every generation, which takes a command.

## Review

A second reader went through the manual's way out. Its condition, a replacement "after the copies were taken", also fitted one made after the restore, and the higher generation would then shut out the server
that has the later commits. It also told the operator to start the successor empty, if that was the node with the abandoned folder. Both are corrected.
