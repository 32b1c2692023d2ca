//! What a leader's open transactions mean for the [polls](crate::channels) that it holds.

use skein_data::{Op, Step, slot_of};

use super::{Env, Scheduler};
use crate::channels::Backlog;
use crate::context::Context;
use crate::{NodeId, Poll};

impl Scheduler {
    pub(super) fn on_poll(&mut self, from: NodeId, poll: Poll, cx: &Context) {
        let open = self.open.iter().take_while(|_| poll.check > Some(0));
        self.polls.hold(
            from,
            (poll, false),
            open.filter(|(_, open)| open.part.publishes()).map(|(id, _)| *id).collect(),
            cx,
        );
    }

    /// The new subscribers hear only these `slots`, so no other message need be waited for.
    pub(super) fn on_check(&mut self, from: NodeId, (poll, slots): (Poll, Vec<[u16; 2]>), cx: &Context) {
        let is_heard = |slot: u16| {
            slots
                .get(slots.partition_point(|&[_, last]| last < slot))
                .is_some_and(|&[first, _]| first <= slot)
        };
        let is_for_them =
            |step: &Step| matches!(step.op, Op::Publish(_)) && is_heard(slot_of(&step.key.name));
        let awaited = self.open.iter().filter(|(_, open)| open.part.steps.iter().any(is_for_them));
        self.polls.hold(from, (poll, true), awaited.map(|(id, _)| *id).collect(), cx);
    }

    #[inline]
    pub fn answer_polls(&mut self, backlog: &Backlog, env: &mut Env) {
        self.polls.answer(backlog, env.txn_table, |id| self.open.contains_key(id), env.cx);
    }
}
