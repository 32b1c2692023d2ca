# A node on a folder from before a restore said "copying the log" for ever

Status: fixed.

## How it showed

The cluster went back to a cold copy. Later one node started on its folder from before that. It copied nothing and gave no reason, until its peers had trimmed their logs past its own. Then a snapshot overwrote it.

## Cause

A fetch got no answer if neither of its positions was in the peer's log, and nothing told the two histories apart.

## Fix

The first round of a recovery compares the last committed blocks. The node reports two histories, names its peers, and changes nothing. It raises no fence, so the shard is not disturbed. The message does not
say which folder to empty, for the node that waits may be the sound one. A fetch that a more recent log cannot satisfy is answered with `Lacks`.

## Test

`testing/sim/tests/sim/histories.rs`: `an_abandoned_folder_names_its_peers_and_leaves_the_shard_alone`. `crates/cli/tests/cluster/histories.rs`: `an_abandoned_folder_waits_and_repairs_no_table`.

## Cost

An operator must empty the folder. No snapshot does that in the end any more.

## Attempts that failed

None. Answering `TooFarBehind` was rejected: it overwrites what may be the only copy.

## Review

On real processes, `skein replace` of the waiting node, with and without `--now`, gave a successor with the shard's data. `skein unsafe-recover` beside it changed no data: the nodes went on
reporting two histories, and served once the folder was emptied.
