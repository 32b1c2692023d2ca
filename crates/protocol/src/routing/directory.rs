//! Who leads each shard, as far as this node knows.
//!
//! Nothing is broadcast. A node learns of leaders from the messages that it receives anyway, and from one that gives way. It probes a shard's
//! replicas only when it is waiting for that shard and **suspects** its leader.
//!
//! A write cannot be refused once it may have reached a leader. So before a node sends one to a shard whose leader it has
//! not heard lately, it **verifies** that there still is one.

use std::collections::BTreeSet;

use skein_data::{PerShard, ShardId};

use super::missing::MissingLeaders;
use crate::context::Context;
use crate::time::shard_clock::ShardClock;
use crate::{Ballot, Mark, Message, NodeId, OriginTag, Routing, TimeReading};

/// How many shards a node probes at the full rate. If it suspects more, they share that rate.
const SHARDS_PER_PROBE: u64 = 2;

/// A slow leader hears from all other shards at once. With more than so many, each therefore probes it and asks it again less often.
/// `journal/starved-shards.md` has the measurements.
const FEW_SHARDS: u64 = 12;

/// For how long a message from a leader shows that it still leads, in units of `quorum_us`.
const VERIFIED_QUORUMS: u64 = 2;

/// For how long a proposal shows that its shard has a small disk. That is far longer than a transaction may wait for a first vote.
const SMALL_DISK_US: u64 = 4_000_000;

#[derive(Clone, Debug, Default)]
pub(crate) struct Directory {
    shards: PerShard<LeaderEntry>,
    /// The shards that are awaited or suspected, so that a sweep need not look at the others.
    watched: BTreeSet<ShardId>,
    /// The shards whose leader has just been found. Earlier messages may have gone to the wrong replica, and are sent
    /// again.
    found: Vec<ShardId>,
    missing: MissingLeaders,
    /// Its own shard's leader waits for slow disks.
    is_own_muted: bool,
    /// When it last asked again for overdue answers.
    repeated_us: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct LeaderEntry {
    /// The highest ballot known to have had a leader.
    ballot: Ballot,
    /// The replica to which that leader has said that it gives way. It is taken for the leader until it is suspected.
    heir: Option<u8>,
    /// When a leader was last heard to give way.
    handed_over_us: Option<u64>,
    state: State,
    /// When that leader was last heard acting as one, on the host's monotonic clock.
    verified_us: Option<u64>,
    /// When this node last asked the shard for something, or was asked by it.
    partner_us: Option<u64>,
    /// The origin that a leader of the shard last named.
    origin: Option<OriginTag>,
    /// The shard's time that a leader last named, counted on from when that arrived.
    clock: ShardClock,
    /// It is not asked again to verify that leader before then.
    verify_us: u64,
    /// Its leader is not asked for the time again before then.
    ask_time_us: u64,
    /// Until then the shard is believed to take no more data.
    full_until_us: u64,
    /// Until then it is believed to have a small disk.
    small_disk_until_us: u64,
    /// The highest ballot known, and since when a leader has been heard acting under a lower one.
    superseded: Option<(Ballot, u64)>,
}

#[derive(Clone, Copy, Debug, Default)]
enum State {
    #[default]
    Trusted,
    /// Something was sent, and the leader has said nothing since.
    Awaited { since_us: u64 },
    /// `lost` says that messages are known not to have reached a leader.
    Suspected { since_us: u64, probe_us: u64, lost: bool },
}

impl LeaderEntry {
    fn suspected_since_us(&self) -> Option<u64> {
        if let State::Suspected { since_us, .. } = self.state { Some(since_us) } else { None }
    }
}

impl Directory {
    /// The best guess at a shard's leader.
    pub fn leader(&self, shard: ShardId) -> NodeId {
        let LeaderEntry { ballot, heir, .. } = &self.shards[usize::from(shard)];
        NodeId { shard, replica: heir.or(ballot.owner).unwrap_or(0) }
    }

    /// The highest ballot of a shard that is known to have had a leader.
    pub fn ballot(&self, shard: ShardId) -> Ballot {
        self.shards[usize::from(shard)].ballot
    }

    /// The shard's origin, as far as this node knows.
    pub fn origin(&self, shard: ShardId, cx: &Context) -> Option<OriginTag> {
        if shard == cx.me.shard { Some(cx.origin()) } else { self.shards[usize::from(shard)].origin }
    }

