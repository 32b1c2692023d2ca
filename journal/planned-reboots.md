# Planned reboots: a peer keeps the seal

Status: current.

**Problem.** A reboot erases the [seal](seals.md). So while a zone was out, a kernel update on any other machine stopped its shards until somebody ran `confirm-not-restored`.

## Options

These were searched in the model of [the seals](seals.md#options), without interrupted elections.

| Option | Result |
| --- | --- |
| Peers save a mark of the clean stop | Loses a commit, since a restored peer revives it. |
| Both peers keep it in memory | Loses one in 9 steps. The disk redeems one, and its copy the other. |
| One peer keeps it, and returns it to whoever asks | Loses one in 9 steps. |
| One peer keeps it, and the machine also keeps its own | Loses one in 9 steps. |
| One peer's process keeps the only seal, and returns it once | No loss in 1,317,018 states. But a restart of that process would lose it, and two processes that are stopped in turn needed nobody before. |
| **The same, in the memory of that peer's machine** | Chosen. No loss in all 10,822,219 states, with one spare machine and every fault but wrong clocks. None within 10 steps with two spares, copies and moved volumes (15 million states). |

## How it works

`group/deposits.rs` has the steps. The model treats a deposit as one step, so real messages needed more rules.

- **Tickets.** A repeated message could deposit a seal again after its return. So the keeper first issues a ticket, which is good once. It [outlives the keeper's process](bugs/stop-throws-its-seal-away.md).
- **The process's boot id is the stamp.** It leaves the group, and names that, the ticket and its log's end in its last save. Every later process drops these before it saves. So a disk that names the keeper's deposit lacks nothing.
  At first the ticket was the stamp, which [lost a write](bugs/unused-ticket-lets-an-old-copy-resume.md).
- **A start is silent until it has claimed the seal,** because its first question would announce a new epoch. Only a disk that names a ticket waits so, and for as long as the network is down. It gives up if the keeper denies it,
  or 2 s after enough other peers have answered for a confirmation to help.
- **A node deposits only if its shard has no replica to spare.** It cannot know whether a reboot follows a SIGTERM. If it always deposited, every rolling restart would depend on one peer's staying up. `skein restart` never deposits.

## Costs and limits

- A stop beside a silent peer takes 150 ms and one save longer.
- A peer that dies only after the stop still makes the reboot need a confirmation. So does a keeper that reboots too.
- If the dead peer returns and the keeper dies, a node that was only stopped now needs a confirmation. Its own seal would have done.
- A seal that was not fetched survives at its keeper. If the node is confirmed beside the third replica, an exact copy from that stop could later fetch it, and serve with the keeper. So the manual counts that as a seal which survives elsewhere.

## Evidence

`testing/sim/tests/sim/reboots.rs` plays the losses above, late messages, and a kill at each of 60 instants of a stop. It catches nine mutants. The seeds have planned reboots beside outages, with clones and with copies from the stop.

Two seeds in 60,000 tripped a checker: a process that had made its last save went on to install a snapshot. A replica that waits for one now keeps its seal.

On real processes at 2 × 3, with a zone down and under the fault check's traffic, each other node was stopped and rebooted twice. It committed again 79 to 165 ms after its start, and the audit was clean.
That was the optimized test profile, at a load of about 55 on 32 cores. A reboot there only deletes the seal's file. No machine was really rebooted.
