# Healing without an operator

Status: current.

**The problem.** Nothing replaced a dead server, and its shard stayed one reboot from stopping. `skein replace` in a loop would not do. Its checks look at one moment from one place, so two healers could each pass them for a different replica.
A replaced server can never rejoin, and each successor needs both peers, so that shard would never serve again. Somebody also had to copy a key and a config to the new server.

None of the alternatives below was built.

## Who decides

| Way | Verdict |
| --- | --- |
| The lease that keeps `skein replace` commands apart | It lapses, and a spare may start its node at any later time. |
| An ordinary key | `FLUSHALL` deletes it, `SCAN` shows it, moves take it to another shard, and a new shard has no slot for it. |
| A note in each surviving peer's folder | Grants from only some peers need a way to be taken back, and a rebuilt disk forgets its note. |
| **A claim in the shard's log** | Chosen. It needs a leader, but a shard without one needs an operator anyway. `--force` goes without. |

The shard's state has a version and at most one open claim. A change names the next version, so checks from before another replacement count for nothing. An open claim gives way only to a later successor in the same place.
The leader closes it when the successor itself says that it has recovered, because the acks from that place may be its predecessor's. The simulator has mutants for the version, the place and the generation. The leader's checks are outside it, and are tested only on real processes.

The leader must have missed the server, and cannot reach it now. Silence alone is not enough, since a successor that is copying acks nothing. The healer must have missed it as long, or a short restart during such a copy would count as a death.

## How a spare becomes a node

| Way | Verdict |
| --- | --- |
| The healer runs `ssh`, or a hook | That is root on every spare for a process that runs unattended. |
| The spare polls the cluster, and a node signs its certificate | The authority's key would be on servers. |
| The spare runs the node under its own unit and folders | Every runbook would have two cases, and users would live in two places. |
| **The healer sends an id and keys. The spare installs them where any server has them, and hands over to `skein@ID`** | Chosen |

The spare fetches the config from the shard's peers, which include the claimed successor in it. So it accepts only what the shard has committed, even from a healer that slept for an hour. It saves the assignment before it answers, and takes no second one.

## What went wrong

- The leader answered a claim before its own status showed it, so a quick spare found no such node, and the healer lost a round. It now waits for that.
- [Skein's client lost a shard](bugs/idle-client-loses-a-replaced-shard.md) whose servers had all been replaced. That failed the audit of every run before the one below.
- A healer took the claim of an interrupted `skein replace` for its own, and replaced a live server. A claim now says whether a healer made it.
- A list of spares from a spreadsheet was refused if the port came first, or there was a column of remarks. Headings now choose the columns.

## Measured

A debug build, a locked 4 × 3 on twelve loopback addresses in three zones, 60 spares, and 1,000 bookings a second for 150 s, on a busy machine. Two healers ran from separate copies of the folder with `--after 3s`, and in most rounds one was killed
about when it would act. One or two servers at a time were killed or paused, and brought back after their replacement.

| | |
| --- | --- |
| Faults, and replacements | 28 and 28. Every old server exited, and every shard ended in three zones. |
| From a kill until the successor had caught up | 4.1 to 5.1 s, with stores of at most 24 MiB, so this says nothing about long copies |
| From a pause | 8.7 to 11.6 s, since each round then waits 2 s for an answer. Before the first fix above, up to 17.8 s. |
| Bookings | None of 149,177 unanswered, p99 28.6 ms, the longest 121 ms, and a clean audit |

A second run, with other faults and a load average near 100, had 23 replacements for 23 faults, none unanswered and a clean audit. Its p99 of 59.1 ms missed the bound of 50 ms, and it had no control.

On a local 1 × 3 with 582 MiB and the same load, the successor of a destroyed leader had caught up 5 s after the kill, with `--after 1s`. The p99 was 43.7 ms, and the audit was clean.

## What is left

- [A second disk that is lost during the copy](bugs/healer-leaves-work-to-an-operator.md#a-second-disk) stops a shard of three, as after any replacement of a dead server.
- Only the healer's own folder gets the successor's key, and load balancers must be told by other means.
- A test runs the spare's command line from its unit, but the unit and its hand-over have not run under systemd.
