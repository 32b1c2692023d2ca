# Sale of several trains collapses

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

A sale that commits thousands a second on one or two popular trains falls to a few hundred, with refusals, on four or more.

The promise (docs/scripts.md, Making it fast): if a script "lets a hot value choose a key on another shard", then "up to 256 scripts of one node share a turn, so thousands can commit a second". docs/promises.md, 5, allows refusals on hot keys, but here each train has fewer buyers than in the sale that is served without any.

What happens: 600 buyers, each with a connection to the same node, run the script of docs/modelling.md that draws a seat by INCR and names the ticket's key after it. No buyer pipelines, and the trains share no key. With the buyers on two trains, thousands commit a second and nobody is refused. With the same buyers on six trains, about 200 commit a second, and most replies are REFUSED. Four trains did the same, and three did not. Nothing fails, no node uses over a quarter of a core, and no seat is sold twice.

The cause: `Contention::turn` in crates/commands/src/script/contention.rs. Once a node's runs of one script have lost conflicts at more than `MAX_KEYS_WITH_LINES` (2) keys in the last second, a request gets no turn until its 16th conflict, and so joins no joint batch. That rule is meant for scripts whose lines would make each other stale. `HotKeys::keys_lost_at` counts by script only, so it also strikes trains that have nothing in common. Their buyers then race, one wins in each round trip, and the losses keep the rule in force. If each train's script ends in a different comment, the six trains sell 7,000 a second.

A fix, untried: apply the rule only if single requests have lost at several keys, or exempt the scripts that may join a batch.

With CONTROL=1 both sales have two trains.

## Test

`testing/known-bugs/sale-of-several-trains-collapses.py` is expected to fail.
