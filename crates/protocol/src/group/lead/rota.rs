//! Which followers get a round.
//!
//! As a rule all do, so that the fastest of the moment form the majority. But most of what a follower spends on a round is
//! waking up and syncing, however little the round carries. Where the nodes share a machine and its disk, that
//! delays everybody. So there a busy leader sends each round only to enough followers for a majority, in turn. The others get
//! its blocks with the next round, which also makes up for a follower that has just stalled.

use super::Leader;
use crate::context::Context;
use crate::{Mark, NodeId};

impl Leader {
    /// The followers that may sit out the round that has just begun, one bit each.
    fn spared(&self, cx: &Context) -> u8 {
        let is_prompt = |peer: &NodeId| {
            let progress = self.progress(*peer);
            progress.round == progress.pushed_round && progress.matched == progress.sent
        };
        // Nobody sits out twice in a row, and those that stand in have acked all that they were sent.
        let candidates = cx.peers().filter(|&peer| self.progress(peer).pushed_round + 1 == self.round);
        candidates.fold(0, |spared, peer| {
            let more = spared | 1 << peer.replica;
            let others = cx.peers().filter(|other| more & 1 << other.replica == 0);
            if 1 + others.filter(is_prompt).count() >= cx.settings.majority() { more } else { spared }
        })
    }

    /// The followers that get the round that has just begun.
    pub(super) fn recipients(&self, cx: &mut Context) -> impl Iterator<Item = NodeId> + Clone + use<> {
        let shares_cores = cx.timing.starved_us.is_none();
        let is_thrifty =
            self.busy && self.urgent_round == self.round && shares_cores && cx.pacing.saves_work();
        let spared = if is_thrifty { self.spared(cx) } else { 0 };
        if spared != 0 {
            cx.mark(Mark::FollowerSpared);
        }
        cx.peers().filter(move |peer| spared & 1 << peer.replica == 0)
    }
}
