//! The lines in which starved scripts wait for their [turns](skein_data::script::Turn). No outcome depends on them, so they are not
//! logged. After a change of leader the delegates ask again, and say how long each request has waited.
//!
//! One request at a time has the turn at a key, and the oldest is next. Meanwhile the leader puts off other writers of that key,
//! unless they are likely to block it on another shard then: a script that this shard decides has no other hot keys. They all go ahead before the next turn.

use std::collections::BTreeMap;

use skein_data::{Key, View};

use super::{Env, Scheduler};
use crate::context::Context;
use crate::{Mark, NodeId, Notice, Request, TurnStep};

/// No more requests wait in all lines together, and no more writers at one key.
const MAX_WAITING: usize = 4_096;

/// An attempt in a turn may take this many [stall timeouts](super::flow::StallTimeout). If turns lapse too soon they overlap, and all fail.
const ATTEMPT_TIMEOUTS: u64 = 6;

/// A turn lasts at most this many times as long as its holder may be silent.
const MAX_RENEWALS: u64 = 6;

/// A request is dropped from its line if its delegate has missed this many chances to ask again.
const MISSED_ASKS: u64 = 3;

/// A delegate, and its number for a request.
type Who = (NodeId, u64);

#[derive(Clone, Debug, Default)]
pub(super) struct Turns {
    /// Clients choose the keys, so this is no hash table.
    lines: BTreeMap<Key, Line>,
    waiting: usize,
}

#[derive(Clone, Debug, Default)]
struct Line {
    holder: Option<Holder>,
    waiters: BTreeMap<Who, Waiter>,
    writers: Vec<(NodeId, Request)>,
}

#[derive(Clone, Copy, Debug)]
struct Waiter {
    /// When its request began. That may be before this process did.
    began_us: i64,
    asked_us: u64,
    running_us: u64,
}

#[derive(Clone, Copy, Debug)]
struct Holder {
    who: Who,
    granted_us: u64,
    heard_us: u64,
    /// For how long it may be silent.
    allowed_us: u64,
}

impl Holder {
    fn has_lapsed(&self, cx: &Context) -> bool {
        let allowed_us = self.allowed_us;
        cx.now_us > (self.heard_us + allowed_us).min(self.granted_us + MAX_RENEWALS * allowed_us)
    }

    fn delays_writers(&self, cx: &Context) -> bool {
        cx.now_us < self.granted_us + cx.timing.failover_us()
    }
}

impl Turns {
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    /// The delegates of all that waits in a line.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.lines.values().flat_map(|line| {
            line.waiters.keys().map(|(node, _)| *node).chain(line.writers.iter().map(|(node, _)| *node))
        })
    }

    /// Keeps a request until the end of a turn, or else gives it back.
    pub fn screen(&mut self, from: NodeId, request: Request, cx: &mut Context) -> Option<Request> {
        let Request::Part { destinations, part, .. } = &request else { return Some(request) };
        let is_open = |line: &Line| {
            line.holder.is_some_and(|holder| holder.delays_writers(cx)) && line.writers.len() < MAX_WAITING
        };
        let mut written = part.steps.iter().filter(|step| step.op.writes()).map(|step| &step.key);
        let may_wait = !part.is_urgent && (destinations.len() == 1 || part.others.is_some());
        let Some(key) = written.find(|key| may_wait && self.lines.get(key).is_some_and(is_open)).cloned()
        else {
            return Some(request);
        };
        cx.mark(Mark::AwaitedTurnsEnd);
        self.lines.entry(key).or_default().writers.push((from, request));
        None
    }

    /// The caller must then advance that line.
    pub(super) fn on_turn_step(&mut self, key: &Key, who: Who, step: TurnStep, env: &mut Env) {
        let (Turns { lines, waiting }, now_us) = (self, env.cx.now_us);
        let line = lines.entry(key.clone()).or_default();
        match (step, line.holder.as_mut().filter(|holder| holder.who == who)) {
            (TurnStep::Ask { .. }, Some(holder)) => {
                holder.heard_us = now_us;
                env.cx.send(who.0, Notice::Turn(key.clone(), who.1));
            }
            (TurnStep::Ask { waited_us, running_us }, None)
                if *waiting < MAX_WAITING || line.waiters.contains_key(&who) =>
            {
                let began_us = now_us as i64 - i64::from(waited_us);
                let waiter = Waiter { began_us, asked_us: now_us, running_us: running_us.into() };
                *waiting += usize::from(line.waiters.insert(who, waiter).is_none());
            }
            (TurnStep::Keep, Some(holder)) => holder.heard_us = now_us,
            (TurnStep::End, Some(_)) => line.holder = None,
            (TurnStep::End, None) => *waiting -= usize::from(line.waiters.remove(&who).is_some()),
            (TurnStep::Ask { .. } | TurnStep::Keep, None) => {}
        }
    }

    /// The keys whose lines should be advanced.
    pub(super) fn due(&self, env: &mut Env) -> Vec<Key> {
        env.cx.count_steps(self.lines.len());
        let is_due = |line: &Line| {
            line.holder.is_none_or(|it| {
                it.has_lapsed(env.cx) || !(it.delays_writers(env.cx) || line.writers.is_empty())
            })
        };
        let due = self.lines.iter().filter(|(_, line)| is_due(line)).map(|(key, _)| key.clone());
        due.collect()
    }
}

impl Scheduler {
    /// Lets the writers go that have waited long enough, and grants the next turn if the last is over.
    pub(super) fn advance_line(&mut self, key: Key, store: &impl View, env: &mut Env) {
        let Some(mut line) = self.turns.lines.remove(&key) else { return };
        line.holder.take_if(|holder| holder.has_lapsed(env.cx));
        if !line.holder.is_some_and(|holder| holder.delays_writers(env.cx)) {
            line.writers.drain(..).for_each(|(from, request)| self.serve(from, request, store, env));
        }
        if line.holder.is_none() {
            let (now_us, count) = (env.cx.now_us, line.waiters.len());
            env.cx.count_steps(count);
            let silence_us = MISSED_ASKS * env.cx.timing.ask_turn_us();
            line.waiters.retain(|_, waiter| now_us - waiter.asked_us < silence_us);
            if let Some((&who, &Waiter { running_us, .. })) =
                line.waiters.iter().min_by_key(|(_, it)| it.began_us)
            {
                line.waiters.remove(&who);
                let attempt_us =
                    (ATTEMPT_TIMEOUTS * self.stall_timeout.us(env.cx)).max(env.cx.timing.retry_us);
                let allowed_us = attempt_us + 2 * running_us;
                line.holder = Some(Holder { who, granted_us: now_us, heard_us: now_us, allowed_us });
                env.cx.send(who.0, Notice::Turn(key.clone(), who.1));
                env.cx.mark(Mark::TurnGranted);
            }
            self.turns.waiting -= count - line.waiters.len();
        }
        if line.holder.is_some() {
            self.turns.lines.insert(key, line);
        }
    }
}
