//! Decodes the logs of a fixture, to show that it holds what it is meant to.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use anyhow::{Result, anyhow, ensure};
use serde_reflection::{ContainerFormat, Samples, Tracer, TracerConfig};
use skein_cluster::LocalCluster;
use skein_data::{self as data, Level, Op, Part};
use skein_format::{Entry, Proposed, TxnId};
use skein_storage::DataDir;
use skein_upgrade::Expected;

use crate::transfers::kind_of;

/// A script is replaced by its steps, and of a walk only the taking of its snapshot is logged. A `PUBLISH` carries its own count.
const NOT_LOGGED: [&str; 5] =
    ["Question::Receivers", "Op::Eval", "Op::Missed", "KeySource::Store", "KeySource::Snapshot"];

/// No fixture has these, for the workload does not lead to them.
const NOT_REACHED: [&str; 7] = [
    "Op::Listing",
    "Listing::Watch",
    "Op::Control",
    "ControlOp::Begin",
    "Expected::Success",
    "Op::ReadTime",
    "Op::RequireBefore",
];

/// What the first release's fixture has. Later ones no longer log some of it.
const IN_FIRST_FIXTURE: &str = include_str!("../fixtures/format-10/killed.txt");

/// The longest log of each shard.
pub struct Logs(Vec<Log>);

struct Log {
    /// The entries that are in no replica's checkpoint, and so are replayed by all.
    unapplied: Vec<Entry>,
    /// The index of the latest checkpoint.
    checkpoint: u64,
}

impl Log {
    fn parts(&self) -> impl Iterator<Item = Part> {
        self.unapplied.iter().filter_map(|entry| match entry {
            Entry::Propose(_, Proposed { part, .. }) | Entry::Amend(_, part) => Some(part.unpack()),
            _ => None,
        })
    }

    /// The transactions that have not ended, each with whether it is dated, and how many were open in the checkpoint.
    fn open(&self) -> (BTreeMap<TxnId, (Part, bool)>, usize) {
        let (mut open, mut inherited) = (BTreeMap::new(), 0);
        for entry in &self.unapplied {
            match entry {
                Entry::Propose(id, proposed) => _ = open.insert(*id, (proposed.part.unpack(), false)),
                Entry::Date(id, _) => _ = open.entry(*id).and_modify(|(_, is_dated)| *is_dated = true),
                Entry::Deliver { id, .. } => inherited += usize::from(open.remove(id).is_none()),
                Entry::Abandon(id) => _ = open.remove(id),
                _ => {}
            }
        }
        (open, inherited)
    }

    fn has_proposed(&self, id: TxnId) -> bool {
        self.unapplied.iter().any(|entry| matches!(entry, Entry::Propose(other, _) if *other == id))
    }
}

impl Logs {
    pub fn read(cluster: &LocalCluster) -> Result<Self> {
        let (config, mut logs) = (cluster.config(), Vec::new());
        for (shard, replicas) in (0..).zip(&config.shards) {
            let (mut checkpoint, mut all) = (0, Vec::new());
            for node in &replicas.nodes {
                // Opening a folder changes it.
                let (copy, mut packed) = (tempfile::tempdir()?, tar::Builder::new(Vec::new()));
                packed.append_dir_all(".", cluster.data_dir(&node.id))?;
                tar::Archive::new(&packed.into_inner()?[..]).unpack(&copy)?;
                let dir = DataDir::open(copy.path(), &config.cluster.to_string(), shard, &node.id)?;
                let loaded = dir.load(8 << 20, |_| {})?;
                ensure!(loaded.checkpoint.position.index > 0, "{} has no tables", node.id);
                checkpoint = checkpoint.max(loaded.checkpoint.position.index);
                all.push(loaded.stored);
            }
            let longest = all.iter().max_by_key(|log| log.base.index + log.blocks.len() as u64);
            let longest = longest.expect("a shard has replicas");
            let blocks = &longest.blocks[(checkpoint - longest.base.index) as usize..];
            logs.push(Log { unapplied: blocks.iter().flat_map(Entry::all_in).collect(), checkpoint });
        }
        Ok(Self(logs))
    }

