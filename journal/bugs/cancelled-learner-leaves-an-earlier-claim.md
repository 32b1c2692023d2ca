# Cancelling a learner left the old server closed to clients

Status: fixed. Found by a model testing interrupted commands. No release has it.

## How it showed

In a cluster on one machine, `skein replace s0b --now` was killed while it waited for the last answers. A plain `replace` then added a learner, and `--cancel` said "Cancelled". But s0b went on refusing connections, until a second `--cancel`.

## Cause

The killed command had left [a claim](replaced-server-loses-popped-elements.md) for a successor that the folder did not list. `--cancel` looked for such a claim only if there was no learner.

## Fix

It does so after it has cancelled a learner too.

## Test

`learners::the_claim_of_a_command_that_was_killed_can_be_cancelled`, with and without a later learner.

## Cost

One more query of the status in that case.

## Attempts that failed

None.