    /// Records a shard's origin. A delayed message may set an outdated one, which the leader then corrects.
    pub fn set_origin(&mut self, shard: ShardId, origin: OriginTag) {
        self.shards[usize::from(shard)].origin = Some(origin);
    }

    /// The same for an origin that comes without the shard's time. A former origin's time may be ahead, and would stretch a time limit.
    pub fn correct_origin(&mut self, shard: ShardId, origin: OriginTag) {
        let known = &mut self.shards[usize::from(shard)];
        if known.origin.replace(origin).is_some_and(|former| former != origin) {
            known.clock = ShardClock::default();
        }
    }

    /// A lower bound on the shard's time, if anything is known of it.
    pub fn time(&self, shard: ShardId, cx: &Context) -> Option<TimeReading> {
        let own = cx.shard_clock.read(cx.monotonic_us).filter(|_| shard == cx.me.shard);
        own.max(self.shards[usize::from(shard)].clock.read(cx.monotonic_us))
    }

    /// Whether anything is known of the shard's time. If not, its leader is asked.
    pub fn verify_time(&mut self, shard: ShardId, cx: &mut Context) -> bool {
        let is_known = self.time(shard, cx).is_some();
        let ask_time_us = &mut self.shards[usize::from(shard)].ask_time_us;
        if !is_known && cx.now_us >= *ask_time_us {
            *ask_time_us = cx.now_us + cx.timing.retry_us;
            self.ask(shard, Routing::WhoLeads, cx);
        }
        is_known
    }

    /// Records a shard's time. A delayed message sets an outdated one, which the leader then corrects.
    pub fn set_time(&mut self, shard: ShardId, time: TimeReading, cx: &Context) {
        let clock = &mut self.shards[usize::from(shard)].clock;
        *clock = ShardClock::default();
        clock.hear(Some(time), cx.monotonic_us);
    }

    /// Keeps the shards' times lower bounds, although the monotonic clock may have jumped too far.
    pub fn skip_time(&mut self, slept_us: u64) {
        self.shards.iter_mut().for_each(|known| known.clock.skip(slept_us));
    }

    /// Sends a shard's leader something to which it is expected to answer.
    pub fn ask(&mut self, shard: ShardId, message: impl Into<Message>, cx: &mut Context) {
        cx.send(self.leader(shard), message);
        self.expect(shard, cx);
    }

    /// Passes on the questions that are `due` to be repeated, unless this node has repeated some too lately.
    ///
    /// A leader is slow far more often than a message is lost, and then all other shards ask it again. So the more there are, the longer each
    /// waits, and together they send it about one packet in a sweep.
    pub fn pace_repeats<T>(&mut self, due: Vec<T>, cx: &Context) -> Vec<T> {
        let shards = u64::from(cx.settings.slots.shards());
        let gap_us =
            if shards > FEW_SHARDS { (shards * cx.timing.sweep_us).min(cx.timing.election_us) } else { 0 };
        if !due.is_empty() && cx.now_us >= self.repeated_us + gap_us {
            self.repeated_us = cx.now_us;
        }
        if self.repeated_us == cx.now_us { due } else { Vec::new() }
    }

    /// Starts the timeout for a reply from a shard's leader.
    pub fn expect(&mut self, shard: ShardId, cx: &Context) {
        let entry = &mut self.shards[usize::from(shard)];
        entry.partner_us = Some(cx.now_us);
        if matches!(entry.state, State::Trusted) {
            entry.state = State::Awaited { since_us: cx.now_us };
            self.watched.insert(shard);
        }
    }

    /// Records that some work waits for a shard, in case its leader is missing.
    pub fn need(&mut self, shard: ShardId, cx: &Context) {
        self.missing.on_needed(shard, cx);
    }

    /// Whether the shard's leader has been heard lately. If not, the shard is asked who leads it.
    pub fn verify(&mut self, shard: ShardId, cx: &mut Context) -> bool {
        let LeaderEntry { state, verified_us, verify_us, .. } = self.shards[usize::from(shard)];
        // An idle shard's disks may have hung for a `quorum_us` before they were probed.
        let quorums = if shard == cx.me.shard && self.is_own_muted { 1 } else { VERIFIED_QUORUMS };
        let valid_us = quorums * cx.timing.quorum_us;
        let is_verified = verified_us.is_some_and(|at_us| cx.monotonic_us - at_us < valid_us);
        if !is_verified && matches!(state, State::Trusted) && cx.now_us >= verify_us {
            let only = cx.settings.spares_links.then(|| self.leader(shard));
            let asked = cx.replicas_of(shard).filter(|&node| only.is_none_or(|leader| node == leader));
            asked.for_each(|node| cx.send(node, Routing::WhoLeads));
            self.expect(shard, cx);
        }
        is_verified
    }

