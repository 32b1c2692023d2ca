//! A node's event loop: it hands its replica the input that has gathered, takes the server's own [turn](take_turn), and carries out its effects.
//!
//! Such a **turn** takes as long as the [`Cpu`](super::Cpu) says. Its effects come at its end, and until then new input
//! waits and timers are late.

use std::sync::Arc;

use skein_data::{MapStore, ShardTime, Transaction};
use skein_disk::Event;
use skein_protocol::{
    Command, Effect, Message, NodeId, Prepared, PreparedPart, Readings, Refusal, Request, ScanChunk, Ticket,
    TurnEnd, take_turn,
};

use super::cold::ColdStore;
use super::cpu::{Turn, Work};
use super::machine::Process;
use super::{Input, Milestone, Topic, Trigger, World, trace};
use crate::check::CheckResult;
use crate::check::history::CallRole;

impl Process {
    fn is_in_turn(&self) -> bool {
        self.work.is_some() || self.turn.is_some()
    }

    pub(super) fn queue_requests(&mut self, requests: Vec<(Ticket, Prepared)>, now_us: u64) {
        self.has_new_requests |= !requests.is_empty();
        self.admission.borrow_mut().push(requests, now_us);
    }

    fn fetch(&self, share: &PreparedPart) {
        _ = share.fetch(self.applied, |key| Some(self.store.data.get(key).cloned()))
    }
}

impl World {
    pub(super) fn deliver_input(&mut self, node: NodeId, mut input: Input) -> CheckResult {
        if let Input::Saved(receipt) = &mut input {
            self.add_steal(node, receipt);
        }
        let (machine, now_us) = (self.machine(node), self.now_us);
        let Some(process) = &machine.process else { return Ok(()) };
        let deaf_until_us = machine.paused_until_us.max(machine.busy_until_us);
        if deaf_until_us > now_us {
            self.input(deaf_until_us - now_us, node, input);
            return Ok(());
        }
        let mut needs_warming = false;
        if let Input::Message(
            _,
            Message::Request(
                Request::Part { part, .. } | Request::Read(_, part) | Request::OptimisticRead(_, part, _),
            ),
        ) = &mut input
        {
            // What was fetched does not cross a real network.
            *part = Arc::new(part.as_received());
            needs_warming = self.has_real_storage();
            if !needs_warming && self.conditions.has_caches() {
                process.fetch(part);
            }
        }
        self.end_nap_for(node, &input);
        match input {
            Input::Message(from, message) if needs_warming => {
                self.warm_message(node, from, message);
                return Ok(());
            }
            Input::Disk(Event::Prefetched(from, message)) => {
                self.process(node).inputs.push_back(Input::Message(from, message))
            }
            Input::Admitted => {}
            Input::Alarm => return self.on_alarm(node),
            Input::TurnOver => return self.end_turn(node),
            Input::RunScripts(ticket) => return self.run_scripts(node, ticket),
            Input::Request(ticket, transaction) => {
                if !self.admit(node, ticket, transaction) {
                    return self.carry_out(node, Effect::Reply(ticket, Err(Refusal::Overloaded)));
                }
            }
            input => self.process(node).inputs.push_back(input),
        }
        if self.process(node).is_in_turn() {
            return Ok(());
        }
        if self.rng.percent(self.conditions.batch_percent) {
            let at_us = (now_us + self.rng.up_to(self.conditions.jitter_us)).min(self.process(node).alarm_us);
            self.set_alarm(node, at_us);
            return Ok(());
        }
        self.begin_turn(node)
    }

    /// What the replica awaits does not wait for the batching delay.
    fn end_nap_for(&mut self, node: NodeId, input: &Input) {
        let machine = self.machine_mut(node);
        let is_awaited = match input {
            Input::Message(from, _) => machine.awaited.shard && from.shard == node.shard,
            Input::Saved(_) | Input::Disk(Event::Saved(_)) => machine.awaited.save,
            _ => false,
        };
        if is_awaited && !std::mem::replace(&mut machine.is_called, true) {
            self.noise.iter_mut().for_each(|noise| noise.machine(node).end_nap(self.now_us));
        }
    }

    /// The node has found that a client hung up on a request. As a server does, it expects others to for a while.
    pub(crate) fn note_timeout(&mut self, node: NodeId) {
        let until_us = self.now_us + 2_000_000;
        self.machine_mut(node).process.iter_mut().for_each(|process| process.impatient_until_us = until_us);
    }

