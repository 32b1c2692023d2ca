# The target's size: 180 servers, and 2 TB

Status: a record of measurements.

These questions were written down before any machine was borrowed. One machine cannot answer them: 180 nodes saturate its cores at half the rate, and its disk holds a hundredth of three copies of 2 TB.

1. What doubled the tail on 180 servers? Neither [the model nor 30 servers](noisy-fleet.md) show it, so no smaller cluster will do. Neither predicts the goal of 35 ms.
2. Does a cluster grow under load from 60 shards until it holds 2 TB, and does it then serve the main job with cold reads and a wiped replica? A disk takes 18 GB, so that needs 110 × 3 servers.
3. What is the released code's number on 180 servers, with faults, and beside 0.1.0 on the same machines?
4. Added after the first cluster: which of the new rules for pacing and transfers pay where packets are dear, and does TCP's congestion control matter? The model has neither tunnels nor TCP.

Servers were two-core virtual machines with 8 GiB, on hosts shared with strangers. A round trip took 2 ms with no delay added, and a sync 0.7. Their network is a tunnel that runs on their own cores. There was no TLS.
No server was left out, and these are all the runs. Waits are in ms.

## What makes the tail

The first cluster had twelve generators of four cores. Every run offered 157,000 a second and committed about 150,800, unless some went unanswered.

| Build | Length | Median | Cross-shard p99 | Elections | CPU, µs |
| --- | --- | --- | --- | --- | --- |
| 44d57c4d, 40 million riders | 60 s | 24.0 | 118 | 107 | 335 |
| as a script | 60 s | 13.8 | 72 | 161 | 366 |
| The same rules, 4 million riders | 25 s, twice | 23.7, 26.4 | 119, 248 | 46, 42 | 323, 318 |
| Pacing that ignores lateness | 25 s | 24.1 | 171 | 50 | 395 |
| and reads in two delays | 25 s, twice | 19.7, 21.6 | 171, 246 | 52, 38 | 412, 409 |
| Those two, and shorter rests | 25 s | 18.4 | 112 | 52 | 424 |
| Those two, and acks straight to the delegate | 25 s | 45.2 | 618, and 0.8% unanswered | 120 | 343 |

- **The worst generator sets the p99,** and the model has no noisy generators. In the first run, one whose host withheld 19% of its time had 43% of its bookings over 50 ms. The best had under 1%.
- **Packets are dear.** Sending acks straight on makes 70% more frames, and doubled every hop, although the leaders' machines were 11% busy.
- Pacing cost 2 ms in each of a booking's two requests. Dropping that costs a quarter more CPU.
- Among the servers, 30% of the slow requests' waiting was for one shard, two of whose three machines lost a fifth of their time. A majority of three cannot avoid that.

The first run with reads in two delays **failed its audit**, because our script wiped the nodes and founded a new cluster while the audit read. The nodes' logs show that at 20:07:46, and the audit ended at 20:07:49. The other audits were clean.

## Which rules pay

The second cluster had 24 generators of two cores, and calmer hosts. These are runs of 25 s with 4 million riders, of f1ff4be3 with switches. Every booking was answered, and every audit was clean.

| Variant | Median | Cross-shard p99 | Elections | CPU, µs |
| --- | --- | --- | --- | --- |
| As it is, with the machines' BBR | 11.8, 11.2 | 68.9, 68.4 | 67, 61 | 378, 357 |
| With CUBIC | 12.3, 11.0 | **59.1, 49.5** | 59, 55 | 354, 355 |
| Leaving slow machines sooner | 12.8, 10.9 | 76.4, 71.5 | 661, 571 | 363, 359 |
| Always summaries of acks | 11.5 | 62.3 | 52 | 360 |
| The former pacing | 12.0 | 56.6 | 62 | 338 |
| That, and reads in four delays | 16.3 | 70.3 | 50 | 313 |

Reads in two delays take a quarter off the median. No rule of ours moved the p99 by more than the noise. CUBIC halved the time that traced slow requests waited, in both pairs.
I suppose that BBR paces a connection at the rate that it has seen, and so drains the backlog after a stall slowly. That was not examined. It is no gain of Skein's, and 0.1.0 got it too.

## 2 TB

**The rehearsal** was one replica with 33 GB, beside eight compilers. It took 436 s to load. Under 6,000 bookings and 1,000 cold reads a second it used 530 MiB, and after a kill it committed again in 6.0 s. The audit was clean.

Then the 60 × 3 above, at 44d57c4d, loaded 900 GB in 10 minutes, grew to **110 × 3 on 330 servers**, and loaded the rest of 2,000 GB. That is 17 GiB on each replica.

| While | Offered | Unanswered | Median | Cross-shard p99 | Audit |
| --- | --- | --- | --- | --- | --- |
| Adding 50 shards, and the first 90 s of moves at `--rate 48MB` | 94,000 for 330 s | 71 of 31 million | 22.8 | 152 | clean |
| Moves at `--rate 200MB`, after an interruption | 30,000 for 150 s | 323 | 27.8 | 159 | **void**, see below |

The last three minutes of moves had no load. In all, 390 GiB moved in 9 minutes. Its 2,958 pieces paused for 21 ms at the median, 40 at p90 and 165 at most. With fifty moves at once, over half of one generator's bookings missed 50 ms.

With 2 TB, 40 million riders and 10,000 cold reads a second, each run offered 157,000 for 60 s. Every audit was clean, and **none held**.

