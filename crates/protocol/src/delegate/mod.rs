//! The delegate (coordinator): the replica that a client is connected to. It sends each part of a transaction to its
//! shard's leader, and waits for the outcome.
//!
//! It never guesses an outcome. A write that has been sent is refused only if a shard has refused it, or if one of its
//! parts provably never left this node. Until then the delegate keeps asking. So it avoids sending what would get
//! stuck: it **holds** a request for a failed shard for as long as a failover takes, and then refuses it. Requests also
//! wait here for the windows of their shards ([`shard_windows`]) and of their [`hot_keys`], because here they hold no
//! locks. [`waiting`] lists all the reasons to wait, and the deadline.

mod continuations;
mod direct;
mod fates;
mod full_shards;
mod hot_keys;
mod log_stalls;
mod optimistic;
mod outcomes;
mod outdated;
mod quotas;
mod releasing;
mod rerouting;
mod resends;
mod shard_windows;
#[cfg(test)]
mod tests;
mod turns;
mod waiting;
mod walking;
mod warming;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skein_data::script::{RunKind, Turn, has_read_time};
use skein_data::{Answer, Map, ShardId, Verdict, Walk, WriteDeadline};
use smallvec::SmallVec;

use self::continuations::{Postponed, Reaping, Requester};
use self::direct::Direct;
use self::hot_keys::{HotKeys, KeyClass};
use self::log_stalls::LogStalls;
use self::optimistic::{BusyKeys, Optimistic, Watermarks};
use self::quotas::{Footprint, Quotas};
use self::shard_windows::ShardWindows;
use self::turns::Lines;
use self::waiting::{HOLD_US, Queues, Wait};
use crate::context::{Context, SLOW_LINK_BYTES_PER_US};
use crate::routing::Directory;
use crate::time::{Backoff, most_urgent};
use crate::{
    Decision, Destinations, Effect, Index, Mark, OriginTag, Pending, Prepared, PreparedPart, Refusal,
    Request, Ticket, TimeLimit, TxnId, WaitReason,
};

/// An incarnation's first sequence number is the time in microseconds, rounded down to this. No restart is as quick.
const SEQUENCE_STEP_US: u64 = 100_000;
/// A random number below this is added, with which a sequence number still takes eight bytes.
const SALTED_SEQUENCES: u64 = 1 << 55;

/// Messages are seldom lost. When many answers are late their leader is slow, and asking again would only add to its work.
const RESENDS_PER_SWEEP: usize = 2;

#[derive(Clone, Debug, Default)]
pub(crate) struct Delegate {
    /// `None` while the replica is recovering.
    incarnation: Option<u32>,
    /// The origin in which it got its incarnation. Its ids keep that even if an operator gives the running replica another.
    origin: OriginTag,
    /// From this sequence number on, its ids have a random tag in place of that origin.
    renamed_from: Option<u64>,
    next_sequence: u64,
    /// The attempts in flight, by sequence number.
    sent: Map<u64, Box<Attempt>>,
    /// None of their requests arrived before this.
    oldest_us: u64,
    direct: Direct,
    pub watermarks: Watermarks,
    busy_keys: BusyKeys,
    windows: ShardWindows,
    log_stalls: LogStalls,
    hot_keys: HotKeys,
    resends: resends::Resends,
    queues: Queues,
    lines: Lines,
    /// Requests that wait for anything but a window. Each sweep looks at them again.
    held: Vec<Job>,
    /// Some held request may be ready, so they are looked at before the next sweep.
    resumed: bool,
    /// Requests that wait for keys to be expired, and how many there have been, which numbers them.
    postponed: Map<u64, Postponed>,
    postponements: u64,
    reaping: Reaping,
    /// How the mover's requests have ended, by their numbers.
    control_answers: Vec<(u64, Result<Answer, Refusal>)>,
    quotas: Quotas,
    /// When the token bucket for immediate refusals will be full again.
    refusals_refilled_us: u64,
    /// The shards that should be sent a new horizon.
    to_release: BTreeSet<ShardId>,
    unreleased: u64,
    has_large_unreleased: bool,
    /// The snapshots of keys that walks are done with, by shard and sequence number.
    snapshots_to_drop: Vec<(ShardId, u64)>,
    /// What is left of each walk that has moved since the last renewal, by its snapshots' sequence number.
    snapshots_to_renew: BTreeMap<u64, Walk>,
    release_us: u64,
    /// When it was first asked to release a transaction of each other origin.
    other_origins_us: BTreeMap<OriginTag, u64>,
}

