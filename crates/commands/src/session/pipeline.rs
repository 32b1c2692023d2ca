//! The commands that take effect, and are answered, in the order in which they came.
//!
//! Only one transaction of theirs runs at a time. Two that ran at once on different shards could be seen by
//! another client in the wrong order. So that a pipeline does not pay a round for each command, a run of
//! plain commands is merged into one transaction: to run them at a single instant is one of the ways to run
//! them in order. If the merged transaction does not commit it has changed nothing, and is taken apart.

use std::collections::VecDeque;

use skein_data::{Answer, Rejection};

use super::Request;
use super::watches::Watches;
use crate::NodeInfo;
use crate::error::Error;
use crate::interpreter::Work;
use crate::limits::{MAX_MERGED_COMMANDS, MAX_MERGED_SCRIPTS};
use crate::plan::Plan;
use crate::reply::{Outputs, ReplyFormat, Shape, take_before};
use crate::resp::{Buffer, Protocol, Writer};

/// Room for more waiting commands than this is given back when none is left.
const KEPT_ENTRIES: usize = 64;

struct Entry {
    work: Work,
    protocol: Protocol,
    size_bytes: usize,
    /// Nothing after this entry may be merged with it, because that has been tried.
    ends_batch: bool,
}

impl Entry {
    /// The plan, if this is a transaction whose only way to be rejected is to fail.
    fn mergeable(&self) -> Option<&Plan> {
        match &self.work {
            Work::Run(_, ReplyFormat::Command(Shape::AllOrNone | Shape::Outcome)) => None,
            Work::Run(plan, ReplyFormat::Command(_)) => Some(plan).filter(|plan| !plan.walks()),
            _ => None,
        }
    }

    fn is_script(&self) -> bool {
        matches!(self.work, Work::Run(_, ReplyFormat::Command(Shape::Script)))
    }

    fn steps(&self) -> u32 {
        self.mergeable().map_or(0, |plan| plan.steps().len() as u32)
    }

    fn writer<'a>(&self, output: &'a mut Buffer) -> Writer<'a> {
        Writer { bytes: output.tail(), protocol: self.protocol }
    }
}

#[derive(Default)]
pub(super) struct Pipeline {
    queue: VecDeque<Entry>,
    /// How many entries at the front the node is working on.
    running: usize,
    size_bytes: usize,
    watches: Watches,
}

impl Pipeline {
    pub fn len(&self) -> usize {
        self.queue.len()
    }

    pub fn runs_a_block(&self) -> bool {
        self.running > 0 && matches!(self.queue[0].work, Work::Run(_, ReplyFormat::Block(_)))
    }

    /// The format of the reply that is awaited first.
    pub fn awaited_format(&mut self) -> Option<&mut ReplyFormat> {
        if let Work::Run(_, format) = &mut self.queue.front_mut()?.work { Some(format) } else { None }
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn watched_bytes(&self) -> usize {
        self.watches.size_bytes()
    }

    pub fn push(&mut self, work: Work, protocol: Protocol, output: &mut Buffer) {
        if let (Work::Reply(text), true) = (&work, self.queue.is_empty()) {
            return output.tail().extend_from_slice(text);
        }
        let size_bytes = work.size_bytes();
        self.size_bytes += size_bytes;
        self.queue.push_back(Entry { work, protocol, size_bytes, ends_batch: false });
    }

    fn pop(&mut self) -> Entry {
        let entry = self.queue.pop_front().expect("there is an entry to answer");
        self.size_bytes -= entry.size_bytes;
        if self.queue.is_empty() {
            self.queue.shrink_to(KEPT_ENTRIES);
        }
        entry
    }

    /// Answers the entries at the front that need no shard, and starts the first that does.
    pub fn advance(&mut self, output: &mut Buffer) -> Option<Request> {
        while self.running == 0 {
            let entry = self.queue.front_mut()?;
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
                Work::Run(plan, format @ ReplyFormat::Block(_)) => {
                    match std::mem::take(&mut self.watches).guard(plan) {
                        Err(error) => _ = out.error(&error),
                        Ok(()) if plan.is_empty() => format.write_commit(&[], &mut out),
                        Ok(()) => return Some(self.start()),
                    }
                }
                Work::Run(..) | Work::Topology(_) => return Some(self.start()),
                Work::Drop => unreachable!("the session hangs up at once"),
            }
            self.pop();
        }
        None
    }

