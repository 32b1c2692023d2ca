//! What the store finds without being given its keys: walks, the expiry index, and pages that nobody needs.

use skein_data::{
    Database, Deadline, ExpiryOp, HashOp, Op, Part, SLOTS, Timestamp, TokenWindow, Walk, WalkResult,
    apply_alone, cursor_at,
};

use skein_data::ShardTime;

use super::*;

impl Rig {
    pub(super) fn check_in_order(&self, timestamp: u64) {
        let (end, time) = (cursor_at(SLOTS), ShardTime::at(timestamp / 2));
        let whole = Walk::all(Some(1));
        let mut walked = WalkResult::default();
        while walked.next < end {
            walked
                .extend(self.reader.walk(&Walk { cursor: walked.next, ..whole.clone() }, end, time).unwrap());
        }
        walked.sort_keys();
        walked.due.sort();
        assert_eq!(walked, self.model.walk(&whole, end, time));

        let (time, most) = (ShardTime::at(timestamp * 37 % 1_000), timestamp as usize % 9 * 100);
        let due: Vec<_> = self.model.due(time).into_iter().take(most).collect();
        assert_eq!(self.reader.due(time, most, || ()).unwrap(), due);
    }

    fn run(&mut self, name: &str, ops: impl Iterator<Item = Op>) {
        let steps = ops.map(|op| skein_data::Step { position: 0, key: Key::data(name), op }).collect();
        let part = Part { steps, ..Part::default() };
        self.write_all(apply_alone(&part, TokenWindow::default(), Timestamp::default(), &self.model).writes);
    }

    pub(super) fn fill_hash(&mut self, name: &str, fields: usize) {
        self.run(name, (0..fields).map(|n| HashOp::Set(n.to_string().into(), vec![7; 100].into()).into()));
        self.checkpoint(0);
    }
}

#[test]
fn one_snapshot_serves_ranges_in_any_order_and_across_any_gap() {
    let mut rig = Rig::new(0);
    for run in 0..3 {
        (run..600).step_by(3).for_each(|n| rig.run(&n.to_string(), [Op::Set("x".into())].into_iter()));
        rig.checkpoint(0);
    }
    let keys = rig.reader.key_snapshot(Database::ZERO);
    // The gaps have no keys, a few and many, and some ranges lie behind or overlap the last.
    for first in [0, 200, 400, 650, 900, 5_000, 4_900, 100, 100, 16_000] {
        let (walk, end) = (Walk { cursor: cursor_at(first), ..Walk::all(Some(500)) }, cursor_at(first + 200));
        let mut walked = keys.walk(&walk, end, ShardTime::at(0), None).unwrap();
        walked.sort_keys();
        assert_eq!(walked, rig.model.walk(&walk, end, ShardTime::at(0)), "from slot {first}");
    }
}

#[test]
fn a_leg_copies_only_what_was_written_since_the_last() {
    let mut rig = Rig::new(0);
    (0..100).for_each(|n| rig.run(&n.to_string(), [Op::Set("x".into())].into_iter()));
    rig.check_in_order(0);
    rig.run("new", [Op::Set("x".into())].into_iter());
    let memtable = &rig.reader.store.memtable;
    let mut copied = memtable.sorted.lock()[Space::Data.into()].copied.clone();
    let (rows, _) = memtable.copy(Space::Data.into(), &mut copied).unwrap();
    assert!(crate::store::rows::Row::all_in(&rows).map(|(row, _)| row.name).eq([b"new"]));
    rig.check_in_order(0);
}

#[test]
fn compactions_drop_the_pages_of_overwritten_hashes_and_no_others() {
    let mut rig = Rig::new(0);
    rig.fill_hash("kept", 100);
    rig.fill_hash("lost", 100);
    let pages: Vec<_> = rig.model.keys().filter(|key| key.space == Space::Page).cloned().collect();
    rig.run("lost", [Op::Set("x".into())].into_iter());
    rig.model.drop_orphans();
    (0..60).for_each(|n| rig.fill_hash(&format!("later{n}"), 100));
    rig.settle();
    eventually("the orphans' going", || {
        pages.iter().all(|key| rig.reader.get(key).unwrap().as_ref() == rig.model.get(key))
    });
    assert!(pages.iter().any(|key| !rig.model.contains_key(key)));
    assert!(rig.model.iter().all(|(key, record)| rig.reader.get(key).unwrap().as_ref() == Some(record)));
}

/// A store in which nearly all entries of the expiry index are stale. Its model has only the other one.
fn with_stale_deadlines() -> Rig {
    let mut rig = Rig::new(0);
    for number in 0..=500 {
        let deadline = Some(Deadline::In(1_000 + number));
        let hold = Op::from(ExpiryOp::Set { value: "held".into(), condition: None, deadline });
        // The keys are left with no deadline, with another one, or deleted.
        let name = ["seat", "berth", "table"][number as usize % 3];
        rig.run(name, [Op::Set("sold".into()), hold].into_iter());
    }
    rig.run("seat", [Op::Set("sold".into())].into_iter());
    rig.write(Key::data("berth"), None);
    rig.checkpoint(0);
    rig.settle();
    rig.model.drop_stale_deadlines();
    assert_eq!(rig.model.due(ShardTime::at(9_000)).len(), 1);
    rig
}

