# Which messages should cross between shards, and who should carry them?

Status: measured. Followers that carry everything are rejected. [What they carry now](carriers.md) came of it.

At 157,000 bookings a second on 180 two-core servers, 0.3.0 misses its bound. Its leaders' machines handle 13,000 packets a second, and its followers' 2,000.

## The question for many machines

Over TCP, at that rate, which topology gives the lowest cross-shard p99: today's mesh of leaders, a star around the delegate, or followers that carry their leader's packets? And does Skein itself gain
if followers carry for every shard? One machine cannot say, because there a packet costs a few microseconds, and through these machines' tunnels about sixty. The smallest cluster that has the target's packets
for each machine, with links as sparse, is the target's own: 60 shards of three, and 24 generators.

## The run

One cluster of 180 servers and 24 generators, all virtual machines of two cores on shared hosts, for ten minutes. No delay was added, since a round trip already took 2 ms. TCP used CUBIC.
First came a **null relay**, a throwaway program that forwards a booking's messages over TCP, syncs its bytes, and does nothing else. Its 22 variants took turns in shuffled slices, 6 s each in all.
Then 0.3.0 ran for 60 s with 4 million riders and throwaway switches, also in shuffled slices. Its audit was clean. [The tables](data/carrying-packets.txt) have every row.

**It was a noisy hour.** The hosts withheld 0.22 of a core from the median server, and over 0.68 from the worst tenth. The relay missed the bound even at a tenth of the rate. So these figures compare designs, and cannot show whether the target is met.

Waits are of cross-shard bookings, in ms. *Work* is 35 µs of computing at the leader and 15 at each follower. Packets are thousands a second, sent and received.

| The relay at 157,000 | Median | p99 | Over 50 ms | A leader's packets | A follower's |
| --- | --- | --- | --- | --- | --- |
| Today's mesh | 15.4 | 71 | 3.4% | 11.7 | 1.9 |
| The same at a tenth of the rate | 12.2 | 59 | 1.7% | 2.7 | 0.8 |
| By UDP | 14.8 | 77 | 3.8% | 12.3 | 2.2 |
| A star around the delegate | 14.8 | 83 | 3.9% | 10.0 | 1.9 |
| A chain of shards | 19.5 | 83 | 4.3% | 8.2 | 1.9 |
| Every replica acks to every leader | 32.5 | 128 | 19.7% | 15.2 | 4.9 |
| Followers carry for the busiest leader | 16.0 | 105 | 5.0% | 11.6 | 2.0 |
| **Followers carry for every leader** | **31.2** | **190** | **21.2%** | 5.9 | 5.8 |
| No read before the commit | 10.8 | 59 | 1.4% | 10.6 | 1.2 |
| With work: the mesh, and clients that gather for 1 ms | 18.0 | 87 | 5.4% | 10.8 | 2.0 |
| With work: **the star,** and such clients | **16.7** | **71** | **3.4%** | 9.2 | 2.0 |
| With work: followers carry, and such clients | 33.8 | 182 | 25.9% | 4.9 | 5.8 |

| Skein at 157,000 | Median | p99 | Over 50 ms | Median at the busiest shard |
| --- | --- | --- | --- | --- |
| As it is | 24.7 | 169 | 13.1% | 58.5 |
| Followers carry for the busiest leader, and clients gather | 24.7 | 139 | 11.6% | 31.2 |
| Followers carry for every leader; four variants | 36.5 to 38.0 | 547 to 911 | 31 to 33% | 36.5 to 44.4 |

Skein's slices followed those in which followers carried, and may have inherited their queues. Its packets were counted at the device, with TCP's acks: 14,600 a second at an ordinary leader.

## What it says

- **Followers that carry for every shard lose, and by far.** I expected them to win, since they had halved the relay's median at four times this rate. They do meet a budget of 7,000 packets at a leader, but they double the wait.
  Leadership has already moved off the bad machines: the hosts withheld 0.13 of a core from a leader, and 0.42 from a follower. A commit waits for the quicker of two followers, but a carried message waits for one particular follower at each end.
  A carrier that is chosen by its speed was not tried.
- **A budget of packets is the wrong aim at this rate.** Nine tenths fewer bookings took only 3 ms off the median and 12 off the p99. Most of the wait is the number of single machines on a booking's path, times how often each stalls.
- **The star is the only topology that may gain.** It has a seventh fewer packets and no longer a median. With work it had the best p99, but without work it did not, so that is within the noise.
- **The busiest leader does need relief.** In Skein its median was over twice the others', and carriers for it alone nearly halved that.
- **TCP costs nothing that shows,** so there is no case for UDP.
- **The generators set the relay's tail.** The ten from which the hosts withheld at most 0.32 of a core had a p99 of 33 to 43 ms, in that same hour. The worst had 150, and 41% of all slow bookings.
  A generator's lateness counts against Skein, and no server can cure it. So a run for the target needs a calm hour, and the relay beside it to show that it was one.
- **Skein's own share is the rest:** 7 ms at the median, and a p99 twice that of the relay with work. That is where to look next: one booking's hops, the witnesses' second reads, the busiest leader, and 143 changes of leader in a minute without a fault.
