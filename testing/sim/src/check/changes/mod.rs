//! What replicas record is all that a feed or a backup needs, in a run that has a reader.
//!
//! The checker takes each change from the first replica that applies it, and the stretches from all. From those it makes the frames
//! that any replica would send, for a real [`Merge`](skein_changes::Merge).

mod lists;
mod reader;
mod replay;

use std::collections::BTreeMap;

use skein_data::{Change, Records, ShardId, View, Write};
use skein_protocol::{Delivery, Effect, Index, NodeId, Stretch};

use self::lists::Lists;
use self::reader::Log;
use super::history::History;
use super::{CheckResult, Invariant, ensure};
use crate::rng::Rng;

#[derive(Default)]
pub(crate) struct Changes {
    logs: BTreeMap<ShardId, Log>,
    /// The block and the counter of each shard's deliveries, whether or not they have changed anything.
    deliveries: BTreeMap<ShardId, Vec<(Index, u64)>>,
    /// Where each process's last stretch has ended. A process can move to a spare machine.
    ends: BTreeMap<u32, Index>,
    marks: Vec<u64>,
    lists: Lists,
    /// Each shard has forgotten the tokens that are dated before this. Its stores drop them, each at its own pace.
    token_floors_ms: BTreeMap<ShardId, u64>,
}

/// Whether `other` shows that `stretch` has blocks of two ballots.
fn spans_ballots(stretch: &Stretch, other: &Stretch) -> bool {
    (stretch.from.index + 1..=stretch.to.index).contains(&other.to.index) && other.ballot != stretch.ballot
}

impl Changes {
    /// Called once for each delivery of each shard, before `store` has its writes.
    pub fn on_delivery(&mut self, shard: ShardId, delivery: &Delivery, writes: &[Write], store: &impl View) {
        self.deliveries.entry(shard).or_default().push((delivery.index, delivery.decision.timestamp.counter));
        let (part, log) = (delivery.proposed.part.unpack(), self.logs.entry(shard).or_default());
        self.lists.on_delivery(delivery, &part);
        match delivery.change(&part, writes, store).or_else(|| delivery.trace(&part)) {
            Some(receipt) if receipt.is_receipt() => log.receipts.push((delivery.index, receipt)),
            change => log.changes.extend(change),
        }
    }

    /// No simulated tick ever lapses, so a shard that has begun to record goes on, on every replica and after every restart.
    pub fn on_effect(&mut self, machine: NodeId, process_id: u32, effect: &Effect) -> CheckResult {
        let stretches = &mut self.logs.entry(machine.shard).or_default().stretches;
        let is_recorded = |index: Index| stretches.iter().any(|stretch| stretch.to.index < index);
        match effect {
            Effect::Apply { stretch: Some(stretch), .. } => {
                ensure!(
                    stretch.origin != Default::default(),
                    Invariant::Changes,
                    "{machine:?} records without an origin"
                );
                let differs = |other: &&Stretch| {
                    (other.to.index == stretch.to.index && other.resolved != stretch.resolved)
                        || spans_ballots(stretch, other)
                        || spans_ballots(other, stretch)
                };
                let other = stretches.iter().find(differs);
                ensure!(other.is_none(), Invariant::Changes, "a cursor differs by {stretch:?} and {other:?}");
                self.ends.insert(process_id, stretch.to.index);
                stretches.push(**stretch);
            }
            Effect::Apply { index, .. } => {
                ensure!(
                    !is_recorded(*index),
                    Invariant::Changes,
                    "{machine:?} does not record block {index}"
                );
            }
            Effect::Checkpoint(checkpoint) => {
                let floor_ms = self.token_floors_ms.entry(machine.shard).or_default();
                *floor_ms = checkpoint.token_floor_ms.max(*floor_ms);
                let index = checkpoint.position.index;
                let holds = !is_recorded(index) || self.ends.get(&process_id) == Some(&index);
                ensure!(
                    holds,
                    Invariant::Changes,
                    "a restart of {machine:?} would leave a gap before block {index}"
                );
            }
            _ => {}
        }
        Ok(())
    }

    pub fn on_marked(&mut self, counter: u64) {
        self.marks.push(counter);
    }

    /// The largest counter of any change.
    pub fn latest(&self) -> u64 {
        self.logs
            .values()
            .flat_map(|log| &log.changes)
            .map(|change| change.timestamp.counter)
            .max()
            .unwrap_or(0)
    }

    /// Whether the shard has resolved all changes so far.
    pub fn has_resolved(&self, shard: ShardId) -> bool {
        let latest = self.latest();
        self.logs.get(&shard).is_some_and(|log| log.stretches.iter().any(|it| it.resolved >= latest))
    }

    /// Whether a reader can have all changes of a shard that has given its slots away.
    pub fn has_ended(&self, shard: ShardId) -> bool {
        self.logs.get(&shard).is_some_and(|Log { changes, stretches, .. }| {
            let last = changes.iter().map(|change| change.timestamp.counter).max().unwrap_or(0);
            stretches
                .iter()
                .max_by_key(|it| (it.to.index, it.resolved))
                .is_some_and(|it| !it.has_slots && it.resolved >= last)
        })
    }

    /// Checks a run that has settled, in which every shard [has resolved](Self::has_resolved) all. `stores` has each shard's records.
    pub fn check(
        &self,
        founding_shards: ShardId,
        roster: &skein_data::Roster,
        stores: &[(ShardId, &Records)],
        history: &History,
        rng: &mut Rng,
    ) -> CheckResult {
        for (shard, deliveries) in &self.deliveries {
            for Stretch { to, resolved, .. } in &self.logs[shard].stretches {
                let fits = |&&(index, counter): &&_| {
                    if index > to.index { counter > *resolved } else { counter <= to.highest }
                };
                let stray = deliveries.iter().find(|delivery| !fits(delivery));
                ensure!(
                    stray.is_none(),
                    Invariant::Changes,
                    "shard {shard} has resolved {resolved} at {to:?}, but delivers {stray:?}"
                );
            }
        }
        let mut all: Vec<(ShardId, &Change)> = self
            .logs
            .iter()
            .flat_map(|(&shard, log)| log.changes.iter().map(move |change| (shard, change)))
            .collect();
        all.sort_by_key(|&(shard, change)| (change.timestamp, shard));
        replay::check(&all, stores, &self.token_floors_ms, &self.lists)?;
        reader::check(&self.logs, founding_shards, roster, &all, rng)?;
        self.check_marks(&all, history)
    }

    /// No change is behind a mark without one that was answered before it was asked for.
    fn check_marks(&self, all: &[(ShardId, &Change)], history: &History) -> CheckResult {
        let changing = history.calls.iter().filter_map(|call| {
            let timestamp = call.decided?.timestamp;
            all.binary_search_by_key(&timestamp, |(_, change)| change.timestamp)
                .ok()
                .map(|_| (timestamp.counter, call))
        });
        for mark in &self.marks {
            let (behind, ahead): (Vec<_>, Vec<_>) =
                changing.clone().partition(|(counter, _)| counter <= mark);
            let last_asked = behind.iter().map(|(counter, call)| (call.asked, counter)).max();
            let first_answered = ahead.iter().map(|(counter, call)| (call.answered, counter)).min();
            let holds = first_answered.is_none() || last_asked < first_answered;
            ensure!(
                holds,
                Invariant::Changes,
                "the mark at {mark} has {last_asked:?} without {first_answered:?}"
            );
        }
        Ok(())
    }
}
