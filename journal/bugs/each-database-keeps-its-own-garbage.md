# Each database keeps its own garbage

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

Overwritten values are never freed while each database has under about 60 MiB of them. So 15 MiB of data can take 700 MiB.

Promise: "The store takes up to 1.5 times its live data. Keep as much again free for snapshots and rebuilds, plus a reserve of about 300 MiB" (docs/deploying.md, Sizing). "Space comes back once a fifth of the store is garbage" (docs/operations.md, SkeinDiskFilling).

What happens: each of 15 databases has 1 MiB of values, which one client overwrites 48 times. The store then has about 700 MiB, of which 98% is garbage, and keeps that however long it is idle. That is twice what the manual allows for the whole disk. Hashes and other collections can hold as much again. The same writes in database 0 leave under 100 MiB.

Cause: `garbage::estimate` (storage/src/store/garbage.rs) grants its fixed 48 MiB (`Tolerance::ANY`) to each section. There were six of those, and since each database has its own tables there are 96.

Suggested fix, untried: share the fixed allowance among the sections that are in use.

With CONTROL=1 all of the writes go to database 0.

## Test

`testing/known-bugs/each-database-keeps-its-own-garbage.py` is expected to fail.
