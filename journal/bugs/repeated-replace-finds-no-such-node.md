# A repeated `skein replace` said that there is no such node

Status: fixed.

## How it showed

The help says that the command can be repeated at any point. That failed once the folder had the successor, if the command had `--host` or `--port`, or if the old server was itself a
successor. An interrupted promotion of such a server could not be finished with the same command.

## Cause

The command looked for the successor only by a first server's name, and only without those options.

## Fix

`is_in_place_of` finds a successor by the name of any of its predecessors. The command says who has the place, and goes on. With `--host` or `--port` it has no server
to add, so it fails, and says what to do next.

## Test

`a_repeated_replacement_names_the_successor`, in the cluster tests' `learners.rs`, and a unit test in `crates/cluster/src/replacement.rs`.

## Cost

The folder keeps no former ids, so a successor's id with a mistyped suffix passes for one that has been replaced.

## Attempts that failed

Succeeding if the host is the successor's. Of several operators who add a server at once, only one may be told that it worked.

## Review

A successor keeps only the first 17 bytes of an id. With longer ids that begin alike, the command could take another node's successor for the one that it was asked about, finish that promotion,
and advise to disable the old server. Now a node that is still in the config matches only itself, and several matches are an error that names them
(`a_successor_is_not_taken_for_that_of_another_node_whose_id_begins_alike`, which fails without the first rule). This was found by reading, and not staged on real processes.
