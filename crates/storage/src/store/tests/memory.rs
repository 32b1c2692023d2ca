//! Memory goes to the tables that lookups ask, whenever they were opened.

use super::*;
use crate::store::table::{Residence, Table};

const KEYS_IN_FAMILY: usize = 3_000;
/// Enough for all filters and the hash indexes of one family, and not of two.
const MEMORY_BYTES: u64 = 48 << 10;
/// Enough for the filters of two families, and hardly more.
const SCARCE_BYTES: u64 = 12 << 10;

fn member(family: &str, number: usize) -> Key {
    Key::data(format!("{family}:{{1}}:{number}"))
}

impl Rig {
    fn with_families(memory_bytes: u64, families: &[&str]) -> Self {
        let mut rig = Self::new(memory_bytes);
        let keys =
            families.iter().flat_map(|family| (0..KEYS_IN_FAMILY).map(|number| member(family, number)));
        rig.write_all(keys.map(|key| (key, Some(record(0, 8)))).collect());
        rig.checkpoint(0);
        rig.settle();
        rig
    }

    /// Reads all of a family. Returns whether most of it is in tables whose indexes are in memory. One that has mostly another family may lose.
    fn has_indexes_after_reading(&self, family: &str) -> bool {
        let (manifest, mut indexed) = (self.reader.store.versions.manifest(), 0);
        for key in (0..KEYS_IN_FAMILY).map(|number| member(family, number)) {
            assert_eq!(self.reader.get_uncached(&key).unwrap().as_ref(), Some(&self.model[&key]));
            let hash = encoding::key_hash(&key.name, manifest.seed);
            let places = manifest.places(key.section(), &key.name, hash);
            indexed += places.filter(|(_, place)| place.table().residence() == Residence::Index).count();
        }
        assert!(self.reader.census().memory_bytes <= self.memory_bytes);
        indexed > KEYS_IN_FAMILY * 3 / 4
    }
}

#[test]
fn memory_follows_the_lookups_from_one_family_to_another() {
    let rig = Rig::with_families(MEMORY_BYTES, &["seat", "record", "wallet"]);
    for family in ["seat", "record", "wallet", "seat"] {
        eventually("the grant", || rig.has_indexes_after_reading(family));
    }
}

#[test]
fn the_tables_of_a_snapshot_get_the_memory_of_those_that_they_replace() {
    let [mut rig, sender] =
        [["seat", "record"]; 2].map(|families| Rig::with_families(MEMORY_BYTES, &families));
    eventually("the grant", || rig.has_indexes_after_reading("seat"));
    // As a backup would.
    let _pinned = rig.reader.pin();
    rig.install_from(&sender);
    eventually("the grant after the snapshot", || rig.has_indexes_after_reading("seat"));
}

#[test]
fn a_filter_spares_nearly_all_reads_for_absent_keys_from_the_start() {
    let rig = Rig::with_families(SCARCE_BYTES, &["seat", "record"]).reopen(|_| ()).unwrap();
    // Nothing is loaded from here on.
    rig.reader.store.versions.stop();
    let before = rig.reader.census().read_calls;
    for number in KEYS_IN_FAMILY..2 * KEYS_IN_FAMILY {
        assert_eq!(rig.reader.get_uncached(&member("seat", number)).unwrap(), None);
    }
    let reads = rig.reader.census().read_calls - before;
    assert!(reads < KEYS_IN_FAMILY as u64 / 10, "{reads}");
    assert!(!rig.has_indexes_after_reading("seat"));
}

#[test]
fn a_damaged_filter_hides_no_key_and_is_mended_without_a_peer() {
    let rig = Rig::with_families(SCARCE_BYTES, &["seat", "record"]);
    let tables = Vec::from_iter(rig.reader.store.versions.manifest().tables().map(|it| it.file.path.clone()));
    let erase_last_words = |_: &Path| {
        for path in &tables {
            let mut bytes = fs::read(path).unwrap();
            let word = last_filter_word(&bytes).unwrap();
            bytes[word].fill(0);
            fs::write(path, bytes).unwrap();
        }
    };
    let rig = rig.reopen(erase_last_words).unwrap();
    let check = || {
        rig.model.iter().for_each(|(key, record)| {
            assert_eq!(rig.reader.get_uncached(key).unwrap().as_ref(), Some(record))
        })
    };
    eventually("the discovery", || {
        rig.reader.damage().iter().any(|it| it.to_string().contains("its filter"))
    });
    check();
    while rig.reader.scrub(u64::MAX).is_some() {}
    assert!(rig.reader.repair(0, |_, _| None).unwrap().finished.len() > tables.len() / 2);
    assert!(rig.reader.damage().is_empty());
    check();
}

#[test]
fn a_table_that_has_lost_both_footers_and_has_no_list_in_memory_is_fetched_whole() {
    let [rig, peer] = [(); 2].map(|()| Rig::with_families(0, &["seat"]));
    let table = rig.reader.store.versions.manifest().tables().next().unwrap().clone();
    let mut bytes = fs::read(&table.file.path).unwrap();
    bytes[table.bytes() as usize..].fill(0xee);
    fs::write(&table.file.path, bytes).unwrap();
    assert!(matches!(
        rig.reader.get(&Key::data(table.metadata.first.name.clone())),
        Err(Error::Damaged { .. })
    ));
    let repairs = rig.reader.repair(1, |_, request| Some(peer.reader.answer_repair(request))).unwrap();
    assert_eq!(repairs.finished, [&*table.file.path]);
    rig.has_indexes_after_reading("seat");
}

#[test]
fn shared_filters_and_lists_of_blocks_count_too() {
    let rig = Rig::with_families(64 << 20, &["seat"]);
    let manifest = rig.reader.store.versions.manifest();
    let [indexes, whole] = [|it: &Table| it.index_bytes(), |it: &Table| it.bytes_at(Residence::Index)]
        .map(|bytes| manifest.tables().map(|table| bytes(table)).sum::<u64>());
    assert!(whole > indexes && manifest.shared_filter_bytes() > 0);
    eventually("the count", || rig.reader.census().memory_bytes == whole + manifest.shared_filter_bytes());
}

#[test]
fn tables_that_are_gone_take_no_memory() {
    let mut rig = Rig::with_families(MEMORY_BYTES, &["seat"]);
    assert!(rig.reader.census().memory_bytes > 0);
    rig.write(Key::all(), None);
    rig.checkpoint(0);
    rig.settle();
    eventually("the release", || rig.reader.census().memory_bytes == 0);
}
