//! Passing on what the node has heard to the connections that have subscribed.
//!
//! A subscriber never has a gap in its messages. If it would, it is disconnected.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use skein_commands::script::ScriptHost;
use skein_commands::{RequestId, Search, Session, Subscribers};
use skein_data::{Map, Publication, SLOTS};
use skein_protocol::{Heard, Refusal};

use super::Clients;
use crate::host::Host;

/// A subscriber with more unread output is disconnected. So are all, if their frontend is this far behind.
const MAX_BEHIND_BYTES: usize = 32 << 20;

/// A turn serves no further subscriber once it has written this much.
const TURN_BYTES: isize = 1 << 20;

/// The work of passing over a subscriber of another frontend.
const SKIP_BYTES: usize = 64;

#[derive(Default)]
pub(super) struct Audience {
    /// The keys of the connections that have subscribed, by serial number. Some may have closed.
    keys: Map<u64, usize>,
    joining: Map<u64, (usize, RequestId)>,
    /// Those that did not ask for keyspace events before the subscription that they are making.
    new_to_events: BTreeSet<u64>,
    heard: VecDeque<Heard>,
    /// How many messages of the first have been passed on.
    passed_on: usize,
    /// For the receivers of the next.
    search: Search,
    heard_bytes: usize,
}

impl Audience {
    pub fn is_behind(&self) -> bool {
        !self.heard.is_empty()
    }

    fn on_joined(&mut self, serial: u64, all: Option<&Subscribers>) {
        match all.is_some_and(|all| all.asks_for_key_events(serial)) {
            true => self.new_to_events.remove(&serial),
            false => self.new_to_events.insert(serial),
        };
    }

    /// Keyspace events have had a gap until the leaders knew of their first subscriber. That one joins again, which takes the node past the gap.
    fn must_join_again(&mut self, serial: u64, has_room: bool, all: Option<&Subscribers>) -> bool {
        if has_room
            && self.new_to_events.contains(&serial)
            && all.is_some_and(|all| all.asks_for_key_events(serial))
        {
            return true;
        }
        self.new_to_events.remove(&serial);
        false
    }

    /// Those whose first subscription to keyspace events is not confirmed yet. `is_unconfirmed` is given a connection's key.
    fn not_owed_events(&self, mut is_unconfirmed: impl FnMut(usize) -> bool) -> BTreeSet<u64> {
        let is_spared = |serial: &u64| self.keys.get(serial).is_some_and(|&key| is_unconfirmed(key));
        self.new_to_events.iter().copied().filter(is_spared).collect()
    }
}

impl<H: Host> Clients<H> {
    /// Takes what the replica has heard.
    pub fn on_heard(&mut self, mut heard: Heard) {
        let audience = &mut self.audience;
        if let Heard::Messages(messages) = &mut heard {
            if messages.iter().any(|it| Publication::is_key_event(&it.channel, it.is_sharded)) {
                *messages = messages.iter().cloned().flat_map(Publication::for_subscribers).collect();
            }
            audience.heard_bytes += messages.iter().map(Publication::size_bytes).sum::<usize>();
        }
        audience.heard.push_back(heard);
        if audience.heard_bytes > MAX_BEHIND_BYTES {
            audience.heard.retain(|heard| !matches!(heard, Heard::Messages(_)));
            audience.heard.push_front(Heard::Missed(0..=SLOTS - 1));
            (audience.passed_on, audience.search, audience.heard_bytes) = Default::default();
        }
    }

    pub(super) fn listen(&mut self, key: usize, request: RequestId, slots: Vec<RangeInclusive<u16>>) {
        self.note_waiting(key, request);
        self.host.listen(self.clients[key].serial, slots);
    }

    pub(super) fn await_count(&mut self, key: usize, request: RequestId, slots: Vec<RangeInclusive<u16>>) {
        self.note_waiting(key, request);
        self.host.count_subscribers(Some((self.clients[key].serial, slots)));
    }

    /// Nobody waits for the change when a subscriber closes. Returns whether this needs another turn.
    #[inline]
    pub(super) fn pass_on_counts(&mut self) -> bool {
        let Some(all) = self.host.node().subscribers().filter(|all| all.take_news()) else { return false };
        let has_more = all.forget_closed();
        self.host.count_subscribers(None);
        has_more
    }

    fn note_waiting(&mut self, key: usize, request: RequestId) {
        let Self { audience, clients, .. } = self;
        if audience.keys.len() + audience.joining.len() > 4 * clients.len() {
            let is_open =
                |serial: u64, key: usize| clients.get(key).is_some_and(|client| client.serial == serial);
            audience.keys.retain(|&serial, key| is_open(serial, *key));
            audience.joining.retain(|&serial, (key, _)| is_open(serial, *key));
            audience.new_to_events.retain(|serial| audience.keys.contains_key(serial));
        }
        audience.joining.insert(clients[key].serial, (key, request));
    }

