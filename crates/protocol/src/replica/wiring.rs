//! Routing each input to a component of the replica, and passing work between the components.

use skein_data::View;

use super::warming::{warm_backlog, warm_learned};
use super::{Input, Replica};
use crate::channels::Counter;
use crate::context::Context;
use crate::delegate::Delegate;
use crate::delivery::{Env, Scheduler};
use crate::group::Group;
use crate::lanes::Lanes;
use crate::warming::pop_rewinding;
use crate::{
    Ballot, Evidence, GroupHeader, GroupMessage, Health, Message, NodeId, Notice, OriginTag, Position,
    Request, Routing,
};

/// Borrows the scheduler's environment from a replica. A method would borrow the scheduler too.
macro_rules! env_of {
    ($replica:ident) => {{
        let Replica { cx, group, logged, learner, directory, .. } = $replica;
        Env { group, logged, txn_table: $replica.apply_queue.txn_table(), learner, directory, cx }
    }};
}

impl Replica {
    pub(super) fn take_in(&mut self, input: Input, store: &impl View) {
        let cx = &mut self.cx;
        match input {
            Input::Submit(ticket, mut transaction) => {
                if let Some(scheduler) = &mut self.scheduler {
                    scheduler.runner().refresh_request(&mut transaction, store, &mut env_of!(self));
                }
                transaction.name_decider();
                self.delegate.submit(ticket, transaction, &mut self.directory, &mut self.cx)
            }
            Input::Message(from, message) => self.receive(from, message),
            Input::Arriving(from, read) => {
                cx.arrivals.insert(from, (cx.now_us, read));
                if from.shard == cx.me.shard && from != cx.me {
                    self.group.on_arriving(from, cx);
                }
            }
            Input::LeaderNeeded => self.group.on_leader_needed(cx),
            Input::Alive { asked_us } => self.group.on_alive(asked_us, cx),
            Input::Saved(receipt) => self.group.on_saved(receipt, cx),
            // These are repeated anyway, and losing one says nothing about who leads.
            Input::Unsent(
                _,
                Message::Routing(Routing::Gossip(_) | Routing::AskHolds(_) | Routing::AskRoster(_))
                | Message::Detour(_)
                | Message::Counting(_)
                | Message::Carriers(_)
                | Message::Ping(_)
                | Message::Pong { .. },
            ) => {}
            Input::Unsent(to, Message::Routing(Routing::Bridging(_))) => {
                cx.bridge.awaited.retain(|&keeper| keeper != to)
            }
            Input::Unsent(hop, Message::Parcel(parcel)) if (parcel.from, parcel.to) != (cx.me, hop) => {
                if parcel.from == cx.me {
                    self.carrying.on_broken(parcel.to, cx);
                }
            }
            // Nor does losing one on which nothing waits.
            Input::Unsent(to, Message::Routing(Routing::WhoLeads | Routing::HandedOver(..)))
                if !self.directory.is_waiting_for(to.shard) => {}
            // The link with a predecessor or a successor says nothing about who leads either.
            Input::Unsent(peer, _) | Input::PeerLost(peer) if peer == cx.me => {}
            Input::Unsent(to, message) => {
                self.directory.lose(to, cx);
                if let Message::Request(Request::Part { id, .. }) = message {
                    self.delegate.on_unsent(id, to.shard, cx);
                }
            }
            Input::PeerLost(peer) => {
                self.gossip.on_peer_lost(peer, cx);
                self.registry.on_peer_lost(peer, cx);
                self.scheduler.iter_mut().for_each(|scheduler| scheduler.awaited.on_lost(peer));
                // Every node of the cluster may have had a link to it. Were they all to look for its successor, their
                // probes would hold up the election. One that has no work finds out when it next sends something.
                let is_peer = peer.shard == cx.me.shard;
                let has_work = self.delegate.needs_sweeping()
                    || !self.waiters.is_empty()
                    || self.scheduler.as_ref().is_some_and(Scheduler::needs_sweeping);
                if is_peer
                    || self.listener.is_listening()
                    || (has_work && self.directory.was_partner(peer.shard))
                {
                    self.directory.lose(peer, cx);
                }
                if is_peer {
                    self.group.on_peer_lost(peer, cx);
                }
            }
        }
    }