    fn start(&mut self) -> Request {
        if let Some((entries, merged)) = self.merge() {
            self.running = entries;
            return Request::Run(merged.transaction.into());
        }
        self.running = 1;
        match &mut self.queue[0].work {
            Work::Run(plan, _) => Request::Run(std::mem::take(plan).transaction.into()),
            _ => Request::FindLeaders,
        }
    }

    /// Merges the commands at the front, if there are several. Their plans stay, in case that fails.
    fn merge(&self) -> Option<(usize, Plan)> {
        if self.queue.len() == 1 {
            return None;
        }
        let (mut merged, mut entries, mut writes) = (Plan::default(), 0, false);
        let of_scripts = self.queue[0].is_script();
        let most = if of_scripts { MAX_MERGED_SCRIPTS } else { MAX_MERGED_COMMANDS };
        for (index, entry) in self.queue.iter().take(most).enumerate() {
            match entry.mergeable() {
                // A plain command is never stale, and must not share a script's fate.
                Some(_) if entry.is_script() != of_scripts => break,
                // Versions are read from before the transaction, and would miss its own writes.
                Some(_)
                    if writes
                        && matches!(entry.work, Work::Run(_, ReplyFormat::Command(Shape::Watch(_)))) =>
                {
                    break;
                }
                Some(plan) if merged.append(plan).is_ok() => {
                    entries = index + 1;
                    writes |= plan.steps().iter().any(|step| step.op.writes());
                }
                None if matches!(entry.work, Work::Reply(_)) => {}
                _ => break,
            }
            if entry.ends_batch {
                break;
            }
        }
        (entries > 1).then_some((entries, merged))
    }

    pub fn complete(&mut self, answer: &Result<Answer, Error>, output: &mut Buffer) {
        let entries = std::mem::take(&mut self.running);
        match answer {
            Ok(Answer::Committed(outputs)) if entries > 1 => self.answer_merged(entries, outputs, output),
            _ if entries == 1 => self.answer_first(answer, output),
            // The first command saw what it would have seen alone, so its failure is its answer.
            Ok(Answer::Rejected(Rejection::Failed { position, .. })) => match self.entry_at(*position) {
                0 => self.answer_first(answer, output),
                failed => self.queue[failed - 1].ends_batch = true,
            },
            // A refusal does not say which shard caused it, and the others' commands must not suffer.
            _ => self.queue.iter_mut().take(entries).for_each(|entry| entry.ends_batch = true),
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
        let entry = self.pop();
        let Work::Run(_, format) = &entry.work else { panic!("this request is not for a transaction") };
        match (format, answer) {
            (ReplyFormat::Command(Shape::Watch(keys)), Ok(Answer::Committed(outputs))) => {
                self.watches.note(keys, outputs)
            }
            (ReplyFormat::Command(Shape::Watch(_)), _) => {
                self.watches.fail(Error::TryAgain("a WATCH was refused; start again from WATCH".into()));
            }
            _ => {}
        }
        format.write(answer, &mut entry.writer(output));
    }

    fn answer_merged(&mut self, entries: usize, mut outputs: Outputs, output: &mut Buffer) {
        let mut end = 0;
        for _ in 0..entries {
            let entry = self.pop();
            end += entry.steps();
            let own = take_before(&mut outputs, end);
            if let Work::Run(_, ReplyFormat::Command(Shape::Watch(keys))) = &entry.work {
                self.watches.note(keys, own);
            }
            match &entry.work {
                Work::Run(_, format) => format.write_commit(own, &mut entry.writer(output)),
                Work::Reply(text) => _ = entry.writer(output).raw(text),
                _ => unreachable!("nothing else is merged"),
            }
        }
    }
}