    /// Admits a request that has come through no frontend.
    fn admit(&mut self, node: NodeId, ticket: Ticket, transaction: Transaction) -> bool {
        // A script's attempt is never split by an older map than it ran under. Any other request may be.
        let is_plain = self.checkers.history.calls[ticket as usize].role == CallRole::Plain;
        let is_outdated = is_plain
            && *self.slot_map(node) != self.founding
            && self.slot_map(node).roster().removed.is_empty()
            && self.rng.percent(30);
        let slots = if is_outdated { &self.founding } else { self.slot_map(node) };
        let (mut request, now_us) = (Prepared::new(transaction, slots), self.now_us);
        self.program_of(ticket).into_iter().for_each(|program| request.attach_program(program.into()));
        if let CallRole::Attempt { lapse_us, .. } = self.checkers.history.calls[ticket as usize].role {
            request.set_script_run(self.script_runs.remove(&ticket));
            request.set_guards_lapse(lapse_us);
        }
        request.set_write_deadline(self.checkers.abandoned.deadline(&request, now_us));
        if self.witnessing.has(ticket) {
            request.mark_witnessed();
        }
        if self.rng.percent(self.conditions.sparse_percent) {
            request.mark_sparse(true);
        }
        if self.conditions.are_clients_impatient || now_us < self.process(node).impatient_until_us {
            request.mark_impatient();
        }
        request.set_age(self.checkers.history.calls[ticket as usize].first_sent_us.map(|us| now_us - us));
        self.admit_prepared(node, ticket, request)
    }

    /// Puts a request in line for the event loop, if there is room.
    pub(super) fn admit_prepared(&mut self, node: NodeId, ticket: Ticket, request: Prepared) -> bool {
        let now_us = self.now_us;
        let has_caches = self.conditions.has_caches();
        self.checkers.abandoned.on_taken_up(ticket, &request, now_us);
        let (has_real_storage, process) = (self.has_real_storage(), self.process(node));
        request
            .part(node.shard)
            .filter(|_| !has_real_storage && has_caches)
            .into_iter()
            .for_each(|share| process.fetch(share));
        let mut requests = vec![(ticket, request)];
        let refused = process.admission.borrow_mut().refuse(&mut requests, now_us);
        if has_real_storage {
            self.warm_requests(node, requests)
        } else {
            process.queue_requests(requests, now_us)
        }
        refused.is_empty()
    }

    /// The batching delay with which the node's last turn has ended.
    pub fn batching_delay_us(&self, node: NodeId) -> u64 {
        self.machine(node).rested_us.saturating_sub(self.machine(node).last_turn_us)
    }

    pub(super) fn set_alarm(&mut self, node: NodeId, at_us: u64) {
        let (at_us, now_us) = (at_us.max(self.now_us), self.now_us);
        let process = self.process(node);
        process.alarm_us = at_us;
        if at_us < process.scheduled_alarm_us {
            process.scheduled_alarm_us = at_us;
            self.input(at_us - now_us, node, Input::Alarm);
        }
    }

    fn on_alarm(&mut self, node: NodeId) -> CheckResult {
        let now_us = self.now_us;
        let process = self.process(node);
        if now_us < process.scheduled_alarm_us {
            return Ok(());
        }
        process.scheduled_alarm_us = u64::MAX;
        match process.alarm_us {
            // The end of the turn sets the alarm again.
            _ if process.is_in_turn() => {}
            alarm_us if alarm_us > now_us => self.set_alarm(node, alarm_us),
            _ => self.begin_turn(node)?,
        }
        Ok(())
    }

