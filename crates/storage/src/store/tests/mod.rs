use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use proptest::prelude::*;
use skein_data::{MapStore, Space, Value, Version};
use skein_format::Position;
use tempfile::TempDir;

use skein_data::{Key, Record};

use super::*;

mod filters;
mod formats;
mod growth;
mod in_order;
mod memory;
mod parity;
mod ranges;
mod repair;
mod reuse;
mod space;
mod stuck_replicas;

const KEYS: u16 = 300;
const PATIENCE: Duration = Duration::from_secs(120);

type Model = BTreeMap<Key, Record>;

/// A store beside a model of what it should hold.
struct Rig {
    writer: Writer,
    reader: Reader,
    reports: mpsc::Receiver<Result<u64, Error>>,
    model: Model,
    /// Each checkpoint that was asked for, by its index, with the model as it was then.
    history: Vec<(Checkpoint, Model)>,
    durable: u64,
    memory_bytes: u64,
    folder: TempDir,
}

/// Keys share slots, and the two spaces share names.
fn key(number: u16) -> Key {
    let name = format!("{{{}}}{}", number / 2 % 30, number / 2);
    if number.is_multiple_of(2) { Key::token(name) } else { Key::data(name) }
}

/// Its value does not compress.
fn record(timestamp: u64, size: usize) -> Record {
    let mut bytes = vec![0; size];
    fastrand::Rng::with_seed(timestamp ^ (size as u64) << 32).fill(&mut bytes);
    let value = Value::String(bytes.into());
    Record { value, version: Version { adds: timestamp, ..Version::default() }, deadline_ms: Some(timestamp) }
}

impl Rig {
    fn new(memory_bytes: u64) -> Self {
        let folder = TempDir::new().unwrap();
        create(folder.path(), Label::default()).unwrap();
        Self::open(folder, memory_bytes, vec![Default::default()]).unwrap()
    }

    fn open(
        folder: TempDir,
        memory_bytes: u64,
        mut history: Vec<(Checkpoint, Model)>,
    ) -> Result<Self, Error> {
        let (report, reports) = mpsc::channel();
        let listener = Box::new(move |outcome| drop(report.send(outcome)));
        let (reader, writer, checkpoint) =
            open(folder.path(), OwnLabel::default(), &Stored::default(), memory_bytes, listener)?;
        let durable = checkpoint.position.index;
        history.truncate(durable as usize + 1);
        let (asked, model) = history[durable as usize].clone();
        assert_eq!(checkpoint, asked);
        Ok(Self { writer, reader, reports, model, history, durable, memory_bytes, folder })
    }

    /// Closes the store whatever it is doing, lets `harm` at its folder, and opens it again.
    fn reopen(self, harm: impl FnOnce(&Path)) -> Result<Self, Error> {
        drop((self.writer, self.reader));
        let reported = self.reports.try_iter().map(Result::unwrap).max().unwrap_or(self.durable);
        harm(self.folder.path());
        let rig = Self::open(self.folder, self.memory_bytes, self.history)?;
        assert_eq!(rig.durable, reported);
        Ok(rig)
    }

    fn write(&mut self, key: Key, record: Option<Record>) {
        self.write_all(vec![(key, record)]);
    }

    fn write_all(&mut self, writes: Vec<Write>) {
        self.writer.write(writes.clone());
        self.model.write(writes);
    }

    fn fill(&mut self, timestamp: u64) {
        (0..KEYS).for_each(|number| self.write(key(number), Some(record(timestamp, 40))));
        self.checkpoint(0);
        self.settle();
    }

    fn floor_ms(&self) -> u64 {
        self.history.last().unwrap().0.token_floor_ms
    }

    fn checkpoint(&mut self, token_floor_ms: u64) {
        let index = self.history.len() as u64;
        let position = Position { index, ..Position::default() };
        let checkpoint = Checkpoint {
            position,
            txn_table: index.to_string().into(),
            token_floor_ms,
            deletion_floor: token_floor_ms / 10,
            ..Checkpoint::default()
        };
        self.history.push((checkpoint.clone(), self.model.clone()));
        self.writer.checkpoint(checkpoint);
    }

    fn settle(&mut self) {
        while self.durable + 1 < self.history.len() as u64 {
            self.durable += 1;
            assert_eq!(self.reports.recv_timeout(PATIENCE).unwrap().unwrap(), self.durable);
        }
    }

