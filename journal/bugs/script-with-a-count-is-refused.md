# A script that used a count of subscribers was refused every time

Status: fixed. No release had it.

## How it showed

On an idle cluster, with 400 members in `e`, this got `REFUSED the keys that it reads keep changing`:

```
EVAL "local n = redis.call('PUBLISH', 'c', 'm'); return redis.call('SPOP', 'e')" 0
```

So did `SORT … STORE` or `KEYS` in the place of `SPOP`. Databases 1 to 15 retry refusals, so there it would never have ended.

## Cause

A run that lacked a count and had also guessed a key was first sent as stale on *all* its keys, to fetch them. But an attempt that writes to several shards
is cut down to its first stale key if that is already known and written, since only the write finds the pages that it needs. That key was now the channel.
So every round fetched `c` again, none fetched `e`, and each counted as a lost conflict.

There was a second fault. The keys and lists that came *after* the count were fetched before it, although only the guess of 0 had led to them. A script could so
wait for a failed shard that it never uses.

## Fix

- Such a run is stale only on keys that no answer has brought, besides what it has missed. So each fetch brings something new.
- Guesses are settled in the order of the calls. If the first is a count, that is asked for before any later key or list.

## Tests

Both are in the simulator's `headcounts.rs`, and both were refused without the fix.

- `a_script_may_count_fetch_and_list_in_any_order` runs all 216 sequences of three out of six counts, fetches and listings, at three nodes and once more on database 2.
- `a_guessed_count_leads_no_script_to_a_silent_shard`.

## Attempts that failed

None was built. The first reading blamed the lack of a bound on stale runs before the count is asked for. A bound would have hidden the useless rounds, and asked
for channels whose names were guesses.
