//! Where a request waits at its delegate, why, and for how long.
//!
//! A request has one age, counted from its arrival at the node, and one deadline. [`Delegate::next_step`] lists all that it
//! can wait for. Wherever it waits, and however often it is tried, it is refused at that deadline. It is refused sooner
//! only if it needs something that has been down for longer than a failover takes, or if there is no room to keep it.
//!
//! A window's queue is in the order of age, so a request that a leader sends back keeps its place. The oldest go first, and so
//! a fixed crowd is only slowed. But if the queue is far longer than can be served by the deadline, that order would answer
//! every client just as it gives up, and the newest go first.

use std::collections::VecDeque;

use skein_data::{Map, ShardId};

use super::hot_keys::KeyClass;
use super::refusals::HOLD_US;
use super::{Delegate, Job};
use crate::Refusal;
use crate::context::Context;
use crate::multicast::Directory;
use crate::time::RecentCount;

/// A queue is overloaded at this many times what it can serve by the deadline. Its rate varies as its window does, and a
/// fixed crowd that is served newest first starves its oldest.
const OVERLOAD_FACTOR: u64 = 2;

/// What a request waits for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Wait {
    /// This replica to recover.
    Recovery,
    /// This shard, which has stopped answering, to have a leader again.
    Failover(ShardId),
    /// Word that its shards have leaders, after a silence.
    Leaders,
    /// The end of its pause after a refused attempt, and word from all its shards.
    Backoff,
    /// Fewer bytes of bulky requests to be in flight.
    Bytes,
    /// Room in a [hot key's window](super::hot_keys).
    Key(KeyClass),
    /// Room in a [shard's window](super::shard_windows).
    Shard(ShardId),
}

impl Wait {
    /// What a request is told that has waited for this in vain.
    fn refusal(&self) -> Refusal {
        match *self {
            Self::Recovery => Refusal::Recovering,
            Self::Failover(shard) => Refusal::Unreachable(shard),
            Self::Leaders | Self::Backoff | Self::Key(_) => Refusal::Blocked,
            Self::Bytes | Self::Shard(_) => Refusal::Overloaded,
        }
    }
}

impl Delegate {
    /// Sends, keeps or refuses a request of which no attempt is in flight.
    pub(super) fn dispatch(&mut self, mut job: Job, directory: &mut Directory, cx: &mut Context) {
        if let Err(shard) = job.fit_full_shards(directory, cx) {
            return self.reply(job, Err(Refusal::DiskFull(shard)), cx);
        }
        match self.next_step(&job, directory, cx) {
            Ok(_) if job.is_overdue(cx) => self.reply(job, Err(Refusal::Blocked), cx),
            Ok(hot_keys) => self.attempt(job, hot_keys, directory, cx),
            Err(wait) if job.is_overdue(cx) || self.should_fail_fast(&wait, directory, cx) => {
                self.reply(job, Err(wait.refusal()), cx)
            }
            Err(wait @ (Wait::Key(_) | Wait::Shard(_))) => self.queues.push(wait, job, cx),
            Err(_) => self.held.push(job),
        }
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
        if let Some(shard) = job.suspected(directory, cx) {
            return Err(Wait::Failover(shard));
        }
        // A retry that went to a silent shard could not be refused until a leader gave it up.
        if cx.now_us < job.not_before_us || (job.refusals > 0 && job.needs_silent_shard(directory, cx)) {
            return Err(Wait::Backoff);
        }
        if !job.may_be_sent(directory, cx) {
            return Err(Wait::Leaders);
        }
        let least_window = cx.settings.limits.least_window;
        // A shard's window may be full of requests that wait for other shards. So that it can open again, a few that need
        // no other shard always go.
        let full = job.shards().find(|&shard| !self.windows.has_room(shard));
        let is_one_of_few =
            || job.parts.len() == 1 && self.quotas.requests_like(job.footprint) <= least_window;
        let full = full.filter(|_| !is_one_of_few());
        // Before its keys are looked at, for it may have thousands, and comes by here at every sweep.
        if full.is_none() && !job.shards().all(|shard| self.windows.has_room_for_bytes(shard, job.footprint))
        {
            return Err(Wait::Bytes);
        }
        let hot_keys = self.hot_keys.admit(job, &self.queues, cx).map_err(Wait::Key)?;
        full.map_or(Ok(hot_keys), |shard| Err(Wait::Shard(shard)))
    }

