# A script waits for a failed shard that only a guess led it to

Status: fixed.

## How it showed

A script would write to shard 2 only if a key on shard 1 were missing, and the key existed. As shard 2 failed, it got no answer and kept the key
locked. Later it was refused.

## Cause

A run that rested on a guess was sent, with its writes, to every shard that the guess led to, and that attempt's refusal was final.

## Fix

A run that has guessed goes to several shards only as a read of what it lacks, which holds no key while it waits (`Execution::reduce_to_fetch`). If
that is refused, the request goes on, and checks its guesses on one shard at a time, the first guess first. So only a shard that it needs can refuse
it.

## Test

`crates/commands/tests/session/guesses.rs`: `no_write_goes_to_a_shard_that_only_a_guess_has_led_to` and
`a_script_is_refused_only_for_a_shard_that_it_needs`. `guesses_on_all_shards_are_checked_in_one_round` guards the number of rounds.

## Cost

A script that writes to several shards takes one more round if its guesses were right, or if its leader could have corrected them. A script that does
need a failed shard may be refused only at its second try.

## Attempts that failed

None. Sending every such run to the shard of its first guess alone would take a round for each shard.

## Review

Read for a fetch that could commit, or a refusal that is retried for ever. None found. The transcript `scripts` once showed the first attempt of before this fix. That was in a checkout which was
moved onto this fix at about that time, and a test binary reads its transcripts when it runs. No clock decides that attempt, and 163 runs on a starved machine passed.
