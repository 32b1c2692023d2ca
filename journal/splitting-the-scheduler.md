# Splitting the scheduler

Status: current.

## The problem

`Scheduler` had 103 methods in 0.1.0, 145 in 0.2.0, and 194 in 0.3.0, in 34 files. Each feature added a file with another `impl Scheduler`, so the limits on file length and import cycles saw nothing.
Any method could change any field. To know whether flow control could end a transaction, or a read could move a lock, one had to read them all. And the work on hot sales has to go into just this type.

## The options

| Option | Why, or why not |
| --- | --- |
| Put the open transactions, locks and overlay into one inner struct | It rewrites nearly every line of the data path and most mutants' anchors. Most helpers would still need all of it mutably. |
| Observers behind a trait, which hear "proposed" and "delivered" | Their needs differ too much. A move changes the delivery's block, a watch vetoes a date, and waiters read before a run. One trait would be the union of all that. |
| **Types that own their state and return advice** | Chosen wherever a helper only reads the core. |
| **Types that borrow some fields for one call** | Chosen where a helper shares mutable fields, such as the throttle or the overlay. |

## What we did

| Types | Job | Of the core they get |
| --- | --- | --- |
| `AwaitedKeys`, `MissedEntries`, `HeldPolls` | Blocked clients and subscribers | A read-only view, `Queues` |
| `Walks`, `KeySnapshots`, `KeyWatches` | Key listings | That view. A watch also marks the locks that spoil a list. |
| `Slots` | Moves. It returns which slots have arrived, and which controls to abandon. | That view. It also wakes locks. |
| `Ends`, `Alarms`, `Withdrawals` | What waits for the log to commit or to be applied | Single transactions, or the right to wake |
| `Throttle`, `StallTimeout` | Flow control | That view, or the right to mark doubts |
| `Intake`, `Runner`, `Reader`, `Fetcher`, `Reporter` | Admitting, running, reading, fetching and telling statuses | The fields that `delivery/mod.rs` lists for each |

None of them calls the scheduler back. Where one used to, it now returns a list: the reads to evaluate, or the transactions to abandon.

`Scheduler` has 95 methods in 19 files, and `skein-imports` keeps that from growing. Six of the 194 went with [two partial cures](promises-instead-of-cures.md), and the rest moved or were merged.

An open transaction also had a script, a flag for a stale one, and an optional grant, from which each step worked out anew what to do. It now has one `Stage`, and the step is one `match` on that.

## What it cost

The split added about 420 lines, mostly signatures and the five borrowing types. Those five narrow what a method can touch, but they are views and hide no state: `Runner` and `Reader` borrow nine fields each.
Two flags are left in `Open`, `votes_last` and `withholds_summary`, because they describe the proposal and not the stage. The reasons to vote late are still in three files.

We did not measure a booking's cost on a release build. The accessors only copy references, and are inlined.

## How we checked it

`digests` gave the same output before and after for 3,005 runs: 1,000 each of plain, lifetimes and storage seeds, and five under load. Some twenty mutants needed new anchors, and each is still caught.

One more anchor moved unnoticed. Its line had changed, and the same text stood in another file, so the mutant still applied and then survived. We first blamed its test.
Comparing the enclosing function of every anchor before and after the split showed the cause, and that no other had strayed.
