//! One node's whole protocol state, and the interface through which its host drives it.

mod changes;
mod channels;
mod input;
mod slots;
mod succession;
mod suspension;
mod turn;
mod walks;
mod warming;
mod wiring;
mod witnesses;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use skein_data::{Due, ShardId, ShardState, View};

pub use self::input::{Command, Input};
pub use self::turn::{Readings, TurnEnd, take_turn};
use crate::active_expiry::ActiveExpiry;
use crate::carrying::Carrying;
use crate::channels::{Counter, Listener, Registry, Reporter};
use crate::context::Context;
use crate::delegate::Delegate;
use crate::delivery::{ApplyQueue, LoggedEntries, Scheduler};
use crate::group::Group;
use crate::lanes::Lanes;
use crate::learner::Learner;
use crate::mover::Mover;
use crate::routing::{Directory, Gossip};
use crate::time::Stopwatch;
use crate::waiters::Waiters;
use crate::{Checkpoint, Effect, Index, Mark, NodeId, Now, Request, Role, Settings};
use crate::{Inspection, Origin, Pending, Replicas, Status, Stored, Stuck, TimeReading, Waiting};

/// One replica of one shard, which is also the delegate of its own clients.
///
/// Its host gives it any number of [`Input`]s and [`Command`]s, calls [`take_turn`], and then takes the effects from
/// [`Replica::poll_effect`].
#[derive(Clone, Debug)]
pub struct Replica {
    cx: Context,
    stopwatch: Stopwatch,
    inbox: VecDeque<Input>,
    group: Group,
    apply_queue: ApplyQueue,
    logged: LoggedEntries,
    learner: Learner,
    directory: Directory,
    gossip: Gossip,
    carrying: Carrying,
    delegate: Delegate,
    active_expiry: ActiveExpiry,
    mover: Mover,
    waiters: Waiters,
    listener: Listener,
    reporter: Reporter,
    registry: Registry,
    counter: Counter,
    /// The last committed state of slots that the hints have been given.
    shard_state: Arc<ShardState>,
    /// Present only while the replica leads and has applied the log that it inherited.
    scheduler: Option<Scheduler>,
    /// Requests for the leader that this replica is, or may be about to become.
    leader_queue: Lanes<(NodeId, Request)>,
    /// The nodes that asked for the leader while there was none, or whose requests a fence has cut short. They are told as
    /// soon as this replica leads.
    leader_queries: Vec<NodeId>,
    /// Its store has caught up since the start.
    replayed: bool,
    /// The end of its log when it first knew a leader.
    first_tail: Option<Index>,
    sweep_us: u64,
    tidy_us: u64,
}

impl Replica {
    /// Starts from what the log holds and from the store's last checkpoint, if it has one. The store must be
    /// exactly as it was at that checkpoint. `nonce` must be random.
    pub fn new(
        me: NodeId,
        settings: Settings,
        stored: Stored,
        checkpoint: Option<&Checkpoint>,
        nonce: u64,
        now: Now,
    ) -> Self {
        let shards = settings.slots.shards();
        let apply_queue = ApplyQueue::new(checkpoint);
        let history = checkpoint.map(|checkpoint| checkpoint.history.clone()).unwrap_or_default();
        let mut cx = Context::new(me, settings, now);
        Self {
            group: Group::new(stored, &history, nonce, &mut cx),
            learner: Learner::new(&cx),
            cx,
            stopwatch: Stopwatch::new(now),
            inbox: VecDeque::new(),
            apply_queue,
            logged: LoggedEntries::default(),
            directory: Directory::default(),
            gossip: Gossip::new(shards),
            carrying: Carrying::default(),
            delegate: Delegate::default(),
            active_expiry: ActiveExpiry::default(),
            mover: Mover::default(),
            waiters: Waiters::default(),
            listener: Listener::default(),
            reporter: Reporter::new(nonce),
            registry: Registry::default(),
            counter: Counter::default(),
            shard_state: Arc::default(),
            scheduler: None,
            leader_queue: Lanes::new(),
            leader_queries: Vec::new(),
            replayed: false,
            first_tail: None,
            sweep_us: 0,
            tidy_us: 0,
        }
    }

