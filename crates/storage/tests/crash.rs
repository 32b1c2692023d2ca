//! A process that logs, applies, checkpoints and installs snapshots as a node does is killed again and again.
//! Each time the log must hold all that was acknowledged, and the store must be exactly at a checkpoint.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;
use std::{env, thread};

use skein_data::{Key, Record, Value, Version};
use skein_format::{Ballot, Block, Checkpoint, HardState, Position, Save};
use skein_storage::{DataDir, Error, Loaded, Reader, Writer};

/// Tells this test, when it is started again as a child, to be the victim.
const VICTIM: &str = "SKEIN_CRASH_VICTIM";
const COUNTERS: u64 = 40;

fn position(index: u64) -> Position {
    Position { index, ..Position::default() }
}

fn block(index: u64) -> Block {
    Block { ballot: Ballot::default(), payload: vec![index as u8; (index * 7919 % 60_000) as usize].into() }
}

fn counter(number: u64) -> Key {
    Key::data(format!("counter:{}", number % COUNTERS))
}

fn count(reader: &Reader, key: &Key) -> Result<u64, Error> {
    Ok(reader.get(key)?.map_or(0, |record| record.version.adds))
}

/// Adds one to a counter, so that a block that is applied twice, or never, shows for good.
fn apply(index: u64, reader: &Reader, writer: &mut Writer) -> Result<(), Error> {
    let version = Version { adds: count(reader, &counter(index))? + 1, ..Version::default() };
    let record = Record { value: Value::String(block(index).payload[..].into()), version, deadline_ms: None };
    writer.write(vec![(counter(index), Some(record))]);
    Ok(())
}

fn be_the_victim(path: &Path) -> Result<(), Error> {
    let (report, reports) = mpsc::channel();
    let dir = DataDir::open(path, "c", 0, "n")?;
    let Loaded { mut log, stored, reader, mut writer, checkpoint } =
        dir.load(1 << 20, move |outcome| drop(report.send(outcome)))?;
    let (logged, mut base) = (stored.base.index + stored.blocks.len() as u64, stored.base.index);
    let mut asked = checkpoint.position.index;
    let mut durable = asked;
    for index in asked + 1.. {
        if index > logged {
            let hard = HardState { clock: index, ..HardState::default() };
            log.save(&Save::new(hard, position(base), position(index - 1), vec![block(index)], false))?;
            println!("saved {index}");
        }
        apply(index, &reader, &mut writer)?;
        if index.is_multiple_of(5) {
            writer.checkpoint(Checkpoint { position: position(index), ..Checkpoint::default() });
            asked = index;
        }
        if index.is_multiple_of(35) {
            while durable < asked {
                durable = reports.recv().expect("the store is open")?;
            }
            let mut snapshot = Vec::new();
            reader.export(&mut snapshot, Default::default(), u64::MAX)?;
            writer.install(reader.stage(&snapshot[..], Default::default())?)?;
        }
        durable = reports.try_iter().last().transpose()?.unwrap_or(durable);
        base = durable;
    }
    Ok(())
}

#[test]
fn a_kill_loses_nothing_and_repeats_nothing() {
    if let Some(path) = env::var_os(VICTIM) {
        return be_the_victim(path.as_ref()).unwrap();
    }
    let folder = tempfile::TempDir::new().unwrap();
    let mut acknowledged = 0;
    for round in 0..60 {
        let mut child = Command::new(env::current_exe().unwrap());
        child.args(["--nocapture", "--quiet"]).env(VICTIM, folder.path()).stdout(Stdio::piped());
        let mut child = child.spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let mut saves = lines.filter_map(|line| line.ok()?.strip_prefix("saved ")?.parse::<u64>().ok());
        // Every fourth kill comes while the victim is still starting.
        for _ in 0..round % 4 * 9 {
            acknowledged = saves.next().expect("the victim lives until it is killed");
        }
        thread::sleep(Duration::from_micros(round * 613 % 5000));
        child.kill().unwrap();
        child.wait().unwrap();
        acknowledged = saves.last().unwrap_or(acknowledged);

        let dir = DataDir::open(folder.path(), "c", 0, "n").unwrap();
        let Loaded { stored, reader, checkpoint, .. } = dir.load(1 << 20, drop).unwrap();
        assert!(stored.hard.clock >= acknowledged);
        assert_eq!(stored.blocks, (stored.base.index + 1..=stored.hard.clock).map(block).collect::<Vec<_>>());
        for number in 0..COUNTERS {
            let adds = (1..=checkpoint.position.index).filter(|index| index % COUNTERS == number).count();
            assert_eq!(count(&reader, &counter(number)).unwrap(), adds as u64);
        }
    }
}
