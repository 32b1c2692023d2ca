//! Flushes that share a filter are not rewritten, and a lookup does not ask them one by one.

use super::*;
use crate::store::filter_files::FilterFiles;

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

fn filter_files(folder: &Path) -> Vec<PathBuf> {
    let is_one = |path: &PathBuf| path.file_name().unwrap().to_string_lossy().starts_with("filter-");
    paths(folder).into_iter().filter(is_one).collect()
}

fn file_manager_of(folder: &Path) -> Arc<FileManager> {
    FileManager::new(manifest::open_folder(folder).unwrap(), OwnLabel::default(), MEMORY_BYTES, MEMORY_BYTES)
        .unwrap()
}

/// Opens the stopped store in `folder`, and returns how many runs need not be read. Each of them must let all its keys pass.
fn complete_runs(folder: &Path) -> usize {
    let file_manager = file_manager_of(folder);
    let (manifest, _) = Manifest::load(&file_manager, &Stored::default()).unwrap();
    let (section, mut complete) = (Space::Data.into(), 0);
    for (at, run) in manifest.runs(section).iter().enumerate() {
        complete += usize::from(run.member().unwrap().is_complete());
        for table in &run.tables {
            for (key, _) in table.blocks().flat_map(|block| table.rows(section, block).unwrap()) {
                let hash = encoding::key_hash(&key.name, manifest.seed);
                assert!(manifest.places(section, &key.name, hash).any(|(found, _)| found == at));
            }
        }
    }
    complete
}

/// A store whose filters are large enough to be saved, once they have been. Its keys begin with this number.
fn with_saved_filters(first: usize) -> Rig {
    let mut rig = Rig::new(MEMORY_BYTES);
    for flush in 0..FLUSHES {
        let numbers = (0..4 * KEYS_IN_FLUSH).map(|number| first + number * FLUSHES + flush);
        rig.write_all(numbers.map(|number| (numbered(number), Some(record(0, 20)))).collect());
        rig.checkpoint(0);
        rig.settle();
    }
    // The store keeps running. A start that finds a copy from the middle of a flush needs one more filter, and so compacts.
    eventually("their saving", || {
        let (manifest, section) = (rig.reader.store.versions.manifest(), Space::Data.into());
        let mut copies = FilterFiles::read(&rig.reader.store.file_manager, manifest.seed);
        let claimed = manifest.runs(section).iter().filter_map(|run| copies.claim(section, run));
        claimed.filter(filter::Member::is_complete).count() == FLUSHES
    });
    rig.reopen(|folder| assert_eq!(complete_runs(folder), FLUSHES)).unwrap()
}

#[test]
fn a_saved_filter_counts_only_if_it_is_intact_and_of_this_store() {
    let (rig, other) = (with_saved_filters(0), with_saved_filters(1 << 20));
    let harm = |folder: &Path| {
        let [first, second] = &filter_files(folder)[..] else { panic!("{:?}", paths(folder)) };
        let intact = fs::read(first).unwrap();
        for offset in [0, intact.len() / 2, intact.len() - 20] {
            let mut flipped = intact.clone();
            flipped[offset] ^= 1;
            fs::write(first, flipped).unwrap();
            assert_eq!(complete_runs(folder), FLUSHES / 2);
        }
        fs::write(first, &intact[..99]).unwrap();
        fs::copy(&filter_files(other.folder.path())[1], second).unwrap();
        assert_eq!(complete_runs(folder), 0);
    };
    let rig = rig.reopen(harm).unwrap();
    eventually("the loading", || rig.asks_few_tables());
}

/// As after a repair, which may put other keys in a run.
#[test]
fn a_saved_filter_does_not_count_for_a_run_with_another_table() {
    let harm = |folder: &Path| {
        let file_manager = file_manager_of(folder);
        let (mut manifest, _) = Manifest::load(&file_manager, &Stored::default()).unwrap();
        let (section, mut output) =
            (Space::Data.into(), run::RunWriter::new(&file_manager, manifest.seed, 0));
        output.add(encoding::SortPrefix::of(section, b"other"), b"other", encoding::TOMBSTONE).unwrap();
        output.finish_table().unwrap();
        output.run.tables[0].file.set_listed(true);
        manifest.runs_mut(section)[1].tables = output.run.tables;
        manifest.save(&file_manager.own_folder, file_manager.label.get()).unwrap();
        drop((manifest, file_manager));
        assert_eq!(complete_runs(folder), FLUSHES - 1);
    };
    let rig = with_saved_filters(0).reopen(harm).unwrap();
    assert_eq!(rig.reader.store.versions.manifest().groups(Space::Data.into()).len(), policy::FILTERS);
}

#[test]
fn saved_filters_go_with_their_runs_and_when_the_disk_is_full() {
    let mut rig = with_saved_filters(0);
    rig.reader.set_reclaiming(true);
    eventually("their removal", || filter_files(rig.folder.path()).is_empty());
    rig.reader.set_reclaiming(false);
    eventually("their return", || filter_files(rig.folder.path()).len() == policy::FILTERS);
    rig.install_from(&Rig::new(MEMORY_BYTES));
    eventually("their removal", || filter_files(rig.folder.path()).is_empty());
}

#[test]
fn a_preload_spares_the_reads_and_hides_no_record() {
    let mut rig = with_full_filters();
    let (large, absent) = (Key::data("large"), Key::data("absent"));
    rig.write(large.clone(), Some(record(0, 100_000)));
    rig.checkpoint(0);
    rig.settle();
    // The keys must fit in the cache however they fall on its stripes.
    let mut rig = Rig { memory_bytes: 16 * MEMORY_BYTES, ..rig }.reopen(|_| ()).unwrap();
    rig.reader.preload(rig.model.keys().cloned().chain([absent.clone()]).collect());
    let is_in_memory = |key| rig.reader.store.memtable.get(key, |_| ()).is_ok();
    assert!(rig.model.keys().chain([&absent]).all(|key| is_in_memory(key) == (*key != large)));
    rig.write(absent, Some(record(1, 20)));
    rig.checkpoint(0);
    rig.settle();
    assert!(rig.model.iter().all(|(key, record)| rig.reader.get(key).unwrap().as_ref() == Some(record)));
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
