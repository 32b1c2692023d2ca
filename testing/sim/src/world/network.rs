//! The network, which delays, drops, duplicates and holds back messages.

use skein_protocol::{Message, NodeId, TxnId};

use super::{Event, Input, Topic, World, trace};
use crate::check::CheckResult;
use crate::coverage::Observation;

/// A request or an answer larger than this takes the bulk link.
const BULK_BYTES: u64 = 8 << 10;

/// How often more of a large message comes.
const ARRIVING_EVERY_US: usize = 10_000;

/// One direction between two nodes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Link {
    /// What arrives before then is lost.
    cut_until_us: u64,
    /// What arrives before then waits, as it would in a connection that stalls.
    held_until_us: u64,
    /// The same for large requests and answers only, which have a connection of their own.
    bulk_held_until_us: u64,
    /// What each message takes beyond the usual delay.
    extra_us: u64,
    /// Its speed, if that is limited.
    bytes_per_us: Option<u64>,
    /// When the main and the bulk connection will have sent all that they were given.
    busy_until_us: [u64; 2],
    /// Something has been sent over it, so there is a connection to break.
    used: bool,
}

impl World {
    fn link_number(&self, from: NodeId, to: NodeId) -> usize {
        self.number(self.replica_on(from)) * self.node_count() + self.number(self.replica_on(to))
    }

    /// Loses all that `from` sends to `to` for a while, and what is on its way.
    pub fn cut(&mut self, from: NodeId, to: NodeId, for_us: u64) {
        let link = self.link_number(from, to);
        self.links[link].cut_until_us = self.links[link].cut_until_us.max(self.now_us + for_us);
    }

    /// Ends every cut.
    pub fn heal(&mut self) {
        self.links.iter_mut().for_each(|link| link.cut_until_us = 0);
    }

    /// Holds back all that `from` sends to `to` for a while, and then delivers it.
    pub fn hold(&mut self, from: NodeId, to: NodeId, for_us: u64) {
        let link = self.link_number(from, to);
        self.links[link].held_until_us = self.links[link].held_until_us.max(self.now_us + for_us);
    }

    /// The same for large requests and answers only.
    pub fn hold_bulk(&mut self, from: NodeId, to: NodeId, for_us: u64) {
        let link = self.link_number(from, to);
        self.links[link].bulk_held_until_us = self.now_us + for_us;
    }

    /// Makes all that `from` sends to `to` take this much longer from now on.
    pub fn lengthen(&mut self, from: NodeId, to: NodeId, by_us: u64) {
        let link = self.link_number(from, to);
        self.links[link].extra_us = by_us;
    }

    /// Gives the link a speed. Each of its two connections sends in order, and does not slow the other.
    pub fn limit_speed(&mut self, from: NodeId, to: NodeId, bytes_per_us: u64) {
        let link = self.link_number(from, to);
        self.links[link].bytes_per_us = Some(bytes_per_us);
    }

    /// Queues a message on its connection, and returns how long it takes until all of it has left.
    fn transmit(&mut self, from: NodeId, to: NodeId, message: &Message) -> u64 {
        let link = self.link_number(from, to);
        let Some(bytes_per_us) = self.links[link].bytes_per_us else { return 0 };
        let bytes = postcard::to_stdvec(message).expect("a message can be encoded").len() as u64;
        let is_bulk = message.payload_bytes() > BULK_BYTES;
        let busy_until_us = &mut self.links[link].busy_until_us[usize::from(is_bulk)];
        let begins_us = busy_until_us.saturating_sub(self.now_us);
        let ends_us = begins_us + bytes / bytes_per_us;
        *busy_until_us = self.now_us + ends_us;
        let read = if let Message::ReadReply(id, _) = message { Some(*id) } else { None };
        for after_us in (begins_us..ends_us).step_by(ARRIVING_EVERY_US).skip(1) {
            self.input(after_us, to, Input::Replica(skein_protocol::Input::Arriving(from, read)));
        }
        ends_us
    }

    /// For a while, keeps telling `to` that part of a large message has come from `from`, whether or not it has. `read` is the
    /// read that the message answers.
    pub fn hint_arriving(&mut self, from: NodeId, to: NodeId, read: Option<TxnId>, for_us: u64) {
        for after_us in (0..for_us).step_by(ARRIVING_EVERY_US) {
            self.input(after_us, to, Input::Replica(skein_protocol::Input::Arriving(from, read)));
        }
    }

    /// Tells `node` that its connection with `peer` broke, whether or not it did.
    pub fn hint_lost(&mut self, node: NodeId, peer: NodeId, after_us: u64) {
        if self.links[self.link_number(node, peer)].used || self.links[self.link_number(peer, node)].used {
            self.input(after_us, node, Input::Replica(skein_protocol::Input::PeerLost(peer)));
        }
    }

