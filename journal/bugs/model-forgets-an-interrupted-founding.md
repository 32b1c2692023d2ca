# The simulator's model of a disk forgot an interrupted founding

Status: fixed. The product was right.

## How it showed

A storage seed reported that a node found a founder's log where it had saved an empty one.

## Cause

A disk was copied in the middle of its first start, after the folder had become a founder's. The model still called it formatted. The node was replaced, and got that copy. Under the new generation a formatted folder counts as empty, so the model expected that.

## Fix

The model remembers the state that the interrupted start would have written, and accepts exactly that too.

## Test

`initialization::a_copy_from_the_middle_of_a_founders_first_start_may_be_given_to_its_successor`.
