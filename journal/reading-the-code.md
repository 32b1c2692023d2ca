# Model reviews of the code

Status: a record of a model's review.

**Problem.** Work on speed and on faults leaves things where they were needed at the time. So the code was read through once, along the
path of one booking, by a model that had not written it, with a map of which file imports which.

## What was found

Imports between crates pointed down, as intended. Within crates there were eight circles of files.

| Found | Done |
| --- | --- |
| A config and credentials were passed side by side to half a dozen functions, and two crates each had an enum for "here or elsewhere". | One handle, `RemoteCluster`, and one `Target`. |
| A node's three ports were laid out in three places. | One. |
| `skein status` told a silent node from a refusing one by how an error message began. | A typed reason. |
| Who may send a command was decided by matching names, away from the table of commands. | It is part of the command's row. |
| The struct that a node's threads share had about twenty fields, and also worked out the replica's settings and answered `INFO`. | What is only for operators has a struct of its own, and the other two jobs have files. |
| A node's position had two types with the same two fields. | One. |
| The benchmark had a dozen files side by side, in two circles. | A folder for each step of a run. |
| "Flush" meant both `FLUSHALL` and writing rows to disk, within one file of the store. "Parts" meant both those of a transaction and those of a replica, on the same lines of the leader. | Renamed. |
| The design's one diagram did not draw: a semicolon ends a statement in Mermaid. | Mended, and drawn in a browser this time. |

Two of the eight circles remained. In the server, the shared struct holds the mailboxes of threads that hold it in turn. Breaking that means handing each
thread its own list of handles, which is longer and says no more. In the simulator, the world shows everything to the checkers, and some
checkers look into the world.

## Written without a library, and kept

The `skein` binary was built from 163 crates. Each candidate was added with its default features off, and the new crates counted.

| Ours | Candidate | More crates | Why ours stays |
| --- | --- | ---: | --- |
| Requests to the nodes' HTTP ports: 100 lines over `hyper` | `reqwest` | 31 | Most of those lines are the one deadline for a thousand nodes, and our own TLS, which would be needed anyway. |
| A blocking RESP connection for tools and tests: 160 lines | `redis` | 31 | Tests must send any bytes at all, and see exactly what came back. Nor should the fault check share a parser with the server or the client that it judges. |

Neither was built, so the last column is reasoning. The [request parser](resp-parser.md) and the [store](storage-engine.md) have
measurements of their own.

## A second reading

Later work had added a circle, and many names that needed a glossary. Older commits and logs use the names on the left.

| Was | Is |
| --- | --- |
| Two types called `Leader` | The one that orders transactions is the `Scheduler`. `Leader` is only the Paxos leader. |
| Three called `Role` | One. A replica's state within Paxos is its `Phase`. |
| Two called `Ticket` | A session's own number for a request is a `RequestId`. |
| `is_busy`, both of a kind of round and of having anything to do | The second is `needs_sweeping`. |
| Hall, bouncer, watchman, saboteur | `Doors`, `Evictor`, `Monitor`, `FaultInjector` |
| Vigour, grievances, roll call, an ack's `brisk` | `SaveTime`, `MissingLeaders`, `Promises`, `can_lead` |
| Courier, undertaker | The link thread (`links`), and the memory holder (`skein-memory` in `ps`) |

- **Circles.** The simulator's is gone: the checks that look the whole world over run only in the calm, and now live there. So is the new one,
  in `data`. The server's stays, for the reason above: connections travel in the doors' mail, so whoever holds a mailbox knows the doors.
  The event loop's mail and the naps did get files of their own.
- **A leader's rounds** had their modes explained in many files. [`rounds.rs`](../crates/protocol/src/group/lead/rounds.rs) now has all of them, in three
  tables. No knob went: an operator sets none of them, and the host works them out from the network's delay and from whose cores it has.
- **Generations** take 59 bits, and `/config` gave them as numbers, which browsers and `jq` round. They are now written as strings, and read
  either way. Nodes tell each other of successors in the same form, so the version of the wire format went up.
