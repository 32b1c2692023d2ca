//! Wakes the [blocked clients](crate::waiters) of all nodes when their keys have something for them.
//!
//! A waiter holds no lock. Its key is looked at when it arrives, after each write, when its slot comes back, and whenever another waiter gives a wake-up back.
//! A list or a sorted set wakes as many as it has elements, the oldest first. A stream wakes all that it has entries for,
//! but of each consumer group only as many as it has entries that are new to that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Range, RangeInclusive};

use skein_data::{Blob, InSlot, Key, Map, Offer, Space, StreamId, Value, View, WaiterId, Want, Write};

use super::Queues;
use super::probing::Probes;
use crate::context::Context;
use crate::waiters::RENEWAL_US;
use crate::{NodeId, Notice, Wait};

/// A waiter that its node has not named for this long is forgotten.
const KEPT_US: u64 = 3 * RENEWAL_US;

/// A node that has not said by then what came of a wake-up may be dead. Its waiters at that key then make way, until it names them again.
const PATIENCE_US: u64 = 250_000;

/// The memory for the waiters of all nodes. One that finds no room is woken every [`RENEWAL_US`] instead, to look for itself.
const MAX_BYTES: usize = 256 << 20;
/// Roughly what a [`Line`] takes, and each waiter in it, besides the key.
const LINE_BYTES: usize = 2 << 10;
const WAITER_BYTES: usize = 256;

/// The most keys that are looked at in one turn.
const LOOKS_PER_TURN: usize = 1_024;

type Who = (NodeId, WaiterId);

#[derive(Clone, Debug, Default)]
pub(crate) struct AwaitedKeys {
    lines: Map<Key, Line>,
    to_look_at: VecDeque<Key>,
    looked_us: u64,
    /// When the patience with each wake-up ends.
    woken: VecDeque<(u64, Key, Who)>,
    /// The nodes whose links have closed since they last named a waiter. They get no patience.
    lost: BTreeSet<NodeId>,
    probes: Probes,
    /// The nodes that have not answered a ping, each with the keys at which its waiters are passed over. They keep their places.
    silent: BTreeMap<NodeId, BTreeSet<Key>>,
    /// What the lines take.
    bytes: usize,
    /// Those that have found no room, and when they are woken.
    turned_away: BTreeSet<Who>,
    poll_us: u64,
    arrivals: u64,
    tidy_us: u64,
}

/// The waiters of one key.
#[derive(Clone, Debug, Default)]
struct Line {
    waiters: Map<Who, Waiter>,
    /// By what they want, and then by their arrival.
    asleep: BTreeMap<(Want, u64), Who>,
    /// The places of the others.
    awake: BTreeSet<(Want, u64)>,
    /// Of a list or a sorted set.
    stock: Stock,
    /// Of each consumer group that has waiters.
    groups: BTreeMap<Blob, Stock>,
    /// Of a stream, at the last look.
    last_id: StreamId,
    /// It has been written since.
    is_written: bool,
    needs_look: bool,
}

/// What can be taken only once.
#[derive(Clone, Debug, Default)]
struct Stock {
    /// How many elements the key had at the last look.
    elements: u64,
    /// How many of those the woken waiters are expected to take.
    spoken_for: u64,
}

#[derive(Clone, Debug)]
struct Waiter {
    place: (Want, u64),
    named_us: u64,
    /// Set once it has been woken.
    due_us: Option<u64>,
}

impl Stock {
    /// Those of the `sleepers` who should be woken, now that there are so many elements and so many waiters are awake.
    fn choose<'a>(
        &mut self,
        elements: u64,
        awake: usize,
        sleepers: impl Iterator<Item = &'a Who>,
    ) -> Vec<Who> {
        let taken = std::mem::replace(&mut self.elements, elements).saturating_sub(elements);
        self.spoken_for = self.spoken_for.saturating_sub(taken).min(awake as u64);
        let spare = (elements - self.spoken_for) as usize;
        let chosen = Vec::from_iter(sleepers.copied().take(spare));
        self.spoken_for += chosen.len() as u64;
        chosen
    }
}

