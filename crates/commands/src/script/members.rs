//! One run of a [batch](Transaction::batch) whose members have scripts.
//!
//! Each member runs exactly as it would alone, on a source that shows what the members before it are expected to write. Nothing here need be
//! true: shards check each member's results, and end the batch at one that is stale. The run may cover only the first members.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use skein_data::limits::{MAX_OUTPUT_BYTES, MAX_STEPS};
use skein_data::script::{Recorder, Source, decisive_keys};
use skein_data::{
    CollectionOp, Condition, HashOp, Key, Op, Part, Record, Rejection, ShardId, ShardTime, SlotMap, Step,
    TokenWindow, Transaction, Verdict, Write,
};

use super::run::{self, CpuClock, Limits, Run, times_needed};
use crate::added_entries::AddedEntries;

/// A run takes no further member once it has used the steps that so many may have. That is about 5 ms, or a few hundred sales.
pub(super) const ROOM_AT_DELEGATE: u64 = 6;
/// A leader must get through all that the delegate did.
pub(super) const ROOM_AT_LEADER: u64 = 2 * ROOM_AT_DELEGATE;

/// The most memory for the steps of a run.
const MAX_BYTES: usize = MAX_OUTPUT_BYTES / 4;

/// No client sees this, for the rejection outranks it.
const BOUND_TO_BE_DECLINED: &str = "ERR a requirement of this block is not met";

/// Says whether a member with these steps may join those before it, for the clocks that they read.
pub(super) type AdmitsClocks<'a> = &'a mut dyn FnMut(&[Step]) -> bool;

/// One more than the index of the last member.
pub(super) fn count(steps: &[Step]) -> u32 {
    steps.last().map_or(0, |last| last.member() + 1)
}

/// As [`run::run`], for a batch too. There `None` says that the first member must run alone.
pub(super) fn run(
    (program, visible_shard): (&Transaction, Option<ShardId>),
    source: &dyn Source,
    (mut unix_us, clock): (u64, CpuClock),
    (limits, room, admits_clocks): (Limits, u64, AdmitsClocks),
    work: &mut u64,
) -> Option<Run> {
    if !program.is_batch() {
        return run::run((program, visible_shard), source, (unix_us, clock), limits, work);
    }
    let (earlier, mut added) = (Earlier::new(source, unix_us / 1_000), AddedEntries::default());
    let mut whole = Run::default();
    let (most_work, mut bytes) = (*work + room * limits.steps(), 0);
    // A shard's share has only some of the indexes.
    let indexes = Step::by_member(&program.steps).map(|steps| steps[0].member());
    for (index, mut member) in indexes.zip(program.members()) {
        let mut has_missed = false;
        if member.scripts().next().is_some() {
            let own = run::run((&member, visible_shard), &earlier, (unix_us, clock), limits, work);
            let Some(own) = own.filter(needs_only_records) else { break };
            unix_us += times_needed(&member);
            (member.steps, has_missed) = (own.steps, own.has_missed);
        }
        bytes += member.size_bytes();
        let has_room = whole.steps.len() + member.steps.len() < MAX_STEPS && bytes <= MAX_BYTES;
        if !has_room
            || !member.fits_among_runs()
            || !admits_clocks(&member.steps)
            || added.could_be_lost_to(&member.steps, || unix_us)
        {
            break;
        }
        added.note(&member.steps, || unix_us);
        if !has_failed(&member) && !earlier.foresee_decline(&mut member) {
            earlier.add(&member.steps);
        }
        whole.has_missed |= has_missed;
        whole.steps.extend(member.into_run(index));
        if *work >= most_work {
            break;
        }
    }
    whole.writes = (!whole.has_missed).then(|| earlier.into_writes(&whole.steps));
    (!whole.steps.is_empty()).then_some(whole)
}

/// A run of `program` on what the `earlier` steps will leave.
pub(super) fn run_after(
    earlier: &[Step],
    program: &Transaction,
    source: &dyn Source,
    unix_us: u64,
) -> Option<Run> {
    let source = Earlier::new(source, unix_us / 1_000);
    source.add(earlier);
    run::run((program, None), &source, (unix_us, &|| 0), Limits::INLINE, &mut 0)
}

/// Whether a member's run rests on nothing but records, so that it needs no requests of its own.
fn needs_only_records(run: &Run) -> bool {
    run.patterns.is_empty()
        && run.counts.is_empty()
        && !run.lacks_level
        && !run.lacks_share
        && run.denied.is_empty()
}

fn has_failed(member: &Transaction) -> bool {
    matches!(member.steps.last(), Some(Step { op: Op::Fail(_), .. }))
}

/// A source, as the members so far will leave it.
struct Earlier<'a> {
    base: &'a dyn Source,
    unix_ms: u64,
    /// Their writing steps, by key. These are run only once that is looked up, so a write that nobody reads needs no fetch.
    unrun: RefCell<BTreeMap<Key, Vec<Step>>>,
    written: RefCell<BTreeMap<Key, Option<Record>>>,
}

impl<'a> Earlier<'a> {
    fn new(base: &'a dyn Source, unix_ms: u64) -> Self {
        Self { base, unix_ms, unrun: RefCell::default(), written: RefCell::default() }
    }

