# Two bad pages cost the whole store

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

Under 8 KiB of bad sectors in a small table make a starting node give up its whole store. After a power cut its shard then stays down.

Promise: "A node mends flipped bits and up to 16 KiB of bad sectors in a row from the table's own parity. It repairs other damage from its peers, and serves other keys meanwhile." Quarantine is for a damaged log or manifest, or a missing file (docs/disasters.md, Damaged data and Quarantine).

What happens: a cluster has 2,000 keys in database 0, and one in database 1, whose table takes two pages. While a node is stopped, those two pages are zeroed. At its start the node quarantines its log and all its tables, and counts as a lost disk. Its peers are sound, and could have sent that one key. After a power cut the shard then waits for an operator, as this script shows. Such tables were rare, but each numbered database now gets up to five at every checkpoint.

Cause: both copies of a table's footer lie within 16 KiB of each other if the table is small (`footer::append` in storage/src/store/table/footer.rs). `footer::read_blocks` then fails with `Corrupt`, which `Manifest::load` passes on for the whole store. A running node treats the same damage as a hole, and repairs it from a peer. journal/parity.md knows that a small table survives only one bad page, but the manual does not say so.

Suggested fix, untried: open such a table as one that is damaged throughout. The manifest has its first and last key, which is all that a repair needs.

With CONTROL=1 the same number of bytes are zeroed in a large table.

## Test

`testing/known-bugs/two-bad-pages-cost-the-whole-store.py` is expected to fail.
