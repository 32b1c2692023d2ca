//! The commands and blocks that take effect, and are answered, in the order in which they arrived.
//!
//! Only one transaction of a connection runs at a time. Two that ran at once on different shards could be seen by another
//! client in the wrong order. So that a pipeline does not pay a round for each command, the units at its front share one
//! transaction: running them at a single instant is one way of running them in order. [`Combination`] has the two ways to
//! do that. Whatever such a transaction leaves unanswered has had no effect, and stays in the queue.

use std::collections::VecDeque;

use skein_data::{Answer, Rejection, Warm};

use super::Request;
use super::blocked::{Blocked, Unanswered};
use super::clocks::Clocks;
use super::combine::{Combination, Combined};
use super::entry::{Entry, Passed};
use super::overdue::{Delay, Started};
use super::probation::Probation;
use super::watches::{Renewal, Watches, invites_resend};
use super::window::{LargeRounds, ScriptBatches, Window};
use crate::error::Error;
use crate::family::channels::Effect;
use crate::interpreter::Work;
use crate::limits::MAX_MERGED_COMMANDS;
use crate::plan::Plan;
use crate::reply::{Outputs, ReplyFormat, Shape, take_before};
use crate::resp::{Buffer, Protocol};
use crate::subscribers::Subscriber;
use crate::survey::ClientRow;
use crate::{NodeInfo, layout};

/// The queue is shrunk to this capacity whenever it is empty.
const KEPT_ENTRIES: usize = 64;

const WARMED_ENTRIES: usize = 4;

/// A pipeline is behind once more than so many entries wait, and the first has for so long.
const SHORT_ENTRIES: usize = 16;
const BEHIND_US: u64 = 100_000;

#[derive(Default)]
pub(super) struct Pipeline {
    pub queue: VecDeque<Entry>,
    /// How many entries at the front the node is working on.
    pub running: usize,
    window: Window,
    script_batches: ScriptBatches,
    large_rounds: LargeRounds,
    probation: Probation,
    pub clocks: Clocks,
    pub size_bytes: usize,
    /// Those for the next block.
    pub watches: Watches,
    pub renewal: Renewal,
    /// Those that have become guards of the block at the front.
    guarding: Watches,
    /// When the last request with a `WATCH` was sent.
    watch_sent_us: u64,
    /// Set from the start of an entry that runs alone while others wait, until the next one starts.
    started: Option<Started>,
    /// Set while the entry at the front is a blocking command that has started.
    pub blocked: Option<Box<Blocked>>,
    /// See [`Session::refuse_writes`](crate::Session::refuse_writes).
    pub refusal: Option<&'static str>,
    subscriber: Option<Subscriber>,
}

impl Pipeline {
    pub fn may_hear(&self, publication: &skein_data::Publication) -> bool {
        self.subscriber.as_ref().is_none_or(|subscriber| subscriber.may_hear(publication))
    }

    pub fn len(&self) -> usize {
        self.queue.len()
    }

    pub fn is_full(&self) -> bool {
        self.queue.len() >= self.window.queue_limit()
    }

    /// Whether a long transaction could start now. Reading more input first would only delay it.
    pub fn is_ready(&self) -> bool {
        self.running == 0 && self.window.is_wide() && self.queue.len() >= self.window.units()
    }

    pub fn is_behind(&self, node: &dyn NodeInfo) -> bool {
        self.queue.len() > SHORT_ENTRIES && node.monotonic_us() >= self.queue[0].stamp_us + BEHIND_US
    }

    pub fn runs_a_block(&self) -> bool {
        self.running > 0 && matches!(self.queue[0].work, Work::Run(_, ReplyFormat::Block(_)))
    }

    /// Those of the units that share the running transaction.
    pub fn running_plans(&self) -> impl Iterator<Item = &Plan> {
        let running = self.queue.iter().take(self.running);
        running.filter_map(|entry| if let Work::Run(plan, _) = &entry.work { Some(&**plan) } else { None })
    }

    pub fn runs_a_token(&self) -> bool {
        self.running_plans().any(|plan| plan.transaction.token.is_some())
    }

    /// The format of the reply that is awaited first.
    pub fn awaited_format(&mut self) -> Option<&mut ReplyFormat> {
        if let Work::Run(_, format) = &mut self.queue.front_mut()?.work { Some(format) } else { None }
    }

