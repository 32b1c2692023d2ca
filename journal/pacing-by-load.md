# Pacing by the machine's load

Status: current. The figures are of its first form, on 91d066f5, unless they are under [Before it was merged](#before-it-was-merged).

**Problem.** [The pacing](pacing.md) goes by how late timers fire. Whatever saves CPU makes them less late, so the batches shrink, and the saving is spent on more turns.
At 8 × 3 and 120,000 bookings a second, a booking costs 160 µs with about 20 of 32 cores busy, and turns still last under half a millisecond. Busy cores slow each other long before timers are late.

**Result.** On a calm machine the new rule takes that from 162 µs to 130, and the median from 18.3 ms to 21.3. Within one run it saved 21, 26 and 31 µs, at medians of 21.4 to 21.6.
The aim was 32 µs at no more than 21 ms, so it falls a little short on both. **No higher rate is shown to hold:** 160,000 held for 10 s in one run of three, but 140,000 and 150,000 each missed in their one run.

CPU is the servers' µs for a committed booking, and waits are in ms. All runs had 8 × 3 nodes and the generator on 32 virtual EPYC cores, with 1 ms links and a plain release build, unless stated. Every audit was clean.

## A way to see 5%

Separate runs differ by more than most gains. So the nodes read switches from the file that `SKEIN_SWITCHES` names, and `scripts/phases` rewrites it about every second within one run.
The `pace.*` switches fix the turns and rounds, and `ignore_load` gives the old rule.

```sh
scripts/phases --rate 120000 old:ignore_load=true rule:
```

It compares each phase with the control of the same cycle, and gives the standard error. It leaves out the stores' flushes, about 10 µs, which come in bursts.
On a calm machine the error is 1 to 5 µs in 155. Two identical phases differed by 3.1 ± 1.5, so with four cycles believe only what exceeds 5 µs.

**It does not cure a noisy host.** When that withheld 1 to 8 cores, queues outlasted the phases, and the errors reached 60 µs. Six sweeps were spoilt by noise, and one nearly. So the tool prints the steal.

## The rule

- The host reads how busy the cores are on which it may run, four times a second, and only while there is something to batch. It passes that to `take_turn`.
- One core's worth is subtracted. The **pressure** then rises from none at 25% to full at 45%. So 32 cores feel it from 28% busy, and two cores from 75%.
- Under full pressure a turn lasts a quarter of the least commit time, and at most 0.7 ms. A round is eight turns, as before. If lateness asks for more, it still gets it.
- Under any pressure a follower's turn is half as long again as a leader's longest, but only for 50 ms after its shard has delivered four transactions at once. So a lone client waits for nobody's batch, even on a busy machine.
- Only what the cluster may have used counts: the node's own CPU, and twice as much for each other node on its host.

I chose a slope rather than a threshold, because longer turns lower the load, and would flip a threshold back. I built no threshold to compare.

## Each change by itself

One run for each group, on a calm machine, against the old rule in the same run.

| Offered | Change | CPU | Median |
| --- | --- | --- | --- |
| 120,000 | The old rule | 159 | 17.8 |
| | Leaders' turns of 1 ms | −13.4 ± 0.9 | 20.5 |
| | Followers' turns of 1 ms | −3.9 ± 2.6 | 18.0 |
| | Rounds of 5 ms | −7.9 ± 2.7 | 18.0 |
| | A round is full at 512, not 128 | −2.1 ± 2.3 | 17.9 |
| | All four | −37.1 ± 2.4 | 23.2 |
| | Turns of 1.5 ms, rounds of 4.5, full at 512 | −40.2 ± 3.6 | 27.2 |
| | The first rule below, with followers' turns of 2 ms | −31.8 ± 3.2 | 25.4 |
| 120,000 | The old rule | 158 | 18.5 |
| | **The first rule:** all turns of 1 ms, rounds of 4, full at 512 | −22.8 ± 2.8 | 22.6 |
| | It, without followers' turns | −15.9 ± 2.5 | 22.2 |
| | It, full at 128 | −21.7 ± 3.0 | 22.4 |
| | It, with 256 requests to a turn, not 128 | −20.5 ± 4.7 | 23.2 |
| 160,000 | The old rule; the first rule | 123; −5.2 ± 0.9 | 25.5; 25.3 |
| 60,000 | The old rule | 239 | 14.1 |
| | Turns of 0.5 ms, rounds of 5; and followers' of 0.5 | −50 ± 3; −56 ± 2 | 17.1; 17.2 |
| | Turns of 0.7 ms, rounds of 6; and followers' of 1 | −68 ± 4; −80 ± 5 | 19.7; 20.6 |
| 20,000 | The old rule | 499 | 11.5 |
| | Followers' turns of 0.3 ms; of 1 ms | +4 ± 8; −63 ± 6 | 11.6; 12.3 |
| | The first rule; in another run | +9 ± 17; +26 ± 6 | 11.6; 11.8 |
| 80,000 on 20 × 3 | The old rule; the first rule | 216; −8 ± 8 | 26.3; 27.3 |
| | Turns of 1.5 ms, rounds of 9 | −47 ± 7 | 36.8 |
| 100,000, no delay on the links | The old rule; the first rule; turns of 1 ms and rounds of 4 | 152; −1 ± 4; −11 ± 7 | 13.6; 13.2; 13.5 |

The last two runs had over a core withheld. A leader's long turns cost the most waiting for what they save, and rounds and followers' turns the least. So the final rule has shorter turns and longer rounds than the first.
Its exact constants are an interpolation, since the sweeps around them met noisy hosts.

## Old and new, alternately

91d066f5 against the final rule, in the order of the runs. "Withheld" is cores that the host took. The two sides did not meet the same noise, so only the third pair is a fair one.

| Offered | Rule | Withheld | CPU | Median | Cross-shard p99 | Held |
| --- | --- | --- | --- | --- | --- | --- |
| 120,000 for 15 s | Old | 1.9; 0.4; 0.3 | 155; 160; 162 | 31.0; 19.3; 18.3 | 89; 34; 39 | no; yes; yes |
| | New | 1.9; 1.3; 0 | 140; 143; 130 | 27.3; 24.6; 21.3 | 52; 176; 35 | no; no; yes |
| 160,000 for 10 s | Old | 1.9; 1.3; 0 | 134; 133; 131 | 52.4; 46.5; 24.9 | unanswered twice; 63 | no; no; no |
| | New | 0.5; 0.5; 0 | 127; 130; 128 | 31.5; 32.2; 23.1 | 145; unanswered; 49 | no; no; yes |

| Beside those runs | Old | New |
| --- | --- | --- |
| Both rules in one run at 120,000: CPU without flushes | 151; 155; 157 | 130; 129; 127 |
| Its median | 18.7; 18.3; 17.1 | 21.6; 21.5; 21.4 |
| One client's `SET`, median | 6.44; 6.41; 6.32 | 6.43; 6.49; 6.37 |
| 128 clients that each wait for their answer, `SET`s a second | 13,400; 13,800; 13,500 | 13,500; 13,700; 13,700 |

Those 128 clients probably left the machine too idle for any pressure.

The final rule at other rates, one run each:

| Offered | Withheld | CPU | Median | Cross-shard p99 |
| --- | --- | --- | --- | --- |
| 20,000, against the old rule in the same run | 0 | 495, +5 ± 6 | 11.2 to 11.4 | |
| 60,000, likewise | 0 | 245, −52 ± 6 | 13.2 to 16.8 | |
| 140,000 for 15 s | 0.4 | 151 | 27.3 | unanswered |
| 150,000 for 15 s | 0 | 138 | 24.1 | 54 |

I did not find why the run at 140,000 left bookings unanswered, and it had no control.

## Wrong guesses

- **I expected four turns to a round to be best,** as in the prototype. Rounds of 5 ms saved 8 µs for 0.2 ms, where turns of 1 ms saved 13 for 2.7.
- **I expected larger full rounds and turns to matter.** Neither showed, at 120,000 or for turns at 160,000. Both are left out, so admission is unchanged.
- **I expected any nap to help a follower.** One of 0.3 ms gains nothing, probably because it ends before the next message comes, and is then only one more wake-up. The foot of the slope gives such naps, and at 20,000 the first rule cost 2 to 5%.
- **I expected the gain to carry over to 160,000.** It is 3 to 5 µs there, presumably because lateness has already lengthened the turns. Pacing will not raise the ceiling much.
- **Other turns for the frontends' own threads** (0.3 or 1 ms) showed no clear gain, in one noisy run.

## Before it was merged

- **Strangers.** Clients that wait for each answer lose throughput to longer rounds, and gain nothing if other programs keep the machine busy. The tests of a busy CI are such a case.
  So the pressure is bounded by the node's own CPU. Nine nodes on 32 cores feel none until each uses over half a core.
  With 3 × 3 on a machine at a load of 65 to 90, four alternating pairs each gave 101 to 104 `SET`s a second for one client, against 89 to 126 without the rule. Eight got 575 to 648 against 445 to 570, and 64 got 3,090 to 4,010 against 2,480 to 3,830.
- **Followers get a whole nap or none,** since part of one was only a further wake-up.
- **A cap on lateness lost.** One noisy run had suggested turns of at most 0.7 ms while there is a core for each node. Near saturation that was never better than the old rule, whose turns then grow to 1.5 ms. I took it out.

| Offered, within one run | Withheld | Capped: CPU; median | The old rule |
| --- | --- | --- | --- |
| 135,000 | 4.5 | 132; 50 | 130; 52 |
| 150,000, with a compiler profile | 3 | 127; 87 | 123; 67 |
| 190,000 on 16 × 3, likewise | 0.3 | 109; 85 | 109; 72 |
| 140,000 in separate runs, the capped one being the machine's first | 0.6 | 152; 28 | 147; 23 |

- **More nodes than cores need no rule of their own.** At 60 × 3 and 100,000, lateness already gives turns of 1.5 ms and rounds of 12, for 238 µs and a median of 32.4. Rounds of 9 ms gave 243 and 35.9, and followers without naps 245 and 31.0.
- **The simulator** plays the load seeds on a busy machine with `skein-lab sim --load busy-machine`. Six of 200 miss a bound on speed, against three on an idle one: three have 97 to 98.9% of their bystanders prompt, and three recover in over 2 s. None breaks safety or fails to recover. The usual load seeds are unchanged. All eight mutants are caught.

## What is left

A container's CPU quota is not seen, so only lateness governs there. The rule's effect on real two-core servers was not measured by itself.
