# Unused founders with their former config started beside a forced shard

Status: fixed while a replica of the forced shard answers. The rest is a limit of the promises.

## How it showed

A model review doubted [the earlier fix](unused-founders-replace-a-forced-shard.md), which only takes the founders out of the config. Staged on real processes, the doubt was right. A shard was started with
`skein bootstrap --lost-shard` and took a write. Then two of its nodes got back their first config and their unused formatted folders, as from a machine image. At tolerance 0 they founded the shard and served, beside the third, which had the write.
In the simulator a true `confirm-not-restored` did the same at the default.

## Cause

A peer of another origin counted as a lost disk, whatever it held.

## Fix

A history without any block does not begin while a peer answers with blocks of another. The status says that the folders are of different initializations. `skein unsafe-recover` still overrides that.

## What remains

If all nodes go back, the shard starts empty. They then have every byte that they had before their first start, and that start must serve. The same holds for a majority while the others are silent, at tolerance 0 or after a
confirmation. The forced shard's folders are not overwritten, and serve again when they are put back. The promises now count such a folder as an old copy, and the manual says to empty it.

The operator's folder does know better, for the forced start has taken the founders out of its config. So `skein status --dir` warns if a shard serves under the origin of founders that only its nodes' config still names.

## Test

In `crates/cli/tests/cluster/founding.rs`, `unused_founders_with_their_first_config_…` failed before the fix, and `if_all_go_back_…` shows the limit and the warning. The mutant is `FoundersStartBesideForcedShard`.

## Attempts that failed

None was built. Other shards are no witness: their configs need not change at a forced start, and there may be none.
