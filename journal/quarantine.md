# Keeping a damaged copy

Status: current. Most damage is now mended first, by [parity](parity.md) or [from a peer](repair.md).

## The problem

A node that found a wrong checksum deleted its log and its store, and counted on its peers. Outside testing showed what that
costs when they are damaged too. With one bit flipped in a table of each replica, a restart left no keys. With two replicas
damaged in different keys, one `GET` wiped both: the first was rebuilt from the second, which came upon its own damage while
sending the snapshot.

## Options

| Option | Why not, or why |
| --- | --- |
| Stop, and wait for an operator | One bad disk is routine, and should heal by itself. |
| Keep serving, and fetch only the damaged range | The best, but it lies inside an engine that may be replaced. It [came later](repair.md). |
| One folder for the log and the store, renamed in one step | The simplest. But a missing folder would then look like a wiped disk, and the paths are known to operators. |
| **Rename both into `quarantine/N`, under a marker** | Chosen. It knows nothing of the engine, and copies no data. |

Putting a copy back is the same swap with another source, so it got no command: the operator renames the copy to `restore`,
and the node does the rest at its start, as its own user and safe against crashes.

The price is room for two copies during a rebuild. A node on a full disk now waits where it used to delete.

## When a copy may go

"Once the node has caught up" was my first rule, and it is wrong. After `skein vouch`, or a second initialization, a node
catches up with a shard that may lack just the commits in its quarantine. So the node notes the shard's origin outside the log, and
deletes a copy only if the origin is still the same, a checkpoint is durable, and the store has been read back. The read goes
through the page cache, so it proves the files and not the medium.

A copy that has been put back releases nothing. Otherwise it would be verified as soon as the shard served, fail, and leave the
shard without a majority again.

## What else deleted data

| Place | Finding |
| --- | --- |
| The log's last frame | **A flipped bit was taken for a torn write**, and the frame was dropped. On a majority, that lost an acknowledged commit in silence. |
| A segment that is cut short | Looked like an earlier crash. The list of segments now has their sizes. |
| An old list of segments | The newer segments were deleted as strays. A stray with a newer frame is now damage. |
| An old list of tables | The newer tables were deleted before the gap to the log was noticed. The order is now the other way round. |
| `skein replace` | Counted a peer with an empty disk as sound, and so could turn the last copy away for good. It now refuses. |
| Snapshots, from a damaged sender too | Sound. Both ends check every table, and the old store stays until the new one is durable. |
| Merges, and writing over dead tables | Sound. Inputs are checked, and a file is reused only after a durable list has dropped it. |
| I/O errors | Sound. The node stops and touches nothing. |
| `skein up`, `down` and `init` | Sound. They delete no data, and refuse a folder that holds something else. |

For the last frame there were three ways. Counting every torn frame as a lost disk would make a power cut need an operator. A
second write to seal each frame would double the syncs, or leave a gap if it were lazy. So each 512-byte sector now has a checksum
of its own, which takes 1.6% of the log: a torn write leaves whole sectors, old or new, and damage does not. A disk that garbles
a sector in a power cut is now seen as damaged, which is safe. Frames that vanish whole still look like an old disk.
