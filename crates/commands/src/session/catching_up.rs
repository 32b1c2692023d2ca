//! What a pipeline does once it has fallen behind, since a write without a token that waits too long is refused.
//!
//! Its blocking commands then [share transactions](super::stock). And a command about the node no longer ends its neighbours'
//! transaction. It runs after that, and the later replies wait for it.

use super::Request;
use super::blocked::Blocked;
use super::combine::Combined;
use super::overdue::Delay;
use super::pipeline::{Entry, Pipeline};
use super::stock::Stock;
use crate::NodeInfo;
use crate::interpreter::Work;
use crate::limits::{MAX_AGE_US, MAX_MERGED_COMMANDS};
use crate::plan::Plan;
use crate::resp::Buffer;
use crate::survey::Survey;

/// A pipeline is behind once its first command has waited this long.
const BEHIND_US: u64 = MAX_AGE_US / 20;

/// So many entries can take a round each.
const SHORT_ENTRIES: usize = 16;

/// The entries that a transaction has passed, each with how much output comes before its reply.
type Passed = Vec<(Entry, usize)>;

impl Entry {
    pub fn plan(&self) -> Option<&Plan> {
        if let Work::Run(plan, _) = &self.work { Some(plan) } else { None }
    }

    pub fn may_block(&self) -> bool {
        self.plan().is_some_and(|plan| plan.waiting.is_some())
    }

    /// `CLIENT KILL` and `CLIENT UNBLOCK` bear on what later commands find.
    pub fn only_concerns_node(&self) -> bool {
        match &self.work {
            Work::Inquiry(inquiry) => {
                !matches!(&inquiry.survey, Survey::Clients(all) if all.action.is_some())
            }
            work => matches!(work, Work::Local(_) | Work::Topology(_)),
        }
    }

    pub fn write_or_keep(self, passed: &mut Passed, output: &mut Buffer) {
        match &self.work {
            Work::Reply(text) => output.tail().extend_from_slice(text),
            _ => passed.push((self, output.unread().len())),
        }
    }
}

impl Pipeline {
    /// A short one that a fault has held up would gain nothing.
    pub fn is_behind(&self, node: &dyn NodeInfo) -> bool {
        self.queue.len() > SHORT_ENTRIES && node.monotonic_us() >= self.queue[0].stamp_us + BEHIND_US
    }

    /// Whether the running transaction is one of several blocking pops.
    pub fn runs_pops(&self) -> bool {
        self.running > 1 && self.queue[0].may_block()
    }

    /// The next request for the blocking command at the front and its neighbours. `None` if it goes on alone, as [`Blocked`].
    pub fn start_blocking(&mut self, node: &dyn NodeInfo) -> Option<Request> {
        if let Some(mut stock) = self.stock.take() {
            let is_served = |entry: &mut Entry| match &mut entry.work {
                Work::Run(plan, _) => stock.serve(plan),
                _ => true,
            };
            let served = self.queue.iter_mut().take(MAX_MERGED_COMMANDS).map(is_served);
            let stocked = served.take_while(|&is_served| is_served).count();
            if let Some(Combined { entries, transaction }) = self.combine(stocked, node) {
                self.running = entries;
                return Some(Request::Run(transaction.into()));
            }
        } else if !self.queue[0].is_last
            && self.is_behind(node)
            && let Some((stock, read)) =
                Stock::ask(self.sociable(node).take(MAX_MERGED_COMMANDS).filter_map(Entry::plan))
        {
            (self.stock, self.running) = (Some(stock), 1);
            return Some(Request::Run(read.into()));
        }
        if let Work::Run(plan, _) = &mut self.queue[0].work {
            self.blocked = Blocked::new(std::mem::take(plan), node.monotonic_us()).map(Box::new);
        }
        None
    }

    /// Returns the `passed` entries to the front, with the replies that follow each.
    pub fn put_back(&mut self, passed: Passed, output: &mut Buffer) {
        for (entry, earlier_bytes) in passed.into_iter().rev() {
            let (later_bytes, tail) = (output.unread().len() - earlier_bytes, output.tail());
            let work = Work::Reply(tail.split_off(tail.len() - later_bytes).into());
            let later = Entry { size_bytes: work.size_bytes(), work, delay: Delay::default(), ..entry };
            for entry in [later, entry] {
                self.size_bytes += entry.size_bytes;
                self.queue.push_front(entry);
            }
        }
    }
}
