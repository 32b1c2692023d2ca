//! Excluding a replica that has long been silent, so that the others can restart without it.
//!
//! A restarting replica must allow for every quorum that may have formed, and a silent peer may have been in any. So the
//! others stop forming quorums with a dead peer, and save that they have.
//!
//! Every [`Ballot`] names the replicas that it **excludes**. The others are its **members**. A quorum is a majority of
//! the whole shard as before, so nothing changes for Paxos, but it is drawn from fewer replicas:
//!
//! 1. Only a ballot's members ack under it.
//! 2. A candidate counts only the members of the last ballot in its log, and must be one itself.
//! 3. Whoever promises a ballot saves that its members were **included** at that ballot.
//! 4. Whoever learns that a ballot's first block is committed saves that the ballot is **established**.
//!
//! A restarting replica may do without a peer that an established ballot excludes, if no disk that answers has seen
//! that peer included since. For let B be that ballot. Every later leader has B's first block, and with it all that was
//! committed before. So by rule 2, the first later ballot to include the peer again was elected by a quorum without it.
//! The [recovery](super::recovery) has heard a member of that quorum whose disk is sound, and which would show it by rule
//! 3. There is thus no such ballot, and by rule 1 the peer has been in no quorum since B.
//!
//! The leader changes the members by standing for election again. It readmits a replica as soon as that answers,
//! however far behind it is. The price is that until then the replica cannot stand in for a member that fails.
//!
//! If one does fail, an operator can name the replicas that are up as the **electorate** of the next election. That breaks
//! rule 2, so the absent members' disks are out of date on who is excluded, and count as rolled back until they rejoin.

use super::{Group, Phase};
use crate::context::Context;
use crate::{Ballot, MAX_REPLICAS, Mark, NodeId, Replicas};

/// For how long each replica has not answered its leaders' appends. Only a leader can measure that, because followers
/// do not hear each other. It passes the times on in its appends, so that they survive a change of leader. A leader's
/// own silence is measured by its followers, and its successor continues from there.
#[derive(Clone, Debug, Default)]
pub(super) struct Silences {
    lasted_us: [u64; MAX_REPLICAS],
    counted_us: u64,
    /// The peers that have been sent an append since they last answered. The time between heartbeats counts only for these.
    owing: Replicas,
    /// The sender of the last append, unless this replica has led since.
    last_leader: Option<NodeId>,
}

impl Silences {
    pub fn end(&mut self, peer: NodeId) {
        self.lasted_us[usize::from(peer.replica)] = 0;
        self.owing = self.owing.without(peer.replica);
    }

    pub fn on_append_sent(&mut self, peer: NodeId) {
        self.owing = self.owing.with(peer.replica);
    }

    pub fn report_ms(&self) -> [u32; MAX_REPLICAS] {
        self.lasted_us.map(|lasted_us| u32::try_from(lasted_us / 1_000).unwrap_or(u32::MAX))
    }

    pub fn adopt(&mut self, leader: NodeId, lasted_ms: [u32; MAX_REPLICAS], cx: &Context) {
        let lasted_us = lasted_ms.map(|lasted_ms| u64::from(lasted_ms) * 1_000);
        *self =
            Self { lasted_us, counted_us: cx.now_us, owing: Replicas::default(), last_leader: Some(leader) };
    }

    /// Any message from the last leader ends its silence. Other replicas must answer an append, because they may be
    /// able to send but not to receive.
    pub fn on_message(&mut self, from: NodeId) {
        if self.last_leader == Some(from) {
            self.end(from);
        }
    }

    fn count(&mut self, elected_us: u64, cx: &Context) {
        let passed_us = cx.now_us - std::mem::replace(&mut self.counted_us, cx.now_us).max(elected_us);
        self.owing.iter().for_each(|peer| self.lasted_us[usize::from(peer)] += passed_us);
        self.end(cx.me);
        self.last_leader = None;
    }
}

impl Group {
    /// The replicas that do not count in an election of this one.
    pub(super) fn non_voters(&self, cx: &Context) -> Replicas {
        match self.electorate {
            _ if self.unsafe_recovery.is_some() => Replicas::default(),
            Some(electorate) => (0..cx.settings.replicas).collect::<Replicas>().without_all(electorate),
            None => self.log.tail().ballot.excluded,
        }
    }

    pub(super) fn set_electorate(&mut self, electorate: Option<Replicas>, cx: &mut Context) {
        // All promises of one election must come from one set of voters.
        if std::mem::replace(&mut self.electorate, electorate) != electorate && self.leads_or_campaigns() {
            self.step_down(cx);
        }
    }

    /// Counts the last leader's silence while this replica follows it or is a candidate. Time in a pre-vote does not
    /// count, because this replica may be the one that is cut off. Nor does time after a promise to another
    /// candidate, when the old leader has no reason to send.
    pub(super) fn count_leaders_silence(&mut self, cx: &Context) {
        let counts = self.follows() || matches!(self.phase, Phase::Candidate(_));
        let Some(leader) = self.silences.last_leader else { return };
        let passed_us = cx.now_us - std::mem::replace(&mut self.silences.counted_us, cx.now_us);
        if counts {
            self.silences.lasted_us[usize::from(leader.replica)] += passed_us;
        }
    }

    /// Stands for election again without the members that have long been silent, if a quorum is left.
    pub(super) fn exclude_the_silent(&mut self, cx: &mut Context) {
        let Phase::Leader(leader) = &self.phase else { return };
        let (ballot, timing) = (self.hard.promised, &cx.timing);
        let (mut silent, mut answering) = (Replicas::default(), 1);
        self.silences.count(leader.elected_us, cx);
        for peer in cx.peers().filter(|peer| ballot.includes(peer.replica)) {
            if self.silences.lasted_us[usize::from(peer.replica)] > timing.exclusion_us {
                silent = silent.with(peer.replica);
            } else if leader.is_alive(peer, cx) {
                answering += 1;
            }
        }
        // A new leader gives everybody time to answer: it may have heard nothing only because it did not lead.
        let has_asked = cx.now_us - leader.elected_us > timing.election_us;
        if cx.settings.excludes_replicas()
            && !silent.is_empty()
            && has_asked
            && answering >= cx.settings.majority()
        {
            cx.mark(Mark::Excluded);
            self.step_down(cx);
            self.campaign_excluding(ballot.excluded.iter().chain(silent.iter()).collect(), cx);
        }
    }

    /// A peer that cannot ack has answered an append.
    pub(super) fn on_cannot_ack(&mut self, from: NodeId, ballot: Ballot, cx: &mut Context) {
        self.silences.end(from);
        if matches!(self.phase, Phase::Leader(_))
            && ballot == self.hard.promised
            && !ballot.includes(from.replica)
        {
            cx.mark(Mark::Readmitted);
            self.step_down(cx);
            self.campaign_excluding(ballot.excluded.without(from.replica), cx);
        }
    }
}
