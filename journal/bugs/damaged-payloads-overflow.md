# A damaged `RESTORE` payload with a right checksum might abort a node

Status: not reproduced. Suspected by a model testing clients.

## How it showed

It did not. An integer overflow aborts a node, and only changes of one byte had been tried.

## Cause

None was found.

## Fix

None.

## Test

A seeded mutator favours numbers near overflows. It found no panic in 500,000 RDB files, in 5 million payloads, or in 6,000 payloads sent to a node, whose accepted values were then used, dumped, exported and imported.
CI runs fewer seeds: the two tests named `no_damage_…` in `skein-rdb`, and `import::mutated` in the cluster tests. `SEEDS` sets their number.

## Cost

None.

## Attempts that failed

None.
