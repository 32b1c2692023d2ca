# A folder from before a restore shuts out the servers that its history had replaced

Status: fixed from level 3, but for the cases that look exactly like a real replacement. [`skein restore`](../backups.md#cold-copies) avoids it, since its new cluster refuses every earlier folder.

## How it showed

A backup was taken, `s0a` was replaced, and the cluster went back to the backup with the `cluster.toml` of that time. Then `s0c` started on its folder from before the restore.
`s0a` stopped as a replaced server, and the shard with it. With that folder emptied, its peers still waited for the successor. No answer was wrong, and no folder was changed.

## Cause

Replacements spread whenever two nodes connected, before any comparison of histories, and were saved. They also spread with the epochs in every message,
but [no longer](abandoned-folder-stops-sound-nodes.md) to a replica whose committed log contradicts the folder's.

## Fix

In part, and the case above is gone. Until its replica has recovered, a node tells nobody of a replacement that only its data folder knows of (`server/src/membership.rs`). On an abandoned folder it never recovers,
whichever shard it is of. Any other node then tells its shard. It still turns the old server away from the start, and what it has from `cluster.toml` or from another node it passes on at once.

**Why it is safe.** The list only decides whom to dial and whom to turn away. A replaced server is kept from voting by the generations in the epochs, and the simulator, which has no such list, lets it run on.

A replica that lags behind the restore [holds the folder's epochs back](abandoned-folder-stops-a-lagging-node.md#fix).

**What is left:** such a replica hears no sound peer, and may go on without one, as after a confirmation. Or the folder knows of no commit after the backup, and so recovers. Or a node starts with the abandoned `cluster.toml`, as the abandoned successor does.
Each looks exactly like a real replacement.

[The former manual](../backups.md#a-folder-from-before-a-restore) has a way out that loses nothing: the operator gives the server a higher generation in `cluster.toml`, and it rejoins with its own folder.
`skein unsafe-recover` would lose the commits that only that server has.

## Test

In the simulator, `nor_does_it_tell_such_a_replica_of_a_successor` covers the replica that lags. `an_abandoned_folder_raises_no_generation` covers the epochs.

In `crates/cli/tests/cluster/histories.rs`, `an_abandoned_folder_keeps_its_replacements_to_itself` fails without the fix, and `a_node_that_has_recovered_tells_of_the_replacements_in_its_folder` fails if a node does not tell its shard.
`a_higher_generation_brings_back_a_server_that_an_abandoned_folder_has_shut_out` takes the way out, with a commit that only that server has. It now needs the abandoned `cluster.toml` to shut that server out.

## Cost

An old server that reaches only recovering nodes, which lack the new `cluster.toml`, is turned away but does not exit yet. A node that has missed a replacement learns of it from them only once they have recovered,
and lets the old server connect until then. The successor still announces itself at every start.

## Attempts that failed

A replica was made to take a higher generation only from the successor itself. That passed the test of the epochs, but failed 20 of 18,314 seeds. In 19 a replica or a request stayed stuck, and in one the checker of durability objected.
It would not have been enough either: nodes of other shards pass replacements on too, and they have no log of this shard to hold them against.

A replacement must hold even at a peer that lags, and such a peer cannot tell an abandoned folder from a recent one. A restore would have to raise every generation, which takes a command.
Even that would not reach [a replica that has been down since the backup](abandoned-folder-stops-a-lagging-node.md#attempts-that-failed), unless it came with its `cluster.toml`.

## Review

A model review went through the manual's way out. Its condition, a replacement "after the copies were taken", also fitted one made after the restore, and the higher generation would then shut out the server
that has the later commits. It also told the operator to start the successor empty, if that was the node with the abandoned folder. Both are corrected. That was before the fix.

Another read the fix, and found no fault in the list. No vote or read depends on it. A successor names itself in every handshake, so no recovery waits for a withheld address. A node still turns the old server away, and one whose own folder
says that it was replaced still refuses to start. A change to the epochs that came with it had [a new bug](abandoned-folder-stops-a-lagging-node.md#review), and was undone.

The script that first showed this bug held five times of five. So did 27 scripts about twins, replacements and restores, once each. The restaged test of the way out keeps all its assertions.
The expected failure took a wrong read for the known wait too. It now expects only that there is no answer.
