# A wiped successor did not report its empty disk

Status: fixed. Seen once by a model testing replacements.

## How it showed

A successor whose own config still listed it as a learner lost its disk. It copied the shard again, but `skein_disk_was_empty` stayed 0.

## Cause

It started as a learner, and was promoted again. A promoted learner skipped the comparison with its replica's acks, since its log is always a little behind those.

## Fix

It skips that only if its log has any block.

## Test

`learners::a_deployment_is_given_a_learner_in_two_steps_and_that_outlives_its_disk` reads the gauge.

## Cost

A learner that is promoted before it has copied anything raises the alert too.

## Attempts that failed

None.
