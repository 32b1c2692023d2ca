# Testing scripts from the client's side

Status: current.

## The problem

A rider who books by script never sees the read. The audit of bookings leaned on that read: it knew each attempt's fare, and
when the seat had been seen free. Without care the new style would be both faster and less strictly checked.

## The audit

| The rider hears | What is checked |
| --- | --- |
| Booked, with the fare | The fare was current at some instant of the attempt, and is the one in the record, the wallet and the points. |
| The seat is taken | Its buyer had sent a booking by then. |
| The wallet is short | The wallet is below the highest fare that can have been current, and the seat's sale had not been acknowledged before. |
| Nothing, but it committed | The fare is taken from the record, and then checked as in the first row. |

The record now begins with the fare in every style, so that the script builds it with one concatenation. A plain client that learns
from `OUTCOME` that it committed sends the block again for the fare, which also tests that a token keeps a script's reply.

An optimistic transfer as a script declines by `REQUIRE`. Returning early would be more natural, but that commits the token, and
`OUTCOME` could then not tell a transfer from a decline.

## NOSCRIPT while in doubt

The obvious fallback wraps the client's retry loop: call by digest, and on `NOSCRIPT` call again by source. That forgets that an earlier
copy was lost, so a later `TRYAGAIN` would be reported as "not applied". It would happen just after a failover, when caches are cold.
The fallback is therefore inside the loop. Its test fails if `NOSCRIPT` is allowed to clear the doubt.

## Libraries and the comparison with Redis

Four clients of each library compete through the key's three replicas and another shard. Holders report monotonic times, cut off at the
lease's end, and no two intervals may overlap. One hold in 33 lasts 300 ms, so that the lock is usually held across the failover. To show
that the checks can fail, each also runs with a separate key for each client, and must then find the fault. No library needed a change
to the server.

The random scripts found no difference from Redis 7.0.15 in 13 seeds of 1,500 rounds. In a sample of 3,000, a quarter ended in an
error, of 21 kinds. They avoid what Redis itself does not define: the order of fields is reduced to a checksum inside the script, and
numbers beyond 2^53 are returned as text.

## What the first runs showed

These are from a debug build, 3 × 3 with 1 ms of delay, on a busy machine, at 500 requests a second.

- `tight-accounts` and `cross-shard-reads` as scripts were back under 50 ms 0.3 s after their outages.
- With `--optimistic 1`, where each script reads two of 40 accounts and overwrites them, `tight-accounts` did not recover from its 1 s
  outage in either of two runs: answers fell to about 300 a second while refusals rose to 2,900. Client-side optimistic transfers with
  100 rounds did not recover either.
- With 20 ms on each link, a booking over three shards took 5.1 to 5.4 delays at the client. The first on a fresh cluster took 7.2, and
  `scripts/message-delays` leaves it out, as it does the other first transactions.
