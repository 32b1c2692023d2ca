//! A node's place in the messages of each slot that its subscribers have asked for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use skein_data::{ShardId, SlotRange};

use super::CHECK_US;
use crate::context::Context;
use crate::routing::Directory;
use crate::{Bookmark, Detour, Event, Heard, NodeId, Poll, Polled, Replicas, Request};

/// A shard that has not answered for this long counts as down.
const OUTAGE_US: u64 = 3_000_000;

/// How long the other replicas get to supply messages that their leader lacks.
const RECALL_US: u64 = 2 * CHECK_US;

#[derive(Clone, Debug, Default)]
pub(crate) struct Listener {
    /// By their first slots. They do not overlap.
    legs: BTreeMap<u16, Leg>,
    joining: Vec<Joining>,
    /// How many clients have begun to join.
    joins: u64,
    due_us: u64,
    /// When an outage is next reported.
    report_us: u64,
}

/// Slots whose messages come from one place in one shard's log.
#[derive(Clone, Copy, Debug)]
struct Leg {
    range: SlotRange,
    from: Bookmark,
    /// The last join that needs it, the last that it has asked a check for, and the last since which it has been current.
    needed: u64,
    asked: u64,
    checked: u64,
    /// When its unanswered poll was sent.
    polled_us: Option<u64>,
    trouble: Trouble,
}

/// What has gone wrong since a leg last got an answer that it could use.
#[derive(Clone, Copy, Debug, Default)]
struct Trouble {
    /// When the first poll was sent that has become overdue.
    silent_us: Option<u64>,
    /// When a peer first said that it hears the shard all the same.
    reached_us: Option<u64>,
    /// The replicas that no longer have its next messages, and when the first said so.
    lacking: Replicas,
    lacked_us: Option<u64>,
}

impl Leg {
    fn is_out(&self, cx: &Context) -> bool {
        self.trouble.silent_us.is_some_and(|silent_us| cx.now_us >= silent_us + OUTAGE_US)
    }

    /// Those of its slots that the clients want for which it has asked a check.
    fn slots_to_check(&self, joining: &[Joining]) -> Vec<[u16; 2]> {
        let wanted = joining.iter().filter(|join| join.number <= self.asked).flat_map(|join| &join.slots);
        let own = wanted.filter_map(|slots| self.range.within(slots.clone()));
        let mut slots = Vec::from_iter(own.map(|range| [range.first, range.last]));
        slots.sort_unstable();
        slots.dedup_by(|&mut [first, last], [_, end]| {
            let overlaps = first <= *end;
            if overlaps {
                *end = last.max(*end);
            }
            overlaps
        });
        slots
    }

    /// `from` lacks the next messages. Returns whether another replica may yet supply them.
    fn recall(&mut self, from: NodeId, poll: Poll, cx: &mut Context) -> bool {
        let Trouble { lacking, lacked_us, .. } = &mut self.trouble;
        // Only the leader is asked twice, so each of its answers repeats the recall.
        let is_leader = lacking.is_empty() || lacking.contains(from.replica);
        *lacking = lacking.with(from.replica);
        for other in cx.replicas_of(from.shard).filter(|other| is_leader && !lacking.contains(other.replica))
        {
            cx.send(other, Detour::Recall(Box::new(poll)));
        }
        lacking.len() < cx.settings.replicas.into()
            && cx.now_us < *lacked_us.get_or_insert(cx.now_us) + RECALL_US
    }
}

#[derive(Clone, Debug)]
struct Joining {
    client: u64,
    number: u64,
    slots: Vec<RangeInclusive<u16>>,
    /// It counts from the next turn, since an idle replica's time is stale.
    until_us: Option<u64>,
}

fn legs_in<'a>(legs: &'a BTreeMap<u16, Leg>, slots: &RangeInclusive<u16>) -> impl Iterator<Item = &'a Leg> {
    legs.range(..=slots.end()).rev().map(|(_, leg)| leg).take_while(|leg| leg.range.last >= *slots.start())
}

