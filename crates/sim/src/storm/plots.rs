//! Sequences of faults, each of which waits for its cue.
//!
//! The worst bugs need three or four things to go wrong in a row, each within a message delay of the right moment.
//! Chance alone gets there once in billions of runs. A plot names the moments, and leaves the rest to chance.

use skein_protocol::Mark;

use super::Fault::{self, *};
use super::workload::Kind;
use crate::dice::Dice;
use crate::world::{Moment, Step};

/// What is done at a cue, to the node that gave it.
#[derive(Clone, Copy, Debug)]
pub(super) enum Move {
    Strike(Fault),
    Ask(Kind),
}

pub(super) type Plot = Vec<(Moment, Move)>;

const fn at(step: Step, fault: Fault) -> (Moment, Move) {
    (Moment::Step(step), Move::Strike(fault))
}

const fn on(mark: Mark, fault: Fault) -> (Moment, Move) {
    (Moment::Mark(mark), Move::Strike(fault))
}

const fn ask(moment: Moment, kind: Kind) -> (Moment, Move) {
    (moment, Move::Ask(kind))
}

const CLASSICS: &[&[(Moment, Move)]] = &[
    // An ack is forgotten, and then the only other witness is silenced.
    &[at(Step::Proposed, CutFollower), at(Step::SavedBlocks, Wipe), at(Step::Recovered, Depose)],
    &[at(Step::SavedClock, OldDisk), at(Step::Recovered, Depose)],
    &[at(Step::Proposed, CutFollower), at(Step::Final, CrashLeaderAndWipe)],
    // Leaders follow each other, each leaving blocks that no majority holds.
    &[at(Step::Proposed, Depose), on(Mark::Elected, Depose), on(Mark::Elected, Depose)],
    // A leader dies with a vote out, and its successor is asked about the same keys.
    &[at(Step::Voted, Depose), ask(Moment::Mark(Mark::Inherited), Kind::Read)],
    &[at(Step::Voted, Muffle), at(Step::Final, CrashLeader), ask(Moment::Mark(Mark::Elected), Kind::Write)],
    // An abandon comes to nothing.
    &[at(Step::Proposed, Muffle), on(Mark::AbandonedInTheWay, Depose)],
    &[on(Mark::AbandonedUnknown, Depose)],
    // A deposed leader goes on serving.
    &[at(Step::Delivered, Depose), ask(Moment::Step(Step::Answered), Kind::Read)],
];

/// One of the classics, or a new one.
pub(super) fn draw(dice: &mut Dice) -> Plot {
    if dice.percent(60) {
        return dice.pick(CLASSICS).to_vec();
    }
    let length = dice.pick(&[1, 2, 3, 4]);
    (0..length).map(|_| at(dice.pick(Step::ALL), dice.pick(Fault::ALL))).collect()
}
