//! Taking a backup, and following the cluster afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use skein_client::feed::{Batch, Cursor, FeedError, Reader, Source};
use skein_cluster::RemoteCluster;
use skein_data::{RestoreStage, Timestamp};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::archive::{Archive, Chain, HEADS_KEPT, RunId, Span, reading};
use crate::base::Copier;
use crate::nodes::{Nodes, PATIENCE};
use crate::openness::{Closed, Openness};
use crate::place::Place;
use crate::progress::Progress;
use crate::replay::{self, Cut, Replay};
use crate::reporter::{Following, Standing, keep_reporting, report};
use crate::tail::Tails;
use crate::{finished, upkeep};

/// A segment ends at this size.
const SEGMENT_BYTES: usize = 8 << 20;

/// How often a following backup saves what it has read. The loss of the whole cluster loses about this much, and the time of a save.
const SAVE_EVERY: Duration = Duration::from_millis(400);

/// How often it looks whether its chain is to end.
const REVIEW_EVERY: Duration = Duration::from_secs(10);

/// How long one that is told to stop waits for the last changes.
const LAST_CHANGES_TIMEOUT: Duration = Duration::from_secs(5);

/// A chain ends once it is this old, or its changes are larger than this and than its base. That bounds the work of a restore, and lets old
/// changes be pruned.
const CHAIN_LIMITS: (Duration, u64) = (Duration::from_secs(24 * 3_600), 1 << 30);

/// A cluster, and the place for its backups.
pub struct Backup {
    nodes: Nodes,
    source: Source,
    place: Place,
    progress: Progress,
    /// See [`Chain::open_for_ms`].
    open_for_ms: u64,
    standing: watch::Sender<Standing>,
}

/// The error of a run that has added to a [closed](Chain::is_closed) chain, or has been taken to be abandoned.
#[derive(Debug, thiserror::Error)]
#[error("a part of this backup has been pruned meanwhile; take another")]
struct Pruned;

/// The error of a run whose parent cannot be restored.
#[derive(Debug, thiserror::Error)]
#[error("{0:#}")]
struct Unrestorable(anyhow::Error);

fn is_long(chain: &Chain) -> bool {
    Duration::from_millis(chain.span.to_ms - chain.span.from_ms) > CHAIN_LIMITS.0
        || chain.change_bytes > chain.base_bytes.max(CHAIN_LIMITS.1)
}

/// Why only a new base can help, if that is so.
fn reason_for_base(error: &anyhow::Error) -> Option<String> {
    let reason = match error.downcast_ref() {
        Some(FeedError::Gap(_)) => {
            "the cluster no longer has all changes since the last backup; see `keep_changes`"
        }
        Some(FeedError::NewOrigin) => {
            "the cluster was restored, rolled back or recovered by force since the last backup"
        }
        _ if error.is::<Pruned>() => "the last backup has been pruned meanwhile",
        _ => return error.downcast_ref().map(Unrestorable::to_string),
    };
    Some(reason.to_owned())
}

impl Backup {
    /// Finds the cluster.
    pub async fn new(cluster: &RemoteCluster, place: Place, progress: Progress) -> Result<Self> {
        let mut cluster = cluster.clone();
        cluster.credentials.iter_mut().for_each(|credentials| credentials.needs_all_keys = true);
        Self::of_readable_keys(&cluster, place, progress).await
    }

    /// The same for an export. With a restricted user it has only that user's keys, and so must never be restored.
    pub(crate) async fn of_readable_keys(
        cluster: &RemoteCluster,
        place: Place,
        progress: Progress,
    ) -> Result<Self> {
        let nodes = Nodes::new(cluster);
        Ok(Self {
            source: nodes.source().await?,
            nodes,
            place,
            progress,
            open_for_ms: 0,
            standing: Default::default(),
        })
    }

    /// Takes one backup. It adds to the last one if it can, unless it `is_full`.
    pub async fn take(&self, is_full: bool) -> Result<Span> {
        let span = self.first_run(is_full).await?.chain.span;
        report(&self.nodes, &self.place, span.to_ms, Following::Unchanged).await;
        Ok(span)
    }

