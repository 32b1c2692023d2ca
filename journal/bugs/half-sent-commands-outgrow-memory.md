# Clients' buffers take up to 16 times what the memory budget counts

Status: fixed.

## How it showed

8,000 connections each sent a command of 480 kB and the start of another. The node counted 250 MiB, and held about 3 GiB for good. It now peaks at about 350 MiB.

## Cause

The budget counted a buffer's length, and a buffer shrank only when it was a sixteenth full.

## Fix

The budget also counts the spare room beyond 16 KiB of the input and output buffers, and that of the list of words, the text of an inline command and the socket's backlog. Buffers shrink at a quarter full.

## Test

`crates/server/src/frontend/clients/tests.rs`: `the_room_in_a_clients_buffers_counts_against_the_budget`.

## Cost

More copying for connections with large commands. Clients with large buffers reach the budget sooner.

## Attempts that failed

None.

## Review

The charge for spare room, the shrinking, and the freeing of an inline command's text were each taken out alone, and the test failed. No test covered the socket's output buffer; `replies_that_have_been_sent_count_for_as_long_as_their_buffer_is_kept` now does.
