# A review from the operator's chair

Status: a record of a model's review.

File labels, enrollment, origins and the way back from a verdict mismatch were each tested against the recipe that prompted them. This review read
that code and the manual afresh, and then made likely operator mistakes on real processes: deployments from `skein init` (mostly two shards of three, also of one and
of five, two of them locked), and `skein up`. In most runs six clients incremented a counter on every shard in one transaction, and an audit checked that the
counters agreed and that no acknowledged increment was missing.

## What broke

### A volume that was mounted under a running node was overwritten

A shard's three nodes start without their volumes, and say "is a volume not mounted?". The operator mounts them, and restarts the nodes a little later.
**All three real logs were damaged 20 s after the mount**, with no client at work: an idle node probes its disk, the probes fill a segment, and the node created its next
one by path, which truncated the real file of that name. After `--lost-shard` and 10 MB of writes, 42 real files had been overwritten. Labels cannot help, for they are read at the start.

| Option | Verdict |
| --- | --- |
| Compare the folder's inode before each write | It leaves a window, and every new write has to remember it. |
| Stop when the path leads elsewhere | The same window, and renaming a parent folder would stop every node on it. |
| `openat` from the folder's descriptor | Right, but it changes every call in the storage code and in its simulated twin. |
| **Make the folder the working directory**, as PostgreSQL and Redis do | Chosen. The storage code is unchanged. |

The node also says when its path leads elsewhere, and only says so. Before, it wrote on and the status was healthy. The price is that paths in the log are
relative. With real bind mounts, both runs now change no file, and the audit passes.

*Not covered:* moving a real `log/` or `store/` into the folder of a node that runs. The manual now says to stop it first.

### A second process of one node lost an acknowledged write

A node listens on every interface, so `s0a` also starts on the wrong host, with an empty folder. Its peers took it for `s0a` after a lost disk, and elected it. With `s0b` cut off,
it and `s0c` acknowledged a write. We killed those two. The first `s0a` had never restarted, so it voted without recovering, and **the write was gone**. Recovery assumes
that the former process is dead, and only `skein replace` makes that true of a living one.

A node now dials its own peer address before it listens, and does not start if something answers in its name. It acts only on that positive evidence, so address translation cannot
make it fire wrongly; an address that swallows packets delays a start by 0.6 s. We ran the recipe in two network namespaces before and after, and the refusal in a locked cluster too.

*Not covered:* a twin that starts while the first is down, paused or out of reach, or whose own config has another address. A supervisor that keeps retrying will hit the first's
next restart. Closing this takes peers that refuse a process once they have helped a later one recover, which is a change to the protocol. That change was [made later](epochs.md).

### A config with a shard less gave wrong answers

We deleted the last of three shards from `cluster.toml` on every node. The cluster was healthy, and 18 of 30 keys read as missing. Peers compare the shape of their configs, but no
folder knew its own. Each now notes the number of shards and replicas, and its position, and a folder that has served refuses another. One that has not takes the new shape,
so a wrong first start costs nothing.

### `skein vouch` could not be repeated once it had reached an empty disk

Two disks are lost, the operator vouches, and the nodes restart before the copying is done. The second `vouch` said that "too few replicas could take part", and the shard stayed down.
The survivor went by its former origin, and the empty disks had only the new one. A disk now fits if either of its origins is either of the named node's.

### Messages

- A stand-in that kept running after the real folders were back on its peers counted as a follower, and after 7 s was told to "check its network". The status now names its origin.
- `--lost-shard` with the number of a healthy shard advised moving that shard's folders aside.
- `all` left in `force-apply` turned the check off under a healthy status. It is now a concern.

## What held

| Mistake | Result |
| --- | --- |
| Another shard's store on a follower | Quarantined as foreign; audit passed |
| All three stores of a shard rotated, then put back through `restore` | The shard waited, and came back whole |
| A node's own old `log/`, `store/`, list of segments, layout or note, with the whole shard killed under load | Caught up or rebuilt; audit passed |
| Two folders swapped; a successor given its predecessor's folder | Refused, and untouched |
| `bootstrap` from an early copy, with a shard unmounted or in quarantine | Refused |
| `bootstrap` killed four times, then four at once from two copies, locked | One origin for each shard |
| `--lost-shard` under load, all killed within 0.2 s of its first commit, real volumes back; six times | No replica stopped, and nothing stayed open |
| `--lost-shard` interrupted, or from a folder that lacks a successor | Finished by `vouch`; refused |
| `vouch` in a loop during restarts, and two at once | No commit lost. A node that was still starting was left out, as the command said, and had to be emptied |
| Five replicas: `vouch`, then the real folders back one by one | The majority's history served at each step |
| `replace` before the bootstrap, while unmounted, or twice in a row; a wiped node with the old config | Served, or refused with the reason |
| One replica: `rebuild`, then `restore` with `rebuild` left there | Came back whole |
| Every folder put back from a cold copy, also by copying over the newer ones | Served the copy's data |
| `skein up` twice at once, on a copy of a running cluster, or with a shard's folders gone | One cluster; refused; it waited |

We did not stage a verdict mismatch, a hung disk or an unrepairable store beyond what the cluster tests do.

## Left as it is

- After a cold copy is put back, a folder from the abandoned days has the same origin. One that we mounted later stayed at "copying the log" while the shard's log was shorter than its own, and
  caught up in a run where it was longer. The manual now warns of it. Real backups should start a new origin.
- Between `skein replace` and the successor's start, `skein status --dir` cannot see an old server that leads, and says that the shard does not serve. `vouch` believes it too.
- A replica of another origin that keeps running answers `/health` with 200. It does forward its clients' requests, and their answers were right.
- `replace` accepts a node whose volume is merely not mounted, and that volume can then never come back.
- `--lost-shard` on a cluster that is new makes plain `bootstrap` refuse the other shards.

## Backup, restore and twins under load

A later check followed the manual's backup and restore on real processes, with three shards and 24 clients. Each transfer had a token, spanned shards at random, and gave lifetimes on both sides.
All nodes were stopped with transfers in flight: at once or one by one, with SIGTERM or SIGKILL, and also just after one had been killed, cut off or wiped. The folders were copied, in some runs by hard links, and restored twice.

In 24 runs no money was made or lost, no transfer was half applied, and no lifetime was short. Every transfer that was acknowledged before the backup was there, and no later one. Resent tokens took effect once.
A backup with an empty folder needed a confirmation at each start. Six runs with three twins each, empty or cloned and with clients of their own, passed the same audit. The scripts were not kept, and no machine was rebooted.
