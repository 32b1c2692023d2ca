# Racing commands at the limits

Status: current.

## The problem

`skein fuzz` sent commands of extreme sizes for hours, and missed [two that killed a shard](../crates/cli/tests/cluster/verdicts.rs). They needed a block within a few kilobytes of a limit of 32 MiB, and an `ADD` between its vote and
its delivery. Random sizes do not land there, and the fuzzer looked only at the form of replies.

## Options

| Option | |
| --- | --- |
| Work out sizes at the limit from the rules for costs | The fuzzer would share the meter's mistakes, and go stale with each change to it. |
| Compare replies with a model | The only model is the code that is being tested. |
| **Find the limit by bisection on the cluster, and compare a race with the same two transactions in turn** | Chosen. It knows nothing but that results must be serializable. |

Each trial has a new key. Commands whose replies depend on the time are left out, so tokens' ages have a race of their own, whose judge is a counter for each token.

## What it finds

Built against bcd9f09, `skein fuzz --only races --seed 107` kills the three replicas of a shard with that panic. Of the first 2,000 seeds, 94 draw what it takes: the cost limit, a condition, and a missing key of middling length.
Not all of those have a rival that can pass. CI runs seed 107.

My first version did not find it, for two reasons. Its keys had 500 bytes, which is too few for the meter's mistake, or 4,096, which makes the `ADD` itself expensive, so that it queues behind the delivery. And it
had one rival for each bisection, which takes most of the time. It now has three.

## Half an hour of everything

Three runs of 30 minutes on machines of eight cores (7383dd0), with scripts, had no crash and no election, and no node took more than 1.25 GiB. In about 11 of 490 rounds a bystander waited longer than 250 ms,
and at worst 1,552 ms, so `skein fuzz` reported each of those as a failure. At 95cd975 it was 2 of 149 rounds in 26 minutes, at 591 and 609 ms. That is not solved.
