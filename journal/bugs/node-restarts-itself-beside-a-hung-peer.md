# A node restarted itself for a new store beside a peer that could not answer its recovery

Status: fixed.

## How it showed

By reading, and then in the test. A store is beyond repair while a peer's log hangs. The node restarts to replace it, and then waits for that peer or for an operator.

## Cause

`can_restart` only dialled its peers. That was enough while a peer whose log hangs answered a recovery from memory.

## Fix

It asks each peer whether it can save and whether it is recovering, and applies the census to the answers. An empty peer still counts, for it may need this node's answer.
Among five, one dead peer therefore does not hold up the new store, although the default tolerance is now 2.

## Test

`crates/cli/tests/cluster/stalls.rs`: `and_once_a_peer_whose_log_hangs_can_save_again` and `among_five_it_is_replaced_although_a_peer_is_dead`.

## Cost

The store is replaced only once that peer can save again. Peers have one more kind of connection.

## Attempts that failed

None. A peer whose log has hung for less than 3 s, or whose event loop is blocked, still counts. The restart then waits for it or for a confirmation, and loses nothing.

## Review

Only read. A peer of another origin also counts, so a node with a store beyond repair may restart beside it, and then needs a confirmation. Two of three disks are bad then, and nothing is lost.

The first test fails if a peer that cannot save counts. By the code, two nodes of five beside a dead peer can both decide to restart at once, and then need a confirmation. Nothing is lost by that.
