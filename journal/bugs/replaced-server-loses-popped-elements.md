# The planned replacement of a live server lost popped elements

Status: fixed, but for a server that cannot be told in time, which ends as in a crash. Found by a model testing queues during operations. 0.2.0 has it too.

## How it showed

Workers popped through one node, and connected to it again whenever they were disconnected. `skein replace` of that node popped elements that no worker got, in 12 of 18 replacements with pipelines of 10. Stops lost none.

## Cause

A replaced server had a way of closing clients of its own. It closed the connections that it had, and went on accepting. Each new one started writes without a token, and those in flight when the successor took over were applied and never answered.

## Fix

That way is gone. A replacement closes clients as a signal, a restart and the removal of a shard do, in `run/stopping.rs`: first the ports, then idle connections, then the input of the rest. If the successor then falls silent, the ports stay closed, and the server leads only if no other can. Below level 3 it leads as usual, so its ports must open again.

That shared way had a gap too: a connection whose handshake ended after the last step could still start writes. It is now closed unread.

Only a learner could tell the old server to do so, which left `replace --now`, and a promoted successor that came back after the old server had restarted. But the shard's log has a claim for each successor before that starts.
So from level 3 a server drains for as long as an operator has claimed its place. That outlasts a restart, and ends if the claim is withdrawn. `replace --now` waits up to 10 s for a live server to finish.

A model testing that froze the old server's disk, and lost 1 to 8 elements. A server that has stalled or recovers goes on serving clients, but takes no blocks, so its log never had the claim. And the command waited only for an active server.
Now it waits for any that answers, and tells one whose log is behind what the shard has committed (`POST /claim/tell`). The server goes by the later of that and its log, and `--cancel` tells it too.

`--force` used to make no claim, although it is also needed for harmless reasons, such as a second server in one zone. It now tries to if the old server answers and the shard has a leader, and goes on if that fails.

What is left takes a fault: the shard cannot agree, the server is out of reach, or it comes back just as it is replaced. A healer's claim does not count, and a server that restarts takes clients until it has applied the claim.
A replacement exists for servers that do not answer, so it cannot wait for them. Reserving popped elements until the client has them was not built: an acknowledgment by its kernel does not show that the worker has the job,
so after a crash the node would have to guess, and every pop would need a second commit.

The other ends are not planned. A node that is shut out by its peers can get no answers, and one that finds its data wrong must give none. They end at once, like a crash.

## Test

`a_replaced_server_answers_every_write_of_clients_that_keep_coming_back` and `a_server_takes_no_clients_while_its_promoted_successor_may_come_back` in the cluster tests, and
`a_connection_whose_handshake_ends_while_the_last_answers_are_awaited_starts_no_write` in `skein-server`. For the claim, `so_does_one_that_is_replaced_at_once`, and the mutant `ClaimedServerKeepsItsClients`.
For a hung disk, `a_server_whose_disk_hangs_answers_every_write_before_it_is_replaced`, and the mutants `OnlyTheLogTellsOfAClaim` and `ToldClaimOutlastsItsWithdrawal`.
At a load of 150 on 32 cores, the command was refused with "shard 0 is unavailable" in 1 of that test's 36 runs, for a reason that was not traced. So the test runs alone, and repeats a command that fails.
`DrainingServerNeverLeads` is the mutant of its leading if no other can. `so_does_one_that_is_replaced_by_force` covers `--force`.

## Cost

A model testing this found that a stalled server which is out of reach during `--cancel` stays closed to clients until it applies the log again. It is not ready then anyway. That has no test.

The old server refuses connections for its last 2 s, and from a claim on, however long its successor takes to be installed. The successor still takes over after a fixed time, so a write that takes over 1.4 s then, as when its shard is down, stays unanswered. A stop allows 2 s.

What a server was told is not saved, since its disk may hang. So one that restarts forgets it, and one whose log is behind hears nothing if the command cannot reach it, or is killed just after the claim.

## Attempts that failed

At first the ports always opened again. A model testing that killed the successor during the drain. It took over without notice when it came back, and 9 elements were lost. That can still happen below level 3.

At first a healer's claim counted too. An existing test showed a returned server closed for as long as a peer was down, though the healer puts its successor off for that long.

A model testing the claim killed a local `replace --now` during its wait, before the folder had the successor. The old server stayed closed, and `--cancel` found nothing. It now withdraws such a claim, as `the_claim_of_a_command_that_was_killed_can_be_cancelled` tests. In a deployment that gap lasts milliseconds, and only repeating the command ends it.

Closing clients when the old server learns that it has been replaced was not built: its peers learn that at the same time, and shut it out. A request from the command alone would not have outlasted a restart.
