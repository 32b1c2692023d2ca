# `EXEC` tested its condition in the database that its block had selected

Status: fixed. Found by a model testing databases.

## How it showed

On database 0, `MULTI`, `SELECT 1`, `LPUSH jobs x`, `EXEC NX paused` pushed the job although `paused` existed. A `WATCH` in the same place guarded the key of database 0.

## Cause

A queued `SELECT` changed a public field of the plan, and the conditions were planned last.

## Fix

A plan's database is private, and stays the one in which its unit began. A block and a script keep their own selection, and lend it to one command at a time with `Plan::in_database`. So nothing that is added to a plan later can land in a selected database.

## Test

The last case of the transcript `select`.

## Cost

None.
