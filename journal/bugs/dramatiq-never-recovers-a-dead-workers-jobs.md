# Dramatiq never runs the jobs of a worker that has died

Status: fixed at level 3. Found by a model testing job frameworks. 0.2.0 has it too.

## How it showed

With Dramatiq 2.2.1, none of the five jobs of a killed worker ran again. They stay stored. From then on about one call in 1,000 failed, as it does once any of its processes has ended.

## Cause

Its script requeues those jobs, and then calls `KEYS`, which a script could not. The error undoes the script, so the next maintenance meets the same.

## Fix

A script may call `KEYS`. Its node has the leaders watch the pattern, walks over the keys, and runs the script again with a test of each name that it found. Once the transaction holds all its locks,
each leader checks that no other key has matched since the watch began. If it cannot tell, as after a failover or a move, it abandons the transaction, and the script searches again.

| Option | Why not |
| --- | --- |
| Answer from a client's `KEYS`, unchecked | Two scripts could each find no key, and both create one. |
| Lock the slots, and list them in the vote | Every replica would walk its store to repeat the vote, and a transaction in doubt would stop all writers. |
| Count each shard's creations of keys | Any new key would make the script stale, so it would never commit on a busy cluster. |
| Let a watch forget a key once that is deleted | A key that is renamed to a shard which has checked already would be missed on both. |

The first version answered a script that did nothing but call `KEYS` with an empty list: it had read no record, and so passed for confirmed.
A model testing it found three more faults, which are fixed. A run on a wrong guess started a search, whose error or refusal was final. A resend searched before it asked its token. And any write dropped 17 patterns with one prefix.
So are three later ones: [large values](scripts-keys-fails-for-large-values.md), [guessed lists](script-fails-for-a-search-that-it-never-makes.md) and [idle pops](pops-of-missing-keys-spoil-a-scripts-list.md).

## Cost

A script with `KEYS` takes a round for the watch, the walk, and a dated commit, and shares no transaction with its pipeline. For a minute afterwards, those leaders compare each written name with the watched patterns.

## Test

`listings.rs` in `crates/commands/tests/session` and in `testing/sim/tests/sim`, the mutants of `listings.toml`, and on real processes `scripts_that_list_keys_see_each_others_through_a_move_and_a_failover`.
