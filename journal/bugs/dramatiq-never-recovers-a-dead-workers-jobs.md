# Dramatiq never runs the jobs of a worker that has died

Status: open. Found by a model testing job frameworks. 0.2.0 has it too.

## How it showed

With Dramatiq 2.2.1, none of the five jobs of a killed worker ran again. They stay stored. From then on about one call in 1,000 failed, as it does once any of its processes has ended.

## Cause

Its script requeues those jobs, and then calls `KEYS`, which a script may not. The error undoes the script, so the next maintenance meets the same.

## Fix

None yet. A script would have to read the list of a slot's keys, and hold it until its commit.

## Test

`testing/known-bugs/dramatiq-never-recovers-a-dead-workers-jobs.py` makes that call, and is expected to fail.
