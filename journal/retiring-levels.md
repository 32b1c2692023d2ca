# Retiring levels 1 and 2

Status: current.

## Problem

Release 0.3.0 ran three levels, with 36 gates on level 3 in 29 files and more on level 2. Every new path had to imitate all three. Only the newest was simulated at scale, and two known bugs existed only below it.

## What may go, and what may not

A gate decides what a node *begins*. It can go. What an old node has *stored* must still mean the same, so every operation stays, even those that no command plans any more, such as `GroupsQuery::Figures`.
So does the code that reads a saved answer of level 1, and a frame of changes without receipts.

The worry was a transaction that is in doubt in an old log, since a new leader must repeat its vote. Three facts settle that:

- A vote depends only on the logged operations, and no gate was in the executor.
- The gates in the protocol read the node's active level, never the transaction's. Finalizing raised that under load, so 0.3.0 already finished old transactions by the new rules.
- A script carries its own level, but a leader takes a script to run again only from a request, never from the log.

The fixtures check it. Those of format 10, of 0.2.0, and of 0.3.0 at levels 1 and 2 were killed under load, and hold such transactions.

## How a folder gets to level 3

| Way | Verdict |
| --- | --- |
| Refuse it, and demand 0.3.0 first. | Simple, but a restored copy of an old folder, or an empty disk under an old config, would need the old program for ever. |
| A command that migrates each stopped folder. | One more step on every server, to change two lines of `identity`. |
| Raise it at every start. | One node that is upgraded too early would finalize a running 0.3.0 through its handshakes, or lock 0.2.0 out of its own folder. |
| Ask the peers, and then raise it. | Chosen. |

The node asks before it answers anybody, so nodes that start together do not take each other for old ones. If any peer is at level 3, the cluster is. If only lower ones answer, the node exits. If none does, it goes on.

The first plan was to ask with an ordinary ping. But that tells the peer of replacements, so a learner or a withdrawn spare would have announced itself. The question is a handshake with an empty list of them.

A paused or unreachable peer looks stopped. When it is back, 0.2.0 is turned away with advice, and 0.3.0 rises to level 3 in its first handshake. Only the way back to 0.2.0 is lost.

A seal's handovers are forgotten just before the folder is raised. 0.3.0 did that at every start below level 3, because 0.2.0 may have run in between.

The tools lost their gates too. In their place `skein restart` and every claim for a replacement refuse a cluster that is below level 3.

## What is weaker

The tests with a running old cluster need the real 0.3.0, since the stand-in cannot run below level 3. None in CI has a running 0.1.0 or 0.2.0.
