# Counting the subscribers of all nodes

Status: current.

## The problem

`PUBLISH` and `PUBSUB` counted only their own node's subscribers, although the ordinary port claims to be one server. socket.io's adapter asks `PUBSUB NUMSUB` how many servers must answer.
With three servers on three nodes, `fetchSockets` found 1 of 3 clients, and gave no error.

A count must not make anybody wait for a silent node. It must cost a cluster without subscribers nothing, and a token must repeat it.

## Options

| Design | Verdict |
| --- | --- |
| Ask the listening nodes at each `PUBLISH` | [Built and undone](bugs/publish-counts-only-one-nodes-subscribers.md#the-attempt-that-failed). One paused node made a block take 500 ms |
| Every node keeps a copy of all subscriptions | Not built. It needs no change to commands or scripts. But `SUBSCRIBE` must then wait for every node, or else a `PUBLISH` after its reply can count 0. And 180 nodes hold 180 copies |
| Subscriptions are keys in the log | Not built. Failovers and moves would come free. But each costs a commit, a full disk refuses it, dead nodes need collecting, and backups and the feed need an exception |
| Nodes report to the channel's leader only | Not built. A successor counts 0 until all have found it, or waits for them |
| Nodes report to all replicas of the channel's shard | Chosen |

## How it works

- **Reports carry absolute counts and a checksum of the whole table.** A replica that disagrees asks for pages of 8 KiB, each of which replaces a range of names. So it keeps counting meanwhile,
  the node keeps nothing for any one replica, and a loss, a reordering and a restart of either side are one case.
- **The leader writes the count into the step** before its scheduler sees the request. The log then has it, so no replay, successor or token needs to know that counts exist. `PUBSUB` is a step of the same kind.
- **Counting has a budget.** A request gets 16 KiB of work on arrival, and is then set aside. Patterns are tried in order, and all that share a beginning which the channel lacks are skipped at once.
- **A script that uses a count guesses 0, and cannot commit that run.** If the channel's leader can run the script, it does, at no extra round. Otherwise the node fetches the counts by a read, [before the keys that the guess has led to](bugs/script-with-a-count-is-refused.md).

## What the first design got wrong

It was drawn up on paper, and these changed while it was being built. Each has a mutant, except for the last.

| On paper | Why not | Instead |
| --- | --- | --- |
| The count travels with the check that `SUBSCRIBE` already waits for | A pattern waits for every shard, so the first shard would count it while its messages were still dropped. Programs that poll `NUMSUB` and then publish would lose a message | First listen, then count, then reply. Messages wait behind the reply. That costs a round trip |
| `UNSUBSCRIBE` does not wait | A `PUBLISH` after its reply could still count it | It waits too, but not for a silent leader, and never over 0.5 s |
| A slot's counts go with its move | The source would have to relay tables that keep changing | The source tells the nodes, which report to both shards. It seals the slots once all have, or after 0.5 s |
| A restarted replica learns from the next checksum | It can lead sooner than that | Its restart gives the leader a new ballot, and at each new ballot the leader has all nodes report |
| A silent node is forgotten after 5 s | Clients of a killed node subscribe elsewhere, and would count twice for that long | 1.25 s once its connection has broken |
| Memory is as it comes | 180 nodes can fill one replica | Beyond 256 MiB, new subscriptions at that shard are refused |
| The session's own counting can go | A cluster at level 3 has no reports | `session/counting.rs` and the scripts' excerpts stay until level 3 no longer runs |

One mistake showed in the simulator. A node stopped waiting for a move's target as soon as it suspected that leader, as it does for a client. Over a link of 200 ms the slot then arrived before its counts.

A leader never lowers the count in a step. Nodes activate level 4 at different moments, and one at level 3 has counted its own subscribers and reported none.

## Figures

One run each of 0.3.0 and of a debug build, on a machine with a load average of 230. Links take 5 ms, the client's too, so the least of 60 times shows the number of delays. The client is at a node of another shard.

| | 0.3.0 | Now |
| --- | --- | --- |
| `PUBLISH` | 27.1 ms | 27.3 ms |
| A script that returns its `PUBLISH` | 32.5 ms | 33.4 ms |
| 10,000 pipelined `PUBLISH`es to names of 1 KB | 2.7 s | 1.9 s |
| `SUBSCRIBE` | 20.9 ms | 31.7 ms |
| `UNSUBSCRIBE` | 10.4 ms | 21.0 ms |
| `PUBSUB NUMSUB` | 10.3 ms | 31.7 ms |

In a rolling upgrade from 0.3.0, with a subscriber at each of six nodes, one client's counts went from 1 to 6 with nothing between. `fetchSockets` then found 3 of 3.

180 nodes then shared four cores of that machine, so only counts mean anything. Each node had 200 channels of its own over all 60 shards, and one common channel.
All 230 sampled `PUBLISH`es were right, and `PUBSUB CHANNELS` listed all 36,001 names. A follower got 370 messages a second about channels, which is two from each node, and a leader 850 with the polls.
Before the first subscriber and after the last, both got none.

## What is left

A count can be low for up to half a second if a replica takes the lead that has just lost reports, or has been cut off from the node for over 5 s. A node that is paused for longer than that is not counted, though its
subscribers get their messages afterwards. No delivery depends on a count.
