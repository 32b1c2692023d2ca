# Idle blocked clients used up a leader's memory

Status: fixed. Found by a model testing the limits on clients.

## How it showed

1,400 clients each waited for 1,000 keys. The leader outgrew its bound on memory, stalled every second, and was deposed.

## Cause

No budget counted awaited keys, at their clients' node or at their leader. And a node renewed all its waits in one turn, in which the leader also looked at all that were new.

## Fix

- A blocked command's keys count as its client's memory, so the clients with the most are closed when that runs out.
- A leader keeps at most 256 MiB for the waiters of all nodes. It wakes any further one every second, to look for itself.
- A turn renews about 4,096 keys, and looks at 1,024.

A new leader is still told of a node's waits at once, and a leader still walks all its waiters every 3 s. The two budgets bound those.

## Test

The tests in `crates/protocol/src/delivery/waking.rs` and `waiters.rs`, and `the_keys_of_a_blocked_command_count_as_its_clients_memory` in `crates/commands/tests/session/fetching.rs`.

## Cost

The least budget for a node's clients holds about 500,000 awaited keys. Beyond about 115,000 distinct ones at a shard, further waiters are served up to a second late, and in no order.