    fn begin_turn(&mut self, node: NodeId) -> CheckResult {
        let rested_us = self.machine(node).rested_us;
        if self.conditions.machine.cores > 0 && self.now_us < rested_us && !self.machine(node).is_called {
            self.set_alarm(node, rested_us);
            return Ok(());
        }
        let lateness_us = match self.noise.as_mut().map(|noise| noise.machine(node).wake_loop(self.now_us)) {
            Some(Ok(late_us)) => Some(late_us),
            Some(Err(wakes_us)) => {
                self.set_alarm(node, wakes_us);
                return Ok(());
            }
            None => self.conditions.lateness_us,
        };
        let preempted = self.process(node).preempted.take();
        let (now, cpu, mut work) =
            (preempted.unwrap_or(self.clocks(node)), self.conditions.cpu, Work::default());
        for _ in 0..if preempted.is_some() { 0 } else { self.process(node).inputs.len() } {
            match self.process(node).inputs.pop_front().expect("the inputs were just counted") {
                Input::Message(from, message) if !work.try_receive(from, &message, cpu.turn_bytes) => {
                    self.process(node).inputs.push_back(Input::Message(from, message))
                }
                input => {
                    work.items += 1;
                    self.feed(node, input)
                }
            }
        }
        self.meter.most_unread = self.process(node).inputs.len().max(self.meter.most_unread);
        let (now_us, true_wall_us) = (self.now_us, self.true_wall_us());
        let is_full = self.now_us < self.machine(node).full_until_us;
        let (cold_percent, machine) = (self.conditions.miss_percent, self.conditions.machine);
        let small_margin_bytes = self.machine(node).small_margin_bytes;
        let (has_real_storage, process) = (self.has_real_storage(), self.process(node));
        let mut replica = process.replica.borrow_mut();
        lateness_us.into_iter().for_each(|late_us| replica.command(Command::Woken(late_us)));
        (process.work, process.has_new_requests) = (Some((work, replica.steps(), true_wall_us)), false);
        if has_real_storage {
            drop(replica);
            self.advance_on_thread(node, now);
            return Ok(());
        }
        replica.set_disk_full(is_full);
        small_margin_bytes.into_iter().for_each(|bytes| replica.set_small_margin(bytes));
        let readings = Readings { now, suspended_us: 0, applied: None, machine };
        let store = ColdStore::new(&process.store.data, cold_percent, now_us);
        let end = take_turn(&mut replica, || process.admission.borrow_mut(), || false, readings, &store);
        drop(replica);
        self.finish_work(node, end)
    }

    /// The replica has done the work of a turn. Its effects come when that has taken its time.
    pub(super) fn finish_work(&mut self, node: NodeId, end: TurnEnd) -> CheckResult {
        let (now_us, machine) = (self.now_us, self.machine_mut(node));
        (machine.last_turn_us, machine.rested_us) = (now_us, now_us + end.batching_delay_us);
        (machine.awaited, machine.is_called) = (end.awaited, false);
        let (cpu, process) = (self.conditions.cpu, self.process(node));
        let (mut work, earlier_steps, began_us) = process.work.take().expect("only work that has begun ends");
        let mut replica = process.replica.borrow_mut();
        (process.alarm_us, work.requests, work.steps) =
            (end.wake_us, end.admitted as _, replica.steps() - earlier_steps);
        process.slots = replica.slot_map().clone();
        let effects: Vec<_> = std::iter::from_fn(|| replica.poll_effect()).collect();
        drop(replica);
        effects.iter().filter(|effect| !is_report(effect)).for_each(|effect| work.add_effect(effect));
        self.take_marks(node);
        self.checkers.tokens.on_effects(&effects, began_us);

        let [mut took_us, mut busy_us] = [cpu.duration_us(&work); 2];
        if let Some(machine) = self.noise.as_mut().map(|noise| noise.machine(node)) {
            (took_us, busy_us) = (machine.stretched_us(took_us), busy_us * machine.slowdown);
            machine.nap(end.batching_delay_us, self.now_us);
        }
        if cpu.reports_busy_time {
            self.process(node).replica.borrow_mut().command(Command::Busy(busy_us));
        }
        self.meter.add(Turn { node, began_us: self.now_us, took_us, work });
        if took_us == 0 {
            self.process(node).turn = Some(effects);
            return self.end_turn(node);
        }
        // The checkers must hear what the replica has concluded even if it crashes before it has told anybody else.
        let (reports, effects) = effects.into_iter().partition(is_report);
        self.process(node).turn = Some(effects);
        self.input(took_us, node, Input::TurnOver);
        self.carry_out_all(node, reports)
    }

    fn end_turn(&mut self, node: NodeId) -> CheckResult {
        let process = self.process(node);
        let effects = process.turn.take().expect("only a turn that has begun ends");
        let has_input = !process.inputs.is_empty() || process.has_new_requests;
        let alarm_us = if has_input { 0 } else { process.alarm_us };
        self.set_alarm(node, alarm_us);
        self.carry_out_all(node, effects)?;
        self.wake_applier(node);
        self.check_commit(node)
    }