    /// Records that `node` has just done something that only a leader does.
    pub fn saw_leading(&mut self, node: NodeId, cx: &Context) {
        if node == self.leader(node.shard) {
            let entry = &mut self.shards[usize::from(node.shard)];
            // A replica that follows nobody forgets this of its own shard at once. Each answer would then cause further questions.
            if entry.verified_us.replace(cx.monotonic_us).is_none() {
                entry.verify_us = cx.now_us + cx.timing.retry_us;
            }
        }
    }

    /// Takes note of the leader that this replica is or follows, if any. One that is muted is not verified anew.
    pub fn set_own_leader(&mut self, ballot: Option<Ballot>, is_muted: bool, cx: &Context) {
        self.learn(cx.me.shard, ballot.unwrap_or_default());
        self.is_own_muted = is_muted;
        let entry = &mut self.shards[usize::from(cx.me.shard)];
        let is_recent = |at_us| cx.monotonic_us - at_us < cx.timing.retry_us;
        let awaits_heir =
            ballot.is_none() && entry.heir.is_some() && entry.verified_us.is_some_and(is_recent);
        if !is_muted && !awaits_heir {
            entry.verified_us = ballot.map(|_| cx.monotonic_us);
        }
    }

    pub fn hear_small_disk(&mut self, shard: ShardId, cx: &Context) {
        self.shards[usize::from(shard)].small_disk_until_us = cx.now_us + SMALL_DISK_US;
    }

    pub fn has_small_disk(&self, shard: ShardId, cx: &Context) -> bool {
        cx.now_us < self.shards[usize::from(shard)].small_disk_until_us
    }

    /// Records that a shard has rejected a part for lack of disk space.
    pub fn hear_full(&mut self, shard: ShardId, cx: &Context) {
        self.shards[usize::from(shard)].full_until_us = cx.now_us + cx.timing.quorum_us;
    }

    pub fn is_full(&self, shard: ShardId, cx: &Context) -> bool {
        cx.now_us < self.shards[usize::from(shard)].full_until_us
    }

    /// For how long the shard has been without a leader that answers, if it is.
    pub fn suspected_us(&self, shard: ShardId, cx: &Context) -> Option<u64> {
        self.shards[usize::from(shard)].suspected_since_us().map(|since_us| cx.now_us - since_us)
    }

    /// Whether that has lasted for longer than a failover takes.
    pub fn has_failed(&self, shard: ShardId, cx: &Context) -> bool {
        self.suspected_us(shard, cx) > Some(cx.timing.failover_us())
    }

    /// Whether it has failed, and none of its followers says that it hears a leader.
    pub fn is_down(&self, shard: ShardId, cx: &Context) -> bool {
        self.has_failed(shard, cx) && !self.missing.contains(shard)
    }

    /// The shards that [have failed](Self::has_failed). An overloaded shard is often suspected, but only for a moment.
    pub fn failed(&self, cx: &Context) -> impl Iterator<Item = ShardId> {
        self.watched.iter().copied().filter(|&shard| self.has_failed(shard, cx))
    }

    /// For how long an expected reply from the shard's leader is outstanding, or `u64::MAX` if that leader is known
    /// to be gone.
    pub fn silent_us(&self, shard: ShardId, cx: &Context) -> u64 {
        match self.shards[usize::from(shard)].state {
            State::Trusted => 0,
            State::Awaited { since_us } => cx.now_us - since_us,
            State::Suspected { lost: true, .. } => u64::MAX,
            State::Suspected { since_us, .. } => cx.now_us - since_us + cx.timing.retry_us,
        }
    }

    /// Whether the shard's leader is known to be gone, and no new one has been found.
    fn is_lost(&self, shard: ShardId) -> bool {
        matches!(self.shards[usize::from(shard)].state, State::Suspected { lost: true, .. })
    }

