# Counting every replica

Status: current.

**Problem.** Seventeen sequences lost an acknowledged write, served a stale read, or left a sound majority waiting with no way out. Many had one bad disk or none, and every
statement in them was true. Each has a file in [`bugs/`](bugs). Ten came from three shortcuts that let a shard serve beside a dead or hung replica:

- **[Exclusion](exclusion.md).** A replica that had been silent for 7 s was left out of quorums, and a restart then did without its answer.
- **Answers from memory.** A replica whose log hung answered a recovery without saving the fence or the asker's epoch.
- **The electorate.** `confirm-not-restored` could readmit an excluded replica behind the back of an absent one.

Each left a single disk that knew of a new process. All three are deleted.

## Why a node cannot restart beside a dead peer unasked

Suppose that some rule lets one of three recover from one peer while C is away, on any evidence that those two can hold. Cut off A, and start a clone of it. To B that is a restart of A,
so the clone recovers, and the two commit a write. Now start B on a copy from before that, where it reaches only the first A. To both this is a plain restart of B, so they must serve,
without the write. Only one disk was old at a time.

The first A cannot know that it was cloned, and no timer can tell it, for it may have been frozen. Only C can be the witness, so C must be asked, both times.

## The rules

1. **The census counts every replica:** `silent + lost + min(tolerance, unverified) < majority`. It also holds when all have answered. An old disk beside an empty one is exactly
   what a shard looks like that never made the write.
2. **Only a saved answer counts.** A round beside a slow disk would then time out for ever, so its time doubles after each timeout.
3. **A recovery ends only when the copied blocks and the hard state are saved.**
4. **A successor takes its predecessor's epochs** before it counts any answer.
5. **A disk whose replica has since filled another is lost.** Peers save the fence with which a replica fills a disk (`HardState::filled`), and every recovery inherits those records.
   Ordinary restarts are not recorded.
6. **A disk that any answering peer knows to be old counts as old,** whatever the setting or the statement.
7. **`skein replace` applies the census too,** with the old server as a lost disk.
8. **The default tolerance is the minority:** one of three, two of five.
9. **The operator's statement is:** no running node is on a copy of its disk, and no copy of its disk has run. Both count from the last recovery that ended on that disk.

Two things leaned on exclusion. A follower that hears its leader and is not heard now learns that from each append. And a replica restarts to replace its store only if enough peers say that they can save.

**No commit is lost with any number of empty, damaged or foreign disks, and at the same time as many old ones as the tolerance.** What is left is more old disks than that, a false
statement, `--force`, `unsafe-recover`, and a sole replica. In each, the disks that answer are those of a shard that never made the write, and such a shard must serve.

## The cost

Three replicas at tolerance 1, unless it says otherwise. "Confirm" is `confirm-not-restored`. "Waits" ends when the peer is back, or with `unsafe-recover`.

| Situation | Before | After |
| --- | --- | --- |
| Power cut and all return; a dead node is replaced or wiped; a peer dies during a handover | serves | serves |
| A restart beside a peer that has just died | confirm | confirm |
| A restart beside a peer that is long dead, or whose disk hangs or cannot save | serves | **confirm** |
| A restart or a power cut while a peer's disk is empty, in quarantine or foreign | serves, perhaps with a loss | **confirm** |
| A restart while a successor or an empty disk is already copying | serves | **confirm**, or serves once the copy has ended |
| A restart beside a peer whose saves take over a second | serves within 5 s | serves after three or four of its saves (4.8 s at 1.55 s each), and after more if they take over 2 s |
| A volume that is mounted after a fill has only begun | counts | **counts as lost** |
| An empty disk or a successor beside a long dead peer, or one that cannot save | serves | **waits** |
| A store that is beyond repair, beside a dead peer | mends itself | **mends once the peer is back or replaced** |
| An old disk beside an empty one, or two that are known to be old | serves, perhaps with a loss | **waits** for a newer disk |
| `replace` of a dead node while a peer is recovering | serves, perhaps with a loss | **confirm** first |
| C was long cut off, A dies, C is back | confirm | **serves** |
| Five replicas: a restart beside one dead peer | serves | serves |
| Five replicas: a power cut, and one stays down or is empty | serves | **confirm** (serves at tolerance 1) |
| Five replicas: a power cut, one is empty and one is old | serves | **stop the old one, confirm**, and start it again |

The wire and disk formats changed. Nothing on the commit path did, but that ballots and appends are smaller.

## The old rules under the simulator's new faults

The new faults were ported to the last commit with the old rules. Of seeds 0 to 19,999, 20 fail there, each with old disks beside empty ones. Of about 90,000 more, over 80 fail,
and 21 of those have a late volume and no such disks. No seed fails without one of these two faults, so seeds do not find the losses through exclusion, with a clone or a server that returns. Those rest on the directed tests in `absences.rs`.

## Rejected

| Option | Why not |
| --- | --- |
| Keep exclusion, with a majority of complete disks for every start | Loses a write by the argument above. |
| Make only successors and empty disks wait for an excluded peer | [One later old disk](bugs/replace-beside-excluded-then-old-disk.md) loses a write. |
| A timer after which an isolated process distrusts itself | Loses even with a perfect one. |
| Keep the electorate, or answers from memory | One later old disk loses a write with the first, and a true statement with the second. |
| Go on whenever all have answered, so that a restart beside an empty disk needs no operator | [An old disk beside an empty one](bugs/old-disk-beside-empty-disk.md) loses a write. |
| Remember every fence instead of `filled` | The outrun disk's own next fence, or a peer's, erases the evidence. |
