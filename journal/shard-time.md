# A shard's time without the wall clock

Status: current.

This replaces the parts on time in [expiry](expiry.md) and [forgetting](forgetting.md). [Outages](outages.md) have since been bridged.

## The problem

Outside tests found three broken promises.

1. `PX 15000` lasted 24 s across a rolling restart of an idle shard. A new leader went on from the last time in the log, plus what it
   had counted since it *saw* that entry. A restarted replica sees it up to 30 s late. Reading the code showed that a pause was
   lost too, for the count used the timers' clock, which leaves pauses out on purpose.
2. A key that `SCAN` had stopped showing came back after a crash. A walk hid due keys by a time that was in no log.
3. A shard whose first leader was a day ahead answered `EXPIRED` to every new `SENT`, also after the clock was corrected. Its time
   closed the gap at a sixteenth, which would have taken 16 days.

One number had three jobs: to measure lifetimes, to be the Unix time, and to bound the `SENT` of forgotten tokens. It now has the first only.

## Lifetimes

| Option | Verdict |
| --- | --- |
| Log the time ten times a second | A sync for each on every idle replica, and a replica that catches up still sees old entries late. |
| Let the time jump when a majority's wall clocks agree | Servers share their time source, and are corrected together. Every hold would end at once. |
| **Every message between replicas carries the sender's reading** | Chosen. About 12 bytes, and no new message. An election collects it from a majority. |

The time no longer follows the wall clock at all, so lifetimes are no longer up to 6% short. The price is that an outage of all replicas
is never made up: keys that lived through it end that much later. While any key has a deadline, the leader logs the time once a second, so that
little more than the outage is lost.

Keeping the largest reading is not enough. A replica that went on counting while the others restarted from the log is ahead of them, and
would end their new holds early when it came to lead. So a higher ballot's reading wins, even if it is smaller (planted: `TimeIgnoresBallots`).

## Walks

Logging the time before a walk answers would not do: a transaction that was proposed earlier can still `PERSIST` the hidden key. So a
leg now reports due keys, and the delegate reads them as any client would, which has them deleted through the log. The simulator's checker had an
exemption for walks over keys with lifetimes, which is how it missed the bug. Without the exemption the seeds catch the old behaviour (`WalkHidesDueKeys`).

## Tokens

A forgotten token's `SENT` must stay below a floor that never goes back. The first plan was a second floor in the store, for `SENT` alone.
But merges choose tables by when half of their tokens die, and with two floors they could have chosen the same table for ever. Instead tokens are dated by a
*token clock*, which rises only as far as a client's `SENT` and the leader's wall clock agree. The floor is what that clock was an hour of shard time ago. One wrong clock
cannot move it. The test against the leader's wall clock stays, so that `OUTCOME … SENT` does not guess about a token that was used without `SENT`; but it is not remembered.

Not solved: if a leader and a client are both ahead for longer than tokens are kept, new tokens are refused until real time catches up.