    /// Opens a connection to `peer`, whose process answers unless it is paused, however busy its event loop is.
    pub(super) fn check_alive(&mut self, node: NodeId, peer: NodeId, asked_us: u64) {
        if !self.can_reach(node, peer)
            || !self.can_reach(peer, node)
            || self.rng.percent(self.conditions.loss_percent)
        {
            return;
        }
        let links = [self.link_number(node, peer), self.link_number(peer, node)];
        let [there_us, back_us] = links.map(|link| self.links[link].held_until_us);
        let blocked_us =
            self.machine(peer).paused_until_us.max(there_us).max(back_us).saturating_sub(self.now_us);
        let round_trip_us: u64 =
            links.map(|link| self.conditions.transit_us(link, "check", &mut self.rng)).iter().sum();
        // Among sites, a check that ignored the length of its links would hide timers that are too short for them.
        let has_sites = !self.settings.geography.0.is_empty();
        let round_trip_us = round_trip_us
            + if has_sites { links.map(|link| self.links[link].extra_us).iter().sum() } else { 0 };
        self.input(
            blocked_us + 2 * round_trip_us,
            node,
            Input::Replica(skein_protocol::Input::Alive { asked_us }),
        );
    }

    pub(super) fn can_reach(&self, from: NodeId, to: NodeId) -> bool {
        self.machine(to).process.is_some()
            && self.links[self.link_number(from, to)].cut_until_us <= self.now_us
    }

    pub(super) fn send(&mut self, from: NodeId, to: NodeId, message: Message) {
        let link = self.link_number(from, to);
        self.links[link].used = true;
        let receiver = self.counterpart(from, to).unwrap_or(to);
        let lost = self.rng.percent(self.conditions.loss_percent)
            || self.conditions.lost_kind.is_some_and(|kind| kind == message.kind());
        if (lost || !self.can_reach(from, receiver)) && self.rng.percent(self.conditions.give_back_percent) {
            self.coverage.observe(Observation::MessageGivenBack);
            self.trace(from, Topic::Fault, || format!("gets back, for {to:?}: {}", trace::message(&message)));
            let after_us = self.rng.up_to(4 * self.conditions.delay_us);
            return self.input(after_us, from, Input::Replica(skein_protocol::Input::Unsent(to, message)));
        }
        if lost {
            return self.lose(from, to, &message);
        }
        if self.rng.percent(self.conditions.repeat_percent) {
            self.coverage.observe(Observation::MessageRepeated);
            // A duplicate does most harm once all have forgotten the original.
            let late_us = self.rng.up_to(2 * self.conditions.straggle_us);
            self.dispatch(late_us, from, to, message.clone());
        }
        let transit_us = match &mut self.noise {
            Some(noise) => noise.transit_us(from, to, self.now_us),
            None => self.conditions.transit_us(link, message.kind(), &mut self.rng),
        };
        let sending_us = self.transmit(from, to, &message);
        self.dispatch(sending_us + transit_us + self.links[link].extra_us, from, to, message);
    }

    fn dispatch(&mut self, after_us: u64, from: NodeId, to: NodeId, message: Message) {
        let (process_id, from) = (self.machine(from).process_id, self.replica_on(from));
        self.event_queue.add(self.now_us + after_us, Event::Arrival { from, process_id, to, message });
    }

    pub(super) fn arrive(
        &mut self,
        from: NodeId,
        process_id: u32,
        to: NodeId,
        message: Message,
    ) -> CheckResult {
        let Link { mut held_until_us, bulk_held_until_us, .. } = self.links[self.link_number(from, to)];
        if bulk_held_until_us > held_until_us && message.payload_bytes() > BULK_BYTES {
            held_until_us = bulk_held_until_us;
        }
        if held_until_us > self.now_us {
            self.event_queue.add(held_until_us, Event::Arrival { from, process_id, to, message });
            return Ok(());
        }
        let unflushed_percent = self.machine(from).unflushed_percent;
        let died_with_sender =
            self.find_process(from, process_id).is_none() && self.rng.percent(unflushed_percent);
        let counterpart = self.find_process(from, process_id).and_then(|sender| self.counterpart(sender, to));
        let to = counterpart.unwrap_or_else(|| self.recipient(to, from.shard != to.shard));
        if died_with_sender || !self.can_reach(from, to) {
            self.lose(from, to, &message);
            return Ok(());
        }
        self.deliver_input(to, Input::Message(from, message))
    }

    fn lose(&mut self, from: NodeId, to: NodeId, message: &Message) {
        self.coverage.observe(Observation::MessageLost);
        self.trace(to, Topic::of(message), || format!("misses from {from:?}: {}", trace::message(message)));
    }
}
