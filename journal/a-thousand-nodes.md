# A thousand nodes

Status: a record of measurements.

**Problem.** Nothing in Skein should cost more because the cluster is large. 333 shards of 3 replicas on one machine show
whatever does.

```sh
skein up --dir /tmp/big --shards 333 --port 20000 --delay 1ms --detach
skein bench --dir /tmp/big --rate 500 --duration 20s --fault kill
```

The machine had 32 cores and was **busy with other work**; each row gives its load average. Each figure is one run. Counts of
links and messages are sums over all nodes' `/metrics`.

## Idle

The cluster served after 1.6 s at a load of 29, and 6.9 s at 80. A node had at most 15.2 MB resident, 6.3 MB of it its
own. It had two to four links, to its own shard's replicas: two can dial each other at once. The only steady messages
are a leader's heartbeats and their acks. They are not free: 40 rounds a second, each held back by the injected delay, took 4 to 5.6
cores in all, or about 0.5% of a core for each node.

## Two storms of probes

A node that doubts who leads a shard asks all its replicas, every 12 ms at first. That is cheap until many do it at once.

| | Load | Bookings a second | Messages about who leads | Bystanders' p99 at the kill | Commits again after |
| --- | --- | --- | --- | --- | --- |
| At first | 140 | 3,000 | 5,840,000 | no answer | 9.4 s |
| Doubted shards share one rate of probes (`bda5047`) | 29 | 500 | not counted | 769 ms | 1.17 s |
| Only nodes with work look for a lost leader (`6dc8ce1`) | 75 | 500 | 1,183 | 18 ms | 111 ms |

The audit was clean each time. The first run asked too much of the machine, and then fed on itself: every node doubted
dozens of shards, probes were more than half of all messages, and there were 4,300 changes of leader. The rows differ in their rates, so
they do not show how much the first change helps.

The second storm was a surprise. The killed leader happened to be the node that the bench had asked for the map, so all
998 others had a link to it. They all saw it close, and all probed the two replicas that were trying to hold an election.
Now a node with no work ignores a closed link, and finds out when it next sends something, which costs it a message delay.

The last row held: 500 bookings a second with a p99 of 24 ms, the affected too within 25 ms. At 2,000 a second (load 19 before
the start) the audit was clean and the kill cost bystanders a p99 of 31 ms, but the rate **did not hold**: outside the
kill the p99 was 368 ms. The run opened 85,000 links in its 20 s, which I suspect and have not shown to be the cause.

Later (2fb0cac), on 32 cores that ran nothing else, 2,000 a second came close and still **did not hold**. With a leader killed the p99 was 42 ms, but 56 across
shards outside the kill; bystanders had 30 ms, and the shard committed again after 90. A second run, without a fault, had a p99 of 89. The machine made 380,000 context
switches a second, and two fifths of the event loops' time went to waking and being woken. Opening links did not stand out in the profile.

## Who talks to whom

After 10,000 bookings the median node had 38 links of a possible 998. Links are opened by transactions, and this
traffic draws its shards at random, so a long run does link every leader with every node. They carry nothing when idle,
and are not closed. With 999 links a node had 3 MB more.

`CLUSTER SLOTS` is the one thing that involves everybody: the node that is asked sends each node one message, and keeps
the links. Clients that ask together share a survey, and a survey now takes half a millisecond for each shard, so clients can make
a node send at most 6,000 such messages a second in a cluster of any size. A client that asks *every* node for the map
will still link them all. Asking only the supposed leaders would take a third of the links, but would name a paused leader
for as long as it takes to doubt it. I did not build that. The survey has since been [replaced by gossip](slot-map-gossip.md).

## At the edge of the machine

`scripts/measure --shards 333 --rate 2000 --duration 20s --fault kill` on 32 quiet cores, the builds in turn. Every audit was clean, and **no run held.** Waits are in ms.

| | Median | Cross-shard p99 | Bystanders' p99 | CPU for a booking, ms |
| --- | --- | --- | --- | --- |
| 0.1.0 | 23, 17, 17 | 251, 66, 73 | 167, 41, 37 | 12.0, 11.7, 11.8 |
| f1ff4be3 | 2,504, 52, 322 | 15,705, 256, 903 | 16,196, 222, 1,188 | 18.6, 12.4, 12.4 |
| Every round is summed up by its leader | 21 | 135 | 148 | 11.9 |
| And only the supposed leader is asked whether it leads | 19 | 96 | 43 | 11.8 |
| And timers are swept every 10 ms, not 3 | 15 | 50.5 | 50.8 | 11.5 |

The last row is now what more than 100 shards on one machine do. It was measured once, with [switches](patches/hop-knobs.patch), and not again as built. Two shards then need one link, where they needed five.

A shard's threads wake about 900 times a second at this load, which takes 24 cores in all. So a few percent of CPU decide between a p99 of 50 and a collapse. Heartbeats and the injected delay are the next things to cut.

**A wrong guess.** Each doubling of a process's table of descriptors stalled it for 18 to 32 ms, so that is now grown at the start. But f1ff4be3 has that, and three runs without it on another machine were no worse:
unanswered, 677 and 278.

## Fewer heartbeats

Counting at 101 shards showed that a booking came with 6.6 rounds, of which only 2.2 had a block. The others were heartbeats, and with those went 3.4 pings and as many answers. At six bookings a second, a shard is never idle, and hardly ever busy.
So more than 100 shards on one machine now send a heartbeat every 70 ms, not 25. The same command as above, a46cc28d and that change alone in turn, on 32 quiet cores:

| | Median | Cross-shard p99 | Bystanders' p99 | Affected p99 | CPU for a booking, ms | Commits again after | Held |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 23.4, 20.1, 18.4 | 111, 88, 136 | 88, 41, 70 | 98, 97, 77 | 12.1, 11.9, 11.9 | 63, 82, 83 | Never |
| After | 12.8, 12.8, 12.5 | **30, 28, 25** | 21, 21, 21 | 39, 44, 44 | 8.4, 8.4, 8.1 | 141, 140, 139 | **Always** |

Every audit was clean. The killed leader's shard commits again later, which I did not explain: its followers see its connections close, and need no heartbeat for that. A paused leader is found 45 ms later by design, and that was not run.
