# After two bootstraps have both begun, a third can start a live shard again

Status: fixed.

## How it showed

On real processes, in a review. Both cases need two attempts that have each initialized a folder of the first node, s0a.

**A live shard started again, empty.**

1. An attempt enrolls all nodes, initializes s0a, and is interrupted.
2. s0a and all of shard 1 restart on other folders, as when their volumes are mounted late. A second attempt starts the cluster, which serves.
3. Those nodes restart on their first folders. `skein bootstrap` runs from a copy of the operator's folder that still has the file `uninitialized`, and starts shard 1 with no data.

**A lost write.** Two attempts overlapped, and s0a and s1b changed folders three times. A resumed bootstrap went on with one attempt's folders, and took the other's origin from s1a.
Two folders of s1b then shared an origin, and a write was lost [as before](bootstraps-initialize-two-folders.md), after two true confirmations.

## Cause

A resumed bootstrap goes on with the folders of any attempt whose origin some node has. It cannot tell a second attempt's origin from one that a resumed bootstrap or a recovery has drawn.

At the root, which folders may start a shard was inferred from those same folders.

## Fix

[The config names each shard's founders](../founders.md), and the bootstrap is gone. An earlier attempt is another cluster. The folders that it has used are refused, and those that it has only formatted are empty disks.

## Test

`an_earlier_attempt_does_not_replace_a_live_shard_even_if_all_volumes_are_missing` and `a_second_formatted_folder_of_a_node_makes_no_majority_with_an_unused_founder`, in `crates/cli/tests/cluster/founding.rs`.
The mutant `AnyFormattedFolderFounds` brings the lost write back.

## Cost

A new deployment takes one more pass over its servers, to format their folders.

## Attempts that failed

The rest of this page describes the partial fix of 4ed77cb2.

An origin counts only in a shard where no replica has another. Both cases above are refused.

Nor is an attempt resumed while any node has a log whose origin the attempt is not known to have given. It has given its own, and those of the nodes that still say that it has enrolled them.
So one node with a log of the other attempt is enough to refuse, even if the whole first shard has changed folders.

What is left:

- **No node shows a log of the later attempt**, as when all volumes are missing. The nodes then look exactly as the first attempt left them, so no rule in the command can tell. The shards start empty, and their real folders are not overwritten.
- **The attempts overlapped, and the whole first shard has changed folders.** If the other attempt has no log in sight, or its origin is on a folder that this one has enrolled after it, that origin passes for one that a resumed bootstrap has drawn.
  Two folders of a node can then share it, and a write can be lost as above. This follows by reading, and was not staged.

The rule about logs was the attempt at the rest, and closes only a part of it. Refusing wherever any node has another origin was not built: it would refuse every bootstrap that is resumed twice, and even one that looks again before all nodes show their new origins.
To close the overlapping case, origins would have to name their attempt.

## Review

A model review found no fault in the rule that an origin counts only in a shard where no replica has another. At most one attempt has a majority of a shard's folders, so the rule can only turn a start into a refusal.
A first bootstrap gives one origin to all of the first shard, and a resumed one passes that on. So it refuses no ordinary, interrupted or repeated bootstrap.

Another model review found no ordinary or once-interrupted bootstrap that the rule about logs refuses. One command gives every shard the attempt's own origin, and the nodes to which a second gives another still name the attempt until they restart.
On real processes, the first command's requests were sent to 3 × 3 nodes directly, and stopped after 0 to 9 initializations, with and without a restart of all nodes. All 20 bootstraps were finished by one command and served, as did two ordinary ones.
