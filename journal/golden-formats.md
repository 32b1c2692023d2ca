# Pinning the formats

Status: current.

## The problem

Postcard writes no names, so the order of variants and fields is the format. A model review swapped `Op::Exists` with `Op::Delete`, and all 361
tests of the five core crates passed. A node built that way would replay a logged `EXISTS` as a deletion. The types also lay among the
protocol's logic, so the store imported the whole protocol for a few structs.

## The options

| Option | Why, or why not |
| --- | --- |
| Hand-written samples | The stored types have 272 variants and structs. Nothing fails if a new variant has no sample, and private types such as `Field` cannot be built in a test. |
| `serde-reflection` | Not tried. It traces a nested enum fully only if the test names it, and three stored ones are private. It keys types by bare name, and there are two `Entry`s and two `Search`es. It gives no bytes. |
| Explicit tags on variants | Postcard ignores discriminants, so every type would need a codec of its own. |
| **A deserializer that makes up its input** | Chosen. A test names the outermost types, and the sampler finds the rest. |

## The choice

`skein-format` has the types. `skein-golden` writes a file for each type, with a line for each variant: number, name, fields and the bytes
of a sample. Each sample must also survive the real encoder and decoder. The names matter, because two fields of one type can be swapped without changing any
made-up byte.

An inner enum is always sampled as its first variant, so a new variant changes one line of one file. An update can only append to the files of stored types.
Those were generated by running the sampler on the source of 4ed77cb2, and the 88 files of `data` and `format` were the same after the move. With the swap, the test now prints:

```text
tests/golden/stored/data.Op.txt:
- 3 Exists = 03
- 8 Delete = 08
+ 3 Delete = 03
+ 8 Exists = 08
```

It does so with `UPDATE_GOLDENFILES=1` too.

`Message` had 26 variants and now has ten, one for each handler. The rarer messages cost a byte more. Of 6,100 simulator seeds, 6,099 [ran exactly as before](multicast-crate.md#the-same-traces).
The other [did not replay even without the change](bugs/storage-seed-does-not-replay.md).

## What it does not pin

- A type that is stored inside a byte string, such as `Part` or `TxnTable`, must be named in the test. So must any new outermost type.
- `StepKey` has three ways to write one key, so its samples cannot round-trip. A hand-written test pins the choice. Another pins the layout of a record.
- Layouts without serde, such as sectors, table blocks and the names of pages, and what an operation does. The old data folders in `testing/upgrade` cover those.
