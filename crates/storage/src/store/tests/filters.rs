//! Flushes that share a filter are not rewritten, and a lookup does not ask them one by one.

use super::*;

const MEMORY_BYTES: u64 = 1 << 20;
const KEYS_IN_FLUSH: usize = 64;
const FLUSHES: usize = policy::FILTERS * filter::MEMBERS as usize;

fn numbered(number: usize) -> Key {
    Key::data(format!("{number}"))
}

impl Rig {
    fn flush_new_keys(&mut self) {
        let first = self.model.len();
        self.write_all(
            (first..first + KEYS_IN_FLUSH).map(|number| (numbered(number), Some(record(0, 20)))).collect(),
        );
        self.checkpoint(0);
        self.settle();
    }

    fn runs(&self) -> usize {
        self.reader.store.versions.manifest().runs(Space::Data.into()).len()
    }

    /// Reads every key. Returns whether that took little more than one table for each.
    fn asks_few_tables(&self) -> bool {
        let manifest = self.reader.store.versions.manifest();
        let ask = |(key, record): (&Key, &Record)| {
            assert_eq!(manifest.record(key, self.folder.path()).unwrap().as_ref(), Some(record));
            manifest.places(key.section(), &key.name, encoding::key_hash(&key.name, manifest.seed)).count()
        };
        self.model.iter().map(ask).sum::<usize>() < self.model.len() * 11 / 10
    }
}

fn with_full_filters() -> Rig {
    let mut rig = Rig::new(MEMORY_BYTES);
    (0..FLUSHES).for_each(|_| rig.flush_new_keys());
    rig
}

#[test]
fn only_the_flushes_of_the_oldest_filters_are_compacted() {
    let mut rig = with_full_filters();
    assert!(rig.runs() == FLUSHES && rig.asks_few_tables());
    rig.flush_new_keys();
    eventually("a compaction", || rig.runs() == FLUSHES + 2 - 2 * filter::MEMBERS as usize);
    rig.asks_few_tables();
}

#[test]
fn filters_come_back_after_a_restart_and_with_a_snapshot() {
    let (rig, mut receiver) = (with_full_filters().reopen(|_| ()).unwrap(), Rig::new(MEMORY_BYTES));
    eventually("the loading", || rig.asks_few_tables());
    receiver.install_from(&rig);
    assert!(receiver.runs() == FLUSHES && receiver.asks_few_tables());
}

#[test]
fn a_key_of_a_run_that_could_not_be_read_into_its_filter_is_not_taken_for_absent() {
    let damage = |folder: &Path| {
        let path = &paths(folder)[0];
        let mut bytes = fs::read(path).unwrap();
        bytes[3] ^= 1;
        fs::write(path, bytes).unwrap();
    };
    let rig = with_full_filters().reopen(damage).unwrap();
    rig.reader.store.versions.manifest().load_filters(|| true);
    let found = Vec::from_iter(rig.model.keys().map(|key| rig.reader.get(key)));
    assert!(found.iter().all(|found| matches!(found, Ok(Some(_)) | Err(Error::Damaged { .. }))));
    assert!(found.iter().any(Result::is_err));
}
