# Unused founders replaced a shard that an operator had forced to start

Status: fixed.

## How it showed

A model review started a new shard without its formatted folders, as when volumes are mounted after `skein format`. It ran `skein bootstrap --lost-shard`, which seems harmless with no data yet, and wrote a key.
Then the nodes restarted on the formatted folders. They founded the shard, and the key read as missing, at the default tolerance. At tolerance 0, `skein unsafe-recover` from one founder did the same.

## Cause

A shard that has served has used up a majority of its founders. A forced start uses up none, and the config still named them.

## Fix

Both commands take the shard's founders out of `cluster.toml`, and refuse until the nodes run with such a config. `unsafe-recover` skips that if its best log has a block, since the shard has then served.
Nodes of `skein up` read that very file, so they need no restart.

## Test

The two `unused_founders_do_not_replace_…` in `crates/cli/tests/cluster/founding.rs`. The rule is in the commands, which the simulator does not run, so it has no mutant.

## Cost

On real servers, `--lost-shard` takes two runs, and between them a copy of the config and a restart of the shard's empty nodes. A config without founders needs one run.

## Attempts that failed

None was built. A note on the new disks goes missing with them. Other shards are no witness, because there may be none. Refusing a shard that has never served is impossible, since empty disks cannot tell.
