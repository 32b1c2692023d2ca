//! A scan that removes what it finds leaves a table's other fields in a few full pages.

use std::ops::Range;

use skein_data::{Answer, Blob, Contents, MapStore, Op, Output, Part, Sample, SetOp, Timestamp, apply_alone};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Database, transaction};

fn names(prefix: &str, numbers: Range<u32>) -> Vec<Blob> {
    numbers.map(|number| format!("{prefix}{number}").into()).collect()
}

impl Database {
    fn output_of(&mut self, op: impl Into<Op>) -> Output {
        let part = Part::from(transaction([("a", op.into())]));
        let applied = apply_alone(&part, self.window, Timestamp::default(), &self.records);
        self.records.write(applied.writes);
        match Answer::of(&[applied.verdict]) {
            Answer::Committed(mut outputs) => outputs.remove(0).1,
            other => panic!("{other:?}"),
        }
    }

    /// Removes members in the order of a scan until about `left` are left, and returns those.
    fn drain(&mut self, left: i64) -> Vec<Blob> {
        while matches!(self.output_of(SetOp::Length), Output::Integer(length) if length > left) {
            let Output::Fields { fields, .. } = self.output_of(SetOp::Scan { cursor: 0, count: 100 }) else {
                panic!()
            };
            self.output_of(SetOp::Remove(fields.into_iter().map(|(name, _)| name).collect()));
        }
        self.output_of(SetOp::All).elements()
    }
}

#[test]
fn a_set_that_serves_as_a_work_queue_takes_every_ordinary_name() {
    let mut database = Database::default();
    for first in (0..60_000).step_by(500) {
        assert_eq!(database.output_of(SetOp::Add(names("job", first..first + 500))), Output::Integer(500));
        database.drain(2_000);
    }
    let members = database.drain(2_000);
    database.output_of(Contents::Set(members));
}

#[test]
fn members_of_full_pages_are_drawn_as_often_as_the_others() {
    let mut database = Database::default();
    database.output_of(Contents::Set(names("old", 0..30_000)));
    let old = database.drain(900).len() as u32;
    database.output_of(SetOp::Add(names("new", 0..old)));
    let draw = |seed| database.output_of(SetOp::Random(Sample { count: 1, repeats: false, seed })).elements();
    let new = (0..4_000).flat_map(draw).filter(|member| member.starts_with(b"new")).count();
    assert!((1_850..2_150).contains(&new), "{new} of 4,000 draws gave a new member");
}

/// An open bug: `journal/bugs/drained-set-refuses-ordinary-members.md`. These members are what a scan leaves of ten million.
#[test]
#[should_panic(expected = "FieldsCollide")]
fn a_set_through_which_millions_of_long_names_have_passed_takes_more() {
    let (mut database, mut name, seed) = (Database::default(), [b'j'; 500], xxh3_64(b"a"));
    for number in 0..10_000_000_u32 {
        name[..4].copy_from_slice(&number.to_le_bytes());
        if xxh3_64_with_seed(&name, seed).trailing_ones() >= 11 {
            database.output_of(SetOp::Add(vec![Blob::new(&name)]));
        }
    }
}
