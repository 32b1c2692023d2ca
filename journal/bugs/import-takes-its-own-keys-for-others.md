# After a reboot, an import takes its own keys for somebody else's

Status: fixed from level 5 on, as [keys keep their Unix deadlines](../outages.md). [Fields do not](field-outlives-its-deadline-after-a-power-cut.md). A model testing upgrades found it, and 0.2.0 has it too.

## How it shows

An import of 3,000 keys with deadlines was interrupted, and all machines of the shard rebooted, with an outage of 4 s. The same command then wrote nothing, since "another value or lifetime exists already" for the 300 keys that it had written. That happened in 3 of 3 runs, and not if only the processes restarted.

Nothing is lost. `--replace` finishes the import, but also overwrites keys that really differ. `--keep-existing` finishes it without reporting those as errors, unless a large collection with a deadline is half written.

## Cause

A shard's time stands still while all its machines are down, so each lifetime grows by the outage. The import compares `PEXPIRETIME` with the source's deadline, and allows 2 s.

## What would not have worked

A key did not keep the Unix time that it was given. So one that an outage had put off by 4 s read exactly like one that a client had put off by 4 s, which must be reported. These rules were considered, and none was built:

| Rule | Flaw |
| --- | --- |
| Accept any later deadline | It overlooks every renewed session and lease. |
| Accept a shift that all of a shard's keys share | A client can extend all keys alike, and one key always agrees with itself. An import that lives through an outage also leaves two shifts. |
| Subtract the shard's outages | Nothing says which of them came after the key was written, or on which shard it was then. |
| Compare with the marker of a large collection | Small keys have none, and each piece renews the marker's deadline. |
| Write a key with a known deadline beside each batch, in each of its slots | It would be sound, since both shift alike. But it takes up to one more key for each imported one, a record of which keys it vouches for, and a cleanup that can itself be interrupted. |

## Test

`an_import_can_be_run_again_after_an_outage`.
