//! An operation does no more than its traits say, and a part that passes its check can be run.

use std::cell::RefCell;

use skein_data::script::Expected;
use skein_data::{Control, ExpireIf, Handover, Inspect, Output, Space, Subject, Token, TokenUse, Verdict};

use super::*;

/// Notes what is read.
struct Watching<'a>(&'a BTreeMap<Key, Record>, RefCell<Vec<Key>>);

impl View for Watching<'_> {
    fn get(&self, key: &Key) -> Option<Record> {
        assert_ne!(key.space, Space::All, "no store can look that up");
        self.1.borrow_mut().push(key.clone());
        self.0.get(key).cloned()
    }
}

fn on_deadlines() -> impl Iterator<Item = ExpiryOp> {
    let set = |deadline| ExpiryOp::Set { value: "1".into(), condition: None, deadline };
    let limit = |ms| ExpiryOp::Limit(Deadline::In(ms), ExpireIf::default());
    [set(None), set(Some(Deadline::In(9))), limit(0), limit(9), ExpiryOp::Persist, ExpiryOp::Pttl].into_iter()
}

fn samples() -> Vec<Op> {
    let mut ops = vec![Op::Get, Op::GetIfString, Op::Exists, Op::Length, Op::Type, Op::Version, Op::Delete];
    ops.extend([set(1), Op::SetIf(Condition::Absent.into(), "1".into()), Op::Append("1".into())]);
    ops.extend([Op::Increment(1), Op::Add(1), Op::Inspect(Inspect::Size), Op::Inspect(Inspect::Encoding)]);
    ops.extend([Op::Guard, Op::Require, Op::RequireBefore].map(|op| op(Condition::Exists)));
    ops.extend([Op::Flush, Op::FlushDatabase, Op::ReadTime, Op::Return(Output::Nil), Op::Name("n".into())]);
    ops.extend([HashOp::All, HashOp::Set("f".into(), "1".into()), HashOp::Delete("f".into())].map(Op::from));
    ops.push(Op::Large);
    ops.extend(on_deadlines().flat_map(|op| [op.clone().into(), op.on_field("f".into())]));
    ops
}

fn part(steps: impl IntoIterator<Item = (Key, Op)>) -> Part {
    let steps = (0..).zip(steps).map(|(position, (key, op))| Step { position, key, op }).collect();
    Part { steps, ..Part::default() }
}

#[test]
fn an_operation_keeps_to_its_traits() {
    let hash = HashOp::Set("f".into(), "1".into()).into();
    for (op, first) in
        samples().into_iter().flat_map(|op| [Op::Get, set(1), Op::clone(&hash)].map(|it| (op.clone(), it)))
    {
        let (traits, mut database) = (op.traits(), Database::default());
        let key = if traits.subject == Subject::Flushed { Key::all() } else { Key::data("a") };
        database.run(transaction([("a", first)]));
        let (part, existed) = (part([(key.clone(), op.clone())]), database.record("a").is_some());
        assert_eq!(part.check(), Ok(()), "{op:?}");
        let view = Watching(&database.records, RefCell::default());
        let verdict = certify(&part, database.window, &view);
        assert_eq!(view.1.borrow().contains(&key), traits.looks_up, "{op:?}");
        if let Verdict::Yes(outputs) = &verdict {
            assert_eq!(outputs.is_empty(), traits.is_silent, "{op:?}");
        }
        // A script that needs no result is told `OK`.
        assert!(!(traits.is_silent && traits.writes && traits.is_observed), "{op:?}");
        database.run_parts(&[(0, part)]);
        let exists = database.record("a").is_some();
        assert!(
            (traits.may_create || existed || !exists) && (traits.may_remove || exists || !existed),
            "{op:?}"
        );
    }
}

#[test]
fn a_fields_deadline_is_treated_like_a_keys_on_a_full_disk() {
    for op in on_deadlines() {
        let [of_key, of_field] =
            [op.clone().into(), op.clone().on_field("f".into())].map(|op| part([(Key::data("a"), op)]));
        assert_eq!(
            [of_key.adds_no_data(), of_field.adds_no_data()],
            [!matches!(op, ExpiryOp::Set { .. }); 2]
        );
    }
}

#[test]
fn the_pages_of_a_fields_deadline_are_prefetched() {
    let mut database = Database::default();
    let field = |at: u32| ("a", HashOp::Set(at.to_string().into(), "x".repeat(100).into()).into());
    database.run(transaction((0..500).map(field)));
    for op in on_deadlines() {
        let (part, mut fetched) = (part([(Key::data("a"), op.on_field("7".into()))]), Vec::new());
        assert!(part.prefetch_pages(u64::MAX, |key| {
            fetched.push(key.clone());
            Some(database.records.get(key).cloned())
        }));
        assert!(fetched.iter().any(|key| key.space == Space::Page), "{part:?}");
    }
}

#[test]
fn a_part_that_would_stop_its_shard_fails_its_check() {
    let (key, version) = (|| Key::data("a"), || Condition::Unchanged(Watched::NEVER_WRITTEN));
    let of_field = |test| Condition::Field(Box::new(("f".into(), test)));
    let set_if = |test| ExpiryOp::Set { value: "1".into(), condition: Some(test), deadline: None };
    let token = |key| Some(Token { key, sent_ms: None, purpose: TokenUse::Outcome });
    let handover = Handover { first: 0, last: 0, from: 0, to: 1 };
    let control = Control { handover, action: skein_data::ControlOp::Begin };
    let batch = |steps| Part::from(Transaction::batch([&Transaction { steps, token: None }]));
    for malformed in [
        part([(Key::all(), Op::Exists)]),
        part([(Space::Page.of(Default::default()).key(""), Op::Get)]),
        part([(key(), Op::FlushDatabase)]),
        part([(Key::token("t"), Op::Token(Box::new((None, TokenUse::Outcome))))]),
        part([(Key::all(), Op::Control(control.into())), (key(), Op::Get)]),
        part([(key(), Op::Require(version()))]),
        part([(key(), Op::Require(of_field(of_field(Condition::Exists))))]),
        part([(key(), Op::SetIf(of_field(Condition::Exists).into(), "1".into()))]),
        part([(key(), set_if(version()).into())]),
        part([(key(), set_if(version()).on_field("f".into()))]),
        Part { token: token(Key::all()), ..Part::default() },
        batch(part([(Key::all(), Op::Flush)]).steps),
    ] {
        assert!(malformed.check().is_err(), "{malformed:?}");
    }
}

/// Release 0.4.0 follows a script's flush with an expectation, and may ask for its records.
#[test]
fn any_step_may_be_expected() {
    let unhashed = Op::Return(Output::Array(vec![Output::Type(skein_data::ValueType::Hash)]));
    for op in samples().into_iter().chain([unhashed]) {
        let key = if op.flushes() { Key::all() } else { Key::data("a") };
        let part = part([(key.clone(), op), (key, Op::Expect(Expected::Unknown))]);
        assert_eq!(part.check(), Ok(()));
        certify(&part, TokenWindow::default(), &Watching(&BTreeMap::new(), RefCell::default()));
    }
}
