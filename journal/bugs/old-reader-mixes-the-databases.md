# A reader of 0.3.0 took the writes of database 1 for those of database 0

Status: fixed, before any release had it. Found by a model that ran the real 0.3.0 through an upgrade.

## How it showed

The manual says to upgrade readers before `skein upgrade --finalize`. A `skein feed` of 0.3.0 that was left running showed `SELECT 1; SET seat one` as a write to `seat`, with no error. A following backup of 0.3.0 reads the same changes.

## Cause

A list of edits marked each change of database with an ordinary command named `select`. 0.3.0 decodes any command, and so took the edits behind it for those of its only database. Keys were safe, because 0.3.0 rejects their bytes. But plain sets and adds are stored only as edits.

## Fix

The mark is now an `EditOp::Flush` with the database's number for a key. 0.3.0 has no such operation, so it takes the frame for a damaged one, and never reads past it. Changes of database 0 keep their bytes.

A node could instead refuse readers that do not state their level. That needs a check in every request for changes or pieces, and would not guard a backup's files from an old `skein restore`. A new variant of `EditOp` would be plainer, but every program that reads the feed in Rust would have to match a case that it never gets.

The programs of 0.3.0 then did this, on a finalized cluster with a write to database 1:

| Program | Result |
|---|---|
| `feed` | It ends with status 1, and does not show the write. |
| `export`, `restore` | They panic. |
| `backup --follow` | It does not end. At each such write it reports a gap, blames `keep_changes`, and copies all data again. This release restored both databases correctly from that backup. |

## Test

`what_names_a_key_without_its_space_keeps_its_database` in `crates/format/tests/golden.rs` pins the mark's bytes, and fails without the fix. `databases` in the simulator decodes changes by the rules of 0.3.0, and catches the mutant `OldReaderMixesDatabases`.
No test in CI runs the real 0.3.0 against database 1. The table is from one run, and [a later check](../checking-the-cures.md#a-second-check-of-the-late-fixes) agreed on the feed and the backup.

## Cost

None. The mark is 9 bytes shorter.
