# Key outlives its deadline after a power cut

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

After all machines of a shard reboot, it serves a key long after its EXPIREAT deadline, though every clock is right.

Promises: no command that starts after a key's end sees it (docs/commands.md, "Expiry"), and a restart may cost time, but never a right answer. The same page excepts reboots. The key's deadline is a Unix time, and the cluster itself says that this time has passed.

A login gets a deadline 6 s ahead, with EXAT. Its shard loses power for 12 s, while the other shard runs on. Afterwards GET returns the login, TIME is past the deadline, and EXPIRETIME names a later one that nobody has set. A key of the other shard with the same deadline is gone. A reboot is staged by starting the nodes without their seals, in a time namespace, so it needs `unshare` and the right to use that.

Cause: a Unix deadline is stored in the shard's own time, which resumes from its last logged value once no replica can bridge the outage by its machine's monotonic clock (crates/server/src/time_note.rs, crates/protocol/src/time/shard_clock.rs).

Fix, untried: take the gap from other shards' clocks, or from wall clocks on which all replicas agree. Or keep the Unix time of such a deadline.

CONTROL=1 only kills and restarts the processes, for as long.

## Test

`testing/known-bugs/key-outlives-its-deadline-after-a-power-cut.py` is expected to fail.