    pub fn first_format(&self) -> Option<&ReplyFormat> {
        if let Work::Run(_, format) = &self.queue.front()?.work { Some(format) } else { None }
    }

    pub fn warm(&self) {
        self.queue.front().into_iter().for_each(|entry| Warm::ToWrite.value(entry));
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn watched_bytes(&self) -> usize {
        self.watches.size_bytes() + self.guarding.size_bytes()
    }

    pub fn guards_lapse_us(&self) -> Option<u64> {
        self.guarding.lapse_us()
    }

    /// That of the oldest entry, which is among those that run.
    pub fn stamp_us(&self) -> Option<u64> {
        self.queue.front().map(|entry| entry.stamp_us)
    }

    /// Takes back the running transaction, which has had no effect. Its first unit now runs alone, and the window grows from there.
    pub fn split(&mut self) {
        (self.running, self.clocks.is_trying) = (0, false);
        self.window.restart();
        self.script_batches.on_answered(0);
    }

    pub fn push(
        &mut self,
        (command, mut work): (&'static str, Work),
        protocol: Protocol,
        stamp_us: u64,
        output: &mut Buffer,
    ) {
        match &mut work {
            Work::Reply(text) if self.queue.is_empty() => return output.tail().extend_from_slice(text),
            // No message may come between this change and its reply.
            Work::Subscribe(change) if !change.adds() => {
                assert!(self.queue.is_empty(), "it has waited for its turn");
                change.remove_from(&mut self.subscriber, &mut self.watches);
                if change.names.is_empty() {
                    return output.tail().extend_from_slice(&change.reply);
                }
                change.effect = Effect::Confirm { has_added: false, held_bytes: 0 };
            }
            _ => {}
        }
        let size_bytes = work.size_bytes();
        self.size_bytes += size_bytes;
        self.queue.push_back(Entry {
            work,
            command,
            protocol,
            size_bytes,
            is_last: false,
            was_refused: false,
            delay: Delay::default(),
            stamp_us,
        });
    }

    /// Each entry is cold when its answer comes. So this warms the plan of a later entry, and the steps of a nearer one.
    fn warm_ahead(&self) {
        let plan =
            |at: usize| if let Work::Run(plan, _) = &self.queue.get(at)?.work { Some(plan) } else { None };
        plan(2 * WARMED_ENTRIES).into_iter().for_each(|plan| Warm::ToWrite.value(&**plan));
        plan(WARMED_ENTRIES).into_iter().for_each(|plan| Warm::ToWrite.value(plan.steps()));
    }

    fn pop(&mut self) -> Entry {
        self.warm_ahead();
        let entry = self.queue.pop_front().expect("there is an entry to answer");
        self.size_bytes -= entry.size_bytes;
        self.guarding = Watches::default();
        self.probation.on_ended(false);
        if self.queue.is_empty() {
            self.queue.shrink_to(KEPT_ENTRIES);
        }
        entry
    }

    /// Answers the entries at the front that need no shard, and starts the first that does. Call it only once all input
    /// has been read, or the queue is full or [ready](Self::is_ready).
    pub fn advance(&mut self, node: &dyn NodeInfo, output: &mut Buffer) -> Option<Request> {
        self.charge_waiting(node);
        while self.running == 0 {
            self.large_rounds.on_idle(node);
            if self.blocked.is_some()
                && let Some(request) = self.advance_blocked(node, output)
            {
                return Some(request);
            }
            let Some(entry) = self.queue.front_mut() else {
                self.window = Window::default();
                return None;
            };
            let mut out = entry.writer(output);
            match &mut entry.work {
                Work::Reply(text) | Work::Quit(text) => _ = out.raw(text),
                Work::Unwatch(text) => {
                    self.watches = Watches::default();
                    out.raw(text);
                }
                Work::FailWatch(error) => {
                    out.error(error);
                    self.watches.fail(error.clone().aborts());
                }
                Work::Run(plan, format) => {
                    let mut error = None;
                    if matches!(format, ReplyFormat::Block(_)) && !self.watches.is_empty() {
                        self.guarding = std::mem::take(&mut self.watches);
                        error = self.guarding.guard(plan, node).err();
                    }
                    let is_tokenless = |_: &_| plan.transaction.token.is_none() && plan.transaction.writes();
                    match error
                        .or_else(|| self.refusal.filter(is_tokenless).map(|why| Error::Refused(why.into())))
                        .or_else(|| plan.level_refusal(node))
                        .or_else(|| entry.delay.refusal().cloned())
                    {
                        Some(error) => {
                            self.answer_first(&Err(error), output);
                            continue;
                        }
                        None if plan.is_empty() => {
                            format.read_time(|| node.unix_us());
                            format.write_commit(&[], &mut out);
                        }
                        None => {
                            if entry.was_refused {
                                self.probation.on_started(plan, node);
                            }
                            let Some(request) = self.start_plan(node) else { continue };
                            return Some(request);
                        }
                    }
                }
                Work::Subscribe(change) => {
                    if let Effect::Add(acl) = &change.effect {
                        self.subscriber.get_or_insert_with(|| change.enter(node)).restrict(acl.as_ref());
                    }
                    return Some(self.start(node));
                }
                Work::Topology(_) => return Some(self.start(node)),
                Work::Local(_) => return None,
                Work::Inquiry(inquiry) => {
                    self.running = 1;
                    return Some(Request::Survey(inquiry.survey.clone()));
                }
                Work::Drop => unreachable!("the session disconnects at once"),
            }
            self.pop();
        }
        None
    }

    /// Starts the plan at the front. `None` if it goes on as a [`Blocked`] command.
    fn start_plan(&mut self, node: &dyn NodeInfo) -> Option<Request> {
        if let Work::Run(plan, _) = &mut self.queue[0].work
            && plan.waiting.is_some()
        {
            self.blocked = Blocked::new(std::mem::take(plan), node.monotonic_us()).map(Box::new);
            return None;
        }
        let request = self.start(node);
        if let Request::Run(attempt) = &request
            && self.queue.len() > 1
        {
            self.large_rounds.on_sent(&attempt.transaction.steps, node);
        }
        self.queue.iter_mut().take(self.running).for_each(|entry| entry.read_time(node));
        if self.queue.iter().take(self.running).any(Entry::is_watch) {
            self.watch_sent_us = node.monotonic_us();
        }
        Some(request)
    }

    /// The blocked command's next request. If it has none, it is answered.
    fn advance_blocked(&mut self, node: &dyn NodeInfo, output: &mut Buffer) -> Option<Request> {
        let blocked = self.blocked.as_mut()?;
        // Each of them would fail alike if it took for the others.
        self.queue
            .iter_mut()
            .take(std::mem::take(&mut blocked.failed_takers))
            .for_each(|it| it.is_last = true);
        let joins = |(last, next): &(&Entry, &Entry)| {
            !last.is_last
                && next.command == last.command
                && next.delay.refusal().is_none()
                && next.plan().is_some_and(|plan| blocked.is_like(plan))
        };
        let pairs = self.queue.iter().zip(self.queue.iter().skip(1));
        blocked.alike = pairs.take(MAX_MERGED_COMMANDS - 1).take_while(joins).count();
        match blocked.next_request(node.monotonic_us()) {
            Ok(request) => {
                self.running = 1;
                return Some(request);
            }
            Err(Unanswered::TimedOut) => _ = self.pop().writer(output).null_array(),
            Err(Unanswered::Refused(refusal)) => _ = self.pop().writer(output).error(&refusal),
        }
        self.blocked = None;
        None
    }

    fn charge_waiting(&mut self, node: &dyn NodeInfo) {
        if let Some(started) = self.started.take_if(|_| self.running == 0) {
            started.charge(self.queue.iter_mut().map(|entry| (&entry.work, &mut entry.delay)), node);
        }
    }

    fn start(&mut self, node: &dyn NodeInfo) -> Request {
        if self.queue.len() > 1
            && let Some(Combined { entries, transaction }) = self.combine(node)
        {
            self.running = entries;
            return Request::Run(transaction.into());
        }
        self.running = 1;
        let waiting = self.queue.len() - 1;
        match &mut self.queue[0].work {
            Work::Run(plan, _) => {
                self.started = (waiting > 0).then(|| Started::new(plan, waiting, node));
                Request::Run(std::mem::take(&mut **plan).transaction.into())
            }
            Work::Subscribe(change) if change.adds() => Request::Listen(change.slots()),
            Work::Subscribe(change) => Request::Count(change.slots()),
            _ => Request::FindLeaders,
        }
    }

    /// The entries before the first that a refusal makes run alone.
    fn sociable<'a>(&'a self, node: &'a dyn NodeInfo) -> impl Iterator<Item = &'a Entry> {
        let is_cleared =
            move |entry: &Entry| entry.plan().is_none_or(|plan| self.probation.clears(plan, node));
        self.queue.iter().take_while(move |entry| !entry.was_refused || is_cleared(entry))
    }

    /// Combines the units at the front, if there are several. Their plans stay, in case they must be sent again.
    fn combine(&mut self, node: &dyn NodeInfo) -> Option<Combined> {
        self.window.widen_if_due(node);
        self.clocks.begin_round(node);
        let may_batch_scripts = self.script_batches.begin_round(node);
        let mut combination = self.choose_units(may_batch_scripts, self.clocks.most_exact(), node);
        if combination.clocks.gains_too_little() {
            combination = self.choose_units(may_batch_scripts, 1, node);
        }
        let (units, has_several_clocks) = (combination.units(), combination.clocks.has_several_exact());
        let combined = combination.finish();
        self.window.on_sent(units);
        combined.iter().for_each(|combined| self.script_batches.on_sent(&combined.transaction));
        self.clocks.is_trying =
            has_several_clocks || (self.script_batches.is_running && self.clocks.most_exact() > 1);
        combined
    }

    fn choose_units<'a>(
        &'a self,
        may_batch_scripts: bool,
        most_exact: usize,
        node: &'a dyn NodeInfo,
    ) -> Combination<'a> {
        let clocks = (most_exact, self.clocks.has_timed_scripts());
        let mut combination =
            Combination::new(self.window.units(), !self.watches.is_empty(), may_batch_scripts, clocks, node);
        combination.most_written_bytes = self.large_rounds.most_bytes();
        for entry in self.sociable(node) {
            // No blocked reader could get an entry that its own transaction trims.
            let hides_entries = entry.plan().is_some_and(|plan| combination.could_lose_entries_to(plan))
                && !self.is_behind(node);
            if entry.only_concerns_node() && self.is_behind(node) {
                combination.pass();
            } else if hides_entries || entry.delay.refusal().is_some() || !combination.add(&entry.work) {
                break;
            }
            if entry.is_last {
                break;
            }
        }
        combination
    }

