# Checking real processes under faults

Status: current.

## The problem

The simulator runs the protocol, but not the sockets, threads, files or the RESP door. `skein check` covers
those: it hurts real nodes and judges only what clients sent and got. The danger of such a check is that it
passes because it is blind, so most of the work went into finding out what it can see.

## Decisions

**Record first, judge afterwards.** Clients keep every command and reply as text. The judges are pure functions
of that record, so a failure's evidence is complete, and tests can hand them doctored records.

**A checker that we did not write.** Lists go to `adya` in Elle's format. Bookings have a judge of our own, as
Elle knows neither conditions nor counters. The clients share no code with the server or the Rust client.

**No outcome stays unknown.** Jepsen marks a lost reply as "may have happened", which excuses almost anything.
Here a client resends or asks `OUTCOME` until it knows. After a `TRYAGAIN` half of them walk away with the
token still open, and the attempt is recorded as failed: if it ever lands, a later read convicts it.

**Witnesses.** A client that is waiting on a leader when it is paused can never prove a read stale, since its
read began before the successor's first write. So two clients stay with each node, and keep asking.

**Small nodes.** With the usual 32 MiB between checkpoints, a test that had written 16 MiB had no table to
damage, and a wiped replica was rebuilt from the log alone. Checkpoints and the kept log now follow the node's
memory budget, and the check gives each node 8 MiB.

**A damaged disk stays bad until we wipe it.** A flipped bit in a table once lay unread for 23 s after its node
had recovered. Wiping a second replica in that time would break the check's own premise of one bad disk.

## What it can see

The doctored records showed one blind spot: `adya` 0.1.0 passes a read of an element that nobody appended. We
check that ourselves.

Then the simulator's planted bugs, 21 at the time, were switched on one by one in real nodes (in a scratch build
that read the bug from the environment). Each got two runs of 60 s on 3 × 3, on a machine that others kept at a
load average of 50 to 100. The second run had a nemesis (the part that injects faults) that also struck a shard just as a replica returned.

| Planted bug | First run | Second run | Seen as |
| --- | --- | --- | --- |
| `ReadUnconfirmed`, `ReadIgnoresVoted`, `ReadIgnoresInherited` | caught | caught | a stale read |
| `DelegateGuessesRefusal`, `AbandonAfterVote`, `TokenSavedOnlyOnCommit` | caught | caught | a failed write that landed |
| `ForgetBeforeOthersEnd` | caught | caught | a lost booking; a cycle |
| `NoRevote`, `RestartTrustsDisk`, `VoteCountsForAnyStamp` | caught | caught | stuck, outcomes unknown |
| `RestartAsksOnePeer`, `AbandonInherited` | caught | missed | a lost booking |
| The other nine | missed | missed | |

The nine are `AckBeforeSave`, `AckClockUnchecked`, `IgnorePromisedClocks`, `IgnorePromisedLogs`,
`TentativeStampIsKnown`, `AbandonToldEarly`, `CounterOwnConditionsOnly`, `VersionIsLastWriter` and
`ProposeBelowHorizon`. Presumably they need rarer timing than a minute brings. Note too that SIGKILL loses no
write that has reached the kernel, so this check says nothing about fsync. It adds to the simulator, and does not
replace it.

I expected the aimed nemesis to catch more. It caught 10 against 12, which is within chance, so the simpler one
stays. The other is in 924309e.

## An hour

Six runs of ten minutes side by side, on af00588 with the simpler nemesis, at a load average of 60 to 110.

| Cluster | Faults | Commits | Lost replies resolved | Violations |
| --- | --- | --- | --- | --- |
| 3 × 3 | 836 | 302,001 | 17,700 | 0 |
| 3 × 3, other seeds | 814 | 320,773 | 18,612 | 0 |
| 3 × 3, `--delay 1ms` | 833 | 197,956 | 23,084 | 0 |
| 3 × 3, `--delivery total-order` | 825 | 262,991 | 17,861 | 0 |
| 2 × 5 | 544 | 470,594 | 19,151 | 0 |
| 6 × 3 | 1,451 | 180,610 | 17,774 | 0 |
| **In all** | **5,303** | **1,734,925** | **114,182** | **0** |

## False alarms

The judge of the nodes' logs first counted lines that report damage, and so took one discovery, logged by two
layers, for two. It now counts at most one between two starts of a node.

The end-to-end test of genuineness also cried wolf, in about one run of 40 on two busy cores. It counted messages
by kind, and a follower that cannot reach its first leader at start-up asks its own shard who leads. Nodes now
count what they receive from other shards, of any kind, and the test demands none at all. That is stricter too:
before, another shard's ack could have hidden among the heartbeats.

## Beyond one bad disk

The check kept to one bad disk for each shard, and so could not see what outside testing found: three empty disks served as a new
shard, and two damaged ones deleted each other. Its injuries also lasted two seconds at most.

**Scripts, not more dice.** To mend a shard that has lost its majority, the check must know which folder is the real one, and to demand
that a shard serves, it must know that nothing else is wrong there. So the random faults rest halfway through a round, and each shard
runs scripted scenarios on a thread of its own.

**A real folder goes back only if its node has not caught up without it.** Otherwise it is an old disk, and two of those are beyond the
promises. A flipped bit may lie unread while the shard heals, so the check cannot know beforehand. It kills the node, and reads its log.

With the protocol as it was before origins and exclusions, three runs of 10 s on 2 × 3 all failed at the outage. Only one of them also
emptied a whole shard, and it reported seats sold twice. So every turn of that scenario now takes all disks at least once.

With both, in development and at a load average of 30 to 50:

| Cluster | Runs of 4 minutes | Faults | Majority of disks lost | Long outages | Commits | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 3 × 3 | 3 | 1,567 | 83 times | 24 | 416,156 | 0 |
| 2 × 5 | 2 | 860 | 23 times | 14 | 509,505 | 0 |

A later run on 2 × 5 got stuck. A replica came back from its outage, the status called the shard whole, and 74 ms later the check cut off two
others. The first had not been readmitted yet, so it could not stand in for them. An operator's rolling restart could have met the same
fate, so the fault was the status's: it now shows such a replica as `recovering`.
