# A backup lacks a removed shard's slots, and verifies

Status: fixed.

## How it shows

A founding shard had been removed, and no node answered just as a full backup began. The backup succeeded, `verify-backup` called it sound, pruning deleted its predecessor, and no restore worked. A model testing backups found it.

## Cause

`Copier::copy` copied the slots that one status listed, and a status without answers falls back on the founding map. Only a restore checked that a base has all slots. Verifying and pruning trusted checksums, and an incremental backup trusted names, so it also added to a damaged base.

## Fix

The status now only divides the work. `Replay::checked` runs the restore's own replay and batching, and the nodes' test of each fill. Verifying, pruning, adding to a chain and restoring all call it. A full backup does not read itself back. A restore also demands an owner for every slot of its target.

The tests are `slots_for_which_the_status_shows_no_owner_are_copied_too`, `a_backup_that_cannot_be_restored_neither_verifies_nor_displaces_a_good_one` and `no_backup_adds_to_one_that_cannot_be_restored`.

An incremental backup now reads its whole chain from the place. Checks decode every row, and need room for the changes in `$TMPDIR`. `--rate` counts a check's bytes before compression. None of this was measured.

The first version made a restarted `--follow` save nothing until its check had ended, which a model testing the fix showed. It now saves meanwhile: see `a_following_backup_that_is_restarted_saves_while_it_checks_the_earlier_ones`.

## Related suspicions

- **A mark may loop during an interrupted `remove-shard`.** Not reproduced. With that command killed once shard 0 was leaving, two backups succeeded.
- **Pruning fails on a full disk.** Its notes now have no bytes, and it succeeded on a full tmpfs. A file system that needs a block for a new folder may still refuse.
- **A shard whose disks are full cannot be backed up.** Not tried. By the code it logs no ticks, which would use up the room kept for deletions, and the backup ends with an error.