    fn carry_out_all(&mut self, node: NodeId, effects: Vec<Effect>) -> CheckResult {
        effects.into_iter().try_for_each(|effect| {
            let trigger = Milestone::of(&effect).map(|step| (node, Trigger::Milestone(step)));
            self.triggers.extend(trigger.filter(|trigger| !self.triggers.contains(trigger)));
            self.carry_out(node, effect)
        })
    }

    fn take_marks(&mut self, node: NodeId) {
        let (number, known_triggers) = (self.number(node), self.triggers.len());
        let Some(process) = &mut self.machines[number].process else { return };
        for ((mark, count), seen) in process.replica.borrow().marks().zip(&mut process.marks) {
            if count != *seen {
                self.coverage.marks[mark as usize] += count - std::mem::replace(seen, count);
                self.triggers.push((node, Trigger::Mark(mark)));
            }
        }
        self.trace_marks(node, known_triggers);
    }

    fn feed(&mut self, node: NodeId, input: Input) {
        if let Input::Message(from, message) = &input {
            self.trace(node, Topic::of(message), || format!("from {from:?}: {}", trace::message(message)));
        }
        let (operator_command, now_us) = (self.machine(node).operator_command, self.now_us);
        let saved = self.machine(node).disk.store.as_ref().filter(|_| matches!(input, Input::Export(..)));
        let saved = saved.map(|(_, image)| image.data.clone());
        let process = self.process(node);
        let replica = &mut *process.replica.borrow_mut();
        if now_us < process.confirm_until_us && replica.confirm_not_restored() {
            process.confirm_until_us = 0;
        }
        match input {
            Input::Alarm | Input::TurnOver | Input::Request(..) | Input::RunScripts(_) | Input::Admitted => {
                unreachable!("these are never queued")
            }
            Input::Disk(event) => event.deliver(replica),
            Input::Subscribers(input) => input.give(replica),
            Input::Replica(input) => replica.handle(input),
            Input::Command(command) => replica.command(command),
            Input::Message(from, message) => replica.handle(skein_protocol::Input::Message(from, message)),
            Input::Saved(receipt) => {
                process.awaits_receipt = false;
                replica.handle(skein_protocol::Input::Saved(receipt));
            }
            Input::Applied(index) => replica.handle_applied(index),
            Input::Checkpointed(index) => replica.handle_checkpointed(index),
            Input::Snapshot(installed) => replica.handle_snapshot(installed.as_ref()),
            Input::RequestCheckpoint => replica.request_checkpoint(),
            Input::FindDue { after, time, most } => {
                let (data, has_deadlines) =
                    (&process.store.data, !process.store.data.due(ShardTime::at(u64::MAX)).is_empty());
                let later = data.due(time).into_iter().filter(|due| Some(due) > after.as_ref());
                replica.handle_due(later.take(most).collect(), has_deadlines);
            }
            Input::Walk(chunk @ ScanChunk { snapshot: None, .. }) => {
                replica.handle_walked(&chunk, read_chunk(&chunk, &process.store.data))
            }
            Input::Walk(chunk @ ScanChunk { snapshot: Some((taker, gone_ms)), .. }) => {
                if let Some(Some(data)) = process.key_snapshots.get_mut(&taker) {
                    data.retain(|_, record| record.end_ms(chunk.time).is_none_or(|end_ms| end_ms > gone_ms));
                    replica.handle_walked(&chunk, read_chunk(&chunk, data));
                }
            }
            Input::Mark => {
                let shards = replica.slot_map().active().collect();
                replica.make_mark(shards);
            }
            Input::Restore(step) => _ = replica.run_for_tool(*step),
            Input::Resize(change) => _ = replica.change_roster(&change),
            Input::Move(order) => _ = replica.move_slots(order),
            Input::Export(number, export) => {
                replica.handle_exported(number, saved.unwrap_or_default().export(&export))
            }
            Input::HandOver => _ = replica.transfer_leadership(),
            Input::ConfirmNotRestored => {}
            Input::DepositSeal => _ = replica.deposit_seal(),
            Input::OperatorCommand => {
                operator_command.into_iter().for_each(|operator_command| operator_command.give(replica))
            }
        }
    }
}

fn read_chunk(chunk: &ScanChunk, data: &skein_data::Records) -> Vec<(u16, skein_data::WalkResult)> {
    let Ok(legs) = chunk.read::<std::convert::Infallible>(|walk, end| Ok(data.walk(walk, end, chunk.time)));
    legs
}

fn is_report(effect: &Effect) -> bool {
    matches!(effect, Effect::Report(_))
}
