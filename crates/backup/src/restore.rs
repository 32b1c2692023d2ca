//! Filling a new cluster with one moment of a backup.
//!
//! The cluster serves nothing from before the first row until all its shards have the last: see [`RestoreStage`]. So whatever fails, nobody sees a
//! part of the data, and the command can be run again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use skein_cluster::{ClusterStatus, NodeReport, RemoteCluster};
use skein_data::{Control, Moment, RestoreStage, SLOTS, ShardId, Space, Write};
use skein_format::PieceFrame;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::archive::{Archive, Chain, Piece};
use crate::nodes::{Link, Nodes, Patience};
use crate::place::Place;
use crate::progress::Progress;
use crate::replay::{Cut, Fills, Owners, Replay};
use crate::tokens::cluster_time_ms;

/// How many pieces are loaded at once for each shard, and in all.
const LOADERS: (usize, usize) = (6, 96);

const IS_USED: &str = "the cluster has data or tokens, or a restore has been tried on it; a restore needs a new one, and has changed nothing";

const IS_RESTORED: &str = "the cluster has data: a restore of this backup has finished there, and it serves; nothing was changed, and to go back again takes a new cluster";

const HAS_SERVED: &str = "This cluster has served as an empty database until now. One from `skein init --for-restore` would not have.";

/// How often it looks whether another command has finished the same restore.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A moment of a backup that has been read in full, and found sound.
pub struct Restore {
    archive: Archive,
    until_ms: Option<u64>,
    replay: Arc<Replay>,
    /// The moment as a Unix time.
    time_ms: u64,
    /// The old cluster has stopped by then.
    began: Instant,
    progress: Progress,
}

impl Restore {
    /// Reads the backup of a Unix time, or else the latest.
    pub async fn prepare(place: &Place, until_ms: Option<u64>, progress: Progress) -> Result<Self> {
        let (began, archive) = (Instant::now(), Archive::load(place).await?);
        let chain = archive.choose(until_ms)?;
        if until_ms.is_none() && archive.unfinished.last() > archive.chains.keys().next_back() {
            progress
                .say("A later backup was interrupted, or is still running. The last finished one is used.");
        }
        archive.unreadable.values().for_each(|error| progress.say(&format!("Passing over this: {error:#}")));
        let replay =
            Replay::checked(place, chain, until_ms.map_or(Cut::Beyond(chain.last), Cut::Until), &progress)
                .await;
        let replay =
            replay.map_err(|error| anyhow!("{error:#}{}", archive.offers(|it| it.base() != chain.base())))?;
        if let Some(lead) = replay.clock_leads.excessive().map(humantime::format_duration) {
            progress.say(&format!(
                "A client's clock was {lead} ahead. Unless the old cluster has been stopped for that long, this client's lost tokens pass for new ones."
            ));
        }
        Ok(Self { time_ms: until_ms.unwrap_or(chain.span.to_ms), began, archive, until_ms, replay, progress })
    }

    /// How long the cluster that was backed up kept tokens.
    pub fn keep_tokens(&self) -> Option<Duration> {
        self.archive.latest().map(|chain| Duration::from_millis(chain.keep_tokens_ms))
    }

    /// Fills the cluster, and opens it. Returns the moment's Unix time, unless it has finished an earlier command's restore.
    ///
    /// It `is_unannounced` if a restore has made the cluster, and never said that it serves. Then nobody has changed what that has restored.
    pub async fn fill(self, cluster: &RemoteCluster, is_unannounced: bool) -> Result<Option<u64>> {
        let mut target = Target::find(Nodes::new(cluster)).await?;
        let (mut replay, mut time_ms) = (self.replay.clone(), Some(self.time_ms));
        match stage_of(&target.status) {
            RestoreStage::Restored(moment)
                if moment == replay.moment || self.chain_with(moment).is_some() =>
            {
                ensure!(is_unannounced, IS_RESTORED);
                return Ok(None);
            }
            RestoreStage::Restored(_) | RestoreStage::Declined => bail!(IS_USED),
            RestoreStage::Never | RestoreStage::Closed => target.claim(replay.moment).await?,
            RestoreStage::Filling(moment) if moment == replay.moment => {}
            RestoreStage::Filling(moment) => (replay, time_ms) = (self.resume(moment).await?, None),
        }
        if !cluster.config.awaits_restore {
            self.progress.say(HAS_SERVED);
        }
        let finish = async {
            target.load(&replay, self.progress.begin("Loading")).await?;
            let floor_ms = self.await_clocks(&target.nodes, &replay).await?.max(replay.token_floor_ms());
            target.enter(RestoreStage::Restored(replay.moment), floor_ms).await
        };
        tokio::select! {
            finished = finish => finished.context("the restore is unfinished, and the cluster serves nothing; run it again")?,
            () = target.wait_for(RestoreStage::Restored(replay.moment)) => {}
        }
        Ok(time_ms)
    }

