//! Proposing a stamp, and telling everybody who needs to know how a transaction stands.
//!
//! A busy leader has three things to tell each of them: its proposal, its vote, and a summary of its replicas' acks.
//! None can conclude without all three, so they share packets wherever the client would not wait longer for it. Only the
//! proposals for leaders other than the delegate go ahead alone, because the votes that the delegate needs depend on them.

use std::sync::Arc;

use skein_data::planted::{Bug, planted};
use skein_data::{Claim, ShardId, Stamp, View};
use smallvec::SmallVec;

use super::overlay::RowId;
use super::scripts::Refreshed;
use super::{Ending, Entry, Env, Holder, Open, PlaceId, Proposed, Scheduler};
use crate::context::Context;
use crate::time::Backoff;
use crate::{
    Ballot, Destinations, Evidence, Held, Index, Mark, Message, NodeId, OriginTag, Proposal, Request, Share,
    TxnId,
};

impl Env<'_> {
    /// The other nodes that draw conclusions about a transaction: its delegate, and its other leaders.
    pub(super) fn audience(&self, id: TxnId, destinations: &[ShardId]) -> SmallVec<[NodeId; 4]> {
        let others = destinations.iter().filter(|&&shard| shard != self.cx.me.shard);
        let mut audience: SmallVec<_> = others.map(|&shard| self.directory.leader(shard)).collect();
        if planted(Bug::FirstShardHearsAll) && !destinations.contains(&0) {
            audience.push(self.directory.leader(0));
        }
        if id.delegate != self.cx.me && !audience.contains(&id.delegate) {
            audience.push(id.delegate);
        }
        audience
    }

    /// Has the replicas save a clock of at least `stamp` and ack it to the audience. Returns that clock.
    pub(super) fn reserve(&mut self, stamp: Stamp, audience: &[NodeId]) -> u64 {
        let clock = stamp.counter + self.cx.settings.reservation_us;
        self.group.reserve(clock, audience);
        clock
    }

    /// Gives evidence to the audience, and to this node's own learner.
    pub(super) fn publish(&mut self, audience: &[NodeId], evidence: Evidence) {
        audience.iter().for_each(|&to| self.cx.send(to, evidence.clone()));
        self.learner.hear(self.cx.me.shard, evidence, self.cx);
    }

    /// The same for evidence about the block at `index`. Those who `can_wait` get it with the summary of that.
    pub(super) fn publish_with_summary(
        &mut self,
        audience: &[NodeId],
        evidence: Evidence,
        index: Index,
        can_wait: impl Fn(NodeId) -> bool,
    ) {
        for &to in audience {
            let is_coming = || self.group.owes(to, index) || planted(Bug::VoteWaitsForPastSummary);
            if self.group.is_busy() && can_wait(to) && is_coming() {
                self.cx.send_with_next(to, evidence.clone());
            } else {
                self.cx.send(to, evidence.clone());
            }
        }
        self.publish(&[], evidence);
    }

    /// Sends the summary that was withheld from `audience`, or has it sent when there is one.
    pub(super) fn release_summary(&mut self, needed: Held, audience: &[NodeId]) {
        self.group.promise_summary(needed, audience);
        self.group.relay(self.learner.held(self.cx.me.shard), self.cx);
    }
}

impl Open {
    fn new(proposed: Proposed, part: Arc<Share>, index: Index, place: PlaceId, cx: &Context) -> Self {
        Self {
            proposed,
            part,
            program: None,
            index,
            reserved: 0,
            withholds_summary: false, lazy: false,
            place,
            inherited: false,
            stamp: None,
            is_final: false,
            vote: None,
            withheld: None,
            outcome: None,
            is_ending: false,
            opened_us: cx.now_us,
            progress_us: cx.now_us,
            chase: Backoff::new(cx.now_us, cx.timing.retry_us),
        }
    }

    pub(super) fn proposal(&self, id: TxnId, ballot: Ballot) -> Evidence {
        let Proposed { stamp, destinations, .. } = &self.proposed;
        Evidence::Proposal(Proposal {
            id,
            destinations: destinations.clone(),
            ballot,
            index: self.index,
            stamp: *stamp,
        })
    }
}

