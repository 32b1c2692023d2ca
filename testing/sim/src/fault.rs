//! The faults that the simulator injects. Each affects one node or its shard.

use crate::enum_with_all::enum_with_all;

enum_with_all! {
    pub(crate) enum Fault {
        /// Its process is killed, or its machine loses power.
        Crash,
        CrashLeader,
        /// The node stays down for long, and the processes of its peers are killed again and again.
        KillBesideOutage,
        /// Its process is killed, and an earlier copy is written over its data. The seal stays.
        OldDiskInPlace,
        /// A `Duplicate`, after which the first process is killed and started again on its seal.
        DuplicateAndResume,
        /// The node stays down for long, and its peers have a `PlannedReboot` again and again.
        RebootBesideOutage,
        /// The node may leave its seal with a peer, and then has a `StopForReboot`, finished or not.
        PlannedReboot,
        /// The node is killed or loses power, and its disk is copied. The copy may be started beside it.
        StopForReboot,
        ShardPowerCut,
        ClusterPowerCut,
        /// The node crashes, and comes back with an empty disk.
        Wipe,
        /// The node crashes, and comes back with an earlier copy of its disk.
        OldDisk,
        /// The node starts before its volume is mounted, and may fill the empty folder. Later it is restarted on the volume.
        LateVolume,
        /// The node is replaced by a server with an empty disk. The old server keeps running, and still gets some of the
        /// traffic.
        Replace,
        /// The node dies, and is replaced. Its old server boots again later, and for a while gets all the traffic.
        ReplaceAndReturn,
        /// The node is replaced by two new servers at once, and both run.
        ReplaceTwice,
        /// A learner copies from the node, and is then promoted, caught up or not. Either may restart meanwhile.
        ReplaceByLearner,
        /// The node is started on a second machine, from an empty disk, a clone or an earlier copy. The first keeps running, and
        /// still gets some of the traffic.
        Duplicate,
        /// The node is asked to stop, and does a little later.
        Stop,
        /// The leader crashes, just as a follower loses its disk.
        CrashLeaderAndWipe,
        /// The node stays down for longer than most timers.
        Outage,
        /// Every disk is copied, for a later `OldDisk`.
        BackUp,
        /// Most or all of a shard's disks are emptied. The shard must wait until an operator brings enough of them back.
        WipeMajority,
        /// As many disks are rolled back as the setting allows, and some or all of the others are emptied until they are brought back.
        WipeBesideOldDisks,
        /// A node restarts while a peer is down, and an operator vouches for the shard. The peer comes back later.
        UnsafeRecover,
        /// The shard loses power. One node stays down for long, and as many disks are rolled back as the setting allows.
        PowerCutAndOldDisks,
        /// The shard loses power, one node stays down for long, and an operator confirms the disks of the others.
        ConfirmAfterPowerCut,
        /// An operator changes the shard's rollback tolerance, and restarts its nodes.
        ChangeTolerance,
        Pause,
        PauseLeader,
        /// The leader is cut off from its followers, but still talks to clients and to other shards.
        CutFromFollowers,
        /// The leader is cut off from everybody, and is let back in by other shards before it is by its own.
        IsolateLeader,
        /// The node is cut off from everybody.
        Isolate,
        /// The node either hears nobody, or is heard by nobody.
        OneWayCut,
        /// The leader does not get through to one follower.
        CutFollower,
        /// The node loses its link with the leader, and a little later gets a `Hub`.
        LaggingHub,
        /// For long, only those links in its shard work that end at the node.
        Hub,
        /// The nodes are split in two at random.
        Partition,
        /// Most nodes outside the shard stop hearing it.
        MuteShard,
        /// The leader is cut off from other shards for long, but not from its own.
        CutFromShards,
        Flap,
        /// Some nodes are told that their connection with the leader broke, though it did not.
        FalseDisconnect,
        HandOver,
        HangLog,
        /// The logs of all its shard's replicas, or of all but one, hang for longer than a leader waits for its majority.
        HangMostLogs,
        /// Neither saves nor checkpoints get through.
        FullDisk,
        /// Most of a shard's disks are down to their reserves.
        LowSpace,
        StallApplier,
        /// The store saves nothing for a long time.
        HangStore,
        SlowSnapshot,
        /// While the node waits for a snapshot and hears nothing, its leader is deposed and comes back.
        ReelectInSnapshot,
        EarlyCheckpoint,
        ClockJump,
        /// Other links become the slow ones.
        ShiftSlowLinks,
    }
}

impl Fault {
    /// Those for runs that aim at transactions. The rest keep a shard without a majority for so long that few would be left.
    pub fn around_transactions() -> Vec<Self> {
        let rest =
            [Self::LaggingHub, Self::Hub, Self::RebootBesideOutage, Self::PlannedReboot, Self::StopForReboot];
        Self::ALL.iter().copied().filter(|fault| !rest.contains(fault)).collect()
    }
}

enum_with_all! {
    /// Faults that need the real log and store.
    pub(crate) enum DiskFault {
        /// Another program takes the free space.
        Fill,
        /// It also takes whatever the node frees, its reserve included.
        FillContinuously,
        HangWrites,
        HangAll,
        FailWrites,
        LoseWrites,
        FailReads,
        /// Bits flip, or sectors become unreadable, under a running node.
        Damage,
        CrashAndDamage,
    }
}

impl DiskFault {
    pub(crate) fn damages(self) -> bool {
        matches!(self, Self::LoseWrites | Self::FailReads | Self::Damage | Self::CrashAndDamage)
    }
}

enum_with_all! {
    /// A fault of a minority of a shard's disks that lasts until it is cleared.
    pub(crate) enum PersistentFault {
        Full,
        ContinuouslyFull,
        HungWrites,
        HungAll,
        Damage,
        CrashAndDamage,
        /// The same, after a replica with a healthy disk has been down for long.
        DamageWithPeerDead,
        /// The same, but that replica dies only once the damaged one has restarted.
        DamageBeforePeerDies,
        /// All replicas crash, and the damaged ones come back with the others.
        PowerCutAndDamage,
        /// A crash and damage, with no room for a repair or a copy.
        DamageAndFull,
    }
}

enum_with_all! {
    /// What is done to a shard while such a fault lasts.
    pub(crate) enum FollowUp {
        Nothing,
        HandOver,
        /// A replica with a healthy disk is restarted.
        RestartSound,
        RestartLeader,
        /// A replica with a bad disk is restarted.
        RestartVictim,
        /// A replica with a bad disk is restarted, and then one with a healthy disk.
        RestartBoth,
        RestartShard,
    }
}