/// A request, from its arrival until its reply. It may take several attempts.
#[derive(Clone, Debug)]
struct Job {
    requester: Requester,
    parts: SmallVec<[(ShardId, Arc<PreparedPart>); 2]>,
    unit_starts: Option<Arc<[u32]>>,
    writes: bool,
    /// Set if it writes without a token, or waits in line to do so. Every copy of every attempt has a [`TimeLimit`] that ends by then.
    write_deadline: Option<WriteDeadline>,
    /// See [`Prepared::set_guards_lapse`].
    guards_lapse_us: Option<u64>,
    footprint: Footprint,
    /// How often the windows had [written off](log_stalls) their attempts when its latest was sent.
    write_offs: u32,
    /// No other command of its client waits behind it.
    is_last: bool,
    is_witnessed: bool,
    /// Set if its latest attempt is an [`optimistic`] read.
    optimistic: Option<Box<Optimistic>>,
    failed_optimistic: u8,
    /// When it reached this node.
    arrived_us: u64,
    /// After this time it is refused, unless an attempt is in flight.
    deadline_us: u64,
    /// It is not sent before then.
    not_before_us: u64,
    refusals: u32,
    /// How often in a row it has found its slots sealed.
    misses: u8,
    /// It has waited for a failover.
    was_held: bool,
    is_resent: bool,
    /// This shard has said that its latest attempt is [outdated](crate::Notice::Outdated).
    outdated_at: Option<ShardId>,
    /// How many attempts its own lifetimes have outdated, and the least that any outdated one has taken.
    outdated_attempts: u8,
    quickest_us: u32,
    /// It comes from a run of scripts.
    is_script: bool,
    /// Only set for a script of several shards that writes.
    run_kind: Option<RunKind>,
    turn: Option<Box<Turn>>,
    /// This shard's disks are too small for it, so it has become a read of its token.
    too_large_for: Option<ShardId>,
}

#[derive(Clone, Debug)]
struct Attempt {
    job: Job,
    /// One for each part.
    copies: SmallVec<[Copies; 3]>,
    sent_us: u64,
    resend: Backoff,
    /// It waits for a shard that has failed, and so no longer counts in any window.
    stranded: bool,
    /// The hot keys in whose windows it counts.
    hot_keys: Vec<KeyClass>,
    /// A leader has warned that one of its keys is congested.
    contended: bool,
    /// A leader has said that it does not serve its keys.
    is_misrouted: bool,
    /// This shard has said that its disks are too small for it, so another attempt would be refused too.
    too_large_for: Option<ShardId>,
    /// The sizes of verdicts that another attempt must announce, by shard.
    large_replies: Vec<(ShardId, u32)>,
    /// For a read of several shards, the verdict of each part whose shard has replied. Empty until any has.
    replies: Vec<Option<Verdict>>,
    /// The [`fates`] that the shards of a loose transaction have told.
    fates: BTreeMap<ShardId, Destinations>,
    /// Set while a loose transaction waits only for those.
    decision: Option<Arc<Decision>>,
    /// The read is known to be decided, so a reply that is long overdue was lost.
    is_decided: bool,
}

/// The copies of one part of an attempt.
#[derive(Clone, Copy, Debug)]
struct Copies {
    /// How many may have reached its shard.
    count: u32,
    /// The origin that its shard was known to have when the attempt began.
    origin: Option<OriginTag>,
}

