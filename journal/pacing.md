# Pacing

**Problem.** A thread napped for a third of a save, and rounds were three saves apart. But the save was timed on the event loop, so it included that loop's
turn and nap. At 4 × 3 and 58,000 bookings a second the busiest leader's log writer took 1.2 ms, and the leader believed 3.1. The median was mostly such waits.
And whatever saved CPU also shortened the measured save, so the batches shrank and the gain vanished.

## Options

| Signal | Verdict |
| --- | --- |
| The save as the event loop sees it | Measures its own naps |
| Fixed constants | Right for one machine and one load only |
| `/proc/pressure/cpu`, or the thread's `schedstat` | Not built. Linux only, a file to read, and blind to a host that withholds a virtual core |
| **The log writer's own time, and how late timers fire** | Chosen. Both are measured anyway, and waiting inflates neither |

The rule is in `protocol/src/time/pacing.rs`. Timeouts still follow the save as the loop sees it, since that is what an answer waits for.
