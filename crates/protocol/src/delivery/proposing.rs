//! Proposing a timestamp for a part: the first step of Skeen's algorithm.
//!
//! The leader logs the part with a timestamp above its clock, requests its lock at that timestamp, and publishes the
//! proposal without waiting for the disk. A shard proposes at most once for each transaction: a duplicate gets the
//! transaction's status, and a new leader repeats its predecessor's proposals unchanged.

use std::sync::Arc;

use skein_data::{Claim, ShardId, Timestamp, View};

use super::flow::PartCosts;
use super::overlay::RowId;
use super::scripts::Refreshed;
use super::{Entry, Env, LockId, Open, Owner, Proposed, Scheduler};
use crate::context::Context;
use crate::time::Backoff;
use crate::{
    Ballot, Dating, Destinations, Evidence, Index, Mark, OriginTag, PreparedPart, Proposal, Routing,
    TimeLimit, TxnId,
};

impl Open {
    fn new(proposed: Proposed, part: Arc<PreparedPart>, index: Index, lock: LockId, cx: &Context) -> Self {
        Self {
            proposed,
            part,
            program: None,
            limit: None,
            index,
            reserved: 0,
            withholds_summary: false,
            lock,
            inherited: false,
            timestamp: None,
            is_final: false,
            meets_small_disk: false,
            locked_at: None,
            awaited_ms: None,
            earliest_ms: None,
            latest_ms: None,
            dating: Dating::Unneeded,
            others_dating: None,
            date_index: 0,
            vote: None,
            withheld: None,
            outcome: None,
            is_ending: false,
            opened_us: cx.now_us,
            counted_us: cx.now_us,
            progress_us: cx.now_us,
            next_query: Backoff::new(cx.now_us, cx.timing.retry_us),
        }
    }

    pub(super) fn note_progress(&mut self, cx: &Context) {
        (self.progress_us, self.next_query) = (cx.now_us, Backoff::new(cx.now_us, cx.timing.retry_us));
    }

    pub(super) fn proposal(&self, id: TxnId, ballot: Ballot, env: &Env) -> Evidence {
        let Proposed { timestamp, destinations, .. } = &self.proposed;
        Evidence::Proposal(Proposal {
            id,
            destinations: destinations.clone(),
            ballot,
            index: self.index,
            timestamp: *timestamp,
            has_small_disk: env.group.small_margin_bytes(env.cx).is_some(),
        })
    }
}

impl Scheduler {
    /// Whether a new part is addressed to this shard's current origin. If it names another, it may have been proposed
    /// before an unsafe recovery, so it is rejected.
    pub(super) fn is_addressed(
        &mut self,
        id: TxnId,
        origin: Option<OriginTag>,
        destinations: &[ShardId],
        env: &mut Env,
    ) -> bool {
        if origin == Some(env.cx.origin()) {
            return true;
        }
        env.cx.send(id.delegate, Routing::Origin(env.cx.origin()));
        if origin.is_some() {
            self.reject(id, id.delegate, destinations, Mark::AbandonedWrongOrigin, env);
        }
        origin.is_none()
    }

    /// Whether a new part is within its time limit. If not, it is rejected.
    pub(super) fn is_in_time(
        &mut self,
        id: TxnId,
        limit: TimeLimit,
        destinations: &[ShardId],
        env: &mut Env,
    ) -> bool {
        let now = env.cx.leaders_time();
        if limit.is_outdated(now, env.cx.settings.timing.failover_us()) {
            env.cx.send(id.delegate, Routing::ShardTime(now));
        }
        let is_in_time = limit.allows(|sent| env.cx.shard_clock.age_us(sent, env.cx.monotonic_us));
        if !is_in_time {
            self.reject(id, id.delegate, destinations, Mark::AbandonedLate, env);
        }
        is_in_time
    }

    /// Proposes a part that flow control has admitted. `allowance` is the cost that running it now may have.
    ///
    /// A transaction of this shard alone that conflicts with nothing is delivered at once, if it comes from the
    /// leader's own client or is a script.
    pub(super) fn on_admitted(
        &mut self,
        id: TxnId,
        destinations: Destinations,
        part: Arc<PreparedPart>,
        (allowance, limit): (u64, Option<TimeLimit>),
        store: &impl View,
        env: &mut Env,
    ) {
        let timestamp = self.next_timestamp(env);
        let mut window = self.timekeeper.window_for(part.latest_sent_ms(), env.cx);
        if part.flushes() {
            // Its record must not outlast that of a deletion which is proposed already but ordered after it.
            env.cx.count_steps(self.open.len());
            let undelivered = self.open.values().filter(|open| !open.is_ending);
            window.period = undelivered.map(|open| open.proposed.window.period).fold(window.period, u64::min);
        }
        let (mut part, mut ran) = (part, None);
        let mut program = part.program().filter(|_| destinations.len() == 1).cloned();
        match program
            .as_ref()
            .map(|program| self.refresh_arrival(&part, program, (window, timestamp), store, env))
        {
            None => {}
            Some(Refreshed::Fresh(fresh, applied)) => (part, ran) = (fresh, Some(applied)),
            Some(Refreshed::Predicted(predicted)) => part = predicted,
            Some(Refreshed::Stale(applied)) => (program, ran) = (None, Some(applied)),
            Some(Refreshed::Throttled) => return self.defer_part(id, destinations, part, limit, env),
        }
        let proposed = Proposed {
            timestamp,
            destinations,
            part: part.packed().clone(),
            window,
            is_dated: false,
            origin: env.cx.origin(),
        };
        let index = env.log(Entry::Propose(id, proposed.clone()));
        let is_script = program.is_some();
        if (is_script || (proposed.destinations.len() == 1 && id.delegate == env.cx.me))
            && part.expected_time_ms() <= Some(window.now_ms)
            && self.is_uncontended(id, &part, timestamp, is_script, store, env.cx)
            && let Some(applied) =
                ran.or_else(|| self.run_alone(&part, window, timestamp, allowance, store, env))
            && part.lacks_room(id, part.disk_bytes(&applied), env).is_none()
        {
            return self.deliver_alone(id, &part, timestamp, applied, 0, env);
        }
        let lock = self.request_lock(id, &part, &proposed);
        if is_script {
            self.conflicts.note_script(lock);
        }
        self.overlay.keep_fetched(&part, store);
        self.propose(id, Open { program, limit, ..Open::new(proposed, part, index, lock, env.cx) }, env);
    }

