# A key that is overwritten just after its end has no expiry

Status: fixed.

## How it showed

A model testing sessions let 20 keys end, and set each again 5 ms later. The feed had no expiry, and a subscriber got only those that the search for due keys had reached first.

## Cause

Any other command that meets an ended key waits until that has been expired. A plain `SET`, `MSET` or `…STORE` does not read the old record, so it never learns of the end.

## Fix

Whoever needs to know now looks at the old record: the applier while it records changes, and the leader while somebody asks for events. Verdicts and writes are as before, so this needs no level.

- The feed gets a `del` just before the write. Readers sort edits by member, and an expiry's member sorts last. So this one keeps the write's member, and is stored as the command `del`, which readers of 0.4.0 print without `"expired"`.
- The leader runs the writing steps a second time, and notes each end and each deletion. It does so where it runs the part, so a record that is only on disk is fetched like any other.
  If that would read over 64 MiB it gives up, which is [a gap](subscriber-silently-misses-key-events.md).

The old code searched all outputs for each expiry. So one `EXISTS` of 10,000 ended keys stalled a shard for up to 2 s beside a subscriber. That search is gone, and the second run is charged to the throttle.

| Option | Why not |
| --- | --- |
| Postpone a blind write over an ended key | Every leader must repeat a vote, so all bookings would pay the read, whether or not anybody listens. |
| Announce it when the stale entry of the expiry index is removed | The event would follow the new value, and the entry cannot say whether the key had ended. |

## Cost

Nothing while nobody listens. While a feed is read or a backup follows, each replica looks up the keys that a transaction sets. Beside a subscriber to events, the leader does too, and runs the writes twice.

## Tests

`a_blind_write_first_records_the_expiry_of_what_it_replaces`, in `crates/data/src/change/tests.rs`. `key_events::a_key_that_is_overwritten_just_after_its_end_has_expired`, in the simulator, also with cold stores.
