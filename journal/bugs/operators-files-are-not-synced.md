# A power cut took back what the tools had written

Status: fixed. A model testing power cuts found it.

## How it showed

After a cut, the files of `skein init` were empty, and a cancelled learner was listed again and could be promoted.

## Cause

The tools wrote files in several ways. Some synced nothing, some not the rename, and none a new folder's parent.

## Fix

`skein_trust::durably` now writes configs, keys, units, `nodes.txt` and the note of an unfinished restore, and makes their folders and those of backups.

## Test

`power_cuts::what_the_tools_have_reported_as_written_survives_a_power_cut`.

## Cost

A few syncs for each command.
