//! The replica that a client is connected to: it sends each part of a transaction to its shard, and
//! waits for the outcome.
//!
//! It never guesses. A transaction that has been sent is refused only when a shard has refused it, or when one
//! of its parts provably never left this node. Until then the delegate asks again, for as long as it takes.
//! What it can do for a client whose shard is down is not to send at all: it **holds** the request for as long
//! as a failover takes, and then refuses it. Requests also wait here for the windows of their shards ([`windows`]) and of
//! their [`hot_keys`], because here they hold nothing.

mod endings;
mod hot_keys;
mod queue;
mod refusals;
mod room;
mod sequels;
mod windows;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skein_data::planted::{Bug, planted};
use skein_data::{Answer, Map, Part, ShardId, Verdict, Walked};
use smallvec::{SmallVec, smallvec};

use self::hot_keys::{Admission, HotKeys, Use};
use self::refusals::Refusals;
use self::room::{Load, Room};
use self::sequels::{Asker, Walker};
use self::windows::Windows;
use crate::context::{Context, SLOW_LINK_BYTES_PER_US};
use crate::multicast::Directory;
use crate::time::{Backoff, most_urgent};
use crate::{
    Effect, Hindrance, Horizon, Mark, OriginTag, Pending, Prepared, Refusal, Request, Share, Ticket, TxnId,
};

/// An incarnation's first sequence number is the time in microseconds, rounded down to this. No restart is as quick.
const SEQUENCE_STEP_US: u64 = 100_000;

/// Messages are seldom lost. When many answers are late their leader is slow, and asking again would only add to its work.
const RESENDS_PER_SWEEP: usize = 2;

#[derive(Clone, Debug, Default)]
pub(crate) struct Delegate {
    /// `None` while the replica is recovering.
    incarnation: Option<u32>,
    next_sequence: u64,
    /// The attempts under way, by sequence number.
    sent: Map<u64, Attempt>,
    windows: Windows,
    hot_keys: HotKeys,
    /// Requests that wait for a shard, or for their next attempt.
    held: Vec<Job>,
    /// One of those can go at once.
    resumed: bool,
    reaping: bool,
    room: Room,
    refusals: Refusals,
    /// The shards that remember transactions which this delegate is done with.
    to_release: BTreeSet<ShardId>,
    unreleased: u64,
    release_us: u64,
}

/// A request.
#[derive(Clone, Debug)]
struct Job {
    asker: Asker,
    parts: SmallVec<[(ShardId, Arc<Share>); 2]>,
    writes: bool,
    load: Load,
    /// Its client waits for nothing else.
    is_last: bool,
    is_impatient: bool,
    came_us: u64,
    /// It is not sent before then.
    not_before_us: u64,
    /// When it first had to wait for a window.
    parked_us: Option<u64>,
    refusals: u32,
}

#[derive(Clone, Debug)]
struct Attempt {
    job: Job,
    /// For each part, how many copies may have reached its shard.
    copies: SmallVec<[u32; 2]>,
    /// For each part, the origin that its shard was known to have when the attempt began.
    origins: SmallVec<[Option<OriginTag>; 2]>,
    sent_us: u64,
    resend: Backoff,
    /// It waits for a shard that has failed, and so no longer counts in any window.
    stranded: bool,
    /// The hot keys in whose windows it counts.
    hot_keys: Vec<Use>,
    /// A leader has complained of one of its keys.
    contended: bool,
    /// For a read of several shards, the verdict of each part whose shard has replied. Empty until any has.
    replies: Vec<Option<Verdict>>,
    /// Such a read is known to have been decided, so a reply that is long missing was lost.
    is_decided: bool,
}

impl Job {
    #[inline]
    fn new(
        asker: Asker,
        Prepared { shares: parts, writes, bytes, is_sparse, is_last, is_impatient, .. }: Prepared,
        cx: &Context,
    ) -> Self {
        let load = Load::new(parts.iter().map(|(shard, _)| *shard), bytes, is_sparse);
        Self {
            asker,
            parts,
            writes,
            load,
            is_last,
            is_impatient,
            came_us: cx.now_us,
            not_before_us: 0,
            parked_us: None,
            refusals: 0,
        }
    }

    /// A read of one shard needs no place in the log. A read of several is a transaction like any other.
    fn is_read(&self) -> bool {
        !self.writes && self.parts.len() == 1
    }

    fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.parts.iter().map(|(shard, _)| *shard)
    }

    /// Whether it is harmless, or all its shards are known to have leaders. Those that are not are all asked at once.
    fn may_be_sent(&self, directory: &mut Directory, cx: &mut Context) -> bool {
        self.is_harmless() || self.shards().filter(|&shard| !directory.verify(shard, cx)).count() == 0
    }

    /// Whether one of its shards has been silent for so long that the others would abandon it.
    fn needs_silent_shard(&self, directory: &Directory, cx: &Context) -> bool {
        self.shards().any(|shard| directory.silent_us(shard, cx) > cx.timing.patience_us)
    }

    /// Fails with a full shard that would turn it away. But if its token is there it may have been answered before, and
    /// it becomes a read of that token.
    fn fit_full_shards(&mut self, directory: &Directory, cx: &Context) -> Result<(), ShardId> {
        let full = || self.parts.iter().filter(|(shard, _)| directory.is_full(*shard, cx));
        let refusing = full().find(|(_, part)| !self.is_read() && !part.is_allowed_when_full());
        let Some(&(refusing, _)) = refusing else { return Ok(()) };
        let (shard, part) = full().find(|(_, part)| part.token.is_some()).ok_or(refusing)?;
        let lookup = (*shard, Arc::new(Part { token: part.token.clone(), ..Part::default() }.into()));
        (self.parts, self.writes) = (smallvec![lookup], false);
        Ok(())
    }

    /// The shard that has been in doubt for longest, and for how long.
    fn doubted(&self, directory: &Directory, cx: &Context) -> Option<(u64, ShardId)> {
        self.shards().filter_map(|shard| Some((directory.doubted_us(shard, cx)?, shard))).max()
    }
}

impl Attempt {
    /// Sends the parts of the shards that `wanted` picks.
    fn send(
        &mut self,
        id: TxnId,
        wanted: impl Fn(ShardId) -> bool,
        directory: &mut Directory,
        cx: &mut Context,
    ) {
        for (((shard, part), copies), origin) in
            self.job.parts.iter().zip(&mut self.copies).zip(&self.origins)
        {
            if wanted(*shard) && directory.doubted_us(*shard, cx).is_none() {
                let request = match self.job.is_read() {
                    true => Request::Read(id, part.clone()),
                    false => {
                        // Only one copy may go to whichever history gets it. The others can only ask how that has fared.
                        let origin = origin.or((*copies > 0).then(OriginTag::default));
                        Request::Part {
                            id,
                            destinations: self.job.shards().collect(),
                            part: part.clone(),
                            origin,
                        }
                    }
                };
                directory.ask(*shard, request, cx);
                *copies += 1;
            }
        }
    }
}

impl Delegate {
    pub fn requests(&self) -> usize {
        self.sent.len()
            + self.held.len()
            + self.hot_keys.waiting()
            + self.windows.waiting()
            + self.refusals.waiting()
    }

    /// The attempts under way for requests that came before `before_us`.
    pub fn pending(&self, before_us: u64, cx: &Context) -> impl Iterator<Item = Pending> {
        let old = self.sent.iter().filter(move |(_, attempt)| attempt.job.came_us < before_us);
        old.map(|(&sequence, Attempt { job, .. })| Pending {
            id: self.id(sequence, cx),
            since_us: job.came_us,
            shards: job.shards().collect(),
            part: job.parts[0].1.clone(),
            hindrance: Hindrance::Outcome,
        })
    }

    pub fn has_room(&self, cx: &Context) -> bool {
        !self.room.is_full(&cx.settings.limits)
    }

    pub fn is_saturated(&self, shard: ShardId) -> bool {
        self.windows.is_saturated(shard)
    }

    pub fn set_incarnation(&mut self, incarnation: Option<u32>, cx: &Context) {
        // Two sets of a shard's disks know nothing of each other, and may come to the same incarnation within seconds.
        // So the count starts from the wall clock, which runs faster than any delegate counts.
        if incarnation != self.incarnation {
            self.next_sequence = self.next_sequence.max(cx.wall_us / SEQUENCE_STEP_US * SEQUENCE_STEP_US);
        }
        self.incarnation = incarnation;
    }

    fn id(&self, sequence: u64, cx: &Context) -> TxnId {
        TxnId { delegate: cx.me, incarnation: self.incarnation.unwrap_or(0), sequence }
    }

    pub fn submit(
        &mut self,
        ticket: Ticket,
        transaction: Prepared,
        directory: &mut Directory,
        cx: &mut Context,
    ) {
        let mut job = Job::new(Asker::Client(ticket), transaction, cx);
        if !self.room.admits(job.load, &cx.settings.limits) {
            return cx.emit(Effect::Reply(ticket, Err(Refusal::Overloaded)));
        }
        match job.parts.first() {
            None => return cx.emit(Effect::Reply(ticket, Ok(Answer::Committed(Vec::new())))),
            Some((_, part)) => {
                if let Some(walk) = part.walk().cloned() {
                    job.asker = Asker::Walker(Box::new(Walker { ticket, walk, walked: Walked::default() }))
                }
            }
        }
        self.room.enter(job.load);
        self.dispatch(job, directory, cx);
    }