    fn receive(&mut self, from: NodeId, message: Message) {
        let cx = &mut self.cx;
        let is_peer = from.shard == cx.me.shard;
        self.carrying.on_message(from, &message, cx);
        match message {
            Message::Group(header, message) if from == cx.me => {
                self.group.receive_from_counterpart(&header, message, cx)
            }
            Message::Group(header, message) if is_peer => self.receive_from_peer(from, &header, message),
            Message::Health(health) if is_peer => self.on_health(from, health),
            Message::Group(..) | Message::Health(_) => {}
            Message::Ack(ack) => {
                if is_peer {
                    cx.peers_keep_tokens_ms[usize::from(from.replica)] = ack.keep_tokens_ms;
                    self.group.observe(ack.ballot, cx);
                    self.group.on_ack(from, ack, cx);
                }
                self.learner.hear_ack(from, ack, cx);
            }
            Message::Evidence(evidence) => self.on_evidence(from, evidence),
            Message::Request(request) => self.on_request(from, request),
            Message::ReadReply(id, verdict) => {
                self.directory.hear(from);
                self.directory.saw_leading(from, cx);
                cx.tracer.on_read_reply(id, from, cx.monotonic_us);
                self.delegate.on_read_reply(id, from.shard, verdict, cx);
            }
            Message::Notice(notice) => self.on_notice(from, notice),
            Message::Routing(routing) => self.on_routing(from, routing),
            Message::Detour(detour) => self.on_detour(from, detour),
            Message::Counting(message) => self.on_counting(from, message),
            Message::Parcel(parcel) if !parcel.may_pass(from, cx.me) => {}
            Message::Parcel(parcel) if parcel.to == cx.me => {
                if self.carrying.on_arrival(&parcel, cx) {
                    parcel.messages().for_each(|message| self.receive(parcel.from, message))
                }
            }
            Message::Parcel(parcel) => self.carrying.on_parcel(parcel, cx),
            Message::Carriers(carriers) => self.carrying.on_carriers(from, carriers, cx),
            Message::Ping(sent_us) => cx.on_ping(from, sent_us),
            Message::Pong { sent_us, wall_us } => {
                cx.on_pong(from, sent_us, wall_us);
                self.group.leadership.on_pong(from, cx);
                self.scheduler.iter_mut().for_each(|it| it.awaited.hear(from, Some(sent_us), cx));
            }
        }
    }

    fn on_health(&mut self, from: NodeId, health: Health) {
        let cx = &mut self.cx;
        match health {
            Health::DiskFull => self.group.full_disks.on_disk_full(from, cx),
            Health::HasSlack => self.group.full_disks.on_slack(from, cx),
            Health::Depleted(is_depleted) => self.group.full_disks.on_depleted(from, is_depleted),
            Health::SmallMargin(bytes) => self.group.full_disks.on_small_margin(from, bytes, cx),
            Health::PassedOn(complaint, tail, complainant) if self.scheduler.is_some() => {
                self.group.on_complaint(from, complaint, tail, complainant, cx)
            }
            Health::PassedOn(..) => {}
            Health::Custody(step) => self.group.on_custody(from, step, cx),
            Health::Tour { rest, link } => self.group.leadership.on_tour(rest, link, cx),
            Health::StandBy(partners) => self.on_stand_by(partners),
        }
    }