    pub(super) fn pass_on_heard(&mut self) {
        let mut budget_bytes = TURN_BYTES;
        while let Some(heard) = self.audience.heard.pop_front_if(|_| budget_bytes > 0) {
            match &heard {
                Heard::Messages(messages) => match messages.get(self.audience.passed_on) {
                    Some(message) => {
                        if self.deliver(message, &mut budget_bytes) {
                            budget_bytes -= message.size_bytes() as isize;
                            self.audience.heard_bytes -= message.size_bytes();
                            self.audience.passed_on += 1;
                            self.audience.search = Search::default();
                        }
                        self.audience.heard.push_front(heard);
                    }
                    None => self.audience.passed_on = 0,
                },
                Heard::Missed(slots) => self.disconnect_subscribers(slots),
                Heard::MissedKeyEvents => {
                    let spared = self.audience.not_owed_events(|key| {
                        self.clients.get_mut(key).is_some_and(|client| client.session.holds_confirmation())
                    });
                    self.disconnect_if(|all, serial| {
                        all.asks_for_key_events(serial) && !spared.contains(&serial)
                    });
                }
                Heard::Silence(slots) => self.note_silence(slots),
                Heard::Outage(slots) => self.disconnect_if(|all, serial| all.hears_only(serial, slots)),
                &Heard::Joined(serial) => {
                    self.audience.on_joined(serial, self.host.node().subscribers());
                    self.end_joining(serial, Session::on_listening);
                }
                &Heard::Refused(serial, shard) => self.end_joining(serial, |session, id| {
                    session.refuse_listening(id, Refusal::Unreachable(shard))
                }),
                &Heard::Counted { client, has_room } => {
                    match self.audience.must_join_again(client, has_room, self.host.node().subscribers()) {
                        true => self.host.listen(client, vec![0..=SLOTS - 1]),
                        false => self.end_joining(client, |session, id| session.on_counted(id, has_room)),
                    }
                }
            }
        }
    }

    fn end_joining(&mut self, serial: u64, end: impl FnOnce(&mut Session, RequestId)) {
        let Some((key, request)) = self.audience.joining.remove(&serial) else { return };
        let Some(client) = self.find((key, serial)) else { return };
        end(&mut client.session, request);
        if !client.has_missed_messages {
            self.audience.keys.insert(serial, key);
        }
        self.poll_soon(key);
    }

    /// Serves further receivers of a message. Returns false if the budget runs out before the last.
    fn deliver(&mut self, message: &Publication, budget_bytes: &mut isize) -> bool {
        let Audience { keys, search, .. } = &mut self.audience;
        let Some(all) = self.host.node().subscribers().filter(|_| !keys.is_empty()) else {
            return true;
        };
        let each_bytes = |serial| if keys.contains_key(&serial) { message.size_bytes() } else { SKIP_BYTES };
        let receivers =
            search.receivers(all, (&message.channel, message.is_sharded), each_bytes, budget_bytes);
        for (serial, pattern) in &receivers {
            let Some(&key) = self.audience.keys.get(serial) else { continue };
            let Some(client) = self.find((key, *serial)) else { continue };
            client.session.deliver(message, pattern.as_ref());
            let unread_bytes = client.session.output().len();
            self.flush_soon(key);
            if unread_bytes > MAX_BEHIND_BYTES {
                self.clients.remove(key);
            } else if unread_bytes > crate::connection::QUIET_BYTES {
                // One large message for thousands of subscribers must not overrun the budget for clients.
                let now_us = self.host.node().monotonic_us();
                self.observe(key, now_us);
                self.evict_due(now_us);
            }
        }
        self.audience.search.is_done()
    }

    /// The node has failed these subscribers, as by a refusal. So they are sent away if it is [not ready](Self::on_not_ready).
    fn note_silence(&mut self, slots: &RangeInclusive<u16>) {
        let Some(all) = self.host.node().subscribers() else { return };
        let now_us = self.host.node().monotonic_us();
        for (&serial, &key) in self.audience.keys.iter().filter(|(serial, _)| all.hears(**serial, slots)) {
            if self.clients.get(key).is_some_and(|client| client.serial == serial) {
                self.clients[key].refused_us = Some(now_us);
            }
        }
    }

    pub(super) fn disconnect_subscribers(&mut self, slots: &RangeInclusive<u16>) {
        self.disconnect_if(|all, serial| all.hears(serial, slots));
    }

    /// Each still gets the answers to the commands that it has begun.
    fn disconnect_if(&mut self, is_meant: impl Fn(&Subscribers, u64) -> bool) {
        let Some(all) = self.host.node().subscribers() else { return };
        for (serial, key) in Vec::from_iter(self.audience.keys.extract_if(|&serial, _| is_meant(all, serial)))
        {
            if let Some(client) = self.find((key, serial)) {
                client.has_missed_messages = true;
                client.end_input();
                self.poll_soon(key);
            }
        }
    }
}
