//! Deliberate bugs, with which the simulator proves that its checkers can fail.
//!
//! They exist only under the `planted-bugs` feature, which only tests turn on. In any other build
//! [`planted`] is the constant `false`, and the compiler removes the branches that it guards.

macro_rules! bugs {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// One broken rule.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Bug { $($(#[$doc])* $name,)* }

        impl Bug {
            /// Every bug that can be planted.
            pub const ALL: &[Bug] = &[$(Bug::$name,)*];
        }
    };
}

bugs! {
    /// A replica acks before its disk has the entry.
    AckBeforeSave,
    /// A timestamp counts as final whatever clocks were acked.
    AckClockUnchecked,
    /// A new leader starts from its own clock alone.
    IgnorePromisedClocks,
    /// A candidate wins although a promise came with a more recent log.
    IgnorePromisedLogs,
    /// A restarted replica takes part without asking its peers.
    RestartTrustsDisk,
    /// A restarted replica goes on after one peer's answer.
    RestartAsksOnePeer,
    /// A vote counts whatever timestamp it was cast for.
    VoteCountsForAnyTimestamp,
    /// A leader does not vote again when the timestamp changes.
    NoRevote,
    /// A transaction is taken to come later because its timestamp so far is larger.
    TentativeTimestampIsKnown,
    /// A leader abandons a transaction that it has voted on.
    AbandonAfterVote,
    /// A leader abandons a transaction that it inherited.
    AbandonInherited,
    /// A refusal is told before a majority holds it.
    AbandonToldEarly,
    /// A read does not wait for writers that were voted on.
    ReadIgnoresVoted,
    /// A read does not wait for inherited writers.
    ReadIgnoresInherited,
    /// A read is answered before a majority holds a transaction that was run at once, and that it saw.
    ReadSeesUnheldWrite,
    /// A transaction that was run at once is answered before a majority holds it.
    SolitaryToldEarly,
    /// A read is answered without confirming the ballot.
    ReadUnconfirmed,
    /// Disks that are all empty start a shard by themselves.
    EmptyDisksStartShard,
    /// Replicas take blocks from peers whose disks belong to another history of the shard.
    OriginsMix,
    /// A replica counts a peer as excluded as soon as it has promised a ballot without it.
    ExcludedOnPromise,
    /// A replica does not save that it has promised a ballot which readmits a peer.
    ReadmissionUnsaved,
    /// An excluded replica counts in elections.
    ExcludedReplicaElects,
    /// An excluded replica acks.
    ExcludedReplicaAcks,
    /// A follower tells a deposed leader that it still leads.
    ReadIndexIgnoresPromise,
    /// Adds pass each other if the voter's own conditions are settled, whatever the others' are.
    CounterOwnConditionsOnly,
    /// An add names its transaction in the key's version.
    VersionIsLastWriter,
    /// A token is not saved when its transaction is rejected.
    TokenSavedOnlyOnCommit,
    /// A part below its delegate's horizon is proposed again.
    ProposeBelowHorizon,
    /// An outcome is forgotten before the other destinations hold it.
    ForgetBeforeOthersEnd,
    /// A delegate refuses a transaction that it has already sent, when it runs out of patience.
    DelegateGuessesRefusal,
    /// A delegate refuses a transaction when one copy of a part is given back, though another went out.
    OneUnsentCopyRefuses,
    /// A follower acks before its log has the leader's start.
    AckBeforeStart,
    /// The peers of a restarted replica answer it without promising its fence.
    RestartWithoutFence,
    /// A restarted replica goes on although most of the shard's disks are empty.
    RestartTrustsEmptyDisks,
    /// A restarted replica keeps its own clock, whatever its peers' are.
    RestartIgnoresClocks,
    /// A restarted replica of five goes on after any three answers, even from peers that are recovering.
    RestartTrustsRecoveringPeers,
    /// A restarted replica of five asks only once for its fence, and keeps the answers of peers that have restarted since.
    FenceUnconfirmed,
    /// A candidate among five asks only once for its promises.
    PromisesUnconfirmed,
    /// A server that has been replaced heeds messages that are meant for its successor.
    PredecessorListens,
    /// A process goes on taking part after a later one has started as the same replica.
    TwinIsHeeded,
    /// A follower that misses its leader campaigns without asking whether the others do.
    CampaignWithoutPreVote,
    /// A follower that stands by does not step in when the other one goes.
    StandbyAwaitsItsBatch,
    /// A follower ignores those who cannot reach its leader.
    ComplaintsGoUnheard,
    /// A node that asks again is left to count the replicas' acks, though too few of them may reach it.
    QuerierGetsOnlyAcks,
    /// A node that misses most leaders complains of them all.
    ComplainerNeverBlamesItself,
    /// A node that was cut off from a whole shard complains as soon as a follower answers.
    ComplainsRightAfterACut,
    /// A leader gives way to a complaint that it has heard only once.
    FirstComplaintOusts,
    /// A leader that has given way to a complaint offers itself to the next complainer.
    OustedLeaderHasNoCooldown,
    /// A replica that gave up the lead for being slow claims to be quick as soon as it has less to do.
    ForgetsBeingStarved,
    /// A leader passes on the lead at its leisure while a follower copies its snapshot.
    SnapshotSourceHandsOver,
    /// The lead goes back to a first replica whose machine is slow.
    ReturnsLeadToStarved,
    /// A vote counts whatever ballot it was cast under.
    VoteCountsForAnyBallot,
    /// A leader goes on proposing below a timestamp that it has voted for.
    ProposeBelowVote,
    /// A leader that is told an outcome delivers at once.
    DeliverWithoutWait,
    /// A leader forgets its own deliveries before its store shows them.
    OverlayPrunedEarly,
    /// A leader trusts records that were fetched before a write which it has since forgotten.
    StaleFetchTrusted,
    /// A transaction that another shard has no record of counts as refused at once.
    TooOldIsAnOutcome,
    /// An abandoned transaction frees its keys before a majority holds the abandon.
    AbandonFreesKeysEarly,
    /// A busy leader's vote waits for a summary of acks that has been sent already.
    VoteWaitsForPastSummary,
    /// A busy leader never sends the summary that it has withheld.
    SummaryStaysWithheld,
    /// A stalled transaction is never got out of others' way.
    NeverLetsGo,
    /// An add that waits is woken only when the last add before it has gone.
    AddsWakeInTurn,
    /// A delegate sends a shard any number of requests at once.
    WindowsStartWideOpen,
    /// A read of several shards keeps its keys once it has been voted on, however long another shard is down.
    VotedReadsStayInDoubt,
    /// A delegate answers a read of several shards from the votes, although a shard may have given its own up.
    ReadConcludesFromVotes,
    /// A leader answers a read of several shards whose proposal it has not committed, although it may have been deposed.
    DeposedLeaderAnswersRead,
    /// A delegate's window does not narrow, however late the answers come.
    WindowsNeverNarrow,
    /// A leader queries the status of all its late transactions at once.
    StatusQueriesAreNotRationed,
    /// A delegate sends all its late requests again at once.
    ResendsAreNotRationed,
    /// A key takes new transactions however long its queue is.
    QueuesGrowWithoutBound,
    /// A delegate goes on sending requests for a key of which a leader has complained.
    DelegateIgnoresHotKeys,
    /// One that waits for a transaction in doubt does not step aside for those behind it.
    WaitersStayInTheWay,
    /// Reads that wait for a stalled transaction keep their place, and hold up writers.
    ReadsNeverYield,
    /// Writers vote without regard to the reads that wait before them.
    WritersPassWaitingReads,
    /// Adds pass each other although together they may overflow.
    CounterIgnoresOverflow,
    /// The shard's time follows a wall clock that jumps ahead.
    TimeFollowsJumps,
    /// A replica learns the shard's time only from the log, where it may be long out of date.
    TimeOnlyFromLog,
    /// A replica keeps an earlier leader's count of time because it is further on than the present one's.
    TimeIgnoresBallots,
    /// An idle shard does not log its time, although keys have deadlines.
    IdleTimeIsNotLogged,
    /// The floor under `SENT` follows the leader's wall clock alone.
    TokenClockFollowsLeader,
    /// A walk leaves out keys that are past their deadlines, without having them deleted.
    WalkHidesDueKeys,
    /// A delegate sends a write to a leader that it has not heard for long, and so cannot refuse it.
    WritesToUnverifiedLeader,
    /// A shard takes more data although most of its disks are full.
    FullShardGrows,
    /// A shard whose disks are full logs deletes faster than its store saves them.
    FullShardOutrunsStore,
    /// A delegate never says what may be forgotten.
    NeverReleases,
    /// A leader logs refusals however long its log has grown.
    RefusalsOverfillLog,
    /// A key past its deadline is taken to be absent, without being deleted.
    DueKeyLooksAbsent,
    /// A read of one shard does not look at deadlines.
    ReadIgnoresDeadlines,
    /// An expiry deletes a key that has been given a new deadline since.
    ExpiryIgnoresRenewal,
    /// A deadline is not entered in the expiry index.
    DeadlineNotInTimetable,
    /// A postponed attempt is saved under its token.
    PostponementSpendsToken,
    /// A key that one attempt has found to exist is taken to exist in the next.
    SecondGuessUnchecked,
    /// A read that has waited in the throttle's queue does not look for writers again.
    ThrottledReadSkipsWriters,
    /// A step that writes a hash's field claims the key only for reading.
    FieldWritesPassEachOther,
    /// A flush does not wait for the transactions before it.
    FlushDoesNotWait,
    /// Transactions do not wait for a flush before them.
    FlushIsNotWaitedFor,
    /// A read does not wait for a flush that was voted on.
    ReadIgnoresFlush,
    /// A leader sees its store through a flush that the store has yet to apply.
    FlushedStoreShowsThrough,
    /// A leg of a walk does not wait for what has committed to reach the store.
    WalkOvertakesWrites,
    /// Requests for a stalled shard may take all of a delegate's room.
    OneRouteTakesAllRoom,
    /// Requests that span a stalled shard may take all of a sound shard's window.
    WindowShutsOutItsOwnShard,
    /// The timers are those of a network that takes no time.
    TimersIgnoreRoundTrips,
    /// The timers are those of a disk that takes no time.
    TimersIgnoreSyncs,
    /// A round trip or a sync that has waited out a pause is taken for a usual one.
    OutliersCountInFull,
    /// The least round trip is never forgotten, although the network has slowed.
    LeastRoundTripIsKept,
    /// A follower gives up on a silent leader as soon as ever, although its process has answered.
    BusyLeaderCountsAsDead,
    /// A follower waits no longer for a process that has lately answered late.
    NoiseIsIgnored,
    /// A follower takes an outage for noise, and is then slow to notice the next.
    OutageCountsAsNoise,
    /// A script that was delivered in its turn gives up its place before a majority holds that.
    DeliveredScriptFreesKeys,
    /// An add passes such a script, as it would a pending add.
    AddPassesDeliveredScript,
    /// A script is amended with steps on keys that it has not claimed.
    AmendmentExceedsClaims,
    /// A stale run is saved under its token.
    StaleRunSpendsToken,
    /// A shard reports that a run is rejected, although it is stale there.
    StaleRunIsRejected,
    /// One shard's report of a script's error counts, although the run is stale on another.
    StaleRunsErrorCounts,
    /// A script that only reads is answered from the records of different snapshots.
    SnapshotsMix,
    /// The first shard is told of every transaction.
    FirstShardHearsAll,
}

#[cfg(feature = "planted-bugs")]
thread_local! {
    static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
}

/// Plants `bug` in everything that this thread runs from now on; `None` mends it.
#[cfg(feature = "planted-bugs")]
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

/// Whether `bug` is planted.
#[cfg(feature = "planted-bugs")]
pub fn planted(bug: Bug) -> bool {
    PLANTED.get() == Some(bug)
}

/// Whether `bug` is planted: never, in this build.
#[cfg(not(feature = "planted-bugs"))]
pub const fn planted(_bug: Bug) -> bool {
    false
}
