//! The polls that a leader holds until it has something to say.

use std::collections::BTreeMap;

use super::{Backlog, CHECK_US};
use crate::context::Context;
use crate::{Bookmark, Index, NodeId, Poll, TxnId, TxnTable};

/// While other slots have messages, a quiet poll gets a new bookmark this often. A successor that has restarted may not know an older one.
const STALE_US: u64 = 50_000;

/// A transaction that another shard holds up delays new subscribers for at most this long.
const DOUBT_US: u64 = CHECK_US / 2;

#[derive(Clone, Debug, Default)]
pub(crate) struct HeldPolls {
    /// By listener and first slot.
    held: BTreeMap<(NodeId, u16), Held>,
    /// The last block in which this leader has logged a message.
    pub published: Index,
    /// The last in which it has delivered something without its keyspace events.
    pub unannounced: Index,
    /// No poll has an answer before the backlog has more than this.
    quiet_up_to: Option<Index>,
}

#[derive(Clone, Debug)]
struct Held {
    poll: Poll,
    /// There is nothing for it before this.
    searched: Bookmark,
    /// A check waits for the messages that were logged before it came, so that a new subscriber does not get those. It also waits
    /// for the last gap in keyspace events, for which that subscriber would be disconnected.
    not_before: Index,
    /// And for these open transactions that publish, whose clients may have their answers already.
    awaited: Vec<TxnId>,
    since_us: u64,
    /// Messages for the node's other subscribers do not wait for those. Its listener then repeats the check under the same number.
    lets_news_pass: bool,
    /// It has had such an answer. It is kept so that the repeated check waits for nothing newer, or a busy channel could starve it.
    is_answered: bool,
}

impl HeldPolls {
    pub fn listeners(&self) -> impl Iterator<Item = NodeId> {
        self.held.keys().map(|(listener, _)| *listener)
    }

    pub fn hold(
        &mut self,
        from: NodeId,
        (poll, lets_news_pass): (Poll, bool),
        awaited: Vec<TxnId>,
        cx: &Context,
    ) {
        let gap = if cx.subscribers.wants_key_events() { self.unannounced } else { 0 };
        let not_before = if poll.check.is_some() { self.published.max(gap) } else { 0 };
        let key = (from, poll.range.first);
        let held = match self.held.remove(&key) {
            Some(held) if held.is_answered && poll == (Poll { from: held.searched, ..held.poll }) => {
                Held { poll, is_answered: false, ..held }
            }
            _ => {
                let (searched, since_us) = (poll.from, cx.now_us);
                Held { poll, searched, not_before, awaited, since_us, lets_news_pass, is_answered: false }
            }
        };
        self.held.insert(key, held);
        self.quiet_up_to = None;
    }

    #[inline]
    pub fn answer(
        &mut self,
        backlog: &Backlog,
        table: &TxnTable,
        is_open: impl Fn(&TxnId) -> bool,
        cx: &mut Context,
    ) {
        if self.held.is_empty() || self.quiet_up_to == Some(backlog.latest()) {
            return;
        }
        self.held.retain(|&(listener, _), held| {
            if !held.awaited.is_empty() {
                held.awaited.retain(|id| is_open(id) && cx.now_us < held.since_us + DOUBT_US);
                held.not_before = held.not_before.max(self.published);
            }
            let waits = !held.awaited.is_empty();
            if cx.now_us > held.since_us + 4 * CHECK_US {
                return false;
            } else if held.is_answered
                || if waits { !held.lets_news_pass } else { table.position.index < held.not_before }
            {
                return true;
            }
            let mut answer = backlog.answer(held.poll, held.searched, table, cx);
            answer.is_current &= !waits;
            let has_news =
                answer.messages.as_ref().is_none_or(|all| !all.is_empty()) || !answer.gone.is_empty();
            let is_stale = cx.now_us > held.since_us + STALE_US && answer.next != held.poll.from;
            let is_due = has_news || (answer.is_current && (held.poll.check.is_some() || is_stale));
            held.searched = answer.next;
            if is_due {
                cx.send(listener, backlog.notice(answer));
            }
            held.is_answered = is_due;
            waits || !is_due
        });
        let is_quiet = |held: &Held| held.awaited.is_empty() && table.position.index >= held.not_before;
        self.quiet_up_to = self.held.values().all(is_quiet).then(|| backlog.latest());
    }
}
