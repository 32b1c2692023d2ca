//! Where a request waits at its delegate, why, and for how long.
//!
//! A request has one age, counted from its arrival at the node, and one deadline. [`Delegate::next_step`] lists all
//! that it can wait for. However often it is tried, it is refused at that deadline. It is refused sooner only if it
//! needs something that has been down for longer than a failover takes, or if there is no room to keep it.
//!
//! A window's queue is served oldest first. Windows do not share a hot key fairly among delegates, so a request that
//! has waited long becomes **urgent** and bypasses its keys' windows. That serves a fixed set of clients in nearly the
//! order of arrival, across all nodes. But if requests keep arriving much faster than they are served, that order would
//! answer every client just as it gives up. Then the newest go first (adaptive LIFO), and none becomes urgent.

use std::collections::VecDeque;
use std::sync::Arc;

use skein_data::{Answer, Key, Map, ShardId, Sharing};

use super::hot_keys::{Class, KeyClass};
use super::{Delegate, Job};
use crate::context::Context;
use crate::routing::Directory;
use crate::time::RecentCount;
use crate::{Mark, Refusal};

/// A request becomes urgent when this much of the usual time to its deadline has passed.
const URGENT_PERCENT: u64 = 40;

/// The most for one key in a sweep. A burst that became urgent all at once would only be refused by the leader.
const URGENT_PER_SWEEP: usize = 4;

/// With queues at more keys than this, each is too short to show an overload, and bypassing them all would feed it.
const MAX_URGENT_KEYS: usize = 4;

/// How long a refusal may be delayed, and the deadline of an impatient client's request. It is short enough for a
/// client's timeout and its pool of connections, and several times its pause before a retry.
pub(super) const HOLD_US: u64 = 150_000;

/// The token bucket for immediate refusals gains one token in this time, and holds this many.
const REFUSAL_INTERVAL_US: u64 = 20_000;
const REFUSAL_BURST: u64 = 16;

/// So many units of a pipeline can take a round each.
const MAX_UNITS_SENT_APART: usize = 8;

/// What a request waits for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Wait {
    /// This replica to recover.
    Recovery,
    /// This shard, which has stopped answering, to have a leader again.
    Failover(ShardId),
    /// The end of its pause after a refused attempt, word from a silent shard, or spare capacity after a failover.
    Backoff,
    /// Its script's [turn](super::turns).
    Turn,
    /// Fewer bytes of bulky requests to be in flight.
    Bytes,
    /// Room in a [hot key's window](super::hot_keys).
    Key(KeyClass),
    /// Room in a [shard's window](super::shard_windows).
    Shard(ShardId),
    /// Spare room there, since a failover has held it, or it is a [resend](super::resends).
    Spare(ShardId),
    /// Free space on this shard's disks.
    Disk(ShardId),
    /// The end of [`HOLD_US`], instead of an immediate refusal.
    Refusal,
}

impl Wait {
    /// What a request is told that has waited for this in vain.
    fn refusal(&self) -> Refusal {
        match *self {
            Self::Recovery => Refusal::Recovering,
            Self::Failover(shard) => Refusal::Unreachable(shard),
            Self::Backoff | Self::Turn | Self::Key(_) | Self::Spare(_) => Refusal::Blocked,
            Self::Bytes | Self::Shard(_) | Self::Refusal => Refusal::Overloaded,
            Self::Disk(shard) => Refusal::DiskFull(shard),
        }
    }
}

impl Job {
    /// Whether its session should send its units singly, rather than wait at a hot key. A shared round holds that for a message delay, and a single command does not.
    fn is_better_sent_apart(&self) -> bool {
        let units = || self.parts.iter().filter_map(|(_, part)| part.sharing()).flat_map(Sharing::starts);
        self.parts[0].1.is_loose() && !self.is_script && units().nth(MAX_UNITS_SENT_APART).is_none()
    }