    fn on_notice(&mut self, from: NodeId, notice: Notice) {
        let cx = &mut self.cx;
        match notice {
            Notice::NoMajority if from == self.directory.leader(from.shard) => {
                self.delegate.on_no_majority(from.shard, &self.directory, cx);
                let env = &mut env_of!(self);
                // An earlier message of this turn may have deposed it.
                let leads =
                    |it: &&mut Scheduler| env.group.start().is_some() && it.ballot() == env.group.promised();
                if let Some(scheduler) = self.scheduler.as_mut().filter(leads) {
                    scheduler.on_no_majority(from.shard, env)
                }
            }
            Notice::NoMajority => {}
            Notice::ShardFull => self.directory.hear_full(from.shard, cx),
            Notice::ExceedsMargin(id) | Notice::LargeReply(id, _) | Notice::Outdated(id) => {
                self.delegate.on_objection(id, from.shard, &notice, cx)
            }
            Notice::Turn(key, request) => self.delegate.on_turn(from, key, request, &mut self.directory, cx),
            Notice::Polled(polled) => self.on_polled(from, *polled, false),
            Notice::PolledPastGap(polled) => self.on_polled(from, *polled, true),
            Notice::Ready(waiters) => {
                self.directory.hear(from);
                self.waiters.on_ready(waiters, cx);
            }
            Notice::Moved(id, hints) => self.delegate.on_moved(id, &hints, cx),
            Notice::Contended(id, contention) => {
                self.directory.hear(from);
                self.delegate.on_contended(id, from.shard, contention, cx);
            }
            Notice::Watermark(watermark) => self.delegate.watermarks.hear(from.shard, watermark),
            Notice::Changed { id, watermark, being_written } => {
                self.directory.hear(from);
                self.delegate.watermarks.hear(from.shard, watermark);
                self.delegate.on_changed(id, from.shard, being_written, cx);
            }
            Notice::Released(id) => self.delegate.on_released(id, cx),
            Notice::AskRelease(id) => {
                let has_leader = self.group.known_leader().is_some() && !self.group.awaits_slow_disks();
                self.delegate.on_ask_release(from, id, has_leader, cx)
            }
        }
    }

    fn on_routing(&mut self, from: NodeId, routing: Routing) {
        let cx = &mut self.cx;
        match routing {
            Routing::Missing(complaint) if self.group.follows() => self.group.on_missing(from, complaint, cx),
            Routing::Following(ballot) => self.directory.hear_follower(from, ballot, cx),
            Routing::WhoLeads | Routing::Missing(_) => self.on_who_leads(from),
            Routing::Leading(ballot, origin) => self.on_leading(from, ballot, origin),
            Routing::AskHolds(position) => self.on_ask_holds(from, position),
            Routing::Holds(position, diverged) => {
                self.learner.logs.on_answer(from.shard, position, diverged, cx)
            }
            Routing::Origin(origin) => self.directory.correct_origin(from.shard, origin),
            Routing::Bridging(message) => crate::group::outages::receive(&self.group, from, message, cx),
            Routing::ShardTime(time) => self.directory.set_time(from.shard, time, cx),
            // Giving way to a higher ballot is always safe. The next election then picks one above it.
            Routing::HigherBallot(ballot) if self.group.start().is_some() => self.group.observe(ballot, cx),
            Routing::HigherBallot(_) => {}
            Routing::Gossip(map) => {
                self.gossip.receive(from, &map, cx);
                self.compare_rosters(from, map.roster_version)
            }
            Routing::AskRoster(version) => self.compare_rosters(from, version),
            Routing::Roster(map) => cx.learn_map(&map.roster, &map.moved),
            Routing::HandedOver(ballot, replica) => {
                self.directory.hand_over(ballot, NodeId { replica, ..from }, cx)
            }
            Routing::NotLeader(followed) => {
                self.directory.learn(from.shard, followed.unwrap_or_default());
                self.directory.lose(from, cx);
            }
        }
    }

    fn on_evidence(&mut self, from: NodeId, evidence: Evidence) {
        let cx = &mut self.cx;
        if let Some(ballot) = evidence.ballot() {
            self.directory.check_ballot(from, ballot, self.learner.held(from.shard).ballot, cx);
            self.directory.hear_from(from.shard, ballot);
            self.directory.saw_leading(from, cx);
            if from.shard == cx.me.shard {
                self.group.observe(ballot, cx);
            }
        }
        if matches!(&evidence, Evidence::Proposal(proposal) if proposal.has_small_disk) {
            self.directory.hear_small_disk(from.shard, cx);
        }
        self.directory.hear(from);
        self.learner.hear(from.shard, evidence, cx);
    }

