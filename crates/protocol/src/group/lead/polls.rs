//! Making sure, for the sake of reads, that nobody else has been elected.
//!
//! The leader **polls** its followers, and each answers at once if it has promised no higher ballot. Every election
//! needs one of any majority, so when a majority has answered, none was won before the poll went out. Nothing is saved,
//! and so a read waits neither for a disk nor for the next round of blocks.
//!
//! One poll serves all the reads that gathered while the last was under way. A busy leader polls only as many followers
//! as it needs, those that answered last, and turns to all of them as soon as an answer is late. Where no
//! follower stands by for rounds, none does for polls.

use skein_data::planted::{Bug, planted};

use crate::context::Context;
use crate::group::{Group, Phase};
use crate::{Ballot, GroupMessage, MAX_REPLICAS, NodeId};

/// With this many reads waiting, a poll is cheap enough to send before the last is answered.
const FULL_POLL: u32 = 24;

#[derive(Clone, Debug, Default)]
pub(super) struct Polls {
    /// The last poll sent, when, and whether to all followers.
    sent: u64,
    sent_us: u64,
    asked_all: bool,
    /// The last poll for which somebody waited. Any after it only ask again.
    needed: u64,
    /// How many wait for the next one.
    waiting: u32,
    /// The last poll that each replica has answered, and the last that a majority has.
    answered: [u64; MAX_REPLICAS],
    confirmed: u64,
    /// Since when reads have waited without a majority answering any poll.
    awaited_us: u64,
}

impl Polls {
    pub fn due_us(&self, cx: &Context) -> u64 {
        let timing = &cx.timing;
        match self.waiting {
            0 if self.is_settled() => u64::MAX,
            0 if self.asked_all => self.sent_us + timing.probe_us,
            0 if skein_data::xp::get(skein_data::xp::PONE) > 0 => self.sent_us + skein_data::xp::get(skein_data::xp::PONE),
 waiting if waiting >= FULL_POLL => 0,
 _ if self.is_settled() => self.sent_us + skein_data::xp::get(skein_data::xp::PPACE),
 _ => self.sent_us + skein_data::xp::or(skein_data::xp::PPACE, timing.pace_us).max(skein_data::xp::or(skein_data::xp::PACE, timing.pace_us)),
        }
    }

    fn is_settled(&self) -> bool {
        self.confirmed >= self.needed
    }

    pub fn send_if_due(&mut self, ballot: Ballot, cx: &mut Context) {
        if cx.now_us < self.due_us(cx) {
            return;
        }
        let timing = &cx.timing;
        // After a long silence it does not know who would answer.
        if self.is_settled() {
            (self.asked_all, self.awaited_us) = (cx.now_us >= self.sent_us + timing.heartbeat_us, cx.now_us);
        } else {
            // Not by the last poll's age alone: full polls may follow each other so fast that it is never late.
            self.asked_all = cx.now_us >= self.sent_us.min(self.awaited_us) + skein_data::xp::or(skein_data::xp::PONE, timing.pace_us);
        }
        (self.sent, self.sent_us) = (self.sent + 1, cx.now_us);
        if std::mem::take(&mut self.waiting) > 0 {
            self.needed = self.sent;
        }
        for peer in cx.peers() {
            if self.asked_all || !self.can_spare(peer, cx) {
                cx.send(peer, GroupMessage::Poll { ballot, number: self.sent });
            }
        }
        self.note_answer(cx.me, self.sent, cx);
    }

    fn can_spare(&self, peer: NodeId, cx: &Context) -> bool {
        let rank = |peer: NodeId| (self.answered[usize::from(peer.replica)], peer);
        (cx.timing.standby_us > 0 || skein_data::xp::get(skein_data::xp::PONE) > 0)
            && 1 + cx.peers().filter(|&other| rank(other) > rank(peer)).count() >= cx.settings.majority()
    }

    fn note_answer(&mut self, from: NodeId, number: u64, cx: &Context) {
        let answered = &mut self.answered[usize::from(from.replica)];
        *answered = number.max(*answered);
        let confirmed = cx.majority_of(self.answered);
        if confirmed > self.confirmed {
            (self.confirmed, self.awaited_us) = (confirmed, cx.now_us);
        }
    }
}

impl Group {
    /// Has a poll sent soon, and returns its number.
    pub fn poll(&mut self) -> u64 {
        let polls = &mut self.leader().polls;
        polls.waiting += 1;
        polls.sent + 1
    }

    /// The last poll in which a majority still followed this leader.
    pub fn confirmed_poll(&mut self) -> u64 {
        self.leader().polls.confirmed
    }

    pub(in crate::group) fn on_poll(&mut self, from: NodeId, ballot: Ballot, number: u64, cx: &mut Context) {
        if ballot < self.hard.promised && !planted(Bug::PollIgnoresPromise) {
            return cx.send(from, GroupMessage::Stale(self.hard.promised));
        }
        cx.send(from, GroupMessage::Loyal { ballot, number });
    }

    pub(in crate::group) fn on_loyal(&mut self, from: NodeId, ballot: Ballot, number: u64, cx: &Context) {
        if let Phase::Leader(leader) = &mut self.phase
            && ballot == self.hard.promised
        {
            leader.polls.note_answer(from, number, cx);
        }
    }
}
