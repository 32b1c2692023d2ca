//! Telling shards which transactions they may forget.

use std::collections::BTreeMap;

use super::Delegate;
use super::continuations::Requester;
use crate::context::Context;
use crate::routing::Directory;
use crate::{Horizon, NodeId, Request, TxnId};

/// Within this many `quorum_us`, a leader that has lost its majority steps down, and its followers notice.
const LEADER_OUTLASTS_QUORUMS: u64 = 3;

impl Delegate {
    /// `has_leader` is about this replica's own shard.
    pub fn on_ask_release(&mut self, from: NodeId, id: TxnId, has_leader: bool, cx: &mut Context) {
        match self.incarnation {
            None => {}
            Some(_) if id.origin == self.id(self.next_sequence, cx).origin => {
                self.to_release.insert(from.shard);
                // A shard with a small disk may be waiting to forget it.
                if self.has_large_unreleased {
                    self.release_us = cx.now_us;
                }
            }
            // Another process has sent it, and may be this one's successor. Origins have no order, but one that has been
            // replaced has no majority left. So this one must still have a leader well after the other is known to exist.
            Some(_) => {
                let known_us = cx.now_us - *self.other_origins_us.entry(id.origin).or_insert(cx.now_us);
                // A sole replica is its own majority, so waiting would tell it nothing.
                let has_waited =
                    cx.settings.majority() == 1 || known_us > LEADER_OUTLASTS_QUORUMS * cx.timing.quorum_us;
                if has_leader && has_waited {
                    // No more is released than was asked for, since that origin may come back.
                    let next = TxnId { sequence: id.sequence.saturating_add(1), ..id };
                    cx.send(from, Request::Release(Horizon { next, awaited: Vec::new() }));
                }
            }
        }
    }

    /// A shard ignores this id, because it has been released. If its attempt is still in flight, another process has done that: a later
    /// one, or one of a history that was rolled back. Its horizon would cover the next ids too, so those get an issuer of their own.
    pub fn on_released(&mut self, id: TxnId, cx: &mut Context) {
        let Some(attempt) = self.attempt_mut(id, cx).filter(|attempt| attempt.job.is_logged()) else {
            return;
        };
        let (is_harmless, requester) = (attempt.job.is_harmless(), &attempt.job.requester);
        if is_harmless {
            let job = self.finish(id, None, cx);
            self.held.extend(job);
        } else if let Requester::Client(ticket) = *requester {
            self.hang_up(id, ticket, cx);
        }
        self.renamed_from.get_or_insert(self.next_sequence);
    }

    /// Sends each shard a horizon, which lets it forget the transactions that this delegate is done with.
    pub(super) fn release(&mut self, directory: &Directory, cx: &mut Context) {
        let next = self.id(self.next_sequence, cx);
        let reachable = self.to_release.extract_if(.., |&shard| directory.suspected_us(shard, cx).is_none());
        let mut awaited: BTreeMap<_, _> = reachable.map(|shard| (shard, Vec::new())).collect();
        for (sequence, job) in self.in_flight().filter(|(_, job)| job.is_logged()) {
            job.shards().for_each(|it| _ = awaited.entry(it).and_modify(|list| list.push(sequence)));
        }
        for (shard, mut awaited) in awaited {
            awaited.sort_unstable();
            cx.send(directory.leader(shard), Request::Release(Horizon { next, awaited }));
        }
    }
}
