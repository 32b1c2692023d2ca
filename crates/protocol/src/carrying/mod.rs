//! Followers carry a leader's packets to and from other shards, while it has more of them than its [budget](PacketBudget).
//!
//! Among many shards, hardly two messages share a packet, and on a small machine packets cost more than the transactions do. But a leader
//! and its followers exchange packets anyway, and any number of [`Parcel`]s can ride on those. Each **carrier** adds a hop and a machine that
//! may stall, so a leader gives up as little as it can:
//!
//! 1. First the **patient** messages, which no client waits for, and which only free keys at a leader that nobody is waiting at.
//! 2. If it is still over its budget, also the **urgent** ones, on as many of its links as it takes.
//!
//! This only routes what the rest of the replica has sent in a turn. Messages may be lost, repeated or reordered anyway, so it can cost time,
//! but never a right answer. Only the two shards' own replicas take part.
//!
//! A sender keeps its parcels for a while, and sends them again directly if a carrier [stalls](followers). It does so too when either node asks for
//! something again. If such a copy arrives first, a carrier's other link is broken, and the two go without carriers for a while.
//! `journal/carriers.md` has the measurements.

mod arrivals;
mod demand;
mod followers;
mod partner;

use std::collections::VecDeque;

use skein_data::{Level, Map};

use self::demand::Demand;
pub(crate) use self::demand::Outcomes;
use self::followers::Followers;
pub(crate) use self::followers::Rounds;
use self::partner::{Partner, Urgency, asks_again};
use crate::context::Context;
use crate::{Carriers, Effect, MAX_REPLICAS, Mark, Message, NodeId, PacketBudget, Parcel, Trip};

/// For how many `quorum_us` two nodes do without carriers once a parcel has gone missing.
const DIRECT_QUORUMS: u64 = 2;

#[derive(Clone, Debug, Default)]
pub(crate) struct Carrying {
    demand: Demand,
    followers: Followers,
    partners: Map<NodeId, Partner>,
    /// The parcels that it has lately given to carriers, the oldest first.
    kept: VecDeque<Kept>,
    /// The parcels that wait for a packet to each replica of its own shard.
    held: [Held; MAX_REPLICAS],
    /// The nodes of other shards that this turn sends to. It is empty between turns.
    bundles: Vec<Bundle>,
}

#[derive(Clone, Debug)]
struct Kept {
    sent_us: u64,
    first_hop: NodeId,
    parcel: Parcel,
}

#[derive(Clone, Debug, Default)]
struct Held {
    parcels: Vec<Parcel>,
    due_us: Option<u64>,
    /// When the last packet went to that replica.
    sent_us: u64,
}

#[derive(Clone, Debug)]
struct Bundle {
    to: NodeId,
    /// The greatest of its messages'.
    urgency: Urgency,
    /// Some of them could have been carried.
    is_traffic: bool,
    /// If it is carried, its first hop and the replica at which it enters the other shard.
    route: Option<(NodeId, u8)>,
    contents: Vec<u8>,
}

impl Carrying {
    /// Routes the messages of the turn that is ending, and returns when it next has work. Only a leader gives `leading`.
    pub fn dispatch(&mut self, leading: Option<(Rounds, Outcomes)>, cx: &mut Context) -> u64 {
        let budget = cx.settings.packet_budget.filter(|_| cx.settings.level >= Level::DATABASES);
        if let Some(budget) = budget {
            let (rounds, outcomes) = leading.unzip();
            self.demand.advance(outcomes.unwrap_or_default(), cx);
            for (replica, lag_us) in self.followers.watch(rounds, cx) {
                self.leave_carrier(replica, lag_us, budget, cx);
            }
            self.bundle(cx);
            self.pack(budget, cx);
        } else if self.held.iter().all(|held| held.due_us.is_none()) {
            return u64::MAX;
        }
        while self.kept.pop_front_if(|kept| cx.now_us - kept.sent_us > 2 * cx.timing.retry_us).is_some() {}
        self.release_held(cx)
    }

    fn bundle(&mut self, cx: &mut Context) {
        let mut troubled = Vec::new();
        for (to, message) in cx.effects.sends().filter(|(to, message)| is_routed(*to, message, cx.me)) {
            let urgency = self.partners.entry(to).or_default().classify(to, message, cx.me);
            troubled.extend((urgency == Urgency::Repair).then_some(to));
            let is_traffic = urgency <= Urgency::Urgent;
            match self.bundles.iter_mut().find(|bundle| bundle.to == to) {
                Some(it) => {
                    (it.urgency, it.is_traffic) = (it.urgency.max(urgency), it.is_traffic || is_traffic)
                }
                None => {
                    self.bundles.push(Bundle { to, urgency, is_traffic, route: None, contents: Vec::new() })
                }
            }
        }
        troubled.into_iter().for_each(|node| self.on_doubt(node, cx));
    }

