# A flush or a move during an outage makes a restore omit unrelated writes

Status: open. A model testing backups found it. It is a gap in [tails](../tails.md): 0.4.0 kept no write at all from an outage.

After one omitted transaction, a move or any database's `FLUSHDB` on that shard drops all its later writes. A move cost 627 of 1,649 unrelated ones. The restore reports that.

`Change::used` and `Change::written` name no keys for those, so they count as using and writing all. No fix was tried. They would have to name their slots or their database.

`testing/known-bugs/flush-in-an-outage-ends-a-shards-tail.py` is expected to fail.
