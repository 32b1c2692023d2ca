//! Making a transfer of leadership cost one message delay and one save, where an election costs five and three.
//!
//! 1. The leader **briefs** its **heir** on who leads the shards that it works with, if possible ahead of time. The heir opens its
//!    links to them.
//! 2. The leader sends the rest of its log, invites the heir to campaign, and steps down. It tells those who work with it, and they
//!    turn to the heir at once. A candidate queues requests, so none is refused.
//! 3. Both know the heir's ballot beforehand, so the leader promises it without being asked. The two saves overlap.
//! 4. That promise shows a majority to hold the heir's whole log, so the heir serves without waiting for its first round.
//!
//! The last two steps are only for three replicas. Among five, [promises](super::promises) must be asked for twice.
//!
//! In general a block of an earlier ballot is not committed just because a majority holds it: a leader in between may have written
//! another. But the heir has promised no ballot in between, so such a leader would have needed both other replicas. The promiser would
//! then have lacked the heir's last block under that ballot, and could not have got it since without the heir's promising a fence.

use super::{Group, Phase};
use crate::context::Context;
use crate::{Ballot, GroupMessage, HardState, Index, NodeId};

#[derive(Clone, Debug, Default)]
pub(crate) struct Succession {
    /// The follower that is yet to be briefed.
    pub to_brief: Option<NodeId>,
    /// It is not briefed again before then, unless it is invited.
    briefed: Option<(NodeId, u64)>,
    /// The ballot under which this replica last gave way, and its heir's.
    gave_way: Option<(Ballot, Ballot)>,
    /// Other nodes are yet to be told of that.
    pub is_news: bool,
    /// When this replica was last invited to campaign.
    invited_us: Option<u64>,
    /// The last ballot under which it knew at its election that its whole log is committed.
    inherited_commit: Option<Ballot>,
}

impl Succession {
    /// The leadership is likely to go to `heir` soon.
    pub(super) fn prepare(&mut self, heir: NodeId, cx: &Context) {
        if self.briefed.is_none_or(|(briefed, until_us)| briefed != heir || cx.now_us >= until_us) {
            (self.to_brief, self.briefed) = (Some(heir), Some((heir, cx.now_us + cx.timing.quorum_us)));
        }
    }

    /// Whether parts that were sent to the former leader may still be on their way here.
    pub fn awaits_parts(&self, cx: &Context) -> bool {
        self.invited_us.is_some_and(|invited_us| cx.now_us - invited_us < cx.timing.retry_us / 2)
    }

    /// Whether a leader has lately given way to this replica. Nobody tells its directory so.
    pub fn was_invited(&self, cx: &Context) -> bool {
        self.invited_us.is_some_and(|invited_us| cx.now_us - invited_us < cx.timing.quorum_us)
    }
}

/// The ballot under which `heir` succeeds the present leader. Only processes with one and the same disk share an epoch.
fn heirs_ballot(hard: &HardState, heir: NodeId) -> Ballot {
    hard.promised.next_for(heir.replica, hard.epochs.of(heir).tiebreak.into())
}

impl Group {
    /// This leader steps down in favour of `heir`, which has been sent the whole log.
    pub(super) fn give_way(&mut self, heir: NodeId, cx: &mut Context) {
        let (own, heirs) = (self.hard.promised, heirs_ballot(&self.hard, heir));
        cx.send(heir, GroupMessage::TimeoutNow(own));
        self.step_down(cx);
        let Succession { to_brief, gave_way, is_news, .. } = &mut self.succession;
        (*to_brief, *gave_way, *is_news) = (Some(heir), Some((own, heirs)), true);
        // On a slow disk, the promise would come too late, and keep this replica from campaigning meanwhile.
        if cx.settings.majority() == 2 && self.saving.slow_wait_us(cx).is_none() {
            self.hard.promised = heirs;
            self.promise(heir, 0, cx);
        }
    }

    pub(super) fn on_timeout_now(&mut self, ballot: Ballot, cx: &mut Context) {
        if ballot == self.hard.promised && self.condition(cx).can_campaign(cx) {
            self.succession.invited_us = Some(cx.now_us);
            self.campaign_under(heirs_ballot(&self.hard, cx.me), Some(ballot), cx);
        }
    }

    /// Whether the promised ballot is its own, or one that it has promised unasked.
    pub(super) fn was_last_to_lead(&self, cx: &Context) -> bool {
        let promised = self.hard.promised;
        let is_heirs = self.succession.gave_way.is_some_and(|(_, heirs)| heirs == promised);
        promised.owner == Some(cx.me.replica) || is_heirs && self.log.tail().ballot < promised
    }

    /// The ballot under which it has just given way, and its heir, for as long as it expects to hear from that.
    pub fn handed_over(&self) -> Option<(Ballot, u8)> {
        let Phase::Follower(follower) = &self.phase else { return None };
        let (own, heirs) = self.succession.gave_way?;
        let is_awaited = !follower.has_leader() && follower.pre_votes.is_none();
        Some((own, heirs.owner?)).filter(|_| is_awaited && [own, heirs].contains(&self.hard.promised))
    }

    /// This heir has a promise from a replica whose log is the same as its own.
    pub(super) fn inherit_commit(&mut self) {
        (self.commit, self.succession.inherited_commit) = (self.log.tail().index, Some(self.hard.promised));
    }

    /// If it leads, the block that must be committed and applied before it serves.
    pub fn serves_from(&self) -> Option<Index> {
        Some(self.start()? - Index::from(self.succession.inherited_commit == Some(self.hard.promised)))
    }

    /// Whether it may soon need all of the committed log in its store.
    pub fn is_candidate(&self) -> bool {
        matches!(self.phase, Phase::Candidate(_))
    }
}
