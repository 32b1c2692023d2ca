//! What a leader does for [subscribers](crate::channels). It logs each delivery's messages, and its keyspace events if somebody asks for
//! those. And it has the checks of new subscribers wait for open transactions.

use skein_data::{
    Applied, Level, Op, Part, Publication, Step, Timestamp, TokenWindow, Verdict, View, Write, slot_of,
};

use super::{Entry, Env, OpenTxns, Throttle};
use crate::channels::HeldPolls;
use crate::context::Context;
use crate::{Index, NodeId, Poll, Published};

impl Throttle {
    /// Adds its keyspace events to a run that may be delivered, if somebody asks for them. Like the run, it gives up if `view` misses a
    /// record. Without `verdicts`, the part is a whole transaction.
    #[inline]
    pub(super) fn with_key_events(
        &mut self,
        (part, mut run): (&Part, Applied),
        moment: (TokenWindow, Timestamp),
        verdicts: Option<&[Verdict]>,
        view: &impl View,
        cx: &Context,
    ) -> Option<Applied> {
        if cx.subscribers.wants_key_events() {
            self.charge(run.find_key_events(part, moment, verdicts, view)?, cx);
        }
        Some(run)
    }
}

/// What a run has for subscribers, given its settled writes and the events that were found.
#[inline]
pub(super) fn published(
    part: &Part,
    verdicts: &[Verdict],
    (writes, events): (&[Write], Option<Box<[Publication]>>),
    cx: &Context,
) -> Published {
    let mut messages = part.publications(verdicts);
    let has_events = cx.subscribers.wants_key_events() && (events.is_some() || writes.is_empty());
    if let Some(events) = events {
        messages.extend(events);
    }
    Published { messages, lacks_events: !has_events }
}

impl HeldPolls {
    /// Logs a delivery behind what it publishes, and returns their block.
    #[inline]
    pub(super) fn log_published(&mut self, published: Published, delivery: Entry, env: &mut Env) -> Index {
        let Published { messages, lacks_events } = published;
        let publishes = !messages.is_empty();
        if !lacks_events && env.cx.settings.level >= Level::FIXES {
            env.log_with_next(Entry::Announced(messages));
        } else if publishes {
            env.log_with_next(Entry::Published(messages));
        }
        let index = env.log(delivery);
        if lacks_events {
            self.unannounced = index;
        }
        if publishes {
            self.published = index;
            env.group.hurry();
        }
        index
    }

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
