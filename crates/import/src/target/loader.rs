//! Decides what becomes of each key, and writes those that the cluster lacks.

use std::cell::{Cell, RefCell};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use skein_client::{Command, Reply, Transaction};

use super::batches::batches;
use super::cluster::{Cluster, is_over_a_limit};
use super::compare::{Checkpoint, Comparer, Found, shows_other_value};
use super::gate::Gates;
use super::marker::marker_of;
use super::pace::Pace;
use super::writes;
use crate::options::{Existing, Options};
use crate::progress::{Progress, Stage};
use crate::report::Summary;
use crate::staging::{End, Entry, Spool};

/// Enough to keep a leader busy while its last batch is being saved.
const BATCHES_PER_SHARD: usize = 4;
const MAX_BATCHES: usize = 64;
/// How many keys of a batch are compared at once.
const MAX_COMPARISONS: usize = 64;
/// Reading costs the cluster less than writing. And an import that is run again must catch up with the one before it.
const READS_PER_WRITE: f64 = 10.0;
/// How often a write may be declined because others have changed its keys.
const MAX_ATTEMPTS: usize = 20;

pub(crate) struct Loader<'a> {
    cluster: Cluster,
    gates: Gates,
    spool: Spool,
    options: &'a Options,
    progress: &'a dyn Progress,
    summary: RefCell<Summary>,
    /// In the entries that have been removed from the spool.
    settled_elements: Cell<u64>,
    reads: Pace,
    writes: Pace,
}

impl<'a> Loader<'a> {
    pub fn new(
        cluster: Cluster,
        spool: Spool,
        options: &'a Options,
        progress: &'a dyn Progress,
        summary: Summary,
    ) -> Self {
        let (reads, writes) = (Pace::new(options.rate, READS_PER_WRITE), Pace::new(options.rate, 1.0));
        Self {
            cluster,
            gates: Gates::of(summary.databases),
            spool,
            options,
            progress,
            summary: summary.into(),
            settled_elements: 0.into(),
            reads,
            writes,
        }
    }

    /// Sets aside the keys that the cluster has already. Fails if one of them stands in the way.
    pub async fn compare_all(&self) -> Result<()> {
        self.gates.close(&self.cluster).await?;
        if self.replaces() {
            return Ok(());
        }
        let compare = async |batch: Vec<Entry>| {
            let elements = elements_in(&batch);
            self.unsettled(batch).await.map(|_| self.progress.advance(elements))
        };
        self.each_batch(Stage::Comparing, compare).await?;
        self.check_target()
    }

    pub async fn write_all(self) -> Result<Summary> {
        let write = async |mut batch: Vec<Entry>| {
            let first = batch[0].quoted();
            match batch[0].is_large() {
                true => self
                    .write_large(batch.remove(0), None)
                    .await
                    .with_context(|| format!("cannot write {first}")),
                false => self
                    .write_small(batch)
                    .await
                    .with_context(|| format!("cannot write the batch with {first}")),
            }
        };
        self.each_batch(Stage::Writing, write).await?;
        self.gates.close(&self.cluster).await?;
        self.check_target()?;
        Ok(self.summary.into_inner())
    }

    async fn each_batch(&self, stage: Stage, work: impl AsyncFn(Vec<Entry>) -> Result<()>) -> Result<()> {
        self.progress.begin(stage, Some(self.spool.elements - self.settled_elements.get()));
        let map = self.cluster.map();
        // Under a rate limit, a batch has a tenth of a second's worth.
        let max_elements = self.options.rate.map_or(u64::MAX, |rate| rate.get() / 10);
        let at_once = (BATCHES_PER_SHARD * usize::from(map.shards())).min(MAX_BATCHES);
        let batches = stream::iter(batches(self.spool.entries_from(0)?, map, max_elements));
        batches.err_into().try_for_each_concurrent(at_once, |batch| work(batch)).await
    }

    fn check_target(&self) -> Result<()> {
        self.summary.borrow().check_target(self.options.existing == Existing::Keep)
    }

    fn replaces(&self) -> bool {
        self.options.existing == Existing::Replace
    }

    /// Looks at the keys in the cluster. Returns those that are still to be written, and removes the others from the spool.
    async fn unsettled(&self, batch: Vec<Entry>) -> Result<Vec<(Entry, Option<Checkpoint>)>> {
        let cluster = &self.cluster.in_database(batch[0].database());
        let exists = batch.iter().map(|entry| &entry.name).fold(Command::new("EXISTS"), Command::key);
        match cluster.read(exists).await {
            Ok(Reply::Integer(0)) => return Ok(batch.into_iter().map(|entry| (entry, None)).collect()),
            Err(error) if !error.downcast_ref().is_some_and(shows_other_value) => return Err(error),
            _ => {}
        }
        let comparer = &Comparer { cluster, spool: &self.spool, pace: &self.reads };
        let settle = |entry| async move {
            let found = comparer.compare(&entry).await?;
            self.settle(entry, found)
        };
        let left: Vec<_> =
            stream::iter(batch).map(settle).buffer_unordered(MAX_COMPARISONS).try_collect().await?;
        Ok(left.into_iter().flatten().collect())
    }

