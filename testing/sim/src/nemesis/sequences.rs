//! Sequences of faults and requests, in which each step waits for a trigger.
//!
//! The worst bugs need three or four faults in a row, each within a message delay of the right instant, with the right
//! requests in flight. Random timing gets there once in billions of runs. A sequence fixes the configuration and the
//! triggers, and leaves the rest to chance.

use skein_data::SlotMap;
use skein_protocol::{Mark, Settings};

use super::workload::Kind::{self, *};
use crate::fault::Fault::{self, *};
use crate::rng::Rng;
use crate::world::{Conditions, Milestone, Trigger};

/// What is done when a trigger fires.
#[derive(Clone, Copy, Debug)]
pub(super) enum Reaction {
    /// Injects a fault at the node where the trigger fired.
    Inject(Fault),
    /// Sends a request near that node.
    Ask(Kind),
    /// Sends a request to the node where the sequence's first trigger fired.
    AskVictim(Kind),
    /// Sends that node more requests at once than it refuses without a delay.
    CrowdVictim(Kind),
}

/// How the wall clocks of the sequence's shard compare with the other shards'.
#[derive(Clone, Copy, Debug)]
pub(super) enum Clocks {
    AsDrawn,
    /// Final timestamps come from other shards, and this one knows them only through the protocol's clock.
    Behind,
    /// What the first leader proposes, its successors propose lower.
    FirstLeaderAhead,
}

#[derive(Clone, Debug)]
pub(super) struct FaultSequence {
    pub reactions: Vec<(Trigger, Reaction)>,
    /// If any, the only kinds of request, all on one key of each shard.
    pub kinds: &'static [Kind],
    pub clocks: Clocks,
    /// Changes what was drawn, given the length of a tick.
    pub configure: fn(&mut Settings, &mut Conditions, u64),
}

impl From<Milestone> for Trigger {
    fn from(step: Milestone) -> Self {
        Self::Milestone(step)
    }
}

impl From<Mark> for Trigger {
    fn from(mark: Mark) -> Self {
        Self::Mark(mark)
    }
}

impl FaultSequence {
    /// Draws a known sequence, a random one, or an empty one.
    pub fn draw(rng: &mut Rng) -> Self {
        let mut sequence = Self::new(&[]).configured(|_, _, _| {});
        if rng.percent(45) {
            return rng.pick(KNOWN_SEQUENCES)();
        }
        for _ in 0..rng.pick(&[0, 0, 0, 0, 1, 2, 3, 4]) {
            sequence = sequence.inject(rng.pick(Milestone::ALL), rng.pick(Fault::ALL));
        }
        sequence
    }

    /// Draws a sequence that fails leaders between a lock, its date and its vote, and then asks them and their successors.
    pub fn draw_around_dates(rng: &mut Rng) -> Self {
        let steps = [
            Mark::AwaitedLocks,
            Mark::SpanChecked,
            Mark::Dated,
            Mark::Dated,
            Mark::Inherited,
            Mark::AbandonedOutdated,
        ];
        let kinds = [Limit, WriteAndReadLeft, ReadLeft, Count, Append, Script, Batch, Resend];
        Self::draw_around(&steps, &kinds, rng)
    }

    /// The same for leaders that decide contended scripts.
    pub fn draw_around_deciders(rng: &mut Rng) -> Self {
        let steps = [
            Mark::DecidedLast,
            Mark::DecidedLast,
            Mark::ScriptAmended,
            Mark::ScriptTookKeys,
            Mark::Offered,
            Mark::PartRevised,
            Mark::Lent,
            Mark::LentAhead,
            Mark::ChainFollowed,
            Mark::Inherited,
        ];
        Self::draw_around(&steps, &[Script, Script, Script, Count, Append, Read, Resend], rng)
    }

    fn draw_around(steps: &[Mark], kinds: &[Kind], rng: &mut Rng) -> Self {
        let faults =
            [CutFromFollowers, CutFromFollowers, CrashLeader, PauseLeader, IsolateLeader, HandOver, HangLog];
        let configure =
            rng.pick(&[|_: &mut _, _: &mut _, _| {}, generous_limits, generous_limits, slow_votes, five]);
        let clocks = rng.pick(&[Clocks::AsDrawn, Clocks::AsDrawn, Clocks::Behind, Clocks::FirstLeaderAhead]);
        let mut sequence = Self::new(&[]).configured(configure).clocks(clocks);
        let others = Fault::around_transactions();
        for _ in 0..rng.pick(&[0, 1, 1, 2, 3]) {
            let (step, faults) = (rng.pick(steps), if rng.percent(70) { &faults[..] } else { &others });
            let kind = rng.pick(kinds);
            sequence = sequence.ask(Milestone::Proposed, kind).inject(step, rng.pick(faults));
            if rng.percent(50) {
                sequence = sequence.then(Mark::Elected, Reaction::AskVictim(kind));
            }
        }
        sequence
    }