    fn on_request(&mut self, from: NodeId, request: Request) {
        let cx = &mut self.cx;
        // Clients that only wait leave a shard idle.
        if self.scheduler.is_none() || !matches!(request, Request::Await(_)) {
            self.group.on_leader_needed(cx);
        }
        self.directory.hear_request(from, cx);
        // A serving leader empties this queue before it next sleeps, and delegates' windows bound the writes
        // in it. They do not bound reads, because a delegate gives those up and sends new ones.
        let is_bounded =
            self.scheduler.is_some() && !matches!(request, Request::Read(..) | Request::OptimisticRead(..));
        if is_bounded || self.leader_queue.len() < 2 * cx.settings.limits.open {
            let is_sparse = request.is_sparse();
            self.leader_queue.push((from, request), is_sparse);
        }
    }

    fn on_leading(&mut self, from: NodeId, ballot: Ballot, origin: OriginTag) {
        let cx = &mut self.cx;
        self.learner.logs.check(from.shard, ballot, cx);
        self.directory.set_origin(from.shard, origin);
        self.directory.check_ballot(from, ballot, self.learner.held(from.shard).ballot, cx);
        self.directory.confirm(from.shard, ballot);
        self.directory.saw_leading(from, cx);
        self.delegate.on_leader_verified();
    }

    /// Only the leader of a later ballot is sure to have every block that a majority has acked.
    fn on_ask_holds(&mut self, from: NodeId, position: Position) {
        if self.group.start().is_some() && self.group.promised() > position.ballot {
            let history = self.group.log().history();
            let diverged = (!history.holds(position)).then(|| history.start_of(position.index).index);
            self.cx.send(from, Routing::Holds(position, diverged));
        }
    }

    fn on_who_leads(&mut self, from: NodeId) {
        self.group.on_leader_needed(&mut self.cx);
        match &self.scheduler {
            Some(scheduler) if !self.group.is_log_full(&self.cx) => {
                let leading = Routing::Leading(scheduler.ballot(), self.cx.origin());
                say_leading(&self.group, from, leading, &mut self.cx);
            }
            None if !self.group.follows() && !self.leader_queries.contains(&from) => {
                self.leader_queries.push(from)
            }
            _ => {}
        }
    }

    fn receive_from_peer(&mut self, from: NodeId, header: &GroupHeader, message: GroupMessage) {
        let Self { cx, group, .. } = self;
        if !group.meet(from, *header.epochs, &message, cx) {
            return;
        }
        cx.peers_keep_tokens_ms[usize::from(from.replica)] = header.keep_tokens_ms;
        if let Some(message) = group.screen(header.origin, message, cx) {
            group.receive(from, message, cx);
        }
        // Afterwards, for the message may have brought that leader's first block.
        let time = header.time.filter(|time| group.log().history().has_leader(time.ballot));
        if header.origin == cx.header.origin {
            cx.shard_clock.hear(time, cx.monotonic_us);
        }
    }

