# A hostile client

Status: a record of a model's review.

A review of scripts, logged verdicts, token lifetimes and metered replies by a model that wrote none of them. Each suspicion from reading the
code became an experiment on real processes: 3 × 3 with `memory` at 256 MiB unless it says otherwise, on a shared machine at a load of 80 to 130.
A **wait** is the longest that a bystander took for an `INCR`, sent every 20 ms to a node of each shard. With no attack it was 6 to 14 ms.

## What was found

### Few steps, much time

Every share of a thread was reckoned in steps. But Lua compares two strings piece by piece between their zero bytes, so with 2,000 zeros one
instruction takes 16 µs. A script of 120 such comparisons takes 2 ms, and passed for a quick one. The sandbox's own clock did not help: it allows
each run 6 ms, and told nobody what a run had used. The compiler is as uneven, for it looks up each name in every enclosing function.

| Attack | Wait before | After |
| --- | --- | --- |
| That script, from 200 connections | 630 ms, and an election | 116 ms |
| The same, hidden behind a read so that only the leader's rerun meets it; 600 in flight | 432 ms, and "shard 0 is unreachable" | 80 ms |
| `SCRIPT LOAD` of 15 KB of nested functions, from 200 connections | 1,446 ms | 93 ms |
| Control: `return 1` from 200 connections | 117 ms | 127 ms |

The control shows that about 120 ms is the load generator's. Each script of a block also got the whole time limit anew.

| Option | Verdict |
| --- | --- |
| Charge for a comparison by its length | Needs a fork of Lua, and leaves collision chains, coercions and the compiler |
| Charge for time on the wall clock | A thread that was descheduled would take an ordinary client for a flood |
| Have the sandbox turn its time into steps | The simulator could no longer repeat a run |
| **The host lends its CPU clock, and a run counts as at least 50 steps for each microsecond** | Chosen. The simulator lends none |

That ends a turn in time, but each quiet connection could still take 6 ms once. So a first try with few steps is **hurried**: it is stopped after
about 0.3 ms and repeated among the busy connections, or at a leader among the expensive requests. A long `SCRIPT LOAD` waits there too.

### Scripts that could never succeed

| Script, on an idle cluster | Got | Cause |
| --- | --- | --- |
| Reads a value of 1 MB, and touches ten shards | "reads too much", after 1,024 rounds and 8 to 11 s | A snapshot has its shard's even share of 8 MiB, and the value never fitted |
| `HSCAN`s a hash of 20,000 fields | The same, after 7 s | Each round finds one more page, and brings all the earlier ones again |
| `SETEX`s forty keys of 1 MB, then reads one | `TRYAGAIN`, "the keys keep changing" | The shard ran out of cost, which it can only report as stale |

A snapshot now says at which key it was cut short. If it also has nothing new, the next attempt goes to that shard alone and is stale on purpose. If
that brings nothing either, the script fails. We did not let every shard exceed its share by one record, for all shards log all snapshots. A hash is fetched
whole once its parts have cost as much. The first two scripts now take 0.07 and 0.3 s, and the third gets an error.

The opposite mistake was made too. A key that is rightly guessed to be absent is never fetched, so every run of its script counted as a guess, and none as a lost
conflict. On a hot key it ran 1,024 times with `TIME` standing still, and then got "reads too much", which a token would save. A round now counts as
a fetch only if it brings a new record, and a script that has seen a key change is told to try again.

### Memory

Eight threads for slow scripts took a node with 256 MiB from 301 to 677 MiB. There is now one thread for each 128 MiB, and at least two. The same
floods take a fresh node to 174 MiB.

### Found twice

What a script saw was under no limit on outputs. One `MGET` of the same key 3,000 times took 1.6 GiB, and 4,000 `GET`s of one large key, or 200 `HGETALL`s, caused an
election. That had just been mended when these runs ended, and we confirmed it. A snapshot now also stops at the limit of a run, which is half the shard's.

## What held

- **The old recipes.** 120 adds raced blocks within 2,000 bytes of the cost limit: every count was right and no node died. A block or a script that was in doubt for 6 s,
  with tokens kept for 3 s, was charged once. A `SENT` in microseconds, of 2⁶³−1 or eight days ahead was refused. Floods of cross-shard `MGET`s, of pipelined `GET`s and of
  `HSCAN … MATCH *y` gave waits of 24, 29 and 42 ms, at most 268 MiB and no election.
- **Against Redis,** 1,815 random pipelines and blocks of scripts gave the same 11,622 replies. They filled, drained and scanned hashes with pages and large fields, chose
  keys by earlier replies, and used `MSETNX`, lifetimes and `FLUSHALL`.
- **Under 24 kills, pauses and cuts** aimed at leaders, 2,185 transfers by script under tokens, a fifth of them sent twice at once, were each applied once. 1,311 sums over all accounts were right,
  whether told as a reply, as an error, by a write or by a `REQUIRE`. A hot counter whose script sometimes needed a page or another shard gave each of 31,157 counts once.
- **On a full disk** (one node), scripts that only read were answered, and so was a resend under a saved token. Any other was refused, even one that only deletes, or that has written before and would not now.
- **The sandbox.** We read all of its unsafe code, and tried 45 scripts with extreme arguments, weak tables, forged proxies and recursion through C. None crashed a node or ran a command that it may not.
- 16,000 scripts in flight that each fetch or write megabytes, and 3,000 connections that hung up on slow scripts, gave waits under 150 ms.

## What remains

- `HGETALL` of 5 to 7 MB of tiny fields from a script gave waits of 130 to 260 ms, against 100 ms for the plain command. The leader reads the hash twice in one turn, to find the run stale and for the snapshot.
- Forty connections that have scripts make replies of 8 MB, and read them slowly, take that node to 1,020 MiB, after 5 s as after 15. We blamed the threads, wrongly. Plain `ECHO`s reach
  514 MiB. Our guess is the clients' budget of 256 MiB, which counts neither the part of a buffer that was sent nor what the allocator keeps.
- Two to eight connections with runaway scripts take all the threads for slow ones, and other slow scripts get `TRYAGAIN`.
- A call's number in a `DECLINED` stops at 16,382.
