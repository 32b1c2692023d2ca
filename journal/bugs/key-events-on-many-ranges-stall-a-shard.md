# Key events on many ranges stall a shard

Status: open. A model testing 0.4.0 as users would found it. It is [eased](subscribers-stall-a-shard.md): the wait fell to 0.66 s on a very busy machine, without elections. The rest describes 0.4.0.

Once moves have cut the slots into many ranges, a subscriber to keyspace events slows all writes of a shard to a crawl.

The promise (docs/promises.md, 5): "One transaction delays requests for other keys by less than 250 ms and causes no election". The manual sets no limit on ranges or on subscribers to events, and says of a move that "clients need no change".

What happens: 500 small moves leave about 1,000 ranges (journal/many-ranges.md has an operator's 1,736). Each of the nine nodes has one client that subscribes to `__keyevent@0__:del`, as Spring's sessions do. On the idle cluster, one DEL of 10,000 keys then holds up a SET of another key for 2.6 to 4 s, others are refused, and there are three or four elections. With five ranges it takes some tens of milliseconds. With 4,363 ranges, pipelined DELs fell from 140,000 a second to 1,300.

The cause: `Listener::join` in crates/protocol/src/channels/listener.rs makes a leg, with a poll of its own, for each run of slots. `HeldPolls::answer` in polls.rs answers all of them in one turn of the leader's event loop. For each, `Backlog::answer` in backlog.rs goes through every new message, and works out its slot again (`Publication::slot`, 80% of the leader's samples). So a block costs messages x ranges x listening nodes, with no budget.

A fix, untried: one poll for all the ranges that a node wants of a shard. Or keep each block's messages sorted by slot, with the slot stored, and spread the answers over turns.

With CONTROL=1 the same number of slots moves in two pieces.

## Test

`testing/known-bugs/key-events-on-many-ranges-stall-a-shard.py` shows it. That depends on the machine's speed, so CI does not run it.