    /// Whether a request should be refused at once, and not wait for its deadline.
    fn should_fail_fast(&self, wait: &Wait, directory: &Directory, cx: &Context) -> bool {
        let most = cx.settings.limits.held;
        match wait {
            Wait::Recovery => cx.now_us > cx.timing.refuse_us,
            Wait::Failover(shard) => directory.suspected_us(*shard, cx) > Some(cx.timing.failover_us()),
            Wait::Leaders | Wait::Backoff => false,
            Wait::Bytes => self.held.len() >= most,
            Wait::Key(key_class) => self.hot_keys.is_lost(key_class, cx),
            Wait::Shard(shard) => self.windows.is_narrowest(*shard, cx) && self.queues.len_of(wait) >= most,
        }
    }

    /// Sends what has become ready since the last call.
    pub fn advance(&mut self, directory: &mut Directory, cx: &mut Context) {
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
            Wait::Shard(shard) => self.windows.has_room(*shard),
            _ => unreachable!("only windows have queues"),
        }
    }

    pub(super) fn dispatch_held(&mut self, directory: &mut Directory, cx: &mut Context) {
        self.resumed = false;
        cx.count_steps(self.held.len());
        std::mem::take(&mut self.held).into_iter().for_each(|job| self.dispatch(job, directory, cx));
    }

    /// Takes out of the queues the requests that are overdue, and all that wait for something that has failed.
    pub(super) fn sweep_queues(&mut self, directory: &Directory, cx: &mut Context) {
        let Queues { by_wait, len, opened } = &mut self.queues;
        cx.count_steps(*len);
        by_wait.retain(|wait, queue| {
            let has_failed = match wait {
                Wait::Key(key_class) => self.hot_keys.is_lost(key_class, cx),
                Wait::Shard(shard) => directory.suspected_us(*shard, cx).is_some(),
                _ => false,
            };
            // Once clients are seen to hang up, those who came before that was known have probably gone too.
            let allowed_us = queue.allowed_us();
            for job in queue.jobs.iter_mut().filter(|job| job.footprint.is_sparse) {
                job.deadline_us = job.deadline_us.min(job.arrived_us + allowed_us);
            }
            let must_leave = |job: &Job| has_failed || job.is_overdue(cx);
            if queue.jobs.iter().any(must_leave) {
                let leaving: VecDeque<_>;
                (leaving, queue.jobs) = std::mem::take(&mut queue.jobs).into_iter().partition(must_leave);
                *len -= leaving.len();
                self.held.extend(leaving);
            }
            // Time alone may have opened its window.
            opened.push(wait.clone());
            !queue.jobs.is_empty() || cx.now_us - queue.joined_us < cx.timing.retry_us
        });
    }
}

/// The requests that wait for windows.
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
    /// The length of a key's queue, or 0 if its clients are impatient.
    pub fn patient_len(&self, key_class: &KeyClass) -> usize {
        let queue = self.by_wait.get(&Wait::Key(key_class.clone()));
        queue.filter(|queue| queue.allowed_us() > HOLD_US).map_or(0, |queue| queue.jobs.len())
    }

    pub fn has_any_for(&self, key_class: &KeyClass) -> bool {
        self.len_of(&Wait::Key(key_class.clone())) > 0
    }

    pub fn len_of(&self, wait: &Wait) -> usize {
        self.by_wait.get(wait).map_or(0, |queue| queue.jobs.len())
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

    /// Whether, at the rate of late, the newest request would miss its deadline by far if it waited for all the others.
    fn is_overloaded(&self, cx: &Context) -> bool {
        let served_in_us = cx.timing.refuse_us.min(cx.now_us - self.formed_us);
        let served = 1 + self.served.get(cx.now_us, cx.timing.refuse_us);
        self.jobs.len() as u64 * served_in_us > OVERLOAD_FACTOR * served * self.allowed_us()
    }
}
