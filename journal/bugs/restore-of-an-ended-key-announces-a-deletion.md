# `RESTORE` with a passed deadline announces a deletion

Status: open. A model testing keyspace events found it. 0.4.0 has it too, and Valkey does not.

`RESTORE key 1 payload ABSTTL` of a missing key sends subscribers a `del`. It is a write and then an expiry, which deletes what was written, so by the code it also fails the key's watches.

No fix was tried. [`SET`'s](set-with-a-passed-deadline-failed-a-watch.md) does not carry over, since that is one step.

`testing/known-bugs/restore-of-an-ended-key-announces-a-deletion.py` is expected to fail.
