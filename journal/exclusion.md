# Restarting while a peer is dead

Status: rejected after it was built, and replaced by [counting every replica](counting-every-replica.md).

**This design was removed, because it lost commits.** [Counting every replica](counting-every-replica.md) shows that no such design can be safe. Older entries of this journal still mention it.

A replica that starts waits for its peers, because its own disk may be an old copy. So with one server dead, a restart of another stops the shard. We reasoned that the dead peer matters only
because it may have formed a quorum with the disk that is old. A leader therefore **excluded** a replica that had been silent for 7 s: it was elected again under a ballot whose quorums left that
replica out, as in Kafka's in-sync replicas and Cheap Paxos. A restart then did without its answer. The leader readmitted it at its first answer.

The proof covered forgotten acks. It overlooked that a recovery also tells the peers of a new process, which shuts out the former one. With one peer excluded, a single disk knew of that.