    /// Sends, holds or refuses a request of which no attempt is under way.
    fn dispatch(&mut self, mut job: Job, directory: &mut Directory, cx: &mut Context) {
        if let Err(shard) = job.fit_full_shards(directory, cx) {
            return self.reply(job, Err(Refusal::DiskFull(shard)), cx);
        }
        let refuse_us = cx.timing.refuse_us;
        let overdue = cx.now_us - job.came_us > refuse_us;
        match job.doubted(directory, cx) {
            _ if self.incarnation.is_none() && (overdue || cx.now_us > refuse_us) => {
                self.reply(job, Err(Refusal::Recovering), cx);
            }
            Some((doubted_us, shard)) if overdue || doubted_us > cx.timing.failover_us() => {
                self.reply(job, Err(Refusal::Unreachable(shard)), cx);
            }
            None if overdue => self.reply(job, Err(Refusal::Blocked), cx),
            None if self.incarnation.is_none() || cx.now_us < job.not_before_us => self.held.push(job),
            None if job.refusals > 0 && job.needs_silent_shard(directory, cx) => self.held.push(job),
            None if !job.may_be_sent(directory, cx) => self.held.push(job),
            // Before its keys are looked at, for it may have thousands, and comes by here at every sweep.
            None if self.waits_for_bulk(&job) && self.held.len() < cx.settings.limits.held => {
                self.held.push(job)
            }
            None => match self.hot_keys.admit(&job, cx) {
                Admission::Refuse => self.reply(job, Err(Refusal::Blocked), cx),
                Admission::Wait(usage) => self.hot_keys.park(&usage, job, cx),
                Admission::Send(uses) => self.send_or_queue(job, uses, directory, cx),
            },
            Some(_) => self.held.push(job),
        }
    }

    fn send_or_queue(&mut self, job: Job, hot_keys: Vec<Use>, directory: &mut Directory, cx: &mut Context) {
        let full = job.shards().find(|&shard| !self.windows.has_room(shard));
        // A shard's window may be full of requests that wait for other shards. So that it can open again, a few that need
        // no other shard always go.
        let full = full.filter(|_| !self.is_one_of_few(&job, cx) || planted(Bug::WindowShutsOutItsOwnShard));
        let refused = match full {
            Some(shard) => self.windows.park(shard, job, cx),
            None if job.load.bulk_bytes() == 0
                || job.shards().all(|shard| self.windows.has_room_for_bulk(shard)) =>
            {
                return self.attempt(job, hot_keys, directory, cx);
            }
            None if self.held.len() < cx.settings.limits.held => return self.held.push(job),
            None => Some(job),
        };
        refused.into_iter().for_each(|job| self.reply(job, Err(Refusal::Overloaded), cx));
    }

    /// Whether it is bulky, and its shards' windows have room for all but its bytes.
    fn waits_for_bulk(&self, job: &Job) -> bool {
        job.load.bulk_bytes() > 0
            && job.shards().all(|shard| self.windows.has_room(shard))
            && !job.shards().all(|shard| self.windows.has_room_for_bulk(shard))
    }

    fn is_one_of_few(&self, job: &Job, cx: &Context) -> bool {
        job.parts.len() == 1 && self.room.requests_like(job.load) <= cx.settings.limits.least_window
    }

    fn attempt(&mut self, job: Job, hot_keys: Vec<Use>, directory: &mut Directory, cx: &mut Context) {
        let id = self.id(self.next_sequence, cx);
        self.next_sequence += 1;
        cx.trace(|| job.sent_as(id));
        job.shards().for_each(|shard| self.windows.on_sent(shard, job.load, cx));
        if job.shards().any(|shard| shard == cx.me.shard) {
            cx.note_bulk(job.load.bulk_bytes());
        }
        let sending_us = job.load.bulk_bytes() as u64 / SLOW_LINK_BYTES_PER_US;
        let resend = Backoff::new(cx.now_us, 2 * cx.timing.retry_us + sending_us);
        let copies = job.parts.iter().map(|_| 0).collect();
        self.hot_keys.on_sent(&hot_keys);
        let mut attempt = Attempt {
            copies,
            origins: job.shards().map(|shard| directory.origin(shard, cx)).collect(),
            job,
            sent_us: cx.now_us,
            resend,
            stranded: false,
            hot_keys,
            contended: false,
            replies: Vec::new(),
            is_decided: false,
        };
        attempt.send(id, |_| true, directory, cx);
        self.sent.insert(id.sequence, attempt);
    }

