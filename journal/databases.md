# Numbered databases

Status: current.

The usual settings of Rails, Django and Celery select database 1 or 2, and Skein had only database 0. Job queues also work best on one shard, which took a `{tag}` in every key.
So databases 1 to 15 now exist, each in one slot.

## Where a key's database is written

Any string of up to 4 KiB is a legal key of database 0, and may lie in an old folder or backup.

| Option | Why not |
| --- | --- |
| A hidden prefix or tag in the name | An old key may begin with it. An upgrade and every restore would have to search for such keys, and each reply would have to strip it. |
| A random prefix for each cluster | Every feed, backup and restore would need to know it. |
| A prefix that makes the name longer than 4 KiB | It is safe, but costs 4 KiB a key. |
| **A field beside the name** | It touches every place that took a name for a key. |

I took the field. A key already had a space, such as data or tokens, written as one byte from 0 to 6. That byte is now `8 × database + space`, so database 0 has the same bytes as before, and an old
program rejects the others. Where a format has a name without a space, the database takes the top four bits of a number that never used them. The feed's edits get a `select`, as in Redis's append-only file, in a form that [old readers reject](bugs/old-reader-mixes-the-databases.md).

Names are never changed, so replies, errors, patterns and scripts needed no work. A command cannot forget the database, because the plan makes its keys. And `shard_of` no longer accepts a key's name, so the compiler
listed the places that routed by one.

## The slots

Database *n* lies in the middle of a sixteenth of the slots, which is chosen by reversing the four bits of *n*. So 1 has slot 8,704, and 2 has 4,608. On an even map of 2, 3, 4, 8 or 16 shards, the first that many databases
fall on different shards. In plain order, 1, 2 and 3 would have shared one of four.

## `FLUSHDB`

Caches call it often, and it must be atomic however large the database is.

| Option | Why not |
| --- | --- |
| Scan and delete | It is not atomic, and one transaction takes only 10,000 keys. |
| A generation in each record | Every read of database 0 would check it, and the space would come back late. |
| **Separate tables for each database** | A used database has a few more files. |

A flush now drops the tables of some databases, where it dropped all. `FLUSHALL` is 15 such steps and the old one.

The flush kept its lock on the whole shard, and still clears the row cache. A finer lock would have put a test into the main job's path. A flush also cancels a move of its database that is under way.

## Smaller choices

- **A token belongs to a database.** Otherwise a block in database 1 would need its token's shard too. So its block [cannot select another](bugs/token-in-a-block-that-selects.md).
- **A block's `SELECT` lasts only if the block commits,** since a failed block has no effects in Skein. So the commands behind it wait for its answer.
- **`ASYNC id DB n`** lets clients of several databases share a connection.
- **There is no `SWAPDB`.** It would move all data between two shards in one step.

## Testing

The simulator's twin databases use the same names as database 0, so any leak changes an answer. `like_redis` compares `SELECT`, `MOVE` and `COPY` with Redis.

Three things went wrong:

- After `add-shard`, a `FLUSHDB` ended every feed, which took the flush on the empty shard for the sign of a lost move. A model found that on real processes, and 3 of 400 seeds that resize show it too.
- The new field changed every key's hash, and a simulated job queue then took 4,188 delays in place of 3,086. A node remembers hot keys in 128 places by that hash, so the likely cause is that two now met.
  Database 0 has its old hashes again, but other names can be as unlucky.
- A model's review found that [a `FLUSHALL` during the upgrade could spare the new databases](bugs/flushall-across-finalize.md). That is fixed.