    /// Chooses each bundle's route, and turns the messages of those that are carried into parcels.
    fn pack(&mut self, budget: PacketBudget, cx: &mut Context) {
        let mut bundles = std::mem::take(&mut self.bundles);
        for bundle in bundles.iter_mut().filter(|bundle| bundle.is_traffic) {
            let (to, own) = (bundle.to, self.own_carriers(bundle.to, budget, cx));
            let partner = self.partners.get_mut(&to).expect("it has just been sent something");
            partner.tell(own, cx).into_iter().for_each(|news| cx.emit(Effect::Send(to, news)));
            let theirs = partner.carriers(cx);
            if theirs.patient.is_none() {
                bundle.urgency = bundle.urgency.max(Urgency::Urgent);
            }
            self.demand.count(bundle.urgency > Urgency::Patient);
            let (first, entry) = match bundle.urgency {
                Urgency::Patient => {
                    let own = self.followers.choose(to, Urgency::Patient, cx);
                    (own.filter(|_| self.demand.is_over(budget)), theirs.patient)
                }
                Urgency::Urgent => (own.urgent, theirs.urgent),
                Urgency::Direct | Urgency::Repair => (None, None),
            };
            if first.or(entry).is_some() && !self.partners[&to].is_direct(cx) {
                let entry = entry.unwrap_or(to.replica);
                let outside = NodeId { replica: entry, ..to };
                bundle.route = Some((first.map_or(outside, |replica| NodeId { replica, ..cx.me }), entry));
            }
        }
        bundles.retain(|bundle| bundle.route.is_some());
        if !bundles.is_empty() {
            let me = cx.me;
            cx.effects.retain_sends(|to, message| {
                let bundle = bundles.iter_mut().find(|it| it.to == to && is_routed(to, message, me));
                bundle.map(|bundle| crate::encode(message, &mut bundle.contents)).is_none()
            });
        }
        for Bundle { to, urgency, route, contents, .. } in bundles.drain(..) {
            let (first_hop, entry) = route.expect("the others have been dropped");
            let is_urgent = urgency == Urgency::Urgent;
            cx.mark(if is_urgent { Mark::UrgentParcel } else { Mark::PatientParcel });
            let (number, trip) = (self.partners.entry(to).or_default().next_number(), Trip::Carried);
            let parcel =
                Parcel { from: cx.me, to, entry, is_urgent, number, trip, contents: contents.into() };
            self.kept.push_back(Kept { sent_us: cx.now_us, first_hop, parcel: parcel.clone() });
            self.pass(first_hop, parcel, cx);
        }
        self.bundles = bundles;
    }

    fn own_urgent(&self, partner: NodeId, budget: PacketBudget, cx: &Context) -> Option<u8> {
        let sheds = self.demand.sheds(partner.shard, budget);
        self.followers.choose(partner, Urgency::Urgent, cx).filter(|_| sheds)
    }

    /// The followers that are to take this partner's parcels.
    fn own_carriers(&self, partner: NodeId, budget: PacketBudget, cx: &Context) -> Carriers {
        let can_wait = self.demand.is_over(budget) && self.demand.is_patient(cx);
        Carriers {
            patient: self.followers.choose(partner, Urgency::Patient, cx).filter(|_| can_wait),
            urgent: self.own_urgent(partner, budget, cx),
            ..Carriers::default()
        }
    }

    /// One of its followers has fallen behind by `lag_us`. What that may be sitting on is sent again, in both directions.
    fn leave_carrier(&mut self, replica: u8, lag_us: u64, budget: PacketBudget, cx: &mut Context) {
        // It may have stalled before the round that shows it, and the news takes time too.
        let (carrier, for_us) = (NodeId { replica, ..cx.me }, lag_us + cx.timing.probe_us / 2);
        let is_patient_left = self.followers.is_shunned(replica, Urgency::Patient, cx);
        self.resend(
            Trip::Resent,
            |kept, age_us| {
                age_us <= for_us && kept.first_hop == carrier && (kept.parcel.is_urgent || is_patient_left)
            },
            cx,
        );
        let users = self.partners.iter().filter(|(_, it)| it.uses(replica, is_patient_left, cx));
        for to in Vec::from_iter(users.map(|(&node, _)| node)) {
            let stalled = Some((replica, for_us.try_into().unwrap_or(u32::MAX)));
            let own = Carriers { stalled, ..self.own_carriers(to, budget, cx) };
            let news = self.partners.get_mut(&to).and_then(|partner| partner.tell(own, cx));
            news.into_iter().for_each(|news| cx.emit(Effect::Send(to, news)));
        }
    }

