//! Replaying in memory, on a store with unreadable records.

use std::collections::BTreeMap;

use proptest::prelude::*;
use proptest::sample::{Index, select};
use skein_data::{HashOp, Key, Op, Record, Scratch, SlotMap, Step, Timestamp, Transaction, View, certify};

use crate::msetnx::any_block;
use crate::{Database, any_database, any_transaction, set, transaction};

struct Damaged {
    records: BTreeMap<Key, Record>,
    unreadable: Option<Key>,
}

impl View for Damaged {
    fn get(&self, key: &Key) -> Option<Record> {
        panic!("it would wait for {key:?} to be repaired")
    }

    fn try_get(&self, key: &Key) -> Option<Option<Record>> {
        (self.unreadable.as_ref() != Some(key)).then(|| self.records.get(key).cloned())
    }
}

/// Runs the transaction on `database`, and replays it on `store`.
fn replay(
    database: &mut Database,
    shards: u16,
    transaction: Transaction,
    scratch: &mut Scratch,
    store: &Damaged,
) -> Option<()> {
    let (parts, window) = (transaction.split(&SlotMap::even(shards)), database.window);
    let verdicts = Vec::from_iter(parts.iter().map(|(_, part)| certify(part, window, &database.records)));
    database.run_parts(&parts);
    let timestamp = Timestamp { counter: database.clock, shard: 0 };
    let mut voted = parts.iter().zip(&verdicts);
    voted.try_for_each(|((_, part), voted)| scratch.replay(voted, &verdicts, part, window, timestamp, store))
}

fn is_known(scratch: &Scratch, key: &Key) -> bool {
    key.owning_key()
        .is_none_or(|owner| !scratch.unknown_in(key.space.into()).any(|unknown| *unknown == owner))
}

/// Now and then a flush, or a blind write of a hash that may have had pages.
fn any_backlog() -> impl Strategy<Value = Vec<Transaction>> {
    let flush =
        Transaction { steps: vec![Step { position: 0, key: Key::all(), op: Op::Flush }], token: None };
    let overwrite =
        (select(&["d", "e"]), select(vec![set(1), Op::Delete])).prop_map(|step| transaction([step]));
    let any = prop_oneof![
        3 => any_transaction(),
        3 => any_block(),
        3 => any_batch(),
        3 => any_large_fields(),
        2 => overwrite,
        1 => Just(flush),
    ];
    prop::collection::vec(any, 1..8)
}

/// Its hashes soon need pages.
fn any_large_fields() -> impl Strategy<Value = Transaction> {
    let field = |number: u8| HashOp::Set(vec![number; 300].into(), "x".into()).into();
    prop::collection::vec((select(&["d", "e"]), (0..20_u8).prop_map(field)), 1..12).prop_map(transaction)
}

fn any_batch() -> impl Strategy<Value = Transaction> {
    let can_join = |member: &Transaction| member.steps.iter().all(|step| step.op != Op::Version);
    let members = prop::collection::vec(any_transaction().prop_filter("a watch", can_join), 1..4);
    members.prop_map(|members| Transaction::batch(Vec::from_iter(&members)))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3_000))]

    #[test]
    fn every_key_that_is_not_unknown_ends_as_after_a_real_replay(
        mut database in any_database(),
        fields in any_large_fields(),
        unreadable: Index,
        shards in select(&[1, 3]),
        backlog in any_backlog(),
    ) {
        database.run(fields);
        let unreadable = database.records.keys().nth(unreadable.index(database.records.len())).cloned();
        let (store, mut scratch) = (Damaged { records: database.records.clone(), unreadable }, Scratch::default());
        for transaction in backlog {
            prop_assert!(replay(&mut database, shards, transaction, &mut scratch, &store).is_some());
        }
        let is_flushed = scratch.written.contains_key(&Key::all());
        let keys = database.records.keys().chain(store.records.keys()).chain(scratch.written.keys());
        for key in keys.filter(|key| is_known(&scratch, key)) {
            let found = scratch.written.get(key).map_or(store.records.get(key).filter(|_| !is_flushed), Option::as_ref);
            prop_assert_eq!(found, database.records.get(key), "{:?}", key);
        }
    }

    #[test]
    fn after_a_mark_every_change_is_told_or_its_key_is_unknown(
        mut database in any_database(),
        fields in any_large_fields(),
        unreadable: Index,
        mark: Index,
        shards in select(&[1, 3]),
        backlog in any_backlog(),
    ) {
        database.run(fields);
        let unreadable = database.records.keys().nth(unreadable.index(database.records.len())).cloned();
        let (store, mut scratch) = (Damaged { records: database.records.clone(), unreadable }, Scratch::default());
        let (mark, mut at_mark) = (mark.index(backlog.len()), BTreeMap::new());
        for (at, transaction) in backlog.into_iter().enumerate() {
            if at == mark {
                scratch.mark();
                at_mark = database.records.clone();
            }
            prop_assert!(replay(&mut database, shards, transaction, &mut scratch, &store).is_some());
        }
        let is_flushed = scratch.written.contains_key(&Key::all());
        let keys = database.records.keys().chain(at_mark.keys()).chain(scratch.written.keys());
        for key in keys.filter(|key| is_known(&scratch, key)) {
            let found = scratch.written.get(key).map_or(at_mark.get(key).filter(|_| !is_flushed), Option::as_ref);
            prop_assert_eq!(found, database.records.get(key), "{:?}", key);
        }
    }
}

#[test]
fn a_store_that_contradicts_a_verdict_tells_nothing() {
    let mut database = Database::default();
    database.run(transaction([("a", set(1)), ("b", set(1))]));
    let store = Damaged { records: BTreeMap::new(), unreadable: None };
    let both = transaction([("a", Op::Increment(1)), ("b", Op::Add(1))]);
    assert_eq!(replay(&mut database, 1, both, &mut Scratch::default(), &store), None);
}
