# `SORT` differed from Redis in ties and long elements

Status: fixed.

## How it showed

A model testing clients compared it with Redis. `SORT list BY pattern ALPHA` ordered equal weights by their elements, where Redis keeps the list's order. And `BY` or `GET` failed on an element of over 4 KiB.

## Cause

The rule for numeric ties was used for texts too. And the name of the weight was checked against the limit on keys.

## Fix

A list's alphabetical ties keep their order. A name that is too long counts as a missing key. Ties in sets, and under `LIMIT`, may still differ: Redis's order then comes from its hash seed or its partial sort.

## Tests

`sort_gets_the_replies_that_redis_gives`, and the transcript `crates/commands/tests/transcripts/sorting`.
