# `skein remove-shard` dropped the only whole change log

Status: fixed.

## How it showed

`s1a` and `s0b` were down, and `s1c` had a new disk. Removing shard 1 succeeded, and a cursor from seconds before then got "no longer has all changes", although `s1b` had them all and two heirs were up.

## Cause

Each replica's log went to the heir in the same position, and any one pair counted as success.

## Fix

Only the nodes that answer are paired, and the log that begins earliest goes first. Copies are numbered by the time, so that those of a repeated command take precedence.

An heir that is short of room still drops the files, as it does its own. Readers get an error then.

## Test

`a_removed_shard_hands_over_its_only_whole_change_log_although_an_heir_is_down` in the cluster tests.