    /// Takes a backup, calls `on_restorable`, and goes on archiving until `stop`.
    pub async fn follow(
        mut self,
        is_full: bool,
        on_restorable: impl FnOnce(Span),
        stop: impl Future<Output = ()>,
    ) -> Result<Span> {
        self.source = self.source.named("backup")?;
        // The nodes delete their changes a file at a time, and so keep some for longer.
        self.open_for_ms = 2 * self.nodes.cluster.config.keep_changes.as_millis() as u64;
        let (nodes, place, progress, standing) =
            (self.nodes.clone(), self.place.clone(), self.progress.clone(), self.standing.subscribe());
        let span = tokio::select! {
            span = self.archive_until(is_full, on_restorable, stop) => span?,
            never = keep_reporting(&nodes, &place, &progress, standing) => never,
        };
        report(&nodes, &place, span.to_ms, Following::Stopped).await;
        Ok(span)
    }

    async fn archive_until(
        mut self,
        is_full: bool,
        on_restorable: impl FnOnce(Span),
        stop: impl Future<Output = ()>,
    ) -> Result<Span> {
        let mut stop = pin!(stop);
        let mut run = tokio::select! {
            run = self.first_run(is_full) => run?,
            () = &mut stop => bail!("interrupted before this backup could be restored"),
        };
        report(&self.nodes, &self.place, run.chain.span.to_ms, Following::Yes).await;
        on_restorable(run.chain.span);
        loop {
            let chain = run.chain.clone();
            let next = async {
                tokio::select! {
                    next = self.successor(&chain) => Some(next),
                    () = &mut stop => None,
                }
            };
            match run.save_during(next).await {
                Ok(Some(next)) => {
                    if let Some(next) = next? {
                        std::mem::replace(&mut run, next).settle().await?;
                    }
                }
                Ok(None) => break,
                Err(error) => {
                    run.settle().await?;
                    // After a rollback the cluster may hold halves of transactions, so an operator must hear of it.
                    if error.downcast_ref() == Some(&FeedError::NewOrigin)
                        && run.openness.restore_since().await.is_none()
                    {
                        return Err(error);
                    }
                    let Some(reason) = reason_for_base(&error) else { return Err(error) };
                    self.progress.say(&format!("Some moments cannot be restored: {reason}."));
                    self.standing.send_modify(|it| it.lacks_base = true);
                    run = tokio::select! {
                        run = self.next_base() => run?,
                        () = &mut stop => return Err(error),
                    };
                }
            }
        }
        run.chain.open_for_ms = 0;
        match timeout(LAST_CHANGES_TIMEOUT, self.source.mark()).await {
            Ok(Ok(mark)) => run.finish(mark).await?,
            _ => {
                self.progress.say("The cluster does not answer, so its last changes may be missing.");
                run.save_during(sleep(SAVE_EVERY)).await?;
                run.save_news().await?;
                run.settle().await?;
            }
        }
        match run.confirm().await {
            Err(error) if error.is::<Pruned>() => {
                self.open_for_ms = 0;
                self.take(false).await.context(Pruned)
            }
            confirmed => confirmed.map(|()| run.chain.span),
        }
    }

    /// What has ended the last chain, such as a disk that is filling, can end this attempt too.
    async fn next_base(&self) -> Result<Run> {
        loop {
            match self.run(None).await {
                Err(error) if error.is::<Closed>() => {}
                Err(error) if let Some(reason) = reason_for_base(&error) => {
                    self.progress.say(&format!("A new base has failed, and will be tried again: {reason}."));
                    sleep(SAVE_EVERY).await;
                }
                result => return result,
            }
        }
    }

    /// A new chain if this one is to end, and else nothing after a while.
    async fn successor(&self, chain: &Chain) -> Result<Option<Run>> {
        Archive::check_label(&self.place).await?;
        if !is_long(chain)
            && !chain.is_closed(&self.place).await?
            && self.place.has(&chain.base().base()).await?
        {
            sleep(REVIEW_EVERY).await;
            return Ok(None);
        }
        let next = self.new_base().await;
        // The old chain goes on beyond the new one's first moment, so that no moment is lost.
        sleep(2 * SAVE_EVERY).await;
        Ok(next)
    }

