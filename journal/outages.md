# Deadlines through an outage

Status: current.

## The problem

[A shard's time](shard-time.md) stands still while all its machines are down, and every deadline was stored in it. So [a key outlived its `EXAT`](bugs/key-outlives-its-deadline-after-a-power-cut.md) by the length of a power cut.

| Option | Verdict |
| --- | --- |
| Let the shard's time leap by what the wall clocks say of the outage | It is by far the least code, and covers fields. But machines that boot with the same wrong hardware clock would end every lock and token at once. |
| After an outage, rewrite the deadlines that were Unix times | The shard would be closed for a pass over all of them, at about 31,000 a second. |
| Store both a TTL and the Unix time | Every record would grow by a field. |
| **Store a Unix deadline as one, and have other shards count on for TTLs** | Chosen. |

## Unix deadlines

From level 5 on, a key's Unix deadline is stored with its top bit set, which no deadline had. A transaction turns it into the shard's time by the offset that is logged with it anyway. So no record, entry or booking has grown.
Moves and restores leave such a deadline as it is, and `RENAME` and `COPY` carry it over. The expiry index has them in a range of its own.

The offset used to follow the leader's wall clock, so one wrong clock would now have ended keys. It moves only as far as a majority's clocks are all on one side of it. Any answer to a ping is a lower bound on a peer's clock, however slow it was.
The leader's own clock must be among that majority unless it is known to be wrong, or the delays of the answers would move the offset to and fro. Stream ids use the same offset, so one wrong clock no longer spoils those either.

## TTLs

While a shard has any deadline, its leader leaves its time with five **keepers**, which are nodes of other shards, at its election and every 10 s. They count on by their monotonic clocks, a thousandth too slowly.

The leap must come before the new leader's first block. A deadline that is set, or a token's age that is sampled, by the count that stood still would end early with a later leap. So a candidate that has seen no leader since it started asks the keepers,
and its peers for their wall clocks, along with its `Prepare`. No answer waits for a disk, so they come before the promises.

## What it costs

- If no keeper answers, the first election after an outage takes up to about 200 ms longer.
- Shards that share no transaction now exchange five small messages in 10 s, if they have deadlines. The check of genuineness allows those, since they tell of no transaction.
- If most of a shard's wall clocks are set forward, its keys' Unix deadlines pass, as in Redis. A sole replica's clock is such a majority. They used to be fixed when they were given.
- When all clocks are set, the shard follows at its next pings and not at once. That takes 0.1 s under load, and up to about 2 s when idle.

## What is left

TTLs still end late after the whole cluster has been down, since only wall clocks have measured that. [A field's Unix deadline](bugs/field-outlives-its-deadline-after-a-power-cut.md) is still stored as a TTL.