    /// Passes work between the components until none has any left.
    pub(super) fn work(&mut self, store: &impl View) {
        loop {
            while !self.cx.loopback.is_empty() {
                for _ in 0..self.warm_loopback() {
                    let message = pop_rewinding(&mut self.cx.loopback).expect("it was just warmed");
                    self.receive(self.cx.me, message);
                }
            }
            self.apply_queue.checkpoint_wanted_at = self.mover.wanted_checkpoint;
            self.apply_queue.advance(&self.group, &mut self.logged, &mut self.cx);
            self.learn_committed_slots();
            self.follow_group();
            self.advance_registry();
            self.group.relay(self.learner.held(self.cx.me.shard), &mut self.cx);

            let mut env = env_of!(self);
            let Self { delegate, scheduler, leader_queue, counter, .. } = self;
            while let Some(shard) = env.directory.poll_found() {
                // Parts first: a status query that overtook its part would get the transaction refused.
                delegate.on_leader_found(shard, env.directory, env.cx);
                scheduler
                    .iter_mut()
                    .for_each(|scheduler| scheduler.reporter().on_leader_found(shard, &mut env));
                self.waiters.on_leader_found(shard, env.cx);
                self.listener.on_leader_found(shard);
                self.reporter.remind(shard);
            }
            if let Some(scheduler) = scheduler {
                scheduler.catch_up(self.apply_queue.applied(), &mut env);
                delegate.answer_direct(env.group.leader().read_index.confirmed, env.group.commit(), env.cx);
                serve_requests(scheduler, (leader_queue, delegate), counter, store, &mut env);
            }
            delegate.send_unserved(env.directory, env.cx);
            loop {
                let mut warmed = 0;
                while env.learner.unpolled().len() > 0 {
                    if warmed == 0 {
                        warmed = warm_learned(env.learner, scheduler.as_ref(), delegate, env.cx.me);
                    }
                    warmed -= 1;
                    let (id, learned) = env.learner.poll().expect("it was just warmed");
                    scheduler.iter_mut().for_each(|scheduler| scheduler.on_learned(id, &learned, &mut env));
                    delegate.on_learned(id, learned, env.cx);
                }
                if !scheduler.as_mut().is_some_and(|scheduler| scheduler.run(store, &mut env)) {
                    break;
                }
            }
            self.active_expiry.advance(scheduler.as_mut(), delegate, env.cx);
            self.mover.advance(scheduler.as_mut(), delegate, &mut env);
            delegate.advance(env.directory, env.cx);
            scheduler.iter_mut().for_each(|scheduler| scheduler.wake_waiters(store, env.cx));
            self.waiters.advance(env.directory, env.cx);
            if let Some(scheduler) = scheduler {
                scheduler.answer_polls(&self.apply_queue.backlog, &mut env);
            }
            self.listener.advance(env.directory, env.cx);
            self.reporter.advance(&self.listener, env.directory, env.cx);
            if self.cx.loopback.is_empty() && !self.delegate.has_unserved() {
                return;
            }
        }
    }

    /// Starts or stops the scheduler when the leadership changes, and rejects requests that only a leader can serve.
    fn follow_group(&mut self) {
        self.announce_succession();
        let Self { cx, group, logged, apply_queue, learner, directory, .. } = self;
        self.delegate.set_incarnation(group.incarnation(), cx);
        let start = group.start();
        if let Some(old) =
            self.scheduler.take_if(|scheduler| start.is_none() || scheduler.ballot() != group.promised())
        {
            *logged = Default::default();
            self.delegate.on_stepped_down(directory, cx);
            old.key_snapshots.drop_all(cx);
            self.mover.stop(cx);
            cx.shard_clock.step_down(cx.monotonic_us);
            // These would otherwise notice the change only by a timeout. Once they find a leader, they ask it again.
            for delegate in old.waiting_nodes(cx.me) {
                if !group.leads_or_campaigns() {
                    cx.send(delegate, Routing::NotLeader(group.known_leader()));
                } else if !self.leader_queries.contains(&delegate) {
                    self.leader_queries.push(delegate);
                }
            }
            // After a fence the replica is re-elected at once. It keeps the parts that it had not logged, so that
            // they need not be resent.
            let parts = old.parts_after(group.log().tail().index).filter(|_| group.leads_or_campaigns());
            parts.chain(self.counter.drain()).for_each(|part| self.leader_queue.push(part, false));
        }
        if let Some(start) =
            start.filter(|_| self.scheduler.is_none() && Some(apply_queue.applied()) >= group.serves_from())
        {
            directory.confirm(cx.me.shard, group.promised());
            let mut env = Env { group, logged, txn_table: apply_queue.txn_table(), learner, directory, cx };
            self.scheduler = Some(Scheduler::new(start, &mut env));
            self.leader_queries.drain(..).for_each(|asker| {
                say_leading(group, asker, Routing::Leading(group.promised(), cx.origin()), cx)
            });
        }
        if directory.is_waiting_for(cx.me.shard) && group.follows() {
            group.on_leader_needed(cx);
        }
        if let Some(scheduler) = &self.scheduler
            && group.leader().must_report_no_majority(cx)
        {
            let mut waiting = scheduler.readers(cx);
            waiting.extend(scheduler.queues().leaders_awaiting_votes(directory, cx));
            for delegate in waiting {
                cx.send(delegate, Notice::NoMajority);
            }
        }
        directory.set_own_leader(group.known_leader(), group.awaits_slow_disks(), cx);
        self.delegate.set_direct(self.scheduler.is_some() && !group.awaits_slow_disks(), directory, cx);
        self.gossip.set_own_leader(group.known_leader(), cx);
        if group.follows() {
            cx.shard_clock.follow(group.known_leader());
            self.leader_queries.clear();
        }
        if !group.leads_or_campaigns() {
            let mut askers: Vec<_> =
                std::iter::from_fn(|| self.leader_queue.pop()).map(|(from, _)| from).collect();
            askers.dedup();
            for asker in askers {
                group
                    .handed_over()
                    .inspect(|&(ballot, heir)| cx.send(asker, Routing::HandedOver(ballot, heir)));
                cx.send(asker, Routing::NotLeader(group.known_leader()));
            }
        }
    }

