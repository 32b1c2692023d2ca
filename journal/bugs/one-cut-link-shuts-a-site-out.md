# One cut link shuts a site out

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

After one link between two of three sites is cut, a replica refuses its own shard for as long as the cut lasts, though a third site reaches both.

Promise (docs/promises.md, 5): a shard serves while a majority of its replicas are up and in touch. Replicas b and c are such a majority, and a leader at c would reach all. The answers are only refusals, never wrong, and the other two sites are served. journal/leaders-that-know-sites.md has it.

One shard has replicas at sites a, b and c, and its leader at a. The link a-b is cut. A client at b, which cannot reach a either, keeps sending to its own site's node. No request is served in 30 s. The script notes what that node's /health says.

Cause: only other shards' nodes complain of a leader that they cannot reach (crates/protocol/src/group/leadership/complaints.rs), and no node relays.

Fix, untried: let a follower complain through a peer that it does reach.

CONTROL=1 cuts b-c, which the leader does not use.

## Test

`testing/known-bugs/one-cut-link-shuts-a-site-out.py` is expected to fail.
