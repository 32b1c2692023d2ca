//! Certifying and applying a part of a [batch](crate::batch).
//!
//! A shard runs its members in order, each on the writes of those before it. But it knows only its own verdicts, and
//! another shard may reject a member that it has accepted. So with each verdict it reports the first later member that
//! has read those writes. If the writer does not commit, the batch **ends** before that reader. It also ends before a
//! member that a shard has no room for, or that needs a second attempt. The members from there on have no effect, not even
//! on their tokens. Every node derives the same end from the verdicts, in [`Verdict::by_member`].

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use super::{Applied, execute, replay_one, settle_one};
use crate::answer::{BatchVerdict, MemberVerdict};
use crate::executor::look;
use crate::limits::{MAX_BATCH_COST_BYTES, MAX_OUTPUT_BYTES};
use crate::write_set::WriteSet;
use crate::{Budget, Cost, Key, Part, Record, Timestamp, TokenWindow, Verdict, View, Write};

/// The members that have run so far, and the view that the next one gets.
struct Progress<'a, V> {
    base: &'a V,
    members: Vec<(MemberVerdict, Vec<Write>)>,
    /// For each written key, its last writer's place in `members`, and the place among that member's writes.
    written: BTreeMap<Key, (usize, usize)>,
    /// For each of `members`, the first later member that has read its writes.
    first_readers: Vec<Cell<Option<u32>>>,
    /// The index of the member that is running.
    running: u32,
    cost: Cost,
    output_bytes: u64,
    true_until_ms: u64,
    true_since_ms: Option<u64>,
}

impl<'a, V: View> Progress<'a, V> {
    fn new(base: &'a V) -> Self {
        let (members, written, first_readers, cost) = Default::default();
        Self {
            base,
            members,
            written,
            first_readers,
            running: 0,
            cost,
            output_bytes: 0,
            true_until_ms: u64::MAX,
            true_since_ms: None,
        }
    }

    /// Has `run` run a member with what is left of the allowance. `None` if that is too little.
    fn run(
        &mut self,
        index: u32,
        allowance_bytes: u64,
        run: impl FnOnce(&Self, u64) -> Option<Applied>,
    ) -> Option<Applied> {
        self.running = index;
        let applied =
            run(self, allowance_bytes.checked_sub(self.cost.total_bytes().max(self.output_bytes))?)?;
        self.cost += applied.cost;
        self.output_bytes += applied.output_bytes;
        self.true_until_ms = self.true_until_ms.min(applied.true_until_ms);
        self.true_since_ms = self.true_since_ms.max(applied.true_since_ms);
        Some(applied)
    }

    fn keep(&mut self, Applied { verdict, writes, .. }: Applied) {
        for (at, (key, _)) in writes.iter().enumerate() {
            self.written.insert(key.clone(), (self.members.len(), at));
        }
        self.members.push((MemberVerdict { index: self.running, verdict, first_reader: None }, writes));
        self.first_readers.push(Cell::new(None));
    }

    fn finish(self, first_readers: impl Iterator<Item = Option<u32>>, end: Option<u32>) -> Applied {
        let (mut members, member_writes): (Vec<_>, _) = self.members.into_iter().unzip();
        members.iter_mut().zip(first_readers).for_each(|(member, reader)| member.first_reader = reader);
        let verdict = Verdict::Batch(Box::new(BatchVerdict { members, end }));
        Applied {
            member_writes,
            true_until_ms: self.true_until_ms,
            true_since_ms: self.true_since_ms,
            key_events: None,
            ..Applied::without_writes(verdict, self.cost, self.output_bytes)
        }
    }

    fn read_written(&self, key: &Key) -> Option<Option<Record>> {
        let &(writer, at) = self.written.get(key)?;
        self.first_readers[writer].update(|first| first.or(Some(self.running)));
        Some(self.members[writer].1[at].1.clone())
    }
}

impl<V: View> View for Progress<'_, V> {
    fn get(&self, key: &Key) -> Option<Record> {
        self.read_written(key).unwrap_or_else(|| self.base.get(key))
    }

    fn try_get(&self, key: &Key) -> Option<Option<Record>> {
        self.read_written(key).or_else(|| self.base.try_get(key))
    }

    fn get_if_small(&self, key: &Key) -> Option<Option<Record>> {
        self.read_written(key).or_else(|| self.base.get_if_small(key))
    }
}