    /// Whether a pipeline's units share it, and it is outdated again and again if they read hashes whose fields keep ending.
    fn has_counted_fields_in_vain(&self) -> bool {
        let mut steps = self.parts.iter().flat_map(|(_, part)| &part.steps);
        self.outdated_at.is_some()
            && self.unit_starts.is_some()
            && !self.is_script
            && steps.any(|step| step.op.on_fields() == Some(None))
    }

    pub(super) fn is_urgent(&self) -> bool {
        self.parts[0].1.is_urgent
    }

    fn is_overdue(&self, cx: &Context) -> bool {
        cx.is_past(self.deadline_us, self.shards())
    }

    /// Whether it should wait no longer for a failover of `shard`. A leader's last message may have crossed the request. It is then
    /// suspected only after the resend, although it has been silent all along.
    pub(super) fn gives_up_on(&self, shard: ShardId, directory: &Directory, cx: &Context) -> bool {
        // The time is promised, so distance does not lengthen it. But a probe must have had time to come back.
        let failover_us = cx.settings.timing.failover_us();
        let is_silent = |suspected_us| {
            suspected_us + cx.timing.retry_us > failover_us && cx.is_longer_than_round_trip(suspected_us)
        };
        directory.has_failed(shard, cx)
            || (cx.now_us - self.arrived_us > failover_us + 2 * cx.settings.timing.retry_us
                && directory.suspected_us(shard, cx).is_some_and(is_silent))
    }
}

impl Delegate {
    /// Sends, keeps or refuses a request of which no attempt is in flight.
    pub(super) fn dispatch(&mut self, mut job: Job, directory: &mut Directory, cx: &mut Context) {
        let fits = job.fit_full_shards(directory, cx).map_err(Wait::Disk);
        match fits.and_then(|()| self.next_step(&job, directory, cx)) {
            Ok(_) | Err(Wait::Backoff) if job.outdated_at.is_some() && job.is_overdue(cx) => {
                self.reply(job, Err(Refusal::Outdated), cx)
            }
            Ok(_) if job.is_overdue(cx) || job.have_guards_lapsed(cx) => {
                self.reply(job, Err(Refusal::Blocked), cx)
            }
            Ok(_) if job.left_us(cx) == Some(0) => {
                // What has used up its time says more than that it is late.
                let refusal = if job.quickest_us < u32::MAX { Refusal::Outdated } else { Refusal::Late };
                self.reply(job, Err(refusal), cx)
            }
            Ok(_) if job.has_counted_fields_in_vain() => {
                self.reply(job, Ok(Answer::Stale(Box::default())), cx)
            }
            Ok(hot_keys) => self.attempt(job, hot_keys, directory, cx),
            Err(Wait::Key(_)) if job.is_better_sent_apart() => {
                self.reply(job, Ok(Answer::Stale(Box::default())), cx)
            }
            Err(wait) if job.is_overdue(cx) || self.should_fail_fast(&job, &wait, directory, cx) => {
                match wait {
                    Wait::Failover(shard) | Wait::Shard(shard) => self.resends.on_refused(shard, cx),
                    Wait::Key(_) => job.shards().for_each(|shard| self.resends.on_refused(shard, cx)),
                    _ => {}
                }
                self.refuse(job, wait.refusal(), cx)
            }
            Err(wait @ (Wait::Key(_) | Wait::Shard(_) | Wait::Spare(_))) => self.queues.push(wait, job, cx),
            Err(Wait::Turn) if job.left_us(cx) == Some(0) => self.reply(job, Err(Refusal::Late), cx),
            Err(Wait::Turn) => self.join_line(job, directory, cx),
            Err(Wait::Failover(_)) => self.held.push(Job { was_held: true, ..job }),
            Err(_) => self.held.push(job),
        }
    }

