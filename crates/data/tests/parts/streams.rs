//! A stream behaves as its model does, however it is spread over records, and costs what it touches.

use std::collections::BTreeMap;

use proptest::prelude::*;
use skein_data::limits::{CHEAP_COST_BYTES, MAX_COST_BYTES, MAX_STEPS};
use skein_data::script::{Recorder, Source};
use skein_data::{
    Answer, Blob, Contents, End, Keep, Key, ListOp, NewId, Op, Output, Part, Step, StepError, StreamContents,
    StreamCounters, StreamId, StreamOp, Transaction, Trim,
};

use crate::collections::any_changes;
use crate::{Database, set, transaction};

/// A Unix time in 2027.
pub const NOW_MS: u64 = 1_800_000_000_000;

pub fn id(ms: u64, sequence: u64) -> StreamId {
    StreamId { ms, sequence }
}

pub fn shown(id: StreamId) -> Output {
    Output::String(id.to_string().into())
}

/// A few are larger than a block.
fn words(number: u32) -> Vec<Blob> {
    let padding = if number.is_multiple_of(16) { number as usize % 2_000 } else { 0 };
    vec!["field".into(), format!("{}{number}", "x".repeat(padding)).into()]
}

pub fn add(id: NewId, number: u32, trim: Option<Trim>) -> Op {
    StreamOp::Add { id, words: words(number), creates: true, trim }.into()
}

pub fn exactly(keep: Keep) -> Trim {
    Trim { keep, lazy_limit: None }
}

fn lazily(keep: Keep) -> Trim {
    Trim { keep, lazy_limit: Some(10_000) }
}

#[derive(Default)]
struct Model {
    entries: BTreeMap<StreamId, Vec<Blob>>,
    counters: StreamCounters,
}

impl Model {
    /// The id of an entry, or one just beside it.
    fn some_id(&self, number: u32) -> StreamId {
        let found = self.entries.keys().nth(number as usize % (self.entries.len() + 1));
        let StreamId { ms, sequence } = found.copied().unwrap_or(self.counters.last_id);
        id(ms, sequence + u64::from(number.is_multiple_of(3)))
    }

    fn range(&self, [first, last]: [StreamId; 2], reverse: bool, limit: u32) -> (Op, Output) {
        let mut found = Vec::from_iter(self.entries.iter().filter(|(id, _)| (first..=last).contains(id)));
        if reverse {
            found.reverse();
        }
        let entries = found.into_iter().take(limit as usize).map(|(id, words)| {
            Output::Array(vec![
                shown(*id),
                Output::Array(words.iter().cloned().map(Output::String).collect()),
            ])
        });
        (
            StreamOp::Range { first, last, reverse, limit: limit.into() }.into(),
            Output::Array(entries.collect()),
        )
    }

    fn add(&mut self, unix_ms: u64, number: u32) -> (Op, Output) {
        let last = self.counters.last_id;
        let new = if unix_ms > last.ms { id(unix_ms, 0) } else { id(last.ms, last.sequence + 1) };
        self.entries.insert(new, words(number));
        self.counters.last_id = new;
        self.counters.entries_added += 1;
        let given = [NewId::Auto, NewId::Exact(new), NewId::NextIn(new.ms)][number as usize % 3];
        (add(given, number, None), shown(new))
    }

    /// The operations of one transaction, each with its output.
    fn change(&mut self, unix_ms: u64, (kind, a, b, count): (u8, u32, u32, u32)) -> Vec<(Op, Output)> {
        let (len, [one, other]) = (self.entries.len(), [a, b].map(|number| self.some_id(number)));
        let op = match kind {
            0..50 => return (a..a + count).map(|number| self.add(unix_ms, number)).collect(),
            50..70 => return vec![self.range([one, other], kind % 2 == 0, count)],
            70..84 => {
                let following = self.entries.range(one..).map(|(id, _)| *id);
                let ids =
                    following.step_by(1 + b as usize % 3).take(count as usize).chain([other, one]).collect();
                for id in &ids {
                    if self.entries.remove(id).is_some() {
                        self.counters.max_deleted_id = self.counters.max_deleted_id.max(*id);
                    }
                }
                StreamOp::Delete(ids)
            }
            84..92 => {
                self.entries = self.entries.split_off(&one);
                StreamOp::Trim(exactly(Keep::From(one)))
            }
            _ => {
                self.entries = self.entries.split_off(&one);
                StreamOp::Trim(exactly(Keep::Newest(self.entries.len() as u64)))
            }
        };
        vec![(op.into(), Output::count((len - self.entries.len()) as u64))]
    }
}

impl Database {
    fn at(unix_ms: u64) -> Self {
        let mut database = Self::default();
        database.set_clock(unix_ms);
        database
    }

    pub fn set_clock(&mut self, unix_ms: u64) {
        self.window.now_ms += 1;
        self.window.offset_ms = self.window.now_ms as i64 - unix_ms as i64;
    }

