# Streams

Status: current, and continued by [Consumer groups](consumer-groups.md).

## The problem

BullMQ, RQ and socket.io's streams adapter failed at their first `XADD`. Three things made streams harder than [lists](collections.md). An append should cost little at any
length. An automatic id depends on the time, and yet every replica and every later leader must find the same one. And BullMQ appends to one hot stream from Lua, where each
result that a script sees is a condition of its commit.

## The layout

| Option | Verdict |
| --- | --- |
| One element of the tree for each entry | That is a list. `RPUSH` costs 6,809 bytes at 10,000 elements and 13,453 at ten million, because it rewrites a path |
| Blocks numbered in order, without a tree | Not built. A search by id would read a block at each step, `XDEL` would leave holes, and compaction would need a second rule for dead pages |
| **Blocks of 1 KiB as the tree's elements, with the newest in the key's record** | Chosen. About 29 of 30 small appends write one record. Repair and compaction see an ordinary collection |

A block begins with its last id, its count and its size. The tree already keeps 32 bytes of each large element in its node, so searching and trimming read no block that they pass.
The tree counts blocks and not entries, so a trim adds up those counts from the nearer end.

The header is a new variant of `Value`, because postcard allows no new field in `Collection`. The collection's hash table holds the [consumer groups](consumer-groups.md).

Bytes of cost for entries of 24 bytes (`one_entry_is_cheap_in_a_long_stream`). Appends are means of 1,000, and vary with how full the root is.

| Entries | 10,000 | 200,000 | 10,000,000 |
| --- | --- | --- | --- |
| `XADD` | 3,578 | 4,277 | 2,669 |
| With `MAXLEN ~` | 3,805 | 4,428 | 2,893 |
| With `MINID ~`, which searches each time | 8,717 | 10,401 | 11,410 |
| With an exact `MAXLEN`, which rewrites the first block | 11,192 | 14,806 | 18,514 |
| `XREAD` of the newest ten | 4,321 | 3,841 | 3,649 |
| `XRANGE` of ten in the middle | 8,063 | 9,188 | 11,678 |
| `XDEL` | 11,259 | 13,365 | 17,097 |

On 3 × 3 nodes of the dev profile, on a machine at a load of 45 to 63, 16 pipelines of 100 appended 212,000 entries a second where `RPUSH` reached 72,000 just after. Later, on the way
from 1.5 to 10.5 million entries, it was 83,000 to 126,000, and the leader's CPU time for an entry went from 11.2 to 12.7 µs. These are single runs.

**`~` does not mean whole blocks.** It removes multiples of 100 entries, or of about 4 KiB if that is fewer. So the header alone tells that most appends have nothing to trim, and the
lengths are those of Redis while entries are small.

**The lists' rule for rebuilding was wrong here.** They copy what stays if that is under a third of the elements. With 4,000 entries of 20 KB and `MAXLEN ~ 1000`, that copy passes the cost
limit, and so would that of every later append. A stream knows its bytes, and rebuilds only if that is cheaper.

## Ids

| Source of the time | Verdict |
| --- | --- |
| The delegate's clock, sent in the step | Simplest. But one node whose clock is a year ahead would spoil a stream's ids for a year |
| A [date](dating.md) | Three more message delays across shards, for a precision that nobody needs: the order comes from the last id |
| **The Unix time that is logged with the proposal** | Chosen. Successors repeat it, and a leader with a wrong clock hands over |

## Scripts

A run cannot know the time of its proposal, so it pins its own in the step. The shard uses that if it is at most 5 s behind and 100 ms ahead, and otherwise its own time. A script that saw the
wrong id is then stale, and its next run has the shard's time. Requiring that time in the first run would have cost every script a rerun.

Pinning does not help on a hot stream, where any other append changes the id. But most scripts drop the reply of `XADD`.

| How to know that | Verdict |
| --- | --- |
| Run twice with different ids, and compare | Not sound: two samples prove nothing |
| Give the script a lazy value | It would not be a Lua string |
| **Ask how many results the caller takes** | Chosen. It is exact. Lua's API does not tell, so one function reads the interpreter's `CallInfo` |

Such a call expects only that its step succeeds, so `pcall` still catches `WRONGTYPE`. With 36 clients on all nine nodes for 4 s, on the same busy machine:

| All on one key | A second | Fewest and most for a client | Refused |
| --- | --- | --- | --- |
| Plain `XADD MAXLEN ~` | 3,533 | 380, 417 | 0 |
| A script of one shard that returns the id | 3,271 | 349, 380 | 0 |
| One of two shards that drops it | 1,282 | 110, 197 | 0 |
| One of two shards that returns it | 201 | 15, 39 | 0 |
| One of two shards that drops the reply of `RPUSH` | 84 | 4, 17 | 19 |

The last row shows what the same rule would gain for other commands. It is sound for any of them, but `Recorder::ignore` applies it only to streams so far.

BullMQ's `add` on a queue with a hash tag ran at 470 to 750 a second with no refusal, except in the first seconds of a new queue, where up to 91 were refused. I blamed the stream. With its `XADD`s taken out,
it had up to 85 such refusals, and then 790 to 870 a second. So the cause is elsewhere. A likely one is that it names a key after a counter, which the leader's rerun has not locked.

## `MEMORY USAGE`

Tables and streams keep their sizes in their headers. A list does not, and its header can gain no field. So it is estimated from five evenly spaced elements. The figure is of the records before compression.

## What is not solved

- A script that uses the id, and spans shards or is too slow for its leader, races with every other append.
- Removing half of ten million entries in one exact `XTRIM` is too expensive. Removing one million took 0.23 s, and all but 10,000 took 0.08 s.
- Under a key of over 2 KiB, the 10,000 entries that `~` removes at most can be too expensive if each has a block of its own. A lower `LIMIT` helps.
- Blocks that `XDEL` has thinned are not merged.
- The simulator's reference model has no clock. It compares ids only in streams whose last id is far in the future, and directed tests check the others.
