# A hash with a field's TTL could not be copied, if it had an unlucky size

Status: fixed. Found by a model testing fields' lifetimes.

## How it showed

On an idle cluster, `COPY`, `RENAME` and `MOVE` of a hash of about 160 KB were refused at every attempt, with "the keys that it reads keep changing". A slightly smaller or larger hash worked.

## Cause

The leader runs such a procedure again on a small budget. The recorder checked that budget before it made the step's expectation. Making it reads the field's deadline once more, and a failure there passed for "no deadline". So if the budget ran out just then, the run counted, and was stale at once.

## Fix

`Executor::expectation` returns its error, and the recorder checks the budget afterwards. Certifying is unchanged, since an exhausted run was stale already.

## Test

`recording::a_run_that_exceeds_its_budget_expects_nothing_false` in `skein-data` tries every budget.

## Cost

None.
