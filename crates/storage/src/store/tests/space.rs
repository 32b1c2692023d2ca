//! The store takes little more room than what is alive in it.

use super::*;

const VALUE_BYTES: u64 = 1_000;
const LIVE_BYTES: u64 = 1_000 * VALUE_BYTES;

impl Rig {
    fn set(&mut self, numbers: impl Iterator<Item = u64>, timestamp: Option<u64>) {
        let write = |number| {
            (
                Key::data(format!("{number}")),
                timestamp.map(|timestamp| record(timestamp << 16 | number, VALUE_BYTES as usize)),
            )
        };
        self.writer.write(numbers.map(write).collect());
        self.checkpoint(0);
        self.settle();
    }

    fn is_wasteful_when_idle(&self) -> bool {
        let store = &self.reader.store;
        garbage::estimate(
            store,
            &store.versions.manifest(),
            Space::Data.into(),
            true,
            |_| false,
            &Default::default(),
        )
        .unwrap()
        .is_some()
    }
}

#[test]
fn overwrites_do_not_pile_up_on_a_store_that_is_never_idle() {
    let mut rig = Rig::new(0);
    rig.set(0..1_000, Some(0));
    (1..=15).for_each(|timestamp| {
        rig.set((0..200).map(|step| (timestamp * 200 + step) % 1_000), Some(timestamp))
    });
    rig.write(key(1), None);
    eventually("a compaction", || rig.reader.disk_bytes() < LIVE_BYTES * 3 / 2);
}

#[test]
fn all_databases_share_one_allowance_of_garbage() {
    let mut rig = Rig::new(0);
    // Each stays within what one alone may hold, and has too few runs for the policy.
    for timestamp in 0..3 {
        let write = |database: skein_data::Database| (database.key("k"), Some(record(timestamp, 5_000)));
        rig.writer.write(skein_data::Database::all().map(write).collect());
        rig.checkpoint(0);
        rig.settle();
    }
    rig.write(key(1), None);
    let store = &rig.reader.store;
    let bytes = || store.versions.manifest().tables().map(|table| table.bytes()).sum::<u64>();
    eventually("compactions", || bytes() < 16 * 5_000 * 3 / 2);
}

#[test]
fn an_idle_store_gives_back_the_room_of_what_was_deleted() {
    let mut rig = Rig::new(0);
    rig.set(0..1_000, Some(0));
    rig.set(0..150, None);
    eventually("a compaction", || rig.reader.disk_bytes() < LIVE_BYTES * 95 / 100);
    rig.set(150..1_000, None);
    eventually("another", || rig.reader.disk_bytes() == 0);
}

#[test]
fn data_that_only_grows_is_not_taken_for_garbage() {
    let mut rig = Rig::new(0);
    (0..4).for_each(|round| rig.set(round * 250..(round + 1) * 250, Some(0)));
    assert!(!rig.is_wasteful_when_idle());
}

#[test]
fn a_lull_is_no_reason_to_rewrite_the_store_for_a_few_overwrites() {
    let mut rig = Rig::new(0);
    rig.set(0..1_000, Some(0));
    rig.set(0..80, Some(1));
    assert!(!rig.is_wasteful_when_idle() && rig.reader.disk_bytes() > LIVE_BYTES * 108 / 100);
}

#[test]
fn an_idle_store_gives_back_the_room_of_values_that_have_shrunk() {
    let mut rig = Rig::new(0);
    rig.set(0..1_000, Some(0));
    rig.write_all((0..180).map(|number| (Key::data(format!("{number}")), Some(record(1, 1)))).collect());
    rig.checkpoint(0);
    eventually("a compaction", || rig.reader.disk_bytes() < LIVE_BYTES * 95 / 100);
}

#[test]
fn what_a_compaction_has_taken_over_is_garbage_only_once_that_compaction_is_gone() {
    let mut rig = Rig::new(0);
    rig.set(0..1_000, Some(0));
    let mut manifest = Manifest::clone(&rig.reader.store.versions.manifest());
    manifest.runs_mut(Space::Data.into())[0].first = encoding::SortPrefix::END;
    let estimate = |is_compacting| {
        garbage::estimate(
            &rig.reader.store,
            &manifest,
            Space::Data.into(),
            false,
            |_| is_compacting,
            &Default::default(),
        )
    };
    assert_eq!(
        [true, false].map(|is_compacting| estimate(is_compacting).unwrap()),
        [None, Some(garbage::Remedy::Compact(0..1))]
    );
}

