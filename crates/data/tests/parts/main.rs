//! Certifying and applying parts, on a database that is one map.

mod claims;
mod collections;
mod costs;
mod expectations;
mod field_lifetimes;
mod groups;
mod hashes;
mod joining;
mod lifetimes;
mod msetnx;
mod plain;
mod recording;
mod scratch;
mod seeds;
mod steps;
mod streams;
mod tariffs;
mod tokens;
mod traits;
mod uneven_pages;
mod watches;

use std::cell::Cell;
use std::collections::BTreeMap;

use proptest::prelude::*;
use proptest::sample::select;
use skein_data::{
    Answer, Blob, Condition, Deadline, ExpiryOp, HashOp, Key, MapStore, Op, Part, Record, ShardId, SlotMap,
    Step, Timestamp, TokenWindow, Transaction, View, Watched, apply, certify, replay,
};

#[derive(Clone, Debug, Default)]
struct Database {
    records: BTreeMap<Key, Record>,
    window: TokenWindow,
    clock: u64,
}

/// A store that meets damage after a few reads. A replay must neither panic then, nor make a read that cannot give up.
struct GivingUp<'a> {
    records: &'a BTreeMap<Key, Record>,
    reads_left: Cell<u32>,
}

impl View for GivingUp<'_> {
    fn get(&self, key: &Key) -> Option<Record> {
        panic!("the applier would wait for {key:?} to be repaired, even if a snapshot has come")
    }

    fn try_get(&self, key: &Key) -> Option<Option<Record>> {
        self.reads_left.set(self.reads_left.get().checked_sub(1)?);
        Some(self.records.get(key).cloned())
    }
}

impl Database {
    /// Runs a transaction with the keys `b`, `c` and `a` on three different shards.
    fn run(&mut self, transaction: Transaction) -> Answer {
        self.run_on(3, transaction)
    }

    fn run_on(&mut self, shards: u16, transaction: Transaction) -> Answer {
        self.run_parts(&transaction.split(&SlotMap::even(shards)))
    }

    fn run_parts(&mut self, parts: &[(ShardId, Part)]) -> Answer {
        self.clock += 1;
        let timestamp = Timestamp { counter: self.clock, shard: 0 };
        let verdicts: Vec<_> =
            parts.iter().map(|(_, part)| certify(part, self.window, &self.records)).collect();
        for ((_, part), voted) in parts.iter().zip(&verdicts) {
            let applied = apply(part, self.window, timestamp, &verdicts, &self.records);
            for reads in 0..4 {
                let view = GivingUp { records: &self.records, reads_left: reads.into() };
                replay(u64::MAX, voted, part, self.window, timestamp, &view);
            }
            assert_eq!(applied.verdict, *voted, "a replica would stop here");
            let whole = Transaction { steps: part.steps.clone(), token: part.token.clone() };
            assert!(whole.writes() || applied.writes.is_empty());
            self.records.write(applied.writes);
        }
        Answer::of(&verdicts)
    }

    fn record(&self, name: &'static str) -> Option<&Record> {
        self.records.get(&Key::data(name))
    }

    fn integer(&self, name: &'static str) -> Option<i64> {
        self.record(name)?.integer()
    }
}

fn transaction(ops: impl IntoIterator<Item = (&'static str, Op)>) -> Transaction {
    let step = |(position, (name, op))| Step { position, key: Key::data(name), op };
    Transaction { steps: (0..).zip(ops).map(step).collect(), token: None }
}

fn set(value: impl ToString) -> Op {
    Op::Set(value.to_string().into())
}

fn any_op() -> impl Strategy<Value = Op> {
    let value = || select(&["0", "1", "x", "9223372036854775807"]).prop_map(Blob::from);
    let condition = || {
        prop_oneof![
            select(&[Condition::Exists, Condition::Absent]),
            value().prop_map(Condition::Equals),
            value().prop_map(Condition::Differs),
            (-2..3_i64).prop_map(Condition::AtLeast),
            (-2..3_i64).prop_map(Condition::AtMost),
        ]
    };
    prop_oneof![
        4 => select(&[Op::Get, Op::Exists, Op::Length, Op::Version, Op::Delete]),
        1 => prop_oneof![condition(), Just(Condition::Unchanged(Watched::NEVER_WRITTEN))].prop_map(Op::Guard),
        2 => condition().prop_map(Op::Require),
        3 => value().prop_map(Op::Set),
        1 => (condition(), value()).prop_map(|(condition, value)| Op::SetIf(condition.into(), value)),
        1 => value().prop_map(Op::Append),
        1 => (value(), value()).prop_map(|(name, value)| HashOp::Set(name, value).into()),
        1 => select(vec![HashOp::All.into(), ExpiryOp::Left.into(), ExpiryOp::Persist.into()]),
        1 => (0..2_u64).prop_map(|ms| ExpiryOp::Limit(Deadline::In(ms), Default::default()).into()),
        1 => (-2..3_i64).prop_map(Op::Increment),
        3 => (-2..3_i64).prop_map(Op::Add),
    ]
}

fn any_transaction() -> impl Strategy<Value = Transaction> {
    prop::collection::vec((select(&["a", "b", "c"]), any_op()), 1..6).prop_map(transaction)
}

fn any_database() -> impl Strategy<Value = Database> {
    prop::collection::vec(any_transaction(), 0..8).prop_map(|history| {
        let mut database = Database::default();
        history.into_iter().for_each(|transaction| _ = database.run(transaction));
        database
    })
}

proptest! {
    /// [`Database::run_parts`] makes the check.
    #[test]
    fn the_replay_of_a_batch_may_give_up_at_any_read(
        mut database in any_database(),
        members in prop::collection::vec(any_transaction(), 1..4),
    ) {
        let can_join = |member: &&Transaction| member.steps.iter().all(|step| step.op != Op::Version);
        let members = Vec::from_iter(members.iter().filter(can_join));
        if !members.is_empty() {
            database.run(Transaction::batch(members));
        }
    }
}
