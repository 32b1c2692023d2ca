# A note that could not be read passed for a missing one

Status: fixed. Suspected by a model reading the code.

## How it showed

A node whose notes could not be read started, without checking its place in the config, and wrote them anew. By reading, it also forgot the moves that a forced shard must adopt, and the keys of cancelled learners.

## Cause

`DataDir::note` gave `None` for every error.

## Fix

Such an error now ends the start, and names the file, unless the node can do without that note.

## Test

`folders::a_note_that_cannot_be_read_does_not_pass_for_a_missing_one`.

## Cost

A note that stays unreadable keeps its node down until it is deleted. One with a wrong checksum still counts as missing.
