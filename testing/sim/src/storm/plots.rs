//! Sequences of faults, each of which waits for its cue.
//!
//! The worst bugs need three or four things to go wrong in a row, each within a message delay of the right moment,
//! and the right requests to be under way. Chance alone gets there once in billions of runs. A plot sets the stage
//! and names the moments, and leaves the rest to chance.

use skein_data::SlotMap;
use skein_protocol::{Mark, Settings};

use super::workload::Kind::{self, *};
use crate::dice::Dice;
use crate::fault::Fault::{self, *};
use crate::world::{Moment, Step, Weather};

/// What is done at a cue.
#[derive(Clone, Copy, Debug)]
pub(super) enum Move {
    /// To the node that gave the cue.
    Strike(Fault),
    /// Near that node.
    Ask(Kind),
    /// At the node that gave the plot's first cue.
    AskVictim(Kind),
}

/// How the wall clocks of the plot's shard stand against the others'.
#[derive(Clone, Copy, Debug)]
pub(super) enum Clocks {
    AsDrawn,
    /// Final stamps come from other shards, and this one knows them only through the protocol's clock.
    Behind,
    /// What the first leader proposes, its successors propose lower.
    FirstLeaderAhead,
}

#[derive(Clone, Debug)]
pub(super) struct Plot {
    pub moves: Vec<(Moment, Move)>,
    /// If any, the only kinds of request, all on one key of each shard.
    pub kinds: &'static [Kind],
    pub clocks: Clocks,
    /// Changes what was drawn, given the length of a tick.
    pub stage: fn(&mut Settings, &mut Weather, u64),
}

impl From<Step> for Moment {
    fn from(step: Step) -> Self {
        Self::Step(step)
    }
}

impl From<Mark> for Moment {
    fn from(mark: Mark) -> Self {
        Self::Mark(mark)
    }
}

impl Plot {
    /// A classic, a new one, or none.
    pub fn draw(dice: &mut Dice) -> Self {
        let mut plot = Self::new(&[]).staged(|_, _, _| {});
        if dice.percent(45) {
            return dice.pick(CLASSICS)();
        }
        for _ in 0..dice.pick(&[0, 0, 0, 0, 1, 2, 3, 4]) {
            plot = plot.strike(dice.pick(Step::ALL), dice.pick(Fault::ALL));
        }
        plot
    }

    fn new(kinds: &'static [Kind]) -> Self {
        Self { moves: Vec::new(), kinds, clocks: Clocks::AsDrawn, stage: roomy }
    }

    fn staged(self, stage: fn(&mut Settings, &mut Weather, u64)) -> Self {
        Self { stage, ..self }
    }

    fn clocks(self, clocks: Clocks) -> Self {
        Self { clocks, ..self }
    }

    fn then(mut self, cue: impl Into<Moment>, next: Move) -> Self {
        self.moves.push((cue.into(), next));
        self
    }

    fn strike(self, cue: impl Into<Moment>, fault: Fault) -> Self {
        self.then(cue, Move::Strike(fault))
    }

    fn ask(self, cue: impl Into<Moment>, kind: Kind) -> Self {
        self.then(cue, Move::Ask(kind))
    }
}

/// Two or more replicated shards that refuse little, and whose deposed leaders are slow to notice.
fn roomy(settings: &mut Settings, _: &mut Weather, tick_us: u64) {
    settings.slots = SlotMap::even(settings.slots.shards().clamp(2, 3));
    settings.replicas = settings.replicas.max(3);
    let Settings { limits, timing, .. } = settings;
    (limits.requests, limits.request_bytes, limits.open, limits.backlog_bytes) = (100, 1 << 20, 40, 20_000);
    (timing.quorum_us, timing.refuse_us) = (timing.election_us + 150 * tick_us, 200 * tick_us);
}

fn five(settings: &mut Settings, weather: &mut Weather, tick_us: u64) {
    roomy(settings, weather, tick_us);
    settings.replicas = 5;
}

fn hasty(settings: &mut Settings, weather: &mut Weather, tick_us: u64) {
    roomy(settings, weather, tick_us);
    settings.timing.exclusion_us = settings.timing.election_us;
}

fn slow_votes(settings: &mut Settings, weather: &mut Weather, tick_us: u64) {
    roomy(settings, weather, tick_us);
    weather.starved = vec![("vote", 50)];
    settings.timing.patience_us = 100 * tick_us;
}