    /// Returns a time that is later than the `SENT` of every [token that may have been lost](crate::tokens).
    async fn await_clocks(&self, nodes: &Nodes, replay: &Replay) -> Result<u64> {
        let lead = replay.clock_leads.awaited();
        if (self.began + lead).duration_since(Instant::now()) > Duration::from_secs(1) {
            self.progress.say(&format!("Waiting, because a client's clock was {} s ahead", lead.as_secs()));
        }
        sleep_until(self.began + lead).await;
        cluster_time_ms(nodes).await
    }

    /// The backup may have grown since the restore began.
    fn chain_with(&self, moment: Moment) -> Option<(&Chain, Cut)> {
        Cut::find(self.archive.chains.values(), moment).filter(|_| self.until_ms.is_none())
    }

    async fn resume(&self, moment: Moment) -> Result<Arc<Replay>> {
        let (chain, cut) = self.chain_with(moment).context(
            "the cluster has a part of another backup or moment; finish that restore, or make a new cluster",
        )?;
        self.progress
            .say("Going on with the moment of the interrupted restore, which is not the backup's latest.");
        Replay::checked(&self.archive.place, chain, cut, &self.progress).await
    }
}

/// The furthest stage that any node has seen committed.
pub(crate) fn stage_of(status: &ClusterStatus) -> RestoreStage {
    status.nodes().flat_map(|node| &node.status).map(|status| status.restore).max().unwrap_or_default()
}

/// The cluster that is being filled.
struct Target {
    nodes: Nodes,
    status: Arc<ClusterStatus>,
    owners: Owners,
}

impl Target {
    async fn find(nodes: Nodes) -> Result<Self> {
        let mut patience = Patience::default();
        loop {
            let status = nodes.status().await?;
            let ranges = status.shards.iter().flat_map(|it| it.slots.iter().map(|&range| (range, it.id)));
            let problem = match Owners::new(ranges) {
                _ if !status.is_serving() => status.first_problem().unwrap_or_default(),
                Ok(owners) => return Ok(Self { nodes, status, owners }),
                Err(error) => error.to_string(),
            };
            let error = anyhow!("start the new cluster's nodes first; {problem}");
            ensure!(status.nodes().any(|node| node.status.is_some()), error);
            patience.bear(error).await?;
        }
    }

    /// Closes the cluster, and keeps it so if it is empty.
    async fn claim(&mut self, moment: Moment) -> Result<()> {
        // This spares a cluster that is in use even the pause.
        if stage_of(&self.status) == RestoreStage::Never && !self.nodes.cluster.config.awaits_restore {
            let mark = self.nodes.source().await?.mark().await?;
            ensure!(!self.has_rows(mark.counter).await?, IS_USED);
        }
        let close = Control::restore(self.shards(), RestoreStage::Closed, 0);
        let closed = Sender::new(&self.nodes).commit(&close).await?;
        *self = Self::find(self.nodes.clone()).await?;
        if self.has_rows(closed).await? {
            self.enter(RestoreStage::Declined, 0).await?;
            bail!(IS_USED);
        }
        self.enter(RestoreStage::Filling(moment), 0).await
    }

    fn shards(&self) -> Vec<ShardId> {
        self.status.shards.iter().map(|shard| shard.id).collect()
    }

    /// Whether any slot has a key or a token, once it has all changes up to this counter. What deleted keys have left does no harm.
    async fn has_rows(&self, counter: u64) -> Result<bool> {
        let counts = |(key, _): &Write| matches!(key.space, Space::Data | Space::Token);
        let mut first = 0;
        while first < SLOTS {
            let (shard, last) = (self.owners.of(first), self.owners.end_of_range(first));
            let end_of_empty_piece = async || {
                let mut piece = self
                    .nodes
                    .piece(&leader(&self.nodes, shard).await?, [first, last], counter, false)
                    .await?;
                loop {
                    match piece.next().await? {
                        PieceFrame::Rows(rows) if rows.unpack().iter().any(counts) => return Ok(None),
                        PieceFrame::Rows(_) => {}
                        PieceFrame::End { last, .. } => return Ok(Some(last)),
                    }
                }
            };
            let Some(end) = persist(end_of_empty_piece).await? else { return Ok(true) };
            first = end + 1;
        }
        Ok(false)
    }

