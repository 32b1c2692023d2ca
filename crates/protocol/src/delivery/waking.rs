//! Wakes the [blocked clients](crate::waiters) of all nodes when their keys have something for them.
//!
//! A waiter holds no lock. Its key is looked at when it arrives, after each write, and whenever another waiter gives a wake-up back.
//! A list or a sorted set wakes as many as it has elements, the oldest first. A stream wakes all that it has entries for.

use std::collections::{BTreeMap, VecDeque};

use skein_data::{Blob, Key, Map, Offer, Space, StreamId, View, WaiterId, Want, Write};

use super::Scheduler;
use crate::context::Context;
use crate::waiters::RENEWAL_US;
use crate::{NodeId, Notice, Wait};

/// A waiter that its node has not named for this long is forgotten.
const KEPT_US: u64 = 3 * RENEWAL_US;

/// A node that has not said by then what came of a wake-up may be dead. Its waiters at that key then make way, until it names them again.
const PATIENCE_US: u64 = 250_000;

type Who = (NodeId, WaiterId);

#[derive(Clone, Debug, Default)]
pub(crate) struct AwaitedKeys {
    lines: Map<Blob, Line>,
    to_look_at: Vec<Blob>,
    /// When the patience with each wake-up ends.
    woken: VecDeque<(u64, Blob, Who)>,
    arrivals: u64,
    tidy_us: u64,
}

/// The waiters of one key.
#[derive(Clone, Debug, Default)]
struct Line {
    waiters: Map<Who, Waiter>,
    /// By what they want, and then by their arrival.
    asleep: BTreeMap<(Want, u64), Who>,
    /// How many elements the key had at the last look.
    elements: u64,
    /// How many of those the woken waiters are expected to take.
    spoken_for: u64,
    needs_look: bool,
}

#[derive(Clone, Copy, Debug)]
struct Waiter {
    place: (Want, u64),
    named_us: u64,
    /// Set once it has been woken.
    due_us: Option<u64>,
}

impl Line {
    fn remove(&mut self, who: Who) -> Option<Waiter> {
        self.waiters.remove(&who).inspect(|waiter| _ = self.asleep.remove(&waiter.place))
    }

    fn remove_all(&mut self, is_gone: impl Fn(Who, &Waiter) -> bool, cx: &mut Context) {
        cx.count_steps(self.waiters.len());
        self.waiters.retain(|&who, waiter| {
            let is_gone = is_gone(who, waiter);
            if is_gone {
                self.asleep.remove(&waiter.place);
            }
            !is_gone
        });
    }

    fn ask_for_look(&mut self, key: &Blob, to_look_at: &mut Vec<Blob>) {
        if !std::mem::replace(&mut self.needs_look, true) {
            to_look_at.push(key.clone());
        }
    }

    /// Those who should be woken now.
    fn choose(&mut self, offer: Option<Offer>) -> Vec<Who> {
        let elements = if let Some(Offer::ToTake(_, elements)) = offer { elements } else { 0 };
        let taken = std::mem::replace(&mut self.elements, elements).saturating_sub(elements);
        let awake = (self.waiters.len() - self.asleep.len()) as u64;
        self.spoken_for = self.spoken_for.saturating_sub(taken).min(awake);
        let between = |first, end| self.asleep.range(first..end).map(|(_, &who)| who);
        match offer {
            None => Vec::new(),
            Some(Offer::ToRead(last)) => {
                between((Want::EntryAfter(StreamId::MIN), 0), (Want::EntryAfter(last), 0)).collect()
            }
            Some(Offer::ToTake(want, _)) => {
                let spare = (elements - self.spoken_for) as usize;
                let chosen = Vec::from_iter(between((want, 0), (want, u64::MAX)).take(spare));
                self.spoken_for += chosen.len() as u64;
                chosen
            }
        }
    }
}

