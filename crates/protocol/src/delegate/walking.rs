//! Walks over all keys. One goes on chunk by chunk, and reads the keys that a chunk found expired. If it reads
//! [snapshots](crate::delivery), it first has those taken, renews them while it lasts, and drops each as it leaves its shard.
//! If one of them fails before the first page is complete, it starts again with new ones.

use std::sync::Arc;

use skein_data::{Answer, KeySource, Output, SHORTEST_LEG, ShardId, Walk, WalkResult, cursor_at};

use super::continuations::{Requester, Restart, Walker};
use super::{Delegate, Job};
use crate::context::Context;
use crate::routing::Directory;
use crate::{Effect, Prepared, Refusal, Request, Ticket, TxnId};

impl Job {
    /// Makes it the first leg of a client's walk.
    #[cold]
    pub(super) fn begin_walk(&mut self, ticket: Ticket, walk: Walk, cx: &Context) {
        let leg = walk.leg();
        if leg.end < walk.end {
            self.parts[0].1 = Arc::new(leg.request().split(&cx.settings.slots).remove(0).1.into());
        }
        let (walked, ahead) = Default::default();
        self.requester = Requester::Walker(Box::new(Walker { ticket, walk, walked, ahead, restart: None }));
    }

    /// Notes that the attempt `id` has been answered, if that was to take a walk's snapshots.
    pub(super) fn note_snapshot(&mut self, id: TxnId) {
        if let Requester::Walker(walker) = &mut self.requester
            && walker.walk.source == KeySource::NewSnapshot
        {
            walker.restart.get_or_insert(Restart {
                walk: walker.walk.clone(),
                until_us: self.deadline_us,
                count: 0,
            });
            (walker.walk.source, walker.walked.next) = (KeySource::Snapshot(id.sequence), walker.walk.cursor);
        }
    }
}

/// The shards on which a walk has yet to read a snapshot, each with the snapshot's sequence number.
fn snapshots(walk: &Walk, cx: &Context) -> Vec<(ShardId, u64)> {
    let (KeySource::Snapshot(sequence), true) = (walk.source, walk.cursor < walk.end) else {
        return Vec::new();
    };
    walk.shards(&cx.settings.slots).into_iter().map(|shard| (shard, sequence)).collect()
}

enum LegFailure {
    /// More shards are closed than the walk's visible slots rest on.
    OldShare,
    /// A later read can settle the due keys of a store, but not those of a snapshot.
    DueInSnapshot,
}

impl Walker {
    /// Takes in the leg that was asked for, and goes on through those that have been read ahead.
    fn take_legs(&mut self, outputs: Vec<(u32, Output)>) -> Result<(), LegFailure> {
        let mut legs = outputs.into_iter().filter_map(|(slot, output)| match output {
            Output::Walked(leg) => Some((cursor_at(slot as u16), *leg)),
            _ => None,
        });
        let mut next = legs.next().map(|(_, leg)| leg);
        self.ahead.extend(legs);
        while let Some(mut leg) = next {
            if self.walk.visible.is_some() && leg.closed_shards > self.walk.closed_shards {
                return Err(LegFailure::OldShare);
            }
            if leg.source != KeySource::Store && self.walk.shows_any(&std::mem::take(&mut leg.due)) {
                return Err(LegFailure::DueInSnapshot);
            }
            leg.next = self.walk.visible_from(leg.next);
            self.walk.cursor = leg.next;
            self.walked.extend(leg);
            next = self.next_ahead();
        }
        Ok(())
    }

    /// The next leg, if it has been read already and its shard might have sent as much now.
    fn next_ahead(&mut self) -> Option<WalkResult> {
        let leg = self.ahead.remove(&self.walk.cursor).filter(|_| self.walked.due.is_empty())?;
        let room = self.walk.after(&self.walked)?.names_wanted.map(|wanted| wanted.max(SHORTEST_LEG));
        room.is_none_or(|room| leg.count + leg.due.len() as u64 <= room.into()).then_some(leg)
    }
}