fn places(want: Want) -> Range<(Want, u64)> {
    (want.clone(), 0)..(want, u64::MAX)
}

impl Line {
    /// An empty one is about to be removed.
    fn size_bytes(&self, key: &Key) -> usize {
        self.waiters.len().min(1) * (LINE_BYTES + key.name.len()) + self.waiters.len() * WAITER_BYTES
    }

    fn remove(&mut self, who: Who) -> Option<Waiter> {
        self.waiters.remove(&who).inspect(|waiter| {
            self.asleep.remove(&waiter.place);
            self.awake.remove(&waiter.place);
        })
    }

    fn remove_all(&mut self, is_gone: impl Fn(Who, &Waiter) -> bool, cx: &mut Context) {
        cx.count_steps(self.waiters.len());
        self.waiters.retain(|&who, waiter| {
            let is_gone = is_gone(who, waiter);
            if is_gone {
                self.asleep.remove(&waiter.place);
                self.awake.remove(&waiter.place);
            }
            !is_gone
        });
    }

    /// From now on no element is kept for a waiter of `node`.
    fn pass_over(&mut self, node: NodeId, cx: &mut Context) {
        cx.count_steps(self.waiters.len());
        for (_, waiter) in self.waiters.iter().filter(|(who, _)| who.0 == node) {
            self.asleep.remove(&waiter.place);
            self.awake.remove(&waiter.place);
        }
    }

    /// Undoes that for those who have not been woken.
    fn take_back(&mut self, node: NodeId, cx: &mut Context) {
        cx.count_steps(self.waiters.len());
        for (&who, waiter) in self.waiters.iter().filter(|(who, it)| who.0 == node && it.due_us.is_none()) {
            self.asleep.insert(waiter.place.clone(), who);
            if let Want::NewTo(group) = &waiter.place.0 {
                self.groups.entry(group.clone()).or_default();
            }
        }
    }

    /// Whether some who wait for a stream are asleep, and whether some are awake.
    fn has_readers(&self) -> [bool; 2] {
        let first = (Want::EntryAfter(StreamId::MIN), 0);
        [self.asleep.keys().next_back(), self.awake.last()].map(|last| last >= Some(&first))
    }

    fn ask_for_look(&mut self, key: &Key, to_look_at: &mut VecDeque<Key>) {
        if !std::mem::replace(&mut self.needs_look, true) {
            to_look_at.push_back(key.clone());
        }
    }

    /// Those who should be woken now.
    fn choose(&mut self, offer: Option<Offer>) -> Vec<Who> {
        self.last_id = if let Some(Offer::ToRead(last_id)) = offer { last_id } else { StreamId::MIN };
        let sleepers = |places: Range<_>| self.asleep.range(places).map(|(_, who)| who);
        if let Some(Offer::ToTake(want, elements)) = offer {
            return self.stock.choose(elements, self.awake.len(), sleepers(places(want)));
        }
        self.stock = Stock::default();
        let Some(Offer::ToRead(last)) = offer else { return Vec::new() };
        sleepers((Want::EntryAfter(StreamId::MIN), 0)..(Want::EntryAfter(last), 0)).copied().collect()
    }

    /// The same among the consumers of groups. `count_new` counts the entries that are new to a group up to a limit, if it exists.
    fn choose_in_groups(&mut self, count_new: impl Fn(&[u8], u64) -> Option<u64>) -> Vec<Who> {
        let mut chosen = Vec::new();
        self.groups.retain(|group, stock| {
            let own = places(Want::NewTo(group.clone()));
            let awake = self.awake.range(own.clone()).count();
            let mut sleepers = self.asleep.range(own).map(|(_, who)| who).peekable();
            if sleepers.peek().is_none() {
                return awake > 0;
            }
            match count_new(group, self.waiters.len() as u64) {
                Some(entries) => chosen.extend(stock.choose(entries, awake, sleepers)),
                None => chosen.extend(sleepers),
            }
            true
        });
        chosen
    }
}