impl AwaitedKeys {
    pub fn on_waits(&mut self, from: NodeId, waits: Vec<Wait>, cx: &mut Context) {
        cx.count_steps(waits.len());
        let (mut strays, is_probe) = (Vec::new(), waits.is_empty());
        for Wait { waiter, key, mut want } in waits {
            // Its node has missed the news of a move. An attempt will find the new owner.
            strays.extend(want.take_if(|_| cx.settings.slots.shard_of(&key) != cx.me.shard).map(|_| waiter));
            let (who, line) = ((from, waiter), self.lines.entry(key.clone()).or_default());
            let is_unchanged = |old: &&mut Waiter| old.due_us.is_none() && Some(old.place.0) == want;
            if let Some(old) = line.waiters.get_mut(&who).filter(is_unchanged) {
                old.named_us = cx.now_us;
                continue;
            }
            self.arrivals += 1;
            let arrival = line.remove(who).map_or(self.arrivals, |old| old.place.1);
            if let Some(place) = want.map(|want| (want, arrival)) {
                line.waiters.insert(who, Waiter { place, named_us: cx.now_us, due_us: None });
                line.asleep.insert(place, who);
            }
            line.ask_for_look(&key, &mut self.to_look_at);
        }
        if is_probe || !strays.is_empty() {
            cx.send(from, Notice::Ready(strays));
        }
    }

    #[inline]
    pub fn on_written(&mut self, writes: &[Write]) {
        if self.lines.is_empty() {
            return;
        }
        for (key, _) in writes.iter().filter(|(key, _)| key.space == Space::Data) {
            if let Some(line) = self.lines.get_mut(&key.name) {
                line.ask_for_look(&key.name, &mut self.to_look_at);
            }
        }
    }

    pub fn wake_us(&self) -> u64 {
        self.woken.front().filter(|_| !self.lines.is_empty()).map_or(u64::MAX, |(due_us, ..)| *due_us)
    }

    fn drop_silent(&mut self, cx: &mut Context) {
        let now_us = cx.now_us;
        while let Some((due_us, key, who)) = self.woken.pop_front_if(|(due_us, ..)| *due_us <= now_us) {
            if let Some(line) = self.lines.get_mut(&key)
                && line.waiters.get(&who).is_some_and(|waiter| waiter.due_us == Some(due_us))
            {
                line.remove_all(|(node, _), _| node == who.0, cx);
                line.ask_for_look(&key, &mut self.to_look_at);
            }
        }
        if now_us >= self.tidy_us {
            self.tidy_us = now_us + KEPT_US;
            self.lines.retain(|_, line| {
                line.remove_all(
                    |_, waiter| waiter.due_us.is_none() && now_us > waiter.named_us + KEPT_US,
                    cx,
                );
                !line.waiters.is_empty()
            });
        }
    }

    fn wake(&mut self, data: &impl View, cx: &mut Context) {
        self.drop_silent(cx);
        let mut notices = BTreeMap::<NodeId, Vec<WaiterId>>::new();
        for key in self.to_look_at.drain(..) {
            let Some(line) = self.lines.get_mut(&key).filter(|line| !line.waiters.is_empty()) else {
                self.lines.remove(&key);
                continue;
            };
            line.needs_look = false;
            let chosen = line.choose(data.get(&Key::data(key.clone())).and_then(|it| Offer::of(&it.value)));
            cx.count_steps(1 + chosen.len());
            for who in chosen {
                let waiter = line.waiters.get_mut(&who).expect("whoever sleeps is a waiter");
                line.asleep.remove(&waiter.place);
                self.woken.push_back((*waiter.due_us.insert(cx.now_us + PATIENCE_US), key.clone(), who));
                notices.entry(who.0).or_default().push(who.1);
            }
        }
        notices.into_iter().for_each(|(node, woken)| cx.send(node, Notice::Ready(woken)));
    }
}

impl Scheduler {
    /// A delivery counts before it has committed. The attempts that it causes are ordered after it.
    #[inline]
    pub fn wake_waiters(&mut self, store: &impl View, cx: &mut Context) {
        if !self.awaited.lines.is_empty() {
            self.awaited.wake(&self.overlay.over(store), cx);
        }
    }
}
