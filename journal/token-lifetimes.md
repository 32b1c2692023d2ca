# A token's lifetime counts from its outcome

Status: current.

## The problem

A token was dated when its transaction was proposed. With tokens kept for 3 s and the other shard down for 6 s, the token was past its time as it
was saved, and a resend was charged again. The simulator had missed it: with short lifetimes its clients always give `SENT`, and `EXPIRED` was judged only
against that. It now also fails a token that is forgotten too soon after a replica first knew it to be committed. The old code failed that within 700 seeds.

## The choice

We could have held the floor under all tokens back for as long as any transaction with a token is open. Then one shard that is down keeps every token of every shard
that shares a transaction with it. Instead the leader dates the token as it delivers, and logs that with the delivery, as a difference that is usually one byte.

That was our first guess at the whole fix, but a delivery can wait too. A leader logs it and some later times, loses its followers, and the entries commit long after. Two
more rules were needed. Each was taken out again to see that it matters:

| Rule | Seeds of 20,000 that fail without it |
| --- | --- |
| A replica samples the token clock at the time when an entry commits, and not at the time in the entry | 4 |
| A leader's samples never pass the date of a token that has yet to commit | 7 |

The first rule had a flaw of its own, which the simulation with real stores found. After a power cut the shard's time leaps on as the log is replayed, which aged
the samples. So only the present leader's blocks are sampled. The new checker had one too: it blamed an `EXPIRED` that had been decided before the token was saved, and answered after.

Keys are different. Their deadlines decide verdicts and replies, so they must be fixed before the vote. A lifetime still counts from the proposal, and the manual now says so.

## `SENT` in the future

A token is kept until its `SENT` has passed, so one in microseconds stayed for good. The simplest place to refuse it is the node that parses the command. But a
node with a wrong clock would then answer a *resend* with an error, although the first attempt had committed. So the leader compares `SENT` with its wall clock, logs
the result with the proposal, and the error is given only if the token is not saved already.

The bound is a week. A day would be too little, for a cluster whose clocks are a day behind is one that we test, and it must go on taking tokens.