impl Scheduler {
    /// Whether a new part is meant for this history of the shard. If not, another may have proposed it, and it is refused.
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
        env.cx.send(id.delegate, Message::Origin(env.cx.origin()));
        if origin.is_some() {
            self.turn_away(id, id.delegate, destinations, Mark::AbandonedWrongOrigin, env);
        }
        origin.is_none()
    }

    /// Proposes a part that is new here, or else defers it or turns it away.
    pub(super) fn on_part(
        &mut self,
        id: TxnId,
        destinations: Destinations,
        part: Arc<Share>,
        store: &impl View,
        env: &mut Env,
    ) {
        if env.cx.full_disks.stop_growth(env.group, env.cx) && !part.is_allowed_when_full() {
            env.cx.send(id.delegate, Message::ShardFull);
            return self.turn_away(id, id.delegate, &destinations, Mark::AbandonedDiskFull, env);
        }
        let (allowance, handling_bytes) = (self.allowance(env), part.handling_bytes());
        if self.is_overloaded(env) {
            return self.turn_away(id, id.delegate, &destinations, Mark::AbandonedOverloaded, env);
        }
        if handling_bytes > allowance || env.cx.full_disks.pause_log(env.group, env.cx) {
            return self.defer_part(id, destinations, part, env);
        }
        self.throttle.charge(handling_bytes, env.cx);
        if let Some(obstacle) = self.obstacle(&part, store, env.cx) {
            self.report(id, &part, obstacle, env.cx);
            if obstacle.refuses {
                return self.turn_away(id, id.delegate, &destinations, obstacle.mark(), env);
            }
        }
        let stamp = self.next_stamp(env);
        let window = self.timekeeper.window_for(part.token.as_ref().and_then(|token| token.sent_ms), env.cx);
        let (mut part, mut ran) = (part, None);
        let mut program = part.program().filter(|_| destinations.len() == 1).cloned();
        match program
            .as_ref()
            .map(|program| self.refresh_arrival(&part, program, (window, stamp), store, env))
        {
            None => {}
            Some(Refreshed::Fresh(fresh, applied)) => (part, ran) = (fresh, Some(applied)),
            Some(Refreshed::Predicted(predicted)) => part = predicted,
            Some(Refreshed::Stale(applied)) => (program, ran) = (None, Some(applied)),
            Some(Refreshed::Throttled) => return self.defer_part(id, destinations, part, env),
        }
        let proposed =
            Proposed { stamp, destinations, part: part.packed().clone(), window, origin: env.cx.origin() };
        let index = env.log(Entry::Propose(id, proposed.clone()));
        let is_script = program.is_some();
        if (is_script || (proposed.destinations.len() == 1 && id.delegate == env.cx.me))
            && self.has_free_way(id, &part, stamp, is_script, store, env.cx)
            && let Some(applied) = ran.or_else(|| self.run_alone(&part, window, stamp, allowance, store, env))
        {
            return self.deliver_alone(id, &part, stamp, applied, 0, env);
        }
        let place = self.take_place(id, &part, &proposed);
        if is_script {
            self.conflicts.note_script(place);
        }
        self.overlay.keep_fetched(&part, store);
        self.propose(id, Open { program, ..Open::new(proposed, part, index, place, env.cx) }, env);
    }

    /// Has a part wait for the throttle, if there is room.
    fn defer_part(&mut self, id: TxnId, destinations: Destinations, part: Arc<Share>, env: &mut Env) {
        if !self.throttle.has_room(env.cx) {
            return self.turn_away(id, id.delegate, &destinations, Mark::AbandonedOverloaded, env);
        }
        // A flush holds up all the other shards meanwhile.
        let goes_first = part.flushes();
        self.throttle.defer(
            id,
            Some(Request::Part { id, destinations, part, origin: Some(env.cx.origin()) }),
            goes_first,
            env.cx,
        );
    }

    /// Whether a part that has come may still be proposed. If it has been, its delegate is told how it stands.
    pub(super) fn is_new(&mut self, id: TxnId, env: &mut Env) -> bool {
        if self.has_record(id, env) {
            self.recount(id, id.delegate, env);
            false
        } else if self.forgetting.is_released(id, env.ledger) && !planted(Bug::ProposeBelowHorizon) {
            env.cx.mark(Mark::LatePartIgnored);
            false
        } else {
            true
        }
    }

    /// Whether a part would wait for nobody at `stamp`. Most keys are claimed by nobody else, and need no more than a look.
    fn has_free_way(
        &mut self,
        id: TxnId,
        part: &Share,
        stamp: Stamp,
        is_script: bool,
        store: &impl View,
        cx: &mut Context,
    ) -> bool {
        let contested =
            part.claims_by(|key| self.overlay.find(key).filter(|&row| self.conflicts.is_claimed(row)));
        let place = self.enter(id, part, contested, stamp);
        if is_script {
            self.conflicts.note_script(place);
        }
        let passes = self.conflicts.may_pass(place, stamp, &self.overlay, store, cx);
        self.conflicts.leave(place, &mut self.overlay);
        passes
    }

    /// Stands by an earlier leader's proposal: the same stamp, under this ballot.
    pub(super) fn inherit(&mut self, id: TxnId, proposed: Proposed, start: Index, env: &mut Env) {
        if proposed.destinations.len() > 1 {
            env.cx.mark(Mark::Inherited);
        }
        let part = Arc::new(Share::from(&proposed.part));
        let place = self.take_place(id, &part, &proposed);
        if !planted(Bug::ReadIgnoresInherited) {
            self.conflicts.expose(place, self.clock);
        }
        self.propose(id, Open { inherited: true, ..Open::new(proposed, part, start, place, env.cx) }, env);
        // The other destinations may have sent their proposals only to the old leader, or be done already.
        self.chase(id, env);
    }

    fn take_place(&mut self, id: TxnId, part: &Share, proposed: &Proposed) -> PlaceId {
        let claims = part.claims_by(|key| Some(self.overlay.row(key)));
        let place = self.enter(id, part, claims, proposed.stamp);
        if proposed.destinations.len() > 1 {
            self.conflicts.note_cross_shard(place);
        }
        place
    }

    fn enter(&mut self, id: TxnId, part: &Share, claims: Vec<(RowId, Claim)>, stamp: Stamp) -> PlaceId {
        let place =
            self.conflicts.enter(Holder::Transaction(id), claims, stamp, part.is_sparse(), &mut self.overlay);
        if part.flushes() {
            self.conflicts.claim_everything(place);
        }
        place
    }

    fn propose(&mut self, id: TxnId, mut open: Open, env: &mut Env) {
        let proposed = &open.proposed;
        let audience = env.audience(id, &proposed.destinations);
        if skein_data::xp::get(skein_data::xp::LAZY) > 0 && !open.inherited && proposed.destinations.len() > 1 && env.group.is_busy() && env.directory.leader(id.delegate.shard) == id.delegate {
            open.lazy = true;
            let only: SmallVec<[NodeId; 1]> = (id.delegate != env.cx.me).then_some(id.delegate).into_iter().collect();
            open.reserved = env.reserve(proposed.stamp, &only);
            env.publish_with_summary(&audience, open.proposal(id, self.ballot), open.index, |to| to == id.delegate);
            self.open.insert(id, open);
            return;
        }
        // The others' proposals come to a delegate with their summaries, and so usually after its own is ready.
        open.withholds_summary = env.group.is_busy() && id.delegate == env.cx.me && !audience.is_empty();
        open.reserved = env.reserve(proposed.stamp, if open.withholds_summary { &[] } else { &audience });
        for &shard in proposed.destinations.iter().filter(|&&shard| shard != proposed.stamp.shard) {
            env.directory.expect(shard, env.cx);
        }
        env.publish_with_summary(&audience, open.proposal(id, self.ballot), open.index, |to| {
            to == id.delegate
        });
        self.open.insert(id, open);
    }

    /// A stamp above all that this shard has proposed or voted for. Following the wall clock keeps the shards'
    /// proposals close together; nothing breaks if it is wrong.
    pub(super) fn next_stamp(&mut self, env: &Env) -> Stamp {
        self.clock = (self.clock + 1).max(env.cx.wall_us);
        Stamp { counter: self.clock, shard: env.cx.me.shard }
    }

    pub fn is_overloaded(&self, env: &Env) -> bool {
        self.open.len() >= env.cx.settings.limits.open
            || env.group.is_backlogged(env.cx)
            || self.throttle.is_overloaded(env.cx)
    }

    pub(super) fn has_record(&self, id: TxnId, env: &Env) -> bool {
        self.open.contains_key(&id) || self.ending.contains_key(&id) || env.ledger.ended.get(id).is_some()
    }

    /// Tells `to` all that this shard can say about a transaction.
    pub(super) fn recount(&mut self, id: TxnId, to: NodeId, env: &mut Env) {
        let open = self.open.get(&id);
        let mut may_send = |bytes, cx: &Context| to == cx.me || self.throttle.may_resend(bytes, cx);
        let (outcome, ended) = match self.ending.get(&id) {
            Some(Ending::Proven(outcome)) => (Some(outcome), None),
            Some(Ending::IfHeld(_)) => (None, None),
            None => (open.and_then(|open| open.outcome.as_ref()), env.ledger.ended.get(id)),
        };
        if let Some(outcome) = outcome {
            if may_send(outcome.size_bytes(), env.cx) {
                env.cx.send(to, Evidence::Outcome(id, outcome.clone()));
            }
        } else if let Some(ended) = ended {
            if may_send(ended.size_bytes(), env.cx) {
                env.cx.send(to, Evidence::Outcome(id, ended.outcome()));
            }
        } else if let Some(open) = open {
            env.cx.send(to, open.proposal(id, self.ballot));
            env.cx.send(to, Evidence::Held(env.learner.held(env.cx.me.shard)));
            if let Some(vote) =
                open.vote.as_ref().filter(|vote| may_send(vote.verdict.size_bytes() as u64, env.cx))
            {
                env.cx.send(to, Evidence::Vote(vote.clone()));
            }
            if to != env.cx.me {
                // The acks that are still to come may be addressed to somebody else.
                env.group.reserve(open.reserved, &[to]);
                // Nor need a majority's acks get through to it, if some of the replicas are out of its reach.
                let needed = Held { ballot: self.ballot, index: open.index, clock: open.reserved };
                if !env.learner.held(env.cx.me.shard).covers(needed) && !planted(Bug::ChaserGetsOnlyAcks) {
                    env.group.owe_summary(needed, &[to]);
                }
            }
        }
    }
}
