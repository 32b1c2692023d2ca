//! Counters for the protocol's rare branches. Operators see them as metrics, and the simulator checks that it reaches
//! each.

macro_rules! marks {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// A branch that a healthy, quiet cluster seldom takes.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Mark { $($(#[$doc])* $name,)* }

        impl Mark {
            /// Every mark, in the order of their numbers.
            pub const ALL: &[Mark] = &[$(Mark::$name,)*];
        }
    };
}

marks! {
    /// A follower missed a heartbeat, and checked whether its leader's process runs.
    LeaderChecked,
    /// The leader's process answered that check, so the follower kept waiting.
    LeaderWasAlive,
    /// A leader that nobody needed began to send fewer heartbeats.
    BecameIdle,
    /// A follower asked its idle leader for a heartbeat, because somebody needed that leader.
    WokeIdleShard,
    /// A replica stood for election.
    Campaigned,
    /// A replica won an election.
    Elected,
    /// A leader gave up because no majority answered.
    QuorumLost,
    /// A leader stayed without answers from a majority, because that was waiting for its disks.
    AwaitedSlowDisks,
    /// A leader transferred its leadership to a follower. Each [reason](crate::TransferReason) has a mark too.
    LeadershipTransferred,
    /// A follower was told that it may soon be given the leadership.
    StoodBy,
    /// A follower that was given the leadership served without waiting for its first round.
    InheritedCommit,
    /// It was asked about a part that it lacked, and waited for that to be sent again.
    HeirAwaitedPart,
    /// A leader transferred its leadership because its node was being stopped or replaced.
    LeaderLeft,
    /// A leader transferred its leadership because a save of its log was overdue.
    LeaderLogHung,
    /// A leader transferred its leadership because its store made no progress.
    LeaderStoreStuck,
    /// A leader transferred its leadership because its process kept stalling.
    LeaderKeptStalling,
    /// A leader transferred its leadership because a follower's machine is much faster.
    Starved,
    /// A leader transferred leadership because its wall clock disagreed with its followers'.
    LeaderClockSkewed,
    /// A leader transferred its leadership back to the preferred leader.
    ReturnedLead,
    /// A leader transferred its leadership because another shard could reach only a follower.
    GaveWayToComplaint,
    /// A leader transferred its leadership because its data contradicted a verdict.
    LeaderContradicted,
    /// A replica learned that a peer's server has been replaced.
    SuccessorMet,
    /// A learner began to take its predecessor's place.
    LearnerPromoted,
    /// A server handed its place over to a learner.
    Retired,
    /// A promoted learner counted its predecessor's answer in its recovery.
    RecoveredThroughPredecessor,
    /// A replica ignored a message that was from, or for, another generation.
    WrongGeneration,
    /// A replica ignored a message from a peer whose disk is empty, or belongs to another history of the shard.
    WrongOrigin,
    /// A replica recovered only because an operator had confirmed that the disks were not restored from copies.
    RecoveredOnConfirmation,
    /// A process started on the seal of the one before, which shows that its disk is current.
    Resumed,
    /// A process that was about to stop left its seal with a peer.
    SealDeposited,
    /// A later process got it back.
    SealReclaimed,
    /// A replica started with an empty disk, and a peer showed that it had acked blocks before.
    DiskWasEmpty,
    /// A replica started with an old copy of its disk, and a peer showed it.
    DiskWasRolledBack,
    /// A replica started with a disk that it had left, and a peer showed that it had since filled another.
    OtherDiskFilled,
    /// A follower without a leader asked a peer for its more recent log.
    LogBorrowed,
    /// A replica dropped blocks that a deposed leader had sent.
    LogTruncated,
    /// A leader ran a stale script again.
    ScriptRanAtLeader,
    /// It did so after the script had been proposed and had waited.
    ScriptAmended,
    /// That run used keys for which the script had not waited.
    ScriptTookKeys,
    /// A leader delivered a script of several shards in place of its vote.
    DecidedLast,
    /// A leader offered that decider a verdict that depends on the time.
    Offered,
    /// A delegate made a script wait for its turn at a key.
    AwaitedTurn,
    /// A leader granted such a turn.
    TurnGranted,
    /// A leader put off a write until the end of one.
    AwaitedTurnsEnd,
    /// A leader put off its vote until the transaction would hold its locks on all shards.
    AwaitedLocks,
    /// A leader logged a later time for a transaction than that of its proposal.
    Dated,
    /// A leader checked that a verdict had stayed true while other shards fixed its transaction's moment.
    SpanChecked,
    /// A follower found a gap in its log.
    GapFetched,
    /// A recovering replica copied blocks from a peer.
    RecoveryCopied,
    /// A replica recovered without the answer of some peer.
    PeerOverlooked,
    /// A replica installed a snapshot.
    SnapshotInstalled,
    /// A new leader inherited a transaction of several shards.
    Inherited,
    /// A leader voted again, because a transaction's timestamp had changed.
    Revoted,
    /// A message was sent alone, after it had waited for another to the same node.
    Lingered,
    /// A round was not sent to every follower, to spare the machine that they share.
    FollowerSpared,
    /// A transaction or a read waited for one that it conflicts with.
    Waited,
    /// An add passed others because no condition's answer could change.
    CounterPassed,
    /// An add waited because some condition's answer could change.
    CounterWaited,
    /// A read took a place in the order, because a writer had been voted on.
    ReadQueued,
    /// Reads gave up their place behind a transaction in doubt.
    ReadYielded,
    /// An optimistic read of several shards was tried again, with new watermarks.
    ReadRepeated,
    /// It was sent through the log instead, because its keys were being written.
    ReadFellBack,
    /// A read was answered at once, for its client to confirm.
    ReadLeftToWitnesses,
    /// A leader asked the other shards for the status of a transaction.
    StatusQueried,
    /// A leader abandoned a transaction of which it had no record.
    AbandonedUnknown,
    /// A leader abandoned a transaction that had waited too long.
    AbandonedOverdue,
    /// A leader abandoned a transaction because one of its keys ended, a `TTL` changed or its `TIME` grew too old before it was dated.
    AbandonedOutdated,
    /// A leader abandoned a stalled transaction because it blocked others.
    AbandonedInTheWay,
    /// A leader abandoned a snapshot of its keys, because it had too many or that one held up writers.
    AbandonedKeySnapshot,
    /// A leader abandoned a transaction that could not pass one in doubt.
    AbandonedBehindDoubt,
    /// A leader abandoned a transaction because the queue at one of its keys was too long.
    AbandonedCongested,
    /// A leader abandoned a transaction that another shard will never propose.
    AbandonedTooOld,
    /// A leader abandoned a transaction on arrival, because another history of its shard may have proposed it.
    AbandonedWrongOrigin,
    /// A leader abandoned a write on arrival, because it was past its time limit.
    AbandonedLate,
    /// A leader abandoned a transaction on arrival, because it had too much to do.
    AbandonedOverloaded,
    /// A leader abandoned a transaction, because the disks of one of its shards were full or too small for it.
    AbandonedDiskFull,
    /// A leader dropped a transaction, because its log had no room even for a refusal.
    LogFull,
    /// A leader made an expensive request wait, so that cheap ones could pass.
    Throttled,
    /// A leader voted on a read of several shards without the values that it found, and kept those for the delegate.
    OutputsWithheld,
    /// A part arrived that its delegate was already done with.
    LatePartIgnored,
    /// A delegate sent a part again.
    Resent,
    /// A leader stepped down while a request of its own client waited for a majority.
    DirectInterrupted,
    /// A delegate tried a refused transaction again.
    Retried,
    /// A delegate refused so many requests that it kept one refusal back.
    RefusalDelayed,
    /// A request met a key past its deadline, and waited for that to be expired.
    PostponedForExpiry,
    /// A leader expired keys that it found in its expiry index.
    ActivelyExpired,
    /// A leader abandoned a transaction on arrival, because it does not serve all its keys.
    AbandonedMoved,
    /// A leader abandoned a step of a move, because that had to wait for long.
    AbandonedControl,
    /// A request went to a shard that does not serve all its keys.
    Rerouted,
    /// A leader began to copy slots to another shard.
    MoveBegan,
    /// A leader stopped serving slots, to give them away.
    SlotsSealed,
    /// A leader began to serve slots that another shard has given it.
    SlotsArrived,
    /// A leader cancelled a move.
    MoveCancelled,
    /// A delegate narrowed its window at a slow shard.
    Narrowed,
    /// A delegate narrowed its window for a key of which a leader had complained.
    KeyWindowNarrowed,
    /// A leader's log stood still, and its windows stopped counting the attempts in flight.
    WrittenOff,
    /// A replica began to suspect a shard's leader.
    Suspected,
    /// A decider's last run had other steps for another shard, which the outcome carries.
    PartRevised,
    /// A follower was given messages for a leader that no client waits for.
    PatientParcel,
    /// A follower was given messages that a client waits for.
    UrgentParcel,
    /// A leader found a follower too far behind to carry messages.
    CarrierShunned,
    /// Messages that had been given to a follower were sent again directly.
    ParcelResent,
    /// A node stopped using carriers with another, because a message between them may have been lost.
    WentDirect,
    /// A leader lent a script's keys to its decider.
    Lent,
    /// It did so while earlier scripts had yet to be delivered at those keys.
    LentAhead,
    /// A decider delivered a script on such a loan.
    ChainFollowed,
}
