# The feed showed a key's creation before a script whose `KEYS` had not found it

Status: fixed.

## How it showed

On real processes, with no fault. Eight blocks queued at a counter, and the last also created a key. A script then counted such keys, found none, and saved 0. The feed had the key first.
Clients got no wrong answer, but a copy passed through a state that no serial order has. `restore --until` gave such a state in two of three tries, and in none after the fix.

## Cause

The feed is in the order of timestamps. `KEYS` locks no key that is absent, and its check looked only at transactions that had voted. So it passed one with a lower timestamp that was still waiting.
There was a second way. A script that waits gets new steps in its turn, and could then create a key after a script with a higher timestamp had found none.

## Fix

- For a script that writes, an open transaction spoils the list if its timestamp may be lower, with a vote or without. The script then searches again.
- Such a transaction counts as being in the way. So if it stalls it is abandoned after 12 ms, and does not keep the script out for 0.7 s.
- A watch remembers the highest timestamp that it has vouched for. A waiting script with a lower one may not get steps that write a matching name, and is run again by its delegate.

A script that only reads has no place in the feed, and is checked as before. No verdict changes, so no level is needed.

Nothing else reads an absence without a lock. `SCAN`, `RANDOMKEY` and `DBSIZE` cannot be in a script or a block. A guess that a key is absent, a `WATCH` and a token's outcome all lock their keys.

## Options that lost

| Option | Why not |
| --- | --- |
| Lock the pattern's slots, as a snapshot does | Every writer of those slots would wait for each script, and for one in doubt. |
| Have the script wait for the earlier writer | It would be stale afterwards anyway. |
| Abandon the earlier writer at once | A stream of scripts would starve a writer that queues at a hot key. |
| One timestamp for all patterns | Any script with `KEYS` would stop all waiting scripts from taking keys. It remains as the fallback once watches are dropped. |

## Test

The last three tests in `testing/sim/tests/sim/changes.rs`, with the mutants `ListPassesEarlierWriter`, `ScriptCreatesKeyBehindList` and `StalledWriterSpoilsLists`. The checker in `testing/sim/src/check/changes/lists.rs` replays the changes in the feed's order,
and holds each script's list against the copy at that point. The reference model now knows `KEYS` too. The seeds' scripts do not call it.
