//! Lists, sets and sorted sets behave as their models do, however they are spread over records, and cost what they touch.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use skein_data::limits::{CHEAP_COST_BYTES, MAX_COST_BYTES, MAX_KEY_BYTES, MAX_STEPS};
use skein_data::{
    AddIf, Answer, Blob, Boundary, Condition, Contents, End, HashOp, Inspect, Key, ListOp, MapStore, Op,
    Output, Part, RangeQuery, Rejection, Sample, Score, Search, SetOp, SortedSetOp, Space, Span, StepError,
    Value, ValueType, apply_alone,
};

use crate::{Database, transaction};

/// One in eight is stored apart, and shares a long prefix with the others of its kind.
fn element(number: u32) -> Blob {
    format!("{}{number}", "x".repeat(if number.is_multiple_of(8) { 100 + number as usize % 700 } else { 60 }))
        .into()
}

fn small(number: u32) -> Blob {
    format!("member:{number:08}").into()
}

fn score(number: impl Into<f64>) -> Score {
    Score::new(number.into()).expect("a test uses no NaN")
}

fn strings(elements: impl IntoIterator<Item = Blob>) -> Output {
    Output::Array(elements.into_iter().map(Output::String).collect())
}

fn push(end: End, elements: impl IntoIterator<Item = Blob>) -> Op {
    ListOp::Push { end, elements: elements.into_iter().collect(), creates: true }.into()
}

fn add(members: impl IntoIterator<Item = (Score, Blob)>) -> Op {
    SortedSetOp::Add { members: members.into_iter().collect(), only: AddIf::default(), counts_updates: false }
        .into()
}

fn sample(count: u64, seed: u64) -> Sample {
    Sample { count, repeats: false, seed }
}

impl Database {
    /// Runs one operation on the key `a`, and returns its output and its cost.
    pub fn metered(&mut self, op: impl Into<Op>) -> (Output, u64) {
        let part = Part::from(transaction([("a", op.into())]));
        let applied = apply_alone(&part, self.window, Default::default(), &self.records);
        self.records.write(applied.writes);
        match Answer::of(&[applied.verdict]) {
            Answer::Committed(mut outputs) => (outputs.remove(0).1, applied.cost.total_bytes()),
            other => panic!("{other:?}"),
        }
    }

    pub fn output(&mut self, op: impl Into<Op>) -> Output {
        self.metered(op).0
    }

    pub fn error(&mut self, ops: impl IntoIterator<Item = Op>) -> Option<StepError> {
        match self.run(transaction(ops.into_iter().map(|op| ("a", op)))) {
            Answer::Rejected(Rejection::Failed { error, .. }) => Some(error),
            _ => None,
        }
    }

    /// The pages that compaction would keep, other than the free list.
    pub fn live_pages(&mut self) -> usize {
        self.records.drop_orphans();
        let is_live = |(key, record): &(&Key, &skein_data::Record)| {
            key.space == Space::Page && !matches!(record.value, Value::FreeSlot(_))
        };
        self.records.iter().filter(is_live).count()
    }
}

/// What to do, two numbers to do it with, and how many elements.
pub fn any_changes() -> impl Strategy<Value = Vec<(u8, u32, u32, u32)>> {
    let count = prop_oneof![8 => 1..4_u32, 3 => 1..60_u32, 1 => 1..1_500_u32];
    prop::collection::vec((0..100_u8, 0..3_000_u32, 0..3_000_u32, count), 1..60)
}

fn change_list(model: &mut Vec<Blob>, (kind, a, b, count): (u8, u32, u32, u32)) -> (Op, Output) {
    let (at, taken, new) =
        (a as usize % model.len().max(1), model.len().min(count as usize), (a..a + count).map(element));
    let length = |model: &Vec<Blob>| Output::count(model.len() as u64);
    match kind {
        0..20 => (push(End::Last, new.clone()), (model.extend(new), length(model)).1),
        _ if kind < 35 || model.is_empty() => {
            (push(End::First, new.clone()), (drop(model.splice(..0, new.rev())), length(model)).1)
        }
        35..45 => (ListOp::Pop(End::First, count.into()).into(), strings(model.drain(..taken))),
        45..55 => {
            (ListOp::Pop(End::Last, count.into()).into(), strings(model.drain(model.len() - taken..).rev()))
        }
        55..65 => (ListOp::Set(at as i64, element(b)).into(), (model[at] = element(b), Output::Nil).1),
        65..80 => {
            let pivot = model[at].clone();
            model.insert(model.iter().position(|other| *other == pivot).unwrap_or(at) + 1, element(b));
            (ListOp::Insert { pivot, after: true, element: element(b) }.into(), length(model))
        }
        80..92 => {
            let (unwanted, before) = (model[at].clone(), model.len());
            model.retain(|other| *other != unwanted);
            (
                ListOp::Remove(Search::new(unwanted, End::Last, u64::MAX)).into(),
                Output::count((before - model.len()) as u64),
            )
        }
        _ => {
            *model = model.drain(at..).take(b as usize + 1).collect();
            (ListOp::Trim(at as i64, at as i64 + i64::from(b)).into(), Output::Nil)
        }
    }
}

