//! A node's part in a request with scripts: it drives the real [`Execution`], as a server's connection does.
//!
//! The request has a ticket, and so has each of its attempts. The replica sees only the attempts, and the client only the
//! request.

use skein_commands::script::{Attempt, Execution, HotKeys, Next, ScriptHost};
use skein_data::{Answer, Key, Record, Records, SlotMap, Transaction};
use skein_protocol::{NodeId, Now, Refusal, Ticket};

use super::{Input, Topic, World, trace};
use crate::check::history::CallRole;
use crate::check::{CheckResult, Invariant, ensure};
use crate::coverage::Observation;

/// What one run knows of its node.
struct Host<'a> {
    world: &'a World,
    node: NodeId,
    now: Now,
    /// The node's own store, which may lag. `None` stands for a cold cache.
    store: Option<&'a Records>,
}

impl ScriptHost for Host<'_> {
    fn slot_map(&self) -> &SlotMap {
        self.world.slot_map(self.node)
    }

    fn monotonic_us(&self) -> u64 {
        self.now.monotonic_us
    }

    fn hot_keys(&self) -> Option<&HotKeys> {
        self.world.machine(self.node).process.as_ref().map(|process| &process.hot_keys)
    }

    fn unix_us(&self) -> u64 {
        self.now.wall_us
    }

    fn round_trip_us(&self) -> u64 {
        self.world.status(self.node).map_or(0, |status| status.round_trip_us)
    }

    fn stored(&self, key: &Key) -> Option<Option<Record>> {
        let store = self.store.filter(|_| self.slot_map().shard_of(key) == self.node.shard)?;
        Some(store.get(key).cloned())
    }
}

impl World {
    /// Runs a request's scripts, and submits the attempt or answers the client.
    pub(super) fn run_scripts(&mut self, node: NodeId, request: Ticket) -> CheckResult {
        let now = self.clocks(node);
        let execution = self.executions.remove(&request);
        let is_cached = !self.rng.percent(self.conditions.cold_cache_percent);
        let store = self.machine(node).process.as_ref().map(|process| &process.store.data);
        let host = Host { world: self, node, now, store: store.filter(|_| is_cached) };
        let program = &self.checkers.history.calls[request as usize].transaction;
        let mut execution = execution.unwrap_or_else(|| Execution::new(program.clone(), &host));
        let next = match execution.run(&host, &mut 0) {
            Next::RunSlow => execution.run_slow(&host, &mut 0),
            next => next,
        };
        match next {
            Next::Commit(attempt) => {
                self.executions.insert(request, execution);
                self.submit_attempt(node, request, attempt);
                Ok(())
            }
            Next::Answer(answer) => {
                self.coverage.observe(Observation::AnsweredFromSnapshot);
                self.answer(node, request, Ok(answer))
            }
            Next::GiveUp => self.answer(node, request, Err(Refusal::Blocked)),
            Next::RunSlow => panic!("#{request} needs more than the full limits"),
        }
    }

    fn submit_attempt(&mut self, node: NodeId, request: Ticket, attempt: Attempt) {
        let Attempt { transaction, program, script_run, lapse_us } = attempt;
        let role = CallRole::Attempt { request, has_program: program.is_some(), lapse_us };
        let ticket = self.record_request(node, &transaction, role);
        self.script_runs.extend(script_run.map(|run| (ticket, run)));
        self.trace(node, Topic::Transaction, || trace::attempt(request, ticket, &transaction));
        self.input(0, node, Input::Request(ticket, transaction));
    }

    /// The request that goes along with an attempt, for its leader to run again.
    pub(super) fn program_of(&self, ticket: Ticket) -> Option<Transaction> {
        let calls = &self.checkers.history.calls;
        let CallRole::Attempt { request, has_program: true, .. } = calls[ticket as usize].role else {
            return None;
        };
        Some(calls[request as usize].transaction.clone())
    }

    /// Takes a replica's reply, to a plain request or to an attempt.
    pub(super) fn answer(
        &mut self,
        node: NodeId,
        ticket: Ticket,
        reply: Result<Answer, Refusal>,
    ) -> CheckResult {
        let role = self.checkers.history.calls[ticket as usize].role;
        let topic = if matches!(role, CallRole::Attempt { .. }) { Topic::Transaction } else { Topic::Client };
        self.trace(node, topic, || trace::reply(ticket, &reply));
        ensure!(reply != Err(Refusal::Malformed), Invariant::Liveness, "#{ticket} has a malformed part");
        self.coverage.observe(Observation::of(&reply));
        let CallRole::Attempt { request, lapse_us, .. } = role else {
            self.answered.push(ticket);
            return self.checkers.on_reply(ticket, reply, self.true_wall_us());
        };
        self.checkers.on_reply(ticket, reply.clone(), self.true_wall_us())?;
        // A real session keeps its execution itself.
        let Some(mut execution) = self.executions.remove(&request) else { return Ok(()) };
        if matches!(reply, Err(Refusal::DiskFull(_))) {
            execution.on_full_shard();
        }
        if reply.is_err() && lapse_us.is_some_and(|at_us| self.clocks(node).monotonic_us >= at_us) {
            execution.on_lapsed();
        }
        let reply = match reply {
            Ok(answer) => execution.on_answer(answer).map(Ok),
            Err(refusal) => (!execution.retries_refusal()).then_some(Err(refusal)),
        };
        if let Some(reply) = reply {
            return self.answer(node, request, reply);
        }
        self.executions.insert(request, execution);
        self.input(0, node, Input::RunScripts(request));
        Ok(())
    }
}