    pub fn complete(&mut self, answer: &Result<Answer, Error>, output: &mut Buffer) {
        let entries = std::mem::take(&mut self.running);
        self.clocks.on_ended(answer.is_err());
        if answer.is_err() {
            self.large_rounds.on_refused();
        }
        if let Some(blocked) = &mut self.blocked {
            if let Some(answer) = blocked.on_answer(answer) {
                let further = std::mem::take(&mut blocked.further_answers).into_iter().map(Ok);
                self.blocked = None;
                self.window.on_answered(0);
                [answer].into_iter().chain(further).for_each(|answer| self.answer_first(&answer, output));
            }
            return;
        }
        let (answer, withdrawn) = match answer {
            Ok(Answer::Partial(partial)) => (&Ok(partial.whole.clone()), &partial.withdrawn[..]),
            _ => (answer, &[][..]),
        };
        match answer {
            Ok(answer @ Answer::Committed(outputs)) if entries > 1 => {
                self.window.on_answered(answer.size_bytes());
                self.answer_merged(entries, outputs, withdrawn, output);
            }
            _ if entries == 1 => {
                self.window.on_answered(0);
                self.started.iter_mut().for_each(|started| started.on_answer(answer));
                self.answer_first(answer, output);
            }
            Ok(answer @ Answer::Batch(answers)) => {
                self.window.on_batch_answered(
                    answers.len(),
                    answer.size_bytes(),
                    self.script_batches.is_running,
                );
                self.script_batches.on_answered(answers.len());
                self.answer_batch(answers, withdrawn, output);
            }
            Ok(Answer::Rejected(Rejection::Failed { position, .. })) => {
                self.window.on_failed();
                match self.entry_at(*position) {
                    // The first unit saw what it would have seen alone, so its failure is its answer.
                    0 => self.answer_first(answer, output),
                    failed => self.queue[failed - 1].is_last = true,
                }
            }
            Ok(answer) if self.clocks.on_merged_scripts_failed(answer) => {}
            _ => self.retry_singly(entries, answer.is_err()),
        }
    }

