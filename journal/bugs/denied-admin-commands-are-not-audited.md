# Some denied admin commands were missing from the audit trail, or shown as allowed

Status: fixed. Found by a model testing users' rights. A test of all forms found the rest.

## How it showed

- A restricted admin's `FLUSHALL` got `NOPERM`, and left no line. Nor did any denied call in a script, or a question about another user by `ACL`.
- A denied `SLOWLOG RESET`, and some denied commands in a block, were logged as accepted.

## Cause

The auditor judged by a command's first error, from a list of three. A newer error was not on the list, and some errors come only with the command's turn. Of a script it saw only the steps, and a denied call makes none.

## Fix

`AdminCommand` says whether a user may send it, and the auditor asks that. A script's run collects its denied calls, which the session reports. A leader does not know the user's name, so it discards a run of its own that has such a call, and the client's node repeats it.

## Test

`audit.rs` in `skein-commands` sends each command as six users, alone, in blocks and from scripts. The trail must say "denied" exactly if the reply does.

## Cost

A script that makes a denied admin call never runs at a leader, so it is slower on a hot key. It leaves a line for each run.
