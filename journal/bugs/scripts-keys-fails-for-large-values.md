# A script's `KEYS` failed if the matching keys had large values

Status: fixed. Found by a model testing `KEYS` in scripts. In 0.2.0 a script cannot call it.

## How it showed

With over 16 MiB of values under the matching names, the script passed its limit on records, although it had asked only for names.

## Cause

Leaders vouched only that no further key matched. Each name that the walk had found was tested with an `EXISTS`, which reads and fetches the whole record.

## Fix

Once a request's records no longer fit in an answer, it sends `Listing::CheckBoth`, and tests only the names that it has written itself. The leader then also vouches that none of the keys has gone.
Its watch notes deletions, the deadlines of writes, and those that the walk has met. The check also fails for a flush, for an end that was too costly to note, and for a transaction that has been voted on and could remove one of the keys.

| Option | Why not |
| --- | --- |
| An `EXISTS` that costs only its name | Every replica would still read the values, with nothing to limit them. |
| Always let leaders vouch | Each key that goes would cost a new search, where a test costs one round. |

The first version dropped all watches for such an end. A model testing it found that a script with 200 patterns was then always refused by its own walk. `a_walk_over_a_long_name_with_a_lifetime_spoils_no_list` tests that.

## Cost

Such a script first fetches about 8 MiB in vain. It searches again if a listed key goes, or a deadline passes that the key has had since the search began, and is refused if that goes on.
Watches take memory for the deadlines of the next minute.

## Test

`keys_are_listed_however_large_their_values_are` in the session tests. In the simulator, `an_untested_name_holds_only_until_its_key_goes` and the test after it, with three mutants in `listings.toml`.
