# One policy for leadership transfers

Status: current.

**Problem.** Five files decided when a leader gives way, all through methods of `Group` and flags in `Context`. None could be tested without a cluster. Three of eight reasons for a transfer
were counted together, and the log named none. So a run on 180 servers showed about 170 transfers a minute, and not why. Four mechanisms kept transfers from repeating:

| Reason | Before | Now |
| --- | --- | --- |
| The preferred leader is well | The giver waits 30 s, doubled up to 64 min | The same, up to 32 min |
| A complaint | The giver is not offered the leadership for 60 s, doubled up to 64 min | The same |
| A slow machine | The giver adds a surcharge to its save time for 30 s | Doubled up to 32 min, if it was slow throughout its term |
| Stalls | The *taker* of any transfer ignores its own stalls for 60 s | The giver is not offered the leadership for 30 s, doubled up to 32 min |

**Choice.** `Leadership` takes an `Observation` and returns `Advice`. Its one `TransferBackoff` has one cooldown, one base, one limit and one rule for forgetting. It counts its doublings by reason.

## Which transfers should double the wait

Simulated: one shard of three, 50 writes a second, for 30 minutes. In the noisy fleet each machine's saves are 5 ms slower for 5 s in 20 on average, at random, and the figures are means of seven seeds.
In the other case, whichever replica leads is slow.

| Backoff | Noisy fleet: elections | Time under a slow leader | Leading makes slow: elections |
| --- | --- | --- | --- |
| The surcharge always lasts 30 s, as before | 108 | 13.9% | 122 |
| One count of doublings for all reasons | 53 | **33.1%** | 17 |
| A count for each reason | 55 | **32.9%** | 28 |
| The same, but a slow machine counts only if leading has added over 1 ms throughout the term (chosen) | 108 | 14.0% | 28 |

**A wrong guess.** The single count was built first, and passed every test. In a calmer fleet it even looked harmless: 23 elections against 24, and 2.7% against 2.4%.
But useful transfers raise the count too, and then one unlucky term bars a good machine for half an hour. It halves the transfers by no longer leaving slow machines.

So this change does **not** lower the rate of transfers in a noisy fleet. Each of those pays in this model, and the cure must be to make them cheap.

## The surcharge of a short term

A leader gives way before its average over 64 saves has caught up, so its surcharge was too small, and the leadership went round twice: 11 transfers in 160 s. The surcharge of the first 128 saves now averages over eight,
which gives 8 or fewer. The plain mean of the term failed, because it counts the quick saves before the trouble began. The table above was measured before this change.
With it, the first three seeds gave 103 elections and 12.1%, and the other case 29 elections.

## Size, and the load seeds

`Group` went from 176 methods and 28 fields to 135 and 19, and `Context` lost five flags. But `protocol` **grew** by 246 lines, where a model review had expected 300 fewer. Unit tests take 81 of them, the named timers 64, and the reasons about 50.
The four backoffs had been small, and no rule could go. The search for silent replicas might, now that [replicas take turns](bugs/five-replicas-with-a-broken-link-can-have-no-leader.md), but a directed test requires its promptness.

The parent commit misses a bound in 23 of 600 load seeds. With this policy and the turns, the sweep was stopped after 431 seeds. Each of those had reported the same figures as before.
