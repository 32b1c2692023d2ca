# A spare that could not become a node waited as if it were ready

Status: fixed.

## How it showed

In a model review, `skein spare` began to wait although its `--dir` was a file, or an option after `--` was misspelt.

## Cause

Both were first used once a server had died, and its shard had claimed the spare.

## Fix

A spare checks them when it starts.

## Test

`crates/cli/tests/cluster/healing/spares.rs`: `a_spare_that_could_not_become_a_node_says_so_before_it_is_needed`.
