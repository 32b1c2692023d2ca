# The cluster that a restore makes serves as an empty one at first

Status: fixed.

## How it shows

A client kept trying the port of `skein restore --dir NEW`. It was told that saved keys were missing, and a resent token ran again. After a write the restore failed, since the cluster had data. A model's check of the promises found it.

## Cause

The command started the nodes, and only then closed the shards with a transaction.

## Fix

The new config has `awaits_restore` until the restore has ended, and with that a founding shard's leader serves nothing from its start.

A deployment's nodes start before `skein restore` runs, and cannot tell that one will follow. So `skein init --for-restore` sets the same, the manual's steps use it, the status warns until the restore has ended, and the restore clears it.
A restore into any other empty cluster still works, and says that it has been serving. Refusing would have undone nothing that its clients had seen.

The tests are `a_deployment_that_is_made_for_a_restore_refuses_its_clients_until_it_has_the_data`, `a_client_that_waits_for_a_restores_new_cluster_never_sees_it_empty`, and the simulator's `restores::a_cluster_that_awaits_its_restore_serves_nothing`.