impl Applied {
    /// What stands in for the run of a part that an operator has skipped. Settling it still saves its tokens.
    pub fn skipped(verdict: Verdict) -> Self {
        let members = if let Verdict::Batch(batch) = &verdict { batch.members.len() } else { 0 };
        Self { member_writes: vec![Vec::new(); members], ..Self::of(verdict) }
    }
}

/// See [`run_within`](super::run_within).
#[inline(never)]
pub(super) fn run_within(
    budget: Budget,
    part: &Part,
    window: TokenWindow,
    timestamp: Timestamp,
    view: &impl View,
) -> Option<Applied> {
    let (mut progress, mut tokens, mut due, mut end) =
        (Progress::new(view), BTreeSet::new(), Vec::new(), None);
    let mut verdict_room_bytes = part.output_quota_bytes.map_or(MAX_OUTPUT_BYTES, |quota| quota as usize);
    // A store may or may not still have a forgotten token, so the end must not depend on what tokens cost.
    let mut token_bytes = 0;
    for (index, member) in part.members() {
        // A token is saved only once the answer is known. And the window does not say whose `SENT` is in the future.
        let must_wait = member.token.as_ref().is_some_and(|token| {
            !tokens.insert(token.key.clone()) || (window.is_sent_in_future && token.sent_ms.is_some())
        });
        // Nothing behind a stale member takes effect, and each would bring the same records again.
        let follows_stale =
            progress.members.last().is_some_and(|(last, _)| last.verdict.staleness().is_some());
        if must_wait || follows_stale || progress.cost.total_bytes() - token_bytes >= MAX_BATCH_COST_BYTES {
            end = Some(index);
            break;
        }
        let applied = progress.run(index, budget.allowance_bytes, |view, allowance_bytes| {
            let window = TokenWindow { is_sent_in_future: false, ..window };
            execute(Budget { allowance_bytes, ..budget }, None, &member, window, timestamp, view)
        })?;
        if let Some(token) = &member.token {
            let stored = look(view, &token.key, budget.allowance_bytes)?;
            token_bytes += Cost::of(&token.key, stored.as_ref()).total_bytes();
        }
        let Some(room_bytes) = verdict_room_bytes.checked_sub(applied.verdict.size_bytes()) else {
            end = Some(index);
            break;
        };
        verdict_room_bytes = room_bytes;
        if let Verdict::Due(keys) = &applied.verdict {
            due.extend_from_slice(keys);
        }
        progress.keep(applied);
    }
    // All the due keys are expired together, and then the whole batch is tried again.
    if !due.is_empty() {
        due.sort_unstable();
        due.dedup();
        return Some(Applied::without_writes(Verdict::Due(due.into()), progress.cost, progress.output_bytes));
    }
    let first_readers = std::mem::take(&mut progress.first_readers);
    Some(progress.finish(first_readers.into_iter().map(Cell::into_inner), end))
}

/// See [`replay`](super::replay). The members run as they did for the vote, whether they have committed or not.
#[inline(never)]
pub(super) fn replay(
    allowance_bytes: u64,
    voted: &BatchVerdict,
    part: &Part,
    window: TokenWindow,
    timestamp: Timestamp,
    view: &impl View,
) -> Option<Applied> {
    let (mut progress, window) = (Progress::new(view), TokenWindow { is_sent_in_future: false, ..window });
    for ((index, member), voted) in part.members().zip(&voted.members) {
        let applied = progress.run(index, allowance_bytes, |view, allowance_bytes| {
            replay_one(allowance_bytes, &voted.verdict, &member, window, timestamp, view)
        })?;
        progress.keep(applied);
    }
    // A rejected member is not run again, so its reads would be missed.
    Some(progress.finish(voted.members.iter().map(|member| member.first_reader), voted.end))
}

/// Sets `settled` to the writes of the members that have committed and of the tokens. Returns the cost of the tokens.
#[inline(never)]
pub(super) fn settle(
    settled: &mut Vec<Write>,
    member_writes: Vec<Vec<Write>>,
    part: &Part,
    window: TokenWindow,
    verdicts: &[Verdict],
) -> Cost {
    let (mut all, mut cost) = (WriteSet::default(), Cost::default());
    let by_member = Verdict::by_member(verdicts);
    for ((index, member), mut writes) in part.members().zip(member_writes) {
        let Some(verdicts) = by_member.get(index as usize) else { break };
        cost += settle_one(&mut writes, &member, window, verdicts);
        writes.into_iter().for_each(|(key, record)| all.insert(&key, record));
    }
    *settled = all.writes;
    cost
}
