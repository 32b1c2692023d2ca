# A transfer between two hot accounts holds up the readers of one while the other's leader is paused

Status: no fix is possible. It is [the exception of promise 5](../../docs/promises.md#5-unavailable-means-delay-or-refusal). Found by a model, [in the simulator](../needless-refusals.md#bystanders-of-a-hot-account).

## How it showed

A leader whose counter is being read votes last, so that another leader's pause leaves it in no doubt. If both accounts are being read, neither waits, and reads of the healthy one wait for the other shard's election.

## Why no protocol avoids it

Take a transfer between shards A and B, each of which answers reads of its account alone. If the transfer commits, each goes from the old balance to the new one. Say that B is the first to show the new one.
From then on A must not show the old one, or a client that reads B and then A sees half a transfer. So A has stopped showing it beforehand, and has told B so. That message is A's vote.

Now let B fall silent just as that message is sent. A cannot tell whether B has it and shows the new balance, or lacks it and shows the old one. Either answer of A's is wrong in one of those runs, so A must wait for B.

Voting last only chooses which shard is A. If both accounts are hot, a hot one is. A fixed order of the votes would spare one of the two, for one more message delay in each such transfer, and would change no promise. It was not built.

Only requests that conflict with the transfer wait. Adds that stay within their bounds whichever way it ends pass it.

## Test

`testing/sim/tests/sim/hot_accounts.rs` tests the case that can be helped, and that two hot accounts do not wait for each other.
