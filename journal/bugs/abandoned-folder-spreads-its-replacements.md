# A folder from before a restore shuts out the servers that its history had replaced

Status: open.

## How it showed

A backup was taken, `s0a` was replaced, and the cluster went back to the backup with the `cluster.toml` of that time. Then `s0c` started on its folder from before the restore.
`s0a` stopped as a replaced server, and the shard with it. With that folder emptied, its peers still waited for the successor. No answer was wrong, and no folder was changed.

## Cause

Replacements spread whenever two nodes connect, and with the epochs in every message. Both come before any comparison of histories, and both are saved.

## Fix

None yet. What is left to the operator is `skein unsafe-recover`, which loses the commits that only the replaced server has.

## Test

`testing/sim/tests/sim/histories.rs`: `an_abandoned_folder_replaces_no_server` is expected to fail. It shows the epochs, and not the list of servers that nodes exchange.

## Cost

None.

## Attempts that failed

A replica was made to take a higher generation only from the successor itself. That passed the test, but failed 20 of 18,314 seeds. In 19 a replica or a request stayed stuck, and in one the checker of durability objected.
It would not have been enough either: nodes of other shards pass replacements on too, and they have no log of this shard to hold them against.

A replacement must hold even at a peer that lags, and such a peer cannot tell an abandoned folder from a recent one. A restore would have to raise every generation, which takes a command.
