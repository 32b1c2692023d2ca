//! Read index: confirming that no other leader has been elected, before reads are answered.
//!
//! The leader sends its followers a numbered request, and each answers at once if it has promised no higher ballot.
//! Any two majorities overlap, so when a majority has answered, no election was won before the request was sent.
//! Nothing is saved, so a read waits neither for a disk nor for the next replication round.
//!
//! One round serves all the reads that arrived during the last. It is repeated if no majority answers.

use crate::context::Context;
use crate::group::{Group, Phase};
use crate::{Ballot, GroupMessage, MAX_REPLICAS, NodeId};

/// With this many reads waiting, a round is sent without waiting for the last to be answered.
const FULL_READ_ROUND: u32 = 128;

#[derive(Clone, Debug, Default)]
pub(crate) struct ReadIndex {
    /// The last round sent, and when.
    sent: u64,
    sent_us: u64,
    /// The last round that a read waited for. Later ones are only retries.
    needed: u64,
    /// How many reads wait for the next round.
    waiting: u32,
    /// Several waited for the last round. A single client gets no rest.
    is_shared: bool,
    /// The last round that each replica has answered, and the last that a majority has.
    answered: [u64; MAX_REPLICAS],
    pub confirmed: u64,
}

impl ReadIndex {
    /// Requests a round soon, and returns its number.
    pub fn request(&mut self) -> u64 {
        self.waiting += 1;
        self.sent + 1
    }

    pub fn due_us(&self, cx: &Context) -> u64 {
        let timing = &cx.timing;
        match self.waiting {
            0 if self.is_settled() => u64::MAX,
            0 => self.sent_us + timing.probe_us,
            waiting if waiting >= FULL_READ_ROUND => 0,
            _ if self.is_settled() && !self.is_shared => 0,
            _ if self.is_settled() => self.sent_us + cx.pacing.read_rest_us(),
            _ => self.sent_us + timing.pace_us.max(cx.pacing.read_rest_us()),
        }
    }

    pub fn is_settled(&self) -> bool {
        self.confirmed >= self.needed
    }

    pub fn send_if_due(&mut self, ballot: Ballot, cx: &mut Context) {
        if cx.now_us >= self.due_us(cx) {
            self.send(ballot, cx.peers(), cx);
        }
    }

    /// These followers are about to be sent a packet anyway, so no read need wait for another.
    pub fn send_along(&mut self, ballot: Ballot, to: impl Iterator<Item = NodeId>, cx: &mut Context) {
        if self.waiting > 0 { self.send(ballot, to, cx) } else { self.send_if_due(ballot, cx) }
    }

    fn send(&mut self, ballot: Ballot, to: impl Iterator<Item = NodeId>, cx: &mut Context) {
        cx.tracer.on_round(true, cx.monotonic_us);
        (self.sent, self.sent_us, self.is_shared) = (self.sent + 1, cx.now_us, self.waiting > 1);
        if std::mem::take(&mut self.waiting) > 0 {
            self.needed = self.sent;
        }
        to.for_each(|peer| cx.send(peer, GroupMessage::ReadIndex { ballot, number: self.sent }));
        self.note_answer(cx.me, self.sent, cx);
    }

    fn note_answer(&mut self, from: NodeId, number: u64, cx: &Context) {
        let answered = &mut self.answered[usize::from(from.replica)];
        *answered = number.max(*answered);
        self.confirmed = cx.majority_of(self.answered);
    }
}

impl Group {
    pub(in crate::group) fn on_read_index(
        &mut self,
        from: NodeId,
        ballot: Ballot,
        number: u64,
        cx: &mut Context,
    ) {
        if ballot < self.hard.promised {
            return cx.send(from, GroupMessage::Stale(self.hard.promised));
        }
        cx.send(from, GroupMessage::ReadIndexAck { ballot, number });
    }

    pub(in crate::group) fn on_read_index_ack(
        &mut self,
        from: NodeId,
        ballot: Ballot,
        number: u64,
        cx: &Context,
    ) {
        if let Phase::Leader(leader) = &mut self.phase
            && ballot == self.hard.promised
        {
            leader.read_index.note_answer(from, number, cx);
        }
    }
}
