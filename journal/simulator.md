# The simulator

Status: current.

[The test equipment](test-equipment.md) says what it does. This is why it is built so, and what it found. All times
were taken on a machine that others kept busy (a load of 25 to 100 on 32 cores), with 10 threads.

## Design

**Many short runs.** A run is about 3,000 events and 17 requests, with timers a few message delays long and limits of a
few hundred bytes. A failure's trace can be read in a minute. One run in a hundred is twelve times as long, for leaks.

**The world and the adversary are apart.** The world hosts replicas and has no will, so the transcripts and the counts
of delays run on the same code, under the same checkers, as the seeds.

**Faults are aimed.** The first adversary struck at random times, and by chance at moments such as a vote. That was not
enough. *Plots*, which are scripted chains of faults that each wait for a given step of the protocol, and a checker of durability, which does not wait for the
one more unlucky election that would turn a lost clock into a wrong answer, came together in 646e553:

| Planted bug | Seeds for one catch, before | After | Caught by |
| --- | ---: | ---: | --- |
| TentativeStampIsKnown | none in 20,000 | 750 | a plot |
| VersionIsLastWriter | 10,000 | 460 | a plot |
| ReadUnconfirmed | 6,700 | 590 | a plot |
| TooOldIsAnOutcome | 6,700 | 130 | a plot |
| AckClockUnchecked | 10,000 | 120 | the new checker |
| AckBeforeStart | none in 20,000 | 940 | the new checker |
| IgnorePromisedClocks | none in 20,000 | 2,100 | the new checker |
| RestartIgnoresClocks | none in 20,000 | 5,000 | the new checker |

**Strict serializability is a search with a good first guess.** Under faults thirty requests overlap, too many to search
blindly, and a graph of dependencies does not suit counters or tokens. So the checker tries writers in the order in which
their outcomes first became known, which is when they held all their keys, and fits each read in as early as it can. Only
the clients' answers and times decide whether an order is accepted.

**The exhaustive check bounds the scheduler.** I did not try all interleavings of six real replicas, because a single
stalled link already multiplies the states by 70 to 300. Each node's own states are few, so they are made once and
remember their transitions, and a state of the cluster is six pointers and a queue. At b009064, with no violation:

| Bound | States | Of single nodes | CPU | Run by |
| --- | ---: | ---: | ---: | --- |
| Second transaction and change of leader at any point | 111,174 | 7,542 | seconds | `cargo test` |
| And one link stalls at any point | 7,733,349 | 144,416 | 40 s | CI |
| And resumes at any point | 33,835,895 | 265,275 | 170 s | on demand |

## Bugs that it found in the protocol

A seed replays at the commit beside it. Only the second bug could have given a wrong answer.

| Seed | At | What was wrong | Fix |
| ---: | --- | --- | --- |
| 73 | 827fb83 | Any word from a lost leader counted as finding it, and had everything chased again. Over a link that gave messages back, two leaders multiplied each other's messages without end. | d2a57d6 |
| 1190 | 827fb83 | A replica without peers used its fence before saving it. The seed showed a ballot used twice; ids of transactions could be too. | ec97591 |
| 882 | 827fb83 | The last replica of a new shard sat out two long timers over one early answer. Seen in the trace of another failure. | 497b258 |
| 4496 | 75aded7 | A transaction that ended behind its delegate's horizon was remembered until some other was forgotten. | 3965438 |
| 7197 | 75aded7 | A leader with no room logged a refusal for every part, without bound. Nor did it hand over if its store hung. | bb27d30, 61d5e77 |
| 32799 | 646e553 | A serving leader dropped the end of a large batch of requests, and again when they were resent together. | b8d5acb |
| 564108, 116324 | b8d5acb | My fix for 7197 dropped parts in silence, which starved them in the same way, and still logged what to forget. | 459461c |
| 157933 | b8d5acb | A delegate says only once what may be forgotten. If that was lost, the shard remembered until it came again. | 0356b72 |
| 527091 | b009064 | The bound on refusals overlooked a leader whose own log hung while its followers went on. | 80544a0 |
| 14020 | ab917e2 | A follower that installed a newer leader's snapshot kept its match with the old leader, and panicked. It takes five replicas. | a909526 |
| 276058 | 80544a0 | Every late answer to a recovering replica began another chain of fetches, so repeated messages grew exponentially. | 8bda30f |
| 315485 | 65fead9 | Two successors that had not heard of each other dropped each other's messages for good. | f83f58b |

Seed 14020 is a warning. I suspected that bug from reading, a million seeds missed it, and it took a fault and a plot
of its own to show it. Seed 276058 was the only one of its million that failed.

## Where the simulator was wrong

- It wiped a disk while another replica of a new shard had never yet recovered, and called the wait a failure. That is
  two empty disks. New disks now count as bad until their first recovery.
- It told nodes of broken connections that had never existed, and called their search for the leader a breach of
  genuineness. Hints now come only for links in use, and that search may reach a delegate's peers.
- Its *calm*, the last phase of a run, in which the faults stop and everything must finish, sent a request over all shards from every delegate at once, to leaders that admit two transactions. They
  refused each other's for good (seed 15439 at 75aded7). Every client was answered, but none committed: admission at each
  shard alone has no fairness across shards. The calm now sends one request at a time. The weakness remains, for leaders
  that are all at their limit, which is 32,768 outside the simulator.
- The bound on the log grew by two backlogs with bb27d30, which is the room that the fix gives to refusals.
- Two replaced servers could share a number, and so a receipt (seed 420966 at f83f58b).

## What it taught us about the protocol's limits

