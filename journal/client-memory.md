# One budget for clients' memory

Status: current.

## The problem

`clients_that_together_hold_too_much_are_dropped` failed once on an overloaded machine. It has 45 connections hold 7 MB each, against a budget of 256 MiB, and expects 30 to 38 to be left. Three copies at a time, on six cores that
three busy loops also used, it failed in 2 runs of 75, with 40 and with all 45 left. On one core it passed 9 of 9.

The test was right: the node did hold 315 MB. Each door kept its own count and its own share of the budget. It worked that share out from the other doors' last reports, and only in a turn of its own, which an idle door takes once a second.
A door could always have an equal share, whatever the others held, and a connection between two doors counted nowhere. These connections move between doors all the time, so the budget could be overrun until the next timer.

## Options

| Option | |
| --- | --- |
| Have the test wait for the timer | A second is gigabytes on a fast network. |
| One total, and wake the door that holds the most | That door has a low priority, and on a busy machine the others go on reading meanwhile. |
| One total, and any door drops its own largest | A modest client would be dropped for hoarders at another door. |
| **One total, and a count of the holders in each power of two** | Chosen. |

A door whose client grows past the budget at once drops those of its own that are in the node's top two classes of size. If that is not enough, it wakes the others. A connection's entry lives as long as it does, and holdings under 4 KiB touch
nothing that is shared. So up to 40 MB go uncounted, with 10,000 clients.

The test is unchanged, and passed 150 runs of 150 under the same conditions. A new one has two doors of which one takes no turns.