    fn new(kinds: &'static [Kind]) -> Self {
        Self { reactions: Vec::new(), kinds, clocks: Clocks::AsDrawn, configure: generous_limits }
    }

    fn configured(self, configure: fn(&mut Settings, &mut Conditions, u64)) -> Self {
        Self { configure, ..self }
    }

    fn clocks(self, clocks: Clocks) -> Self {
        Self { clocks, ..self }
    }

    fn then(mut self, expected: impl Into<Trigger>, next: Reaction) -> Self {
        self.reactions.push((expected.into(), next));
        self
    }

    fn inject(self, expected: impl Into<Trigger>, fault: Fault) -> Self {
        self.then(expected, Reaction::Inject(fault))
    }

    fn ask(self, expected: impl Into<Trigger>, kind: Kind) -> Self {
        self.then(expected, Reaction::Ask(kind))
    }
}

/// Two or more replicated shards that refuse little, and whose deposed leaders are slow to notice.
fn generous_limits(settings: &mut Settings, _: &mut Conditions, tick_us: u64) {
    settings.slots = SlotMap::even(settings.slots.shards().clamp(2, 3));
    settings.replicas = settings.replicas.max(3);
    let Settings { limits, timing, .. } = settings;
    (limits.requests, limits.request_bytes, limits.open, limits.backlog_bytes) = (100, 1 << 20, 40, 20_000);
    (timing.quorum_us, timing.refuse_us) = (timing.election_us + 150 * tick_us, 200 * tick_us);
}

fn five(settings: &mut Settings, conditions: &mut Conditions, tick_us: u64) {
    generous_limits(settings, conditions, tick_us);
    settings.replicas = 5;
}

fn tolerating_old_disks(settings: &mut Settings, conditions: &mut Conditions, tick_us: u64) {
    generous_limits(settings, conditions, tick_us);
    settings.rollback_tolerance = settings.rollback_tolerance.max(1);
}

fn slow_votes(settings: &mut Settings, conditions: &mut Conditions, tick_us: u64) {
    generous_limits(settings, conditions, tick_us);
    conditions.slow_kinds = vec![("vote", 50)];
    settings.timing.patience_us = 100 * tick_us;
}

