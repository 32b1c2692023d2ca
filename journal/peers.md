# Setting up the peers

Status: current.

In this entry a *peer* is a database that Skein is compared with, and not another replica.

A comparison is worth something only if the other side's experts would sign it. So etcd 3.4.23 and PostgreSQL 15.18,
from Debian 12, get the booking written the way that suits each best, and wherever there was doubt it went their way.

The figures here are from single runs of 5 or 6 s on a 32-core machine that was **shared and overloaded** (load average
60 to 130). They were good for choosing settings, and are not results. All of these runs passed the audit.

## One driver

The load threads of `skein-kestrel` are generic over a three-method trait, so a peer has the same arrivals, record, audit and
verdict as Skein, and Skein's own path has no dynamic dispatch added. A peer supplies a read, a booking, a load and a
dump; the audit reads the dump in place of a cluster. A RESP proxy in front of each peer would have left the driver
untouched, but charged the peers for a hop, and was not built.

The clients live in `peers/`, outside the default build. etcd's ready-made Rust clients need `protoc`, so the few
messages are declared in our own code and sent with `h2`.

## In the peers' favour

- **The hot count is split.** A departure's count of sold seats is kept in 64 parts, which the audit sums. Skein keeps
  one key.
- **No tokens.** Nothing fails during a run, so the peers save nothing by which to recognise a resend. Skein does.
- **No housekeeping within a run**: no checkpoint in PostgreSQL, and no compaction in etcd. In service both need them.
- **Read committed is not serializable.** It passes this audit because constraints and row locks guard the seat and the
  wallet.

Against them: each is one group of three with one leader, which is what the package offers, while Skein spreads eight
leaders over the same cores. `--shards 1` takes that away.

## PostgreSQL

A primary and two streaming standbys, with `synchronous_standby_names = 'ANY 1 (*)'` and `synchronous_commit = on`: two
of three copies are synced before the acknowledgment. `peers/src/postgres/settings.conf` has the rest.

The booking is one prepared call of a stored function over tables with integer keys, so no lock is held across a round
trip. A taken seat and a short wallet break constraints, which spares serializable the predicate lock on the seats'
index that a read would take. The rider's first read is one statement, pipelined on connections of its own, and at read
committed in both variants since the booking checks again. A serialization failure is repeated at once, without a new
read. Up to 192 connections book, and the most recently used goes first. Log files are made before the first run and
reused by later ones.

At 7,000 offered a second, of which 6,727 can be booked:

| | Serializable: booked, median, CPU each | Read committed |
| --- | --- | --- |
| The count in 1 part | 4,723, 948 ms, 930 µs | 6,348, 8.6 ms, 646 µs |
| 64 parts (kept) | 6,727, 6.9 ms, 603 µs | 6,727, 4.3 ms, 584 µs |
| 256 parts | 6,727, 3.8 ms, 681 µs | 6,727, 3.0 ms, 586 µs |
| 64 parts, `commit_delay = 200` | 6,727, 3.4 ms, 674 µs | 6,727, 3.5 ms, 614 µs |

Splitting matters: with one part, neither level kept up. The last two rows have lower medians and use no less CPU, but
the machine's load was falling as they ran, so they decide nothing; they deserve another look on a quiet machine. So does
the number of connections, which was not varied.

## etcd

Three members with their default syncing, and all requests sent to the leader over eight connections, with up to 512
bookings under way. etcd cannot add to a value, so the first read fetches all five values in one linearizable
transaction, and the booking compares their revisions. One that fails returns the new values, so a retry is one round
trip. Keys are nine or ten bytes. `GOGC=800`, the map freelist and a larger quota are set on etcd's and Go's general
advice, and were not measured one by one.

What was measured is how often the backend commits its batch. At 3,000 offered a second, more than it could take there,
twice each:

| `--backend-batch-interval` | Booked a second | CPU each |
| --- | --- | --- |
| 100 ms (the default) | 1,280 and 1,237 | 1,998 and 2,053 µs |
| 25 ms | 1,258 and 1,806 | 1,684 and 1,542 µs |
| 10 ms (kept) | 1,541 and 1,944 | 1,328 and 1,471 µs |

Smaller batches are cheaper. The likely reason is that in this version each transaction starts by copying the writes
that await the next batch.

## Overload

A peer's rider who has queued for a second is refused, which counts as over the bound. That rider was over it already,
and a run at too high a rate then ends a second or two late instead of a minute.

## Peers that batch

The peers above commit each booking by itself, which is not how they would be run at a holiday peak. Two more read the fare at the server, as Skein's script does, and commit
all bookings that wait at a connection together. Each train uses one of 16 connections, so no two of them want the same seat or count. A booking that shares its seat or wallet with
an earlier one of its batch waits for the next.

- **PostgreSQL** takes a batch in [one statement](../testing/peers/src/postgres/batch.sql), at read committed. It locks wallets and then points in the order of their riders.
- **Valkey** takes a pipeline of [script calls](../testing/peers/src/valkey/booking.lua) that ends with `WAITAOF 1 1`, with `appendfsync always` on all three servers.
  It makes five calls for a booking, by `MGET` and `MSET`. It has no failover here, and its reads can see writes that are not synced yet.

So the trait now has one method for a booking, and a peer says whether it reads first. Neither saves a token, and no rewrite or checkpoint falls within a run.
