# The Rust client said Refused of a transaction that committed

Status: fixed.

## How it showed

`commit_as` was dropped at a timeout and called again. The second call said `Refused`, and the first committed.

## Cause

Each call began with no doubt about its token.

## Fix

A token and its clones count the calls that have not ended in a refusal, and `Token::restore` starts at one. A call gives `Refused` only if it is the only one. Otherwise it goes on until it knows.

## Test

`crates/client/src/tests.rs`: `a_token_that_an_earlier_call_may_have_applied_is_never_called_refused`, and `a_token_that_has_only_been_refused_can_be_refused_again` for the other side.

## Cost

An allocation for each token. A restored token waits for a dead shard, and is not refused.

## Attempts that failed

None.

## Review

Read against concurrent calls with one token, a dropped call, a call after a commit, and `NOSCRIPT` after a lost copy. None gives `Refused` for a token that may have been applied. Two tokens that `Token::new` makes with one name know nothing of each other: a resend needs a clone, or `Token::restore`.
