# Each database keeps its own garbage

Status: fixed. A model testing 0.4.0 as users would found it.

Overwritten values are never freed while each database has under about 60 MiB of them. So 15 MiB of data can take 700 MiB.

Promise: "The store takes up to 1.5 times its live data. Keep as much again free for snapshots and rebuilds, plus a reserve of about 300 MiB" (docs/deploying.md, Sizing). "Space comes back once a fifth of the store is garbage" (docs/operations.md, SkeinDiskFilling).

What happens: each of 15 databases has 1 MiB of values, which one client overwrites 48 times. The store then has about 700 MiB, of which 98% is garbage, and keeps that however long it is idle. That is twice what the manual allows for the whole disk. Hashes and other collections can hold as much again. The same writes in database 0 leave under 100 MiB.

Cause: `garbage::estimate` (storage/src/store/garbage.rs) grants its fixed 48 MiB (`Tolerance::ANY`) to each section. There were six of those, and since each database has its own tables there are 96.

## Fix

The databases share each space's allowance. A section that is smaller than a sixteenth of it takes only its size, and the larger ones divide the rest equally. A store with one database is compacted as before.

Shares in proportion to size were not built. A tiny section beside a large one would get nothing, and be sampled and rewritten after every flush.

## Cost

Several small databases that are overwritten are compacted up to 16 times as often, each for a sixteenth of the garbage.

## Test

`all_databases_share_one_allowance_of_garbage` in `crates/storage/src/store/tests/space.rs`.
