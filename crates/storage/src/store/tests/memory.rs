//! Memory goes to the tables that lookups ask, whenever they were opened.

use super::*;
use crate::store::table::Residence;

const KEYS_IN_FAMILY: usize = 3_000;
/// Enough for the hash indexes of one family, and not of two.
const MEMORY_BYTES: u64 = 32 << 10;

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

    /// Reads all of a family. Returns whether the tables that have it then have their indexes in memory.
    fn has_indexes_after_reading(&self, family: &str) -> bool {
        let (manifest, mut has_all) = (self.reader.store.versions.manifest(), true);
        for key in (0..KEYS_IN_FAMILY).map(|number| member(family, number)) {
            assert_eq!(self.reader.get_uncached(&key).unwrap().as_ref(), Some(&self.model[&key]));
            let hash = encoding::key_hash(&key.name, manifest.seed);
            manifest.tables_for(&key, hash, |table| has_all &= table.residence() == Residence::Index);
        }
        assert!(self.reader.census().memory_bytes <= self.memory_bytes);
        has_all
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
fn tables_that_are_gone_take_no_memory() {
    let mut rig = Rig::with_families(MEMORY_BYTES, &["seat"]);
    assert!(rig.reader.census().memory_bytes > 0);
    rig.write(Key::all(), None);
    rig.checkpoint(0);
    rig.settle();
    eventually("the release", || rig.reader.census().memory_bytes == 0);
}