| Run | Committed | Unanswered | Median | Cross-shard p99 | Cold reads' median | Generators' lateness, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| An empty replica is rebuilt, and a server is lost | 150,403 | 9,583 | 25.1 | 975 | 12.4 | 195 |
| The same traffic | 147,487 | 116,193 | 24.6 | no answer | 11.9 | 1,290 |
| As a script | 150,706 | 4,488 | 17.0 | 782 | 11.6 | 173 |
| The benchmark polls only ten nodes | 150,638 | 1,212 | 26.7 | 1,340 | 12.7 | 431 |
| That, without the three worst generators | 150,738 | 0 | 25.5 | 425 | 12.1 | 116 |

The two worst generators lost 45 and 52% of their time, and most of their bookings were late. The best had 1 to 3% over 50 ms, so the bound would have been missed without them too.

The platform lost four servers in those 17 minutes, and does not say whether it took them back or their hosts ran out of memory. The nodes used about 0.6 GiB each. One was replaced with an empty disk, and caught up under load in 233 s.

### What it found

- [`rebalance` drowned in its own polls](bugs/rebalance-floods-a-large-cluster-with-polls.md).
- Every node's status carried every moved range, 260 KB in the end. `skein status` then timed out on a starved machine, and called all shards unavailable. Now only a few nodes send the map (e5eaadf8).
- At 200 MB/s, slow followers of the targets fell behind the log and were rebuilt. Now a move waits for them (a10bf758).
- The benchmark laid its traffic out as if no slot had moved. My first fix let each worker read the map for itself, and that **failed the audit** of the run that began during moves, with missing wallets and stale fares.
  The only wallets missing were all those of slots 15959 and 15960, which moved as the workers started. Those slots' older keys were whole, and the stale fares that it printed were of a slot that never moved.
  Two workers with a move between their starts fail in the same ways on one machine, and pass now that all take the first one's map.

None of these fixes but the first has run at that size.

## The release on 180 servers

A third cluster ran plain builds of c92758bb and 0.1.0 in turn, each with its own generator on 24 machines. It had CUBIC and 40 million riders. Every audit was clean. The commits that followed are fixes from reviews, and were not measured here.

| Build, in order | Offered | Length, s | Unanswered | Median | p99 | Cross-shard p99 | Elections | CPU, µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| New | 157,000 | 60 | 0 | 12.0 | 54.0 | 61.0 | 106 | 380 |
| 0.1.0 | 157,000 | 60 | 0 | 17.4 | 63.1 | 71.2 | 279 | 331 |
| 0.1.0, as a script | 157,000 | 60 | 0 | 10.6 | 43.2 | 50.2 | 297 | 345 |
| New, a killed leader | 157,000 | 60 | 0 | 13.2 | 61.6 | 69.2 | 167 | 372 |
| New, a paused leader | 157,000 | 60 | 0 | 12.0 | 59.9 | 65.0 | 100 | 373 |
| New, as a script | 157,000 | 60 | 0 | 10.0 | 46.4 | 53.4 | 149 | 376 |
| 0.1.0 | 157,000 | 60 | 0 | 17.6 | 67.9 | 76.6 | 267 | 339 |
| New | 314,000 | 30 | 1.6% | 31.9 | no answer | no answer | 242 | 201 |
| New, a zone killed | 157,000 | 45 | 0 | 13.9 | 52.7 | 60.4 | 125 | 329 |
| New, `skein restart` | 157,000 | 60 | 0 | 12.7 | 57.4 | 68.0 | 397 | 1,018, not checked across restarts |
| 0.1.0 | 157,000 | 60 | 0 | 19.3 | 79.6 | 87.7 | 277 | 341 |
| New | 100,000 | 60 | 0 | 9.3 | 30.0 | 34.5 | 61 | 600 |
| New | 235,000 | 30 | 0.9% | 19.2 | 823 | 838 | 170 | 252 |
| New, a killed leader | 100,000 | 60 | 0 | 10.0 | 35.7 | 39.1 | 56 | 587 |
| New, a paused leader | 100,000 | 60 | 0 | 10.3 | 34.1 | 37.7 | 50 | 582 |
| New | 130,000 | 60 | 0 | 11.0 | 38.4 | 44.0 | 77 | 460 |

I called off runs at 470,000 and 630,000 once 314,000 had failed.

- **The goals of 35 and 20 ms are missed, and so is the bound of 50.** The median is a third shorter than in 0.1.0, for a tenth more CPU. A script gains nothing.
- **Faults.** At 157,000 the busiest shard committed again 125 ms after the kill and 152 after the pause, and their bystanders' p99 was 48 and 38. At 100,000 those were 138, 161, 30 and 39.
  The benchmark still says that the pause at 100,000 did not hold, because it also judges unplanned transfers, and two had bystanders at 55 and 61.
- **A zone.** All 60 of its servers were killed within a second, and the slowest shard committed again after 286 ms. From 5 s later the typical tenth of a second had a p99 of 38 to 47, as before the loss.
- **A rolling restart** of all 180 took 13.8 s.
- **The ceiling** lies between 157,000 and 235,000, and the busiest shard probably sets it. At 235,000 its two generators had 21 and 61% of their bookings late, and most others under 4%.
  At 314,000 one of its machines was 72% busy, and its host withheld most of the rest.