- **Kept.** A search for repeated code found only shapes, such as three short macros that each list an enum's variants. The few functions of over 50 lines
  are flat matches, one struct literal and one test.

Simulator seeds 0 to 1,999 gave the same counts of events, branches and faults before and after the moves, which came after the renames.

## A reading for wrong answers

A model that had written none of it read the path of a request line by line: the session and its pipelines, batches, watches, tokens, script runs and their validation, collections,
walks, the frontend, the Lua sandbox and its libraries, and the Rust client. That found [one bug](bugs/client-says-rejected-for-a-commit.md), in the client. These experiments on real processes, which were not kept, found none:

- 50,000 random commands, blocks, watches, tokens and scripts went in pipelines to three shards, and one at a time to a single node. All replies were the same. Collections had many pages, and indexes were extreme.
- Twenty clients pipelined blocks with tokens, five to each set of keys, for a minute in which nodes were killed, paused and cut off. Each block incremented a counter. The 68,000 that committed were run again in that order on a single node,
  and got the same replies. `OUTCOME` and resends agreed with the first answers.
- Requests at the limits on size, steps and recursion, empty keys and tokens, and extreme cursors on both client ports stopped no node.
- Six clients shared keys with lifetimes of 1 to 100 ms, and added random picks, flushes, walks and RESP3, partly under faults. No node stopped, and every request got one well-formed reply or lost its connection. The values were not checked.

## A reading of what is forgotten

Another model review followed a token to its end (its date, the floors, batches, changes of leader, checkpoints), and a transaction's record to its own (horizons, `TooOld`, `AskEnded`, late parts and status queries).
That found [one bug](bugs/block-commits-after-expired.md): `EXPIRED` was not final. It found no way for a late or repeated message to apply a transaction twice, or on one shard only. Only the bug was staged.
Restores, unsafe recovery and the discarding of stores were not examined.

## A reading for lost data

A model that had written none of it read the log, the store, repair, snapshots, quarantine and discarding line by line, with the disk threads, the pages of collections, and the commands that touch folders.
That found [one bug](bugs/power-cut-after-restore-loses-writes.md). These experiments on real processes, which were not kept, found none:

- One client ran strings and collections against a model, with flushes, for about half an hour in all. File calls were cut short, failed with `ENOSPC`, `EIO` or `EMFILE`, or killed their process. Reads failed or were garbled,
  tables were damaged, nodes were rebuilt, and clusters went back to hard-linked backups. Over 2,000 tables were repaired. Every reply was right, and no replica found a verdict mismatch.
- A sole replica was started 788 times under such faults, while it quarantined its data, put that back, or copied the log of a hard-linked backup. It lost nothing, and no backup changed.

Only once did these runs replace a store that was beyond repair, so that still rests on the simulator and the cluster tests.

## A reading of recovery and membership

A model that had written none of it went through `group/`, the operator's commands and the handshake. For each guard it wrote down what that relies on, and looked for a schedule within the [limits](../docs/promises.md#what-they-rest-on) that breaks it.

Two did break, and both excuse a process from the census: [the confirmation](bugs/confirmation-rests-on-a-lost-witness.md) and [the unsafe recovery](bugs/unsafe-recovery-overlooks-a-later-disk.md).
Each trusted a peer to remember something, without asking whether its disk was the one that counts. Each loss needs a node that runs twice, and a wall clock that was wrong.

These held, by reading alone:

- elections of three and five, and the read index beside former processes;
- a copy that is cut short, or whose source restarts, and a discarded store;
- the records of fills, with several volumes that are mounted late;
- a handover beside twins, rivals and a predecessor that comes back on another disk;
- a request to initialize or to recover that arrives late;
- acks that only another shard counts, and forgetting a transaction whose delegate runs twice.

Restores from a backup were only skimmed. 2,500 random schedules with late volumes, twins, confirmations and unsafe recoveries lost nothing. But nearly all were also run without the two fixes, and lost nothing there either, so they show little.
