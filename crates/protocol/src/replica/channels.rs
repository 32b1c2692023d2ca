//! What a replica does for subscribers: its own, and those of its shard's channels.

use std::ops::RangeInclusive;

use skein_data::Topic;

use super::Replica;
use crate::{Counting, Detour, Leaving, NodeId, Polled};

impl Replica {
    /// A client wants the messages on the channels of these slots, which are in order. [`Event::Heard`](crate::Event::Heard) answers it, and brings those.
    pub fn listen(&mut self, client: u64, slots: Vec<RangeInclusive<u16>>) {
        self.listener.join(client, slots, &self.cx);
    }

    /// No client has a subscription any longer, or waits for one.
    pub fn stop_listening(&mut self) {
        self.listener.stop();
    }

    /// These topics now have so many subscribers on this node. If a client waits, [`Heard::Counted`](crate::Heard::Counted) tells it when the
    /// leaders of its slots, which are in order, know that.
    pub fn count_subscribers(
        &mut self,
        counts: Vec<(Topic, u32)>,
        waiting: Option<(u64, Vec<RangeInclusive<u16>>)>,
    ) {
        self.reporter.set_counts(counts);
        waiting.into_iter().for_each(|(client, slots)| self.reporter.await_leaders(client, slots));
    }

    pub(super) fn on_polled(&mut self, from: NodeId, polled: Polled, has_gap: bool) {
        self.directory.hear(from);
        if !polled.gone.is_empty() {
            self.reporter.wake();
        }
        self.listener.on_polled(from, polled, has_gap && self.reporter.wants_key_events(), &mut self.cx);
    }

    pub(super) fn on_detour(&mut self, from: NodeId, detour: Detour) {
        let Self { cx, apply_queue, .. } = self;
        match detour {
            Detour::Recall(poll) => {
                let has_recovered = self.group.incarnation().is_some();
                if let Some(answer) =
                    apply_queue.backlog.recall(*poll, has_recovered, apply_queue.txn_table(), cx)
                {
                    cx.send(from, answer);
                }
            }
            Detour::AskReaches(shard) => {
                if cx.settings.slots.is_active(shard) && self.directory.verify(shard, cx) {
                    cx.send(from, Detour::Reaches(shard));
                }
            }
            Detour::Reaches(shard) => self.listener.on_reached(shard, cx),
        }
    }

    pub(super) fn on_counting(&mut self, from: NodeId, message: Counting) {
        match message {
            Counting::Report(report) => self.registry.on_report(from, *report, &mut self.cx),
            Counting::Followed(id) => self.registry.on_followed(from, id),
            message => {
                if matches!(message, Counting::Taken { .. }) {
                    self.directory.hear(from);
                }
                self.reporter.receive(from, message, &mut self.cx)
            }
        }
    }

    #[inline]
    pub(super) fn advance_registry(&mut self) {
        let leading = self.scheduler.as_ref().map(|scheduler| {
            let moving =
                scheduler.slots.ownership.state().moving.filter(|it| it.handover.from == self.cx.me.shard);
            (scheduler.ballot(), moving.map(|it| Leaving { id: it.id, handover: it.handover }))
        });
        self.registry.set_leading(leading, &mut self.cx);
        self.registry.advance(&mut self.cx);
    }

    pub(super) fn channels_wake_us(&self) -> u64 {
        self.listener
            .wake_us()
            .min(self.reporter.wake_us())
            .min(self.registry.wake_us())
            .min(self.counter.wake_us())
    }
}