    /// A refused client retries within milliseconds, so quick refusals multiply the traffic during an outage. Only a few
    /// are sent at once. Other requests are tried again when they are [`HOLD_US`] old, unless more commands wait for them.
    fn refuse(&mut self, job: Job, refusal: Refusal, cx: &mut Context) {
        if job.is_last && cx.now_us < job.deadline_us.min(job.arrived_us + HOLD_US) {
            if self.refusals_refilled_us >= cx.now_us + REFUSAL_BURST * REFUSAL_INTERVAL_US {
                cx.mark(Mark::RefusalDelayed);
                return self.queues.push(Wait::Refusal, job, cx);
            }
            self.refusals_refilled_us = self.refusals_refilled_us.max(cx.now_us) + REFUSAL_INTERVAL_US;
        }
        self.reply(job, Err(refusal), cx);
    }

    /// The hot keys in whose windows the request would count if it were sent now, or else what it must wait for.
    fn next_step(
        &self,
        job: &Job,
        directory: &mut Directory,
        cx: &mut Context,
    ) -> Result<Vec<KeyClass>, Wait> {
        if self.incarnation.is_none() {
            return Err(Wait::Recovery);
        }
        let suspected = job.shards().filter_map(|shard| Some((directory.suspected_us(shard, cx)?, shard)));
        if let Some((_, shard)) = suspected.max() {
            job.shards().for_each(|shard| directory.need(shard, cx));
            return Err(Wait::Failover(shard));
        }
        // A retry that went to a silent shard could not be refused until a leader gave it up.
        let is_silent = |shard| directory.silent_us(shard, cx) > cx.timing.patience_us;
        let must_pause = cx.now_us < job.not_before_us || (job.refusals > 0 && job.shards().any(is_silent));
        if must_pause || !job.may_be_sent(directory, cx) {
            return Err(Wait::Backoff);
        }
        if job.needs_turn() {
            return Err(Wait::Turn);
        }
        // What a failover has held is late anyway. Sent all at once, it would make everybody else late too.
        let is_deferrable = job.was_held && cx.now_us - job.arrived_us < cx.timing.failover_us();
        let yields = |shard| is_deferrable || (job.is_resent && self.resends.must_yield(shard, cx));
        if let Some(shard) = job.shards().find(|&shard| yields(shard) && !self.windows.has_spare_room(shard))
        {
            return Err(Wait::Spare(shard));
        }
        let least_window = cx.settings.limits.least_window;
        // A shard's window may be full of requests that wait for other shards. So that it can open again, a few that need
        // no other shard always go.
        let full = job.shards().find(|&shard| !self.windows.has_room(shard, cx));
        let is_one_of_few =
            || job.parts.len() == 1 && self.quotas.requests_like(job.footprint) <= least_window;
        let full = full.filter(|_| !is_one_of_few());
        // Before its keys are looked at, for it may have thousands, and comes by here at every sweep.
        if full.is_none() && !job.shards().all(|shard| self.windows.has_room_for_bytes(shard, job.footprint))
        {
            return Err(Wait::Bytes);
        }
        let hot_keys = self.hot_keys.admit(job, |id| self.queues.has_any_for(id), cx).map_err(Wait::Key)?;
        full.map_or(Ok(hot_keys), |shard| Err(Wait::Shard(shard)))
    }

    /// Whether a request should be refused at once, and not wait for its deadline.
    fn should_fail_fast(&self, job: &Job, wait: &Wait, directory: &Directory, cx: &Context) -> bool {
        let most = cx.settings.limits.held;
        match wait {
            Wait::Recovery => cx.now_us > cx.timing.refuse_us,
            Wait::Failover(shard) => job.gives_up_on(*shard, directory, cx),
            Wait::Backoff | Wait::Turn | Wait::Spare(_) | Wait::Refusal => false,
            Wait::Disk(_) => true,
            Wait::Bytes => self.held.len() >= most,
            Wait::Shard(shard) => self.windows.is_narrowest(*shard, cx) && self.queues.len_of(wait) >= most,
            Wait::Key(key_class) => self.hot_keys.is_lost(key_class, job, cx),
        }
    }