    pub fn on_leader_found(&mut self, shard: ShardId, directory: &mut Directory, cx: &mut Context) {
        let first = self.id(0, cx);
        cx.count_steps(self.sent.len());
        for (&sequence, attempt) in &mut self.sent {
            attempt.send(TxnId { sequence, ..first }, |other| other == shard, directory, cx);
        }
        self.dispatch_held(directory, cx);
    }

    pub fn on_leader_verified(&mut self) {
        self.resumed |= !self.held.is_empty();
    }

    /// Sends what has become ready since the last call.
    pub fn advance(&mut self, directory: &mut Directory, cx: &mut Context) {
        if self.resumed {
            self.dispatch_held(directory, cx);
        }
        while let Some(job) = self.hot_keys.poll(cx).or_else(|| self.windows.poll(cx)) {
            self.dispatch(job, directory, cx);
        }
    }

    fn dispatch_held(&mut self, directory: &mut Directory, cx: &mut Context) {
        self.resumed = false;
        cx.count_steps(self.held.len());
        std::mem::take(&mut self.held).into_iter().for_each(|job| self.dispatch(job, directory, cx));
    }

    /// Whether anything is waiting that [`Delegate::sweep`] should look at.
    pub fn needs_sweeping(&self) -> bool {
        self.requests() > 0
    }

    pub fn sweep(&mut self, directory: &mut Directory, cx: &mut Context) {
        let first = self.id(0, cx);
        cx.count_steps(self.sent.len());
        let mut given_up = Vec::new();
        let mut due = Vec::new();
        for (&sequence, attempt) in &mut self.sent {
            let id = TxnId { sequence, ..first };
            let is_old = !attempt.stranded && cx.now_us - attempt.sent_us > cx.timing.patience_us;
            if is_old && attempt.job.doubted(directory, cx).is_some() {
                attempt.stranded = true;
                attempt
                    .job
                    .shards()
                    .for_each(|shard| self.windows.on_ended(shard, attempt.job.load, None, cx));
            }
            let harmless = attempt.job.is_harmless() || planted(Bug::DelegateGuessesRefusal);
            if harmless && cx.now_us - attempt.job.came_us > cx.timing.refuse_us {
                given_up.push(id);
            } else if let Some(urgency) = attempt.resend.urgency(cx.now_us)
                // Otherwise it is sent when a leader is found.
                && attempt.job.shards().any(|shard| directory.doubted_us(shard, cx).is_none())
            {
                due.push((urgency, id));
            }
        }
        let ration = if planted(Bug::ResendsAreNotRationed) { usize::MAX } else { RESENDS_PER_SWEEP };
        for id in most_urgent(due, ration) {
            let attempt = self.sent.get_mut(&id.sequence).expect("it was just seen");
            attempt.resend.fire(cx.now_us);
            if attempt.is_decided {
                given_up.push(id);
            } else {
                cx.mark(Mark::Resent);
                attempt.send(id, |_| true, directory, cx);
            }
        }
        for id in given_up {
            let job = self.finish(id, false, cx);
            self.held.extend(job);
        }
        while let Some((job, refusal)) = self.refusals.poll(cx) {
            self.answer(job, Err(refusal), cx);
        }
        self.held.extend(self.hot_keys.sweep(cx));
        self.windows.review(directory, cx);
        for job in self.windows.expire(directory, cx) {
            match job.doubted(directory, cx) {
                Some(_) => self.held.push(job),
                None => self.reply(job, Err(Refusal::Overloaded), cx),
            }
        }
        self.dispatch_held(directory, cx);
        let due = cx.now_us >= self.release_us || self.unreleased >= cx.settings.limits.forget_batch;
        if due && !planted(Bug::NeverReleases) {
            (self.release_us, self.unreleased) = (cx.now_us + cx.timing.forget_us, 0);
            self.release(directory, cx);
        }
    }

    pub fn on_ask_release(&mut self, shard: ShardId) {
        self.to_release.extend(self.incarnation.map(|_| shard));
    }

    /// Tells each shard what it may forget.
    fn release(&mut self, directory: &Directory, cx: &mut Context) {
        let next = self.id(self.next_sequence, cx);
        let reachable = self.to_release.extract_if(.., |&shard| directory.doubted_us(shard, cx).is_none());
        let mut awaited: BTreeMap<_, _> = reachable.map(|shard| (shard, Vec::new())).collect();
        for (&sequence, attempt) in self.sent.iter().filter(|(_, attempt)| !attempt.job.is_read()) {
            attempt
                .job
                .shards()
                .for_each(|shard| awaited.get_mut(&shard).into_iter().for_each(|s| s.push(sequence)));
        }
        for (shard, mut awaited) in awaited {
            awaited.sort_unstable();
            cx.send(directory.leader(shard), Request::Release(Horizon { next, awaited }));
        }
    }
}
