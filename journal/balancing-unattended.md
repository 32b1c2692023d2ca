# Balancing without an operator

Status: current.

**Problem.** In a model's trial, sixteen hot trains on one shard of four stayed at 80,000 bookings a second, and made 240,000 after a `rebalance`. A sale is over before a paged operator has logged in. And a shard whose disks filled refused writes beside an empty one.

**Choice.** `skein heal --balance` looks at the nodes' samples every 2 s, and gives ordinary move orders. No node knows of it, so nothing new is stored or sent, and no booking needs it. The rules are in `cluster/src/balance/relief.rs`, which has no I/O or clock.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| The trigger | Each leader's applied transactions, from the status | It misses hot reads. |
| | **The samples of keys** | A shard must have 1.5 times the mean, and 500 keys a second, at every look for 10 s. The sizes of slots cost thousands of reads, so they are asked for only once a plan exists. |
| The plan | That of `rebalance` | It evens out data first, which can take minutes. And it sets each hot spot aside, so it sees no load at all if there are only two or three tags. Read from its code, and not run. |
| | **The hottest slots first, each to the idlest shard** | It is dropped unless the busiest shard that it touches ends 20% below the hot one. |
| Two healers | `Begin` names the slots' epoch | It changes the protocol. Not built. |
| | The shard's turn, as for `replace` | A long move would hold up a promotion. Not built. |
| | **A plan ends when any slot is not where it expects** | An order goes only to the planned source, which runs one move at a time. |
| Space | A fixed 75% | A shard that is written at 12 MB a second passes from there to full in a few seconds. |
| | **75%, after 30 s more of its growth and the time to copy half of it** | It gives up to half of its data to the emptiest shard, but never leaves that with less free space. So shards that share a disk move nothing. |

## Figures

On a quiet 32-core machine, sixteen trains on one shard of four were flooded for 30 s, beside one healer. The last of twelve moves ended after 30, 23 and 21 s, so the first of three runs only just met the goal of 30 s.
The rate went from about 69,000, 79,000 and 67,000 a second to 186,000, 205,000 and 216,000.

The others are one run each, on a machine whose load average was 50 to 180, so the rates say little.

- **Sixteen trains on one shard of four, flooded, with two healers.** Both made the same plan after 11 s. One gave up after the other's first move. The twelve moves ended 26 s after the flood began, with four trains on each shard. The rate went from 21,000–48,000 a second to 61,000–81,000.
- **700 MiB written at 12 MiB a second into a shard with disks of 600 MiB.** Nothing was refused, and two plans moved 70% of its slots. Without the healer, writes were refused from 472 MiB on.
- **An even load** moved nothing in 600 simulated looks, at three rates. That was not run for ten minutes on a real cluster.

## What is left

- A source makes one move at a time, and each took about 1.2 s under the flood. So more than about 15 trains to move, or slots of over 30 MB, miss the 30 s at the default `--rate`.
- A healer that restarts forgets which slots have moved in the last 10 minutes.
- Load is counted in keys, not in CPU or bytes.
- The mutants' catalogue covers only what the simulator runs, so these rules have unit tests and no mutants.
