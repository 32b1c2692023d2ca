# One turn for the server and the simulator

Status: current.

## Problem

The server's event loop and the simulator each had their own copy of a turn: admit requests, let the replica work, decide when to wake. The copies had drifted.
The simulator told admission that no shard is ever saturated, and never expired a paused queue. So two rules of flow control ran only on real servers, and any new pacing could have done the same.

## Options

| Way | Verdict |
| --- | --- |
| A trait for the host, with callbacks for clocks, links and effects. | Not built. A simulated turn takes time, and its effects come at its end, so the shared function would have to be split there anyway. |
| The replica owns the queues. | Not built. Frontends fill them from other threads, and must be able to refuse while a turn runs. |
| A function from readings to a `TurnEnd`, which borrows the queues before and after the work. | Chosen. |

`Admission::take`, `expire` and `has_more` are now private to the protocol, as are the replica's saturation and batching delay. A host cannot write that policy again by accident.

Eighteen one-line methods of `Replica` became the variants of `Input`, which waits for the turn, and `Command`, which acts at once. The server's mail and the simulator's inputs carry those, and no longer repeat them.
Methods that return an answer stay, and so do the disk's reports, which both hosts already deliver through `skein_disk::Event`.

## Evidence

The digests of 1,000 plain, 1,000 lifetimes and 1,000 storage seeds, and of one seed in each of five load families, were equal before and after.

The guess was that the load seeds would change, now that queues pause. Those five did not. A new directed test sends 5,000 writes at once, and its mutant is `TurnIgnoresSaturation`.
Its first version, on 50 ms links to a shard that the delegate had not yet used, found all 5,000 taken up. Saturation counts only what is in flight or waits for the shard's window, so requests that wait for another reason are bounded by the quotas alone.

On the server, an overdue request is now judged by the clock at the start of the turn and not at its end. The change was not timed.

## What is still outside

The server alone decides when to lend the links to another thread, and how often to poll the store. Each host also sleeps for the batching delay in its own way. No directed test covers the expiry of a paused queue inside a turn.

## The tools

`config`, `monitoring` and `cluster` needed only ten plain types of the protocol, such as `Role` and `MoveOrder`. Those moved to `skein-format`, so an edit of the protocol no longer rebuilds these crates.
