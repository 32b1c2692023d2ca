# A cancelled learner's key still counted as a node's

Status: fixed. The manual listed it, and a model reproduced it.

## How it showed

After `skein replace --cancel`, the learner's key still passed the handshake at any node's peer port, where it can ask for a snapshot and name successors.

## Cause

Nodes refuse a key whose generation is below that of its place. A learner's is above, and nothing told them that it had been cancelled.

## Fix

`--cancel` revokes the learner's identity in the folder's `revoked.txt`, and posts it to every server. Each closes that key's connections, and saves the revocation in its data folder.
The command names the servers that have not confirmed it, which are those that are down or run an older release. They need the file, as does a server that later loses its disk.

The file alone would have left the key alive until an operator had copied it to every server. Admitting only learners that the shard has committed a claim for would have shut out `replace --force`, which makes none.

## Test

`locked::peers::a_cancelled_learners_key_opens_nothing`.

## Cost

`--cancel` waits up to 10 s for a server that does not answer.
