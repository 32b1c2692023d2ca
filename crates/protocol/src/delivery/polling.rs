//! What a leader's open transactions mean for the [polls](crate::channels) that it holds.

use skein_data::{Op, Step, slot_of};

use super::OpenTxns;
use crate::channels::HeldPolls;
use crate::context::Context;
use crate::{NodeId, Poll};

impl HeldPolls {
    pub(in crate::delivery) fn on_poll(&mut self, from: NodeId, poll: Poll, open: &OpenTxns, cx: &Context) {
        let open = open.iter().take_while(|_| poll.check > Some(0));
        self.hold(
            from,
            (poll, false),
            open.filter(|(_, open)| open.part.publishes()).map(|(id, _)| *id).collect(),
            cx,
        );
    }

    /// The new subscribers hear only these `slots`, so no other message need be waited for.
    pub(in crate::delivery) fn on_check(
        &mut self,
        from: NodeId,
        (poll, slots): (Poll, Vec<[u16; 2]>),
        open: &OpenTxns,
        cx: &Context,
    ) {
        let is_heard = |slot: u16| {
            slots
                .get(slots.partition_point(|&[_, last]| last < slot))
                .is_some_and(|&[first, _]| first <= slot)
        };
        let is_for_them =
            |step: &Step| matches!(step.op, Op::Publish(_)) && is_heard(slot_of(&step.key.name));
        let awaited = open.iter().filter(|(_, open)| open.part.steps.iter().any(is_for_them));
        self.hold(from, (poll, true), awaited.map(|(id, _)| *id).collect(), cx);
    }
}