    /// Sends what has become ready since the last call.
    pub fn advance(&mut self, directory: &mut Directory, cx: &mut Context) {
        self.drop_snapshots(directory, cx);
        self.lines.tell_leaders(directory, cx);
        if self.resumed {
            self.dispatch_held(directory, cx);
        }
        while let Some(wait) = self.queues.opened.pop() {
            while self.has_room_at(&wait, cx)
                && let Some(job) = self.queues.pop(&wait, cx)
            {
                self.dispatch(job, directory, cx);
            }
        }
    }

    fn has_room_at(&self, wait: &Wait, cx: &Context) -> bool {
        match wait {
            Wait::Key(key_class) => self.hot_keys.has_room(key_class, cx),
            Wait::Shard(shard) => self.windows.has_room(*shard, cx),
            Wait::Spare(shard) => self.windows.has_spare_room(*shard),
            _ => false,
        }
    }

    pub(super) fn dispatch_held(&mut self, directory: &mut Directory, cx: &mut Context) {
        self.resumed = false;
        cx.count_steps(self.held.len());
        std::mem::take(&mut self.held).into_iter().for_each(|job| self.dispatch(job, directory, cx));
    }

    /// Takes out of the queues the requests that are overdue or urgent, and all that wait for something that has failed.
    pub(super) fn sweep_queues(&mut self, directory: &Directory, cx: &mut Context) {
        let Queues { by_wait, len, opened } = &mut self.queues;
        let at_keys = || by_wait.iter().filter(|(wait, _)| matches!(wait, Wait::Key(_)));
        let is_calm = at_keys().count() <= MAX_URGENT_KEYS && !at_keys().any(|(_, it)| it.is_overloaded(cx));
        by_wait.retain(|wait, queue| {
            let (has_failed, promotes) = match wait {
                Wait::Key(id) => (
                    queue.jobs.front().is_some_and(|oldest| self.hot_keys.is_lost(id, oldest, cx)),
                    is_calm && id.1 != Class::AllScripts,
                ),
                Wait::Shard(shard) | Wait::Spare(shard) => {
                    (directory.suspected_us(*shard, cx).is_some(), false)
                }
                _ => (false, false),
            };
            let urgent_us = if promotes { cx.timing.refuse_us * URGENT_PERCENT / 100 } else { u64::MAX };
            let allowed_us = queue.allowed_us();
            let due_us = match wait {
                Wait::Refusal => HOLD_US,
                Wait::Spare(_) => allowed_us.min(cx.timing.failover_us()),
                _ => allowed_us,
            };
            let due = queue.older_than(due_us, cx);
            let urgent = queue.older_than(urgent_us, cx).min(URGENT_PER_SWEEP);
            let count = if has_failed { queue.jobs.len() } else { due.max(urgent) };
            cx.count_steps(1 + count);
            let mut staying = Vec::new();
            for (at, mut job) in queue.jobs.drain(..count).enumerate() {
                // Once clients are seen to hang up, those who came before that was known have probably gone too.
                if job.footprint.is_sparse {
                    job.deadline_us = job.deadline_us.min(job.arrived_us + allowed_us);
                }
                if at < urgent {
                    job.parts.iter_mut().for_each(|(_, part)| Arc::make_mut(part).is_urgent = true);
                }
                let is_over = match *wait {
                    Wait::Spare(shard) => !(job.is_resent && self.resends.must_yield(shard, cx)),
                    _ => *wait == Wait::Refusal,
                };
                let leaves = has_failed || at < urgent || is_over || job.is_overdue(cx);
                if leaves { self.held.push(job) } else { staying.push(job) }
            }
            *len -= count - staying.len();
            staying.into_iter().rev().for_each(|job| queue.jobs.push_front(job));
            // Time alone may have opened its window.
            opened.push(wait.clone());
            !queue.jobs.is_empty() || cx.now_us - queue.joined_us < cx.timing.retry_us
        });
    }
}

