# A script could be answered from records of two moments

Status: fixed. Release 0.4.0 had it.

## How it showed

A model read it in the code. No client was seen to get a wrong answer.

## Cause

A shard that has voted stale on a pipeline releases all its keys when it withdraws. The delegate discarded the verdicts only if some unit was dropped. If none was, a script that now only read was answered from that shard's records and from those of a shard that voted much later.

## Fix

After any withdrawal, an answer other than a commit is discarded, and the request runs again.

## Test

`records_from_before_a_withdrawal_answer_no_script` in `testing/sim/tests/sim/spans.rs`. It shows the records that are used, and no anomaly.

## Cost

One more attempt for such a pipeline, after a failover.