    /// A stream of `len` small entries, a thousand in each millisecond.
    pub fn with_stream(len: u64) -> Self {
        let mut database = Self::default();
        for ms in 0..len / 1_000 {
            database.set_clock(NOW_MS + ms);
            assert_eq!(database.error(vec![add(NewId::Auto, 1_000_001, None); 1_000]), None);
        }
        database
    }

    pub fn stream(&mut self) -> StreamContents {
        let contents = self
            .record("a")
            .is_some()
            .then(|| StreamContents::from_outputs(&self.output(StreamOp::Info), &self.output(StreamOp::ALL)));
        contents.flatten().unwrap_or_default()
    }

    /// The transaction of a script that has run on a node whose clock says `unix_ms`.
    pub fn script(&self, unix_ms: u64, run: impl FnOnce(&mut Recorder, Step)) -> Transaction {
        let source: &dyn Source = self;
        let mut recorder = Recorder::new(&source, unix_ms, Recorder::MAX_COST_BYTES);
        run(&mut recorder, Step { position: 0, key: Key::data("a"), op: add(NewId::Auto, 1, None) });
        Transaction { steps: recorder.finish(), token: None }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// The clock jumps back and forth.
    #[test]
    fn a_stream_is_a_map_in_the_order_of_its_ids(changes in any_changes()) {
        let (mut database, mut model) = (Database::default(), Model::default());
        for (change, turn) in changes.into_iter().zip(0..) {
            let unix_ms = NOW_MS + turn + u64::from(change.2 % 5);
            database.set_clock(unix_ms);
            let (ops, outputs): (Vec<_>, Vec<_>) = model.change(unix_ms, change).into_iter().unzip();
            let answer = database.run(transaction(ops.into_iter().map(|op| ("a", op))));
            prop_assert_eq!(answer, Answer::Committed((0..).zip(outputs).collect()));
            prop_assert!(database.live_pages() <= model.entries.len() * 5 / 4, "slots have leaked");
            let contents = StreamContents { counters: model.counters, entries: Vec::from_iter(model.entries.clone()) };
            prop_assert_eq!(database.output(StreamOp::Length), Output::count(model.entries.len() as u64));
            prop_assert_eq!(&database.stream(), &contents);
            if change.0 % 16 == 0 {
                database.output(Contents::Stream(contents.into()));
            }
        }
    }

    /// The key is a list now and then, whose records have the same names.
    #[test]
    fn a_prefetch_of_a_stream_survives_records_from_different_times(changes in any_changes(), mut seed: usize) {
        let (mut database, mut model, mut history) = (Database::default(), Model::default(), Vec::new());
        for (kind, a, b, count) in changes {
            if kind % 16 == 0 {
                let elements = (a..a + 99).flat_map(words).collect();
                database.error([Op::Delete, ListOp::Push { end: End::Last, elements, creates: true }.into()]);
                history.push(database.records.clone());
                (model, _) = (Model::default(), database.output(Op::Delete));
            }
            history.push(database.records.clone());
            let ops = Vec::from_iter(model.change(0, (kind, a, b, count % 400 + 1)).into_iter().map(|(op, _)| op));
            let steps = ops.iter().cloned().chain([StreamOp::ALL.into()]).map(|op| ("a", op));
            Part::from(transaction(steps)).prefetch_pages(MAX_COST_BYTES, |key| {
                seed = seed.wrapping_mul(31).wrapping_add(7);
                Some(history.iter().nth_back((seed % 13).saturating_sub(9))?.get(key).cloned())
            });
            prop_assert_eq!(database.error(ops), None);
        }
    }
}

/// `LEN=10000000 cargo test -p skein-data one_entry -- --nocapture` prints the costs at another size.
#[test]
fn one_entry_is_cheap_in_a_long_stream() {
    let len = std::env::var("LEN").map_or(200_000, |len| len.parse().unwrap());
    let (mut database, middle) = (Database::with_stream(len), id(NOW_MS + len / 2_000, 500));
    let appends = [
        ("XADD", None, 5_000),
        ("XADD MAXLEN ~", Some(lazily(Keep::Newest(len + 1_000))), 5_000),
        ("XADD MAXLEN =", Some(exactly(Keep::Newest(len + 1_000))), 2 * CHEAP_COST_BYTES),
        ("XADD MINID ~", Some(lazily(Keep::From(id(NOW_MS + 2, 50)))), CHEAP_COST_BYTES),
    ];
    for (name, trim, most_bytes) in appends {
        let mean_bytes =
            (0..1_000).map(|_| database.metered(add(NewId::Auto, 1_000_001, trim)).1).sum::<u64>() / 1_000;
        println!("{name}: {mean_bytes}");
        assert!(mean_bytes <= most_bytes, "{name} costs {mean_bytes}");
    }
    let newest = id(NOW_MS + len / 1_000 - 1, 4_989);
    for (name, op, count) in [
        ("XREAD of the newest 10", StreamOp::after(newest, u64::MAX), 10),
        ("XRANGE of 10", StreamOp::after(middle, 10), 10),
        ("XDEL", StreamOp::Delete(vec![middle]), 1),
        ("XTRIM MINID to 11", StreamOp::Trim(exactly(Keep::From(newest))), len + 1_989),
        ("XTRIM MAXLEN 10", StreamOp::Trim(exactly(Keep::Newest(10))), len + 1_990),
    ] {
        let (output, cost_bytes) = database.clone().metered(op);
        println!("{name}: {cost_bytes}");
        assert!(
            output == Output::count(count) || output.items().len() as u64 == count,
            "{name} gives {output:?}"
        );
        assert!(cost_bytes <= 2 * CHEAP_COST_BYTES, "{name} costs {cost_bytes}");
    }
    database.output(StreamOp::Trim(exactly(Keep::Newest(0))));
    assert_eq!(database.live_pages(), 0, "compaction can drop what is left");
    assert_eq!(database.output(StreamOp::LastId), shown(id(newest.ms, 4_999)));
}

#[test]
fn lazy_trimming_removes_whole_batches_up_to_its_limit() {
    let mut database = Database::with_stream(30_000);
    let mut trim = |keep, limit| database.output(StreamOp::Trim(Trim { keep, lazy_limit: Some(limit) }));
    let removed = [
        trim(Keep::Newest(29_901), 10_000),
        trim(Keep::Newest(29_750), 10_000),
        trim(Keep::Newest(0), 99),
        trim(Keep::From(id(NOW_MS, 555)), 10_000),
        trim(Keep::From(StreamId::MAX), 10_000),
        trim(Keep::From(id(NOW_MS + 29, 42)), u64::MAX),
        trim(Keep::Newest(0), 10_000),
    ];
    assert_eq!(removed, [0, 200, 0, 300, 10_000, 18_500, 1_000].map(Output::count));
}

/// If an append were too expensive for what it trims, so would every later one be.
#[test]
fn large_entries_are_trimmed_one_by_one_and_without_copying_those_that_stay() {
    let mut database = Database::default();
    let large =
        |trim| StreamOp::Add { id: NewId::Auto, words: vec![vec![7; 10_000].into(); 2], creates: true, trim };
    (0..4_000).for_each(|_| _ = database.output(large(None)));
    for _ in 0..2 {
        database.output(large(Some(lazily(Keep::Newest(1_000)))));
        assert_eq!(database.output(StreamOp::Length), Output::count(1_000));
    }
}

#[test]
fn decoding_a_block_again_is_charged() {
    let mut database = Database::default();
    let words = vec![vec![7; 500_000].into(); 2];
    database.output(StreamOp::Add { id: NewId::NextIn(9), words, creates: true, trim: None });
    let misses = vec![StreamOp::Delete(vec![id(8, 0)]).into(); MAX_STEPS];
    assert_eq!(database.error(misses), Some(StepError::TooExpensive));
}

#[test]
fn the_id_that_a_script_saw_holds_although_time_has_passed() {
    let mut database = Database::at(NOW_MS + 3_000);
    let run = database
        .script(NOW_MS, |recorder, add| assert_eq!(recorder.show(add), Ok(Some(shown(id(NOW_MS, 0))))));
    assert_eq!(database.run(run.clone()), Answer::Committed(Vec::new()));
    assert_eq!(database.output(StreamOp::LastId), shown(id(NOW_MS, 0)));
    assert!(matches!(database.run(run), Answer::Stale(_)), "the id has been taken");
}

#[test]
fn so_does_an_id_that_a_script_saw_of_an_earlier_command_of_its_block() {
    let mut database = Database::at(NOW_MS + 3_000);
    let run = database.script(NOW_MS, |recorder, add| {
        recorder.keep(add.clone()).unwrap();
        recorder.show(Step { op: StreamOp::ALL.into(), ..add }).unwrap();
    });
    assert_eq!(database.run(run), Answer::Committed(vec![(0, shown(id(NOW_MS, 0)))]));
}

#[test]
fn a_script_that_ignores_the_id_conflicts_with_no_append_but_with_a_change_of_type() {
    let mut database = Database::at(NOW_MS);
    let run = database.script(NOW_MS, |recorder, add| _ = recorder.ignore(add));
    for sequence in 0..3 {
        assert_eq!(database.run(run.clone()), Answer::Committed(Vec::new()));
        assert_eq!(database.output(StreamOp::LastId), shown(id(NOW_MS, sequence)));
    }
    database.run(transaction([("a", set("text"))]));
    assert!(matches!(database.run(run), Answer::Stale(_)));
}

#[test]
fn the_wrong_clock_of_a_scripts_node_gets_into_no_id() {
    for wrong_ms in [NOW_MS - 60_000, NOW_MS + 1_000] {
        let mut database = Database::at(NOW_MS);
        let seen = database.script(wrong_ms, |recorder, add| _ = recorder.show(add));
        assert!(matches!(database.run(seen), Answer::Stale(_)));
        database.run(database.script(wrong_ms, |recorder, add| _ = recorder.ignore(add)));
        assert_eq!(database.output(StreamOp::LastId), shown(id(NOW_MS, 0)));
    }
}
