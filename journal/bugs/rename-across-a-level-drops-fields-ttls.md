# A `RENAME` that meets an upgrade drops its fields' TTLs

Status: fixed. A model testing upgrades found it in 0.4.0, in two ways.

## How it showed

- A finalize stopped half way. A client of an active node gave a field a TTL, and a client of a node that was only bound renamed the hash.
- No fault at all: a `RENAME` began at level 3, `HEXPIRE` was acknowledged at level 4, and then the `RENAME` committed.

Both times the field stayed for good. `COPY` and `DUMP` had the same fault.

## Cause

They read a hash's fields with one function, and its deadlines with another, which did nothing below level 4. The commit expected only the same fields and values.

## Fix

`read_value` now returns a hash together with its deadlines, so no caller can leave them out. The data decides whether it looks for them, and not the node's level: a deadline proves that every node can read level 4.

A run at level 3 that finds no deadline must also fail if one arrives before its commit, and may use only operations that 0.3.0 knows. It expects the hash's size, as `MEMORY USAGE` gives it. Deadlines lie in a tree, which only such hashes have, and whose root counts in that size.

It costs two steps for each copied hash, and only at level 3.

## Options that lost

- **Expect the key's version.** That is exact for a key from before the transaction, but says nothing of one that the same script has just written.
- **Let each request carry its level, and have leaders return outdated ones.** It would cover commands that nobody has thought of. But refusing old requests is not enough: one that is proposed already can still be overtaken, while its timestamp may rise. So new requests must wait for every old one in doubt, as in `old_flushes.rs`, and one failed shard would then hold all others during a finalize. A successor must also learn from the log that its shard has risen. It was not built.

The rule in its place is in `CONTRIBUTING.md`: a level gates the making of a new thing, and never the reading of it.

## Test

`rising::a_node_at_any_level_copies_the_deadlines_of_fields_that_another_has_given` in `skein-commands` runs each command at every level, on a fresh store and on one from before the deadline.