    fn export(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.reader.export(&mut bytes, Default::default(), u64::MAX).unwrap();
        bytes
    }

    /// Returns the size of the snapshot.
    fn install_from(&mut self, other: &Self) -> usize {
        let (local_tables, mut bytes) = (self.reader.local_tables(), Vec::new());
        other.reader.export(&mut bytes, local_tables.checksums(), u64::MAX).unwrap();
        let staged = self.reader.stage(&bytes[..], local_tables).unwrap();
        let checkpoint = staged.checkpoint().clone();
        self.writer.install(staged).unwrap();
        self.reports.try_iter().for_each(|report| assert!(report.is_ok()));
        self.durable = checkpoint.position.index;
        self.history = other.history[..=self.durable as usize].to_vec();
        assert_eq!(self.history.last().unwrap().0, checkpoint);
        self.model = self.history.last().unwrap().1.clone();
        bytes.len()
    }

    fn try_check(&self) -> Result<(), Error> {
        for key in (0..KEYS).map(key) {
            let alive =
                |record: &Record| key.space == Space::Data || record.deadline_ms >= Some(self.floor_ms());
            self.reader.prefetch([&key].into_iter(), [&key].into_iter());
            drop(self.reader.get_if_cached(&key));
            self.reader.read_ahead(&key);
            assert_eq!(
                self.reader.get(&key)?.filter(alive),
                self.model.get(&key).cloned().filter(alive),
                "{key:?}"
            );
        }
        Ok(())
    }

    fn check(&self) {
        self.try_check().unwrap();
    }
}

fn paths(folder: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

fn folder_bytes(folder: &Path) -> u64 {
    paths(folder).iter().map(|path| path.metadata().map_or(0, |metadata| metadata.len())).sum()
}

fn eventually(what: &str, holds: impl Fn() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "{what} never happened");
        thread::sleep(Duration::from_millis(5));
    }
}

#[derive(Clone, Debug)]
enum Step {
    Write(Vec<(u16, Option<usize>)>),
    Checkpoint {
        floor_rise_ms: u64,
    },
    /// Writes keys and their entries in the expiry index, or deletes both.
    Schedule(Vec<(u64, bool)>),
    Flush,
    Reclaim(bool),
    Settle,
    Reopen,
    InstallFromOther,
    SwapWithOther,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        12 => prop::collection::vec((0..KEYS, prop::option::of(0..400_usize)), 0..100).prop_map(Step::Write),
        12 => (0..3_u64).prop_map(|floor_rise_ms| Step::Checkpoint { floor_rise_ms }),
        5 => prop::collection::vec((0..900_u64, any::<bool>()), 0..200).prop_map(Step::Schedule),
        1 => Just(Step::Flush),
        4 => any::<bool>().prop_map(Step::Reclaim),
        4 => Just(Step::Settle),
        3 => Just(Step::Reopen),
        1 => Just(Step::InstallFromOther),
        1 => Just(Step::SwapWithOther),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn the_store_is_a_map_that_restarts_at_its_last_checkpoint(
        memory_bytes in prop::sample::select(vec![0, 256 << 10, 64 << 20, 512 << 20]),
        steps in prop::collection::vec(step(), 0..150),
    ) {
        let (mut rig, mut other) = (Rig::new(memory_bytes), Rig::new(memory_bytes));
        for (timestamp, step) in (1..).zip(steps) {
            match step {
                Step::Write(writes) => for (number, size) in writes {
                    rig.write(key(number), size.map(|size| record(timestamp, size)));
                },
                Step::Checkpoint { floor_rise_ms } => rig.checkpoint(rig.floor_ms() + floor_rise_ms),
                Step::Schedule(entries) => for (deadline_ms, is_entered) in entries {
                    let name = format!("k{deadline_ms}");
                    rig.write_all(vec![
                        (Key::data(name.clone()), is_entered.then(|| record(deadline_ms, 0))),
                        (Due { deadline_ms, key: Key::data(name) }.entry(), is_entered.then(|| record(0, 0))),
                    ]);
                },
                Step::Flush => rig.write(Key::all(), None),
                Step::Reclaim(reclaiming) => rig.reader.set_reclaiming(reclaiming),
                Step::Settle => rig.settle(),
                Step::Reopen => rig = rig.reopen(|_| ()).unwrap(),
                Step::InstallFromOther => _ = rig.install_from(&other),
                Step::SwapWithOther => std::mem::swap(&mut rig, &mut other),
            }
            rig.check();
            rig.check_in_order(timestamp);
        }
    }
}