    fn settle(&self, entry: Entry, found: Found) -> Result<Option<(Entry, Option<Checkpoint>)>> {
        let mut summary = self.summary.borrow_mut();
        match found {
            Found::Same => summary.same += 1,
            _ if self.cluster.clock.has_passed(entry.ends_at_ms()) => summary.expired += 1,
            Found::Unfinished(checkpoint) => return Ok(Some((entry, Some(checkpoint)))),
            Found::Absent => return Ok(Some((entry, None))),
            _ if self.replaces() => return Ok(Some((entry, None))),
            Found::Different => summary.different.add(|| entry.quoted()),
            Found::Unreadable => summary.unreadable.add(|| entry.quoted()),
            Found::Abandoned => summary.abandoned.add(|| entry.quoted()),
        }
        self.settled_elements.update(|elements| elements + entry.count);
        self.spool.remove(entry.offset)?;
        Ok(None)
    }

    /// Writes the keys in one transaction, or in halves if it would cost too much to read the values that they replace.
    async fn write_small(&self, mut batch: Vec<Entry>) -> Result<()> {
        let (elements, database) = (elements_in(&batch), batch[0].database());
        self.writes.admit(batch.iter().flat_map(|entry| &entry.last_piece)).await;
        for _ in 0..MAX_ATTEMPTS {
            let expired =
                batch.extract_if(.., |entry| self.cluster.clock.has_passed(entry.ends_at_ms())).count();
            self.summary.borrow_mut().expired += expired as u64;
            let create = |all, entry: &Entry| writes::create(all, entry, &entry.last_piece, self.replaces());
            let write = |transaction| batch.iter().fold(transaction, create);
            let is_written = match batch.is_empty() {
                true => Ok(true),
                false => self.gates.commit(&self.cluster, database, write).await,
            };
            match is_written {
                Ok(true) => {
                    self.summary.borrow_mut().written += batch.len() as u64;
                    self.progress.advance(elements);
                    return Ok(());
                }
                Ok(false) => {}
                Err(error) if batch.len() > 1 && error.downcast_ref().is_some_and(is_over_a_limit) => {
                    self.progress.advance(elements - elements_in(&batch));
                    let rest = batch.split_off(batch.len() / 2);
                    Box::pin(self.write_small(batch)).await?;
                    return Box::pin(self.write_small(rest)).await;
                }
                Err(error) => return Err(error),
            }
            for (entry, checkpoint) in self.unsettled(std::mem::take(&mut batch)).await? {
                match checkpoint {
                    // It was large before some of its fields ended.
                    Some(_) => self.write_large(entry, checkpoint).await?,
                    None => batch.push(entry),
                }
            }
        }
        bail!("others keep creating and deleting its keys")
    }

    async fn write_large(&self, entry: Entry, from: Option<Checkpoint>) -> Result<()> {
        let (mut left, mut shown) = (Some((entry, from)), 0);
        for _ in 0..MAX_ATTEMPTS {
            let Some((entry, checkpoint)) = left else { return Ok(()) };
            if self.write_pieces(&entry, checkpoint, &mut shown).await? {
                self.summary.borrow_mut().written += 1;
                return Ok(());
            } else if self.cluster.clock.may_have_passed(entry.ends_at_ms()) {
                self.summary.borrow_mut().expired += 1;
                return Ok(());
            }
            left = self.unsettled(vec![entry]).await?.pop();
        }
        bail!("others keep changing it")
    }

    /// Writes a transaction for each piece. Returns false if one is declined. `shown` counts the elements that the progress has.
    async fn write_pieces(&self, entry: &Entry, from: Option<Checkpoint>, shown: &mut u64) -> Result<bool> {
        let (marker, order) = (marker_of(&entry.name), entry.piece_order());
        let (mut mark, done) =
            from.map_or((None, 0), |checkpoint| (Some(checkpoint.mark), checkpoint.pieces));
        let mut written_end = End::default();
        for (count, &number) in (1..).zip(&order) {
            let piece = self.spool.piece(entry, number)?;
            // A hash goes with the last of its fields, and those that are written may all have ended.
            let may_be_gone = self.cluster.clock.may_have_passed(written_end.deadline_ms());
            written_end = piece.iter().fold(written_end, End::with);
            if count <= done {
                continue;
            }
            // The key's name tells an operator what is unfinished.
            let next =
                Bytes::from([format!("{:032x} ", fastrand::u128(..)).as_bytes(), &entry.name].concat());
            let write = |all: Transaction| {
                let all = match &mark {
                    None => writes::create(all, entry, &piece, self.replaces()),
                    Some(mark) if may_be_gone => {
                        writes::begin(all.require_equal(&marker, mark), entry, &piece)
                    }
                    Some(mark) => writes::add(
                        all.require_exists(&entry.name).require_equal(&marker, mark),
                        entry,
                        &piece,
                    ),
                };
                all.command(match count < order.len() {
                    true => writes::expiring(Command::new("SET").key(&marker).arg(&next), entry),
                    false => Command::new("DEL").key(&marker),
                })
            };
            self.writes.admit(&piece).await;
            if !self.gates.commit(&self.cluster, entry.database(), write).await? {
                return Ok(false);
            }
            let more = (entry.count * count as u64 / order.len() as u64).saturating_sub(*shown);
            self.progress.advance(more);
            (mark, *shown) = (Some(next), *shown + more);
        }
        Ok(true)
    }
}

fn elements_in(batch: &[Entry]) -> u64 {
    batch.iter().map(|entry| entry.count).sum()
}