impl Delegate {
    #[cold]
    pub(super) fn walk_on(&mut self, job: Job, outputs: Vec<(u32, Output)>, cx: &mut Context) {
        let Requester::Walker(mut walker) = job.requester else { unreachable!("only a walker walks on") };
        if let Some((_, Output::Walked(_))) = outputs.first() {
            let before = walker.walk.clone();
            let taken = walker.take_legs(outputs);
            self.leave_snapshots(&before, walker.walk.cursor, cx);
            if let Err(failure) = taken {
                let job = Job { requester: Requester::Walker(walker), ..job };
                return match failure {
                    LegFailure::OldShare => self.reply(job, Err(Refusal::Recovering), cx),
                    LegFailure::DueInSnapshot => self.restart_walk(job, cx),
                };
            }
        } else {
            walker.walked.settle_due(&walker.walk, outputs);
        }
        if let KeySource::Snapshot(sequence) = walker.walk.source {
            self.snapshots_to_renew.insert(sequence, walker.walk.clone());
        }
        let rest = || walker.walk.after(&walker.walked).map(|rest| rest.leg().request());
        match walker.walked.read_due(&walker.walk).or_else(rest) {
            Some(rest) => {
                let next = Job::new(Requester::Walker(walker), Prepared::new(rest, &cx.settings.slots), cx);
                self.resume(Job { footprint: job.footprint, ..next });
            }
            None => {
                self.quotas.leave(job.footprint);
                let Walker { ticket, walk, mut walked, .. } = *walker;
                walked.source = walk.source;
                let outputs = vec![(0, Output::Walked(Box::new(walked)))];
                cx.emit(Effect::Reply(ticket, Ok(Answer::Committed(outputs))));
            }
        }
    }

    /// Discards all that a failed walk has found and starts it again, or else refuses it.
    #[cold]
    pub(super) fn restart_walk(&mut self, mut job: Job, cx: &mut Context) {
        let Requester::Walker(walker) = &mut job.requester else { unreachable!("only a walker restarts") };
        let Some(mut restart) = walker.restart.take().filter(|restart| cx.now_us < restart.until_us) else {
            let is_of_store = walker.walk.source == KeySource::Store;
            return self.reply(
                job,
                Err(if is_of_store { Refusal::Blocked } else { Refusal::NoSnapshot }),
                cx,
            );
        };
        self.leave_snapshots(&walker.walk, walker.walk.end, cx);
        // Walks that overlap are the usual cause, so it pauses from the second time on.
        let not_before_us = cx.now_us + cx.timing.patience_us * u64::from(restart.count.min(2));
        restart.count += 1;
        let request = Prepared::new(restart.walk.clone().request(), &cx.settings.slots);
        (walker.walk, walker.walked) = (restart.walk.clone(), Default::default());
        walker.ahead.clear();
        walker.restart = Some(restart);
        let next = Job::new(job.requester, request, cx);
        self.resume(Job { footprint: job.footprint, not_before_us, ..next });
    }

    /// Gives up the snapshots that a walk no longer needs once it has come to the cursor `next`.
    pub fn leave_snapshots(&mut self, walk: &Walk, next: u64, cx: &Context) {
        let needed = snapshots(&Walk { cursor: next, ..walk.clone() }, cx);
        self.snapshots_to_drop.extend(snapshots(walk, cx).into_iter().filter(|kept| !needed.contains(kept)));
    }

    pub(super) fn drop_snapshots(&mut self, directory: &Directory, cx: &mut Context) {
        while let Some((shard, sequence)) = self.snapshots_to_drop.pop() {
            cx.send(directory.leader(shard), Request::KeepKeys(self.id(sequence, cx), false));
        }
    }

    /// Renews the snapshots of the walks that have moved since the last call. Just now one may be with its client, or in any queue.
    pub(super) fn renew_snapshots(&mut self, directory: &Directory, cx: &mut Context) {
        for walk in std::mem::take(&mut self.snapshots_to_renew).values() {
            for (shard, sequence) in snapshots(walk, cx) {
                cx.send(directory.leader(shard), Request::KeepKeys(self.id(sequence, cx), true));
            }
        }
    }
}