impl Job {
    #[inline]
    fn new(requester: Requester, request: Prepared, cx: &Context) -> Self {
        let from_admission =
            || WriteDeadline::new(cx.monotonic_us.saturating_sub(request.waited_us), request.written_bytes());
        let is_limited = request.writes_without_token() && matches!(requester, Requester::Client(_));
        let write_deadline = request.write_deadline.or_else(|| is_limited.then(from_admission));
        let Prepared { parts, writes, bytes, is_sparse, is_last, is_impatient, .. } = request;
        let footprint = Footprint::new(parts.iter().map(|(shard, _)| *shard), bytes, is_sparse);
        let run_kind = request.script_run.as_ref().map(|run| run.kind).filter(|_| parts.len() > 1 && writes);
        let arrived_us = cx.now_us.saturating_sub(request.waited_us);
        // A timeout costs a client with one request its connection, which is worse for everybody than a refusal.
        let allowed_us = if is_impatient && is_sparse { HOLD_US } else { u64::MAX };
        let deadline_us = arrived_us + allowed_us.min(cx.timing.refuse_us);
        Self {
            requester,
            parts,
            unit_starts: request.unit_starts,
            writes,
            write_deadline,
            guards_lapse_us: request.guards_lapse_us,
            footprint,
            write_offs: 0,
            is_last,
            is_witnessed: request.is_witnessed && request.script_run.is_none(),
            optimistic: None,
            failed_optimistic: 0,
            arrived_us,
            deadline_us,
            not_before_us: 0,
            refusals: 0,
            misses: 0,
            was_held: false,
            is_resent: false,
            outdated_at: None,
            outdated_attempts: 0,
            quickest_us: u32::MAX,
            is_script: request.script_run.is_some(),
            run_kind,
            turn: request.script_run.and_then(|run| run.turn),
            too_large_for: None,
        }
    }

    /// Whether its latest attempt has a place in the log.
    fn is_logged(&self) -> bool {
        !self.is_read() && self.optimistic.is_none()
    }

    /// Whether it is a read of one shard, which never has.
    fn is_read(&self) -> bool {
        !self.writes && self.parts.len() == 1 && !self.parts[0].1.is_cross_shard_read
    }

    /// How long until its [`WriteDeadline`], if it has one. Pauses of the process count against it.
    fn left_us(&self, cx: &Context) -> Option<u64> {
        Some(self.write_deadline?.left_us(cx.monotonic_us))
    }

    fn time_limit(&self, shard: ShardId, directory: &Directory, cx: &Context) -> Option<TimeLimit> {
        if !self.has_time_limit() {
            return None;
        }
        let limit = TimeLimit::new(directory.time(shard, cx), self.left_us(cx).unwrap_or(u64::MAX));
        Some(self.guards_lapse_us.map_or(limit, |at_us| limit.at_most(at_us.saturating_sub(cx.monotonic_us))))
    }

    /// A read needs none for its guards, since its reply can still be dropped. But a leader dates no `TIME` without one.
    fn has_time_limit(&self) -> bool {
        let has_time = || self.parts.iter().any(|(_, part)| has_read_time(&part.steps));
        self.write_deadline.is_some() || (self.guards_lapse_us.is_some() && (self.writes || has_time()))
    }

    fn have_guards_lapsed(&self, cx: &Context) -> bool {
        self.guards_lapse_us.is_some_and(|at_us| cx.monotonic_us >= at_us)
    }

    fn is_rerun(&self) -> bool {
        self.run_kind.is_some_and(|kind| kind != RunKind::First)
    }

    fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.parts.iter().map(|(shard, _)| *shard)
    }

    fn windows(&self, hot_keys: &[KeyClass]) -> impl Iterator<Item = Wait> {
        let shards = self.shards().flat_map(|shard| [Wait::Spare(shard), Wait::Shard(shard)]);
        shards.chain(hot_keys.iter().cloned().map(Wait::Key))
    }

    /// Whether it is harmless, or all its shards are known to have leaders, and a time for its limit. The others are asked.
    fn may_be_sent(&self, directory: &mut Directory, cx: &mut Context) -> bool {
        let mut is_ready = |shard| {
            directory.verify(shard, cx) && (!self.has_time_limit() || directory.verify_time(shard, cx))
        };
        self.is_harmless() || self.shards().filter(|&shard| !is_ready(shard)).count() == 0
    }

    /// What the leader of its part `at` is asked in the attempt `id`.
    #[inline]
    fn request(
        &self,
        id: TxnId,
        at: usize,
        origin: Option<OriginTag>,
        directory: &Directory,
        cx: &Context,
    ) -> Request {
        let (shard, part) = self.parts[at].clone();
        if self.is_read() {
            return Request::Read(id, part);
        }
        if let Some(optimistic) = &self.optimistic {
            return Request::OptimisticRead(id, part, optimistic.watermarks[at]);
        }
        let (destinations, limit) = (self.shards().collect(), self.time_limit(shard, directory, cx));
        Request::Part { id, destinations, part, origin, limit }
    }
}

