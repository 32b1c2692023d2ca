# Levels and rolling restarts

Status: current, but [levels 1 and 2 no longer run](retiring-levels.md).

## Problem

Every change of format stopped all nodes. The manual's loop for restarts took one node at a time, and waited for ever if any was down. Nothing showed a node's version, or that its settings differed.

## Levels

One number covers disks, messages and meaning. Consumer groups are level 2, and all else is level 1. Finalizing **binds** every node, which saves the level in `identity` and turns away peers that cannot read it. Only then is the level **active**.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What spreads in handshakes? | Both numbers. Binding is saved before the handshake ends. Finalizing lists the nodes again after each pass. | Only the active level, as first designed. A node that joined between the passes would then get new data over an open link, unbound. |
| An old node that is connected already? | Binding closes its links. | |
| What does a too-old node do? | It keeps running, and warns. | Exiting, as a removed node does. One wrongly bound node could then end all old ones. |
| How does a new cluster get the newest level? | `founding_level` in the config, read only for an unused folder. | The founding program's level. A formatted folder that first starts during an upgrade would finalize it by accident. |
| Which level does a script see? | That of its client's node, sent with the call. | The leader's own. Two runs could then differ. |
| A restore of level-2 data into level 1? | Nodes refuse any restore until their newest level is active. The target is empty, so finalizing costs nothing. | A level in the backup, which can rise in the middle of `--follow`. |

Moves, added shards and successors need no rule: their data travels over links, and every link begins with a handshake.

The rules are in the server's handshake, which the simulator does not have. So they have no mutants, and `crates/cli/tests/cluster/rolling` tests them on real processes. Taking out the closing of links, or the binding in handshakes, fails those tests.

Limits:

- A node on an empty or restored disk answers a group command with the error that names `--finalize` until its first handshake.
- Readers of the feed and backups announce no level. An old one fails only at the first change that it cannot decode, so the manual has them upgraded first.

## The previous release

CI uses this program with `SKEIN_NEWEST_LEVEL=1`, which keeps no dead code. That tests handshakes, folders and tools. It cannot show a missing gate, since it decodes everything.

So there was also a real run: commit 1ce9f650, which has levels and no groups, built with `NEWEST = FIRST`, beside 97110b1e, which adds groups.

| Run | Result |
| --- | --- |
| `skein-lab check --upgrade --previous`, 60 s | Clean: 153 faults, 22,053 commits |
| The same with `--resize`, 40 s | Clean: 73 faults, 11 commands, 16,612 commits |
| The fuzzer's races on mixed nodes, 15 s | Clean |
| The tests in `rolling` | 13 of 14 passed. One had a single refusal; see below. |

It was repeated at 0a82ef84, beside the same commit with 97110b1e reverted. All 15 tests passed, and the fault check was clean, with 130 faults and 26,840 commits.

## Restarts

Each shard has its own worker, so a slow one holds up no other. One node goes first, alone, so a bad program or config costs one replica and not 60. Workers take the turn that `skein replace` uses, which keeps two commands apart.

A replica has caught up once it has applied what its leader had at most a second ago. A bound in blocks would be too tight under load, and too loose without. `/safe-to-stop` uses the same code. Neither sees whether two followers can reach each other.

A remote node restarts by `exec`, which needs no supervisor. With `--supervised` it exits, because only then does systemd read the unit and the credentials again. A loop stood in for systemd, which could not be run.

Release builds, with all nodes on one shared 32-core machine whose load average was over 50 before the runs:

| Cluster | Load | Each restart | Unanswered bookings |
| --- | --- | --- | --- |
| 60 × 3, locked | None | 4.6 s, and 4.1 s with `--connect` | |
| 8 × 3: up, back, up, finalize | 5,000 bookings/s | 1.8, 1.6 and 2.0 s | 0 of 149,223; p99 80 ms |
| 60 × 3: the same | 5,000 bookings/s | 11.2, 9.8 and 7.7 s; finalizing 0.7 s | 1,837 of 299,675; p99 3.1 s |

Both audits were clean. The last run overloaded the machine: up to 63% of bookings took over 50 ms before any restart, and the load average reached 167. It shows the time, and does not show that nobody is refused at that size.

## Refusals

The first test asserted that the fault check's load gets no refusal. It failed 3 times in about 14 runs, with one to four refusals.

Those clients give up after 200 ms, so nodes give all requests a deadline of 150 ms. The load's contended scripts often take longer on a busy machine.

| Run | Node restarts | Requests over 130 ms | Refusals |
| --- | --- | --- | --- |
| 50 s | 0 | 337 | 0 |
| 50 s | 144 | 544 | 0 |
| 50 s on two busy cores | 0 | 346 | 0 |
| 50 s on two busy cores | 144 | 645 | 1 |
| 120 s on one busy core | 0 | 1,450 | 1 |
| 120 s on two busy cores, clients that wait 4 s | 297 | 1,871 | 1, of a script whose keys kept changing |

So that test asserted speed. In its successor the same load may not be refused before 150 ms, and a second one with patient clients may be refused only for a script's conflicts.

Restarts do add slow requests. Two thirds of those that were not scripts had connected to a node that was still starting, and waited there. The guess that a stopping leader exits before its heir is elected was wrong: the handovers that were read took 5 to 20 ms.

### Review

A model review agreed that the first test asserted speed, and found both the system and the second test at fault too.

Starting nodes [no longer take clients](bugs/restarted-node-takes-clients-early.md) in a rolling restart. The second test would have excused their refusals, and it failed on a busy machine.
These runs had that fix. Each took 30 s on two cores, at a load average of about 145 on 32.

| Clients | Refusals with no restart | With 54 node restarts |
| --- | --- | --- |
| That time out | 9 and 6 | 44 and 88 |
| That wait | 5 and 4 | 28 and 13 |

So restarts multiply the refusals of a cluster that is swamped already. Whether only the CPU that they take does that was not established. [The command's own share](bugs/restart-starves-a-shared-machine.md) was found later.
Excusing only the kinds of refusal that the controls had seen failed too, in 9 of 10 runs at a load average of 165, once with a refusal of one of the load's first requests.

There are now three checks:

- Under a light load, in which clients go from node to node with writes and reads across all shards, nothing may be refused, on any machine. That held in all five of those starved runs.
- The second test's rules hold unless a thread that sleeps and syncs beside it is once held up for 20 ms. That is likely on CI's two cores.
- No node may ever refuse because it is catching up, and every history is audited.