    /// Whether a part may still be proposed. If it already has been, its delegate is sent its status.
    pub(super) fn is_new(&mut self, id: TxnId, env: &mut Env) -> bool {
        if self.has_record(id, env) {
            self.send_status(id, id.delegate, env);
            false
        } else if self.forgetting.is_released(id, env.txn_table) {
            env.cx.mark(Mark::LatePartIgnored);
            false
        } else {
            true
        }
    }

    /// Whether a part would get its lock at once at `timestamp`. Only keys that others have claimed are examined.
    fn is_uncontended(
        &mut self,
        id: TxnId,
        part: &PreparedPart,
        timestamp: Timestamp,
        is_script: bool,
        store: &impl View,
        cx: &mut Context,
    ) -> bool {
        if self.conflicts.has_slot_reader() || part.takes_snapshot().is_some() {
            return false;
        }
        let contested =
            part.claims_by(|key| self.overlay.find(key).filter(|&row| self.conflicts.is_claimed(row)));
        let lock = self.enter(id, part, contested, timestamp);
        if is_script {
            self.conflicts.note_script(lock);
        }
        let passes = self.conflicts.may_pass(lock, timestamp, &self.overlay.over(store), cx);
        self.conflicts.leave(lock, &mut self.overlay);
        passes
    }

    /// Repeats an earlier leader's proposal: the same timestamp, under this ballot.
    pub(super) fn inherit(&mut self, id: TxnId, proposed: Proposed, start: Index, env: &mut Env) {
        if proposed.destinations.len() > 1 {
            env.cx.mark(Mark::Inherited);
        }
        let part = Arc::new(PreparedPart::from(&proposed.part));
        let lock = self.request_lock(id, &part, &proposed);
        self.conflicts.mark_voted(lock, self.clock);
        self.propose(id, Open { inherited: true, ..Open::new(proposed, part, start, lock, env.cx) }, env);
        // The other destinations may have sent their proposals only to the old leader, or be done already.
        self.query_status(id, env);
    }

    fn request_lock(&mut self, id: TxnId, part: &PreparedPart, proposed: &Proposed) -> LockId {
        let claims = part.claims_by(|key| Some(self.overlay.row(key)));
        let lock = self.enter(id, part, claims, proposed.timestamp);
        if proposed.destinations.len() > 1 {
            self.conflicts.note_cross_shard(lock);
        }
        lock
    }

    fn enter(
        &mut self,
        id: TxnId,
        part: &PreparedPart,
        claims: Vec<(RowId, Claim)>,
        timestamp: Timestamp,
    ) -> LockId {
        let lock = self.conflicts.enter(
            Owner::Transaction(id),
            claims,
            timestamp,
            part.is_sparse(),
            &mut self.overlay,
        );
        if part.flushes() {
            self.conflicts.claim_everything(lock);
        }
        if let Some(walk) = part.takes_snapshot() {
            self.conflicts.read_slots(lock, walk.slots());
        }
        lock
    }

    fn propose(&mut self, id: TxnId, mut open: Open, env: &mut Env) {
        let proposed = &open.proposed;
        assert_eq!(proposed.timestamp.shard, env.cx.me.shard, "{id:?} has another shard's proposal");
        assert!(proposed.timestamp.counter <= self.clock, "{id:?} is proposed above the clock");
        let audience = env.audience(id, &proposed.destinations);
        // A delegate receives the other proposals with their summaries, which is usually after its own summary is
        // ready.
        open.withholds_summary = env.group.is_busy() && id.delegate == env.cx.me && !audience.is_empty();
        open.reserved = env.reserve(proposed.timestamp, if open.withholds_summary { &[] } else { &audience });
        open.others().for_each(|shard| env.directory.expect(shard, env.cx));
        env.publish_with_summary(&audience, open.proposal(id, self.ballot, env), open.index, |to| {
            to == id.delegate
        });
        if open.part.takes_snapshot().is_some() {
            self.key_snapshots.on_proposed(id, env.cx);
        }
        assert!(self.open.insert(id, open).is_none(), "{id:?} is proposed twice");
    }

    /// A timestamp above all that this shard has proposed or voted for. Following the wall clock keeps the shards'
    /// proposals close together; nothing breaks if it is wrong.
    pub(super) fn next_timestamp(&mut self, env: &Env) -> Timestamp {
        self.clock = (self.clock + 1).max(env.cx.wall_us);
        Timestamp { counter: self.clock, shard: env.cx.me.shard }
    }
}
