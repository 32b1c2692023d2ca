//! All who run a step agree on the seed of the table that it begins.

use std::collections::BTreeSet;

use skein_data::script::Eval;
use skein_data::{
    Answer, Blob, Change, Contents, EditOp, ExpiryOp, Level, MapStore, Op, Part, Sample, SetOp, Timestamp,
    Transaction, apply_alone,
};

use crate::{Database, transaction};

fn names() -> Vec<Blob> {
    (0..300).map(|number| format!("m{number}").into()).collect()
}

fn seeded(secret: u64, op: impl Into<Op>) -> Op {
    let mut op = op.into();
    op.offer_seed(|| Some(secret));
    op
}

#[test]
fn the_feed_names_the_members_that_a_batch_has_popped_from_a_new_set() {
    let pop = || Op::from(SetOp::Pop(Sample { count: 5, repeats: false, seed: 7 }));
    let (add, store) = (|secret| seeded(secret, SetOp::Add(names())), seeded(3, Contents::Set(names())));
    for members in [
        vec![vec![Op::Delete], vec![add(2), pop()]],
        vec![vec![Op::Delete], vec![add(2)], vec![store.clone(), pop()]],
        vec![vec![Op::Exists], vec![Op::Delete, add(2), pop()]],
    ] {
        let mut database = Database::default();
        database.run(transaction([("a", add(1))]));
        let members =
            Vec::from_iter(members.into_iter().map(|ops| transaction(ops.into_iter().map(|op| ("a", op)))));
        let sent = postcard::to_stdvec(&Part::from(Transaction::batch(&members))).unwrap();
        let (part, at) = (postcard::from_bytes(&sent).unwrap(), (database.window, Timestamp::default()));
        let applied = apply_alone(&part, at.0, at.1, &database.records);
        let change = Change::of(&part, at, &[applied.verdict], &applied.writes, &database.records).unwrap();
        let EditOp::Command { args: popped, .. } = &change.edits.last().unwrap().op else {
            panic!("{change:?}")
        };
        database.records.write(applied.writes);
        let Answer::Committed(mut all) = database.run(transaction([("a", SetOp::All.into())])) else {
            panic!()
        };
        let left = all.remove(0).1.elements();
        assert_eq!((popped.len(), left.len()), (5, 295));
        assert_eq!(BTreeSet::from_iter(popped.iter().chain(&left)).len(), 300);
    }
}

#[test]
fn a_fields_write_arrives_with_its_seed() {
    let set = ExpiryOp::Set { value: "v".into(), condition: None, deadline: None }.on_field("f".into());
    for op in [set.clone(), seeded(1, set.clone())] {
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&op).unwrap()), Ok(op));
    }
    assert_ne!(seeded(1, set.clone()), set);
}

#[test]
fn a_scripts_random_numbers_do_not_come_from_the_seed_of_its_tables() {
    let eval = Eval { seed: 7, level: Level::FIXES, ..Eval::procedure("copy", Vec::new(), true) };
    assert!(eval.public_seed() != eval.seed && eval.table_seed().is_some_and(|it| it != eval.public_seed()));
    let before = Eval { level: Level::DATABASES, ..eval };
    assert_eq!((before.public_seed(), before.table_seed()), (7, None));
}
