# A large saved answer makes a backup unrestorable

Status: fixed.

## How it shows

A block under a token read nearly 8 MiB. The next backup verified, and every restore of it ended in "413 Payload Too Large". A model testing backups found it.

## Cause

A fill ends with the row that takes it to 512 KiB. The route had the limit of a client's transaction, 8 MiB, which a token's row can pass by itself.

## Fix

`Rows::MAX_FILL_BYTES` follows from the size at which fills end and the most that a transaction may cost. The route's limit, the nodes' test of a fill and `verify-backup` all use it. Such backups of 0.2.0 need no repair, only new nodes.

`data_at_every_limit_comes_back_from_a_base_and_from_changes` takes the longest keys, tokens, names, values, elements and entries, and the largest and longest saved answers, through a full and an incremental backup. A request of a restore may now take 33 MiB of a node's memory, instead of 8.
