//! Writes a log, damages its files, and reads it. The reader must report the damage, or else find exactly what
//! some save left; and that save must be the last one, unless the last one's own pages were hit.
//!
//! Random bytes would never get past the first checksum, which is why the input is a script. It runs many
//! times faster with `TMPDIR` on a file system in memory.

#![no_main]

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use skein_protocol::{Ballot, Block, Checkpoint, HardState, Position, Save, Stored};
use skein_storage::{DataDir, Error, Loaded, Log};

const PAGE_BYTES: usize = 4096;

type Files = BTreeMap<PathBuf, Vec<u8>>;

#[derive(Arbitrary, Debug)]
struct Script {
    saves: [Option<Change>; 12],
    harms: [Option<(u8, Harm)>; 4],
}

#[derive(Arbitrary, Debug)]
struct Change {
    cut: u8,
    trim: u8,
    reset: Option<u8>,
    sizes: [Option<u16>; 3],
}

#[derive(Arbitrary, Debug)]
enum Harm {
    Overwrite { page: u8, offset: u16, bytes: Vec<u8> },
    ZeroSectors { first: u16, count: u8 },
    CopyPage { from_file: u8, from: u8, to: u8 },
    Truncate { bytes: u32 },
    Remove,
}

libfuzzer_sys::fuzz_target!(|script: Script| {
    let folder = tempfile::tempdir().unwrap();
    let (dir, logs) = (DataDir::open(folder.path(), "c", 0, "n").unwrap(), folder.path().join("log"));
    let (mut log, mut history, mut before) = (start(&dir), vec![Stored::default()], Files::new());
    let changes: Vec<_> = script.saves.iter().flatten().collect();
    for (at, change) in changes.iter().enumerate() {
        if at + 1 == changes.len() {
            before = read(&logs);
        }
        history.push(change.save(&mut log, history.last().unwrap()));
    }
    drop(log);

    let sound = read(&logs);
    let mut damaged = sound.clone();
    script.harms.iter().flatten().for_each(|(file, harm)| harm.strike(*file, &mut damaged));
    for path in sound.keys().filter(|&path| damaged.get(path) != sound.get(path)) {
        damaged.get(path).map_or_else(|| fs::remove_file(path), |bytes| fs::write(path, bytes)).unwrap();
    }

    match dir.load(0, drop) {
        Ok(Loaded { stored, .. }) if last_save_survives(&before, &sound, &damaged) => {
            assert_eq!(Some(&stored), history.last());
        }
        Ok(Loaded { stored, .. }) => assert!(history.contains(&stored)),
        Err(Error::Corrupt { .. }) => assert!(damaged != sound, "a sound log was turned down"),
        Err(error) => panic!("{error}"),
    }
});

/// Opens the log beside a store that is so far ahead that any base will do.
fn start(dir: &DataDir) -> Log {
    let (report, reports) = std::sync::mpsc::channel();
    let Loaded { log, mut writer, .. } = dir.load(0, move |saved| drop(report.send(saved))).unwrap();
    writer.checkpoint(Checkpoint { position: position(u64::MAX), ..Checkpoint::default() });
    reports.recv().unwrap().unwrap();
    log
}

fn position(index: u64) -> Position {
    Position { index, ..Position::default() }
}

/// Leaves out a file that is renamed or removed meanwhile.
fn read(folder: &Path) -> Files {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))).collect()
}

/// Whether every page that the last save changed is unharmed.
fn last_save_survives(before: &Files, sound: &Files, damaged: &Files) -> bool {
    sound.iter().all(|(path, bytes)| {
        (0..bytes.len().div_ceil(PAGE_BYTES)).all(|number| {
            let [before, sound, damaged] =
                [before, sound, damaged].map(|files| files.get(path)?.chunks(PAGE_BYTES).nth(number));
            sound == before || sound == damaged
        })
    })
}

impl Change {
    /// Makes the change, and returns what the log should then hold.
    fn save(&self, log: &mut Log, old: &Stored) -> Stored {
        let hard = HardState { clock: old.hard.clock + 1, ..old.hard };
        let block = |&size: &u16| Block {
            ballot: Ballot::default(),
            payload: vec![hard.clock as u8; size.into()].into(),
        };
        let new: Vec<_> = self.sizes.iter().flatten().map(block).collect();
        let kept = old.blocks.len().saturating_sub(usize::from(self.cut % 4));
        let (first, kept, trim) = match self.reset {
            Some(base) => (base.into(), 0, 0),
            None => (old.base.index, kept, usize::from(self.trim % 8).min(kept + new.len())),
        };
        let blocks = old.blocks[..kept].iter().chain(&new).skip(trim).cloned().collect();
        let (base, after) = (position(first + trim as u64), position(first + kept as u64));
        log.save(&Save::new(hard, base, after, new, self.reset.is_some())).unwrap();
        Stored { hard, base, blocks }
    }
}

impl Harm {
    fn strike(&self, file: u8, files: &mut Files) {
        let pick = |file: u8| files.keys().nth(usize::from(file) % files.len().max(1)).cloned();
        let Some(path) = pick(file) else { return };
        let (offset, patch) = match self {
            Self::Overwrite { page, offset, bytes } => {
                (usize::from(*page) * PAGE_BYTES + usize::from(*offset) % PAGE_BYTES, bytes.clone())
            }
            Self::ZeroSectors { first, count } => {
                (usize::from(*first) * 512, vec![0; usize::from(*count) * 512])
            }
            Self::CopyPage { from_file, from, to } => {
                let page = files[&pick(*from_file).unwrap()].chunks(PAGE_BYTES).nth(usize::from(*from));
                (usize::from(*to) * PAGE_BYTES, page.unwrap_or_default().to_vec())
            }
            Self::Truncate { bytes } => {
                return files.get_mut(&path).unwrap().truncate(*bytes as usize % (1 << 20));
            }
            Self::Remove => return drop(files.remove(&path)),
        };
        let bytes = files.get_mut(&path).unwrap();
        let start = offset % bytes.len().max(1);
        bytes[start..].iter_mut().zip(patch).for_each(|(byte, new)| *byte = new);
    }
}
