# A half-closed client gets no reply to a blocking pop

Status: fixed. Found by a model testing the fixes to blocking commands. 0.2.0 does not have it.

## How it showed

`echo BLPOP q 1 | nc -N` got no byte, although the list had elements. Nothing was taken, but the client cannot know that.

## Cause

[A client that has closed takes nothing](closed-waiter-takes-a-later-job.md), and a half close looks the same. The node drops the command as it would a waiting one.

## Fix

A command that has not blocked gets `REFUSED`, and those behind it are answered.

It cannot be given the element. A closed socket and a half-closed one send the same FIN, and the node cannot tell whether the element was pushed before that. Only a reply would draw a reset, and the element is lost by then.

## Test

`a_client_that_half_closes_behind_a_pop_is_told_that_it_has_taken_nothing` in `crates/frontend/src/clients/tests.rs`.
