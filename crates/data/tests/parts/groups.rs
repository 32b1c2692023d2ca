//! A consumer group behaves as its model does, however it is spread over records, and costs what it touches.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use skein_data::GroupAction::{self, *};
use skein_data::limits::{CHEAP_COST_BYTES, MAX_COST_BYTES};
use skein_data::{
    Answer, Blob, ClaimOptions, Claimant, Contents, GroupContents, GroupStart, GroupsQuery, Keep, Key, NewId,
    Op, Output, Part, Step, StepError, StreamId, StreamOp, Value,
};

use crate::collections::any_changes;
use crate::streams::{NOW_MS, add, exactly, id, shown};
use crate::{Database, transaction};

const CREATE: GroupAction =
    Create { start: GroupStart { after: Some(StreamId::MIN), entries_read: None }, creates_stream: true };

fn act(action: GroupAction) -> Op {
    StreamOp::on_group("g".into(), action).into()
}

/// One name needs an overflow record.
fn name(number: u32) -> Blob {
    format!("c{}", number % 20).repeat(if number % 20 == 19 { 300 } else { 1 }).into()
}

fn read(consumer: u32, limit: u64) -> Op {
    act(ReadNew { consumer: name(consumer), limit, max_bytes: u32::MAX, needs_ack: true })
}

fn claimant(consumer: u32, min_idle_ms: u64) -> Claimant {
    Claimant { consumer: name(consumer), min_idle_ms, only_ids: false }
}

fn claim(consumer: u32, ids: Vec<StreamId>) -> Op {
    act(Claim { by: claimant(consumer, 0), ids, options: ClaimOptions::default() })
}

fn pending(first: StreamId, limit: u64, min_idle_ms: u64, consumer: Option<Blob>) -> Op {
    act(Pending { first, last: StreamId::MAX, limit, min_idle_ms, consumer })
}

/// Each pending entry's consumer and number of deliveries.
type PendingModel = BTreeMap<StreamId, (Blob, u64)>;

#[derive(Default)]
struct Model {
    added: u64,
    entries: BTreeSet<StreamId>,
    last_read: StreamId,
    pending: PendingModel,
}

impl Model {
    fn new_entries(&self) -> impl Iterator<Item = StreamId> {
        self.entries.iter().copied().filter(|id| *id > self.last_read)
    }

    fn change(&mut self, (kind, a, b, count): (u8, u32, u32, u32)) -> Vec<Op> {
        let some = self.pending.keys().copied().skip(a as usize % (self.pending.len() + 1));
        let some = Vec::from_iter(some.step_by([1, 1, 2, 150][b as usize % 4]).take(count as usize));
        match kind {
            0..20 => {
                let ids = Vec::from_iter(
                    (1..=u64::from(a % 700)).map(|n| id((self.added + n) / 7, self.added + n)),
                );
                self.added += ids.len() as u64;
                self.entries.extend(&ids);
                ids.into_iter()
                    .map(|id| add(NewId::Exact(id), id.sequence as u32, None))
                    .chain([act(Check)])
                    .collect()
            }
            20..45 => {
                for id in Vec::from_iter(self.new_entries().take(1 + a as usize % 600)) {
                    (self.last_read, _) = (id, self.pending.insert(id, (name(b), 1)));
                }
                vec![read(b, 1 + u64::from(a) % 600)]
            }
            45..65 => {
                self.pending.retain(|id, _| some.binary_search(id).is_err());
                vec![act(Acknowledge(some))]
            }
            65..85 => {
                for id in &some {
                    let (_, deliveries) = self.pending.remove(id).expect("it is pending");
                    self.pending.extend(self.entries.contains(id).then(|| (*id, (name(b), deliveries + 1))));
                }
                vec![claim(b, some)]
            }
            85..90 => {
                self.pending.retain(|_, (owner, _)| *owner != name(b));
                vec![act(RemoveConsumer(name(b)))]
            }
            90..94 => {
                self.last_read = some.first().copied().unwrap_or_default();
                vec![act(Move(GroupStart { after: Some(self.last_read), entries_read: None }))]
            }
            94..99 => {
                let kept = (a % 2 * b) as usize;
                self.entries = self.entries.iter().rev().take(kept).copied().collect();
                vec![StreamOp::Trim(exactly(Keep::Newest(kept as u64))).into()]
            }
            _ => {
                (self.last_read, self.pending) = Default::default();
                vec![act(Destroy), act(CREATE)]
            }
        }
    }
}

