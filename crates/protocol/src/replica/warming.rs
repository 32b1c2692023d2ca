//! [Warming](Warm) what the next items of each queue will touch.
//!
//! A transaction comes by the event loop half a dozen times, milliseconds apart, and by then its records have left the cache. Each
//! function here makes a few passes over the head of a queue, each one pointer deeper, and returns how many items it has covered.

use skein_data::Warm;
use smallvec::SmallVec;

use super::{Input, Replica};
use crate::delegate::Delegate;
use crate::delivery::Scheduler;
use crate::lanes::Lanes;
use crate::learner::{Learned, Learner};
use crate::warming::{BATCH, warm_shared};
use crate::{Message, NodeId, Prepared, Request, TURN_REQUESTS, TxnId};

impl Replica {
    pub(super) fn warm_inbox(&self) -> usize {
        let inputs = || self.inbox.iter().take(BATCH);
        let requests =
            || inputs().filter_map(|input| if let Input::Submit(_, it) = input { Some(it) } else { None });
        let submitted = requests().flat_map(|request| &request.parts).map(|(shard, part)| (*shard, part));
        // Another thread may have decoded these.
        let received = inputs().filter_map(|input| match input {
            Input::Message(_, Message::Request(Request::Part { part, .. })) => Some((self.cx.me.shard, part)),
            _ => None,
        });
        let all: SmallVec<[_; 2 * BATCH]> = submitted.chain(received).collect();
        let parts = || all.iter();
        parts().for_each(|(_, part)| warm_shared(part));
        self.warm_messages(
            inputs().filter_map(|input| if let Input::Message(_, it) = input { Some(it) } else { None }),
        );
        parts().for_each(|(_, part)| part.warm_contents(Warm::ToRead));
        if let Some(scheduler) = &self.scheduler {
            let own = parts().filter(|(shard, _)| *shard == self.cx.me.shard);
            own.for_each(|(_, part)| scheduler.queues().warm_arrival(part));
        }
        inputs().len()
    }

    pub(super) fn warm_loopback(&self) -> usize {
        self.warm_messages(self.cx.loopback.iter().take(BATCH));
        self.cx.loopback.len().min(BATCH)
    }

    fn warm_messages<'a>(&self, messages: impl Iterator<Item = &'a Message>) {
        let mut answered = SmallVec::<[TxnId; BATCH]>::new();
        for message in messages {
            match message {
                Message::ReadReply(id, _) => answered.push(*id),
                Message::Evidence(evidence) => self.learner.warm(evidence),
                _ => {}
            }
        }
        self.delegate.warm(answered.into_iter());
    }
}

/// A backlog has left the cache since it arrived. Each call takes a few of its parts one pointer deeper.
#[inline]
pub(super) fn warm_backlog(queue: &Lanes<(NodeId, Request)>, scheduler: &Scheduler) {
    if queue.len() <= TURN_REQUESTS {
        return;
    }
    for depth in 0..Prepared::DEPTHS {
        if let Some(part) = queue.peek(Prepared::DEPTHS - 1 - depth).and_then(|(_, it)| it.part()) {
            match depth {
                0 => warm_shared(part),
                1 => part.warm_contents(Warm::ToRead),
                2 => scheduler.queues().warm_arrival(part),
                _ => {}
            }
            if let Some(depth) = depth.checked_sub(1)
                && let Some(program) = part.program()
            {
                Warm::ToRead.program(program, depth);
            }
        }
    }
}

pub(super) fn warm_learned(
    learner: &Learner,
    scheduler: Option<&Scheduler>,
    delegate: &Delegate,
    me: NodeId,
) -> usize {
    let learned = || learner.unpolled().take(BATCH);
    let ended = learned().filter(|(id, it)| id.delegate == me && matches!(it, Learned::Outcome(_)));
    delegate.warm(ended.map(|(id, _)| *id));
    scheduler.into_iter().for_each(|scheduler| scheduler.queues().warm_open(learned()));
    learned().len()
}
