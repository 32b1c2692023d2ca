//! A replica on a faulty disk, which does what a node does, beside a peer on an intact one.
//!
//! After every start its log must be as its last save left it, or the save that was under way, and its store must be
//! exactly at a checkpoint no older than the last one reported. Every read must be right or fail. It may give up its
//! copy only if the disk has lied or rotted; a crash or a full disk is never a reason.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use fastrand::Rng;
use skein_env::sim::{Disk, FaultRates, Tally};
use skein_format::{Ballot, Block, HardState, Save, Stored};

use super::workload::{History, checkpoint, position, writes_in};
use crate::{DataDir, Error, Loaded, Log, Reader, Writer};

const BLOCKS: u64 = 60;
/// After this many starts the faults stop, and the replica must come to the end of the history.
const FAULTY_STARTS: u32 = 30;
/// Some tables then have only their filters in memory, and some nothing.
const SCARCE_BYTES: u64 = 500;
const PATIENCE: Duration = Duration::from_secs(120);

/// One life of a process.
struct Process {
    log: Log,
    reader: Reader,
    writer: Writer,
    reports: mpsc::Receiver<Result<u64, Error>>,
    applied: u64,
    asked: u64,
    durable: u64,
}

struct Replica {
    disk: Arc<Disk>,
    history: History,
    peer: Process,
    rng: Rng,
    memory_bytes: u64,
    /// The chance that a step is the rotting of some file.
    rot: f64,
    /// Whether the disk may be worse than one that crashes and fills up.
    is_deceitful: bool,
    /// The log after each save that has returned, and after the one that is under way.
    acknowledged: Vec<Stored>,
    unacknowledged: Option<Stored>,
    checkpointed: u64,
    must_rebuild: bool,
}

fn open(disk: &Disk) -> Result<DataDir, Error> {
    DataDir::open(&disk.root().join("data"), "cluster", 0, "node")
}

impl Process {
    fn start(dir: &DataDir, memory_bytes: u64) -> Result<(Self, Stored), Error> {
        let (report, reports) = mpsc::channel();
        let Loaded { log, stored, reader, writer, checkpoint: found } =
            dir.load(memory_bytes, move |outcome| drop(report.send(outcome)))?;
        let index = found.position.index;
        assert_eq!(found, checkpoint(index));
        Ok((Self { log, reader, writer, reports, applied: index, asked: index, durable: index }, stored))
    }

    fn apply(&mut self, block: &Block) {
        self.writer.write(writes_in(block));
        self.applied += 1;
    }

    fn checkpoint(&mut self) {
        if self.asked < self.applied {
            self.asked = self.applied;
            self.writer.checkpoint(checkpoint(self.applied));
        }
    }

    /// Takes in the store's reports, and waits for the last one if it `must`.
    fn hear(&mut self, must: bool) -> Result<(), Error> {
        while must && self.durable < self.asked {
            self.durable = self.durable.max(self.reports.recv_timeout(PATIENCE).expect("a checkpoint ends")?);
        }
        self.reports
            .try_iter()
            .try_for_each(|report| report.map(|index| self.durable = self.durable.max(index)))
    }
}

pub fn run(seed: u64) -> Tally {
    let mut rng = Rng::with_seed(seed);
    let is_deceitful = rng.u8(..3) > 0;
    let mut chance = |most: f64, applies: bool| if applies && rng.bool() { most * rng.f64() } else { 0.0 };
    let chances = FaultRates {
        crash: chance(0.01, true) + chance(0.03, !is_deceitful),
        full: chance(0.01, true),
        misdirected_in_tables: chance(0.01, is_deceitful) * chance(2.0, true),
        misdirected_elsewhere: chance(0.03, is_deceitful) * chance(1.0, true),
        read_error: chance(0.001, is_deceitful),
        uncached: 0.0,
    };
    let rot = chance(0.1, is_deceitful) + chance(0.1, is_deceitful);
    let [disk, intact_disk] = ["/faulty", "/intact"].map(|root| Disk::new(root, seed));
    disk.set_fault_rates(chances);
    disk.mount();
    intact_disk.mount();
    let mut replica = Replica {
        disk,
        history: History::new(BLOCKS, &mut rng),
        peer: Process::start(&open(&intact_disk).unwrap(), 1 << 20).unwrap().0,
        memory_bytes: rng.choice([0, SCARCE_BYTES, 1 << 20]).unwrap(),
        rng,
        rot,
        is_deceitful,
        acknowledged: vec![Stored::default()],
        unacknowledged: None,
        checkpointed: 0,
        must_rebuild: false,
    };
    for start in 0.. {
        if start == FAULTY_STARTS {
            replica.disk.set_fault_rates(FaultRates::default());
            replica.rot = 0.0;
        }
        let outcome = replica.live();
        replica.disk.restart();
        let error = match outcome {
            Ok(true) => break,
            Ok(false) => continue,
            Err(error) => error,
        };
        assert!(start < FAULTY_STARTS + 4, "it does not recover, although the faults have stopped: {error}");
        match error {
            Error::Corrupt { .. } => replica.must_rebuild = true,
            // A sector of the log that stays unreadable stops every start, until an operator has the node rebuilt.
            Error::Io { .. } if start > FAULTY_STARTS => replica.must_rebuild = true,
            Error::Io { .. } | Error::DiskFull { .. } => {}
            _ => panic!("{error}"),
        }
        assert!(is_deceitful || !replica.must_rebuild, "an honest disk is taken for a damaged one: {error}");
    }
    replica.disk.take_tally()
}