    /// Records a message from the leader of `ballot`. It does not show that this node's messages reach that leader,
    /// so it causes no resend. Otherwise a link that is down in one direction would cause one for every message.
    pub fn hear_from(&mut self, shard: ShardId, ballot: Ballot) {
        self.learn(shard, ballot);
        if !self.is_lost(shard) {
            self.confirm(shard, ballot);
        }
    }

    /// Records that the leader of `ballot` has answered this node.
    pub fn confirm(&mut self, shard: ShardId, ballot: Ballot) {
        self.learn(shard, ballot);
        let entry = &mut self.shards[usize::from(shard)];
        if ballot == entry.ballot
            && let State::Suspected { lost: true, .. } = std::mem::take(&mut entry.state)
        {
            self.found.push(shard);
        }
    }

    /// Records a message that names no ballot.
    pub fn hear(&mut self, from: NodeId) {
        let is_leader = from == self.leader(from.shard);
        let entry = &mut self.shards[usize::from(from.shard)];
        if is_leader && matches!(entry.state, State::Awaited { .. }) {
            entry.state = State::Trusted;
        }
    }

    /// Records that a replica follows the leader of `ballot`, and hears it.
    pub fn hear_follower(&mut self, from: NodeId, ballot: Ballot, cx: &Context) {
        let is_same_leader = ballot.owner == Some(self.leader(from.shard).replica);
        // A new ballot is no reason to trust a suspected leader, which may have dropped what it was sent.
        if let LeaderEntry { ballot: known, state: State::Suspected { lost, .. }, .. } =
            &mut self.shards[usize::from(from.shard)]
            && is_same_leader
            && ballot > *known
        {
            (*known, *lost) = (ballot, true);
        }
        self.learn(from.shard, ballot);
        let entry = self.shards[usize::from(from.shard)];
        if let Some(since_us) = entry.suspected_since_us().filter(|_| ballot == entry.ballot) {
            self.missing.hear(from, since_us, cx);
        }
    }

    /// Tells `from` of a higher ballot if it keeps leading under `ballot`. `acked` is the highest seen in its shard's acks.
    ///
    /// A deposed leader steps down by itself within `quorum_us`. This is for a shard that an operator has given another
    /// [origin](crate::group), whose replicas know nothing of the old ballots. Without it this node would ignore them forever.
    pub fn check_ballot(&mut self, from: NodeId, ballot: Ballot, acked: Ballot, cx: &mut Context) {
        let entry = &mut self.shards[usize::from(from.shard)];
        let highest = entry.ballot.max(acked);
        match entry.superseded.filter(|&(by, _)| by == highest) {
            _ if ballot >= highest => {}
            None => entry.superseded = Some((highest, cx.now_us)),
            Some((_, since_us)) if cx.now_us - since_us > cx.timing.quorum_us => {
                entry.superseded = None;
                cx.send(from, Routing::HigherBallot(highest));
            }
            Some(_) => {}
        }
    }

    /// Records that `ballot` has, or had, a leader.
    pub fn learn(&mut self, shard: ShardId, ballot: Ballot) {
        let entry = &mut self.shards[usize::from(shard)];
        if ballot > entry.ballot {
            // An heir has been sent everything already.
            let is_heirs = entry.heir.is_some()
                && (ballot.owner, ballot.round) == (entry.heir, entry.ballot.round.wrapping_add(1));
            *entry = LeaderEntry { ballot, heir: None, state: State::Trusted, verify_us: 0, ..*entry };
            self.found.extend((!is_heirs).then_some(shard));
        }
    }

    /// Records that the leader of `ballot` has given way to `heir`. That one's own ballot is not recorded yet: if it failed to be
    /// elected, the next leader could have a lower one.
    pub fn hand_over(&mut self, ballot: Ballot, heir: NodeId, cx: &Context) {
        let entry = &mut self.shards[usize::from(heir.shard)];
        let is_news = ballot > entry.ballot || ballot == entry.ballot && entry.heir.is_none();
        if is_news && heir.replica < cx.settings.replicas {
            *entry = LeaderEntry {
                ballot,
                heir: Some(heir.replica),
                handed_over_us: Some(cx.now_us),
                state: State::Trusted,
                verify_us: 0,
                ..*entry
            };
            self.found.push(heir.shard);
        }
    }

    /// Whether a leader of the shard has lately given way of its own accord, as in a rolling restart.
    pub fn has_handed_over(&self, shard: ShardId, cx: &Context) -> bool {
        let handed_over_us = self.shards[usize::from(shard)].handed_over_us;
        handed_over_us.is_some_and(|at_us| cx.now_us - at_us < cx.timing.quorum_us)
    }