impl AwaitedKeys {
    pub fn on_waits(&mut self, from: NodeId, waits: Vec<Wait>, cx: &mut Context) {
        cx.count_steps(waits.len());
        self.lost.remove(&from);
        self.hear(from, None, cx);
        self.probes.meet(from, cx);
        let (mut strays, is_probe) = (Vec::new(), waits.is_empty());
        for Wait { waiter, key, mut want } in waits {
            // Its node has missed the news of a move. An attempt will find the new owner.
            strays.extend(want.take_if(|_| cx.settings.slots.shard_of(&key) != cx.me.shard).map(|_| waiter));
            let who = (from, waiter);
            let known = self.lines.get(&key);
            if !known.is_some_and(|line| line.waiters.contains_key(&who))
                && (want.is_none() || self.bytes >= MAX_BYTES)
            {
                self.turned_away.extend(want.map(|_| who));
                continue;
            }
            let line = self.lines.entry(key.clone()).or_default();
            let is_unchanged =
                |old: &&mut Waiter| old.due_us.is_none() && Some(&old.place.0) == want.as_ref();
            if let Some(old) = line.waiters.get_mut(&who).filter(is_unchanged) {
                old.named_us = cx.now_us;
                continue;
            }
            self.arrivals += 1;
            self.bytes -= line.size_bytes(&key);
            let arrival = line.remove(who).map_or(self.arrivals, |old| old.place.1);
            if let Some(Want::NewTo(group)) = &want {
                line.groups.entry(group.clone()).or_default();
            }
            if let Some(place) = want.map(|want| (want, arrival)) {
                line.waiters.insert(who, Waiter { place: place.clone(), named_us: cx.now_us, due_us: None });
                line.asleep.insert(place, who);
            }
            self.bytes += line.size_bytes(&key);
            line.ask_for_look(&key, &mut self.to_look_at);
        }
        if is_probe || !strays.is_empty() {
            cx.send(from, Notice::Ready(strays));
        }
    }

    /// Takes a sign of life, which may answer the ping of `sent_us`.
    pub fn hear(&mut self, node: NodeId, sent_us: Option<u64>, cx: &mut Context) {
        self.probes.hear(node, sent_us, cx);
        for key in self.silent.remove(&node).unwrap_or_default() {
            if let Some(line) = self.lines.get_mut(&key) {
                line.take_back(node, cx);
                line.ask_for_look(&key, &mut self.to_look_at);
            }
        }
    }

    fn pass_over(&mut self, node: NodeId, key: &Key, cx: &mut Context) {
        if self.silent.entry(node).or_default().insert(key.clone())
            && let Some(line) = self.lines.get_mut(key)
        {
            line.pass_over(node, cx);
            line.ask_for_look(key, &mut self.to_look_at);
        }
    }

    fn pass_over_silent(&mut self, cx: &mut Context) {
        while let Some(node) = self.probes.poll_silent(cx) {
            self.silent.entry(node).or_default();
            cx.count_steps(self.woken.len());
            let own = self.woken.iter().filter(|(.., who)| who.0 == node);
            Vec::from_iter(own.map(|(_, key, _)| key.clone()))
                .iter()
                .for_each(|key| self.pass_over(node, key, cx));
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    /// The highest id `below` this one after which entries are wanted, and the number of the last waiter who wants those.
    pub fn last_reader(&self, key: &Key, below: StreamId) -> Option<(StreamId, u64)> {
        let line = self.lines.get(key)?;
        let places = (Want::EntryAfter(StreamId::MIN), 0)..(Want::EntryAfter(below), 0);
        let asleep = line.asleep.range(places.clone()).next_back().map(|(place, _)| place);
        let (want, arrival) = asleep.max(line.awake.range(places).next_back())?;
        if let Want::EntryAfter(id) = want { Some((*id, *arrival)) } else { None }
    }

    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.lines.keys()
    }

    /// That of an awaited stream, at the last look.
    pub fn last_id(&self, key: &Key) -> Option<StreamId> {
        Some(self.lines.get(key)?.last_id)
    }

    /// The node of each waiter.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.lines.values().flat_map(|line| line.waiters.keys()).map(|(node, _)| *node)
    }

