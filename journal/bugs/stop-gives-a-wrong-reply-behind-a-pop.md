# A stopping node gave a wrong reply to the command behind a blocking pop

Status: fixed. Found by a model testing the fixes to pipelines, and no release had it.

## How it showed

A node was stopped during a long pipeline of `BLPOP`s and blocks. A block that had committed got a null for its `INCR`.

## Cause

The pop was refused while [the read that counts its queue](blocking-pops-split-a-pipeline.md) was under way. The pipeline then took the next answer for that count too.

## Fix

The count goes with the entry for which it was made.

## Test

`the_count_for_a_pop_that_is_refused_meanwhile_takes_no_other_answer`.