    /// Records a request from another node.
    pub fn hear_request(&mut self, from: NodeId, cx: &Context) {
        self.hear(from);
        self.shards[usize::from(from.shard)].partner_us = Some(cx.now_us);
    }

    /// Whether it has ever asked the shard for something, or been asked by it.
    pub fn was_partner(&self, shard: ShardId) -> bool {
        self.shards[usize::from(shard)].partner_us.is_some()
    }

    /// The other shards that it has worked with lately.
    pub fn partners(&self, cx: &Context) -> impl Iterator<Item = ShardId> {
        let is_recent = |at_us| cx.now_us - at_us < cx.timing.quorum_us;
        let others = cx.settings.slots.active().filter(|&shard| shard != cx.me.shard);
        others.filter(move |&shard| self.shards[usize::from(shard)].partner_us.is_some_and(is_recent))
    }

    /// Records that messages to `node` have not reached a leader.
    pub fn lose(&mut self, node: NodeId, cx: &mut Context) {
        if node == self.leader(node.shard) {
            self.suspect(node.shard, true, cx);
        }
    }

    fn suspect(&mut self, shard: ShardId, is_lost: bool, cx: &mut Context) {
        let entry = &mut self.shards[usize::from(shard)];
        let is_lost = entry.heir.take().is_some() || is_lost;
        match &mut entry.state {
            State::Suspected { lost, .. } => *lost |= is_lost,
            state => {
                *state = State::Suspected { since_us: cx.now_us, probe_us: cx.now_us, lost: is_lost };
                self.watched.insert(shard);
                cx.mark(Mark::Suspected);
            }
        }
    }

    /// A shard whose leader has newly been found.
    pub fn poll_found(&mut self) -> Option<ShardId> {
        self.found.pop()
    }

    /// Whether a shard's leader owes this node an answer.
    pub fn is_waiting_for(&self, shard: ShardId) -> bool {
        !matches!(self.shards[usize::from(shard)].state, State::Trusted)
    }

    pub fn is_watching(&self) -> bool {
        !self.watched.is_empty()
    }

    /// Whether no shard is suspected, or has been silent for longer than `patience_us`.
    pub fn is_calm(&self, patience_us: u64, cx: &Context) -> bool {
        let answers = |&shard: &ShardId| {
            self.suspected_us(shard, cx).is_none() && self.silent_us(shard, cx) <= patience_us
        };
        self.watched.iter().all(answers)
    }

    pub fn sweep(&mut self, cx: &mut Context) {
        self.missing.retain(|shard| self.shards[usize::from(shard)].suspected_since_us());
        // When many shards fall silent at once the cause is most likely overload, which probes would only add to.
        let suspected =
            self.watched.iter().filter(|&&shard| self.suspected_us(shard, cx).is_some()).count() as u64;
        let least_interval_us = cx.timing.probe_us * suspected.div_ceil(SHARDS_PER_PROBE).max(1);
        let shared_us = cx.timing.probe_us * u64::from(cx.settings.slots.shards()) / FEW_SHARDS;
        let least_interval_us = least_interval_us.max(shared_us.min(cx.timing.retry_us));
        for shard in std::mem::take(&mut self.watched) {
            if cx.is_removed(shard) {
                self.shards[usize::from(shard)].state = State::Trusted;
            }
            if let State::Awaited { since_us } = self.shards[usize::from(shard)].state
                && cx.now_us - since_us > cx.suspicion_us()
            {
                self.suspect(shard, false, cx);
            }
            let LeaderEntry { ballot, state, .. } = &mut self.shards[usize::from(shard)];
            match state {
                State::Trusted => continue,
                State::Suspected { since_us, probe_us, lost } if cx.now_us >= *probe_us => {
                    // Probe often while a failover is likely to be in progress, and then back off.
                    let interval_us =
                        ((cx.now_us - *since_us) / 16).min(cx.timing.election_us).max(least_interval_us);
                    *probe_us = cx.now_us + interval_us;
                    for node in cx.replicas_of(shard) {
                        cx.send(node, self.missing.probe(node, *ballot, *since_us, cx));
                    }
                    if !*lost {
                        cx.measure_distance(shard);
                    }
                }
                State::Awaited { .. } | State::Suspected { .. } => {}
            }
            self.watched.insert(shard);
        }
    }
}