    /// A failure is only reported, for the old chain still serves.
    async fn new_base(&self) -> Option<Run> {
        let result = self.run(None).await;
        if let Err(error) = &result {
            self.progress.say(&format!("A new base has failed, and will be tried again: {error:#}"));
            sleep(REVIEW_EVERY).await;
        }
        result.ok()
    }

    async fn first_run(&self, is_full: bool) -> Result<Run> {
        let archive = Archive::of_cluster(&self.place, self.nodes.id()).await?;
        if let Some(last) = archive.latest().filter(|chain| !is_full && !is_long(chain)) {
            let reason = match archive.choose(None) {
                Err(error) => format!("{error:#}"),
                Ok(_) => match self.run(Some(last)).await {
                    Err(error) if let Some(reason) = reason_for_base(&error) => reason,
                    result => return result,
                },
            };
            self.progress.say(&format!("This backup cannot be incremental: {reason}."));
        }
        self.run(None).await
    }

    /// Archives up to a new mark: from the end of `parent`, or else from a new base.
    pub(crate) async fn run(&self, parent: Option<&Chain>) -> Result<Run> {
        let (Self { nodes, source, place, open_for_ms, .. }, id) = (self, RunId::new());
        let earlier =
            if parent.is_none() { Archive::of_cluster(place, nodes.id()).await?.chains } else { [].into() };
        let start = source.now().await?;
        let cursor: Cursor = match parent {
            Some(parent) => parent.cursor.parse()?,
            None => start.clone(),
        };
        ensure!(cursor.cluster() == nodes.id(), "another cluster answers at this one's addresses");
        let keep_tokens_ms = nodes.cluster.config.keep_tokens.as_millis() as u64;
        let mut chain =
            parent.cloned().unwrap_or(Chain { cluster: nodes.id(), keep_tokens_ms, ..Chain::default() });
        chain.links.push((id, 0));
        chain.open_for_ms = *open_for_ms;
        let mut run = Run::new(self, id, chain, cursor, Openness::check(nodes).await?);
        // Timestamps go back only with the cluster's disks.
        for chain in earlier.values().filter(|chain| chain.last > start.timestamp()) {
            place.note(&id.outdating(chain.base())).await?;
        }
        let filled = self.fill(&mut run, parent, start.timestamp()).await;
        // Once a head has been sent it may arrive, and another run may add to it. What is left here, pruning deletes.
        if filled.is_err() && run.heads == 0 {
            _ = upkeep::delete(place, id).await;
        }
        filled.map(|()| run)
    }

    async fn fill(&self, run: &mut Run, parent: Option<&Chain>, start: Timestamp) -> Result<()> {
        let Self { nodes, source, place, progress, open_for_ms, .. } = self;
        if let Some(parent) = parent {
            progress.say("Copying the changes since the last backup");
            let check = Replay::checked(place, parent, Cut::At(parent.last), progress);
            // A check takes long, and what follows a cluster must not fall behind it.
            let checked =
                if *open_for_ms > 0 { run.save_during(check).await } else { run.read_during(check).await };
            checked?.map_err(Unrestorable)?;
        } else {
            let (resolved, progress) = (start.counter, progress.begin("Copying all data"));
            let copier =
                Copier { nodes: nodes.clone(), place: place.clone(), run: run.id, resolved, progress };
            run.chain.base_bytes = run.read_during(copier.copy()).await??;
            run.openness.confirm().await?;
        }
        run.read_to(start).await?;
        run.finish(source.mark().await?).await?;
        run.confirm().await
    }
}

/// Appends the cluster's changes to a chain.
pub(crate) struct Run {
    id: RunId,
    pub chain: Chain,
    /// How many heads it has sent.
    heads: u32,
    /// The save that is under way, beside the reading.
    upload: Option<JoinHandle<Result<()>>>,
    standing: watch::Sender<Standing>,
    next_save: Instant,
    place: Place,
    progress: Progress,
    reader: Reader,
    tails: Tails,
    openness: Openness,
    /// What has been read, and is in no segment yet.
    segment: Vec<u8>,
    /// How far it has read, and when it got there.
    cursor: (Cursor, Instant),
    /// The Unix time that all shards had reached by then. The cursor may be far behind that.
    read_ms: u64,
    /// Where the chain is to end, once that is known.
    mark: Option<Timestamp>,
    /// The latest time of any transaction that it has read, up to the mark.
    latest_ms: u64,
    /// How far each shard's time is ahead of Unix time, as the segments last say.
    offsets_ms: BTreeMap<u16, i64>,
    /// The shards whose delay the user has been told of.
    delayed: BTreeSet<u16>,
}

