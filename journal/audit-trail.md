# The audit trail

Status: current.

**Problem.** In a model's trial as an operator, a `FLUSHALL` and a wrong admin password left no line in any log.

**Choice.** Each leaves a line with the target `skein::audit` in the node's ordinary log, which operators ship already. A file of its own would need rotation and space, and would make a node wait for a disk.

- **A command is logged when it is accepted,** so one that hangs or stops the node still shows. The line does not say that it took effect. One that is queued in a block is logged even if the block is discarded.
- **On the HTTP port it goes by method,** as rights do, so a new route is covered. Left out are the feed's and the backup's ticks, the renewals of a turn, and the sizing of slots, which tools repeat all the time.
- **A script's flush** is logged for each attempt that has it.
- **An unknown user's name is left out,** since it is often a password in the wrong field.
- **Refusals are limited to 20 lines a second,** and the next line counts the rest. Otherwise anybody who reaches a port could fill the log's queue, and so push out the admin's own lines.

The log still drops lines, and counts them, while standard error is blocked. `skein user` and `issue-cert` change only files, so no node sees them until it reloads.