    pub fn on_lost(&mut self, node: NodeId) {
        self.lost.insert(node);
    }

    #[inline]
    pub fn on_written(&mut self, writes: &[Write]) {
        if self.lines.is_empty() {
            return;
        }
        if writes.first().is_some_and(|(key, _)| key.space == Space::All) {
            let with_groups = self.lines.iter_mut().filter(|(_, line)| !line.groups.is_empty());
            with_groups.for_each(|(key, line)| line.ask_for_look(key, &mut self.to_look_at));
        }
        for (key, _) in writes.iter().filter(|(key, _)| key.space == Space::Data) {
            if let Some(line) = self.lines.get_mut(key) {
                line.is_written = true;
                line.ask_for_look(key, &mut self.to_look_at);
            }
        }
    }

    /// Their rows were loaded, and so have passed no [write](Self::on_written).
    pub fn on_arrived(&mut self, slots: &RangeInclusive<u16>, cx: &mut Context) {
        cx.count_steps(self.lines.len());
        let arrived = self.lines.iter_mut().filter(|(key, _)| slots.contains(&key.slot()));
        arrived.for_each(|(key, line)| line.ask_for_look(key, &mut self.to_look_at));
    }

    pub fn wake_us(&self) -> u64 {
        let polls = (!self.turned_away.is_empty()).then_some(self.poll_us);
        let looks = (!self.to_look_at.is_empty()).then_some(self.looked_us + 1);
        let dues = self.woken.front().map(|(due_us, ..)| *due_us).into_iter().chain(polls).chain(looks);
        dues.chain(self.probes.wake_us()).min().filter(|_| !self.lines.is_empty()).unwrap_or(u64::MAX)
    }

    fn drop_silent(&mut self, cx: &mut Context) {
        let now_us = cx.now_us;
        while let Some((due_us, key, who)) = self.woken.pop_front_if(|(due_us, ..)| *due_us <= now_us) {
            if let Some(line) = self.lines.get_mut(&key)
                && line.waiters.get(&who).is_some_and(|waiter| waiter.due_us == Some(due_us))
            {
                self.bytes -= line.size_bytes(&key);
                line.remove_all(|(node, _), _| node == who.0, cx);
                self.bytes += line.size_bytes(&key);
                line.ask_for_look(&key, &mut self.to_look_at);
            }
        }
        if now_us >= self.tidy_us {
            self.tidy_us = now_us + KEPT_US;
            self.bytes = 0;
            self.lines.retain(|key, line| {
                line.remove_all(
                    |_, waiter| waiter.due_us.is_none() && now_us > waiter.named_us + KEPT_US,
                    cx,
                );
                self.bytes += line.size_bytes(key);
                !line.waiters.is_empty()
            });
        }
    }