    /// The shard's time as of the last [`Replica::advance`], and the history that it belongs to.
    pub fn time(&self) -> Option<(Origin, TimeReading)> {
        self.group.saved().origin.zip(self.cx.shard_clock.read(self.cx.monotonic_us))
    }

    /// Tells a new replica the [time](Replica::time) of an earlier process, [advanced](TimeReading::after) by no more than has
    /// elapsed since. Calling this is optional.
    pub fn resume_time(&mut self, origin: Origin, reading: TimeReading) {
        if self.group.saved().origin == Some(origin) && self.group.log().history().has_leader(reading.ballot)
        {
            self.cx.shard_clock.hear(Some(reading), self.cx.monotonic_us);
        }
    }

    /// The store shows every [`Effect::Apply`] up to `index`.
    pub fn handle_applied(&mut self, index: Index) {
        self.apply_queue.on_applied(index);
    }

    /// The [`Effect::Checkpoint`] at `index` is durable.
    pub fn handle_checkpointed(&mut self, index: Index) {
        self.group.on_store_saved(index, &self.cx);
    }

    /// An [`Effect::FetchSnapshot`] is over: the store is now durably at this checkpoint, or else unchanged.
    pub fn handle_snapshot(&mut self, installed: Option<&Checkpoint>) {
        self.group.on_snapshot(installed.map(|checkpoint| &checkpoint.history), &mut self.cx);
        if installed.is_some() {
            self.apply_queue = ApplyQueue::new(installed);
            self.learn_committed_slots();
        }
    }

    /// An [`Effect::FindDue`] has found these. `has_deadlines` is false only if the expiry index is empty.
    pub fn handle_due(&mut self, due: Vec<Due>, has_deadlines: bool) {
        let Self { scheduler, mover, .. } = self;
        self.active_expiry.on_found(due, has_deadlines, |due| {
            if let Some(scheduler) = scheduler {
                mover.keep_unserved(due, scheduler);
                scheduler.queues().leave_obstructed(due);
            }
        });
    }

    /// An [`Effect::Fetch`] has found this.
    pub fn handle_fetched(&mut self, fetched: crate::Fetched) {
        if let Some(scheduler) = &mut self.scheduler {
            scheduler.fetcher().on_fetched(fetched, &mut self.cx);
        }
    }

    /// Asks for more of the committed log, although the store is stuck. It can work out a peer's patch from that.
    pub fn request_deliveries(&mut self) {
        self.apply_queue.want_more();
    }

    /// Asks for a checkpoint ahead of time, say because the store holds too much in memory.
    pub fn request_checkpoint(&mut self) {
        self.apply_queue.want_checkpoint();
    }

    /// Says that the disk is too small for a reserve whose margin holds every transaction, and how large the margin is.
    pub fn set_small_margin(&mut self, bytes: u64) {
        self.group.full_disks.set_small_margin(bytes);
    }

    /// Says whether most of a full disk's reserve is left.
    pub fn set_slack(&mut self, has_slack: bool) {
        self.group.full_disks.has_own_slack = has_slack;
    }

    /// Says whether the disk is down to its reserve, which must be kept for deleting data.
    pub fn set_disk_full(&mut self, is_full: bool) {
        self.group.full_disks.set_disk_full(is_full);
    }

    /// Says whether the host's reads of the store, which requests wait for, have stopped making progress.
    pub fn set_reads_stuck(&mut self, are_stuck: bool) {
        self.group.store.reading_since_us = are_stuck.then_some(self.cx.now_us);
    }

    /// Says whether its full disk has little more left than it takes to give space back.
    pub fn set_depleted(&mut self, is_depleted: bool) {
        self.group.full_disks.is_depleted = is_depleted;
    }

    /// Has it never run the open transactions with these ids, since that panics. It votes against them, and delivers them without
    /// their writes. That breaks the promises for one that has committed, so only an operator may ask for it.
    pub fn skip(&mut self, ids: Vec<String>) {
        self.cx.settings.skipped = ids;
    }

