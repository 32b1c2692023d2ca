//! The round trips and sync times that a replica measures, and the timers that follow from them.
//!
//! Network latency is not configured. Ten times a second a replica adds a **ping** to a message that it is sending
//! anyway, and the receiver answers at once. As in QUIC (RFC 9002), it keeps the minimum round trip, a smoothed value
//! and the variation. It times its saves in the same way.
//!
//! Which of those a timer follows depends on what the timer is for:
//!
//! - One that waits for an answer follows the smoothed values and the variation, so that a cluster which is slow
//!   throughout suspects nobody and resends nothing.
//! - One that bounds a queue follows only the least round trip. Queues lengthen round trips, so a bound that followed the
//!   smoothed value would grow with the queue that it is to keep short.
//!
//! Every measurement is bounded by the configured timers, and no rule's safety depends on any of them.

use super::sites::{Least, Sites};
use crate::time::Backoff;
use crate::{GroupMessage, MAX_REPLICAS, Message, NodeId, Settings, Timing};

const HEARTBEATS_PER_PING: u64 = 4;

pub(crate) const ROUND_TRIPS_IN_DEADLINE: u64 = 12;

/// A leader needs every follower's [wall time](crate::time::clock_skew), but under periodic load the same few nodes can get all its
/// pings. So a follower that has had none for this many `quorum_us` gets one out of turn.
const QUORUMS_WITHOUT_PING: u64 = 2;

/// The least round trip is that of the last one or two periods of this many `quorum_us`.
/// A period ends at a sample, and on an idle shard those are up to a second apart.
const QUORUMS_PER_PERIOD: u64 = 4;

#[derive(Clone, Debug)]
pub(crate) struct Measurements {
    pings: Pings,
    least_round_trip: Least,
    sites: Sites,
    /// See [`sites`](super::sites). It is 0 without a geography.
    reach_us: u64,
    /// When each replica last answered as this one's follower.
    answered_us: [Option<u64>; MAX_REPLICAS],
    /// How much longer than the minimum a round trip takes.
    queueing: Estimate,
    sync: Estimate,
}

/// Only the last ping's answer counts, and after one that got none the next waits longer (Karn's algorithm). So the pings
/// that a paused node answers when it resumes are one sample at most.
#[derive(Clone, Debug)]
struct Pings {
    next: Backoff,
    awaited_us: Option<u64>,
    sent: u8,
    /// How many messages to let pass once a ping is due. It varies, or a leader would always ping its first follower.
    skips: u8,
    /// When each replica was last pinged as this one's follower.
    followers_us: [u64; MAX_REPLICAS],
}

/// A smoothed value and its mean deviation, as in TCP (RFC 6298).
#[derive(Clone, Copy, Debug, Default)]
struct Estimate {
    smoothed_us: u64,
    variation_us: u64,
}

impl Estimate {
    /// A value that few samples exceed.
    fn high_us(self) -> u64 {
        self.smoothed_us + 4 * self.variation_us
    }

    /// Samples are capped, so that a single outlier counts for little. After a lasting change each sample about
    /// doubles the estimate.
    fn add(&mut self, sample_us: u64, most_us: u64) {
        let credible_us = 2 * self.high_us();
        let sample_us = sample_us.min(credible_us.max(most_us / 16)).min(most_us);
        self.variation_us = (3 * self.variation_us + sample_us.abs_diff(self.smoothed_us)) / 4;
        self.smoothed_us = (7 * self.smoothed_us + sample_us) / 8;
    }
}

impl Measurements {
    pub fn new() -> Self {
        Self {
            pings: Pings {
                next: Backoff::new(0, 0),
                awaited_us: None,
                sent: 0,
                skips: 0,
                followers_us: [0; _],
            },
            least_round_trip: Least::default(),
            sites: Sites::default(),
            reach_us: 0,
            answered_us: [None; _],
            queueing: Estimate::default(),
            sync: Estimate::default(),
        }
    }