/// What is left of `range` without the `holes`.
fn without(range: SlotRange, holes: impl IntoIterator<Item = SlotRange>) -> Vec<SlotRange> {
    holes.into_iter().fold(vec![range], |rest, hole| {
        let sides = |range: &SlotRange| {
            [
                hole.first.checked_sub(1).and_then(|last| range.within(0..=last)),
                range.within(hole.last + 1..=u16::MAX),
            ]
        };
        rest.iter().flat_map(sides).flatten().collect()
    })
}

impl Listener {
    pub fn is_listening(&self) -> bool {
        !self.legs.is_empty()
    }

    /// The slots that it listens to, and where.
    pub fn ranges(&self) -> impl Iterator<Item = SlotRange> {
        self.legs.values().map(|leg| leg.range)
    }

    pub fn wake_us(&self) -> u64 {
        if self.is_listening() { self.due_us } else { u64::MAX }
    }

    pub fn join(&mut self, client: u64, slots: Vec<RangeInclusive<u16>>, cx: &Context) {
        self.joins += 1;
        let is_wanted = |range: &SlotRange| {
            let next = slots.get(slots.partition_point(|slots| *slots.end() < range.first));
            next.is_some_and(|slots| *slots.start() <= range.last)
        };
        for run in cx.settings.slots.ranges().chunk_by(|one, next| one.owner == next.owner) {
            let epoch = run.iter().map(|range| range.epoch).min().unwrap_or_default();
            let run = SlotRange { last: run[run.len() - 1].last, epoch, ..run[0] };
            let unheard = without(run, legs_in(&self.legs, &run.slots()).map(|leg| leg.range));
            for range in unheard.into_iter().filter(is_wanted) {
                let leg = Leg {
                    range,
                    from: Bookmark::Now,
                    needed: 0,
                    asked: 0,
                    checked: 0,
                    polled_us: None,
                    trouble: Trouble::default(),
                };
                self.legs.insert(range.first, leg);
            }
        }
        self.legs.values_mut().filter(|leg| is_wanted(&leg.range)).for_each(|leg| leg.needed = self.joins);
        self.joining.push(Joining { client, number: self.joins, slots, until_us: None });
        self.due_us = 0;
    }

    pub fn stop(&mut self) {
        *self = Self { joins: self.joins, ..Self::default() };
    }

    pub fn on_leader_found(&mut self, shard: ShardId) {
        self.legs.values_mut().filter(|leg| leg.range.owner == shard).for_each(|leg| leg.polled_us = None);
        self.due_us = 0;
    }

    pub fn on_polled(&mut self, from: NodeId, polled: Polled, lacks_events: bool, cx: &mut Context) {
        let Polled { poll, messages, next, is_current, gone } = polled;
        let is_awaited = |leg: &&mut Leg| leg.range == poll.range && leg.from == poll.from;
        let Some(leg) = self.legs.get_mut(&poll.range.first).filter(is_awaited) else { return };
        if messages.is_none() && leg.recall(from, poll, cx) {
            return;
        }
        let leg = Leg { trouble: Trouble::default(), ..*leg };
        if lacks_events {
            cx.report(Event::Heard(Heard::MissedKeyEvents));
        }
        cx.report(Event::Heard(
            messages.map_or(Heard::Missed(leg.range.slots()), |all| Heard::Messages(all.into())),
        ));
        self.legs.remove(&leg.range.first);
        let checked = leg.checked.max(poll.check.filter(|_| is_current).unwrap_or(0));
        for range in without(leg.range, gone.iter().copied()) {
            self.legs.insert(range.first, Leg { range, from: next, checked, polled_us: None, ..leg });
        }
        let from = if leg.from == Bookmark::Now { Bookmark::Now } else { Bookmark::Arrival };
        self.legs
            .extend(gone.iter().map(|&range| (range.first, Leg { range, from, polled_us: None, ..leg })));
        self.due_us = 0;
    }

    /// A peer hears this shard's leader.
    pub fn on_reached(&mut self, shard: ShardId, cx: &Context) {
        for leg in self.legs.values_mut().filter(|leg| leg.range.owner == shard && leg.is_out(cx)) {
            leg.trouble.reached_us.get_or_insert(cx.now_us);
        }
    }

    #[inline]
    pub fn advance(&mut self, directory: &mut Directory, cx: &mut Context) {
        if cx.now_us >= self.wake_us() {
            self.leave_removed_shards(cx);
            self.poll(directory, cx);
            self.report_outage(cx);
            self.end_joins(cx);
        }
    }