impl Replica {
    fn count(&self, what: &'static str, times: u64) {
        self.disk.count(what, times);
    }

    fn stored(&self) -> &Stored {
        self.acknowledged.last().unwrap()
    }

    /// Runs a process until it fails or has saved all of the history. Returns whether it had that from the start.
    fn live(&mut self) -> Result<bool, Error> {
        let dir = open(&self.disk)?;
        if self.must_rebuild {
            dir.mark_damaged()?;
            self.count("quarantine", 1);
            (self.acknowledged, self.unacknowledged) = (vec![Stored::default()], None);
            (self.checkpointed, self.must_rebuild) = (0, false);
        }
        let (mut process, stored) = Process::start(&dir, self.memory_bytes)?;
        self.check_start(&process, stored);
        let is_last = process.durable == self.history.end();
        let outcome = self.work(&mut process, &dir);
        drop(process.writer);
        self.checkpointed = process.reports.try_iter().flatten().fold(process.durable, u64::max);
        outcome.map(|()| is_last)
    }

    fn check_start(&mut self, process: &Process, stored: Stored) {
        assert!(process.durable >= self.checkpointed, "a checkpoint is lost");
        if Some(&stored) != self.unacknowledged.take().as_ref() && stored != *self.stored() {
            // No log can tell that from an earlier crash. It is why a replica asks its peers before it takes part.
            let (found, saved) = (stored.hard.clock, self.stored().hard.clock);
            assert!(
                self.disk.has_lost_log_writes(),
                "the log ends with save {found}, not {saved}, after {:?}",
                self.disk.take_tally()
            );
            assert!(self.acknowledged.contains(&stored), "the log is as it never was");
            self.count("last saves dropped by the disk, unnoticed", 1);
        }
        self.acknowledged.push(stored);
    }

    fn work(&mut self, process: &mut Process, dir: &DataDir) -> Result<(), Error> {
        self.check(process)?;
        if process.applied == 0 && self.peer.durable > 0 {
            self.install(process)?;
        }
        self.square_log(process)?;
        while process.applied < self.history.end() {
            match self.rng.u8(..100) {
                _ if self.rng.f64() < self.rot => self.rot_a_file(),
                0..45 => self.advance(process)?,
                45..65 => process.checkpoint(),
                65..80 => self.check(process)?,
                80..83 => process.reader.set_reclaiming(self.rng.bool()),
                83..87 => _ = process.reader.scrub(u64::MAX),
                87..89 => dir
                    .quarantine()
                    .release(&self.history.blocks.iter().map(|block| block.ballot).collect())?,
                89 if self.peer.durable > process.applied => self.install(process)?,
                _ => self.advance_peer(process.applied + 4),
            }
            process.hear(self.rng.bool())?;
        }
        self.heal(process)
    }

    /// Saves the next block after some that are never committed, and applies it.
    fn advance(&mut self, process: &mut Process) -> Result<(), Error> {
        let (index, next) = (process.applied, self.history.blocks[process.applied as usize].clone());
        let offset = (index - self.stored().base.index) as usize;
        // After a start the log has the blocks that the store lacks.
        if self.stored().blocks.get(offset) != Some(&next) {
            if self.rng.u8(..8) == 0 {
                let payload = (0..self.rng.usize(..100_000)).map(|_| self.rng.u8(..)).collect();
                let ballot = Ballot { round: 1, ..Ballot::default() };
                self.save(process, index, vec![Block { ballot, payload }], false)?;
            }
            self.save(process, index, vec![next], false)?;
        }
        let offset = (index - self.stored().base.index) as usize;
        process.apply(&self.stored().blocks[offset]);
        Ok(())
    }

