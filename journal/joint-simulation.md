# The real log and store inside the simulator

Status: current.

## The problem

Outside testing stopped a shard in three ways while it had two healthy replicas: one full disk, a crash with a flipped bit, and a hung disk on a shard that was only read.
Neither of our seeded tests could have found them. The simulator had elections, but its disk was a map whose faults ended by themselves, and it asked for progress only after that.
The [faulty disk](faulty-disk.md) had the real store, but one replica and no elections. And the code between the two, which decides when to wait, repair, copy or give up, was in the server
and ran in neither.

## How to run threaded code from a seed

A node has over a dozen threads for its disk. They block: on a channel, a condition variable, a sync, or a repair in the middle of a read. What blocks behind what is the very thing to be
tested. One of the three bugs is an applier that waits for room behind two checkpoints that cannot be written.

| Option | Verdict |
| --- | --- |
| Rewrite each thread as a state machine that the simulator steps | The applier waits inside `View::get`, deep in certifying. That would have become async or been modelled, and a model is what missed the bugs. |
| Call the store's parts directly, without its threads | The same: the simulator would have its own copy of the policy. |
| Real threads that pass a token | Deterministic, but every switch is a system call, and a thread that stands for a killed process still has to be unwound. |
| Compile the storage crate a second time against other modules | No cost at run time, but two copies of every type, and of all that uses them. |
| **Coroutines behind the names of `std`** | Chosen. The storage code changed in little but its imports. |

Only the last was built. `skein-env` has `thread`, `sync`, `mpsc`, `time` and `fs`, which forward to the system unless the calling thread is in a simulation. That is one load of a thread-local flag for each
lock, send or reading of the clock; we did not measure what it costs a server. The disk threads moved from the server to `skein-disk`, and know their node only as a `Host`. The two that were async tasks became blocking code.

Four things besides threads and time had to follow the seed: the salts of segments and tables, the hash that spreads keys over the stripes of memory, the samples of the garbage survey, and the counter that numbers tables.
That is a `static`, so each simulated process has its own.

**Killing a process** unwinds its coroutines, which frees what they hold. A release build aborts on a panic and cannot unwind. Having every loop end by itself fails for a reader that waits for a repair, which has
no answer to return. Changing how servers panic for the sake of a test seemed wrong. So there is a `sim` profile, and a release build plays only single seeds.

The faulty disk used to keep a real folder beside its image of what a power cut would leave. It is now all in memory, and both tests use it. It gained a capacity, so that the real reserve runs, and hangs.

## What is checked

The map did not go away. It takes each delivery as the replica hands it over, so all the old checkers work unchanged, and it is what the real log must equal at each start and the real store after each calm.

The new check is that a shard serves *while* a minority of its disks stay bad. The hard part was to say when it need not. There are three excuses, each a sentence of the promises, and each as narrow as we could make it: a replica that restarts
of its own accord beside a silent peer has none, and nor has one that waits for a peer whose disk has hung for 10 s. In 8,000 seeds the shard served throughout 7,232 lasting faults. It waited for a silent peer in 397, and for the other two reasons in 3 each.

A review narrowed them again. A silent peer had been excused whatever kept it silent, and even if a majority of the others ran. In 12,000 seeds that changed no verdict. Of the 667 waits for a silent
peer, 351 were for a dead one, 275 for one that hung while it opened its files, and 41 for one that stayed down on a disk that did not hang. In the two of those that we traced, it had [discarded its store](discarding.md), and another program had
taken the room, so that it could not start. The promises had not named that wait, and now do. Mending it would take a replica that answers its peers before it has a store.

The bound on a wait is generous: 20 s with real timers. It tells a shard that has stopped from one that has not, and is no test of speed. In 6,000 seeds the longest wait with real timers was 5.2 s.

## Can it fail?

Its first version was run on the last commit before [health was judged by progress](progress.md). Of 5,000 seeds, 308 failed:

| Lasting fault | Seeds | For example |
| --- | --- | --- |
| Hung | 224 | The shard is only read. A sound replica restarts, and waits for the hung one for good. |
| Full, reserve and all | 69 | The lead is handed over, and no replica serves again. |
| Damaged, with a peer dead | 15 | In four the damaged replica's store is stuck, and nothing rebuilds it. Four are a wait for disks that is allowed, and was not yet excused. The others wait for the dead peer; see below. |

