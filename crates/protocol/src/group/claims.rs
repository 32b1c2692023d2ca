//! What a replica that lags does before it believes the [epochs](super::epochs) of a peer that has not recovered.
//!
//! That peer may be on a folder from [another history](super::divergence), which a log that ends before the fork does not contradict. Its
//! epochs would stop sound processes. A replica **lags** if that peer knows of more commits, and it has none since its own start. If
//! the peer then **claims** that a replica other than its own has a later process, its questions and answers are dropped:
//!
//! - while this replica catches up, after which it can compare the logs itself,
//! - while another peer shows a committed log that contradicts the sender's, and
//! - for `quorum_us` in any case, which gives the other peers time for either.
//!
//! After that it is believed, for it may be right, and may need this replica. The rules that keep commits must bear any loss of
//! messages, so none of them depends on this. A recovery does not take such a peer for absent, though: it waits.

use super::election::SAVES_PER_PROMISE;
use super::{Group, Phase};
use crate::context::Context;
use crate::{GroupHeader, GroupMessage, History, MAX_REPLICAS, NodeId, Origin, Replicas, Trust};

/// Each peer's last question or answer in a recovery.
#[derive(Clone, Debug, Default)]
pub(super) struct Claims([Option<Claim>; MAX_REPLICAS]);

#[derive(Clone, Debug)]
struct Claim {
    origin: Option<Origin>,
    committed: History,
    heard_us: u64,
    /// Since when its messages have been dropped, if this one was.
    held_since_us: Option<u64>,
}

impl Claims {
    /// A peer that has been stopped soon counts as silent.
    fn recent(&self, cx: &Context) -> impl Iterator<Item = (u8, &Claim)> {
        let oldest_us = cx.now_us.saturating_sub(SAVES_PER_PROMISE * cx.timing.quorum_us);
        let all = (0..).zip(&self.0).filter_map(|(replica, claim)| Some((replica, claim.as_ref()?)));
        all.filter(move |(_, claim)| claim.heard_us >= oldest_us)
    }

    fn is_contradicted(&self, claim: &Claim, cx: &Context) -> bool {
        self.recent(cx).any(|(_, other)| {
            other.origin == claim.origin && other.committed.has_forked_from(&claim.committed)
        })
    }

    fn held(&self, cx: &Context) -> impl Iterator<Item = (u8, &Claim)> {
        self.recent(cx).filter(|(_, claim)| claim.held_since_us.is_some())
    }

    /// Whether it drops the messages of any peer.
    pub fn is_any_held(&self, cx: &Context) -> bool {
        self.held(cx).next().is_some()
    }

    /// Those of them that another peer contradicts.
    pub fn contradicted(&self, cx: &Context) -> Replicas {
        self.held(cx)
            .filter(|(_, claim)| self.is_contradicted(claim, cx))
            .map(|(replica, _)| replica)
            .collect()
    }
}

impl Group {
    /// Notes a message, and returns whether to drop it. `has_news` says that it would stop this process or shut out a third replica's.
    pub(super) fn holds_back(
        &mut self,
        from: NodeId,
        header: &GroupHeader,
        message: &GroupMessage,
        has_news: bool,
        cx: &Context,
    ) -> bool {
        let Some(committed) = message.recovery_history() else { return false };
        let has_recovered =
            matches!(message, GroupMessage::RecoverReply { state, .. } if state.trust == Trust::Recovered);
        let is_doubtful = has_news && !has_recovered && self.lags_behind(committed);
        let is_catching_up = match &self.phase {
            Phase::Recovering(recovery) => recovery.is_copying(),
            _ => !self.is_cut_off(cx),
        };
        let former = self.claims.held(cx).find(|&(replica, _)| replica == from.replica);
        let since_us = former.and_then(|(_, claim)| claim.held_since_us).unwrap_or(cx.now_us);

        let at = usize::from(from.replica);
        self.claims.0[at] = None;
        let (origin, committed) = (header.origin, committed.clone());
        let claim = Claim { origin, committed, heard_us: cx.now_us, held_since_us: None };
        let is_held = is_doubtful
            && (is_catching_up
                || self.claims.is_contradicted(&claim, cx)
                || cx.now_us - since_us <= cx.timing.quorum_us);
        self.claims.0[at] = Some(Claim { held_since_us: is_held.then_some(since_us), ..claim });
        is_held
    }

    /// A block that was committed since this process started is in no folder from before a restore, so a log with one can be compared.
    fn lags_behind(&self, theirs: &History) -> bool {
        let own = self.committed();
        theirs.end().index > own.index && self.incarnation.is_none_or(|fence| own.ballot.round < fence)
    }
}