impl Run {
    fn new(backup: &Backup, id: RunId, chain: Chain, cursor: Cursor, openness: Openness) -> Self {
        let (segment, read_ms, latest_ms, delayed) = Default::default();
        let (place, progress, reader) =
            (backup.place.clone(), backup.progress.clone(), backup.source.read(cursor.clone()));
        Self {
            id,
            chain,
            heads: 0,
            upload: None,
            standing: backup.standing.clone(),
            next_save: Instant::now() + SAVE_EVERY,
            place,
            progress,
            reader,
            tails: Tails::default(),
            openness,
            segment,
            cursor: (cursor, Instant::now()),
            read_ms,
            mark: None,
            latest_ms,
            offsets_ms: Default::default(),
            delayed,
        }
    }

    /// Notes that it has finished, unless pruning has come first.
    async fn confirm(&self) -> Result<()> {
        let Self { id, chain, place, heads, .. } = self;
        Archive::check_label(place).await?;
        ensure!(!chain.is_closed(place).await?, Pruned);
        finished::note(place, chain.cluster, (*id, *heads)).await?;
        ensure!(!chain.is_closed(place).await?, Pruned);
        Ok(())
    }

    /// Takes in the next batch, within half a second.
    async fn read(&mut self) -> Result<()> {
        let Batch { commits, cursor, unix_ms, .. } = tokio::select! {
            batch = self.reader.next() => batch?,
            error = self.tails.read() => bail!(error),
        };
        for commit in commits {
            if self.mark.is_none_or(|mark| commit.timestamp <= mark) {
                self.latest_ms = self.latest_ms.max(replay::time_of(&commit.parts));
            }
            self.offsets_ms.extend(commit.parts.iter().map(|(shard, change)| (*shard, change.offset_ms)));
            skein_format::encode(&&commit.parts[..], &mut self.segment);
        }
        if cursor != self.cursor.0 {
            (self.cursor, self.read_ms) = ((cursor, Instant::now()), unix_ms.max(self.read_ms));
        }
        for (shard, reason) in self.reader.delays().iter().filter(|(shard, _)| !self.delayed.contains(shard))
        {
            self.progress.say(&format!("Waiting for shard {shard}: {reason}"));
        }
        self.delayed = self.reader.delays().keys().copied().collect();
        self.standing.send_modify(|it| {
            (it.read_ms, it.delays) = (self.reader.cursor_ms(), self.reader.delays().clone())
        });
        if self.segment.len() >= SEGMENT_BYTES { self.end_segment().await } else { Ok(()) }
    }

    /// The chain names the segment at once, so its upload must succeed before any later head is sent.
    fn end_segment(&mut self) -> impl Future<Output = Result<()>> + use<> {
        let (segment, (_, count)) =
            (std::mem::take(&mut self.segment), self.chain.links.last_mut().expect("it has its own"));
        let (place, name) = (self.place.clone(), self.id.segment(*count));
        *count += u32::from(!segment.is_empty());
        self.chain.change_bytes += segment.len() as u64;
        async move { if segment.is_empty() { Ok(()) } else { place.put_encoded(&name, segment).await } }
    }

    fn add_reading(&mut self) {
        let times = self.reader.times();
        skein_format::encode(&reading(self.cursor.0.timestamp(), times), &mut self.segment);
        self.offsets_ms.extend(times.iter().map(|(&shard, time)| (shard, time.offset_ms)));
    }

