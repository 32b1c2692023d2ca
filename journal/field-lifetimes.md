# Lifetimes for a hash's fields

Status: current.

This continues [Expiry](expiry.md).

## The problem

A model that wrote a booking service needed a key, an index and a sweeper for each hold. Redis 7.4 and Valkey 9 give a field its own lifetime. Here that must follow the rules for keys: a field ends once, for everybody,
through failovers, moves and restores. A hash without such fields must pay nothing.

## One deadline for the protocol

| Option | Why, or why not |
| --- | --- |
| A second kind of entry in the expiry index | Postponing, dating, compaction, repair, moves and restores would each need to know it. |
| **The record's deadline is the next time at which anything in it is due** | Chosen. To the index, compaction, repair, moves and restores it is a key with a lifetime. Only steps look inside. |

The key's own deadline then moves into the header. All times there are on the hash's own scale, which only the record's deadline ties to the shard's. A move or a restore shifts that one number, and no page.

The fields' deadlines lie in the tree that sorted sets use and hashes did not, once by time and once by name. A flag beside each value would have spared the second, but the first `HEXPIRE` on a large hash would have rewritten it.
As it is, no read of a value changed.

A step on a field's deadline holds the same operation as one on a key's. So scripts' expectations, pinned deadlines and the limit of one clock apply as they are.

## Crowds

A transaction that meets a due key is postponed until that has been removed. If a field ends every millisecond, the next is due by then, and nobody is ever served. A busy train's holds are just that.

| Option | Why, or why not |
| --- | --- |
| Round all deadlines up | Every lone hold would be late. |
| If a removal leaves three fields that end within 100 ms, they go together with the last of them | Built first. [Fields were seen up to 100 ms late](bugs/crowded-fields-end-late.md), which no key is. |
| Only the named field counts | `HGETALL` and `HLEN` would still starve. |
| A retry may see the hash as its removal has left it | It could see a later write beside a field that had ended before that write. |
| The retry removes due fields itself | A read would become a write, and a leader's new run of a script would lose the step. |
| **Reads leave due fields out, and a write waits only for the field that it names** | Chosen. It was rejected at first, because a new leader could bring a field back. That takes one more rule, and no new format. |

A read that finds a field gone shows that the time has passed its deadline. So its run says since when it is true, beside until when:

- **A logged transaction** has its date in the log already. With several shards it is dated like one that shows the time, so its verdict holds for its whole span.
  If a field that it has read ends within a second, its shard becomes the reference.
- **A read without the log** is answered once an entry with that time has committed. Reads share that entry, so there is at most one for each millisecond in which a field ends.
- **An optimistic read of several shards** fails if the field has ended after its watermark.
- **A script** is answered from a fetched hash only for the fields that the fetch had asked for.
- **A loan** must not leave the name of a field open in such a hash. [That was overlooked at first](bugs/revised-write-meets-a-due-field.md).
- **A move** needed nothing, since its flip already waits until no lifetime can grow.
- **`WATCH`** counts the ended fields into the version, removed or not. At first a removal gave a new version, so `EXEC` failed for a field that had ended before the `WATCH`.

A key is now due only at its end, also for `KEYS` and `DBSIZE`. Before, a hash with any due field made their snapshot start again.
As reads no longer have fields removed, the search for due keys goes on at once when a step has left some.

## The feed

An expiry's edits have a member number that no batch has. Release 0.3.0 reads them as before, so this needs no level. A new operation would have, and the code that records changes does not know the level.

## Checks

A property test holds the steps against a map, with due fields removed and not. Another compares 4,000 random commands with Valkey 9.1, which CI installs. It leaves out the commands that Skein refuses for their time, since Valkey takes deadlines beyond 2^46 ms.

