# Contended scripts: deciders and turns

## A model review

It found [one wrong answer](bugs/deposed-decider-votes-on-a-lost-write.md), at a deposed leader, which is fixed. These were staged, and held:

- **A successor that has the new steps without the delivery.** A simulator test kills or cuts off the leader at each instant while its blocks cross a slow link, with and without a lifetime on the hot key.
- **Faults on 3 × 3 processes,** in four runs of 45 to 50 s, one of them before there were turns. Leaders were killed, paused, cut off, and cut off from other shards, 20 times or more in each. 24 buyers resent with tokens.
  Their script took further keys that plain writes and `WATCH` also used, and one wallet ran dry. Some runs read the wallet, gave it a lifetime or drew a second counter. All 20,931 sales had their numbers, places and payments, and no read went back.

With two hot counters and a further key, turns sold only about 7 a second, as did the code before them, and some buyers waited over 3 s. That was a debug build on a machine with four times more work than cores.

Only read: flushes, escrowed adds and moving slots against further keys, and a script's `TIME`. A script that takes a key may overwrite a write with a *later* timestamp. `WATCH` only compares versions for equality, so it still notices.
