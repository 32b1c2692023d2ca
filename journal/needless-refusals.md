# Needless refusals: offers, dropped replies and voting last

Status: current.

## The problem

Nine known issues were refusals by a cluster that could have answered, and seven of them were about time. I looked for one rule that would remove them all. There is none, but there were fewer causes than issues.

| Cause | Cure |
| --- | --- |
| A part with a lifetime cannot vote before the decider | [Offers](#wallets-with-lifetimes) |
| Scripts fetched keys that they only wrote, and held each other up beside a line | [Four changes](#a-job-queue-without-a-tag) |
| Deadlines followed the nearest node | [They follow the farthest shard](bugs/distant-read-is-refused.md), which also cures a few `TTL`s beside a distant shard |
| A leader waited only briefly for the time that a script had guessed | [It waits longer if nobody is behind](bugs/script-misses-its-time.md) |
| A move changed what a session had checked | [`PTTL`s](bugs/move-separates-two-pttls.md) and [watches](bugs/move-ages-a-watch.md) |
| A slow writer was abandoned for one as slow | [It is spared](bugs/cross-shard-writers-starve-on-slow-disks.md) |

## Wallets with lifetimes

Such a booking took a turn, and one event sold 43 a second.

| Option | Result |
| --- | --- |
| The decider announces its locks ahead of their turns | Reads of the hot key would have to wait for all of those, and a further key could have been written after the wallet's date. Not built. |
| No date for a key whose deadline is far off | A successor must vote on what it inherits, however late. After a long outage it would commit on a key that has ended. Not built. |
| **The wallet's leader offers its verdict, and says how long that stays true** | Chosen. Only the decider may count it, and only in its log. Anybody else dates the part as before. |

[`offers.rs`](../crates/protocol/src/delivery/offers.rs) has the rules. No clocks are compared, and nothing new is logged. It does assume that no monotonic clock runs twice as fast as another.

The first design measured from the decider's proposal alone. But an offer can follow a proposal that is lost with its leader, and still be for the timestamp that the next leader ends up with. So it names the ballot.

On 3 × 3 processes with 1 ms links, on a busy machine, 64 buyers got 2,130 tickets a second, against 41 with 34 refusals. 600 got 8,194, and none was refused. These are single runs of 3 s. In 30 s with leaders paused and killed in turn, 52,029 sales passed the audit.

The simulator used to demand a date of every part of several shards that depends on the time. It now accepts an offer in its place, if the decider ran before the key's end by the true time.

## A job queue without a tag

Dramatiq's one script writes a heartbeat key in every call, and its `fetch` pops a job on one shard and notes it on another. `job_queues.rs` has its core in the simulator, with 16 producers, 32 workers and 320 jobs.
The queue and its messages are on one shard, and links take 1 ms. Each row adds to the one above.

| Change | Delays for all jobs | Refusals |
| --- | --- | --- |
| None | over 12,000 | 98 |
| A write whose reply is dropped is taken to succeed, and its key is fetched only if it fails | 7,552 | 61 |
| A script in its turn has no decider | 5,002 | 34 |
| A node keeps its line while the runs keep writing other things elsewhere | 3,086 | 0 |

The first row already had part of the second: such a write no longer counted as a guess. The last change without the one before it gave 5,678 and 18.
The fourth change is that a script without a token may wait for all of its 2 s. It was refused when one attempt had waited for 1 s.

A node forgot its line after a second, and tried a decider again. The queue's leader held those attempts back for the turn, while they held the heartbeat key, which the turn needed.
Never holding back a script of several shards gave 2,113 delays in place of the second row's, but 4 refusals, and 129 on 3 ms links: the leader's own clients won every race.
Keeping every line for as long as it is used would trap a crowd that a decider could serve a hundred times faster.

The slowest request now takes 540 to 630 delays, and nothing is refused on links of 1 or 2 ms. On 3 ms links two requests were.

The library itself, with the same clients and 640 jobs on 3 × 3 processes, is still refused on a machine with twice as much work as cores. Each run was cut off after 20 s.

| Queue and messages | Jobs a second, before | Refusals | After | Refusals |
| --- | --- | --- | --- | --- |
| On one shard | 9, 10 | over 130, 133 | 20, 26 | 82, 64 |
| On two | 12, 22 | over 130, 92 | 43, 36 | 51, 16 |

Most are fetches that have waited for 2 s while the producers filled the queue: each attempt in a turn then waits behind 16 writes. Two more runs of the first row had 21 and 31 refusals.
Beside those, holding back no script had 79 and 74, remembering a line for 4 s had 91 and 83, and both together 78 and 32. None was kept.
The final code, in which those writes no longer vote last, did 36 and 39 jobs a second, with 16 and 18 refusals. All were fetches, which a worker repeats.

## Bystanders of a hot account

`hot_accounts.rs` has three accounts that run low and are also read, beside cold ones. Another shard's leader is paused or killed at six instants.
A kill delayed almost nobody. After a pause, up to 1.4% of the bystanders of 5 s missed 50 ms, and up to 2.5% with one hot account. All came in the first 200 ms. So my guess was wrong that the windows recover slowly.

The paused leader had proposed, and not yet voted. Its followers' acks made the timestamp final, the hot shard voted, and the account was in doubt until the election.
Now a leader whose counter is being read **votes last**, and can abandon the transfer until then. The other vote usually comes with those acks, so this costs no delay. No bystander was late in any of those pauses.

At first that held for any key that was being read. But it adds a delay to each link of a chain of exclusive writes: three of twelve load seeds of scripts missed their bound on recovery, and the slowest job waited 878 delays.

Its proposal says that it may wait, and if two say so, neither does. So a transfer between two hot accounts can still be in doubt, and so can one whose account is read only together with other shards.
The benchmark's transfers have only such reads. On 4 × 3 processes with 300 skewed accounts and a leader cut off, 99.8 to 100% of their bystanders were prompt in four runs, both before and after. So the gain is shown only in the simulator.

## What is a limit

- **`KEYS`, `DBSIZE` and hundreds of `TTL`s.** While a key ends or a `TTL` changes in each millisecond, the answer shows two clocks to the millisecond, which [no protocol can](bugs/one-answer-shows-two-times.md).
  `DBSIZE` could count keys until they are deleted, as Redis does. But that is [the wrong answer](bugs/keys-shows-two-times.md) which the refusal replaced.
- **A guarded script that reads a `TTL` on a full shard.** It needs the log, as an `MGET` across shards does, and a full shard keeps its reserve for deletes.
- **Total order under overload.** It has [since been fixed](bugs/total-order-goodput-falls-with-many-nodes.md).

[Large writes on slow links](bugs/large-write-on-slow-link-delays-others.md) and [floods](bugs/floods-delay-other-clients.md) are listed as one issue, since the failing tests of both need a large part to be logged in pieces. That was not tried.

## A model review

It found that [a pause could be taken for a distance, and let a write land late](bugs/pause-taken-for-distance-lets-a-write-land-late.md). These held, on 3 × 3 processes:

- **Offers.** In 5,587 sales from wallets that lived 150 ms, through 174 pauses and restarts, none was paid from a wallet whose end had been seen.
- **Dropped replies.** 3,996 random scripts gave the same replies, errors and data whether they dropped their calls' replies or kept them. One that is too expensive gets the error for reading too much if it drops them.

Voting last has a price: in `hot_reads`, an add whose other shard is slow to be heard is answered at delay 21, not 17.
