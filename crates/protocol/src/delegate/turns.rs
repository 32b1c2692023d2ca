//! Waiting for a script's [`Turn`], which the leader of its key [grants](crate::delivery). Here a request holds no locks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skein_data::script::{MAX_WAIT_IN_LINE_US, Turn};
use skein_data::{Answer, Key};

use super::{Delegate, Job};
use crate::context::Context;
use crate::routing::Directory;
use crate::{Mark, NodeId, Refusal, Request, Routing, TurnStep};

/// A request waits in line for at most this many times as long as for anything else. The line moves, but only by a few hundred
/// requests a second.
const PATIENCE_FACTOR: u64 = 4;

/// The requests in line, by their numbers.
#[derive(Clone, Debug, Default)]
pub(super) struct Lines {
    waiting: BTreeMap<u64, Waiter>,
    /// The turns that have ended, of which their leaders have yet to be told.
    ended: Vec<Turn>,
}

#[derive(Clone, Debug)]
struct Waiter {
    job: Job,
    joined_us: u64,
    asked_us: u64,
}

impl Lines {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    /// Gives up the job's turn, or its place in line.
    pub fn end(&mut self, job: &mut Job) {
        self.ended.extend(job.turn.take().map(|turn| *turn));
    }

    /// The same for a job that goes on, and must ask again.
    pub fn interrupt(&mut self, job: &mut Job) {
        if let Some(turn) = &mut job.turn {
            turn.is_held = false;
            self.ended.push(Turn::clone(turn));
        }
    }

    pub fn tell_leaders(&mut self, directory: &mut Directory, cx: &mut Context) {
        self.ended.drain(..).for_each(|turn| send(&turn, TurnStep::End, directory, cx));
    }
}

impl Waiter {
    fn is_at(&self, key: &Key) -> bool {
        self.job.turn.as_ref().is_some_and(|turn| turn.key == *key)
    }

    fn ask(&mut self, directory: &mut Directory, cx: &mut Context) {
        let turn = self.job.turn.as_ref().expect("only a job with a turn waits for it");
        let [waited_us, running_us] = [cx.monotonic_us.saturating_sub(turn.began_us), turn.running_us]
            .map(|us| us.try_into().unwrap_or(u32::MAX));
        send(turn, TurnStep::Ask { waited_us, running_us }, directory, cx);
        self.asked_us = cx.now_us;
    }

    /// The time in line does not count toward the job's deadline.
    fn leave(self, cx: &Context) -> Job {
        let (Self { job, .. }, waited_us) = (&self, cx.now_us - self.joined_us);
        Job { arrived_us: job.arrived_us + waited_us, deadline_us: job.deadline_us + waited_us, ..self.job }
    }

    fn is_overdue(&self, cx: &Context) -> bool {
        let allowed_us = PATIENCE_FACTOR * self.job.deadline_us.saturating_sub(self.job.arrived_us);
        let turn = self.job.turn.as_ref().expect("only a job with a turn waits for it");
        cx.now_us - self.joined_us > allowed_us
            || cx.monotonic_us.saturating_sub(turn.began_us)
                >= MAX_WAIT_IN_LINE_US.min(2 * PATIENCE_FACTOR * cx.timing.refuse_us)
    }
}

fn send(turn: &Turn, step: TurnStep, directory: &mut Directory, cx: &mut Context) {
    let shard = cx.settings.slots.shard_of(&turn.key);
    if directory.suspected_us(shard, cx).is_none() {
        cx.send(directory.leader(shard), Request::Turn(turn.key.clone(), turn.request, step));
    }
}

impl Job {
    pub(super) fn needs_turn(&self) -> bool {
        self.turn.as_ref().is_some_and(|turn| !turn.is_held)
    }

    /// In its turn a job passes the writers that wait for the turn to end.
    pub(super) fn begin_turn(&mut self) {
        if let Some(turn) = &mut self.turn {
            turn.is_held = true;
            self.parts.iter_mut().for_each(|(_, part)| Arc::make_mut(part).is_urgent = true);
        }
    }

