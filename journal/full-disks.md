# Full disks

Status: current.

## The problem

With all three disks full, `DEL` hung, although the manual said to delete keys. On three file systems of 256 MiB, eight writers all hung, and no
`DEL` got through in the next 90 s. Three things were missing. A delete has to be logged. The store has to save its memory before any log can
go. And even then no space would have come back: merges start when runs outgrow each other, and a run of deletes is tiny.

## Keeping room

| Option | Verdict |
| --- | --- |
| Refuse writes below some free space | Costs nothing, but another program can take that space. Kept for file systems that cannot allocate ahead. |
| A file of fixed size, as CockroachDB's ballast | Too small for a store with large tables, or too large for 180 nodes on one machine. |
| **A file as large as the store says that it needs** | Chosen: what is unsaved, one table, and a margin. The node removes it and takes it back by itself. |

The reserve knows one number of the engine, and sets one switch in it.

## Who refuses

etcd refuses as soon as any member is out of space. Here one replica's disk must not stop its shard, so the leader refuses only if no majority is
up and has room. The price is that a replica with a much smaller disk uses up its reserve first, and then needs an operator. The leader
abandons the part as it does under overload, so no verdict and nothing in the log depends on a disk.

## What a full shard accepts

At first it refused only what plainly adds data. A model's independent check then used up the reserve with what was left, on three disks of 160 MiB: six reads of
3 MB under `ONCE`, some thousand `OUTCOME`s of new 4,000-byte tokens, or 2,400 `EXPIRE`s. `DEL` then hung or was refused, after the tokens even across a restart. The wrong
guesses were that tokens are small, and that a command which adds no live data writes little. A token saves the whole answer, `EXPIRE` stores the value again, and
the log holds every output of every shard.

| Option | Verdict |
| --- | --- |
| Charge each transaction to the reserve | Only running a part shows its cost, and after its vote it cannot be refused. Not built. |
| **Allow only parts that store no value and no token, and whose transaction outputs no value** | Chosen. The part alone shows it. The price is that `EXPIRE`, `HDEL`, `GETDEL` and an `MGET` across shards are refused. |

A token that the shard knows is answered by a read, which logs nothing: a saved answer never changes. An unknown one is refused, for `ABORTED` is a promise that must be saved.

What is allowed still takes log, even a `DEL` of a missing key. So the leader checkpoints every 512 KiB and has new parts wait while 1 MiB is unsaved. On tmpfs,
floods of such deletes did no harm without this rule either, for the store kept up; only the simulator, with a stalled store, shows the need. In 15 s, 50 and then 94
pipelines of a thousand `DEL`s with 4,000-byte keys got through, against 83 without it, on a shared machine. The rule does not count the followers' checkpoints, and refusals still log a few bytes each.

With these rules `DEL` answered within a few milliseconds after each of the attacks, and the shard took writes again.

## Getting room back

A merge of all runs frees no table before it has passed that table's end, so it can need room for one table of each run. Instead a full store *purges*: it
rewrites one table at a time without the rows that are overwritten, deleted or dead. Ordinary merges no longer start unless they fit.

## Runs

One shard with a memory budget of 1 GiB. Eight clients wrote until refused, a random half of the keys was deleted, and all that three times over. The
machine was shared, at a load of about 38.

| Disks | Values | Stored at first | `DEL`s refused | Writes again after |
| --- | --- | --- | --- | --- |
| 3 × 512 MiB, tmpfs | 50 kB | 307 MiB | 0 | 1.0 s |
| 3 × 32 MiB, tmpfs | 100 kB | 20 MiB | 0 | 1.0 to 2.0 s |
| 3 × 200 MiB, ext4 (before the last two changes below) | 100 B | 83 MiB | 0 | while still deleting |
| 1 × 400 MiB for all, ext4 | 10 kB | 48 MiB | 0 | 1.1 to 2.1 s |
| 1 × 128 MiB for all, tmpfs | 100 kB | 22 MiB | 0 | 2.0 s |
| 1 × 64 MiB for all, tmpfs | 10 kB | 13 MiB | 0 | 2.0 to 4.1 s |

No store of many gigabytes was tried.

## What failed first

- **400 MiB for all three never took writes again.** Each log kept 55 MiB or more of spare segments. They are removed one job at a time, and the job in hand was
  filling a new segment in step with a log that had stopped. It is now hurried.
- **128 MiB for all three never did either.** A burst passed the margin between two looks at the disk, 100 ms apart, and left three checkpoints of 20 MiB with
  19 MiB free. Now the log asks for a look as it writes, and checkpoints come sooner as the disk fills.
- **On a shared disk, the replica that still had its reserve reclaimed nothing.** It now does whenever most of its shard is full.
- **With one replica away, a flood of large `DEL`s used up the reserve**, in two runs of nine of a model's independent check. Its peers kept up to 256 MiB of log for
  it. A full disk now keeps 1 MiB, and the replica that was away copies a snapshot. That copy can only finish once the deletes slow down or the disk has room.
- **One of three equal disks ran out while the others had room**, in 3 of 18 runs of `nothing_that_a_full_shard_accepts_uses_up_its_reserve` on a crowded machine. In the two that we looked into, that replica had been
  merging. A merge could tie up half of the free space, and frees small inputs only at its end. If writes filled the disk first, the replica was some 12 MiB fuller than its peers, which went on taking data until its
  reserve was gone. Now a merge may take an eighth, unless it is for garbage, and 40 of 40 runs passed. Making the leader wait for a full follower was the other option, but one disk must not stop its shard.
