# A field outlives its Unix deadline after a power cut

Status: open. It is what is left of [the same bug of keys](key-outlives-its-deadline-after-a-power-cut.md).

## How it shows

After the whole cluster has rebooted, a field that was given a deadline by `HPEXPIREAT` is served for as long again as the outage lasted. So is a hash with its own Unix deadline, once any of its fields has had a deadline. If another shard has run on, both end in time.

## Cause

A hash keeps its fields' deadlines in one tree, by their distance from the one deadline of its record. `HLEN` and the expiry of fields rely on that order. Two kinds of time would pass each other in an outage.

## Fix

None was built. It needs a second tree in the hash, and a second deadline in its record.

## Test

`and_so_does_that_of_a_field` in `crates/commands/tests/session/levels/passed_deadlines.rs` is expected to fail.
