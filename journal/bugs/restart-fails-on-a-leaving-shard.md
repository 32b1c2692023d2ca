# `skein restart` failed while a shard was leaving

Status: fixed. A model testing the tools found it.

## How it showed

The command said that the shard had no replica to spare, and failed.

## Cause

The nodes of a leaving shard report that they are stopping. Once it is removed they end, and the command would have waited for them to come back.

## Fix

A shard that is leaving or removed, before or during the command, is left alone. That is reported, and is no failure.

## Test

`rolling::restarts::a_shard_that_is_leaving_is_left_alone`.

## Cost

Its nodes keep their old program, so finish the removal before you finalize an upgrade.