const KNOWN_SEQUENCES: &[fn() -> FaultSequence] = &[
    // An ack is forgotten, and then the only other witness is silenced.
    || {
        let sequence =
            FaultSequence::new(&[]).inject(Milestone::Proposed, HangLog).inject(Milestone::SavedBlocks, Wipe);
        sequence.inject(Milestone::Recovered, CutFromFollowers)
    },
    || {
        FaultSequence::new(&[])
            .inject(Milestone::Proposed, CutFollower)
            .inject(Milestone::Final, CrashLeaderAndWipe)
    },
    || {
        FaultSequence::new(&[])
            .inject(Milestone::Proposed, CutFollower)
            .inject(Milestone::Final, WipeMajority)
    },
    // A server is replaced and lives on. Then a peer forgets that, or the successor is the only other witness.
    || {
        FaultSequence::new(&[])
            .inject(Milestone::Proposed, Replace)
            .inject(Milestone::Recovered, Wipe)
            .ask(Milestone::Recovered, Write)
    },
    || {
        let sequence =
            FaultSequence::new(&[]).inject(Milestone::Proposed, Replace).ask(Milestone::Recovered, Write);
        sequence.inject(Milestone::Multicast, CutFollower).inject(Milestone::Final, CutFromFollowers)
    },
    // A server hands its place to a learner while a peer is out of reach, and then another one is.
    || {
        FaultSequence::new(&[])
            .inject(Milestone::Proposed, ReplaceByLearner)
            .ask(Mark::LearnerPromoted, Write)
            .inject(Mark::Retired, CutFromFollowers)
            .ask(Mark::RecoveredThroughPredecessor, Write)
            .inject(Milestone::Final, CutFollower)
    },
    // Two operators replace the same server, and each successor finds a peer that believes it.
    || {
        let sequence = FaultSequence::new(&[])
            .inject(Milestone::Proposed, ReplaceTwice)
            .ask(Milestone::Recovered, Write);
        sequence.inject(Milestone::Multicast, CutFollower).inject(Milestone::Final, CutFromFollowers)
    },
    // Server after server is replaced, until a successor knows none of its peers, nor they it.
    || {
        (0..6).fold(FaultSequence::new(&[]).inject(Milestone::Proposed, Replace), |sequence, _| {
            sequence.ask(Milestone::Recovered, Write).inject(Milestone::SavedBlocks, Replace)
        })
    },
    // Of five replicas one is out of reach, while two others in turn forget what they have acked or promised.
    || {
        let sequence = FaultSequence::new(&[])
            .configured(five)
            .inject(Milestone::Proposed, Isolate)
            .inject(Milestone::SavedBlocks, Wipe);
        sequence.inject(Milestone::Recovered, Wipe).inject(Milestone::Recovered, CutFromFollowers)
    },
    || {
        let sequence = FaultSequence::new(&[])
            .configured(five)
            .inject(Milestone::Proposed, FalseDisconnect)
            .inject(Mark::Campaigned, Flap);
        sequence
            .inject(Milestone::Multicast, Wipe)
            .inject(Mark::PeerOverlooked, Replace)
            .ask(Milestone::Recovered, Write)
    },
    // A replica is long away, and the others restart without it, from disks of before or after.
    || {
        let sequence = FaultSequence::new(&[])
            .configured(tolerating_old_disks)
            .inject(Milestone::Proposed, Outage)
            .ask(Milestone::Delivered, Write);
        sequence.inject(Milestone::Delivered, OldDisk).inject(Milestone::Recovered, ShardPowerCut)
    },
    // An operator lets them go on without it, and then one of them loses its disk.
    || {
        let sequence = FaultSequence::new(&[])
            .configured(tolerating_old_disks)
            .inject(Milestone::Proposed, ConfirmAfterPowerCut)
            .ask(Mark::RecoveredOnConfirmation, Write);
        sequence.inject(Milestone::Delivered, Wipe).inject(Milestone::Recovered, ShardPowerCut)
    },
    // A replica fills an empty folder, acks a write that one peer misses, and gets its volume back.
    || {
        let sequence = FaultSequence::new(&[]).inject(Milestone::Proposed, LateVolume);
        sequence.inject(Milestone::Recovered, CutFollower).ask(Mark::Elected, Write)
    },
    // Old disks meet empty ones, just after a write that one replica has missed.
    || {
        let sequence =
            FaultSequence::new(&[]).configured(tolerating_old_disks).inject(Milestone::Proposed, BackUp);
        let sequence = sequence.inject(Milestone::Proposed, CutFollower).ask(Milestone::Delivered, Write);
        sequence.inject(Milestone::Delivered, WipeBesideOldDisks)
    },
    // Five replicas lose power with one out of reach, and as many disks are old as the setting allows.
    || {
        let sequence = FaultSequence::new(&[])
            .configured(five)
            .inject(Milestone::Multicast, BackUp)
            .inject(Milestone::Proposed, Partition);
        sequence.inject(Milestone::Final, PowerCutAndOldDisks)
    },
    // An ack is forgotten with a clock.
    || {
        let sequence =
            FaultSequence::new(&[Write]).clocks(Clocks::Behind).inject(Milestone::Multicast, CutFollower);
        sequence.inject(Milestone::Final, CrashLeaderAndWipe).ask(Mark::Elected, Write)
    },
    || {
        let sequence =
            FaultSequence::new(&[Write]).clocks(Clocks::Behind).inject(Milestone::Proposed, CutFollower);
        sequence.inject(Milestone::Final, CutFromFollowers).ask(Mark::Elected, Write)
    },
    || {
        let sequence = FaultSequence::new(&[Write]).clocks(Clocks::Behind).configured(
            |settings, conditions, tick_us| {
                generous_limits(settings, conditions, tick_us);
                (settings.reservation_us, conditions.slow_kinds) = (0, vec![("proposal", 50)]);
            },
        );
        sequence
            .inject(Milestone::SavedClock, Wipe)
            .inject(Milestone::Recovered, FalseDisconnect)
            .ask(Mark::Elected, Write)
    },
    // Leaders follow each other, each leaving blocks that no majority holds, and catch up a block at a time.
    || {
        let sequence = FaultSequence::new(&[]).configured(|settings, conditions, tick_us| {
            generous_limits(settings, conditions, tick_us);
            settings.limits.block_bytes = 1;
        });
        sequence
            .inject(Milestone::Proposed, CutFromFollowers)
            .inject(Mark::Elected, CutFromFollowers)
            .inject(Mark::Elected, Flap)
    },
    // A leader goes with a vote out, and its successor is asked about the same keys.
    || FaultSequence::new(&[]).inject(Milestone::Voted, CutFromFollowers).ask(Mark::Inherited, Read),
    || {
        FaultSequence::new(&[Append])
            .clocks(Clocks::Behind)
            .inject(Milestone::Proposed, CutFromFollowers)
            .ask(Mark::Elected, Append)
    },
    // A proposal that others have seen is lost, and made again lower.
    || {
        FaultSequence::new(&[Append])
            .clocks(Clocks::FirstLeaderAhead)
            .inject(Milestone::Proposed, CutFromFollowers)
    },
    // Adds are delivered in one order, and by the next leader in another.
    || {
        let sequence = FaultSequence::new(&[Count, Count, ReadSeveral]).ask(Mark::CounterPassed, ReadSeveral);
        sequence.inject(Milestone::Delivered, CutFromFollowers)
    },
    // Scripts take turns behind others, and their leader goes before a majority holds what it has delivered.
    || {
        let sequence = FaultSequence::new(&[Script, Script, Append, Write, Count])
            .configured(slow_votes)
            .ask(Milestone::Voted, Script);
        sequence.ask(Mark::Waited, Append).inject(Mark::ScriptAmended, CutFromFollowers)
    },
    || {
        let sequence =
            FaultSequence::new(&[Script, Append, ReadScript, Resend]).ask(Milestone::Proposed, Script);
        sequence
            .ask(Mark::Waited, Script)
            .inject(Mark::ScriptRanAtLeader, CutFromFollowers)
            .ask(Mark::Elected, Resend)
    },
    // An abandon comes to nothing.
    || {
        FaultSequence::new(&[])
            .inject(Milestone::Proposed, MuteShard)
            .inject(Mark::AbandonedInTheWay, CutFromFollowers)
    },
    || FaultSequence::new(&[]).inject(Mark::AbandonedUnknown, CutFromFollowers),
    // A leader that has voted steps down after another shard's complaint, and the transferee is cut off.
    || {
        FaultSequence::new(&[])
            .inject(Milestone::Voted, CutFromShards)
            .inject(Mark::GaveWayToComplaint, Isolate)
    },
    // A deposed leader goes on serving.
    || {
        let sequence = FaultSequence::new(&[Write, Read])
            .inject(Milestone::Delivered, CutFromFollowers)
            .ask(Mark::Elected, Write);
        sequence.then(Milestone::Delivered, Reaction::AskVictim(Read))
    },
    // It asks about a transaction that everybody else has forgotten.
    || {
        let sequence = FaultSequence::new(&[Write]).configured(|settings, conditions, tick_us| {
            generous_limits(settings, conditions, tick_us);
            (settings.timing.forget_us, settings.timing.heartbeat_us) = (4 * tick_us, 6 * tick_us);
        });
        sequence.inject(Milestone::Voted, IsolateLeader)
    },
    // Clients hear of commits long before the leaders do, and read at once.
    || {
        let sequence = FaultSequence::new(&[Count, Read]).configured(slow_votes);
        sequence.ask(Milestone::Voted, Read).ask(Mark::ReadQueued, Count).ask(Milestone::Answered, Read)
    },
    || {
        FaultSequence::new(&[Flush, Write, Write, Read])
            .configured(slow_votes)
            .ask(Milestone::Voted, Read)
            .ask(Milestone::Answered, Read)
    },
    // A snapshot is slow to come, and its shard moves on meanwhile.
    || {
        let sequence = FaultSequence::new(&[]).configured(|settings, conditions, tick_us| {
            generous_limits(settings, conditions, tick_us);
            (settings.limits.checkpoint_bytes, settings.limits.retained_bytes) = (1, 0);
            (settings.replicas, settings.limits.block_bytes, conditions.repeat_percent) = (5, 1, 15);
        });
        sequence
            .inject(Milestone::Proposed, CutFollower)
            .inject(Milestone::AskedForSnapshot, ReelectInSnapshot)
            .then(Mark::Elected, Reaction::AskVictim(Write))
            .then(Milestone::Multicast, Reaction::AskVictim(Write))
    },
    // A node is cut off, and a crowd of its clients must be refused.
    || {
        let sequence = FaultSequence::new(&[]).configured(|settings, conditions, tick_us| {
            generous_limits(settings, conditions, tick_us);
            (settings.timing.refuse_us, conditions.sparse_percent) = (30 * tick_us, 100);
        });
        sequence.inject(Milestone::Multicast, Isolate).then(Mark::Suspected, Reaction::CrowdVictim(Read))
    },
    // A store stops saving, and clients keep trying.
    || {
        let sequence = FaultSequence::new(&[Write]).configured(|settings, _, tick_us| {
            let Settings { limits, timing, .. } = settings;
            (limits.open, limits.block_bytes, limits.backlog_bytes) = (2, 1, 400);
            (limits.checkpoint_bytes, limits.retained_bytes) = (1, 0);
            (timing.patience_us, timing.refuse_us) = (tick_us, 200 * tick_us);
        });
        sequence.inject(Milestone::Delivered, HangStore)
    },
];