    /// Subscribers are sent away from a silent shard if they lose nothing by that: if a peer hears it, or if they have no
    /// other channel. The rest still get the messages of the shards that are up, and could not subscribe to a pattern again.
    fn report_outage(&mut self, cx: &mut Context) {
        if cx.now_us < self.report_us {
            return;
        }
        self.report_us = cx.now_us + CHECK_US;
        let out = Vec::from_iter(self.legs.values().filter(|leg| leg.is_out(cx)));
        for leg in &out {
            // The peer may only have been the first to notice that the shard is back.
            if leg.trouble.reached_us.is_some_and(|reached_us| cx.now_us > reached_us + CHECK_US) {
                cx.report(Event::Heard(Heard::Missed(leg.range.slots())));
            }
        }
        for shard in BTreeSet::from_iter(out.iter().map(|leg| leg.range.owner)) {
            cx.peers().for_each(|peer| cx.send(peer, Detour::AskReaches(shard)));
        }
        if !out.is_empty() {
            cx.report(Event::Heard(Heard::Outage(out.iter().map(|leg| leg.range.slots()).collect())));
        }
    }

    /// A shard can be removed before a node that was cut off has read its last flip.
    fn leave_removed_shards(&mut self, cx: &mut Context) {
        let map = cx.settings.slots.clone();
        for (_, leg) in self.legs.extract_if(.., |_, leg| map.roster().is_removed(leg.range.owner)) {
            cx.report(Event::Heard(Heard::Missed(leg.range.slots())));
            let needs_it =
                |join: &mut Joining| join.slots.iter().any(|slots| leg.range.within(slots.clone()).is_some());
            for join in self.joining.extract_if(.., needs_it) {
                cx.report(Event::Heard(Heard::Refused(join.client, leg.range.owner)));
            }
        }
    }

    fn poll(&mut self, directory: &mut Directory, cx: &mut Context) {
        self.due_us = cx.now_us + CHECK_US;
        let known_shards = cx.settings.slots.shards();
        for leg in self.legs.values_mut().filter(|leg| leg.range.owner < known_shards) {
            let is_overdue = leg.polled_us.is_some_and(|polled_us| cx.now_us >= polled_us + CHECK_US);
            if is_overdue && leg.trouble.silent_us.is_some() {
                cx.report(Event::Heard(Heard::Silence(leg.range.slots())));
            } else if is_overdue {
                leg.trouble.silent_us = leg.polled_us;
            }
            let needs_check = leg.needed > leg.checked || leg.from == Bookmark::Now;
            // A further check would replace the one that the leader holds, and wait for later messages.
            if leg.polled_us.is_none() || is_overdue || (leg.needed > leg.asked && leg.asked <= leg.checked) {
                if !needs_check || leg.asked <= leg.checked {
                    leg.asked = leg.needed;
                }
                leg.polled_us = Some(cx.now_us);
                let check = if needs_check { Some(leg.asked) } else { is_overdue.then_some(0) };
                let poll = Poll { range: leg.range, from: leg.from, check };
                let request = match needs_check {
                    true => Request::Check(Box::new((poll, leg.slots_to_check(&self.joining)))),
                    false => Request::Poll(Box::new(poll)),
                };
                cx.send(directory.leader(leg.range.owner), request);
                if check.is_some() {
                    directory.expect(leg.range.owner, cx);
                }
            }
            self.due_us = self.due_us.min(leg.polled_us.unwrap_or(cx.now_us) + CHECK_US);
        }
    }

    fn end_joins(&mut self, cx: &mut Context) {
        self.joining.retain_mut(|join| {
            let until_us = *join.until_us.get_or_insert(cx.now_us + OUTAGE_US);
            let mut legs = join.slots.iter().flat_map(|slots| legs_in(&self.legs, slots));
            cx.report(Event::Heard(
                match legs.find(|leg| leg.checked < join.number || leg.from == Bookmark::Now) {
                    None => Heard::Joined(join.client),
                    Some(leg) if cx.now_us >= until_us => Heard::Refused(join.client, leg.range.owner),
                    Some(_) => return true,
                },
            ));
            false
        });
    }
}
