//! Which followers are fit to carry, judged by how far behind their acks are.
//!
//! A busy leader sends a round every few milliseconds, so it sees a stall almost at once. A follower that has stalled is **shunned** for many
//! times as long, and one that often stalls thus hardly ever carries.
//!
//! But every ack is late at a leader that is overloaded, and needs its carriers most. So the lag that all followers share counts only against
//! one that shows other signs of trouble.

use std::collections::VecDeque;

use smallvec::SmallVec;

use super::partner::Urgency;
use crate::context::Context;
use crate::{MAX_REPLICAS, Mark, NodeId};

/// A follower is shunned for this many times its lag.
const SHUNNING_FACTOR: u64 = 16;

/// The last round that a leader has sent, and the last that each replica has acked.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rounds {
    pub sent: u64,
    pub acked: [u64; MAX_REPLICAS],
    /// That replica has stopped answering, or its machine is far slower than the leader's.
    pub is_ailing: [bool; MAX_REPLICAS],
}

#[derive(Clone, Debug, Default)]
pub(super) struct Followers {
    /// The rounds of the last `election_us`, each with the time at which it went.
    rounds: VecDeque<(u64, u64)>,
    each: [Follower; MAX_REPLICAS],
}

#[derive(Clone, Copy, Debug, Default)]
struct Follower {
    acked: u64,
    /// It has acked a round of this term so soon that it cannot be at another site.
    is_near: bool,
    /// For patient parcels, and for urgent ones.
    shunned_until_us: [u64; 2],
}

impl Followers {
    /// Returns the followers that have just become unfit, each with its lag.
    pub fn watch(&mut self, rounds: Option<Rounds>, cx: &mut Context) -> SmallVec<[(u8, u64); 2]> {
        let mut stalled = SmallVec::new();
        let last = self.rounds.back().map(|&(round, _)| round);
        let Some(Rounds { sent, acked, is_ailing }) = rounds.filter(|it| Some(it.sent) >= last) else {
            *self = Self::default();
            return stalled;
        };
        if Some(sent) > last {
            while self.rounds.pop_front_if(|(_, at_us)| cx.now_us - *at_us > cx.timing.election_us).is_some()
            {
            }
            self.rounds.push_back((sent, cx.now_us));
        }
        let age_us = |round| {
            let first = self.rounds.partition_point(|&(earlier, _)| earlier < round);
            self.rounds.get(first).map_or(0, |(_, at_us)| cx.now_us - at_us)
        };
        let (lags_us, latest_us) = (acked.map(|round| age_us(round + 1)), acked.map(age_us));
        let least_us = cx.peers().map(|peer| lags_us[usize::from(peer.replica)]).min().unwrap_or(0);
        let soon_us = cx.settings.timing.probe_us / 2;
        for peer in cx.peers() {
            let at = usize::from(peer.replica);
            let (follower, lag_us) = (&mut self.each[at], lags_us[at]);
            let has_acked = std::mem::replace(&mut follower.acked, acked[at]) < acked[at];
            follower.is_near |= has_acked && latest_us[at] <= soon_us + cx.measurements.sync_us();
            let excused_us = if is_ailing[at] { 0 } else { least_us };
            let is_silent = lag_us > excused_us + cx.timing.retry_us / 2;
            let mut is_news = false;
            for (until_us, is_unfit) in follower
                .shunned_until_us
                .iter_mut()
                .zip([is_silent, is_silent || lag_us > least_us + soon_us])
            {
                if is_unfit {
                    is_news |= cx.now_us >= *until_us;
                    *until_us =
                        (cx.now_us + SHUNNING_FACTOR * lag_us.min(cx.timing.election_us)).max(*until_us);
                }
            }
            if is_news {
                cx.mark(Mark::CarrierShunned);
                stalled.push((peer.replica, lag_us));
            }
        }
        stalled
    }

    pub fn is_shunned(&self, replica: u8, urgency: Urgency, cx: &Context) -> bool {
        cx.now_us < self.each[usize::from(replica)].shunned_until_us[usize::from(urgency != Urgency::Patient)]
    }

    /// The carrier for this partner. The fit followers share the partners, and each keeps its own while another is shunned.
    pub fn choose(&self, partner: NodeId, urgency: Urgency, cx: &Context) -> Option<u8> {
        let count = usize::from(cx.settings.replicas - 1);
        let first = usize::from(partner.shard).checked_rem(count)?;
        cx.peers().cycle().skip(first).take(count).map(|peer| peer.replica).find(|&replica| {
            self.each[usize::from(replica)].is_near && !self.is_shunned(replica, urgency, cx)
        })
    }
}
