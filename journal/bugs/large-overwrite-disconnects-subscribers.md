# A large overwrite disconnects subscribers to keyspace events

Status: open. A model testing keyspace events found it. It came with the fix for [overwritten keys](overwritten-key-has-no-expiry.md).

One `MSET` over 80 values of 1 MB disconnected every subscriber to events, with no fault and no event due.

To learn whether a key had ended, the leader reads the value that is overwritten, and charges that to the budget for events. Giving up counts as a gap, so nobody misses an event unawares.

No fix was built. Two were weighed.

- Keeping only each record's deadline would bound the leader's memory. But the disk must still read each value's block, so a write over gigabytes would be refused, or hold its keys for seconds, because somebody listens.
- The leader could skip these reads while it knows that no key is due. That would cure shards whose keys seldom end, and no others.

`testing/known-bugs/large-overwrite-disconnects-subscribers.py` is expected to fail.