    pub(super) fn sweep(&mut self, store: &impl View) {
        let Self { cx, learner, directory, .. } = self;
        let steps_before = cx.steps;
        cx.send_overdue();
        directory.sweep(cx);
        let (commit, tail) = (self.group.commit(), self.group.log().tail().index);
        self.delegate.sweep((self.scheduler.is_some() && commit < tail).then_some(commit), directory, cx);
        if cx.now_us >= self.tidy_us {
            self.tidy_us = cx.now_us + cx.timing.quorum_us;
            learner.tidy(cx);
            learner.logs.repeat(cx);
        }
        if let Some(scheduler) = &mut self.scheduler {
            scheduler.sweep(store, &mut env_of!(self));
        }
        self.sweep_us = self.cx.now_us + self.cx.timing.rest_after_sweep_us(self.cx.steps - steps_before);
    }
}

/// Gives the scheduler as many requests as it takes: those of other nodes, and then the delegate's direct ones.
#[inline]
fn serve_requests(
    scheduler: &mut Scheduler,
    (leader_queue, delegate): (&mut Lanes<(NodeId, Request)>, &mut Delegate),
    counter: &mut Counter,
    store: &impl View,
    env: &mut Env,
) {
    while scheduler.throttle.takes_requests(env.cx)
        && let Some((from, request)) = leader_queue.pop()
    {
        warm_backlog(leader_queue, scheduler);
        if let Some(request) = counter.admit(from, request, env.cx) {
            scheduler.receive(from, request, store, env);
        }
    }
    while scheduler.throttle.takes_requests(env.cx)
        && let Some((from, request)) = counter.poll(env.cx)
    {
        scheduler.receive(from, request, store, env);
    }
    while scheduler.throttle.takes_requests(env.cx)
        && let Some((request, is_witnessed)) = delegate.next_unserved(env.directory, env.cx)
    {
        let counted = counter.admit(env.cx.me, request, env.cx);
        let result = counted.and_then(|it| scheduler.receive_direct(it, is_witnessed, store, env));
        delegate.on_served(result, env.directory, env.cx);
    }
}

/// The shard's time goes first, because `leading` makes its receiver send the parts that have waited for it.
fn say_leading(group: &Group, to: NodeId, leading: Routing, cx: &mut Context) {
    cx.send(to, Routing::ShardTime(cx.leaders_time()));
    group.send_as_leader(to, leading, cx);
}
