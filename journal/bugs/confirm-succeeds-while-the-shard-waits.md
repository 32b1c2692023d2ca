# `skein confirm-not-restored` succeeded although the shard still waited for it

Status: fixed.

## How it showed

After a power cut s0c is empty, and s0a is cut off from its peers. Only s0c is in touch with an intact disk, so only it takes the statement, which is of no use for an empty disk.
The command named the other two, said that the shard "does not serve yet", and exited with 0. The shard would never have served, even after the network had healed. A script would have gone on.

## Cause

A shard counted as confirmed once any of its nodes had taken the statement.

## Fix

The command fails for a shard that does not serve after its wait, if a node has not taken the statement or still asks for it. It succeeds as before if the shard serves without some node,
or has every statement and is only slow to catch up.

## Test

`crates/cli/tests/cluster/rollbacks.rs`: `a_confirmation_fails_if_the_shard_still_waits_for_nodes_that_have_not_taken_it`.

## Cost

The command also fails if the shard did not need the missing statement, and takes over ten seconds to catch up. Repeating it is safe.

## Attempts that failed

None.

## Review

A model review found nothing wrong. No script depends on the exit code. A test can newly fail only if a node refuses the statement for five seconds or still asks for it, and the shard also does not serve for ten more.

One test confirms a shard that cannot serve yet: `a_store_is_not_discarded_while_only_one_peer_has_a_better_one`. Both waiting nodes are in touch with a running peer there, so they take the statement within a round trip.
Neither can ask again in a later round, since only a confirmed disk or a running one is complete. The cluster tests that call the command passed on a machine with over twice as many busy threads as cores.

The command still exits with 0 if a node dies after all have taken the statement. It then says that the shard does not serve yet.