    /// A stage can be entered only once, so after a lost answer only the status tells.
    async fn enter(&self, stage: RestoreStage, token_floor_ms: u64) -> Result<()> {
        let step = Bytes::from(postcard::to_stdvec(&Control::restore(self.shards(), stage, token_floor_ms))?);
        persist(async || match Sender::new(&self.nodes).try_commit(self.shards()[0], step.clone()).await {
            Err(error) if stage_of(&*self.nodes.status().await?) != stage => Err(error),
            _ => Ok(()),
        })
        .await
    }

    async fn wait_for(&self, stage: RestoreStage) {
        while !self.nodes.status().await.is_ok_and(|status| stage_of(&status) == stage) {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    async fn load(&self, replay: &Arc<Replay>, progress: Progress) -> Result<()> {
        let owners = self.owners.clone();
        // Every shard's first piece, then every shard's second, and so on.
        let (mut counts, mut pieces) = (BTreeMap::<_, u32>::new(), replay.pieces.clone());
        pieces.sort_by_cached_key(|piece| {
            *counts.entry(owners.of(piece.first)).and_modify(|it| *it += 1).or_default()
        });
        let work =
            Arc::new(Work { replay: replay.clone(), owners, pieces: Mutex::new(pieces.into()), progress });
        let count = (LOADERS.0 * self.shards().len()).min(LOADERS.1);
        let mut loaders = JoinSet::from_iter((0..count).map(|_| work.clone().load(Sender::new(&self.nodes))));
        while let Some(loaded) = loaders.join_next().await {
            loaded??;
        }
        Ok(())
    }
}

async fn persist<T>(attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let mut patience = Patience::default();
    loop {
        match attempt().await {
            Ok(value) => return Ok(value),
            Err(error) => patience.bear(error).await?,
        }
    }
}

async fn leader(nodes: &Nodes, shard: ShardId) -> Result<NodeReport> {
    nodes.status().await?.leader(shard).cloned().with_context(|| format!("shard {shard} has no leader"))
}

/// What the loaders share.
struct Work {
    replay: Arc<Replay>,
    owners: Owners,
    pieces: Mutex<VecDeque<Piece>>,
    progress: Progress,
}

impl Work {
    /// Each fill has committed before the next is sent, so keys arrive before their pages.
    async fn load(self: Arc<Self>, mut sender: Sender) -> Result<()> {
        let take = || self.pieces.lock().pop_front();
        while let Some(piece) = take() {
            let mut fills = Fills::new(self.replay.clone(), piece, self.owners.clone());
            while let Some((fill, bytes)) = fills.next().await? {
                self.progress.advance(bytes).await;
                sender.commit(&fill).await?;
            }
        }
        Ok(())
    }
}

/// Sends controls to their shards' leaders, one at a time.
struct Sender {
    nodes: Nodes,
    link: Option<(ShardId, Link)>,
}

impl Sender {
    fn new(nodes: &Nodes) -> Self {
        Self { nodes: nodes.clone(), link: None }
    }

    /// Repeats a control until it has committed, and returns its counter.
    async fn commit(&mut self, control: &Control) -> Result<u64> {
        let (shard, step, mut patience) =
            (control.shards()[0], Bytes::from(postcard::to_stdvec(control)?), Patience::default());
        loop {
            match self.try_commit(shard, step.clone()).await {
                Ok(counter) => return Ok(counter),
                Err(error) => patience
                    .bear(error)
                    .await
                    .with_context(|| format!("shard {shard} takes nothing; see `skein status`"))?,
            }
        }
    }

    async fn try_commit(&mut self, shard: ShardId, step: Bytes) -> Result<u64> {
        let mut link = match self.link.take() {
            Some((linked, link)) if linked == shard => link,
            _ => self.nodes.link(&leader(&self.nodes, shard).await?).await?,
        };
        let counter = link.post(&format!("/restore/{}", self.nodes.id()), step).await?.parse()?;
        self.link = Some((shard, link));
        Ok(counter)
    }
}
