# An interrupted restore cannot go on once the backup's tail has grown

Status: open. A model testing backups found it. It came with [tails](../tails.md).

A shard of the old cluster is down, and its following backup still runs. A restore is interrupted. The same command then says that the cluster has a part of another moment, and only a new cluster helps.

With a tail, `Moment::last` is a digest, which `chain_with` no longer finds once the tail or the chain has grown. No fix was tried. The moment would have to name the head and the tail's length.

`testing/known-bugs/restore-of-a-growing-tail-cannot-go-on.py` is expected to fail.
