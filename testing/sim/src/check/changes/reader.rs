//! A reader gets every change once, whole and in order, from whichever replicas it reads, and however often it is resumed.

use std::collections::{BTreeMap, BTreeSet};

use skein_changes::{Cursor, Frame, Merge, Sign, Want};
use skein_data::{Change, Databases, Roster, ShardId, Timestamp};

use skein_protocol::{Index, Stretch};

use crate::check::{CheckResult, Invariant, Violation, ensure};
use crate::rng::Rng;

/// What all replicas of a shard have recorded, and what they would have if they had always done so.
#[derive(Default)]
pub(super) struct Log {
    pub changes: Vec<Change>,
    /// Each with its block.
    pub receipts: Vec<(Index, Change)>,
    pub stretches: Vec<Stretch>,
}

impl Log {
    /// The first frame that some replica would send.
    fn frame(&self, want: Want, rng: &mut Rng) -> Option<Frame> {
        let next =
            Vec::from_iter(self.stretches.iter().filter(|it| want.is_past(it.from) && !want.is_past(it.to)));
        let last = self.stretches.iter().max_by_key(|it| (it.to.index, it.resolved))?;
        let stretch = if next.is_empty() { Stretch { from: last.to, ..*last } } else { *rng.pick(&next) };
        Some(self.frame_of(stretch))
    }

    /// What a reader hears next if the shard has no slots.
    fn sign(&self, want: Want) -> Sign {
        let next = self.stretches.iter().filter(|it| !want.is_past(it.to)).min_by_key(|it| it.from.index);
        next.map_or(Sign::End, |&stretch| Sign::Frame(self.frame_of(stretch)))
    }

    fn frame_of(&self, stretch: Stretch) -> Frame {
        let receipts =
            self.receipts.iter().filter(|_| stretch.has_receipts).map(|(index, receipt)| (*index, receipt));
        let all = self.changes.iter().map(|change| (change.index, change)).chain(receipts);
        let changes = all.filter(|(index, _)| (stretch.from.index + 1..=stretch.to.index).contains(index));
        Frame { stretch, changes: changes.map(|(_, change)| (change.clone(), 1)).collect() }
    }
}

/// The earliest place from which all that matters is recorded, if there is one.
fn start(
    logs: &BTreeMap<ShardId, Log>,
    founding_shards: ShardId,
    roster: &Roster,
    all: &[(ShardId, &Change)],
) -> Option<Cursor> {
    let first = |shard| logs.get(&shard)?.stretches.iter().min_by_key(|it| it.from.index);
    let flips = all.iter().filter_map(|(_, change)| Some((change.flip?.to, change.timestamp.counter)));
    let needed = (0..founding_shards).map(|shard| (shard, 0)).chain(flips);
    let mut counter = 0;
    for (shard, from) in needed.clone() {
        counter =
            counter.max(Some(first(shard)?.from.highest).filter(|&highest| highest >= from).unwrap_or(0));
    }
    // A reader that starts after a shard's removal does not hear of it.
    let is_gone = |shard| {
        roster.is_removed(shard)
            && logs[&shard]
                .stretches
                .iter()
                .max_by_key(|it| (it.to.index, it.resolved))
                .is_some_and(|it| !it.has_slots && it.resolved < counter)
    };
    let shards = BTreeSet::from_iter(
        needed.filter(|&(shard, from)| from <= counter && !is_gone(shard)).map(|(shard, _)| shard),
    );
    let origins: Option<Vec<_>> =
        shards.into_iter().map(|shard| Some((shard, first(shard)?.origin))).collect();
    Some(Cursor::new(0, &origins?, counter))
}

pub(super) fn check(
    logs: &BTreeMap<ShardId, Log>,
    founding_shards: ShardId,
    roster: &Roster,
    all: &[(ShardId, &Change)],
    rng: &mut Rng,
) -> CheckResult {
    let Some(start) = start(logs, founding_shards, roster, all) else { return Ok(()) };
    let failed = |what: &str| Violation { invariant: Invariant::Changes, evidence: what.into() };
    // After a forced recovery the reader must stop, although none in the simulator loses a commit.
    let was_recovered =
        logs.values().any(|log| log.stretches.iter().any(|it| it.origin != log.stretches[0].origin));
    let new_origin = || was_recovered.then_some(()).ok_or_else(|| failed("the reader finds a new origin"));
    let mut due = all
        .chunk_by(|one, next| one.1.timestamp == next.1.timestamp)
        .filter(|parts| parts[0].1.timestamp > start.timestamp());
    let room = rng.pick(&[1, 3, 1_000]);
    let (mut merge, mut idle_turns) = (Merge::with_room(start.clone(), room), 0);
    while idle_turns < 3 {
        merge.know(logs.keys().copied());
        let (before, bystanders) = (Vec::from_iter(merge.wants()), Vec::from_iter(merge.bystanders()));
        for &(shard, want) in &bystanders {
            let heard = || logs.get(&shard).map_or(Sign::End, |log| log.sign(want));
            merge.hear(shard, if rng.percent(80) { heard() } else { Sign::Silence });
        }
        for &(shard, want) in &before {
            if (idle_turns > 0 || rng.percent(60))
                && let Some(frame) = logs[&shard].frame(want, rng)
                && merge.add(shard, frame).is_err()
            {
                return new_origin();
            }
        }
        while let Some(popped) = merge.pop().transpose() {
            let Ok(commit) = popped else { return new_origin() };
            let (read, expected) =
                (Vec::from_iter(commit.parts.iter().map(|(shard, change)| (*shard, change))), due.next());
            ensure!(
                Some(essence(&read)) == expected.map(essence),
                Invariant::Changes,
                "the reader gets {read:?} in place of {expected:?}"
            );
            idle_turns = 0;
            if rng.percent(20) {
                merge = Merge::with_room(
                    commit.cursor.to_string().parse().map_err(|_| failed("a cursor is unreadable"))?,
                    room,
                );
            }
        }
        idle_turns = if bystanders.is_empty() && merge.wants().eq(before) { idle_turns + 1 } else { 0 };
    }
    let missed = due.next();
    ensure!(missed.is_none(), Invariant::Changes, "the reader never gets {missed:?}, and stays at {merge:?}");
    Ok(())
}

/// A transaction's timestamp, whether it flushes, and the parts that do more. A shard without slots need not be read for its flush.
fn essence<'a>(parts: &[(ShardId, &'a Change)]) -> (Timestamp, Databases, Vec<(ShardId, &'a Change)>) {
    let does_more =
        |(_, change): &(_, &Change)| change.flushed().is_empty() || change.rows().next().is_some();
    (
        parts[0].1.timestamp,
        parts.iter().flat_map(|(_, change)| change.flushed().iter()).collect(),
        parts.iter().copied().filter(does_more).collect(),
    )
}
