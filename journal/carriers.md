# Followers that carry what no client waits for

Status: current.

**Problem.** On 180 two-core servers a leader handles 15,000 packets a second, and they take two thirds of its machine's busy time. The hosts throttle a machine from 1.3 busy cores, which is where leaders are. Followers have a seventh of the packets.
But [followers that carry everything](carrying-packets.md) double the wait, since each adds a hop and a machine that may stall.

## Which packets must a client wait for?

| Between shards, for a booking of | Two shards | Three | The mix |
| --- | --- | --- | --- |
| Parts, with the delegate's proposal | 1 | 2 | 0.4 |
| Proposals between the other shards | 0 | 2 | 0.2 |
| Proposal, vote and summary, for the delegate | 1 | 2 | 0.4 |
| **Vote and summary, for a shard that only frees its keys by them** | 1 | 4 | **0.6** |

So 0.6 of 1.6 packets are **patient**: nobody waits for them. They cannot be left out, as [passive leaders](passive-leaders.md) showed, but they can take their time. Each now rides on the leader's next append, goes from that follower to one of the other
shard, and rides on its next ack. Neither leader gets a packet for it. The messages that let shards forget transactions go the same way.

A leader that is still over its budget also gives up **urgent** packets, on as many of its links as make twice the excess. Those wait at most 1 ms for a packet to ride on. The main job's busiest leader gives up about half of them, and the others none.

## On real servers

Two-core virtual machines, with the variants in shuffled slices of one run, about 16 s each. Every audit was clean. Waits are of cross-shard bookings, in ms. Packets are thousands a second at the device, sent and received.

| 30 × 3 at 78,500 a second | Median | p99 | p99.9 | The busiest shard's median | Packets: a leader; the busiest; a follower |
| --- | --- | --- | --- | --- | --- |
| No carriers | 14.3 | 41 | 69 | 17.4 | 14.9; 18.4; 2.2 |
| Patient packets | 13.7 | 38 | 79 | 15.6 | 12.7; 17.1; 3.8 |
| **And urgent ones** (built) | 13.7 | 44 | 95 | 16.1 | 12.8; 14.7; 4.0 |
| The same, but patient packets leave their shard directly | 15.0 | 44 | 94 | 19.2 | 14.7; 16.3; 3.4 |
| As built, but urgent ones wait 0.5 ms | 13.5 | 46 | 139 | 14.8 | 12.8; 15.8; 3.9 |
| As built, with a sixth less budget for urgent ones | 13.6 | 41 | 88 | 16.5 | 12.8; 14.1; 4.1 |

| 60 × 3 at 157,000 | Median | p99 | p99 without starved generators | The busiest shard's median | Packets |
| --- | --- | --- | --- | --- | --- |
| No carriers | 17.3 | 74 | 52 | 30.5 | 15.3; 17.4; 2.1 |
| Patient packets | 14.5 | 67 | 39 | 24.9 | 13.4; 15.4; 4.3 |
| The same, with turns of 0.5 ms and rounds of 2 | 15.0 | 95 | 80 | 22.4 | 13.0; 16.0; 4.3 |
| **That, and urgent ones** | 14.8 | 66 | 46 | 19.4 | 12.9; 14.9; 4.3 |

- **Patient packets take a sixth off the median at full size.** The p99s differ by less than their noise: two rows that differ only in pace have 67 and 95.
- **Urgent ones are a close call.** At half size they gained nothing, and may have lengthened the tail. At full size the busiest leader is throttled without them: in a whole run of 60 s its median was 37, and its shard had half of the slowest bookings. So they stay.
- **The aims were missed:** 9,000 packets at a leader, and 10,000 at the busiest.

**Wrong guesses.**

- That a packet costs a fixed 60 µs. With 2,000 fewer, a leader's kernel time fell by only 0.03 to 0.04 of a core, and a follower's rose by 0.12 to 0.15. Much of the cost seems to be waking the tunnel's threads, and at a leader those are often awake anyway.
- That any status query should end the use of carriers between two leaders. In the simulator an overloaded leader then lost its carriers just when it needed them. Now the sender repeats its older parcels directly, and only a copy that arrives *before* its original counts as a broken way.
- That patient packets could leave their shard directly, and be carried only into the other. That saved nothing, presumably because TCP acks what flows one way.

## What it costs

- A key on another shard than the delegate's stays locked for about two more hops and two half rounds. A leader therefore takes such votes directly for a second, once something has waited for more than one in 32 of them. Scripts that decide last, dated
  transactions, pipelines and reads of several shards count as waiting.
- If a shard loses its leader *and* the carrier in those milliseconds, an acknowledged write stays locked on its other shards until that shard is back. [That window](bugs/acknowledged-write-stays-locked-on-a-healthy-shard.md) was one message delay, and
  is now a round and two. It is so only while a leader is over its budget.
- Followers connect to other shards' followers, so nearly every pair of nodes ends up with a link.

## Not built

| Design | Why |
| --- | --- |
| A star around the delegate, with six packets for three shards | The null relay's star has had its best p99 in four runs. But a real shard cannot vote before it has every proposal, so eight is the least. Carriers leave six at the leaders, and change no rule of the multicast |
| Both followers carry each packet, and the quicker wins | By arithmetic each of the busiest leader's would have as many packets as that leader had. One that falls 5 ms behind the other is shunned, and its parcels are sent again. That happened 2.5 times a second at a leader |
| Fewer bare acks | `scripts/packets` counts them as a fifth of a leader's packets. Turning `TCP_QUICKACK` off before each read changed nothing: 29 for every 100 with data, either way. Linux acks any two small segments in a row. Leaving input unread stops that, and [was built later](bare-acks.md) |
| Notices of commits and heartbeats that ride on other packets | Under load they already do |

## Predicting it on one machine

`scripts/packets` runs a fifth of the target, with links as sparse and rounds as full, and reads the kernel's counts. Without carriers it gave 14,200 packets at a leader and 16,500 at the busiest, where the real servers had 15,300 and 17,400.
But it needs a quiet machine, and has only run on an overloaded one. There leaders moved while it counted, and little was carried, presumably because stalling followers are shunned. So **it has not been shown to predict the carriers' gain.**

`skein-lab fleet` now queues each packet at both ends' tunnels, and has noisy generators. At 30 shards and 35 µs a packet it gave a median of 14.7 and a p99 of 33 without carriers, where the real servers had 14.3 and 41.
At 50 µs its busiest leader collapses, which a real one does not, because real packets get cheaper as they queue. It has no throttling.
