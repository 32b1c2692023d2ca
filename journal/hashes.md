# Hashes

Status: current.

## The problem

A field must be updated without rewriting its hash. But certifying sees a shard only through `get(key)`, everything that
a part reads must be covered by its claims, and a plain `SET`, which may replace a hash, must not read the old record.

## Options

Only the third was built.

1. **One record for the whole hash.** Every update costs the hash's size.
2. **One record for each field**, as most stores on a sorted engine have it. `HGETALL` is then a range read, through the
   leader's overlay and the store's rows in memory, and both are hash tables because that is what bookings need.
3. **Pages, by linear hashing.** The key's record holds three counts, and from those any field's page can be named. A hash
   of up to 1 KiB has no pages. Every write also writes the key's record, so the claim on the key covers the pages.

| Fields of 20 bytes | `HSET` of one | `HGET` |
| --- | --- | --- |
| 10 | 5.1 ms | 4.5 ms |
| 1,000 | 5.0 ms | 4.5 ms |
| 1,000,000 | 5.3 ms | 6.6 ms |

A `SET` took 5.0 ms, and the `DEL` of the largest hash 6.0 ms. These are medians of 200 (the `DEL` is one), on one shard
with 1 ms of delay on every link, on a shared and overloaded machine.

## Pages that are left behind

`DEL`, `SET` and expiry write only the key. I expected to need a generation in each page's name, so that a new hash would
not see an old one's pages. It would have had to be the final stamp, which a vote does not know yet. None is needed: a
page is always written by the split that brings it into use, so an old one is never read.

The store drops such pages as it merges: page *n* is dead if the last checkpoint has no hash of more than *n* pages under
its key. That takes nothing from the log or the leader. As with any deleted record, the space comes back only once enough
has been written to set off a merge.

Since then, large fields have moved out of the pages: see [what a transaction may cost](cost-limits.md).

## What is not solved

- Writers of one hash take turns, even on different fields.
- Pages are fetched from the disk before the event loop needs them, but not those of a split. That is up to one wait
  for every kilobyte by which a hash grows, on a store that is larger than memory.
- `HKEYS` reads the values too, and they count toward its limit. Otherwise its output would not bound its work.