impl Attempt {
    /// One of which nothing has been sent.
    #[inline]
    fn new(
        job: Job,
        hot_keys: Vec<KeyClass>,
        sent_us: u64,
        directory: &Directory,
        cx: &Context,
    ) -> Box<Self> {
        let sending_us = job.footprint.bulk_bytes() as u64 / SLOW_LINK_BYTES_PER_US;
        let mut copies = SmallVec::new();
        job.shards().for_each(|shard| copies.push(Copies { count: 0, origin: directory.origin(shard, cx) }));
        Box::new(Self {
            copies,
            job,
            sent_us,
            resend: Backoff::new(sent_us, 2 * cx.timing.retry_us + sending_us),
            stranded: false,
            hot_keys,
            contended: false,
            is_misrouted: false,
            too_large_for: None,
            large_replies: Vec::new(),
            replies: Vec::new(),
            fates: BTreeMap::new(),
            decision: None,
            is_decided: false,
        })
    }

    /// Sends the part of `only` that shard, or else all parts.
    fn send(&mut self, id: TxnId, only: Option<ShardId>, directory: &mut Directory, cx: &mut Context) {
        for (at, (shard, copies)) in self.job.shards().zip(&mut self.copies).enumerate() {
            let has_answered = self.job.optimistic.as_ref().is_some_and(|it| !it.awaited.contains(&shard));
            if has_answered
                || only.is_some_and(|only| only != shard)
                || directory.suspected_us(shard, cx).is_some()
            {
                continue;
            }
            // Only the first copy may be accepted by any origin. Later ones can only get the first one's status.
            let origin = copies.origin.or((copies.count > 0).then(OriginTag::default));
            directory.ask(shard, self.job.request(id, at, origin, directory, cx), cx);
            copies.count += 1;
        }
    }
}

impl Delegate {
    pub fn requests(&self) -> usize {
        self.sent.len() + self.direct.len() + self.held.len() + self.queues.len + self.lines.len()
    }

    /// The attempts in flight for requests that came before `before_us`.
    pub fn pending(&self, before_us: u64, cx: &Context) -> impl Iterator<Item = Pending> {
        let old = self.in_flight().filter(move |(_, job)| job.arrived_us < before_us);
        old.map(|(sequence, job)| Pending {
            id: self.id(sequence, cx),
            since_us: job.arrived_us,
            shards: job.shards().collect(),
            part: job.parts[0].1.clone(),
            wait_reason: WaitReason::Outcome,
        })
    }

    pub fn has_room(&self, cx: &Context) -> bool {
        !self.quotas.is_full(&cx.settings.limits)
    }

    pub fn is_saturated(&self, shard: ShardId) -> bool {
        self.windows.is_saturated(shard, self.queues.len_of(&Wait::Shard(shard)))
    }

    pub fn set_incarnation(&mut self, incarnation: Option<u32>, cx: &Context) {
        if incarnation != self.incarnation {
            self.origin = cx.origin();
            // A shard with more old disks than it tolerates may reach an incarnation twice, even at the same wall time.
            let salt = cx.settings.id_salt % SALTED_SEQUENCES;
            let first = cx.wall_us / SEQUENCE_STEP_US * SEQUENCE_STEP_US + salt;
            self.next_sequence = self.next_sequence.max(first);
        }
        self.incarnation = incarnation;
    }

    fn id(&self, sequence: u64, cx: &Context) -> TxnId {
        self.ids(cx)(sequence)
    }

    /// The id of each sequence number.
    #[inline]
    fn ids(&self, cx: &Context) -> impl Fn(u64) -> TxnId + use<> {
        let (delegate, incarnation) = (cx.me, self.incarnation.unwrap_or(0));
        let (origin, tag, renamed_from) =
            (self.origin, OriginTag::from(cx.settings.id_salt), self.renamed_from);
        move |sequence| {
            let is_renamed = renamed_from.is_some_and(|first| sequence >= first);
            TxnId { delegate, origin: if is_renamed { tag } else { origin }, incarnation, sequence }
        }
    }