    /// Sends the `doubtful` parcels straight to their receivers. They stay parcels, for a host may give a plain message back as one that has
    /// never left this node.
    fn resend(&mut self, trip: Trip, doubtful: impl Fn(&Kept, u64) -> bool, cx: &mut Context) {
        cx.count_steps(self.kept.len() / 8);
        self.kept.retain(|kept| {
            let is_due = doubtful(kept, cx.now_us - kept.sent_us);
            if is_due {
                cx.mark(Mark::ParcelResent);
                cx.send(kept.parcel.to, Parcel { trip, ..kept.parcel.clone() });
            }
            !is_due
        });
    }

    #[inline]
    pub fn on_message(&mut self, from: NodeId, message: &Message, cx: &mut Context) {
        if asks_again(message) {
            self.on_doubt(from, cx);
        }
    }

    /// A message to or from `node` may have been lost. More likely one of the two is overloaded, and needs its carriers more than ever. So they
    /// stay, but for this turn, unless the copies show that the originals have not arrived.
    fn on_doubt(&mut self, node: NodeId, cx: &mut Context) {
        if self.partners.get_mut(&node).is_some_and(|partner| partner.go_direct(1, cx)) {
            let overdue_us = cx.timing.retry_us / 2;
            self.resend(Trip::Overdue, |it, age_us| it.parcel.to == node && age_us > overdue_us, cx);
        }
    }

    /// Parcels to or from `node` do not arrive.
    pub fn on_broken(&mut self, node: NodeId, cx: &mut Context) {
        cx.mark(Mark::WentDirect);
        self.partners.entry(node).or_default().go_direct(DIRECT_QUORUMS * cx.timing.quorum_us, cx);
        self.resend(Trip::Resent, |it, _| it.parcel.to == node, cx);
    }

    pub fn on_carriers(&mut self, from: NodeId, carriers: Carriers, cx: &mut Context) {
        if carriers.patient.max(carriers.urgent) >= Some(cx.settings.replicas) {
            return;
        }
        self.partners.entry(from).or_default().hear(carriers, cx);
        if carriers.are_broken {
            self.on_broken(from, cx);
        } else if let Some((replica, for_us)) = carriers.stalled {
            let is_left =
                |it: &Parcel| it.entry == replica && (it.is_urgent || carriers.patient != Some(replica));
            self.resend(
                Trip::Resent,
                |it, age_us| it.parcel.to == from && is_left(&it.parcel) && age_us <= for_us.into(),
                cx,
            );
        }
    }

    /// A parcel has reached its last receiver. Returns false if it has been here before.
    pub fn on_arrival(&mut self, parcel: &Parcel, cx: &mut Context) -> bool {
        let partner = self.partners.entry(parcel.from).or_default();
        let is_first = partner.arrivals.insert(parcel.number);
        if is_first && parcel.trip == Trip::Overdue {
            cx.send(parcel.from, Carriers { are_broken: true, ..Carriers::default() });
            self.on_broken(parcel.from, cx);
        }
        // A sender that has restarted uses its numbers again.
        is_first || parcel.trip == Trip::Carried
    }

    /// Passes on a parcel that is for another node.
    pub fn on_parcel(&mut self, parcel: Parcel, cx: &mut Context) {
        let replica = if parcel.to.shard == cx.me.shard { parcel.to.replica } else { parcel.entry };
        if replica < cx.settings.replicas {
            self.pass(NodeId { replica, ..parcel.to }, parcel, cx);
        }
    }

    fn pass(&mut self, hop: NodeId, parcel: Parcel, cx: &mut Context) {
        if hop.shard != cx.me.shard {
            return cx.send(hop, parcel);
        }
        let held = &mut self.held[usize::from(hop.replica)];
        let due_us = if parcel.is_urgent {
            held.sent_us + cx.timing.pace_us
        } else {
            cx.now_us + cx.timing.sweep_us + cx.pacing.rest_us()
        };
        held.due_us = Some(held.due_us.map_or(due_us, |earlier_us| earlier_us.min(due_us)));
        held.parcels.push(parcel);
    }

    /// Sends the parcels that are due, or that have a packet to ride on. Returns when the next are due.
    fn release_held(&mut self, cx: &mut Context) -> u64 {
        for (to, _) in cx.effects.sends().filter(|(to, _)| to.shard == cx.me.shard) {
            // A transaction's id, which a peer has made up, may name any replica as its delegate.
            let Some(held) = self.held.get_mut(usize::from(to.replica)) else { continue };
            (held.sent_us, held.due_us) = (cx.now_us, held.due_us.and(Some(cx.now_us)));
        }
        for (replica, held) in (0..).zip(&mut self.held) {
            if held.due_us.take_if(|due_us| cx.now_us >= *due_us).is_some() {
                held.sent_us = cx.now_us;
                held.parcels.drain(..).for_each(|parcel| cx.send(NodeId { replica, ..cx.me }, parcel));
            }
        }
        self.held.iter().filter_map(|held| held.due_us).min().unwrap_or(u64::MAX)
    }
}

fn is_routed(to: NodeId, message: &Message, me: NodeId) -> bool {
    to.shard != me.shard && !matches!(message, Message::Parcel(_))
}
