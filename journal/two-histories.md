# Two histories of one shard

Status: current.

**Problem.** [Origins](origins.md) separate the histories that an operator starts by a command. But a shard also forks without one: when the cluster goes back to a backup, or when more disks are old
than it tolerates. Both branches then have one origin. We had relied on the wall clock to give the later one the higher ballots, and twenty restarts or one fast clock were enough to break that.

## The rule

A replica never takes a log, a snapshot or a patch that lacks a block which it knows to be committed. Three things make that decidable:

- **No two processes share a ballot,** because a ballot ends in a random number. So equal positions mean equal logs, across branches too.
- **Every save records the commit index.** It lags, but a leader serves only once its first block is committed. So a disk that has a client's write knows of a committed block that no other branch has.
- **A log knows its whole history:** the first block of each ballot, kept in every checkpoint.

| Who finds the contradiction | What it does | Why |
| --- | --- | --- |
| A recovering replica | Waits, and names the peers | Its peers may be the abandoned ones. |
| A follower, in a leader that has committed nothing | Acts as if it had no leader | That leader may be deposed already, or be the only one of its branch. |
| A follower, in a leader that has committed a block | Restarts empty, and keeps its data in quarantine | A majority serves the other branch. |
| A replica that lags, between a peer that called its disk out of date and another | [Takes that back](bugs/abandoned-folder-outdates-a-lagging-disk.md), once the first is gone | It may have been true only of the other branch. |
| Either end of a recovery's question or answer | [Takes no epochs from it](bugs/abandoned-folder-stops-sound-nodes.md) | They are of processes that never ran in this branch. |
| Either end of a transfer | Hangs up | |
| The receiver of a snapshot, against the log that it is to go on with | Asks another peer | Its own log may end before the fork. |
| A node that is about to delete a quarantined copy | Keeps it | It may be the last of its branch. |
| A start, between its log and its store | Quarantines both | |

## Options

| Option | Why not |
| --- | --- |
| A new origin at each restore | A restore is a copy of folders. No node can see it happen. |
| Keep only the last few ballots | The answer would then sometimes be "unknown". Accepting that loses commits, and refusing it strands a replica that was merely away for long. A ballot takes about 15 bytes, so even ten elections a day for ten years come to half a megabyte. |
| Check only the asker's own commits | A replica that lags behind the fork agrees with both branches. It would copy the abandoned one, and those two are a majority. |
| Let the majority of folders win in a recovery | Two abandoned folders would erase the third without a word. |
| Save whenever the commit index rises | It doubles the syncs of a shard under light load, and a follower may still never hear of the last commit. |

A more recent log may lack a committed block without any fork, as in figure 8 of the Raft paper. So only two *committed* logs that disagree prove one. Everything else makes a replica wait and ask again.

## What is left

- A replica that never learned that its last block was committed lets it be overwritten, if too many disks were old.
- A folder that is left in place when the others go back, before they have committed anything, is simply the most recent one. There is no fork yet.
- A replica that lags behind the fork believes an abandoned folder's [epochs](bugs/abandoned-folder-stops-a-lagging-node.md) and [replacements](bugs/abandoned-folder-spreads-its-replacements.md).
- A delegate's ids name its origin, but not its branch. If all disks of one shard alone are rolled back, its nodes [take new ones](bugs/ids-repeat-after-a-rollback.md).