    /// Follows the job's parts. After the last ones the next request may begin, since its own will be ordered behind them.
    pub(super) fn report_turn(&mut self, directory: &mut Directory, cx: &mut Context) {
        let Some(turn) = &self.turn else { return };
        send(turn, if turn.is_ending { TurnStep::End } else { TurnStep::Keep }, directory, cx);
        self.turn.take_if(|turn| turn.is_ending);
    }
}

impl Delegate {
    pub(super) fn join_line(&mut self, job: Job, directory: &mut Directory, cx: &mut Context) {
        let Turn { key, request, .. } = job.turn.as_deref().expect("only a job with a turn waits for it");
        let request = *request;
        // Those that came in the same burst would wait for a window only to be stale. Once they have run again, they line up too.
        if !self.lines.waiting.values().any(|waiter| waiter.is_at(key)) {
            self.queues.take_scripts(key).into_iter().for_each(|other| self.send_back(other, cx));
        }
        cx.mark(Mark::AwaitedTurn);
        let mut waiter = Waiter { job, joined_us: cx.now_us, asked_us: 0 };
        waiter.ask(directory, cx);
        assert!(self.lines.waiting.insert(request, waiter).is_none(), "a request has one attempt at a time");
    }

    /// Ends the turn of a script that has found nothing to write, as when an event is sold out. Those behind it may need no turn
    /// either, so they run again. Any that comes back has its place by its age.
    pub(super) fn give_turn_back(&mut self, turn: Turn, cx: &mut Context) {
        let is_behind = |_: &u64, waiter: &mut Waiter| waiter.is_at(&turn.key);
        cx.count_steps(self.lines.len());
        for (_, waiter) in self.lines.waiting.extract_if(.., is_behind).collect::<Vec<_>>() {
            self.send_back(waiter.job, cx);
        }
        self.lines.ended.push(turn);
    }

    /// Has a script run again on what its node knows by now.
    fn send_back(&mut self, job: Job, cx: &mut Context) {
        self.reply(job, Ok(Answer::Stale(Box::default())), cx);
    }

    pub fn on_turn(
        &mut self,
        from: NodeId,
        key: Key,
        request: u64,
        directory: &mut Directory,
        cx: &mut Context,
    ) {
        directory.hear(from);
        let Some(waiter) = self.lines.waiting.remove(&request) else {
            // Either it has left the line, or this repeats a grant that is in use.
            let is_in_use = |job: &Job| job.turn.as_ref().is_some_and(|turn| turn.request == request);
            if !self.sent.values().any(|attempt| is_in_use(&attempt.job)) {
                cx.send(from, Request::Turn(key, request, TurnStep::End));
            }
            return;
        };
        let mut job = waiter.leave(cx);
        job.begin_turn();
        self.dispatch(job, directory, cx);
    }

    /// Asks again, and takes out the requests that have waited too long, or need a shard that has failed.
    pub(super) fn sweep_lines(&mut self, directory: &mut Directory, cx: &mut Context) {
        cx.count_steps(self.lines.len());
        let leaves = |_: &u64, waiter: &mut Waiter| {
            waiter.is_overdue(cx)
                || waiter.job.left_us(cx) == Some(0)
                || waiter.job.shards().any(|shard| directory.suspected_us(shard, cx).is_some())
        };
        for (_, waiter) in self.lines.waiting.extract_if(.., leaves).collect::<Vec<_>>() {
            if waiter.is_overdue(cx) {
                self.reply(waiter.job, Err(Refusal::Blocked), cx);
            } else if waiter.job.left_us(cx) == Some(0) {
                // Its connection knows whether another attempt may start. That has the same place, by its age.
                self.send_back(waiter.job, cx);
            } else {
                let mut job = waiter.leave(cx);
                self.lines.interrupt(&mut job);
                self.held.push(job);
            }
        }
        self.lines.tell_leaders(directory, cx);
        let mut needed = BTreeSet::new();
        for waiter in self.lines.waiting.values_mut() {
            if cx.now_us >= waiter.asked_us + cx.timing.ask_turn_us() {
                waiter.ask(directory, cx);
                needed.extend(waiter.job.shards());
            }
        }
        // Otherwise each node would learn of a failed leader only in a turn, while all others wait.
        needed.into_iter().for_each(|shard| directory.ask(shard, Routing::WhoLeads, cx));
    }
}