A disk that is filled once, so that the node gets its reserve back, never failed. The other program has to keep taking.

We also broke the storage code on purpose, one line at a time, and played up to 2,000 seeds:

| Mistake | First seed that fails |
| --- | --- |
| The log is not synced | 0 |
| The rename of a list or a layout is not synced | 2 |
| A table is not synced | 5 |
| A snapshot's tables are not synced | 5 |
| Installing a snapshot keeps the old rows in memory | 30 |
| A merge drops deletes that still hide something | 59 |
| A block's checksum is ignored | 392 |
| A repair accepts a patch from the future | 1,433 |

## What it found

**A dead replica was not excluded in time if the lead moved.** Only a leader counted a peer's silence, so a new one began again. The promise is 10 s; with the lead handed home after 4 s, a restart at 10 s waited for good.
That was about one seed in a thousand. Followers now learn the silences from their leader.

**A token could be forgotten early after a power cut.** Its entry had waited for a majority, and committed only after all replicas had restarted. The shard's time then starts from the log, and leaps on as the rest is replayed. That aged the sample
that was taken in between, by up to the second for which a leader logs without a majority. No sample is taken now until the log of earlier leaders is applied. This has nothing to do with storage, and the plain seeds might have found it.

## The long sweeps

At 16d3d07, 3 of the joint seeds 1000000..1200000 failed, and 2 of the plain seeds 9000000..10000000. None showed a wrong answer or lost data.

| Seed | What happens | |
| --- | --- | --- |
| 1174440 joint, 9483210 plain | After a vouch on another shard, a deposed leader hears a decision that its stale data contradicts, and reports that it has skipped its part. That entry can never commit. | Fixed: a skip is reported when it commits. |
| 1090922 joint | A leader with a damaged table has dropped its log up to block 9. A follower holds that block, but offers only its tail, which differs, and its commit index, which is older. It is told to copy a snapshot, which the leader cannot give. The shard stops for good. | Fixed: the answer names the position where the log begins, and a replica that holds it fetches from there. |
| 1043800 joint | A damaged replica needs a snapshot, and a second one dies. The shard waits for the dead one. | **Still fails.** It is the [known limit](progress.md) that the promises name. We added no excuse for it. The cure is to install a snapshot past a blocked applier. |
| 9094237 plain | A replica whose store hangs takes each new leader's first blocks whatever its backlog. That is bounded for one ballot, but after six elections its log is 5,694 bytes, against a bound of 5,605. | **Still fails.** It probably came with 5a26746. The exemption needs a cap across ballots. |

With both fixes, 2 of the same 200,000 joint seeds fail: 1043800, and **1052307, which passed before**. There the leader's store is damaged, one follower is behind the start of its log, and the other dies.
Nobody can give a snapshot, so the shard waits for the dead replica. The follower does not hold the start of the log, so the stall does not take the new path. We think that the change only moved the schedule,
but have not shown that. The plain seeds were not swept again.

## Wrong guesses

- We expected the log and the store themselves to fail under elections. They have not.
- Random damage almost never left a store that no peer could repair: 8 seeds in 6,000, and 7 with more flipped bits. With few keys and frequent checkpoints, peers nearly always have the version that is needed.
  Having the victim checkpoint between two writes of the same keys, and its peers after the second, made it 45 in 8,000.
- The first excuse counted a peer's silence from its death. One seed had the shard out of service for most of that time, while the other replica copied a snapshot, and the promise says "while the shard served".
  Three more in 66,000 were the checker's fault too: an outage that no client saw, a replica killed again while it was already waiting, and a peer that died just after a replica had restarted to replace its store.

## Not covered

Threads are switched only where one waits, so races between two such points are left to the faulty disk's test, which has real threads. Stores hold a few dozen keys, so a flush or a merge writes a single table.
Only a minority of a shard's disks are damaged. The server's event loop is still imitated and not run, but all that it does for the disk is a few calls.
