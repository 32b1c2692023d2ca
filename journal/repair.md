# Repairing a range from a peer

Status: current. [Parity](parity.md) now mends small damage without a peer.

**Problem.** One flipped bit cost a replica its whole copy, and nothing looked for damage before a client needed the key. So damage could gather
unseen, and one bit on each of two replicas stopped the shard until an operator came, although every key was sound somewhere.

Replicas have their own checkpoints and merges, so no peer has the same table. They are also at different places in the log, and each works out a
transaction's writes for itself. A replica that must apply `ADD wallet` needs the wallet as it was *before*, which the leader has already overwritten.

## Options

None but the last was built. These are reasons, not measurements.

| | Why not |
| --- | --- |
| Parity in each table | Needs no peer, but mends only as much as was paid for in advance. It was [added later](parity.md). |
| Copy the peer's present records | Wrong whenever the peer is ahead: the replica would apply the add twice. |
| Make tables identical on all replicas, as TigerBeetle does | Then a block can simply be fetched. But all replicas would flush and merge at the same moment, and [staggering them](more-data-than-memory.md) is what hides that from clients. |
| A log index in every row on disk | Costs about a tenth more room for small keys, and a merge drops the old version all the same. |
| **Count the writes, and ask for the range as of any count in a window** | Chosen. |

The count, or *sequence number*, is the same on all replicas because they apply the same deliveries in the same order, which the simulator checks. The argument
is at the top of [`repair.rs`](../crates/storage/src/store/repair.rs). It costs four bytes for each row in memory and two numbers for each run on disk. The memtable already kept every version of a
row until the next checkpoint, because it only appends, so a peer can look back that far for nothing.

## What I had not seen at first

- **A patch from after the last checkpoint must not go to disk**, for a restart would apply the log over it. But the applier that waits for the patch is
  also what makes the next checkpoint. So a patch first serves from memory, and the table is rewritten later.
- **A block of a small run spans a wide range of keys**, at worst the whole store. So the peer sends only what was written since that run began, if it still has the deletes.
- **A lookup can fail in a block that does not hold its key**, when two 16-bit tags agree. No patch would cover that key. A damaged table is therefore searched without its locator, which also makes a damaged locator harmless.
- **A merge or a purge that began before a repair must not end after it.** [The faulty disk](faulty-disk.md) led me to that.
- **Name lookups share a pool of threads with cold reads.** Had those reads waited there for a repair, a hot damaged key would have kept the node from dialling its peer. They wait in a thread of their own.

## The scrub

It reads past the page cache, which would hide the disk's state and lose its hot pages. A fixed rate would have 24 nodes on one disk reading all the time. So a table is
due after a period that grows with the store, which makes 1 MiB/s on average. Under load most tables are merged away sooner. After a start all are due, at 16 MiB/s.

## Measured

One shard of three with a million keys (131 MB), on a busy machine. All three nodes were killed, one random bit was flipped in a table of each, and they were restarted. A client at once read every key.

| | |
| --- | --- |
| All keys read back, and right | in 9.4 s; 8.2 s with no damage |
| Slowest `MGET` of 1,000 keys | 27 ms; 17 ms with no damage |
| All three tables replaced | within 10 s of the restart, two of them found by the scrub |
| From the log's line on the damage to the new table | 0.1 to 0.3 s |
| Fetched | 2, 6 and 31 kB |

The tests in `cli/tests/cluster/repair.rs` do the same on running nodes under load, and change the damaged keys. [The faulty disk](faulty-disk.md) does it at random.

## A repair that stood still

A check flipped three bits in every table of one replica after another, without waiting for repairs. In one run of two, two replicas kept four damaged tables each
for minutes, and the third, which lagged, asked for a snapshot every 0.3 s and never got a sound one. No answer was wrong. Listing the runs and the holes of the three folders showed why:

- All eight tables held old tokens. Those are seldom read or merged, and the nodes were restarted before the scrub's first pass, so damage had gathered there.
- **One block was damaged on both current replicas.** The third had that block sound, but stood at write 2,980, and their horizons were at 3,386 and beyond.
  So the present design could not have made either replica whole.
- **Of the 22 other holes, all in different keys, 14 were blocked too.** Every merge of tokens raises their horizon to the present. A peer must then read
  the range in all of its runs, and gives up at a hole in any. A block of a small run spans a few percent of all keys, so such overlaps are common, and
  a table is rewritten only once all its holes are filled.
- The third replica was below its peers' horizons too, so only a snapshot could help it, and a damaged table cannot be sent.

What changed is what the nodes say. A repair that has lacked a patch for five seconds is reported as one that cannot be done, and asks once a second unless a read waits.
After eight failed transfers from one peer a replica pauses for 3 s between attempts, and it logs only the attempts whose number is a power of two.
Restarted on those folders, the three logged 61 lines in a minute, and each reported its stall.

**The blocking by old tokens was ended later.** Leaving out the peer's older runs would bring back a token whose delete the peer has merged away. So a space now has a second horizon, for dropped
deletes alone, and a peer leaves out its older runs unless that one forbids it. Expiring tokens raise it only as far as the oldest runs. Neither horizon goes to the present for a merge that found nothing dead,
which also lets a replica that lags be of use for longer. So a hole in a new run no longer waits for a peer's hole in an old one, and they are mended from the newest down.
`holes_among_old_and_new_tokens_do_not_block_each_other` fails without this. The check that found the stall was not run again, and nothing mends a block that both had lost.

## Limits

- A range that is damaged on every replica is lost. The unit is a block of about 1 KiB.
- Holes in different keys can block each other if their ranges [overlap on every replica](bugs/overlapping-holes-after-crash.md) in runs of about the same age, and a sound replica that lags may be of no help.
- A replica that is far behind *and* stuck on a damaged key may find that no peer has the range as it was. Its store is then [replaced](progress.md), as it is for a range over 64 MiB, whether or not a read waits.
- The log and the list of tables are neither scrubbed nor repaired. They are read at a start, and damage there means a rebuild.
- `SCAN` and the background expiry wait for the rewritten table, and not only for the patch.