#[test]
fn a_compaction_that_stops_midway_revives_no_deleted_key() {
    let mut rig = Rig::new(0);
    rig.fill(1);
    for round in 0..40 {
        for number in 0..KEYS {
            rig.write(
                key(number),
                (number / 2 + round / 8).is_multiple_of(2).then(|| record(round.into(), 300)),
            );
        }
        rig.checkpoint(0);
        rig.settle();
        thread::sleep(Duration::from_micros(u64::from(round) * 100));
        rig = rig.reopen(|_| ()).unwrap();
        rig.check();
    }
}

#[test]
fn keys_that_a_run_has_given_up_stay_out_of_later_compactions() {
    let mut rig = Rig::new(0);
    rig.fill(1);
    // This is what a compaction leaves when it stops after dropping every key before `prefix`.
    let prefix = encoding::SortPrefix::of(Space::Data.into(), &key(7).name);
    let cut = |manifest: &mut Manifest| {
        manifest.runs_mut(Space::Data.into())[0].cut(prefix);
        true
    };
    rig.reader.store.versions.commit_edit(cut).unwrap();
    rig.model.retain(|key, _| {
        key.space != Space::Data || encoding::SortPrefix::of(key.space.into(), &key.name) >= prefix
    });
    rig.check();

    rig.write(Key::data("large"), Some(record(2, 500_000)));
    rig.checkpoint(0);
    rig.settle();
    eventually("a compaction", || rig.reader.store.versions.manifest().runs(Space::Data.into()).len() == 1);
    rig.check();
}

#[test]
fn a_reader_never_sees_less_than_has_been_written() {
    let mut rig = Rig::new(1 << 20);
    rig.fill(0);
    let (written, reader) = (AtomicU64::new(0), rig.reader.clone());
    let read = || {
        for key in (0..KEYS).cycle().map(key) {
            let Some(least) = Some(written.load(SeqCst)).filter(|&timestamp| timestamp < 200) else { return };
            assert!(reader.get(&key).unwrap().unwrap().version.adds >= least);
        }
    };
    thread::scope(|scope| {
        scope.spawn(read);
        scope.spawn(read);
        for timestamp in 1..=200 {
            rig.fill(timestamp);
            written.store(timestamp, SeqCst);
        }
    });
}

#[test]
fn dead_tokens_give_their_room_back() {
    let mut rig = Rig::new(1 << 20);
    // A client with a wrong clock must not pin the tokens that happen to lie beside its own.
    rig.write(key(0), Some(record(u64::MAX, 1)));
    for now_ms in 0..120_u64 {
        let token = |number| (Key::token(format!("{now_ms}/{number}")), Some(record(now_ms, 100)));
        rig.writer.write((0..50).map(token).collect());
        rig.checkpoint(now_ms.saturating_sub(10));
    }
    rig.settle();
    eventually("the removal of dead tokens", || folder_bytes(rig.folder.path()) < 40 * 50 * 130);
    rig.check();
    assert!(rig.reader.get(&Key::token("109/0")).unwrap().is_some());
}

/// Flips a bit of a table and of its parity, so that only a peer can repair it. A second call undoes that.
fn flip_beyond_parity(file: &mut [u8], offset: usize) {
    parity_counterpart(file, offset).into_iter().chain([offset]).for_each(|at| file[at] ^= 1);
}

#[test]
fn a_flipped_bit_is_never_served_nor_sent() {
    for trial in 0..120 {
        let mut rig = Rig::new(0);
        rig.fill(1);
        let flip = |folder: &Path| {
            let paths = paths(folder);
            let path = &paths[trial % paths.len()];
            let mut bytes = fs::read(path).unwrap();
            let at = bytes.len() - 1 - trial * trial * 7 % bytes.len();
            bytes[at] ^= 1 << (trial % 8);
            fs::write(path, bytes).unwrap();
        };
        let outcome = rig.reopen(flip).and_then(|rig| {
            rig.try_check()?;
            rig.reader.export(std::io::sink(), Default::default(), u64::MAX)
        });
        assert!(
            matches!(outcome, Err(Error::Corrupt { .. } | Error::Damaged { .. })),
            "trial {trial}: {outcome:?}"
        );
    }
}