    /// The ping to send along with `message`, if one is due. Pings go only to nodes that are sent a message anyway.
    pub fn ping(
        &mut self,
        to: NodeId,
        message: &Message,
        now_us: u64,
        settings: &Settings,
    ) -> Option<Message> {
        let (pings, base) = (&mut self.pings, &settings.timing);
        let is_carrier = matches!(message, Message::Group(..) | Message::Ack(_))
            || matches!(message, Message::Request(it) if it.part().is_some());
        let follower =
            matches!(message, Message::Group(_, GroupMessage::Append(_))).then_some(usize::from(to.replica));
        if !settings.geography.0.is_empty() && is_carrier && !matches!(message, Message::Group(..)) {
            self.sites.need(settings.geography.of(to).site, now_us + QUORUMS_PER_PERIOD * base.quorum_us);
        }
        let is_overdue = |at: usize| now_us - pings.followers_us[at] > QUORUMS_WITHOUT_PING * base.quorum_us;
        if pings.awaited_us.is_some() || !follower.is_some_and(is_overdue) {
            if !is_carrier || pings.next.urgency(now_us).is_none() {
                return None;
            }
            if pings.skips > 0 {
                pings.skips -= 1;
                return None;
            }
        }
        if let Some(at) = follower {
            pings.followers_us[at] = now_us;
        }
        if pings.awaited_us.replace(now_us).is_some() {
            pings.next.fire(now_us);
        } else {
            pings.next = Backoff::new(now_us, HEARTBEATS_PER_PING * base.heartbeat_us);
        }
        pings.sent = pings.sent.wrapping_add(1);
        pings.skips = pings.sent % MAX_REPLICAS as u8;
        Some(Message::Ping(now_us))
    }

    /// Returns whether it answers the last ping.
    pub fn on_pong(
        &mut self,
        [from, me]: [NodeId; 2],
        sent_us: u64,
        now_us: u64,
        settings: &Settings,
    ) -> bool {
        if self.pings.awaited_us.take_if(|awaited_us| *awaited_us == sent_us).is_none() {
            return false;
        }
        let Settings { timing: base, geography, .. } = settings;
        let (took_us, period_us) = (now_us - sent_us, QUORUMS_PER_PERIOD * base.quorum_us);
        self.least_round_trip.add(took_us, now_us, period_us);
        if !geography.0.is_empty() {
            let at = usize::from(from.replica);
            let is_follower = from.shard == me.shard && self.pings.followers_us[at] == sent_us;
            if is_follower {
                self.answered_us[at] = Some(now_us);
            }
            self.sites.on_pong(geography.of(from).site, took_us, now_us, period_us);
            let answers =
                |&at: &u8| self.answered_us[usize::from(at)].is_some_and(|at_us| now_us - at_us < period_us);
            let followers = (0..settings.replicas).filter(answers).map(|replica| NodeId { replica, ..me });
            self.reach_us = self.sites.reach_us(followers, settings.majority() - 1, geography, now_us);
        }
        self.queueing.add(took_us.saturating_sub(self.round_trip_to_us(from, settings)), base.retry_us);
        true
    }

    pub fn on_saved(&mut self, took_us: u64, base: &Timing) {
        self.sync.add(took_us, 2 * base.patience_us);
    }

    /// The round trip to the nearest node, without queueing. Until one has been measured, this is a generous guess.
    pub fn nearest_us(&self, base: &Timing) -> u64 {
        self.least_round_trip.us().unwrap_or(base.probe_us).min(base.refuse_us / 4)
    }

    /// The same, or that to the farthest site that it waits for.
    pub fn round_trip_us(&self, base: &Timing) -> u64 {
        self.nearest_us(base).max(self.reach_us.min(base.refuse_us / 4))
    }

    /// The same for the site of `node`, as far as that is known.
    pub fn round_trip_to_us(&self, node: NodeId, settings: &Settings) -> u64 {
        self.sites
            .round_trip_us(settings.geography.of(node).site)
            .unwrap_or(self.nearest_us(&settings.timing))
    }

    /// About the least time that a message from `node` takes. It is 0 until a round trip has been measured.
    pub fn least_delay_us(&self, node: NodeId, settings: &Settings) -> u64 {
        self.least_round_trip.us().map_or(0, |_| self.round_trip_to_us(node, settings) / 2)
    }

    /// How long a save has taken lately.
    pub fn sync_us(&self) -> u64 {
        self.sync.smoothed_us
    }

    /// The timers in force, given those for a network and a disk that take no time.
    pub fn timing(&self, base: &Timing) -> Timing {
        let round_trip_us = self.round_trip_us(base);
        let sync_us = self.sync_us();
        // An answer may take two round trips and two syncs. The base is a floor, like TCP's least timeout.
        let lateness_us = 2 * (self.queueing.high_us() + self.sync.high_us());
        Timing {
            linger_us: base.linger_us + round_trip_us + sync_us,
            election_us: base.election_us + 2 * round_trip_us + 2 * sync_us,
            quorum_us: base.quorum_us + 4 * round_trip_us,
            probe_us: base.probe_us + round_trip_us,
            retry_us: lateness_us.clamp(base.retry_us, 2 * base.retry_us) + 4 * round_trip_us,
            patience_us: base.patience_us + 5 * round_trip_us / 2 + sync_us,
            refuse_us: base.refuse_us + ROUND_TRIPS_IN_DEADLINE * round_trip_us,
            ..*base
        }
    }
}
