# Forgetting, without trusting a clock

Status: partly replaced: [the shard's time](shard-time.md) no longer follows the wall clock, and [a token's TTL counts from its outcome](token-lifetimes.md).

**Problem.** A shard must remember how each transaction ended, or a late duplicate runs twice and another shard that
asks about it late (*chases* it) is told that something which committed was refused. At 50,000 a second it cannot remember for long. And clocks may jump by an hour.

## Transactions

| Option | Verdict |
| --- | --- |
| Forget after a fixed time, and answer "too old" below a time horizon | A delegate that was paused for longer can only tell its client "maybe". One whose clock is behind has everything turned away. |
| Each delegate sends a low-water mark | One transaction stuck on a dead shard holds the mark, and memory grows for as long as the shard is down. |
| **Each delegate sends its next id, and the few below it that it still awaits** | Chosen, and called its *horizon*. No clock, and no "maybe": a delegate is never told "too old" about something that it awaits. |

Other destinations may still chase a decided transaction, so the shard also asks them whether their majority holds its
end. Lists of ids cost about ten bytes each. A cumulative form would need every shard's log index in every outcome,
and was harder to believe.

"Too old" is not an outcome, for it may reach a deposed leader. That leader logs an abandon, and only if a majority
takes the entry is the transaction refused. A majority that held a delivery never would.

Ids must not repeat even if the delegate's disk is wiped. The fence of its recovery is a number that provably rises
with every start, so it serves as the incarnation. The simulator found that the fence must be saved before it is used.

## Wrong guess: forgetting is cheap

It first ran twice a second over a map of reference-counted outcomes. At 20,000 transactions a second on a virtual
machine, the p99 of every fifth 100 ms was about 15 ms higher than its neighbours': freeing cold allocations cost most
of a microsecond each. Now outcomes are stored encoded and inline, and a sweep comes after 2,048 ends or one second,
whichever is first. The pattern is gone from the series, and quiet shards exchange half as many messages.

## Tokens

The trap: a leader whose clock jumps an hour ahead forgets every token, and a resend books a second seat. So tokens are
kept by the *shard's time*, which is in the log. It follows the leader's wall clock, but never goes back and never gains
more than a sixteenth on real time; tokens are kept a sixteenth longer to match. A token is kept from its `SENT` time if
that is later, so "forgotten" always implies "a resend gets `EXPIRED`", however wrong either clock is.

Each proposal carries the floor below which tokens count as forgotten. A verdict thus never depends on whether a
replica's store has happened to drop the record yet.

The cost: after long downtime the shard's time lags, and tokens are kept longer than configured until it has caught up.