impl Database {
    fn groups(&mut self) -> Vec<GroupContents> {
        GroupContents::from_output(&self.output(StreamOp::Groups(GroupsQuery::Contents)))
            .expect("it has groups")
    }

    /// Checks the consumers' lists, the group's list, their counts, and what wakes a consumer.
    fn assert_is(&mut self, model: &Model) {
        let consumers = self.groups().remove(0).consumers;
        let own = consumers
            .iter()
            .flat_map(|it| it.pending.iter().map(|entry| (entry.id, (it.name.clone(), entry.deliveries))));
        assert_eq!(
            (own.clone().count(), &PendingModel::from_iter(own)),
            (model.pending.len(), &model.pending)
        );
        let row = |(id, (owner, deliveries)): (&_, &(Blob, _))| {
            Output::Array(vec![
                shown(*id),
                Output::String(owner.clone()),
                Output::count(0),
                Output::count(*deliveries),
            ])
        };
        let all = self.output(pending(StreamId::MIN, u64::MAX, 0, None));
        assert_eq!(all.items(), Vec::from_iter(model.pending.iter().map(row)));
        let ends = [model.pending.keys().next(), model.pending.keys().last()];
        let [first, last] = ends.map(|id| id.map_or(Output::Nil, |id| shown(*id)));
        let summary = self.output(act(Summary));
        assert_eq!(summary.items()[..3], [Output::count(model.pending.len() as u64), first, last]);
        let busy = consumers.iter().filter(|it| !it.pending.is_empty());
        let busy = busy.map(|it| vec![it.name.clone(), it.pending.len().to_string().into()]);
        assert!(summary.items()[3].items().iter().map(Output::elements).eq(busy));
        let Value::Stream(stream) = &self.record("a").expect("it exists").value else {
            panic!("it is a stream")
        };
        for limit in [1, 70, 99_999] {
            let new = model.new_entries().take(limit).count() as u64;
            assert_eq!(stream.undelivered(&Key::data("a"), &self.records, b"g", limit as u64), Some(new));
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn a_group_is_a_map_of_pending_entries(changes in any_changes()) {
        let (mut database, mut model) = (Database::default(), Model::default());
        database.output(act(CREATE));
        for change in changes {
            prop_assert_eq!(database.error(model.change(change)), None);
            if change.0 % 16 == 0 {
                let copy = Contents::stream(database.stream(), database.groups());
                database.output(copy);
            }
            database.assert_is(&model);
        }
        database.output(StreamOp::Delete(Vec::from_iter(model.entries)));
        database.output(act(Destroy));
        prop_assert_eq!(database.live_pages(), 0, "slots have leaked");
    }

    #[test]
    fn a_prefetch_of_a_group_survives_records_from_different_times(changes in any_changes(), mut seed: usize) {
        let (mut database, mut model, mut history) = (Database::default(), Model::default(), Vec::new());
        database.output(act(CREATE));
        for change in changes {
            history.push(database.records.clone());
            let ops = model.change(change);
            let others = [
                act(Summary),
                act(ClaimFrom { by: claimant(1, 0), first: StreamId::MIN, limit: 500 }),
                act(ReadAgain { consumer: name(change.2), after: StreamId::MIN, limit: 500 }),
                StreamOp::Groups(GroupsQuery::Details(500)).into(),
            ];
            for op in ops.last().cloned().into_iter().chain(others) {
                Part::from(transaction([("a", op)])).prefetch_pages(MAX_COST_BYTES, |key| {
                    seed = seed.wrapping_mul(31).wrapping_add(7);
                    Some(history.iter().nth_back((seed % 13).saturating_sub(9))?.get(key).cloned())
                });
            }
            prop_assert_eq!(database.error(ops), None);
        }
    }
}

/// `LEN=10000 cargo test -p skein-data many_pending -- --nocapture` prints the costs at another size.
#[test]
fn one_entry_is_cheap_among_many_pending_and_all_can_be_dropped_at_once() {
    let len = std::env::var("LEN").map_or(1_000_000, |len| len.parse().unwrap());
    let (mut database, middle) = (Database::with_stream(len + 1_000), id(NOW_MS + len / 2_000, 500));
    database.output(act(CREATE));
    (0..len / 50).for_each(|turn| _ = database.output(read(turn as u32 % 2, 50)));
    let (few, all) = (4 * CHEAP_COST_BYTES, MAX_COST_BYTES);
    for (command, op, count, most_bytes) in [
        ("XREADGROUP of 10", read(0, 10), 10, few),
        ("XREADGROUP of its own 10", act(ReadAgain { consumer: name(1), after: middle, limit: 10 }), 10, few),
        ("XACK", act(Acknowledge(vec![middle])), 1, few),
        ("XCLAIM", claim(1, vec![middle]), 1, few),
        ("XAUTOCLAIM of 10", act(ClaimFrom { by: claimant(1, 0), first: middle, limit: 10 }), 3, few),
        ("XPENDING", act(Summary), 4, few),
        ("XPENDING of a consumer's 10", pending(middle, 10, 0, Some(name(1))), 10, few),
        ("XINFO GROUPS", StreamOp::Groups(GroupsQuery::Figures).into(), 1, few),
        ("XPENDING IDLE that finds none", pending(StreamId::MIN, 10, 60_000, None), 0, all),
        ("XGROUP DELCONSUMER", act(RemoveConsumer(name(1))), len / 2, all),
        ("XGROUP DESTROY", act(Destroy), 1, all),
        ("XTRIM MAXLEN 0", StreamOp::Trim(exactly(Keep::Newest(0))).into(), len + 1_000, all),
    ] {
        let (output, cost_bytes) = database.clone().metered(op);
        println!("{command}: {cost_bytes}");
        assert!(
            output == Output::count(count) || output.items().len() as u64 == count,
            "{command} gives {output:?}"
        );
        assert!(cost_bytes <= most_bytes, "{command} costs {cost_bytes}");
    }
}

#[test]
fn a_read_of_new_entries_stops_at_its_size() {
    let mut database = Database::default();
    let large =
        StreamOp::Add { id: NewId::Auto, words: vec![vec![7; 500_000].into(); 2], creates: true, trim: None };
    (0..12).for_each(|_| _ = database.output(large.clone()));
    database.output(act(CREATE));
    for (max_bytes, count) in [(1, 1), (7 << 20, 7), (7 << 20, 4)] {
        let read = ReadNew { consumer: name(0), limit: u64::MAX, max_bytes, needs_ack: true };
        assert_eq!(database.output(act(read)).items().len(), count);
    }
    let all_again = ReadAgain { consumer: name(0), after: StreamId::MIN, limit: u64::MAX };
    assert_eq!(database.error([act(all_again)]), Some(StepError::OutputTooLarge));
}

#[test]
fn the_idle_time_that_a_script_saw_holds_although_time_has_passed_unless_its_clock_is_wrong() {
    let mut database = Database::with_stream(1_000);
    database.error([act(CREATE), read(0, 1)]);
    database.set_clock(NOW_MS + 9_000);
    let look = |unix_ms| {
        database.script(unix_ms, |recorder, step| {
            let rows =
                recorder.show(Step { op: pending(StreamId::MIN, 1, 0, None), ..step }).unwrap().unwrap();
            assert_eq!(rows.items()[0].items()[2], Output::count(unix_ms - NOW_MS));
        })
    };
    let [recent, ahead] = [look(NOW_MS + 8_000), look(NOW_MS + 60_000)];
    assert_eq!(database.run(recent), Answer::Committed(Vec::new()));
    assert!(matches!(database.run(ahead), Answer::Stale(_)));
}
