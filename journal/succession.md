# A transfer of leadership in one message delay

Status: current. [What it costs on real processes](quick-transfers.md) was measured later.

**Problem.** A transfer was a whole election and then a search: five message delays (δ) and three saves until the heir served, and two more δ until others had found it. It abandoned the transactions
that it overtook, and Skein's client sent all its requests again. On [noisy machines](noisy-fleet.md) leaders must move often, so that has to be cheap. `protocol/src/group/succession.rs` has the steps.

| Option | Verdict |
| --- | --- |
| The leader finishes its open transactions first | Not built. New ones would wait for a whole commit at the very leader that is too slow. |
| The heir saves its ballot ahead of time, and leads on receipt | Not built. It would spare the one save, for a new field in the hard state and a promise that is not on disk. |
| The former leader forwards requests | Not built. Telling the senders costs the same δ, and also redirects proposals and votes. |
| **The leader promises unasked, and that promise commits the heir's log** | Chosen. Nothing stored changes, and each step falls back to the ordinary election. |

## What it costs now

The most δ that any request takes beyond its usual time, with disks that take no time (`succession::no_request_is_dropped_or_waits_long`). None needs a second attempt.

| The delegate | A write | A read |
| --- | --- | --- |
| Another shard's leader, or the third replica | 1 | 3 |
| The former leader, the heir, or a node that is not told | 2 | 3 |

A read loses three only if its confirmation was on the way back. Real machines add one save, and the time for the heir's store to apply the last blocks. Five replicas get the redirection, but still hold a whole election.

## Wrong guesses

- **That others could simply be told the heir's ballot.** If the heir never campaigns, the next leader may have a lower one, and would be ignored for a second. They are told only its name.
- **That a leader's partners are the shards whose leaders it has heard.** The simulator's check of genuineness objected. They are the shards that it has exchanged requests with.
- **That the former leader could trust its heir until it suspects it.** With two hung disks it then sent writes that could never be refused. It now does so for 50 ms.
- **That an heir should await the answers of the leaders that it greets.** Across broken links it complained of leaders that it did not need, and a test had 18 elections where 12 are allowed.
