# A slow script without a token is always refused

Status: fixed. The two seconds remain, as a documented limit.

## How it showed

On an idle cluster with 15 ms on each link, a script followed 150 links between two shards and then wrote a key. It got `REFUSED` after 4.9 s. At 499dc03 it committed in that time.
It is well within [the limits](../../docs/scripts.md#limits) of 1,024 rounds and 2 s of CPU time. Nothing is applied, but sending it again does not help. With a `ONCE` token it commits.

- `ASYNC` scripts of one connection take turns for their slow runs, and that wait counts. Of 200 that took 50 ms each, 165 were refused. At 499dc03 none was.
- Pipelined scripts that are too slow together are sent again one by one, and the first is refused. Before that refusal was added, 128 took 23 s instead of 6 to 8.
- By reading, it also holds for the commands that run like scripts, such as `SUNIONSTORE`.

## Cause

[The fix for a lost close](lost-close-lets-a-write-land-late.md#fix). A script has no reply to probe its client with, and a live client is as silent as one that has given up. So the write gets about two seconds from the script's first run.

## Fix

The limit stays, because without it such a script overwrites later writes. But the script now gets an `ERR` that names `ONCE`, so no client sends it for ever.
It still gets `REFUSED` [unless its own fetches and CPU time need the 2 s](faults-give-a-script-a-permanent-error.md). Scripts in a pipeline or in `ASYNC` units are [renewed](../stamps.md) by the replies of those before them.

One case was fixed earlier. A script that wrote and then ran away got `REFUSED` instead of its error if it took two seconds, as on a node that is short of CPU. So a client would have sent it for ever.
A run that ends in an error writes nothing, and is now exempt, unless a leader may run it again or it has [held up](lost-close-lets-a-write-land-late.md#fix) a pipeline.

## Test

- `a_slow_script_gets_an_error_without_a_token_and_commits_with_one` in `crates/cli/tests/cluster/late_writes.rs`, and `a_script_that_is_late_by_its_own_rounds_or_work_is_not_told_to_come_again` in `crates/commands/tests/session/stamps.rs`.
- `a_late_script_gets_its_error_unless_a_leader_could_still_make_it_write` in `crates/frontend/src/clients/tests.rs` fails without the exemption.

## Cost

None.

## Attempts that failed

On paper only. A TCP keepalive is acknowledged by a closed socket too. An early first byte of the reply would be a probe, but it tells the reply's type, which is not known until the commit.

## Review

A model review [attacked the exemption](lost-close-lets-a-write-land-late.md#review). With debug builds the expected-failure test showed the bug in all of 28 runs, 12 of them on one core shared with 4 or 16 busy loops.
Its injected delay alone is nearly twice the time limit, so a faster machine cannot make it pass.