    pub fn submit(&mut self, ticket: Ticket, request: Prepared, directory: &mut Directory, cx: &mut Context) {
        self.log_stalls.on_request(&request, cx);
        let is_resent = request.age_us.is_some_and(|age_us| self.resends.is_resent(age_us, cx));
        let mut job = Job { is_resent, ..Job::new(Requester::Client(ticket), request, cx) };
        let is_malformed = job.parts.iter().any(|(_, part)| part.is_malformed());
        if is_malformed || !self.quotas.admits(job.footprint, &cx.settings.limits) {
            self.lines.end(&mut job);
            let refusal = if is_malformed { Refusal::Malformed } else { Refusal::Overloaded };
            return cx.emit(Effect::Reply(ticket, Err(refusal)));
        }
        if job.turn.is_some() && !job.needs_turn() {
            job.begin_turn();
        }
        let Some((_, first)) = job.parts.first() else {
            job.turn.into_iter().for_each(|turn| self.give_turn_back(*turn, cx));
            return cx.emit(Effect::Reply(ticket, Ok(Answer::Committed(Vec::new()))));
        };
        if let Some(walk) = first.walk().cloned() {
            job.begin_walk(ticket, walk, cx);
        }
        self.quotas.enter(job.footprint);
        self.hot_keys.on_submitted(&job, cx);
        self.dispatch(job, directory, cx);
    }

    #[inline]
    fn attempt(
        &mut self,
        mut job: Job,
        hot_keys: Vec<KeyClass>,
        directory: &mut Directory,
        cx: &mut Context,
    ) {
        let id = self.id(self.next_sequence, cx);
        self.next_sequence += 1;
        let is_optimistic =
            job.may_be_optimistic(cx) && hot_keys.is_empty() && !self.busy_keys.are_read_by(&job, cx);
        job.optimistic = is_optimistic.then(|| self.watermarks.for_attempt(&job));
        cx.trace(|| job.sent_as(id));
        if cx.tracer.samples(id) && matches!(job.requester, Requester::Client(_)) {
            cx.tracer.begin(
                id,
                job.shards().collect(),
                !job.is_logged(),
                cx.now_us - job.arrived_us,
                cx.monotonic_us,
            );
        }
        self.windows.on_sent(&mut job, cx);
        if job.shards().any(|shard| shard == cx.me.shard) {
            cx.note_bulk(job.footprint.bulk_bytes());
        }
        self.hot_keys.on_sent(&job, &hot_keys);
        self.queues.on_sent(job.windows(&hot_keys), cx);
        job.outdated_at = None;
        if hot_keys.is_empty() && self.direct.takes(&job, cx) {
            self.direct.push(id.sequence, job);
        } else {
            self.send_attempt(id, job, hot_keys, directory, cx);
        }
    }

    fn send_attempt(
        &mut self,
        id: TxnId,
        job: Job,
        hot_keys: Vec<KeyClass>,
        directory: &mut Directory,
        cx: &mut Context,
    ) {
        let mut attempt = Attempt::new(job, hot_keys, cx.now_us, directory, cx);
        attempt.send(id, None, directory, cx);
        attempt.job.report_turn(directory, cx);
        self.keep_attempt(id.sequence, attempt);
    }

    fn keep_attempt(&mut self, sequence: u64, attempt: Box<Attempt>) {
        self.oldest_us = self.oldest_us.min(attempt.job.arrived_us);
        self.sent.insert(sequence, attempt);
    }

    /// The requests that have an attempt in flight, each with its sequence number.
    fn in_flight(&self) -> impl Iterator<Item = (u64, &Job)> {
        self.sent.iter().map(|(&sequence, attempt)| (sequence, &attempt.job)).chain(self.direct.jobs())
    }

    pub fn on_leader_found(&mut self, shard: ShardId, directory: &mut Directory, cx: &mut Context) {
        let id_of = self.ids(cx);
        cx.count_steps(self.sent.len());
        for (&sequence, attempt) in &mut self.sent {
            attempt.send(id_of(sequence), Some(shard), directory, cx);
        }
        self.dispatch_held(directory, cx);
    }