    /// Lists the variants that will be replayed. Fails if one of an operation or of an entry is missing.
    pub fn describe_operations(&self, level: Level) -> Result<String> {
        let (mut tracer, mut samples) = (Tracer::new(TracerConfig::default()), Samples::new());
        let (mut text, mut found) = (String::new(), BTreeSet::new());
        for (shard, log) in self.0.iter().enumerate() {
            for entry in &log.unapplied {
                // The tracer cannot tell this type from a page's `Entry`.
                let name =
                    String::from_iter(format!("{entry:?}").chars().take_while(char::is_ascii_alphabetic));
                found.insert(format!("Entry::{name}"));
                if let Entry::Deliver { decision, .. } = entry {
                    tracer.trace_value(&mut samples, decision).map_err(|error| anyhow!("{error}"))?;
                }
            }
            for part in log.parts() {
                tracer.trace_value(&mut samples, &part).map_err(|error| anyhow!("{error}"))?;
            }
            let is_first_run = |part: &Part| {
                part.token
                    .as_ref()
                    .is_some_and(|it| String::from_utf8_lossy(&it.key.name).contains("old:revision"))
            };
            ensure!(!log.parts().any(|part| is_first_run(&part)), "shard {shard} has too early a checkpoint");
            let (batches, inherited) = (log.parts().filter(Part::is_batch).count(), log.open().1);
            ensure!(
                batches > 0 && (inherited > 0 || shard == 2),
                "shard {shard} lacks batches or open parts"
            );
            let (at, entries) = (log.checkpoint, log.unapplied.len());
            writeln!(
                text,
                "Shard {shard}: a checkpoint at block {at} with {inherited} open transactions, then {entries} entries with {batches} batches."
            )?;
        }
        found.extend(variants(tracer));
        let mut all = all_variants().map_err(|error| anyhow!("{error}"))?;
        all.retain(|it| !IN_FIRST_FIXTURE.lines().any(|line| line == it));
        all.retain(|it| !NOT_REACHED.contains(&it.as_str()));
        // It leads to a checkpoint, so it is in the fixture `flushed`.
        all.remove("Op::FlushDatabase");
        all.retain(|it| !level.is_first() || it != "Contents::StreamWithGroups");
        let missing = Vec::from_iter(all.difference(&found).filter(|it| !NOT_LOGGED.contains(&it.as_str())));
        ensure!(missing.is_empty(), "no log has {missing:?}");
        Ok(format!("{text}\nVariants in those entries:\n{}\n", Vec::from_iter(found).join("\n")))
    }

    /// Counts the transfers that are open, by kind and phase. Fails if a phase is missing.
    pub fn describe_open(&self, expected: &Expected) -> Result<String> {
        let mut counts = BTreeMap::<_, usize>::new();
        for (log, other) in [(&self.0[0], &self.0[1]), (&self.0[1], &self.0[0])] {
            for (id, (part, is_dated)) in log.open().0 {
                let has = |key: &String| part.steps.iter().any(|step| *step.key.name == *key.as_bytes());
                let Some(transfer) = expected.transfers.iter().find(|it| it.keys.iter().any(has)) else {
                    continue;
                };
                let phase = match transfer.commits {
                    Some(_) => "answered",
                    None if is_dated => "dated",
                    None if other.has_proposed(id) => "proposed by both shards",
                    None => "proposed by one shard",
                };
                *counts.entry((kind_of(&transfer.keys[0]), phase)).or_default() += 1;
            }
        }
        let mut text = "\nParts whose end is in no log of their shard:\n".to_owned();
        counts.iter().try_for_each(|((kind, phase), count)| writeln!(text, "{kind}, {phase}: {count}"))?;
        for wanted in [
            ("plain", "answered"),
            ("plain", "proposed by one shard"),
            ("true-before-write", "answered"),
            ("true-before-write", "proposed by both shards"),
            ("true-after-write", "answered"),
            ("dated-one-pttl", "dated"),
            ("dated-two-ttls", "dated"),
            ("dated-one-pttl", "proposed by both shards"),
        ] {
            ensure!(counts.contains_key(&wanted), "the kill missed {wanted:?}, so try again.{text}");
        }
        Ok(text)
    }

    /// Fails unless every shard has yet to apply a flush.
    pub fn describe_flush(&self) -> Result<String> {
        let ends_with_flush = |log: &Log| log.parts().last().is_some_and(|part| part.flushes());
        ensure!(self.0.iter().all(ends_with_flush), "a checkpoint has the flush, so try again");
        Ok("The last proposal of each shard is an acknowledged flush, which is in no checkpoint.\n"
            .to_owned())
    }
}

/// Every variant of the enums that make up an operation, and the entries that a log has without faults.
fn all_variants() -> serde_reflection::Result<BTreeSet<String>> {
    let mut tracer = Tracer::new(TracerConfig::default());
    macro_rules! trace {
        ($($name:ident)*) => { $(tracer.trace_simple_type::<data::$name>()?;)* };
    }
    trace!(Condition Deadline End Boundary Span OnOverflow KeySource Contents);
    trace!(HashOp SetOp SortedSetOp ListOp SeededOp StringOp ExpiryOp TokenUse);
    trace!(Inspect);
    tracer.trace_simple_type::<data::script::Expected>()?;
    tracer.trace_simple_type::<Op>()?;
    let mut all = variants(tracer);
    all.extend(["Propose", "Deliver", "Forget", "Amend", "Date"].map(|name| format!("Entry::{name}")));
    // These are of `Op::Eval`.
    all.retain(|name| !name.starts_with("Rights::"));
    Ok(all)
}

fn variants(tracer: Tracer) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    for (name, format) in tracer.registry_unchecked() {
        if let ContainerFormat::Enum(variants) = format {
            names.extend(variants.values().map(|variant| format!("{name}::{}", variant.name)));
        }
    }
    names
}