/// The requests that wait for windows, or for their refusals.
#[derive(Clone, Debug, Default)]
pub(super) struct Queues {
    by_wait: Map<Wait, Queue>,
    pub len: usize,
    /// The windows that may have room for one of them.
    opened: Vec<Wait>,
}

#[derive(Clone, Debug, Default)]
struct Queue {
    /// The oldest first.
    jobs: VecDeque<Job>,
    formed_us: u64,
    /// When a request last came. A queue outlives its requests a little, because those that need two windows go back and forth.
    joined_us: u64,
    /// Over the usual time to a deadline.
    served: RecentCount,
}

impl Queues {
    pub fn has_any_for(&self, key_class: &KeyClass) -> bool {
        self.len_of(&Wait::Key(key_class.clone())) > 0
    }

    pub fn len_of(&self, wait: &Wait) -> usize {
        self.by_wait.get(wait).map_or(0, |queue| queue.jobs.len())
    }

    /// Takes out the scripts without a turn that use `key`, and wait for the window of any congested key.
    pub fn take_scripts(&mut self, key: &Key) -> Vec<Job> {
        let uses =
            |job: &Job| job.parts.iter().flat_map(|(_, part)| &part.steps).any(|step| step.key == *key);
        let mut taken = Vec::new();
        for (_, queue) in self
            .by_wait
            .iter_mut()
            .filter(|(wait, _)| matches!(wait, Wait::Key((_, Class::Script | Class::AllScripts))))
        {
            let (users, others): (VecDeque<_>, _) =
                queue.jobs.drain(..).partition(|job| job.turn.is_none() && uses(job));
            taken.extend(users);
            queue.jobs = others;
        }
        self.len -= taken.len();
        taken
    }

    /// An attempt has entered these windows.
    pub fn on_sent(&mut self, waits: impl Iterator<Item = Wait>, cx: &Context) {
        if !self.by_wait.is_empty() {
            for wait in waits {
                self.by_wait.entry(wait).and_modify(|it| it.served.add(cx.now_us, cx.timing.refuse_us));
            }
        }
    }

    /// An attempt has left these windows.
    pub fn wake(&mut self, waits: impl Iterator<Item = Wait>) {
        if self.len > 0 {
            self.opened.extend(waits.filter(|wait| self.by_wait.contains_key(wait)));
        }
    }

    fn push(&mut self, wait: Wait, job: Job, cx: &Context) {
        let new = || Queue { formed_us: cx.now_us, ..Queue::default() };
        let Queue { jobs, joined_us, .. } = self.by_wait.entry(wait).or_insert_with(new);
        *joined_us = cx.now_us;
        jobs.insert(jobs.partition_point(|other| other.arrived_us <= job.arrived_us), job);
        self.len += 1;
    }

    fn pop(&mut self, wait: &Wait, cx: &Context) -> Option<Job> {
        let queue = self.by_wait.get_mut(wait).filter(|queue| !queue.jobs.is_empty())?;
        self.len -= 1;
        if queue.is_overloaded(cx) { queue.jobs.pop_back() } else { queue.jobs.pop_front() }
    }
}

impl Queue {
    /// The newest request's time from arrival to deadline.
    fn allowed_us(&self) -> u64 {
        self.jobs.back().map_or(0, |newest| newest.deadline_us - newest.arrived_us)
    }

    fn older_than(&self, age_us: u64, cx: &Context) -> usize {
        self.jobs.partition_point(|job| cx.now_us - job.arrived_us > age_us)
    }

    /// Whether the requests that came in the last half of a deadline, and still wait, are over 1.5 times as many as
    /// were served in that time. A fixed set of clients sends only one for each answer, however long its queue is.
    fn is_overloaded(&self, cx: &Context) -> bool {
        let period_us = self.allowed_us() / 2;
        let recent = (self.jobs.len() - self.older_than(period_us, cx)) as u64;
        let served = 1 + self.served.get(cx.now_us, cx.timing.refuse_us);
        2 * recent * cx.timing.refuse_us.min(cx.now_us - self.formed_us) > 3 * served * period_us
    }
}
