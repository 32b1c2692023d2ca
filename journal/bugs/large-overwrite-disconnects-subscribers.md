# A large overwrite disconnects subscribers to keyspace events

Status: open. A model testing keyspace events found it. It came with the fix for [overwritten keys](overwritten-key-has-no-expiry.md).

One `MSET` over 80 values of 1 MB disconnected every subscriber to events, with no fault and no event due.

To learn whether a key had ended, the leader reads the value that is overwritten, and charges that to the budget for events. Giving up counts as a gap, so nobody misses an event unawares. No fix was tried. One would read only the record's deadline.

`testing/known-bugs/large-overwrite-disconnects-subscribers.py` is expected to fail.