    pub fn on_leader_verified(&mut self) {
        self.resumed |= !self.held.is_empty();
    }

    /// Whether anything is waiting that [`Delegate::sweep`] should look at.
    pub fn needs_sweeping(&self) -> bool {
        self.requests() > 0
    }

    /// Strands, repeats or gives up the attempts whose time has come.
    fn sweep_attempts(&mut self, directory: &mut Directory, cx: &mut Context) {
        let id_of = self.ids(cx);
        cx.count_steps(self.sent.len());
        // While all shards answer, no timer of a young one is due.
        let young_us = cx.timing.retry_us.min(cx.timing.failover_us());
        if cx.now_us < self.oldest_us + young_us && directory.is_calm(u64::MAX, cx) {
            return;
        }
        self.oldest_us = cx.now_us;
        let mut given_up = Vec::new();
        let mut due = Vec::new();
        for (&sequence, attempt) in &mut self.sent {
            self.oldest_us = self.oldest_us.min(attempt.job.arrived_us);
            let id = id_of(sequence);
            let is_old = !attempt.stranded && cx.now_us - attempt.sent_us > cx.timing.patience_us;
            if is_old && attempt.job.shards().any(|shard| directory.suspected_us(shard, cx).is_some()) {
                attempt.stranded = true;
                self.windows.on_ended(&attempt.job, None, cx);
            }
            if attempt.stranded {
                attempt.job.shards().for_each(|shard| directory.need(shard, cx));
            }
            let leaders = || attempt.job.shards().map(|shard| directory.leader(shard));
            let has_failed = |shard| attempt.job.gives_up_on(shard, directory, cx);
            let is_hopeless = cx.is_past(attempt.job.arrived_us + cx.timing.refuse_us, attempt.job.shards())
                || attempt.stranded && attempt.job.shards().any(has_failed);
            if !attempt.job.writes && leaders().any(|leader| cx.is_reply_arriving(leader, id)) {
                // However long that takes, another attempt would take as long.
            } else if attempt.job.is_harmless() && is_hopeless {
                given_up.push(id);
            } else if let Some(urgency) = attempt.resend.urgency(cx.now_us)
                // A reply that is queued behind a large message is not lost.
                && !(attempt.is_decided && leaders().any(|leader| cx.is_arriving(leader)))
                // Otherwise it is sent when a leader is found.
                && attempt.job.shards().any(|shard| directory.suspected_us(shard, cx).is_none())
            {
                due.push((urgency, id));
            }
        }
        for id in most_urgent(directory.pace_repeats(due, cx), RESENDS_PER_SWEEP) {
            let attempt = self.sent.get_mut(&id.sequence).expect("it was just seen");
            attempt.resend.fire(cx.now_us);
            if attempt.is_decided {
                given_up.push(id);
            } else {
                cx.mark(Mark::Resent);
                attempt.send(id, None, directory, cx);
            }
        }
        for id in given_up {
            let job = self.finish(id, None, cx);
            self.held.extend(job);
        }
    }

    /// If this node leads, and some blocks wait to be committed, the log is `stuck_at` the one before those.
    pub fn sweep(&mut self, stuck_at: Option<Index>, directory: &mut Directory, cx: &mut Context) {
        if self.log_stalls.look(stuck_at, cx) {
            self.windows.write_off(cx);
        }
        self.sweep_direct(directory, cx);
        self.sweep_attempts(directory, cx);
        self.hot_keys.sweep(|id| self.queues.has_any_for(id), cx);
        self.windows.review(|shard| self.queues.len_of(&Wait::Shard(shard)) > 0, directory, cx);
        self.sweep_queues(directory, cx);
        self.sweep_lines(directory, cx);
        self.dispatch_held(directory, cx);
        if cx.now_us >= self.release_us || self.unreleased >= cx.settings.limits.forget_batch {
            (self.release_us, self.unreleased) = (cx.now_us + cx.timing.forget_us, 0);
            self.has_large_unreleased = false;
            self.busy_keys.sweep(cx);
            self.end_unanswerable(cx);
            self.release(directory, cx);
            self.renew_snapshots(directory, cx);
        }
    }
}
