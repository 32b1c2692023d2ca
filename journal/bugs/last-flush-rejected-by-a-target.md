# Could a `WATCH` miss a flush because a move's target rejected the news of it?

Status: not reproduced. Suspected by a model reading the mover.

A source tells an added shard of the last flush once, and goes on even if that is rejected.

## What was tried

`a_watch_notices_a_flush_whatever_befalls_the_first_move_to_its_keys_shard`, in `testing/sim/tests/sim/resizing.rs`, disturbs the first move to a new shard at each of 40 instants. It flushes, crashes the target's
leader, cuts the link, or starts a move from another source. The watch failed as it should in all 160 cases.

## Why it holds

A refusal, whose outcome is unknown, ends the attempt. A rejection has two causes. Either the target has ended the move, and then rejects the flip too. Or it has slots already, and was told with those.