    /// Has it deliver the transactions with these ids, or `all`, although its data contradicts their verdicts. Every store of the shard must
    /// be forced past them too. That can break the promises, so only an operator may ask for it.
    pub fn force(&mut self, ids: Vec<String>) {
        self.cx.settings.forced = ids;
    }

    /// Whether most of its shard's disks are full.
    pub fn is_shard_full(&self) -> bool {
        self.group.full_disks.is_shard_full(&self.cx)
    }

    /// Transfers the leadership to a follower. Returns false if this replica does not lead, or no follower is fit.
    pub fn transfer_leadership(&mut self) -> bool {
        self.group.consult_policy(true, &mut self.cx)
    }

    /// The process is about to end, and its machine may reboot. If the next one would then need an operator, the replica leaves its seal
    /// with a peer, and takes no further part. The caller repeats this until it is ready, with that peer if there is one.
    pub fn deposit_seal(&mut self) -> std::task::Poll<Option<NodeId>> {
        self.command(Command::Leave);
        self.group.deposit_seal(&self.cx)
    }

    /// Tells a replica with an empty disk that its shard is new. Returns the disk's origin, unless it is copying.
    /// The caller must have seen that every log of the shard is empty, and give all its replicas the same `origin`.
    pub fn initialize(&mut self, origin: Origin) -> Option<Origin> {
        self.group.initialize(origin, &mut self.cx)
    }

    /// Has the shard go on from the best log among its replicas but those `left_out`, which may lose commits. The caller
    /// must tell all those the same, with a new `origin`.
    pub fn unsafe_recover(&mut self, origin: Origin, left_out: Replicas) {
        self.group.unsafe_recover(origin, left_out, &mut self.cx)
    }

    /// States that this process did not start from a copy of its disk, and that no copy of that disk has run. Both count from
    /// the last recovery that ended on it. The caller tells every replica that is up.
    ///
    /// Returns `false` while a copy could run unnoticed. To rule that out it asks its peers after the first call, so the caller
    /// must repeat this for some seconds.
    pub fn confirm_not_restored(&mut self) -> bool {
        self.group.confirm_not_restored(&self.cx)
    }

    /// Whether that statement still counts. It lapses once the process hears of another of its replica.
    pub fn is_confirmed(&self) -> bool {
        self.group.is_confirmed()
    }

    /// A client wants the slot map. Returns the monotonic time from which [`Replica::leader_of`] should be up to date for
    /// every shard. If some node of the cluster was asked in the last two seconds or so, that time has passed.
    pub fn survey_leaders(&mut self, now: Now) -> u64 {
        self.gossip.ask(now, &self.cx)
    }

