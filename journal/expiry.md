# Expiry

Status: partly replaced by [the shard's time](shard-time.md), [dates](dating.md) and [the promise of when a TTL starts](promises-instead-of-cures.md).

## The problem

A seat hold must end once and for everybody, through failovers and wrong clocks, and its space must come back. Strings
without deadlines must pay nothing for that.

The obvious way, to treat a key as absent once its deadline is before the transaction's time, is wrong here. A
transaction's time is fixed when it is proposed, and transactions do not take effect in that order, so the next one can
find the key alive again. That is now the planted bug `DueKeyLooksAbsent`, and the simulator found it within 42 seeds.
So a key is absent only when an ordinary, conditional delete has gone through the log. The questions are who proposes
that, and when.

## Keys that somebody touches

1. **The leader looks at each part's keys as it proposes, and puts a delete in front.** This was the first plan, and was
   dropped on paper. It is a lookup for every key of every transaction, or else a second structure that says when to skip
   that. And it misses a deadline that an undelivered transaction ahead in the line is about to set, so that needs a third.
2. **Certifying notices.** It has the record in hand anyway, so this is one comparison. A part that meets a due key gives
   no verdict, and its transaction is *postponed*: nothing is written, not even the token. The delegate has the key
   deleted, and tries again. Reads go the same way, and the leader knows nothing of expiry.

We took the second. It is exact, as no transaction sees a key that is due by its own time, and the price falls on the one
command that meets the key before the leader's own search does: a `GET` took 15.6 ms instead of 6.7.

## Keys that nobody touches

Each deadline is also a record in a *timetable*, which the store sorts by time. It is written with the key, so it is in
every checkpoint and snapshot, and a new leader has nothing to rebuild. Twice a second the leader has a background thread
read the timetable's head, and its own delegate expires those keys, 256 to a transaction. The store remembers how early
the first entry can be, so a shard without deadlines never reads anything.

A plain `SET` still does not read the old record. It leaves the old entry behind, which in its time deletes nothing.

500,000 keys with one deadline were gone in 16 s, which is 31,000 a second. A client's `SET`s beside that took 6.6 ms in
the median and 50 ms at the 99th percentile. Only one such transaction runs at a time, so a shard that is given deadlines
faster than that for long falls behind. That costs disk, and no answer is wrong.

## Time

Deadlines use the shard's time, which was made for tokens: it never went back and never ran much ahead. Two things
that were harmless for tokens were not for holds.

- **It stood still when the wall clock went back**, for an hour if need be. Now it slows by at most a sixteenth.
- **A new leader went on from the last time in the log**, which on an idle shard is up to 30 s old. Now it adds what its
  own monotonic clock has counted since it saw that entry.

After a whole shard has been down, its time lags, and catches up at a sixteenth. Taken as the shard's time, `EXPIREAT`
ten seconds from now would then wait for hours. So the leader turns a Unix time into a lifetime by its wall clock as it
proposes. What remains is that lifetimes are up to 6% short while the time catches up. Letting the time jump when a
majority's wall clocks agree would end that, but needs the clocks in the acks.

## What it cost the bookings

CPU time of the four leaders' event loops, for 12 s of 10,000 bookings a second. The builds before and after hashes,
expiry and flushes (`d723f71`) ran at the same time, so as to share the same noise.

| Build | Four pairs of runs |
| --- | --- |
| As first written | +2.3%, +1.8%, +2.6%, +2.0% |
| With the new verdicts and answers boxed, and records no longer moved through the check for deadlines | +1.1%, +1.7%, +1.7%, +0.9% |

I had watched the sizes of `Op` and `Record`, and not those of `Verdict`, `Answer` and the delegate's job. A profile showed
the difference as `memmove`. A test now holds the sizes of all but the last.

All numbers are from a 32-core machine that was shared and overloaded (load 45 to 137), with 1 ms of delay on every
link. Those for expiry are from one shard of three replicas.
