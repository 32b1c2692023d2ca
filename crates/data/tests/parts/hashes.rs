//! A hash is a map, however it is spread over pages.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use skein_data::{Answer, Blob, Fields, HashOp, MapStore, Op, Output, Part, Space, apply_alone};

use crate::{Database, set, transaction};

fn field(number: u16) -> Blob {
    number.to_string().into()
}

impl Database {
    fn on_hash(&mut self, op: impl Into<Op>) -> Output {
        let Answer::Committed(mut outputs) = self.run(transaction([("a", op.into())])) else { panic!() };
        outputs.pop().map_or(Output::Nil, |(_, output)| output)
    }

    fn fill(&mut self, numbers: impl Iterator<Item = u16>, value_bytes: usize) {
        self.run(transaction(
            numbers.map(|n| ("a", HashOp::Set(field(n), vec![0; value_bytes].into()).into())),
        ));
    }

    fn scan(&mut self, cursor: u32) -> (u32, Fields) {
        let Output::Fields { next, fields } = self.on_hash(HashOp::Scan { cursor, count: 1 }) else {
            panic!()
        };
        (next, fields)
    }

    fn pages(&self) -> usize {
        self.records.keys().filter(|key| key.space == Space::Page).count()
    }
}

proptest! {
    /// Pages that were left behind are sometimes dropped and sometimes not, and must never show.
    #[test]
    fn a_hash_is_a_map(steps in prop::collection::vec((0..200_u8, 0..60_u16, 0..700_usize), 0..400)) {
        let (mut database, mut model) = (Database::default(), BTreeMap::new());
        for (roll, number, value_bytes) in steps {
            let (name, value) = (field(number), Blob::from(vec![roll; value_bytes]));
            let (op, expected): (Op, _) = match roll {
                0 => (Op::Delete, !std::mem::take(&mut model).is_empty()),
                1..90 => (HashOp::Delete(name.clone()).into(), model.remove(&name).is_some()),
                _ => (HashOp::Set(name.clone(), value.clone()).into(), model.insert(name, value).is_none()),
            };
            prop_assert_eq!(database.on_hash(op), Output::Integer(expected.into()));
            if roll % 50 == 1 {
                database.records.drop_orphans();
            }
            let fields = model.clone().into_iter().collect();
            prop_assert_eq!(database.on_hash(HashOp::All), Output::Fields { next: 0, fields });
        }
    }

    #[test]
    fn a_scan_meets_each_lasting_field_once_while_the_hash_grows_and_shrinks(
        changes in prop::collection::vec((any::<bool>(), 0..300_u16), 1..20),
    ) {
        let (mut database, mut cursor, mut met) = (Database::default(), 0, Vec::new());
        database.fill(1_000..1_040, 50);
        for &(grows, count) in changes.iter().cycle() {
            let fields;
            (cursor, fields) = database.scan(cursor);
            met.extend(fields.into_iter().map(|(name, _)| name).filter(|name| name.len() == 4));
            if cursor == 0 {
                break;
            } else if grows {
                database.fill(0..count, 200);
            } else {
                database.run(transaction((0..300).map(|n| ("a", HashOp::Delete(field(n)).into()))));
            }
        }
        prop_assert_eq!((met.len(), met.iter().collect::<BTreeSet<_>>().len()), (40, 40));
    }
}

#[test]
fn a_field_is_written_without_the_rest_and_pages_go_as_fields_do() {
    let mut database = Database::default();
    database.fill(0..5_000, 20);
    let part = Part::from(transaction([("a", HashOp::Set(field(7), vec![1; 20].into()).into())]));
    let writes = apply_alone(&part, database.window, Default::default(), &database.records).writes;
    assert!(writes.len() == 2 && database.pages() > 300, "{writes:?}");

    database.run(transaction((10..5_000).map(|n| ("a", HashOp::Delete(field(n)).into()))));
    assert!(database.pages() <= 2 && !database.records.drop_orphans());
    database.on_hash(set("x"));
    assert!(database.records.drop_orphans() && database.records.len() == 1);
}

#[test]
fn a_scan_returns_large_values_one_at_a_time() {
    let mut database = Database::default();
    database.fill(0..20, 1 << 20);
    let batches =
        std::iter::successors(Some(database.scan(0)), |(next, _)| (*next != 0).then(|| database.scan(*next)));
    let sizes = batches.map(|(_, fields)| fields.len()).filter(|&size| size > 0);
    assert_eq!(sizes.collect::<Vec<_>>(), [1; 20]);
}

#[test]
fn a_read_needs_no_pages_but_those_that_it_names_beforehand() {
    let mut database = Database::default();
    database.fill(0..500, 20);
    database.fill(500..520, 2_000);
    for op in [
        HashOp::Get(field(7)),
        HashOp::Get(field(507)),
        HashOp::All,
        HashOp::Scan { cursor: 1 << 30, count: 1 },
    ] {
        let mut named = Vec::new();
        Part::from(transaction([("a", op.clone().into())])).prefetch_pages(u64::MAX, |key| {
            named.extend((key.space == Space::Page && !named.contains(key)).then(|| key.clone()));
            Some(database.records.get(key).cloned())
        });
        assert!(if op == HashOp::All { named.len() == database.pages() } else { named.len() <= 3 });
        let mut fetched = database.clone();
        fetched.records.retain(|key, _| key.space == Space::Data || named.contains(key));
        assert_eq!(fetched.on_hash(op.clone()), database.on_hash(op));
    }
}
