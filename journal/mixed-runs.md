# Crossing every command with every path

In 0.4.0 a hot sale beside a `PUBLISH` stopped a shard, a script with a flush stopped nodes, and a pipelined sale was refused and applied. Each needs an ordinary command on a rare path.
The simulator had the paths and faults, but its clients sent little besides `APPEND`. The fuzzer and the comparison with Redis had the commands, but started no decider or loan. `skein-lab sim --sessions --mix` has both.

## A seed

- **Four rows of the command table.** Three come from a shuffled lap, so that 62 seeds have every row. The fourth is one of 22 that make every operation between them. Some seeds also add `PUBLISH` or `FLUSHDB` to most requests.
- **One of eight sales,** each written to force a path: one shard, decider, revision, loan, sold out, share, turn, joint batch. So CI's 176 seeds have each of the 22 with each sale once.
- **About 20 waves.** Each sends one row in one form: in a block, a script, a script in a block, or beside one. Pipelines, tokens, watches, lone commands, databases, wrong types and the use of replies are drawn.
- **Circumstances:** level 4 or 5, cold stores, subscribers, blocked readers, lifetimes of days or of milliseconds, moves, handovers, pauses and crashes.

Every request increments a hot counter, so its place in the order is known. The simulator's usual checkers run throughout, and fail on a panic, a contradicted verdict, or a held or skipped part. Then:

1. A model replays the requests in that order, and must give the same replies, messages and data. The order must respect real time and each pipeline.
2. A number that no client was told is a refused write that was applied.
3. A request that failed must fail in the model too, at some instant between its sending and its reply.
4. `OUTCOME` must agree with the first reply.
5. A lone client sends every shape again, and must be served.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| The model | Each call runs by itself on one map, and the script's few branches are evaluated in Rust. | Sending the same script to a sequential session would share the recorder, where the flush's bug was. Valkey would tie the simulator to another program, and lacks `REQUIRE` and undoing. |
| Requests without a reply | Where connections may break, each request also pushes its id to a ledger. | Searching for an order is exponential. A ledger everywhere would not survive `FLUSHALL`, and would add a step to every sale. |
| A flush of the counter | The request then sets the counter to a million times its own id, and the replay follows the model's counter. | Leaving out `FLUSHALL`. |
| Keys that end during the run | A request first asks whether its keys exist. The model ends one when told so, if it has a short lifetime there. | Masking those keys' replies, which checks nothing. |
| Templates | A table in the simulator, which a constant compares with the command table. The server gains one unused `const fn`. | An argument of `Command::new` would put test text in the server. |
| Paths | Read from attempts, loans and deliveries. | Marks do not say which operations took the branch. |

A pair of operation and path must be reached, or be listed as impossible with its reason. A run that reaches a listed pair fails, so the list cannot go stale.

## What went wrong

- **Drawing was not enough.** With the fourth row and all places drawn, 456 seeds took 1,000 s of CPU, and over 20 possible pairs came up in five seeds or fewer. Any change to the protocol could have lost one, and failed CI.
  So the fourth row now gets *aimed* waves: on the hot shard, on a key that all clients read, and as a blind write.
- **The first version caught only one of the three bugs.** The flush needed a blind write before it and a read of that key after it, so calls now often stand between those. The refused sale needed the hot shard to stop just while
  a pipeline waited for it, with nothing else on the other shard. So that sale has nine such waves.
- **The checker of lifetimes reported an early expiry,** in one seed of 1,400. It counted from the last attempt, but a script that reads `PEXPIRETIME` fixes the deadline by a time that an earlier one brought. The client had sent it 22 ms before that, so
  the promise held. A pinned lifetime now counts from the client's request.

The mutants `RevisedPartLosesItsCount`, `ScriptObservesItsFlush` and `DeciderComparesOnlyItsOwnSpans` take out the three fixes, and each is caught by some of CI's seeds.

## What it leaves out

| Left out | Why |
| --- | --- |
| Bugs in a single command | The model shares them. The comparison with Redis looks for those. |
| Refusals in the crowd, large values, crowds of hundreds | Contention and limits may refuse a request. Only a minute without a reply fails. |
| A lone client straight after the rush | It waits 9 s, since a node that still expects a crowd could refuse it. |
| The contents of keyspace events and the feed, and the replies of `PUBSUB`, `SCAN`, `DBSIZE` and `RANDOMKEY` | The model has no answer to compare. Events and those commands only disturb the run. |
| Random replies and `TIME` as a script's input | The model would need the same dice and clock. Their shapes are compared. |
| A script's guesses from its node's own store | The simulated frontend has no store. The runs without sessions have one. |
| `FLUSHALL` or short lifetimes beside broken connections | A flush erases the ledger, and a lost reply loses what its request found. |
| Restricted users, `ASYNC`, level 3, `finalize`, far sites, real storage | There was no time. Each has directed tests. |
