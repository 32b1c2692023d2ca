# A flush or a move during an outage makes a restore omit unrelated writes

Status: fixed. A model testing backups found it. It is a gap in [tails](../tails.md): 0.4.0 kept no write at all from an outage.

After one omitted transaction, a move or any database's `FLUSHDB` on that shard drops all its later writes. A move cost 627 of 1,649 unrelated ones. The restore reports that.

`Change::used` and `Change::written` named no keys for those, so they counted as using and writing all.

## Fix

- **A flush uses and writes its databases.** Hashes do not tell a key's database, so the note of reads ends with two bytes that name those, unless all are database 0.
- **A move that both shards have recorded is always kept.** It changes no key, and an omitted key has the same hash on its new shard. It waits only until the earlier transactions are decided, since it shifts their deadlines.
- A move that only its source has recorded costs that shard nothing but later flushes of the databases that it took.

If only the target has recorded a move, its later transactions are still omitted. They may have read rows that came from the silent source, whose writes the backup lacks, and hashes do not tell slots.

## Cost

Two more bytes in a change that has read a numbered database, while somebody reads changes.

## Test

`a_flush_matters_only_to_its_database`, `a_move_takes_only_the_omitted_keys_along` and a random model in `crates/backup/src/replay/sieve_tests.rs`. `backup::outages` has a flush on real processes.