- Two conflicting transactions take at most 5 delays if every part takes one to arrive. If the second's delegate leads a
  destination, and that leader's clock is behind, its part arrives at once and can slip in later: just under 6.
- A majority of wiped disks is noticed only if the remaining replica has ever held a block. Before that, it cannot be
  told from a new shard.
- A shard takes its time from its first leader's clock, and never turns it back. If that clock is an hour ahead, tokens
  with `SENT` expire an hour early until real time catches up.

## Two seeds in a later million

At e17d47e, seeds 9,048,603 and 9,423,711 each lost committed data, after several clean millions. In both, two of three disks were wiped, which should
stop the shard. But a replaced server was still running, with an empty log, and the wiped ones had forgotten that it was replaced. They took it for the third replica,
saw three empty logs, and founded the shard anew.

That is the limit in the list above, so I could have had the adversary leave such shards alone. But in both traces there was a sign that the shard was not new: in one a
successor's generation, in the other a leader's ballot. Now either sign makes the shard wait. The second is sound only if an election proves that a majority's disks *were*
whole, so a new replica now saves that it is before it takes part. That changes the timing of every seed, and so those two passing shows nothing: `tests/sim/founding.rs` plays both cases.

What is left is a third replica that has never held a block or heard of an election, or whose promise a restart's fence has since replaced. Only an explicit act of founding would
close that, and a first start would no longer be the same command as any other.

## Seeds that each planted bug takes

The mean over eight catches, at 8bda30f; for PostponementSpendsToken and ReadIgnoresFlush, which took 15,000 and 10,000
there, at d3a7005. None turned out to be harmless.

| Bug | Seeds | Bug | Seeds |
| --- | ---: | --- | ---: |
| RestartIgnoresClocks | 4,700 | TooOldIsAnOutcome | 120 |
| ReadIgnoresFlush | 3,100 | VoteCountsForAnyStamp | 110 |
| RestartWithoutFence | 2,500 | IgnorePromisedLogs | 66 |
| IgnorePromisedClocks | 2,100 | DueKeyLooksAbsent | 59 |
| TentativeStampIsKnown | 1,700 | AckClockUnchecked | 53 |
| TimeFollowsJumps | 1,700 | NoRevote | 53 |
| ReadUnconfirmed | 1,600 | DeliverWithoutWait | 41 |
| VoteCountsForAnyBallot | 1,600 | SolitaryToldEarly | 40 |
| ReadIgnoresDeadlines | 1,400 | AbandonToldEarly | 39 |
| RefusalsOverfillLog | 1,400 | OverlayPrunedEarly | 38 |
| CounterIgnoresOverflow | 1,200 | FlushDoesNotWait | 37 |
| WalkOvertakesWrites | 910 | AbandonInherited | 31 |
| AbandonFreesKeysEarly | 900 | FlushIsNotWaitedFor | 31 |
| AckBeforeStart | 600 | ForgetBeforeOthersEnd | 19 |
| RestartTrustsEmptyDisks | 590 | OneUnsentCopyRefuses | 17 |
| VersionIsLastWriter | 500 | ProposeBelowHorizon | 16 |
| ExpiryIgnoresRenewal | 400 | DeadlineNotInTimetable | 15 |
| PredecessorListens | 380 | TokenSavedOnlyOnCommit | 11 |
| FlushedStoreShowsThrough | 280 | ProposeBelowVote | 9 |
| FieldWritesPassEachOther | 240 | DelegateGuessesRefusal | 5 |
| PostponementSpendsToken | 240 | RestartTrustsDisk | 4 |
| CounterOwnConditionsOnly | 200 | AbandonAfterVote | 3 |
| ReadIgnoresVoted | 190 | NeverReleases | 3 |
| ReadIgnoresInherited | 170 | AckBeforeSave | 1 |
| RestartAsksOnePeer | 130 | FirstShardHearsAll | 1 |

Six more are left to transcripts. CampaignWithoutCanvass, NeverLetsGo, WaitersStayInTheWay and ReadsNeverYield only cost
time. ReadSeesUnheldWrite and WritersPassWaitingReads give wrong answers, but take 6,000 and over 10,000 seeds.

## Results

Seeds 0..1000000 pass at 4b7314e, in 326 s: 18 million requests, 3 billion events and 5.3 million faults, with every
counted branch of the protocol reached. The rarest, a read that gives up its place, was reached 10,295 times. Each of the three earlier runs of a
million had one or two failures, which are above.

The fuzzer of peer messages, at b009064, ran 11 million inputs in ten minutes on one core and found nothing.

After the formats had changed, each of the three fuzzers ran for ten minutes on one core at b5cb271, and again at e64cf24, and found
nothing. They tried 26 million peer messages, 1.9 million client inputs and 164,000 scripts for the log.

## Fresh seeds before 0.4.0

| Build | Seeds | Failures |
| --- | --- | --- |
| 50e253c8 | 200,000 plain | [A shard waited for an operator](bugs/overlooked-fill-voids-a-sound-disk.md#a-relative), and lost nothing |
| 50e253c8 | 230,000 with lifetimes, 130,000 with moves, 120,000 with databases, 80,000 with resizing, 9,500 with sessions, 2,500 with queues | [A write landed late](bugs/token-of-one-block-excuses-its-pipeline.md), which is fixed |
| f9c0a53c | 200,000 plain, 1,000 with sales, 2,000 with holds | Four with holds, where [the model was wrong](field-lifetimes.md#checks) |

A release build plays 200,000 plain seeds in 85 s on 32 cores. They missed the late write, so sweep every mode. Storage runs were not swept beyond CI's.
