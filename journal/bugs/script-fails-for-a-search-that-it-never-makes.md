# A script got the error of a `KEYS` call that it never makes

Status: fixed. Found by a model testing clients. In 0.2.0 a script cannot call `KEYS`.

## How it showed

A script called `KEYS *` only if `KEYS {a}1*` found nothing. Although that found a key, it was always told that its reply was too large, or was refused while an unrelated shard was down. A script with patterns of two tags needed every shard too.

## Cause

A run takes the list of an unsearched pattern for empty, and goes on. All the patterns that it then met were searched for in one walk, whose failure was final. That walk covered all keys unless they had one slot.

## Fix

If a search fails, and the request has had another pattern, it begins again.
It then searches only for a run's first missing pattern, after the shards have confirmed the reads that led there.

Doing that from the start would take hundreds of walks for a script with hundreds of patterns, and was not built.

That left a walk over all keys as the first try. Beside 1.5 million keys it outlasted the 2 s of a write without a token, and a model testing it had such a script refused 8 times of 8. So now:

- After each page, the walk skips to the next slot that a pattern can match. It never takes more pages than the whole walk, and a small database still takes one.
- If the first pattern has a tag and a page covers under an eighth of the slots, the patterns without a tag are left to a later search.

## Cost

A script with several patterns that really fails searches twice. So does one in a large database that calls `KEYS` first with a tag and then without.
A page can still run on into the shards between two tags, and a guessed pattern is still watched at its shards. If one of those is down, the script begins again as above.

## Attempts that failed

The first fix searched up to 16 slots one after another. A model testing it had 12 of 12 scripts with 16 tags refused beside a slow writer, and 4 of 4 on links of 20 ms. Their first list was too old at the commit.
`patterns_of_several_tags_share_one_search` guards against that.

## Test

`a_call_that_only_a_guessed_list_has_led_to_does_not_fail_a_script` and `a_search_skips_the_keys_that_no_tag_can_match`, in `crates/commands/tests/session/listings.rs`.