    /// Processes all queued input and due timers. `store` must show every applied index that has been reported, and
    /// may be further along. Returns the monotonic time at which to call this again if no input comes before.
    ///
    /// This is the middle of [`take_turn`], for tests that submit their requests themselves.
    pub fn advance(&mut self, now: Now, store: &impl View) -> u64 {
        (self.cx.now_us, self.cx.wall_us) = (self.stopwatch.read(now), now.wall_us);
        self.cx.monotonic_us = self.cx.monotonic_us.max(now.monotonic_us);
        self.cx.stalls = self.stopwatch.stalls();
        let tail = self.group.log().tail().index;
        self.scheduler.iter_mut().for_each(|scheduler| scheduler.throttle.begin_turn(tail, &self.cx));
        self.counter.begin_turn();
        self.apply_queue.report_progress(&mut self.group, &self.cx);
        while !self.inbox.is_empty() {
            for _ in 0..self.warm_inbox() {
                let input = self.inbox.pop_front().expect("it was just warmed");
                self.take_in(input, store);
            }
        }
        self.group.full_disks.announce(&mut self.cx);
        self.group.tick(&mut self.cx);
        self.work(store);
        if self.cx.now_us >= self.sweep_us {
            self.sweep(store);
            self.work(store);
        }
        while self.group.flush(&mut self.cx) || !self.cx.loopback.is_empty() {
            self.work(store);
        }
        self.first_tail =
            self.first_tail.or(self.group.known_leader().map(|_| self.group.log().tail().index));
        self.replayed = self.replayed || (self.group.known_leader().is_some() && !self.is_replaying());

        self.cx.pacing.on_turn(self.delegate.requests(), self.cx.now_us);
        let gossip_us = self.gossip.flush(&mut self.cx);
        let outcomes = self.scheduler.as_mut().map(|scheduler| std::mem::take(&mut scheduler.outcomes));
        let rounds = self.cx.settings.packet_budget.and_then(|_| self.group.rounds(&self.cx));
        let carrying_us = self.carrying.dispatch(rounds.zip(outcomes), &mut self.cx);
        let needs_sweeping = self.delegate.needs_sweeping()
            || self.mover.is_busy()
            || self.directory.is_watching()
            || !self.cx.outbox.is_empty()
            || self.scheduler.as_ref().is_some_and(Scheduler::needs_sweeping);
        let sweep_us = if needs_sweeping { self.sweep_us } else { u64::MAX };
        let scheduler_us = self
            .scheduler
            .as_ref()
            .map_or(u64::MAX, |leader| leader.throttle.wake_us(&self.cx).min(leader.awaited.wake_us()));
        let wake_us =
            self.group.wake_us(&self.cx).min(sweep_us).min(scheduler_us).min(gossip_us).min(carrying_us);
        self.stopwatch.set_alarm(wake_us.min(self.waiters.wake_us()).min(self.channels_wake_us()))
    }

    fn is_replaying(&self) -> bool {
        let log = self.group.log();
        // With a leader, the log that it started with is about to be committed. Later blocks count only once they are,
        // because under steady load some are always in flight.
        let first_tail = self.first_tail.filter(|_| self.group.known_leader().is_some()).unwrap_or(0);
        let goal = self.group.commit().max(first_tail.min(log.tail().index));
        !self.replayed
            && log.bytes_between(self.apply_queue.applied(), goal) > self.cx.settings.limits.block_bytes / 4
    }

    /// Whether anything waits for [`Replica::handle_applied`].
    fn awaits_store(&self) -> bool {
        let taking_over = self.scheduler.is_none()
            && self.group.serves_from().is_some_and(|index| index <= self.group.commit());
        taking_over
            || (self.group.is_candidate() && self.apply_queue.applied() < self.group.commit())
            || self
                .scheduler
                .as_ref()
                .is_some_and(|leader| leader.walks.has_waiting_chunks() || leader.slots.awaits_store())
            || (self.apply_queue.txn_table().position.index < self.group.commit()
                && !self.group.awaits_snapshot())
    }