const CLASSICS: &[fn() -> Plot] = &[
    // An ack is forgotten, and then the only other witness is silenced.
    || {
        let plot = Plot::new(&[]).strike(Step::Proposed, HangLog).strike(Step::SavedBlocks, Wipe);
        plot.strike(Step::Recovered, Depose)
    },
    || Plot::new(&[]).strike(Step::Proposed, CutFollower).strike(Step::Final, CrashLeaderAndWipe),
    || Plot::new(&[]).strike(Step::Proposed, CutFollower).strike(Step::Final, WipeMajority),
    // A server is replaced and lives on. Then a peer forgets that, or the successor is the only other witness.
    || {
        Plot::new(&[])
            .strike(Step::Proposed, Replace)
            .strike(Step::Recovered, Wipe)
            .ask(Step::Recovered, Write)
    },
    || {
        let plot = Plot::new(&[]).strike(Step::Proposed, Replace).ask(Step::Recovered, Write);
        plot.strike(Step::Multicast, CutFollower).strike(Step::Final, Depose)
    },
    // Two operators replace the same server, and each successor finds a peer that believes it.
    || {
        let plot = Plot::new(&[]).strike(Step::Proposed, ReplaceTwice).ask(Step::Recovered, Write);
        plot.strike(Step::Multicast, CutFollower).strike(Step::Final, Depose)
    },
    // Server after server is replaced, until a successor knows none of its peers, nor they it.
    || {
        (0..6).fold(Plot::new(&[]).strike(Step::Proposed, Replace), |plot, _| {
            plot.ask(Step::Recovered, Write).strike(Step::SavedBlocks, Replace)
        })
    },
    // Of five replicas one is out of reach, while two others in turn forget what they have acked or promised.
    || {
        let plot =
            Plot::new(&[]).staged(five).strike(Step::Proposed, Isolate).strike(Step::SavedBlocks, Wipe);
        plot.strike(Step::Recovered, Wipe).strike(Step::Recovered, Depose)
    },
    || {
        let plot =
            Plot::new(&[]).staged(five).strike(Step::Proposed, FalseAlarm).strike(Mark::Campaigned, Flap);
        plot.strike(Step::Multicast, Wipe).strike(Mark::PeerOverlooked, Replace).ask(Step::Recovered, Write)
    },
    // A replica is excluded, and the others restart without it, from disks of before or after.
    || {
        let plot = Plot::new(&[]).staged(hasty).strike(Step::Proposed, Outage).ask(Mark::Excluded, Write);
        plot.strike(Step::Delivered, OldDisk).strike(Step::Recovered, ShardPowerCut)
    },
    // It comes back, just as one of the others is cut off.
    || {
        let plot = Plot::new(&[]).staged(hasty).strike(Step::Proposed, Outage).ask(Mark::Excluded, Write);
        let plot = plot.strike(Step::Delivered, BackUp).strike(Mark::Readmitted, CutFollower);
        plot.ask(Mark::Elected, Write).strike(Step::Delivered, OldDisk).strike(Step::SavedBlocks, Isolate)
    },
    // An ack is forgotten with a clock.
    || {
        let plot = Plot::new(&[Write]).clocks(Clocks::Behind).strike(Step::Multicast, CutFollower);
        plot.strike(Step::Final, CrashLeaderAndWipe).ask(Mark::Elected, Write)
    },
    || {
        let plot = Plot::new(&[Write]).clocks(Clocks::Behind).strike(Step::Proposed, CutFollower);
        plot.strike(Step::Final, Depose).ask(Mark::Elected, Write)
    },
    || {
        let plot = Plot::new(&[Write]).clocks(Clocks::Behind).staged(|settings, weather, tick_us| {
            roomy(settings, weather, tick_us);
            (settings.reservation_us, weather.starved) = (0, vec![("proposal", 50)]);
        });
        plot.strike(Step::SavedClock, Wipe).strike(Step::Recovered, FalseAlarm).ask(Mark::Elected, Write)
    },
    // Leaders follow each other, each leaving blocks that no majority holds, and catch up a block at a time.
    || {
        let plot = Plot::new(&[]).staged(|settings, weather, tick_us| {
            roomy(settings, weather, tick_us);
            settings.limits.block_bytes = 1;
        });
        plot.strike(Step::Proposed, Depose).strike(Mark::Elected, Depose).strike(Mark::Elected, Flap)
    },
    // A leader goes with a vote out, and its successor is asked about the same keys.
    || Plot::new(&[]).strike(Step::Voted, Depose).ask(Mark::Inherited, Read),
    || Plot::new(&[Append]).clocks(Clocks::Behind).strike(Step::Proposed, Depose).ask(Mark::Elected, Append),
    // A proposal that others have seen is lost, and made again lower.
    || Plot::new(&[Append]).clocks(Clocks::FirstLeaderAhead).strike(Step::Proposed, Depose),
    // Adds are delivered in one order, and by the next leader in another.
    || {
        let plot = Plot::new(&[Count, Count, ReadSeveral]).ask(Mark::CounterPassed, ReadSeveral);
        plot.strike(Step::Delivered, Depose)
    },
    // Scripts take turns behind others, and their leader goes before a majority holds what it has delivered.
    || {
        let plot =
            Plot::new(&[Script, Script, Append, Write, Count]).staged(slow_votes).ask(Step::Voted, Script);
        plot.ask(Mark::Waited, Append).strike(Mark::ScriptAmended, Depose)
    },
    || {
        let plot = Plot::new(&[Script, Append, ReadScript, Resend]).ask(Step::Proposed, Script);
        plot.ask(Mark::Waited, Script).strike(Mark::ScriptRanAtLeader, Depose).ask(Mark::Elected, Resend)
    },
    // An abandon comes to nothing.
    || Plot::new(&[]).strike(Step::Proposed, Muffle).strike(Mark::AbandonedInTheWay, Depose),
    || Plot::new(&[]).strike(Mark::AbandonedUnknown, Depose),
    // A leader that has voted gives way to another shard's complaint, and its heir comes to grief.
    || Plot::new(&[]).strike(Step::Voted, Seclude).strike(Mark::GaveWayToComplaint, Isolate),
    // A deposed leader goes on serving.
    || {
        let plot = Plot::new(&[Write, Read]).strike(Step::Delivered, Depose).ask(Mark::Elected, Write);
        plot.then(Step::Delivered, Move::AskVictim(Read))
    },
    // It asks about a transaction that everybody else has forgotten.
    || {
        let plot = Plot::new(&[Write]).staged(|settings, weather, tick_us| {
            roomy(settings, weather, tick_us);
            (settings.timing.forget_us, settings.timing.heartbeat_us) = (4 * tick_us, 6 * tick_us);
        });
        plot.strike(Step::Voted, Exile)
    },
    // Clients hear of commits long before the leaders do, and read at once.
    || {
        let plot = Plot::new(&[Count, Read]).staged(slow_votes);
        plot.ask(Step::Voted, Read).ask(Mark::ReadQueued, Count).ask(Step::Answered, Read)
    },
    || {
        Plot::new(&[Flush, Write, Write, Read])
            .staged(slow_votes)
            .ask(Step::Voted, Read)
            .ask(Step::Answered, Read)
    },
    // A snapshot is slow to come, and its shard moves on meanwhile.
    || {
        let plot = Plot::new(&[]).staged(|settings, weather, tick_us| {
            roomy(settings, weather, tick_us);
            (settings.limits.checkpoint_bytes, settings.limits.retained_bytes) = (1, 0);
            (settings.replicas, settings.limits.block_bytes, weather.repeat_percent) = (5, 1, 15);
        });
        plot.strike(Step::Proposed, CutFollower)
            .strike(Step::AskedForSnapshot, Maroon)
            .then(Mark::Elected, Move::AskVictim(Write))
            .then(Step::Multicast, Move::AskVictim(Write))
    },
    // A store stops saving, and clients keep trying.
    || {
        let plot = Plot::new(&[Write]).staged(|settings, _, tick_us| {
            let Settings { limits, timing, .. } = settings;
            (limits.open, limits.block_bytes, limits.backlog_bytes) = (2, 1, 400);
            (limits.checkpoint_bytes, limits.retained_bytes) = (1, 0);
            (timing.patience_us, timing.refuse_us) = (tick_us, 200 * tick_us);
        });
        plot.strike(Step::Delivered, HangStore)
    },
];
