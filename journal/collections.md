# Lists, sets and sorted sets

Status: current.

## The problem

A booking service could not page through a user's bookings or keep a waiting list. The new types had to meet the same terms as
[hashes](hashes.md): certification sees a shard only through `get(key)`, a plain `SET` or `DEL` must not read the old value, and no
command may hold a shard for longer than its [cost](cost-limits.md) says. Two things were new. Ranks: `ZRANK`, `ZRANGE` by index, `ZCOUNT`
and `LINDEX` must not count their way there. And commands such as `LMOVE`, whose write on one shard depends on a value on another.

## How the elements are stored

Only the last option was built.

| Option | Verdict |
| --- | --- |
| One record for each element, in the store's own order | The store already had a key space for this. But a rank would be a count of records, and every layer above the store (the leader's overlay, a part's own writes, a script's snapshot) would need range reads. A deleted collection would need a generation in each name |
| For lists, a counter at each end | Constant time for pushes and `LINDEX`, but `LINSERT` and `LREM` would renumber half of the list |
| A skip list with spans, as in Redis | One record for each element, and two dozen reads for a search |
| **A counted B+ tree in pages** | Chosen. It needs nothing but `get`, and a branch's counts give a rank in one descent |

A set is a hash table with empty values. A sorted set is a table from member to score, and a tree. All four types share one header,
and tree nodes use the slots that hashes already had for large fields. So compaction's rule for dead pages did not change, and `DEL` still
writes one record. `Op`, `Step`, `Record` and `Output` have the sizes that they had: 56, 112, 88 and 48 bytes.

The tree has one operation that changes it, which replaces a range of ranks. Inserting, removing a range and loading a whole collection are
all cases of it. A write copies its whole path because the counts change, so nodes are small (1.25 KiB). That also makes it free to keep each
separator an exact copy of its subtree's first item, which matters for long members: a separator can point to the member's overflow record,
and never outlives it.

**The cost is logarithmic, not constant,** wherever there is an order. In bytes of cost, with members of 15 bytes
(`one_element_is_cheap_in_a_large_collection`):

| | 10,000 elements | 10,000,000 |
| --- | --- | --- |
| `SISMEMBER`, `SADD`, `SPOP` | 1,430, 4,061, 3,167 | 1,383, 3,497, 3,637 |
| `ZSCORE` | 2,338 | 1,581 |
| `ZRANK`, `ZCOUNT`, `ZRANGE` of ten | 4,899, 6,365, 4,130 | 8,294, 11,717, 7,697 |
| `ZADD`, `ZINCRBY` | 12,372, 16,762 | 18,096, 31,838 |
| `LINDEX`, `RPUSH`, `LPOP` | 3,169, 6,809, 7,012 | 5,803, 13,453, 11,384 |
| `LTRIM` to ten, `DEL` | 5,027, 514 | 7,673, 514 |

So a write to a large sorted set counts as expensive (over 16 KiB), and waits behind cheap requests when a leader is busy.

What one client sees, in microseconds: medians of 300 on 3 × 3 nodes with no delay on the links and their data in memory, on a machine at a
load of 42. A `SET` took 420. The three types were on different shards, so compare only within a row.

| Elements | 10 | 10,000 | 1,000,000 |
| --- | --- | --- | --- |
| `SISMEMBER`, `SADD`, `SPOP` | 129, 311, 305 | 143, 324, 360 | 145, 333, 377 |
| `ZRANK`, `ZCOUNT`, `ZINCRBY` | 328, 430, 421 | 387, 641, 635 | 588, 734, 732 |
| `LINDEX`, `RPUSH`, `LPOP` | 406, 466, 504 | 453, 486, 521 | 494, 520, 547 |

With ten million elements on single replicas, and before the changes under "What the meter missed", `ZINCRBY` took 967 against 418 for ten,
`RPUSH` 716 against 381, and `SADD` 177 against 157.

**Trimming.** Removing a range reads it. I thought of putting whole subtrees on the free list unread, but their space would never come back.
Instead, if less than a third remains, the collection is built anew from that, and compaction drops the old pages. `LTRIM` of ten million to a
hundred took 1.8 ms. Removing half of a huge collection in one command is still too expensive.

## Random elements

