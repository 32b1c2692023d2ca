//! Keeps the entries that a blocked `XREAD` is owed, if they are removed before it has read them.
//!
//! Before a leader runs a part that may remove entries, it reads the stream for those who [wait](super::waking) there. Such a command was
//! running at that instant, and so may take effect then. Its next read says for how long it has been running, and gets that result. The
//! leadership is confirmed afterwards, as for any [read](super::reads).

use std::collections::{BTreeMap, VecDeque};

use skein_data::{
    CollectionOp, Key, Op, Output, Part, Step, StreamId, StreamOp, Timestamp, Verdict, View, run_within,
};

use super::overlay::Layered;
use super::{AwaitedKeys, Queues, Timekeeper};
use crate::context::Context;
use crate::{DRIFT, Index};

/// Results are kept for this long, unless they take more memory than this.
const KEPT_US: u64 = 10_000_000;
const MAX_BYTES: usize = 32 << 20;
/// Roughly what one takes besides its entries.
const RESULT_BYTES: usize = 256;

/// What the reads before one part may cost.
const ALLOWANCE_BYTES: u64 = 4 << 20;

/// A stream, the id after which entries are wanted, and the number of the last waiter who wants those.
type Wanted = (Key, StreamId, u64);

#[derive(Clone, Debug, Default)]
pub(super) struct MissedEntries {
    results: BTreeMap<Wanted, Found>,
    /// Each with its size.
    oldest_first: VecDeque<(Wanted, usize)>,
    bytes: usize,
}

#[derive(Clone, Debug)]
struct Found {
    entries: Output,
    /// The stream had no others.
    is_whole: bool,
    read_us: u64,
    /// The last block that it depends on.
    needs: Index,
}

pub(super) fn may_remove_entries(op: &Op) -> bool {
    match op {
        Op::Collection(op) if let CollectionOp::Stream(op) = &**op => {
            matches!(op, StreamOp::Trim(_) | StreamOp::Delete(_) | StreamOp::Add { trim: Some(_), .. })
        }
        op => op.writes(),
    }
}

impl MissedEntries {
    /// The verdict for a read that has missed entries, and the last block that it depends on.
    #[inline]
    pub fn answer(&self, read: &Part, cx: &Context) -> Option<(Verdict, Index)> {
        let Step { key, op: Op::Missed(missed), .. } = read.steps.last()? else { return None };
        let since_us = cx.monotonic_us.saturating_sub(missed.within_us - missed.within_us / DRIFT);
        let [first, last] = [0, u64::MAX].map(|waiter| (key.clone(), missed.awaited, waiter));
        let fits = |it: &&Found| it.read_us > since_us && (it.is_whole || missed.after == missed.awaited);
        let found = self.results.range(first..=last).map(|(_, found)| found).find(fits)?;
        let entries = found.entries.items().iter().take(missed.limit as usize).cloned().collect();
        Some((Verdict::Yes(vec![(0, Output::Array(entries))]), found.needs))
    }

    fn insert(&mut self, wanted: Wanted, found: Found, bytes: usize) {
        let now_us = found.read_us;
        self.results.insert(wanted.clone(), found);
        self.oldest_first.push_back((wanted, bytes));
        self.bytes += bytes;
        while let Some((wanted, bytes)) = (self.oldest_first)
            .pop_front_if(|(it, _)| self.bytes > MAX_BYTES || now_us > self.results[&*it].read_us + KEPT_US)
        {
            self.results.remove(&wanted);
            self.bytes -= bytes;
        }
    }

    /// Call it before running a part. Returns the cost.
    #[inline]
    pub(super) fn read_for_waiters(
        &mut self,
        part: &Part,
        awaited: &AwaitedKeys,
        queues: Queues,
        timekeeper: &mut Timekeeper,
        store: &impl View,
        cx: &Context,
    ) -> u64 {
        if awaited.is_empty() {
            return 0;
        }
        let mut left_bytes = ALLOWANCE_BYTES;
        let flushed = part.flushes().then(|| awaited.keys().filter(|key| awaited.owes_entries(key, queues)));
        let flushed = Vec::from_iter(flushed.into_iter().flatten().cloned());
        let steps = part.steps.iter().filter(|step| may_remove_entries(&step.op));
        for key in steps.map(|step| &step.key).chain(&flushed) {
            let mut below = StreamId::MAX;
            while let Some((after, waiter)) = awaited.last_reader(key, below)
                && left_bytes > 0
                && !queues.conflicts.delays_reads(queues.overlay.find(key))
            {
                let cost_bytes = self.read_for(
                    (key.clone(), after, waiter),
                    left_bytes,
                    queues.overlay.over(store),
                    timekeeper,
                    cx,
                );
                (left_bytes, below) = (left_bytes.saturating_sub(cost_bytes + RESULT_BYTES as u64), after);
            }
        }
        ALLOWANCE_BYTES - left_bytes
    }

    /// Returns the cost.
    fn read_for(
        &mut self,
        wanted: Wanted,
        allowance: u64,
        view: Layered<impl View>,
        timekeeper: &mut Timekeeper,
        cx: &Context,
    ) -> u64 {
        if self.results.contains_key(&wanted) {
            return 0;
        }
        let step = |op: StreamOp| Step { position: 0, key: wanted.0.clone(), op: op.into() };
        let steps = [StreamOp::after(wanted.1, u64::MAX), StreamOp::Length].map(step).into();
        let (read, window) = (Part { steps, ..Part::default() }, timekeeper.window(cx));
        let budget = cx.settings.limits.budget(allowance);
        let Some(run) = run_within(budget, &read, window, Timestamp::default(), &view) else {
            return allowance;
        };
        let bytes = RESULT_BYTES + run.verdict.size_bytes();
        if let Verdict::Yes(outputs) = run.verdict
            && let Ok([(_, entries), (_, length)]) = <[_; 2]>::try_from(outputs)
            && !entries.items().is_empty()
        {
            let (is_whole, needs) =
                (length == Output::Integer(entries.items().len() as i64), view.rests_on());
            self.insert(wanted, Found { entries, is_whole, read_us: cx.monotonic_us, needs }, bytes);
        }
        run.cost.total_bytes()
    }
}
