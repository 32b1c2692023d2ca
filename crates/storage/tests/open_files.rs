//! A store keeps within its process's limit on open files. That limit is the whole process's, so this file has only one test.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use skein_data::{Database, Key, Record, Value, Version};
use skein_format::Checkpoint;
use skein_storage::{DataDir, Loaded, Reader};

const LIMIT: u64 = 128;
const DATABASES: usize = Database::COUNT;

fn row(database: Database, round: usize) -> (Key, Option<Record>) {
    let value = Value::String(format!("{database:?} {round}").into_bytes().into());
    (database.key(format!("{round}")), Some(Record { value, version: Version::default(), deadline_ms: None }))
}

fn check(reader: &Reader, rounds: usize) {
    for (key, record) in (0..rounds).flat_map(|round| Database::all().map(move |it| row(it, round))) {
        reader
            .get_if_cached(&key)
            .expect("it can be read")
            .iter()
            .for_each(|found| assert_eq!(*found, record));
        assert_eq!(reader.get(&key).expect("it can be read"), record);
    }
    assert!(reader.damage().is_empty());
}

#[test]
fn a_store_with_more_tables_than_open_files_works_and_merges_the_tiny_ones() {
    setrlimit(Resource::Nofile, Rlimit { current: Some(LIMIT), ..getrlimit(Resource::Nofile) }).unwrap();
    let folder = tempfile::TempDir::new().unwrap();
    let dir = DataDir::open(folder.path(), "c", 0, "n").unwrap();
    let tables = || std::fs::read_dir(folder.path().join("store")).unwrap().count();
    // The second start finds 15 runs in each database, less what was merged. Without merging the third would find 63.
    for (from, to) in [(0, 15), (15, 63), (63, 63)] {
        let (report, reports) = mpsc::channel();
        let Loaded { reader, mut writer, .. } =
            dir.load(64 << 20, move |outcome| drop(report.send(outcome))).unwrap();
        check(&reader, from);
        for round in from..to {
            writer.write(Database::all().map(|database| row(database, round)).collect());
            writer.checkpoint(Checkpoint::default());
            reports.recv().unwrap().unwrap();
        }
        check(&reader, to);
        let mut snapshot = Vec::new();
        reader.export(&mut snapshot, Default::default(), u64::MAX).unwrap();
        writer.install(reader.stage(&snapshot[..], Default::default()).unwrap()).unwrap();
        check(&reader, to);
        let began = Instant::now();
        while from == to && tables() > 24 * DATABASES {
            assert!(began.elapsed() < Duration::from_secs(120), "{} tables stay", tables());
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}
