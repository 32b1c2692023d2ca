# A warm standby at a second site

Status: proposed. None of it is built, and all times are goals.

**Problem.** With two sites the only way back is a restore. A model's trial restored 625 MB in 12 s, which makes 11 hours for 2 TB. Stretching the cluster over both and forcing a recovery lost 951 bookings, and left 2,080 half applied.

## The design

The standby is a restore that never ends. It fills the base, stays closed in a new stage, `Following`, and applies each archived segment by a new control, `Advance { from, to, rows }`. Each shard logs its position, so the tool keeps no state.

| Command | Steps | Goal |
| --- | --- | --- |
| `standby` | Fill the base, and then advance every shard by each segment | Keeps up with 100,000 bookings a second. Its lag has a metric and an alert. |
| `promote` | Advance all shards to the furthest position that any has, and open them in the restore's last transaction, which requires that position at each | 30 s at any size. It loses about a second, or all since the first shard stopped. |
| `switch` | Close the source in its logs, archive up to that mark, and promote | Loses nothing, and pauses for under 5 s. The clusters may differ in shape. |
| `lost` | Print the **tails**: what live shards had beyond the merged cut | They cannot be applied, since they may depend on the dead shard. |

| Danger | Answer |
| --- | --- |
| A resent `Row::Add` counts twice | `Advance` is declined unless `from` is the shard's position. |
| A segment is larger than a transaction may be | A position has a chunk's number too, and only whole segments count for the opening. |
| A lost booking answers `ABORTED` | The opening sets `token_floor_ms`, as a restore's does. |
| Both sites serve | `promote` is never automatic, and closes the source if it can reach it. Otherwise only the operator can fence that. |
| The daily new base | Follow the cursor across chains. A real gap keeps the old state promotable. |

## What the work on sites has shown

- **`ShardState` cannot gain a field,** and `RestoreStage` is ordered by variant. So the position should be the payload of the new variant, and stages need an explicit rank, or `Following` outranks `Restored`.
- **A stage is entered only while no move runs,** and a `Fill` is addressed by slots. Moves on the standby are simplest if a shard's position travels with a flip, and both shards must be at the same one.
- **`heal --balance` must leave a standby alone.** It has no clients' samples, but its disks fill like the source's.
- **Tests need two clusters with a delay between the tool and one of them.** `skein up --sites` delays only clients and nodes, and neither HTTP nor a backup's place.