Every replica must pop the same member, so the seed is in the step. I first meant to take it from the transaction's time, which is logged
anyway. But a script runs before that time is known, and would always be stale. The frontend now draws it. In a script it follows from the
script's clock, which stands still while pages are fetched, so a second run asks for the same pages.

A tree draws by rank. A hash table cannot. Taking the member after a random cursor would favour some members for ever, and taking one from a
random page would favour the pages that have been split. So it draws a page and an index, and draws again if no member is there. That reads
about four pages. A chi-squared test holds it.

## Commands over several keys

| Option | Verdict |
| --- | --- |
| Send values with the votes, so that one shard's write can use another's read | No conflicts. But the second shard's verdict (is the type right, is it too expensive) would depend on the first's, which adds a phase to the protocol |
| A guess in each step, as for [`MSETNX`](../crates/data/src/msetnx.rs) | Needs a kind of guess and a correction for each command |
| For reads, fetch every input and combine them in the reply | `SINTER` of ten members with ten million would read them all |
| **Run it as a script that is written in Rust** | Chosen. Shards learn nothing new, and tokens, blocks, Lua and the leader's reruns work as they did |

Such a *procedure* reads with expectations and writes without them. What it expects matters more than I thought:

- `LMOVE` must check its destination's type. Expecting the type would conflict whenever a work list becomes empty or stops being so. It reads an
  empty range instead, which is the same for any list and for no key.
- An intersection starts with its smallest input. Expecting the sizes would conflict with every write to the huge one, so they are only a hint.
- `RENAME` copies, because pages are named after their key. A level of indirection would make it constant on one shard, but every access would pay.

**The price is conflicts.** `LMOVE` from one list, with 1 ms links, on a machine at a load of over 150:

| | One client | 16 clients |
| --- | --- | --- |
| Both keys on one shard | 100 a second | 876, none refused |
| On two shards | 69 | **49**, and 5 refusals in 4 s |

**A value that is too large took 5 s to refuse.** A fetch that does not fit its shard's quota is repeated on that shard alone. If it did not fit
then either, the next attempt went to all shards again and brought less, and so on up to the limit of 64 MiB. Lua scripts had that flaw too. It now stays on the
one shard, and a sorted set is refused from its header.

## Prefetching

Hashes had code that named the pages which a step would read. For a tree that would be a second implementation of every operation. Now the
steps are run on the store, and their writes are thrown away. That doubles their work, off the event loop, and finds the pages of splits too, which
the old code missed. The store changes meanwhile, so such a run must survive records from different times. Each node is checked against its parent,
and a property test mixes versions at random.

## What the meter missed

A transaction pays for a page once. I charged for each element that a step passes or changes, and thought that was all. Then the fuzzer had an
election in a round with `ZRANDMEMBER` under a key of 800 bytes. Each use of a page builds its name, which contains the key, and looks that up. And each
insertion copied its nodes three times. Now each use is charged, with the key's length, and nodes change in place. Processor time for one
transaction at or under the cost limit, in single runs on a busy machine, where 10,000 `HSET`s took 24 ms:

| | Before | After |
| --- | --- | --- |
| Updates of scores, short key | 560 ms | 148 |
| The same under a key of 4 KiB | 1,023 | under 70 |
| `ZMSCORE` of 200,000 under that key | 756 | under 70 |
| `LREM` of 50,000 scattered elements | 476 | 100, and it is too expensive |
| The worst of 75 cases | 1,023 | 228, for `SPOP` of 50,000 |

Four minutes of `skein fuzz --only floods` on a machine at a load of about 50 had no crash and a peak of 1.1 GiB, both before and after. **Both runs failed on
time**: two elections and four waits over 250 ms before, and one election and eight such waits, of up to 676 ms, after. Five of those eight rounds
used no list, set or sorted set, so I cannot tell from them what the new commands add. A quiet machine has yet to show that.

## What is not solved

- Clients that move elements out of one key to another shard race each other.
- `RENAME`, `COPY` and the unions read at most 8 MiB.
- The heaviest transactions take about 6 ns for each byte of cost, where the throttle assumes 2.
- The store's key space for ordered elements, `Space::Element`, has no user.

## The main job

Before the collections and batches (a3edf01) and after (8d32d75), in turn at 100,000 a second on 8 × 3: 189, 174 and 170 µs for a booking against 172, 165 and 164, with a cross-shard p99 of 52, 48 and 42 ms against 71, 44 and 44. So no loss shows.
