# A machine that is reverted with its memory

Status: current. It explains a limit of the promises.

**Problem.** Every guard against an old disk runs when a process starts. A virtual machine that is reverted to a snapshot of its disk and its memory starts no process. Its replica votes
at once, without what it has acked since.

**It loses commits.** In the simulator, B is copied, acks a write with the leader A, and is reverted. A dies, and B and C serve without the write. With all three up, B's next transaction had
an id that it had used before.

**No rule can prevent that.** Take a second run, in which B is paused at the instant of the copy, nothing is written, and A dies. B's memory, disk and clocks are the same in both runs. C hears nothing of the
write in either, which takes one lost message. The second run is an ordinary failover, in which B and C must serve. So they serve in the first too.
`a_machine_that_is_reverted_with_its_memory_looks_paused_and_loses_a_write`, in `testing/sim/tests/sim/outdated_disks.rs`, plays both and finds the same logs and the same answer.

| Option | Why not |
| --- | --- |
| Recover after a jump of a clock | The guest's clocks are part of the snapshot, and are corrected only later, if at all. |
| Recover after losing the leader, or a connection | Every failover of three replicas would then wait for the dead leader or for an operator. |
| Have peers say how far the process had come | Only A knows. It would notice some reverts, and could promise nothing. |
| Watch the hypervisor's generation id | Not every hypervisor has one, and the guest may hear of a change after the replica has voted. |

So it is [a limit of the promises](../docs/promises.md#why-these-limits-cannot-be-lifted), and the manual says to restore only the disk.
