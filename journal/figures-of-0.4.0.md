# The figures of 0.4.0 on one machine

Status: a record of measurements.

**160,000 offered a second held on 8 × 3:** without a fault, through a kill and through a pause. **Nothing higher held for 60 s,** in seven runs on 10 × 3. So the highest rate shown is [what it was](full-machines.md#the-final-runs).

Two virtual machines were used, one for each section, with 32 EPYC cores that include the generator, and 128 GiB. Each had touched 64 GB of memory after its builds, since [a machine's first run is otherwise lost](first-seconds.md#what-gained-nothing).
These are all the runs, and every audit was clean. Waits are in ms, and CPU is the servers' µs for a booking. *Withheld* is the seconds of processor time that the host took during a run, with its loading and audit.

| Goal | Must | Aim | Result | The must is met |
| --- | --- | --- | --- | --- |
| CPU at 120,000 on 8 × 3, with a median of at most 21 | 110 | 80 | 110, 101, 100; 0.3.0 took 164, 171, 170 | Yes, once barely |
| 8 × 3, also through a kill and a pause | 160,000 | 200,000 | 160,000. Nothing higher was tried | Yes |
| The best number of shards | 200,000 | 260,000 | 10 × 3 missed 200,000, 185,000 and 175,000 | **No** |
| Times the best peer | | 4 | 2.3, or 1.8 as a script | **The aim is missed** |
| 60 × 3 | 100,000 | 157,000 | Missed in its one run | **No** |
| Scripts | 128,000 | | Held in its one run | Once |
| Stock clients | 128,000 | | 110,000 held in its one run. 128,000 was not tried, and [had missed](stock-clients-at-full-load.md) | **No** |

[Bytes to disk](first-seconds.md#bytes-to-disk) and a lone client's wait were not measured again.

## Runs of 60 s

Plain `cargo build --release` of 0.3.0 (39fd952c) and of 0.4.0 (f9c0a53c), each with its own generator, by `scripts/measure --delay 1ms --duration 60s`. There was one rider for four bookings, and no archive.
The runs are in order, and were all fixed beforehand. Every booking's wait counts, and no p99 fell on an unanswered one. Only runs with a fault had elections: two, two, two and three.

| Round | Run | Offered | Committed | Median | p99 | Cross-shard p99 | CPU | Sync | Withheld | Held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.3.0, 8 × 3 | 120,000 | 115,291 | 26.0 | 72.7 | 79.6 | 164 | 1.73 | 83 | **No** |
| | 8 × 3 | 120,000 | 115,291 | 18.7 | 36.8 | 41.1 | 110 | 1.21 | 13 | Yes |
| | 10 × 3 | 185,000 | 177,707 | 27.2 | 60.1 | 66.3 | 103 | 1.49 | 12 | **No** |
| | 10 × 3 | 200,000 | 192,113 | 28.8 | 142 | 148 | 99 | 1.57 | 2 | **No** |
| | 8 × 3 | 160,000 | 153,697 | 20.9 | 37.2 | 42.0 | 96 | 1.31 | 1 | Yes |
| | 8 × 3, `--client plain` | 110,000 | 105,655 | 27.0 | 42.1 | 45.5 | 137 | 1.21 | 2 | Yes |
| 2 | 0.3.0, 8 × 3 | 120,000 | 115,291 | 17.4 | 28.2 | 30.6 | 171 | 1.09 | 1 | Yes |
| | 8 × 3 | 120,000 | 115,291 | 16.6 | 26.1 | 28.1 | 101 | 1.05 | 1 | Yes |
| | 10 × 3, a kill | 185,000 | 177,707 | 24.8 | 47.3 | 52.4 | 98 | 1.40 | 2 | **No** |
| | 10 × 3 | 200,000 | 192,113 | 27.2 | 124 | 130 | 96 | 1.51 | 1 | **No** |
| | 8 × 3, a kill | 160,000 | 153,697 | 20.6 | 33.2 | 36.0 | 91 | 1.31 | 2 | Yes |
| | 60 × 3 | 100,000 | 95,990 | 29.8 | 75.1 | 83.2 | 241 | 1.68 | 5 | **No** |
| 3 | 0.3.0, 8 × 3 | 120,000 | 115,291 | 18.5 | 31.1 | 34.1 | 170 | 1.21 | 6 | Yes |
| | 8 × 3 | 120,000 | 115,291 | 16.6 | 26.4 | 28.4 | 100 | 1.04 | 1 | Yes |
| | 10 × 3, a pause | 185,000 | 177,707 | 25.9 | 68.4 | 73.3 | 99 | 1.48 | 3 | **No** |
| | 10 × 3 | 200,000 | 192,113 | 27.5 | 53.2 | 58.6 | 97 | 1.57 | 2 | **No** |
| | 8 × 3, a pause | 160,000 | 153,697 | 20.8 | 35.2 | 39.4 | 95 | 1.33 | 2 | Yes |
| | 8 × 3, `--client script` | 128,000 | 122,960 | 14.7 | 24.5 | 26.5 | 111 | 1.19 | 0 | Yes |
| | 10 × 3 | 175,000 | 168,100 | 22.3 | 48.1 | 53.5 | 102 | 1.42 | 1 | **No** |

| In the 5 s after | p99 of bystanders | Of the affected | The shard commits again after |
| --- | --- | --- | --- |
| The kill at 160,000 | 29.2 | 92.6 | 50.1 |
| The pause; the resume | 29.5; 30.3 | 170; 41.6 | 108; 37.7 |
| The kill at 185,000 | 41.0 | 101 | 47.8 |
| The pause; the resume | 37.2; 39.7 | 174; 40.5 | 113; 22.8 |

- **185,000 had [held twice](first-seconds.md#runs-of-60-s) on another machine, and that did not repeat.** Both runs with a fault kept the faults' bounds, and missed outside them: 51.6 across shards, and 69.3 for all bookings.
- The host does not explain the misses on 10 × 3 by what it withheld, which was 3 s or less in six of the seven. I did not trace them. So ten shards are not shown to be better than eight.
- 0.3.0's miss was the machine's first run, and the host withheld about a core from it. It is no evidence against 0.3.0.

## Beside other databases

`skein-peers --duration 15s --shards 10` at b2cd11ab, with no added delay, and PostgreSQL 18.6 and Valkey 9.1.0 from conda-forge. **Skein's compiler profile was about 40 commits old.** [The peers' settings](peers.md#peers-that-batch) are as before.
Each system was searched once. Then the highest rates of three of them were repeated twice, in turn, on fresh servers.

| System | Offered | Booked | Median | p99 | CPU | Withheld | Held |
| --- | --- | --- | --- | --- | --- | --- | --- |
| PostgreSQL, batched | 65,000 | 62,324 | 4.8 | 13.1 | 158 | 0 | Yes |
| | 84,500 | 81,115 | 5.0 | 42.4 | 129 | 0 | Yes |
| | 109,850 | 66,281 | 1,240 | No answer | 65 | 0 | No |
| | 96,340 | 62,431 | 1,210 | No answer | 70 | 0 | No |
| | 90,230 | 86,566 | 6.2 | 117 | 126 | 1 | No |
| Skein, script | 160,000 | 146,198 | 15.4 | No answer | 141 | 22 | No |
| | 123,080 | 118,124 | 8.6 | 17.5 | 160 | 3 | Yes |
| | 140,330 | 134,709 | 8.9 | 23.6 | 149 | 1 | Yes |
| | 149,840 | 143,866 | 9.6 | 41.2 | 145 | 2 | Yes |
| | 154,840 | 148,657 | 9.9 | 39.5 | 143 | 1 | Yes |
| Skein, block | 160,000 | 153,648 | 12.3 | 23.2 | 123 | 1 | Yes |
| | 208,000 | 195,324 | 20.5 | No answer | 108 | 1 | No |
| | 182,430 | 175,237 | 13.6 | 27.8 | 114 | 0 | Yes |
| | 194,800 | 187,096 | 15.1 | 41.8 | 110 | 0 | Yes |
| | 201,290 | 193,350 | 15.0 | 70.0 | 106 | 1 | No |
| Valkey | 30,000 | 28,757 | 14.2 | 68.6 | 53 | 0 | No |
| | 23,080 | 22,139 | 14.2 | 64.8 | 67 | 0 | No |
| | 17,750 | 17,004 | 14.0 | 39.3 | 86 | 0 | Yes |
| | 20,240 | 19,410 | 13.9 | 58.0 | 76 | 0 | No |
| *Repeats:* PostgreSQL | 84,500 | 47,334 | 1,410 | No answer | 83 | 0 | No |
| Skein, script | 154,840 | 129,385 | 124 | No answer | 152 | 89 | No |
| Skein, block | 194,800 | 175,214 | 50.4 | No answer | 111 | 42 | No |
| PostgreSQL | 84,500 | 50,525 | 1,310 | No answer | 76 | 0 | No |
| Skein, script | 154,840 | 148,657 | 9.4 | 224 | 135 | 0 | No |
| Skein, block | 194,800 | 182,767 | 20.4 | No answer | 111 | 2 | No |

- **Skein booked 2.3 times as many as PostgreSQL, or 1.8 times as a script,** which is the form most like the peers'. Those are ratios of single runs, **none of which held again.** Two of Skein's four repeats had a busy host.
- PostgreSQL had been put at 65,000, by [a coarser search](one-machine-figures.md#with-no-added-delay) with the traffic of eight shards. Its repeats were each a new cluster's first run, which its run that held was not.
- Valkey kept up with every rate, and missed by its tail. It once held 30,000 for 8 s, so 17,750 probably understates it.

## Earlier figures that no other entry has

These are of builds before 0.4.0, from one or two runs. During `scripts/resize-under-load backup 60000 14 900MB` the cross-shard p99 was 34 to 35, against 29 to 35 without a backup.
Copying one shard at full speed gave 440 MB/s for a backup, 160 to 175 for a restore, and 117 to 143 for a move.
