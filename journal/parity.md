# Parity in each table

Status: current.

**Problem.** [Repair](repair.md) needs a peer with a sound copy from the right time. One flipped bit stopped a shard if [no such peer ran](bugs/last-live-copy-damaged.md),
and three could [stop it for good](bugs/overlapping-holes-after-crash.md). Every attempt to get more out of the peers added a rule about sequence numbers, and one lost data.

| Option | Verdict |
| --- | --- |
| Snapshots with holes, and horizons that stand still meanwhile | Not built again. The log for the absent replica would have to stay too, so the shard would stop later instead. |
| Replay a `DEL` without its record | Not built. It ends one case of many. |
| Try every bit against the block's checksum | Needs no room, but cannot mend a sector, which is what disks lose. |
| Reed-Solomon | Mends any few sectors of a stripe, but takes a dependency and more work for every table. Not measured. |
| **XOR of rows of 16 KiB in stripes of 1 MiB, and a checksum for each sector** | Chosen. |

A mended block is the very block that was written, and its old checksum proves that. So no horizon moves, no peer is asked, and no rule of recovery changes. The block serves from memory until the table is rewritten.

**It mends** any four pages in a row (one in a table under 16 KiB), wrong or unreadable, and scattered sectors unless two of one stripe lie a multiple of 16 KiB apart. For two at random in one stripe, that is one time in 32. The rest goes to the peers as before.

**It costs** 2.3% of a large table, and up to 16 KiB more for each table. A table under about 3 KiB still takes two pages. Flushes and compactions copy, hash and XOR each byte once more; that was not timed.

**It needs no level.** The parity lies between the two copies of the footer, whose offsets the manifest has always listed. So 0.2.0 reads, verifies and sends such a table like any other, and a table of 0.2.0 is one whose parity is empty.
Those get parity only when a compaction rewrites them.

At first the parity began with its first column. A model testing disks then lost four pages across the end of a small table's data, and with them the parity of the same columns. The first row is now rotated to continue the columns.

The parity is odd, or that of a small table would be a plain copy, which a search for a value would find twice.

## What it did to the tests

Nearly all tests of repair flipped one bit, and would have passed without asking a peer. They now flip the matching bit of the parity too (`parity_counterpart`), and assert what they did. So does random damage, in the simulators and in `skein-lab check`. The simulators add damage that the parity mends.

I first counted the parity in the store's size. With the 4 KiB tables of unit tests that doubled it, so it is left out like the footers. The reserve does count it.
