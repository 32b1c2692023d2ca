# An operation's properties come from one function

## The problem

`Op` has 36 variants, and about 60 tests chose among them with a list and a default. A new variant silently got every default. `FlushDatabase` was missing from one list, and [a script could stop most of a cluster](bugs/script-with-a-flush-stopped-nodes.md).

## The decision

`Op::traits()` is one `match` without a catch-all arm, and returns a struct with 20 properties. A new variant does not compile until it has chosen them. Tests for a single variant, which mostly take out its contents, stay where they are. A test of several variants with a default is what goes wrong, so `skein-imports` rejects that anywhere.

Putting the lists side by side showed two more omissions, both of `FieldExpiry`:

- A shard that is short of space took `PERSIST` and `EXPIRE`, but refused `HPERSIST` and `HEXPIRE`.
- The pages for `HTTL`, `HEXPIRE` and the like were not prefetched.

## Options

| Option | Verdict |
| --- | --- |
| Make each list exhaustive where it stands | A new variant would need 20 edits in four crates, and nobody would see its properties together. |
| A constant table, indexed by the variant | Half of the variants depend on their contents, as `Expiry` and `Collection` do. |
| Keep the traits in each step | Steps would grow, and some are edited in place. |
| One function that is always inlined | Chosen. A caller reads one field, and the compiler drops the rest. |

I first took the inlining for granted. The assembly showed that `Op::flushes` still called `CollectionOp::only_removes`, whose result it drops, because the compiler could not see that the call has no effect. A plain `#[inline]` on the helpers did not help. Once they are always inlined, it is a test of the variant alone.

Arms start from a few bases, such as `WRITE`, which may do anything to its key. Those give the cautious answer where one exists. Naming all 20 fields in each arm would have taken 700 lines.

## What must not change

`subject`, `writes` and `outputs_value` reach votes and encodings, so they are fixed for every operation that has been stored. Some of their values look odd for that reason: an expectation counts as outputting a value, and a step on a field's deadline as able to create its key.
