# A stopping node erased its seal, and its peer never got it

Status: fixed from level 3 on.

## How it showed

A model testing recovery stopped a node beside a dead peer, and killed the third process some tens of milliseconds later. No machine rebooted, yet the shard waited for `confirm-not-restored`.
Going through the handover with a kill or a cut at each step found the same loss on the way back.

## Cause

Only the seal itself outlived a process. Each step in between rested on something that did not.

| Fault | What was lost |
| --- | --- |
| The keeper restarts after its offer | The ticket, so it refused the seal. |
| The link breaks, or the sender dies, after the seal is erased | The only message that had it. |
| The keeper restarts just after returning it | To whom it had gone, so a repeated claim was denied. |
| The claimant restarts just then | Its boot id, which was the only one that could ask again. |

## Fix

Tickets, the last claimant and a machine's own claim are now kept in the machine's memory, beside the seal. A stopping node records its claim before it erases the seal. That claim carries the deposit's name in place of a boot id, and
the keeper treats it as the handover followed by a claim. This is safe because a delayed handover could always have arrived at that moment. A clone has no such claim, and its own uses up the ticket.

No message changes. Below level 3 a start forgets the new words, and so acts as before.

## What remains

If the handover is lost and the machine then reboots, no memory has the seal, and the node needs a confirmation.

## Test

In the simulator's `reboots.rs`: `the_keeper_may_be_killed_or_cut_off_at_any_instant_of_a_stop`, `either_process_may_be_killed_while_the_seal_is_on_its_way_back` and `a_disk_from_a_stop_that_was_cut_short_hands_nothing_over`.
The first two also check that a copy of the disk gets no second seal. The mutants are `TicketDiesWithItsProcess`, `ClaimHandsNothingOver`, `ClaimDiesWithItsProcess` and `EveryClaimHandsOver`.

## Cost

The seal grows by 104 bytes.

## Attempts that failed

None was built. Resuming once the keeper denies the claim would be unsafe, since it also denies a seal that a clone has taken.
