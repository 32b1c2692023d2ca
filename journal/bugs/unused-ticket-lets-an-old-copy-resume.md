# A copy from a stop that was cut short got the seal of the next stop

Status: fixed.

## How it showed

In a model review of [planned reboots](../planned-reboots.md), which staged it in the simulator. It takes one old disk, and no confirmation.

1. `s0a` stops while `s0c` is away. Its process ends after its last save, but before it has handed its seal to `s0b`. A kill does that, or a save that takes over 2 s. Its disk is copied.
2. It resumes on its own seal, and commits a write with `s0c` alone. Then `s0c` dies.
3. It stops again, and leaves its seal with `s0b`, which has not caught up.
4. The copy is restored. It gets the seal, and serves with `s0b`. The write is gone.

## Cause

The keeper knew a deposit by its ticket, and offered the same one until it was used. It never heard that the first stop had saved it. So two disks named one deposit.

The exhaustive model could not show that, since a deposit is one step there. The test that kills a process at each instant of its stop made no second stop.

## Fix

A deposit is named by the boot id of the process that makes it, and a claim must have that name. The ticket only keeps a late message from depositing again.

## Test

`a_copy_from_a_stop_that_was_cut_short_does_not_get_a_later_seal`, in `testing/sim/tests/sim/reboots.rs`. It catches the mutant `DepositGoesByItsTicket`.

## Cost

Ten bytes in a stop's last save.

## Attempts that failed

None was built. A keeper could issue a new ticket for each question. But a late question would then void the ticket of a process that has already erased its seal.
