# A pipeline's blocking pops run one by one after a shard has failed briefly

Status: open. Found by a model that gave a test its former wait back. Not shown on real processes.

## How it showed

Sixty `BLPOP`s of full queues take 52 ms on links of 4 ms. After one of their shards had paused for a second, the rest took another 3 s. Every answer was right.

## Cause

By the times of the replies, the pops that had shared the failed transaction each run alone from then on. The code was not traced.

## Test

`neighbours::pops_share_transactions_again_once_their_shard_is_back` is expected to fail.

## Attempts that failed

None was made.