#[test]
fn an_idle_store_drops_stale_deadlines_and_no_others() {
    let rig = with_stale_deadlines();
    eventually("their going", || {
        rig.reader.due(ShardTime::at(9_000), usize::MAX, || ()).unwrap()
            == rig.model.due(ShardTime::at(9_000))
    });
}

#[test]
fn a_deadline_is_not_judged_by_a_write_that_a_crash_can_undo() {
    let mut rig = with_stale_deadlines();
    rig.run("table", [Op::Set("sold".into())].into_iter());
    let manifest = rig.reader.store.versions.manifest();
    let runs = 0..manifest.runs(Space::Deadline.into()).len();
    compaction::Compaction::new(&manifest, Space::Deadline.into(), runs).run(&rig.reader.store).unwrap();
    drop(manifest);
    let mut rig = rig.reopen(|_| ()).unwrap();
    rig.model.drop_stale_deadlines();
    assert_eq!(
        rig.reader.due(ShardTime::at(9_000), usize::MAX, || ()).unwrap(),
        rig.model.due(ShardTime::at(9_000))
    );
}

#[test]
fn only_the_row_cache_outlasts_a_dropped_deadline() {
    let mut rig = Rig::new(1 << 20);
    let hold = ExpiryOp::Set { value: "held".into(), condition: None, deadline: Some(Deadline::In(1_000)) };
    rig.run("seat", [Op::from(hold)].into_iter());
    let entry = rig.model.due(ShardTime::at(9_000))[0].entry();
    assert!(rig.reader.get_uncached(&entry).unwrap().is_some());
    rig.checkpoint(0);
    rig.settle();
    assert!(rig.reader.get_uncached(&entry).unwrap().is_some());
    assert!(rig.reader.get(&entry).unwrap().is_some());

    rig.run("seat", [Op::Set("sold".into())].into_iter());
    rig.checkpoint(0);
    rig.settle();
    eventually("its going", || {
        let manifest = rig.reader.store.versions.manifest();
        let runs = 0..manifest.runs(Space::Deadline.into()).len();
        if !runs.is_empty() {
            compaction::Compaction::new(&manifest, Space::Deadline.into(), runs)
                .run(&rig.reader.store)
                .unwrap();
        }
        rig.reader.due(ShardTime::at(9_000), usize::MAX, || ()).unwrap().is_empty()
    });
    assert!(rig.reader.get(&entry).unwrap().is_some());
    assert_eq!(rig.reader.get_uncached(&entry).unwrap(), None);
}

#[test]
fn a_flush_gives_its_room_back_at_the_next_checkpoint() {
    let mut rig = Rig::new(0);
    rig.fill_hash("hash", 1_000);
    rig.write(Key::all(), None);
    rig.checkpoint(0);
    rig.settle();
    assert_eq!(rig.reader.disk_bytes(), 0);
}

#[test]
fn reclaiming_gives_back_the_room_of_deleted_keys_and_hashes_without_further_writes() {
    let mut rig = Rig::new(0);
    rig.fill_hash("hash", 1_000);
    rig.fill(1);
    let before = rig.reader.disk_bytes();
    (1..KEYS).map(key).for_each(|key| rig.write(key, None));
    rig.run("hash", [Op::Set("x".into())].into_iter());
    rig.checkpoint(0);
    rig.settle();
    rig.reader.set_reclaiming(true);
    eventually("the room's coming back", || rig.reader.disk_bytes() < before / 50);
    rig.reopen(|_| ()).unwrap().check();
}

#[test]
fn unix_deadlines_are_found_by_their_own_clock() {
    let mut rig = Rig::new(0);
    // The last lies among the Unix times in the index.
    let far = Deadline::In(skein_data::UNIX_DEADLINES_END_MS + 1_015);
    let deadlines = (1_000..1_040).flat_map(|ms| [Deadline::In(ms), Deadline::Until(ms)]).chain([far]);
    for (number, deadline) in deadlines.enumerate() {
        let set = ExpiryOp::Set { value: "held".into(), condition: None, deadline: Some(deadline) };
        rig.run(&format!("seat{number}"), [set.into()].into_iter());
    }
    for (now_ms, unix_ms, count) in [(0, 1_019, 20), (1_009, 0, 10), (1_004, 1_029, 35), (2_000, 2_000, 80)] {
        let time = ShardTime { now_ms, offset_ms: now_ms as i64 - unix_ms };
        let mut found = rig.reader.due(time, 7, || ()).unwrap();
        for _ in 0..20 {
            found.extend(rig.reader.due_after(found.last().unwrap(), time, 7, || ()).unwrap());
        }
        assert_eq!((found.len(), &found), (count, &rig.model.due(time)));
        let walked = rig.reader.walk(&Walk::all(None), cursor_at(SLOTS), time).unwrap();
        assert_eq!(walked.due.len(), count);
    }
}
