# A part whose keys are slow to read passes for lost

Status: open. The simulator found it, with `--seed 9601862 --resize --storage` at 9d56d249.

## How it showed

Shard 1 committed no transaction with the other shards for 122 s, although its replicas were up and current. In the attempt that was traced, its part reached the leader's event loop 1.3 s after it was sent.
Shard 0 had asked about it after 1 s, and the leader had abandoned it as unknown. So it went with every attempt. Each was refused, and no answer was wrong.

With the usual timers it takes a part of 30 keys, on a disk that needs about 5 ms for each read and caches nothing. The same part commits if its transaction has no other shard.
A real node's next attempt should find the keys in the page cache, unless that has dropped them already. It was not staged on real processes.

## Cause

The prefetcher reads a part's keys one after another before the event loop hears of the part, and other messages overtake it. A leader that is asked about a part which it has never seen abandons it (`on_status_query`),
since its delegate may have died.

## Fix

None was built. These were considered:

- **Answering that the part is arriving,** as for a large message. The host would have to tell the replica of each part that it holds or drops. That answer also restarts the other shards' timers,
  so a read that hangs would keep their keys locked.
- **Passing a part on unread after a short wait.** The event loop [can fetch by itself](cold-overload-leaves-bookings-unanswered.md). But the part then keeps its locks during the fetch, which the prefetcher is there to avoid, and that cost was not measured.

## Test

`a_part_whose_keys_are_slow_to_read_commits_with_another_shard_too`, in `testing/sim/tests/sim/cold_stores.rs`, is expected to fail.