#[test]
fn a_missing_table_is_noticed() {
    let mut rig = Rig::new(0);
    rig.fill(1);
    let opened = rig.reopen(|folder| fs::remove_file(&paths(folder)[0]).unwrap());
    assert!(matches!(opened, Err(Error::Corrupt { .. })));
}

#[test]
fn a_compaction_reports_the_damage_that_it_finds() {
    let mut rig = Rig::new(0);
    rig.fill(1);
    let path = &paths(rig.folder.path())[0];
    fs::write(path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
    for _ in 0..10 {
        (0..KEYS).for_each(|number| rig.write(key(number), Some(record(2, 40))));
        rig.checkpoint(0);
    }
    rig.settle();
    eventually("the discovery", || !rig.reader.damage().is_empty());
    assert!(matches!(&rig.reader.damage()[..], [Error::Damaged { path: found, .. }] if found == path));
}

#[test]
fn a_broken_transfer_blames_no_disk_and_leaves_nothing_behind() {
    let (mut sender, receiver) = (Rig::new(0), Rig::new(0));
    sender.fill(1);
    let bytes = sender.export();
    for at in (0..20).chain((20..bytes.len()).step_by(397)) {
        let mut garbled = bytes.clone();
        garbled[at] ^= 4;
        for stream in [&bytes[..at], &garbled] {
            assert!(
                matches!(receiver.reader.stage(stream, Default::default()), Err(Error::Transfer(_))),
                "at {at}"
            );
        }
        assert!(matches!(
            sender.reader.export(&mut garbled[..at], Default::default(), u64::MAX),
            Err(Error::Transfer(_))
        ));
    }
    eventually("the removal of received files", || paths(receiver.folder.path()).len() == 1);
    receiver.check();
}

#[test]
fn a_second_snapshot_brings_only_the_tables_that_are_new() {
    let (mut sender, mut receiver) = (Rig::new(0), Rig::new(0));
    sender.write(Key::data("large"), Some(record(1, 1 << 20)));
    sender.fill(1);
    assert!(receiver.install_from(&sender) > 1 << 20);
    sender.fill(2);
    assert!(receiver.install_from(&sender) < 1 << 19);
    receiver.check();
    receiver.reopen(|_| {}).unwrap().check();
}

#[test]
fn a_snapshot_outlasts_the_compaction_of_its_tables() {
    let (mut sender, mut receiver) = (Rig::new(0), Rig::new(0));
    (0..3).for_each(|_| sender.fill(1));
    let (reader, expected) = (sender.reader.clone(), sender.model.clone());
    let (mut source, sink) = std::io::pipe().unwrap();
    // More than a pipe holds, so that the export waits.
    sender.write(Key::data("large"), Some(record(1, 1 << 20)));
    sender.fill(1);
    let export = thread::spawn(move || reader.export(sink, Default::default(), u64::MAX).unwrap());
    let mut first = [0];
    std::io::Read::read_exact(&mut source, &mut first).unwrap();
    sender.write(Key::data("larger"), Some(record(2, 16 << 20)));
    sender.fill(2);
    eventually("a compaction", || {
        sender.reader.store.versions.manifest().runs(Space::Data.into()).len() == 1
    });

    let staged = receiver.reader.stage(std::io::Read::chain(&first[..], source), Default::default()).unwrap();
    assert_eq!(*staged.checkpoint(), export.join().unwrap());
    receiver.writer.install(staged).unwrap();
    receiver.model = expected;
    receiver.check();
}

#[cfg(target_os = "linux")]
#[test]
fn a_checkpoint_waits_out_a_full_disk() {
    let mut rig = Rig::new(0);
    let draft = rig.folder.path().join("manifest.new");
    std::os::unix::fs::symlink("/dev/full", &draft).unwrap();
    rig.write(key(1), Some(record(1, 10)));
    rig.checkpoint(0);
    assert!(rig.reports.recv_timeout(Duration::from_millis(700)).is_err());
    rig.check();
    fs::remove_file(draft).unwrap();
    rig.settle();
    rig.reopen(|_| ()).unwrap().check();
}