    fn add(&self, steps: &[Step]) {
        let mut unrun = self.unrun.borrow_mut();
        for step in steps.iter().filter(|step| step.op.writes()) {
            unrun.entry(step.key.clone()).or_default().push(step.clone());
        }
    }

    /// Runs the steps, and takes a `result` from their recorder unless a page was unknown.
    fn recording<T>(&self, steps: Vec<Step>, result: impl FnOnce(Recorder) -> T) -> Option<T> {
        let source: &dyn Source = self;
        let mut recorder = Recorder::new(&source, self.unix_ms, Recorder::MAX_COST_BYTES);
        // A step that fails changes nothing.
        steps.into_iter().for_each(|step| _ = recorder.observe(step));
        let is_whole = !recorder.has_missed() && recorder.cost_bytes() <= Recorder::MAX_COST_BYTES;
        is_whole.then(|| result(recorder))
    }

    fn catch_up(&self, key: &Key) {
        let Some(steps) = self.unrun.borrow_mut().remove(key) else { return };
        let writes = self.recording(steps, |mut recorder| recorder.take_writes());
        self.written.borrow_mut().extend(writes.into_iter().flatten());
    }

    /// What the members will have written to the keys that they have read.
    fn into_writes(self, steps: &[Step]) -> Vec<Write> {
        decisive_keys(steps).for_each(|key| self.catch_up(key));
        self.written.into_inner().into_iter().collect()
    }

    /// Returns whether the member is known to be declined.
    ///
    /// Its other shards would take it to commit, and the batch would end at the next member that reads its writes there. So it is made
    /// to fail on those too. That is right only while the requirement is false, so it also comes to expect the value which makes it so.
    fn foresee_decline(&self, member: &mut Transaction) -> bool {
        let Some(expectation) = self.cause_of_decline(&member.steps) else { return false };
        let mut shards = BTreeSet::from([self.slots().shard_of(&expectation[0].key)]);
        let elsewhere = |step: &&Step| step.op.writes() && shards.insert(self.slots().shard_of(&step.key));
        let fail =
            |step: &Step| Step { op: Op::Fail(BOUND_TO_BE_DECLINED.into()), key: step.key.clone(), ..*step };
        let failures = Vec::from_iter(member.steps.iter().filter(elsewhere).map(fail));
        if !failures.is_empty() {
            member.steps.splice(..0, expectation);
            member.steps.extend(failures);
        }
        true
    }

    /// A read, and the expectation of a result with which one of the requirements is false. Only adds to its value may come before it.
    fn cause_of_decline(&self, steps: &[Step]) -> Option<Vec<Step>> {
        let source: &dyn Source = self;
        steps.iter().enumerate().find_map(|(at, step)| {
            let Op::Require(condition) = &step.op else { return None };
            let writes =
                || steps[..at].iter().filter(|earlier| earlier.op.writes() && earlier.key == step.key);
            if !self.checks_writes(&step.key) || !writes().all(|write| adds_to(&write.op, condition)) {
                return None;
            }
            let read = Step { op: read_for(condition), key: step.key.clone(), ..*step };
            let expectation = self.recording(vec![read], |recorder| recorder.finish())?;
            let steps = expectation.iter().chain(writes()).chain([step]).cloned().collect();
            let part = Part { steps, ..Part::default() };
            // Which fields there are depends on the time.
            let window = TokenWindow {
                now_ms: self.time(&step.key).map_or(0, |it| it.now_ms),
                ..TokenWindow::default()
            };
            let verdict = skein_data::certify(&part, window, &source);
            matches!(verdict, Verdict::No(Rejection::Declined { .. })).then_some(expectation)
        })
    }
}

/// Whether a write only adds to what the condition tests, as a sale does before it finds that no seat was left.
fn adds_to(write: &Op, condition: &Condition) -> bool {
    match (write, condition) {
        (Op::Collection(op), Condition::Field(test)) => {
            matches!(&**op, CollectionOp::Hash(HashOp::Increment(field, _)) if *field == test.0)
        }
        (Op::Collection(_), _) | (_, Condition::Field(_)) => false,
        _ => write.writes() && write.traits().has_amount,
    }
}

/// The read whose result determines that of a condition.
pub(super) fn read_for(condition: &Condition) -> Op {
    match condition {
        Condition::Field(test) => HashOp::Get(test.0.clone()).into(),
        _ => Op::Get,
    }
}

/// It knows of no subscribers and no lists of keys, so a member that needs those runs alone.
impl Source for Earlier<'_> {
    fn lookup(&self, key: &Key) -> Option<Option<Record>> {
        self.catch_up(key);
        self.written.borrow().get(key).cloned().or_else(|| self.base.lookup(key))
    }

    fn slots(&self) -> &SlotMap {
        self.base.slots()
    }

    fn time(&self, key: &Key) -> Option<ShardTime> {
        self.base.time(key)
    }

    fn expected_time_ms(&self, key: &Key) -> Option<u64> {
        self.base.expected_time_ms(key)
    }

    fn time_spread_ms(&self) -> u64 {
        self.base.time_spread_ms()
    }

    fn has_guessed(&self, key: &Key) -> bool {
        self.base.has_guessed(key)
    }

    fn checks_writes(&self, key: &Key) -> bool {
        self.base.checks_writes(key)
    }
}