    fn save(
        &mut self,
        process: &mut Process,
        after: u64,
        blocks: Vec<Block>,
        reset: bool,
    ) -> Result<(), Error> {
        let Stored { hard, base: old_base, blocks: old } = self.stored().clone();
        let (hard, base) = (HardState { clock: hard.clock + 1, ..hard }, position(process.durable));
        let kept = old
            .into_iter()
            .zip(old_base.index + 1..)
            .filter(|(_, index)| (base.index + 1..=after).contains(index));
        self.unacknowledged =
            Some(Stored { hard, base, blocks: kept.map(|(block, _)| block).chain(blocks.clone()).collect() });
        let save = Save::new(hard, base, position(after), blocks, reset);
        loop {
            match process.log.save(&save) {
                Err(Error::DiskFull { .. }) => {}
                saved => return saved.map(|()| self.acknowledged.extend(self.unacknowledged.take())),
            }
        }
    }

    /// Starts the log anew if the store is past its end.
    fn square_log(&mut self, process: &mut Process) -> Result<(), Error> {
        if self.stored().base.index + (self.stored().blocks.len() as u64) < process.applied {
            self.save(process, process.applied, Vec::new(), true)?;
        }
        Ok(())
    }

    fn install(&mut self, process: &mut Process) -> Result<(), Error> {
        let (local_tables, mut bytes) = (process.reader.local_tables(), Vec::new());
        let index =
            self.peer.reader.export(&mut bytes, local_tables.checksums(), u64::MAX).unwrap().position.index;
        let staged = process.reader.stage(&bytes[..], local_tables)?;
        process.writer.install(staged)?;
        (process.applied, process.asked, process.durable) = (index, index, index);
        self.count("snapshot installed", 1);
        self.square_log(process)
    }

    /// The peer has checkpoints and compactions of its own, and is now ahead and now behind.
    fn advance_peer(&mut self, up_to: u64) {
        while self.peer.applied < up_to.min(self.history.end()) {
            self.peer.apply(&self.history.blocks[self.peer.applied as usize]);
            if self.rng.u8(..5) == 0 {
                self.peer.checkpoint();
                self.peer.reader.set_reclaiming(self.rng.u8(..10) == 0);
                self.peer.hear(true).unwrap();
            }
        }
    }

    fn rot_a_file(&mut self) {
        let part = if self.rng.u8(..12) == 0 { "data/log" } else { "data/store" };
        let paths = self.disk.files_in(&self.disk.root().join(part));
        self.rng.choice(&paths).and_then(|path| self.disk.rot(path, crate::store::parity_counterpart));
        // Damage that the parity mends comes on top.
        if self.rng.u8(..5) == 0 {
            let tables =
                Vec::from_iter(paths.iter().filter(|path| path.extension().is_some_and(|it| it == "table")));
            self.rng.choice(tables).and_then(|path| self.disk.rot(path, |_, _| None));
        }
    }

    /// Reads everything, with as much repair as the lookups need.
    fn check(&mut self, process: &mut Process) -> Result<(), Error> {
        let start = Instant::now();
        let mut has_failed = false;
        while let Err(error) = self.history.check_keys(&process.reader, process.applied) {
            assert!(self.is_deceitful && start.elapsed() < PATIENCE, "{error}");
            let Error::Damaged { path, what } = error else { return Err(error) };
            if self.repair(process)? {
                self.count("beyond repair", 1);
                return Err(Error::Corrupt { path, what });
            }
            has_failed = true;
        }
        self.count("read from a patch", u64::from(has_failed && !process.reader.damage().is_empty()));
        match self.history.check_ranges(&process.reader, process.applied) {
            Err(Error::Damaged { .. }) if self.is_deceitful => Ok(()),
            checked => checked,
        }
    }

    /// Returns whether no peer can repair the damage.
    fn repair(&mut self, process: &mut Process) -> Result<bool, Error> {
        let repairs = process.reader.repair(1, |_, request| Some(self.peer.reader.answer_repair(request)))?;
        self.count("table repaired", repairs.finished.len() as u64);
        if self.peer.applied < process.applied || self.rng.u8(..4) == 0 {
            self.advance_peer(self.peer.applied + 1);
        }
        // The peer may owe the checkpoint that follows a `FLUSHALL`.
        if self.rng.u8(..16) == 0 {
            self.peer.checkpoint();
            self.peer.hear(true).unwrap();
        }
        process.hear(false).map(|()| repairs.is_hopeless)
    }

    /// With a peer that is at the same place, no damage to a table may be left.
    fn heal(&mut self, process: &mut Process) -> Result<(), Error> {
        process.checkpoint();
        process.hear(true)?;
        self.advance_peer(process.applied);
        while process.reader.scrub(u64::MAX).is_some() {}
        let start = Instant::now();
        while let Some(error) = process.reader.damage().pop() {
            assert!(!self.repair(process)? && start.elapsed() < PATIENCE, "{error}");
        }
        self.check(process)
    }
}