fn change_sorted_set(
    model: &mut BTreeMap<Blob, Score>,
    (kind, a, b, count): (u8, u32, u32, u32),
) -> (Op, Output) {
    let (before, members) = (model.len(), (a..a + count).map(element));
    let op = match kind {
        0..55 => {
            let scored: Vec<_> =
                members.zip(0..).map(|(member, at)| (score((b + 7 * at) % 50), member)).collect();
            model.extend(scored.iter().map(|(score, member)| (member.clone(), *score)));
            add(scored)
        }
        55..85 => SortedSetOp::Remove(members.inspect(|member| _ = model.remove(member)).collect()).into(),
        _ => {
            let (low, high) = (score(a % 50), score(a % 50 + b % 50));
            model.retain(|_, score| !(low..high).contains(score));
            SortedSetOp::RemoveSpan(Span::Between(Boundary::BelowScore(low), Boundary::BelowScore(high)))
                .into()
        }
    };
    (op, Output::count(model.len().abs_diff(before) as u64))
}

#[test]
fn a_sorted_set_that_keeps_shrinking_to_one_large_member_leaks_nothing() {
    let (mut database, mut model) = (Database::default(), BTreeMap::new());
    for _ in 0..10 {
        for change in [(0, 2682, 357, 15), (85, 456, 1444, 1)] {
            database.output(change_sorted_set(&mut model, change).0);
        }
        assert_eq!(Vec::from_iter(model.keys()), [&element(2696)]);
        assert_eq!(database.live_pages(), 4);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_list_is_a_vector(changes in any_changes()) {
        let (mut database, mut model) = (Database::default(), Vec::new());
        for change in changes {
            let (op, expected) = change_list(&mut model, change);
            prop_assert_eq!(database.output(op), expected);
            if change.0 % 4 == 0 {
                prop_assert!(database.live_pages() <= model.len(), "slots have leaked");
            }
            prop_assert_eq!(database.output(ListOp::Range(0, -1)), strings(model.clone()));
        }
    }

    #[test]
    fn a_sorted_set_is_a_map_in_the_order_of_its_scores(changes in any_changes()) {
        let (mut database, mut model) = (Database::default(), BTreeMap::new());
        for change in changes {
            let (op, expected) = change_sorted_set(&mut model, change);
            prop_assert_eq!(database.output(op), expected);
            if change.0 % 4 == 0 {
                // A lone large member has two overflow records, and a table that shrinks keeps its last two pages.
                let is_lone_and_large = model.len() == 1 && model.keys().all(|member| member.len() + size_of::<f64>() > 512);
                let most = 3 * model.len() + usize::from(is_lone_and_large);
                prop_assert!(database.live_pages() <= most, "slots have leaked");
            }
            let ordered: BTreeSet<_> = model.iter().map(|(member, score)| (*score, member.clone())).collect();
            let all = ordered.iter().flat_map(|(score, member)| [Output::String(member.clone()), Output::Score(*score)]);
            prop_assert_eq!(database.output(SortedSetOp::Range(RangeQuery::ALL)), Output::Array(all.collect()));
            for (rank, (_, member)) in (0..).zip(ordered).step_by(37) {
                prop_assert_eq!(database.output(SortedSetOp::Rank(member, End::First)), Output::Integer(rank));
            }
        }
    }

    /// A prefetch reads a store that is changing, so each of its records can be from another time.
    #[test]
    fn a_prefetch_survives_records_from_different_times(changes in any_changes(), picks in prop::collection::vec(any::<usize>(), 64)) {
        for value_type in [ValueType::List, ValueType::SortedSet, ValueType::Set] {
            let (mut database, mut list, mut sorted_set) = (Database::default(), Vec::new(), BTreeMap::new());
            let (mut history, mut picks) = (Vec::new(), picks.iter().cycle());
            for &(kind, a, b, count) in changes.iter().take(25) {
                let change = (kind, a % 300, b, count % 300 + 1);
                let op = match value_type {
                    ValueType::List => change_list(&mut list, change).0,
                    ValueType::SortedSet => change_sorted_set(&mut sorted_set, change).0,
                    _ if kind < 50 => SetOp::Add((a..a + change.3).map(element).collect()).into(),
                    _ => SetOp::Pop(sample(change.3.into(), b.into())).into(),
                };
                history.push(database.records.clone());
                let part = Part::from(transaction([("a", op.clone()), ("a", op.clone()), ("a", Op::read_all(value_type))]));
                part.prefetch_pages(MAX_COST_BYTES, |key| {
                    let age = (picks.next().unwrap() % 12).saturating_sub(8).min(history.len() - 1);
                    Some(history[history.len() - 1 - age].get(key).cloned())
                });
                database.output(op);
            }
        }
    }
}

/// A collection of `len` small elements, added in batches in a scattered order.
fn filled(value_type: ValueType, len: u32) -> Database {
    let mut database = Database::default();
    let numbers: Vec<_> = (0..u64::from(len)).map(|at| (at * 7_919 % u64::from(len)) as u32).collect();
    for batch in numbers.chunks(2_000) {
        let elements = batch.iter().map(|&number| small(number));
        database.output(match value_type {
            ValueType::List => push(End::Last, elements),
            ValueType::Set => SetOp::Add(elements.collect()).into(),
            _ => add(batch.iter().map(|&number| score(number)).zip(elements)),
        });
    }
    database
}

/// `LEN=10000000 cargo test --release -p skein-data one_element -- --nocapture` prints the costs at another size.
#[test]
fn one_element_is_cheap_in_a_large_collection() {
    let len = std::env::var("LEN").map_or(100_000, |len| len.parse().unwrap());
    let (middle, member) = (i64::from(len / 2), small(len / 2));
    let span = Span::Between(Boundary::BelowScore(score(len / 4)), Boundary::AboveScore(score(len / 2)));
    let page = RangeQuery { span: Span::Indexes(middle, middle + 9), ..RangeQuery::ALL };
    let on_sorted_set: Vec<(_, Op)> = vec![
        ("ZSCORE", SortedSetOp::Scores(vec![member.clone()]).into()),
        ("ZRANK", SortedSetOp::Rank(member.clone(), End::Last).into()),
        ("ZCOUNT", SortedSetOp::Count(span).into()),
        ("ZRANGE of 10", SortedSetOp::Range(page).into()),
        ("ZRANDMEMBER", SortedSetOp::Random { sample: sample(1, 1), with_scores: true }.into()),
        ("ZADD", add([(score(len / 3), "new".into())])),
        ("ZINCRBY", SortedSetOp::Increment(member.clone(), score(len / 4), AddIf::default()).into()),
        ("ZPOPMIN", SortedSetOp::Pop(End::First, 1).into()),
        ("ZREMRANGEBYRANK of all but 10", SortedSetOp::RemoveSpan(Span::Indexes(0, -11)).into()),
    ];
    let on_list: Vec<(_, Op)> = vec![
        ("LINDEX", ListOp::Range(middle, middle).into()),
        ("LSET", ListOp::Set(middle, "new".into()).into()),
        ("RPUSH", push(End::Last, ["new".into()])),
        ("LPOP", ListOp::Pop(End::First, 1).into()),
        ("LTRIM to 10", ListOp::Trim(middle, middle + 9).into()),
    ];
    let on_set: Vec<(_, Op)> = vec![
        ("SISMEMBER", SetOp::Contains(vec![member]).into()),
        ("SADD", SetOp::Add(vec!["new".into()]).into()),
        ("SPOP", SetOp::Pop(sample(1, 1)).into()),
        ("DEL", Op::Delete),
    ];
    for (value_type, ops) in
        [(ValueType::SortedSet, on_sorted_set), (ValueType::List, on_list), (ValueType::Set, on_set)]
    {
        let mut database = filled(value_type, len);
        for (name, op) in ops {
            let cost_bytes = database.metered(op).1;
            println!("{name}: {cost_bytes}");
            assert!(cost_bytes <= 2 * CHEAP_COST_BYTES, "{name} costs {cost_bytes}");
        }
        assert_eq!(database.live_pages(), 0, "compaction can drop what is left");
    }
}

#[test]
fn the_size_of_a_collection_is_estimated_without_reading_it() {
    for value_type in [ValueType::List, ValueType::Set, ValueType::SortedSet] {
        for len in [10, 1_000, 50_000] {
            let (size, cost_bytes) = filled(value_type, len).metered(Op::Inspect(Inspect::Size));
            let least_bytes = i64::from(len) * small(0).len() as i64;
            let is_likely =
                matches!(size, Output::Integer(bytes) if (least_bytes..10 * least_bytes).contains(&bytes));
            assert!(
                is_likely && cost_bytes <= 2 * CHEAP_COST_BYTES,
                "{value_type:?} of {len}: {size:?} for {cost_bytes}"
            );
        }
    }
}

#[test]
fn walking_again_over_pages_that_are_paid_for_is_charged() {
    let missing = Search::new("missing".into(), End::First, 1);
    let searches = std::iter::repeat_n(ListOp::Find(missing).into(), MAX_STEPS);
    assert_eq!(filled(ValueType::List, 10_000).error(searches), Some(StepError::TooExpensive));
}

/// Each use of a page builds and compares its name, which contains the key.
#[test]
fn using_pages_again_under_a_long_key_is_charged() {
    let key = &*"k".repeat(MAX_KEY_BYTES).leak();
    let mut database = Database::default();
    database.run(transaction([(key, SetOp::Add((0..100).map(small).collect()).into())]));
    let answer = database.run(transaction([(key, SetOp::Contains(vec![small(1); 100_000]).into())]));
    assert!(matches!(answer, Answer::Rejected(Rejection::Failed { error: StepError::TooExpensive, .. })));
}

#[test]
fn ten_thousand_members_can_be_added_at_once() {
    let added = add((20_000..30_000).map(|number| (score(number), small(number))));
    assert_eq!(filled(ValueType::SortedSet, 20_000).output(added), Output::Integer(10_000));
}

#[test]
fn a_huge_sample_is_refused_before_it_is_drawn() {
    let sample = Sample { count: u64::MAX, repeats: true, seed: 1 };
    assert_eq!(
        filled(ValueType::Set, 3).error([SetOp::Random(sample).into()]),
        Some(StepError::OutputTooLarge)
    );
    let op = SortedSetOp::Random { sample, with_scores: false };
    assert_eq!(filled(ValueType::SortedSet, 3).error([op.into()]), Some(StepError::OutputTooLarge));
}

/// The table's pages are half split here, so some hold twice as many members as others.
#[test]
fn every_member_is_equally_likely_to_be_drawn() {
    const DRAWS_PER_MEMBER: u32 = 100;
    for (len, count) in [(10, 1), (400, 1), (400, 50)] {
        let (mut database, mut drawn) = (filled(ValueType::Set, len), BTreeMap::new());
        for seed in 0..len * DRAWS_PER_MEMBER / count {
            for member in database.output(SetOp::Random(sample(count.into(), seed.into()))).items() {
                *drawn.entry(member.string().cloned()).or_insert(0.0) += 1.0;
            }
        }
        let (expected, freedom) = (f64::from(DRAWS_PER_MEMBER), f64::from(len - 1));
        let chi_squared: f64 = drawn.values().map(|seen: &f64| (seen - expected).powi(2) / expected).sum();
        assert_eq!(drawn.len(), len as usize);
        assert!(chi_squared < freedom + 4.0 * (2.0 * freedom).sqrt(), "{chi_squared} for {count} of {len}");
    }
}

#[test]
fn a_stored_collection_replaces_a_larger_one_and_can_be_changed() {
    let mut database = filled(ValueType::SortedSet, 5_000);
    database.output(Contents::Set((0..1_000).map(element).collect()));
    assert_eq!(database.output(SetOp::Remove((500..2_000).map(element).collect())), Output::Integer(500));
    database.records.drop_orphans();
    assert_eq!(database.output(SetOp::All), strings((0..500).map(element).collect::<BTreeSet<_>>()));
}

#[test]
fn a_requirement_on_a_field_sees_the_steps_before_it() {
    let mut database = Database::default();
    database.output(Contents::Hash((0..1_000).map(|number| (small(number), "2".into())).collect()));
    let mut take_seat = || {
        let require = Op::Require(Condition::Field(Box::new((small(7), Condition::AtLeast(0)))));
        database.run(transaction([("a", HashOp::Increment(small(7), -1).into()), ("a", require)]))
    };
    let left = |seats| Answer::Committed(vec![(0, Output::Integer(seats))]);
    assert_eq!(
        [take_seat(), take_seat(), take_seat()],
        [left(1), left(0), Answer::Rejected(Rejection::Declined { position: 1 })]
    );
}