    /// The next thing for the host to do.
    #[inline(always)]
    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.cx.effects.pop()
    }

    /// Its configuration.
    pub fn settings(&self) -> &Settings {
        &self.cx.settings
    }

    /// How many of its own clients' requests are in flight.
    pub fn requests(&self) -> usize {
        self.delegate.requests()
    }

    /// What it says to a client that confirms its own reads. A host that keeps a copy must renew it after each turn, and
    /// before it carries out any effect.
    pub fn testimony(&mut self) -> Option<crate::Testimony> {
        self.group.testimony(&self.cx)
    }

    /// Whether it leads, and serves.
    pub fn leads(&self) -> bool {
        self.scheduler.is_some()
    }

    /// The replica's best guess at a shard's leader.
    pub fn leader_of(&self, shard: ShardId) -> NodeId {
        NodeId {
            shard,
            replica: self.directory.ballot(shard).max(self.gossip.ballot(shard)).owner.unwrap_or(0),
        }
    }

    /// The shards that it has needed, and in which it has found no leader that answers for longer than a failover takes.
    pub fn failed_shards(&self) -> impl Iterator<Item = ShardId> {
        self.directory.failed(&self.cx)
    }

    /// The sampled requests that have been answered since the last call.
    pub fn take_traces(&mut self) -> Vec<crate::Trace> {
        std::mem::take(&mut self.cx.tracer.ended)
    }

    /// How often each rare branch was taken.
    pub fn marks(&self) -> impl Iterator<Item = (Mark, u64)> {
        Mark::ALL.iter().copied().zip(self.cx.marks)
    }

    /// How many transactions, requests and claims it has visited in loops whose length depends on its backlog. This is the
    /// work that cannot be told from its input and its effects.
    pub fn steps(&self) -> u64 {
        self.cx.steps
    }

    /// A summary of the replica's state.
    pub fn status(&self) -> Status {
        let (role, waiting) = match self
            .group
            .learner_state(&self.cx)
            .map(Waiting::Learner)
            .or_else(|| self.group.waiting(&self.cx))
        {
            Some(waiting) => (Role::Recovering, Some(waiting)),
            None if self.scheduler.is_some() => (Role::Leader, None),
            None if self.is_replaying() => (Role::Recovering, Some(Waiting::Store)),
            None => (Role::Follower, None),
        };
        let heir = self.group.handed_over().map(|(_, heir)| heir);
        Status {
            role,
            waiting,
            stall: self.group.condition(&self.cx).stall(&self.cx),
            is_cut_off: self.group.detector.is_cut_off(&self.cx),
            holds_up_clients: self.group.holds_up_clients(&self.cx),
            next_leader: self.group.known_leader().and_then(|ballot| ballot.owner).or(heir),
            has_successor: self.group.handover.has_successor(),
            is_draining: self.group.handover.is_draining,
            ballot: self.group.promised(),
            origin: self.group.saved().origin,
            former_origin: self.group.saved().former_origin,
            complete: self.group.is_complete(),
            rollback_tolerance: self.cx.settings.rollback_tolerance,
            doubted_clock: self.group.doubted_clock,
            disk_loss: self.group.disk_loss(),
            regressions: self.learner.logs.recent(&self.cx),
            regression_count: self.learner.logs.count(),
            log_ballot: self.group.log().tail().ballot,
            log_index: self.group.log().tail().index,
            log_base_index: self.group.log().base().index,
            log_bytes: self.group.log().bytes_after(0),
            commit_index: self.group.commit(),
            committed: self.group.committed_history(),
            applied_index: self.apply_queue.applied(),
            open_transactions: self.apply_queue.txn_table().open.len(),
            held: self.scheduler.iter().flat_map(|scheduler| scheduler.held.ids()).collect(),
            remembered_transactions: self.apply_queue.txn_table().ended.len(),
            requests: self.delegate.requests(),
            round_trip_us: self.cx.round_trip_us(),
            clock_skew_us: self.cx.peer_clocks.own_skew_us(self.cx.clocks(), self.cx.settings.majority()),
            election_timeout_us: self.group.detector.election_timeout_us(&self.cx),
        }
    }

    /// How the followers keep up, and up to `most` of the transactions that have waited for over `patience_us`.
    pub fn inspect(&self, patience_us: u64, most: usize) -> Inspection {
        let Self { cx, group, directory, .. } = self;
        let before_us = cx.now_us.saturating_sub(patience_us);
        let mut pending: Vec<_> =
            self.scheduler.iter().flat_map(|scheduler| scheduler.queues().pending(before_us)).collect();
        let led: BTreeSet<_> = pending.iter().map(|pending| pending.id).collect();
        pending.extend(self.delegate.pending(before_us, cx).filter(|pending| !led.contains(&pending.id)));
        pending.sort_unstable_by_key(|pending| pending.since_us);
        let stuck = |Pending { id, since_us, shards, part, wait_reason }| Stuck {
            id,
            age_us: cx.now_us - since_us,
            silent: shards
                .iter()
                .copied()
                .filter(|&shard| directory.suspected_us(shard, cx).is_some())
                .collect(),
            key: part.steps.first().map(|step| step.key.clone()),
            shards,
            wait_reason,
        };
        Inspection {
            has_leader: group.known_leader().is_some(),
            followers: group.lags(cx),
            stuck_count: pending.len(),
            stuck: pending.into_iter().take(most).map(stuck).collect(),
        }
    }
}
