# While one shard was down, a healthy one stopped giving lifetimes

Status: fixed. Found by a model checking the promises.

## How it showed

Some hundreds of blocks were in doubt, and their keys on the healthy shard were due. After about 200,000 further `SET … EX` of other keys there, all such writes were refused.

## Cause

Active expiry ends many keys in one transaction, which is abandoned if any is in doubt. It so seemed to be behind for ever, and writers were slowed down for that.

## Fix

Its search leaves out the keys that are in doubt or congested, as it does [those of arriving slots](arriving-lifetimes-refuse-the-targets-writes.md). A later search or any request ends them.

## Test

`due_keys_in_doubt_hold_up_neither_writers_nor_expiry` in `testing/sim/tests/sim/expiry.rs`, with the mutant `KeysInDoubtCountAsBacklog`.

## Cost

None.