    fn wake(&mut self, data: &impl View, cx: &mut Context) {
        self.drop_silent(cx);
        self.pass_over_silent(cx);
        let mut in_vain = Vec::new();
        let mut notices = BTreeMap::<NodeId, Vec<WaiterId>>::new();
        if cx.now_us >= self.poll_us {
            self.poll_us = cx.now_us + RENEWAL_US;
            cx.count_steps(self.turned_away.len());
            for (node, waiter) in std::mem::take(&mut self.turned_away) {
                notices.entry(node).or_default().push(waiter);
            }
        }
        self.looked_us = cx.now_us;
        for key in self.to_look_at.drain(..LOOKS_PER_TURN.min(self.to_look_at.len())) {
            let Some(line) = self.lines.get_mut(&key).filter(|line| !line.waiters.is_empty()) else {
                self.lines.remove(&key);
                continue;
            };
            (line.needs_look, line.is_written) = (false, false);

            let found = data.try_get(&key);
            let (is_missed, value) = (found.is_none(), found.flatten().map(|record| record.value));
            let mut chosen = line.choose(value.as_ref().and_then(Offer::of));
            chosen.extend(line.choose_in_groups(|group, limit| match &value {
                Some(Value::Stream(stream)) => stream.undelivered(&key, data, group, limit),
                _ => None,
            }));
            // The leader does not wait for its disk. Their attempts will.
            if is_missed {
                chosen = line.asleep.values().copied().collect();
            }
            cx.count_steps(1 + chosen.len() + line.groups.len());
            for who in chosen {
                let waiter = line.waiters.get_mut(&who).expect("whoever sleeps is a waiter");
                line.asleep.remove(&waiter.place);
                line.awake.insert(waiter.place.clone());
                if self.lost.contains(&who.0) {
                    self.woken.push_front((*waiter.due_us.insert(cx.now_us + 1), key.clone(), who));
                } else {
                    self.woken.push_back((*waiter.due_us.insert(cx.now_us + PATIENCE_US), key.clone(), who));
                }
                notices.entry(who.0).or_default().push(who.1);
                in_vain.extend(self.silent.contains_key(&who.0).then(|| (who.0, key.clone())));
            }
        }
        in_vain.into_iter().for_each(|(node, key)| self.pass_over(node, &key, cx));
        notices.keys().for_each(|&node| self.probes.ping_around(node, cx));
        notices.into_iter().for_each(|(node, woken)| cx.send(node, Notice::Ready(woken)));
    }

    /// Whether a reader of this stream has been woken, or may be about to be, and has not said what came of that.
    pub(super) fn owes_entries(&self, stream: &Key, queues: Queues) -> bool {
        self.lines.get(stream).is_some_and(|line| {
            let [asleep, awake] = line.has_readers();
            let has_writer = || queues.conflicts.delays_reads(queues.overlay.find(stream));
            awake || (asleep && (line.is_written || has_writer()))
        })
    }

    /// A delivery counts before it has committed. The attempts that it causes are ordered after it.
    #[inline]
    pub fn wake_waiters(&mut self, queues: Queues, store: &impl View, cx: &mut Context) {
        if !self.lines.is_empty() {
            self.wake(&queues.overlay.over(store), cx);
        }
    }
}

#[cfg(test)]
mod tests {
    use skein_data::{Record, SlotMap};

    use super::*;
    use crate::{Message, Now, Settings};

    #[test]
    fn a_crowd_takes_bounded_memory_and_turns_and_the_rest_of_it_looks_for_itself() {
        let me = NodeId { shard: 0, replica: 0 };
        let mut cx = Context::new(me, Settings::new(SlotMap::even(1), 1), Now::default());
        let (mut awaited, most) = (AwaitedKeys::default(), (MAX_BYTES / LINE_BYTES) as u64);
        let waits = |want: Option<Want>| {
            Vec::from_iter((0..=most).map(|waiter| Wait {
                waiter,
                key: Key::data(waiter.to_string()),
                want: want.clone(),
            }))
        };
        awaited.on_waits(me, waits(Some(Want::Element)), &mut cx);
        assert!(awaited.lines.len() as u64 <= most);

        cx.steps = 0;
        awaited.tidy_us = u64::MAX;
        awaited.wake(&BTreeMap::<Key, Record>::new(), &mut cx);
        assert!(cx.steps < most / 4 && awaited.wake_us() <= cx.now_us + 1);
        let woken = cx.loopback.pop_back();
        assert!(matches!(woken, Some(Message::Notice(Notice::Ready(woken))) if woken.contains(&most)));

        awaited.on_waits(me, waits(None), &mut cx);
        assert_eq!(awaited.bytes, 0);
    }
}
