# A healer replaced one place again and again, whatever `--per-hour` said

Status: fixed.

## How it showed

A model testing the operator's tools killed each successor in turn. With a limit of 2, five spares were used up in a minute.

## Cause

The healer counted the recent servers in the present config, which no longer lists a successor that has been replaced.

## Fix

Each node remembers for an hour which successors its shard has had or claimed, and its status lists those that are gone. The healer counts them too, and keeps what it has been told.
So a count is lost only if the healer and all nodes that saw it restart.

## Test

`healing::successors_that_were_replaced_in_turn_count_against_the_rate_of_the_next_healer`.

## Cost

None to speak of.

## Attempts that failed

None was built. Keeping the times in the shard's log would have changed a stored format for the sake of a rate limit.