The simulator's reference model has no time, and knows an end only as a deletion. So it cannot judge a read that leaves a field out, and its workloads give no field a lifetime.
`skein-lab sim --holds` has a model of its own, which shares no code with the product. One block gives a hash its fields and a key beside it a lifetime, so each answer bounds the hash's age. Those bounds must agree within a transaction,
never fall, and never be ahead of real time. Without faults they must be real time, across shards too. Clients speak RESP, in pipelines, blocks and scripts, and a subscriber's events are checked. Half of the seeds move slots, and half have faults.
Before the rule for spans was in, 3 of the first 6 calm seeds failed. Its writes change no deadline, so renewals rest on the property test and the comparison.

Four of 2,000 fresh seeds then failed, each just after all of a shard's nodes had restarted. In each a field's `HPTTL` had grown, which the manual allows then, and no field that had been seen gone came back.
So the model was wrong. It now lets only the reading of a TTL lapse, and only at such a restart of a shard that may own the hash. My first form excused it at any shard's restart, which a model's review found too loose.
With that, 4,000 fresh seeds passed, among them those four.

The test of removals without a pause stopped catching its mutant once searches became ten times as frequent for a subscriber. Its three steps take 16 ms, and 100 with the mutant, so its bound fell from 400 to 40.

A mutant that did not pin a script's deadline had survived, because its test used one shard, whose leader runs the script again. With two shards it is caught.

An import from Valkey had once failed its test with "stream differs". Nothing was wrong with the data. Valkey's `XINFO STREAM FULL` names an `active-time` for each consumer, which Redis 7.0 and Skein do not keep, and the test compared the words. It failed every time with Valkey, which had been tried once.

## Timings

One shard of three replicas and one Valkey 9.1 with `appendfsync always`, on a tmpfs and four cores of a machine with a load of about 100. Three rounds ran in turn, and Valkey's last was stopped halfway.
"Before" is a release build with the rule of 100 ms. "After" is 25bb4933 without link-time optimisation. So only large differences mean anything. Rates are for 50 clients.

| Case | Valkey | Before | After |
| --- | --- | --- | --- |
| Read another field just after 200,000 have ended | Under 1 ms | 6.2 to 6.7 s | 1 ms |
| Until those are removed | 2.7 to 3.7 s | 6.2 to 6.7 s | 5.2 to 6.2 s |
| The same for 1,000, with a subscriber | 75 to 94 ms | 5 to 6 ms, since the read waited for it | 17 to 43 ms |
| How late `HLEN` counts a field, with one ending each millisecond | 159 to 163 ms | 98 ms | 0 ms |
| That `HLEN` by one client, a second | 12,200 to 13,800 | 4,900 to 9,000 | 3,100 to 4,500 |
| `HGET` among 10 deadlines, thousands a second | 54 to 117 | 24 to 87 | 23 to 67 |
| Among 200,000 | 42 to 108 | 18 to 84 | 6 to 45 |
| `HEXPIRE` among 10 | 45 to 110 | 15 to 32 | 6 to 26 |
| Among 200,000 | 40 to 111 | 7 to 19 | 5 to 13 |
| Fill 200,000 by `HSETEX`, 500 at a time | 0.3 to 0.6 s | 4.8 to 5.4 s | 5.2 to 7.1 s |
| The event of one key | 5 to 7 ms | 35 to 451 ms | 29 ms |
| Those of 100,000 | 0.6 to 0.9 s | 0.7 to 2.7 s | 0.9 to 3.2 s |

The first row was the worst gap. Steps on one field have probably become slower, since each now looks its deadline up.

The worst gap that is left is the fill, at over ten times. Its profile is spread over descents of the tree, on all three replicas. Halving their number showed no clear gain in this noise: a single run before it took 8.1 s.

## Limits

- A block cannot count two crowds on two shards, such as `HLEN` of two hashes in which a field ends every millisecond. It is refused, since no two clocks can be read at once. A pipeline sends such reads apart.
- A script of several shards that counts such a crowd can be refused too, as the count has changed when it takes effect.
- A read of all fields waits for a removal if over about 2,000 are due. A write of a due field waits for all that ended before it.
- A hash with such fields is not lent, so hot sales that write to one on a second shard wait in line there.
- `COPY`, `RENAME` and `DUMP` take a step for each field with a lifetime, so a few thousand at most.
