# A script that raised an error committed after two reroutings

Status: fixed. Found by a model testing the core.

## How it showed

Scripts that added to two keys and then raised an error ran while the keys' slots moved, one after the other. Hundreds of them changed both balances, and were answered with a null.
A script of only `REQUIRE`s on two shards lost its error with one move.

## Cause

The delegate sends a misrouted script back to its session, and joins and splits anything else. It guessed what a script was from its program or its expectations, and a run that
reads nothing may have neither. Joining sorts steps by position. A script's `Fail` and `ReadTime` have lower positions than its calls, and count only at the end of a part.

## Fix

A job remembers that it comes from a run of scripts, and no such job is joined.

## Test

`testing/sim/tests/sim/blocking.rs`: `a_script_that_fails_changes_nothing_however_often_it_is_rerouted`, with the mutant `BlindScriptIsJoined`.

`crates/data/tests/parts/joining.rs` looks for the same fault in all that is still joined. A block comes back exactly, with its token and flushes. A batch's tokens change places, which changes no answer or write.

## Cost

A script that reads nothing runs once more when it meets a move.