#[test]
fn values_that_compress_take_less_room_and_still_count_as_large() {
    let mut rig = Rig::new(0);
    let value = Value::String("all work and no play ".repeat(5_000).into());
    rig.write(key(1), Some(Record { value, ..record(1, 0) }));
    rig.checkpoint(0);
    rig.settle();
    assert!(rig.reader.disk_bytes() < 2_000);
    assert_eq!(rig.reader.get_if_small(&key(1)).unwrap(), Err(Skipped::Large));
    rig.check();
}

#[test]
fn deletion_records_go_once_they_are_below_the_floor() {
    let mut rig = Rig::new(0);
    let key = |number: u64| Key::data(format!("{number}")).deletion();
    let period = |number| if number < 900 { 4 } else { 5 };
    rig.writer.write(
        (0..1_000)
            .map(|number| (key(number), Some(record(period(number), 100 + number as usize % 9))))
            .collect(),
    );
    rig.checkpoint(0);
    rig.settle();
    rig.writer.write(vec![(key(1_000), Some(record(5, 0)))]);
    // The rig's floor for deletions is a tenth of this.
    rig.checkpoint(50);
    eventually("a compaction", || (0..900).all(|number| rig.reader.get(&key(number)).unwrap().is_none()));
    assert!((900..=1_000).all(|number| rig.reader.get(&key(number)).unwrap().is_some()));
}

#[test]
fn the_sizes_of_slots_follow_what_is_alive_in_tables_and_in_memory() {
    let mut rig = Rig::new(1 << 20);
    let write = |tag: &str, numbers: std::ops::Range<u64>, is_set: bool| {
        let each = |number| {
            (Key::data(format!("{{{tag}}}{number}")), is_set.then(|| record(number, VALUE_BYTES as usize)))
        };
        numbers.map(each).collect()
    };
    for (tag, count) in [("large", 600), ("small", 200), ("deleted", 200)] {
        rig.writer.write(write(tag, 0..count, true));
    }
    rig.checkpoint(0);
    rig.settle();
    rig.writer.write(write("deleted", 0..200, false));
    rig.writer.write(write("small", 100..300, true));
    let sizes = rig.reader.bytes_by_slot().unwrap();
    for (tag, count) in [("large", 600), ("small", 300), ("deleted", 0)] {
        let bytes = sizes[usize::from(skein_data::slot_of(tag.as_bytes()))];
        assert!(bytes.abs_diff(count * VALUE_BYTES) <= count * VALUE_BYTES / 10, "{tag} has {bytes}");
    }
}

#[test]
fn slots_that_have_moved_away_are_freed_without_rewriting_the_others() {
    let mut rig = Rig::new(0);
    let keys = || (0..1_000).map(|number| (Key::data(format!("{number}")), number));
    rig.write_all(keys().map(|(key, number)| (key, Some(record(number, VALUE_BYTES as usize)))).collect());
    rig.checkpoint(0);
    rig.settle();
    let last_table = |rig: &Rig| rig.reader.store.versions.manifest().tables().last().unwrap().file.number;
    let before = last_table(&rig);
    let moved = keys().filter(|(key, _)| skein_data::slot_of(&key.name) < skein_data::SLOTS / 3);
    rig.write_all(moved.map(|(key, _)| (key, None)).collect());
    rig.checkpoint(0);
    rig.write(key(1), None);
    eventually("a purge", || rig.reader.disk_bytes() < LIVE_BYTES * 3 / 4);
    assert_eq!(last_table(&rig), before);
    keys().for_each(|(key, _)| assert_eq!(rig.reader.get(&key).unwrap().as_ref(), rig.model.get(&key)));
}

#[test]
fn measuring_the_memtable_holds_up_no_read() {
    let mut rig = Rig::new(0);
    rig.write(key(1), Some(record(1, 10)));
    let (found, reads) = mpsc::channel();
    let mut answers = Vec::new();
    rig.reader.store.memtable.visit(|_| {
        let (reader, found) = (rig.reader.clone(), found.clone());
        thread::spawn(move || found.send(reader.get(&key(1)).unwrap().is_some()));
        answers.push(reads.recv_timeout(PATIENCE));
    });
    assert_eq!(answers, [Ok(true)]);
}