    /// Begins to make the chain restorable up to `last`, which is at `to_ms`.
    async fn save(&mut self, last: Timestamp, to_ms: u64) -> Result<()> {
        self.settle().await?;
        self.tails.close_by(last);
        let (segment, tail) = (self.end_segment(), self.tails.save(&self.place, self.id));
        let Span { from_ms, to_ms: saved_ms } = self.chain.span;
        self.chain.span =
            Span { from_ms: if from_ms == 0 { to_ms } else { from_ms }, to_ms: to_ms.max(saved_ms) };
        (self.chain.last, self.chain.cursor) = (last, self.cursor.0.to_string());
        self.heads += 1;
        let (id, number, chain, place) = (self.id, self.heads, self.chain.clone(), self.place.clone());
        let standing = self.standing.clone();
        self.upload = Some(tokio::spawn(async move {
            let new = async {
                segment.await?;
                place.put(&id.head(number), &Some(&chain)).await
            };
            let old = async {
                if number > HEADS_KEPT { place.delete(&id.head(number - HEADS_KEPT)).await } else { Ok(()) }
            };
            tokio::try_join!(new, old, tail)?;
            standing.send_modify(|it| (it.saved_ms, it.lacks_base) = (chain.span.to_ms, false));
            Ok(())
        }));
        Ok(())
    }

    /// Waits for the save that is under way.
    async fn settle(&mut self) -> Result<()> {
        if let Some(upload) = self.upload.take() {
            upload.await??;
        }
        Ok(())
    }

    /// Reads until `work` is done.
    async fn read_during<T>(&mut self, work: impl Future<Output = T>) -> Result<T> {
        repeat_during(work, async || self.read().await).await
    }

    /// The same, and it keeps saving.
    async fn save_during<T>(&mut self, work: impl Future<Output = T>) -> Result<T> {
        let step = async || {
            self.read().await?;
            if Instant::now() >= self.next_save && self.upload.as_ref().is_none_or(JoinHandle::is_finished) {
                self.next_save = Instant::now() + SAVE_EVERY;
                self.save_news().await?;
            }
            Ok(())
        };
        repeat_during(work, step).await
    }

    async fn save_news(&mut self) -> Result<()> {
        let last = self.cursor.0.timestamp();
        if last <= self.chain.last {
            self.settle().await?;
            self.tails.open(&self.reader, last);
            self.upload = Some(tokio::spawn(self.tails.save(&self.place, self.id)));
            return Ok(());
        }
        match self.openness.restore_since().await {
            // The changes do not tell of a restore from before this run, which only shards that were down then know of.
            Some(RestoreStage::Restored(_)) => Err(FeedError::NewOrigin.into()),
            Some(_) => Ok(()),
            None => {
                if self
                    .reader
                    .times()
                    .iter()
                    .any(|(id, time)| self.offsets_ms.get(id) != Some(&time.offset_ms))
                {
                    self.add_reading();
                }
                self.save(last, self.reader.cursor_ms()).await
            }
        }
    }

    async fn read_to(&mut self, goal: Timestamp) -> Result<()> {
        while self.cursor.0.timestamp() < goal || self.read_ms == 0 {
            self.read().await?;
            ensure!(
                self.cursor.1.elapsed() < PATIENCE,
                "gave up after waiting {} s for a shard",
                PATIENCE.as_secs()
            );
        }
        Ok(())
    }

    /// Ends the chain at a mark that was begun after the last read.
    ///
    /// The mark has all that was acknowledged by the time of that read, or of its own last transaction. So the later of those is its moment.
    async fn finish(&mut self, mark: Timestamp) -> Result<()> {
        let before_ms = self.read_ms;
        self.tails.close_by(mark);
        self.add_reading();
        (self.mark, self.cursor.1) = (Some(mark), Instant::now());
        self.read_to(mark).await?;
        ensure!(self.openness.restore_since().await.is_none(), Closed);
        self.save(mark, before_ms.max(self.latest_ms)).await?;
        self.settle().await
    }
}

/// Runs both side by side until `work` is done or a step fails. No step is cut short, so none need be safe to cancel.
async fn repeat_during<T>(
    work: impl Future<Output = T>,
    mut step: impl AsyncFnMut() -> Result<()>,
) -> Result<T> {
    let is_done = std::cell::Cell::new(false);
    let steps = async {
        while !is_done.get() {
            step().await?;
            tokio::task::yield_now().await;
        }
        anyhow::Ok(())
    };
    let work = async { Ok((work.await, is_done.set(true)).0) };
    Ok(tokio::try_join!(work, steps)?.0)
}
