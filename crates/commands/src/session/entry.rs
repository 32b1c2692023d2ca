//! A command or a block that waits in a [pipeline](super::pipeline).

use std::collections::VecDeque;

use skein_data::Blob;

use super::overdue::Delay;
use crate::NodeInfo;
use crate::interpreter::Work;
use crate::plan::{Plan, is};
use crate::reply::{ReplyFormat, Shape};
use crate::resp::{Buffer, Protocol, Writer};
use crate::survey::Survey;

pub(super) struct Entry {
    pub command: &'static str,
    pub work: Work,
    pub protocol: Protocol,
    pub size_bytes: usize,
    /// Nothing after this entry may share its transaction, because that has been tried and has failed.
    pub is_last: bool,
    /// It has shared a transaction that was refused. See [`Probation`].
    pub was_refused: bool,
    pub delay: Delay,
    pub stamp_us: u64,
}

impl Entry {
    pub fn plan(&self) -> Option<&Plan> {
        if let Work::Run(plan, _) = &self.work { Some(plan) } else { None }
    }

    pub fn steps(&self) -> u32 {
        if let Work::Run(plan, _) = &self.work { plan.steps().len() as u32 } else { 0 }
    }

    pub fn read_time(&mut self, node: &dyn NodeInfo) {
        if let Work::Run(_, format) = &mut self.work {
            format.read_time(|| node.unix_us());
        }
    }

    pub fn is_watch(&self) -> bool {
        matches!(self.work, Work::Run(_, ReplyFormat::Command(Shape::Watch(_))))
    }

    pub fn writer<'a>(&self, output: &'a mut Buffer) -> Writer<'a> {
        Writer { bytes: output.tail(), protocol: self.protocol }
    }

    /// Whether it is a `CLIENT` or an `INFO` that bears on no command for the data. `CLIENT KILL` and `CLIENT UNBLOCK` do.
    pub fn only_concerns_node(&self) -> bool {
        let is_harmless = |verb: &Blob| ["ID", "GETNAME", "SETNAME", "SETINFO"].iter().any(|it| is(verb, it));
        match (self.command, &self.work) {
            ("info", Work::Local(_) | Work::Inquiry(_)) => true,
            ("client", Work::Local(words)) => words.get(1).is_some_and(is_harmless),
            ("client", Work::Inquiry(inquiry)) => {
                matches!(&inquiry.survey, Survey::Clients(all) if all.action.is_none())
            }
            _ => false,
        }
    }
}

/// The entries that a transaction has passed, each with how much output comes before its reply. They run once that has been answered, and the
/// later replies wait for theirs.
#[derive(Default)]
pub(super) struct Passed(Vec<(Entry, usize)>);

impl Passed {
    /// Takes the next entry that has no steps.
    pub fn write_or_keep(&mut self, entry: Entry, output: &mut Buffer) {
        match &entry.work {
            Work::Reply(text) => output.tail().extend_from_slice(text),
            _ => self.0.push((entry, output.unread().len())),
        }
    }

    /// Returns them to the front of the queue, each with the replies that follow it. Returns their size.
    pub fn put_back(self, queue: &mut VecDeque<Entry>, output: &mut Buffer) -> usize {
        let mut size_bytes = 0;
        for (entry, earlier_bytes) in self.0.into_iter().rev() {
            let (later_bytes, tail) = (output.unread().len() - earlier_bytes, output.tail());
            let work = Work::Reply(tail.split_off(tail.len() - later_bytes).into());
            let later = Entry { size_bytes: work.size_bytes(), work, delay: Delay::default(), ..entry };
            for entry in [later, entry] {
                size_bytes += entry.size_bytes;
                queue.push_front(entry);
            }
        }
        size_bytes
    }
}