    fn retry_singly(&mut self, entries: usize, is_refused: bool) {
        self.window.on_failed();
        self.probation = Probation::default();
        for entry in self.queue.iter_mut().take(entries.min(MAX_MERGED_COMMANDS)) {
            entry.is_last |= entry.was_refused || !is_refused;
            entry.was_refused |= is_refused;
        }
    }

    /// Only the blocked command gets the new stamp. It alone was meant to wait.
    pub fn end_wait(&mut self, stamp_us: u64) {
        self.running = 0;
        self.queue[0].stamp_us = stamp_us;
    }

    pub fn first_work(&mut self) -> Option<&mut Work> {
        self.queue.front_mut().map(|entry| &mut entry.work)
    }

    pub fn first_command(&self) -> &'static str {
        self.queue.front().map_or("", |entry| entry.command)
    }

    pub fn write_findings(&mut self, found: Vec<ClientRow>, node: &dyn NodeInfo, output: &mut Buffer) {
        self.running = 0;
        let entry = self.pop();
        let Work::Inquiry(inquiry) = &entry.work else { panic!("this request is no survey") };
        inquiry.write(found, node, &mut entry.writer(output));
    }

    /// Makes the subscriptions, or sends the reply if that has been done.
    pub fn go_on_subscribing(&mut self, output: &mut Buffer) {
        self.running = 0;
        let Some(Work::Subscribe(change)) = self.queue.front_mut().map(|entry| &mut entry.work) else {
            panic!("this request is not for a subscription")
        };
        if change.adds() {
            self.subscriber.iter().for_each(|all| all.add(change.kind, &change.names));
            change.effect = Effect::Confirm { has_added: true, held_bytes: 0 };
        } else {
            output.tail().extend_from_slice(&change.reply);
            self.pop();
        }
    }

    pub fn write_topology(&mut self, node: &dyn NodeInfo, output: &mut Buffer) {
        self.running = 0;
        let entry = self.pop();
        let Work::Topology(topology) = entry.work else { panic!("this request is for a transaction") };
        topology.write(node, &mut entry.writer(output));
    }

    /// The entry whose steps include `position` of the merged transaction.
    fn entry_at(&self, position: u32) -> usize {
        let mut end = 0;
        let found = self.queue.iter().position(|entry| {
            end += entry.steps();
            position < end
        });
        found.expect("the step that failed is one that was sent")
    }

    fn answer_first(&mut self, answer: &Result<Answer, Error>, output: &mut Buffer) {
        self.probation.on_ended(answer.is_ok());
        if !self.guarding.is_empty() && invites_resend(answer) {
            self.watches = std::mem::take(&mut self.guarding);
        }
        let entry = self.pop();
        let Work::Run(_, format) = &entry.work else { panic!("this request is not for a transaction") };
        if let ReplyFormat::Command(Shape::Watch(keys)) = format {
            self.watches.on_answer(keys, answer, self.watch_sent_us);
        }
        layout::write(format, answer, &mut entry.writer(output));
    }

    fn answer_batch(&mut self, answers: &[Answer], withdrawn: &[u32], output: &mut Buffer) {
        let mut passed = Passed::default();
        for (member, answer) in (0..).zip(answers) {
            while self.queue[0].plan().is_none() {
                passed.write_or_keep(self.pop(), output);
            }
            let answer =
                if withdrawn.binary_search(&member).is_ok() { Err(withdrawal()) } else { Ok(answer.clone()) };
            self.answer_first(&answer, output);
        }
        self.size_bytes += passed.put_back(&mut self.queue, output);
    }

    fn answer_merged(
        &mut self,
        entries: usize,
        mut outputs: Outputs,
        withdrawn: &[u32],
        output: &mut Buffer,
    ) {
        let (mut start, mut passed) = (0, Passed::default());
        for _ in 0..entries {
            let end = start + self.queue[0].steps();
            let own = take_before(&mut outputs, end);
            let next = withdrawn.get(withdrawn.partition_point(|&position| position < start));
            if next.is_some_and(|&position| position < end) {
                start = end;
                self.answer_first(&Err(withdrawal()), output);
                continue;
            }
            let entry = self.pop();
            if let Work::Run(_, ReplyFormat::Command(Shape::Watch(keys))) = &entry.work {
                self.watches.note(keys, own, self.watch_sent_us);
            }
            match &entry.work {
                Work::Run(_, format) => format.write_commit_from(start, own, &mut entry.writer(output)),
                _ => passed.write_or_keep(entry, output),
            }
            start = end;
        }
        self.size_bytes += passed.put_back(&mut self.queue, output);
    }
}

fn withdrawal() -> Error {
    Error::Refused("the shard of a neighbouring command in its pipeline has failed".into())
}
