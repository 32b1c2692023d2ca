# Bystanders of bulk work, and of accounts in doubt

Status: current. The second part is open.

## Accounts in doubt

**Problem.** While a shard with hot accounts was down for a second, up to a tenth of the requests that did not need it missed their bound in the next five.
The simulator's bound on bystanders leaves out every request that names an account in doubt, so it showed 100%. Its report now also counts all that did not need the shard.

The leader is exact. With a debit of 6 in doubt at a balance of 10, it lets credits and debits of up to 4 pass, and refuses only what depends on the outcome. But its first refusal made the delegate
narrow its window for *all* adds to that key to an occasional probe. So the requests that the leader would have passed never reached it.

`sim --load`, seeds 0, 20, … 140: twelve accounts near zero on four shards, one of which is down for a second. These are the percentages of late requests among those that did not need it, in that second.

| Option | By seed | Mean | In the next second |
| --- | --- | --- | --- |
| One window for all adds to a key | 41, 46, 11, 24, 15, 27, 14, 28 | 25.7 | 1.3 |
| **One for each amount, to three binary digits** | 26, 40, 5, 12, 9, 16, 9, 26 | 17.9 | 0.6 |
| No windows for keys at all, as a floor | 25, 39, 4, 14, 5, 14, 8, 23 | 16.5 | 0.2 |

So a third of the misses were needless, and most of those are gone. Over five seconds that is from 5.4% to 3.7%. It was not measured on real processes.
The leader could instead tell the delegate which amounts pass. That changes with every credit, and needs a new message.

What is left was refused by a leader, or waited there. Two more ideas were not built:

- **A transaction that this shard has declined** writes nothing here, whatever its outcome. It still holds back a credit that would change its verdict, since a new leader must repeat that vote. Logging the vote, as a
  [withdrawal](withdrawals.md) does, would free it. I did not count how many misses that is.
- **A fixed order of the votes** spares the shard that votes last, and doubles the time in which the other can be caught. By reasoning, that gains nothing on average.

## Bulk work

**Problem.** A few connections that scan, read pipelines and commit wide blocks were reported to raise the p99 of small writes from 11 ms to between 70 and 110. The report had no script.
[`bulk-work.go`](data/bulk-work.go) is my attempt at one: 2,000 transfers a second on 3 × 3 with 1 ms links and one disk, beside two connections for each kind of bulk work.

These are the transfers' p99 in ms, on 32 quiet cores, with values of 100 bytes, in three runs of 2 s.

| Beside | Before [optimistic reads](optimistic-reads.md) | With them |
| --- | --- | --- |
| Nothing | 11, 12, 12 | 12, 12, 13 |
| `SCAN … COUNT 5000` | 13, 14, 14 | 14, 14, 13 |
| Pipelines of 10,000 `GET`s | 14, 14, 15 | 14, 15, 14 |
| The same of the transfers' own keys | 14, 15, 15 | 14, 19, 14 |
| Pipelines of 10,000 `SET`s | 17, 17, 17 | 15, 19, 17 |
| Blocks of 1,000 `SET`s | 14, 16, 15 | 14, 18, 14 |
| Blocks of 9,000 | 23, 24, 24 | 22, 26, 25 |
| Scans, reads and blocks of 5,000 together | 21, 22, 22 | 20, 24, 22 |
| Nothing, just afterwards | 11, 16, 12 | 11, **96**, 13 |

The one run at 96 ms was not traced. More bytes or more connections come nearer to the report. These are three runs of 4 s, with optimistic reads.

| Beside | Values of 1,000 bytes, two connections each | Values of 100, four each |
| --- | --- | --- |
| Nothing | 11, 11, 12 | 12, 12, 11 |
| Blocks of 1,000 `SET`s | 30, 22, 21 | 18, 17, 15 |
| Blocks of 9,000 | Each got an error, presumably for its size | 36, 36, 32 |
| Blocks of 2,000 `INCRBY`s on the transfers' own keys | 19, 18, 18 | 23, 22, 21 |
| Scans, reads and blocks of 5,000 together | **69, 42, 41**, with seconds of up to 88 | 31, 30, 26 |

**So the aim of twice the quiet p99 is missed, and nothing was changed for it.** I had guessed that locks on shared keys were the cause, but that row is among the mildest. The wait grows with the bytes in a block, and the
median grows with it. That fits [the known cause](bugs/floods-delay-other-clients.md): a part is one entry, which small writes follow through the leader's loop, the links and the sync. It was not traced.
The cure would then be to log a large part in pieces. Longer rests would make fewer writes meet one, but for the p99 that must be fewer than one in a hundred.
