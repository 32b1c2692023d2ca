//! What a place holds. This is a stored format.
//!
//! ```text
//! skein-backup            the Label
//! runs/RUN/heads/N        the Chain that ends with this run; the highest number counts
//! runs/RUN/head           the same in version 1 of the format, or none yet
//! runs/RUN/base           its Pieces, if it has taken a base
//! runs/RUN/rows/SLOT-A-N  the Rows of the piece that begins at that slot
//! runs/RUN/changes/N      a segment: the Parts of consecutive transactions, and readings
//! runs/RUN/tails/N        a TailSegment: what single shards have delivered beyond the chain
//! runs/RUN/outdates/BASE  nothing: the chains on that base are of a history that the cluster had abandoned before this one
//! finished/RUN-N          nothing: the run has reported this head to its user
//! index                   the names of those notes
//! closed/RUN              nothing: pruning has been about to delete this run
//! pruned/RUN              nothing: it has begun to
//! ```
//!
//! A request that has timed out may still arrive, at any later time, and the store keeps whichever came last. So **no name is ever written with
//! other contents, or needed again once it has been deleted.** The [index](crate::finished) is the exception, and only repeats what the notes say.
//!
//! A store may cut a listing short. So **a listing is only a hint:** all that a user has been told of is also found by name.
//!
//! A **run** is one command's work, and only that command writes to its folder. So commands need no lock. It writes a head after whatever that
//! names, and then notes that it has **finished**. So whenever it is killed, all that is named is there, and anything that is missing has been lost.
//!
//! Only pruning touches the folders of others, and a stalled command may still add to the chain that it deletes. So pruning **closes** a run
//! before it reads the place for the last time, and a command looks for that before and after it notes that it has finished. At least one of them
//! sees the other. The head of a closed chain counts only if its run has finished, and no part of it has been pruned.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::{Result, anyhow, bail, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use skein_data::{Change, SLOTS, ShardId, ShardTime, Timestamp};
use skein_format::PieceSource;

use crate::finished::{self, Finished};
use crate::place::{AT_ONCE, Place};
use crate::progress::Time;
use crate::run_id::RUNS;
pub(crate) use crate::run_id::RunId;

const LABEL: &str = "skein-backup";

/// How many of its heads a run keeps. A reader of the place has so many saves' time to fetch the one that it has found.
pub(crate) const HEADS_KEPT: u32 = 256;

/// What one transaction has changed on each shard.
pub(crate) type Parts = Vec<(ShardId, Change)>;

/// A **reading**: parts that change nothing, and only tell their shards' times. An idle shard has no others.
pub(crate) fn reading(timestamp: Timestamp, times: &BTreeMap<ShardId, ShardTime>) -> Parts {
    let part = |(&shard, time): (_, &ShardTime)| {
        let mut change = Change::default();
        (change.timestamp, change.unix_ms, change.offset_ms) = (timestamp, time.unix_ms(), time.offset_ms);
        (shard, change)
    };
    times.iter().map(part).collect()
}

/// No block of a log has delivered a [`reading`].
pub(crate) fn is_reading(parts: &[(ShardId, Change)]) -> bool {
    parts[0].1.index == 0
}

#[derive(Serialize, Deserialize)]
struct Label {
    cluster: u64,
    /// The last run to have finished in version 1 of the format.
    latest: Option<RunId>,
}

/// A base has these in order, and they cover all slots.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub first: u16,
    pub last: u16,
    pub source: PieceSource,
    /// No two attempts use the same names, since an upload that has timed out may still arrive.
    pub attempt: u32,
    pub objects: u32,
}

impl Piece {
    pub fn names(self, run: RunId) -> impl Iterator<Item = String> {
        (0..self.objects).map(move |number| run.rows(self.first, self.attempt, number))
    }
}

/// The Unix times to which a backup can be restored.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Span {
    /// The first.
    pub from_ms: u64,
    /// The last.
    pub to_ms: u64,
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.from_ms == self.to_ms {
            true => write!(f, "{}", Time(self.to_ms)),
            false => write!(f, "any moment from {} to {}", Time(self.from_ms), Time(self.to_ms)),
        }
    }
}

/// A base, and all changes from before it began.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Chain {
    pub cluster: u64,
    /// The cluster's setting.
    pub keep_tokens_ms: u64,
    /// Each run, and how many of its segments count. The first has the base.
    pub links: Vec<(RunId, u32)>,
    pub span: Span,
    /// Its latest moment. The segments may go on beyond that.
    pub last: Timestamp,
    /// Where the segments end.
    pub cursor: String,
    /// Uncompressed.
    pub base_bytes: u64,
    pub change_bytes: u64,
    /// For how long after its end a following backup can still go on with it.
    pub open_for_ms: u64,
}

impl Chain {
    pub fn base(&self) -> RunId {
        self.links[0].0
    }

    /// The run whose head it is.
    pub fn run(&self) -> RunId {
        self.links[self.links.len() - 1].0
    }

    pub fn segments(&self) -> Vec<String> {
        self.links
            .iter()
            .flat_map(|&(run, count)| (0..count).map(move |number| run.segment(number)))
            .collect()
    }

    /// If so, what has just been added to it may be deleted with it.
    pub async fn is_closed(&self, place: &Place) -> Result<bool> {
        self.has_note(place, RunId::closing).await
    }

    /// Version 1 of the format shows that only by the loss of a closed chain's base.
    async fn is_pruned(&self, place: &Place) -> Result<bool> {
        Ok(self.has_note(place, RunId::pruning).await? || !place.has(&self.base().base()).await?)
    }

    /// Each run has looked at its own parent, so the links between that and the base need no look.
    async fn has_note(&self, place: &Place, name: fn(RunId) -> String) -> Result<bool> {
        let runs = self.links.iter().rev().take(2).map(|&(run, _)| run).chain([self.base()]);
        let looks = BTreeSet::from_iter(runs).into_iter().map(async |run| place.has(&name(run)).await);
        Ok(try_join_all(looks).await?.contains(&true))
    }

    pub async fn pieces(&self, place: &Place) -> Result<Vec<Piece>> {
        let name = self.base().base();
        let pieces: Vec<Piece> = place.get(&name).await?;
        let slots = pieces.iter().flat_map(|piece| piece.first..=piece.last);
        ensure!(slots.eq(0..SLOTS), "the backup is incomplete: {place}/{name} lacks slots");
        Ok(pieces)
    }
}

/// The heads in a place.
pub(crate) struct Archive {
    pub place: Place,
    label: Label,
    /// The heads that runs have finished with, by which the loss of one shows.
    pub finished: Finished,
    /// Why the index cannot be read. Then no chain is sure to be the latest.
    index_damage: Option<anyhow::Error>,
    pub chains: BTreeMap<RunId, Chain>,
    /// The bases that a later one outdates, although their timestamps are larger.
    outdated: BTreeSet<RunId>,
    /// Runs that are under way, were interrupted, or are half deleted.
    pub unfinished: Vec<RunId>,
    pub unreadable: BTreeMap<RunId, anyhow::Error>,
}

impl Archive {
    pub async fn load(place: &Place) -> Result<Self> {
        let has_any = place.has(LABEL).await? || place.children("").await?.contains(&RUNS.to_owned());
        ensure!(has_any, "{place} holds no backup");
        let label: Label = place.get(LABEL).await?;
        let (mut finished, index_damage) = finished::read(place, label.cluster).await?;
        finished.extend(label.latest.map(|run| (run, 0)));
        let names = place.children(RUNS).await?;
        let mut runs = BTreeMap::from_iter(names.iter().filter_map(|name| Some((RunId::parse(name)?, None))));
        runs.extend(finished.iter().map(|&(run, head)| (run, Some(head))));
        let heads = stream::iter(runs)
            .map(async |(run, finished)| (run, read_head(place, &label, run, finished).await));
        let heads: Vec<_> = heads.buffered(AT_ONCE).collect().await;
        let (chains, outdated, unfinished, unreadable) = Default::default();
        let mut archive = Self {
            place: place.clone(),
            label,
            finished,
            index_damage,
            chains,
            outdated,
            unfinished,
            unreadable,
        };
        for (run, head) in heads {
            match head {
                Ok(Some(chain)) => _ = archive.chains.insert(run, chain),
                Ok(None) => archive.unfinished.push(run),
                Err(error) => _ = archive.unreadable.insert(run, error),
            }
        }
        let bases = Vec::from_iter(archive.longest().into_iter().map(Chain::base));
        while let Some(latest) = archive.latest().map(Chain::base).filter(|it| !archive.outdated.contains(it))
        {
            let notes =
                stream::iter(bases.clone()).map(async |base| place.has(&base.outdating(latest)).await);
            if !notes.buffer_unordered(AT_ONCE).try_any(std::future::ready).await? {
                break;
            }
            archive.outdated.insert(latest);
        }
        Ok(archive)
    }

    /// Fails if somebody has taken away the label, without which nothing in the place can be read.
    pub async fn check_label(place: &Place) -> Result<()> {
        ensure!(
            place.has(LABEL).await?,
            "{place}/{LABEL} has been deleted, so nothing there can be restored; give a new place"
        );
        Ok(())
    }

    /// The archive of this cluster. An empty place becomes one.
    pub async fn of_cluster(place: &Place, cluster: u64) -> Result<Self> {
        let is_empty = place.children("").await?.iter().all(|name| name == "lost+found");
        if !place.has(LABEL).await? {
            ensure!(is_empty, "{place} is neither empty nor a backup; give a new place");
            place.put(LABEL, &Label { cluster, latest: None }).await?;
        }
        let archive = Self::load(place).await?;
        ensure!(
            archive.label.cluster == cluster,
            "{place} holds the backups of another cluster; give each its own place, a restored one too"
        );
        // A program that knows only an earlier version would take this one's runs for abandoned. This shuts it out.
        place.put(LABEL, &archive.label).await?;
        Ok(archive)
    }

    pub fn latest(&self) -> Option<&Chain> {
        self.chains.values().max_by_key(|chain| (!self.outdated.contains(&chain.base()), chain.last))
    }

    /// The longest chain on each base, the oldest first.
    pub fn longest(&self) -> Vec<&Chain> {
        let mut chains = Vec::from_iter(self.chains.values());
        chains.sort_by_key(|chain| (chain.base(), std::cmp::Reverse(chain.last)));
        chains.dedup_by_key(|chain| chain.base());
        chains
    }

    /// A line for the user about each of these chains.
    pub fn offers(&self, is_offered: impl Fn(&&Chain) -> bool) -> String {
        let chains = self.longest().into_iter().filter(is_offered);
        chains.map(|chain| format!("\n  --until can restore {}", chain.span)).collect()
    }

    /// The chain for this time, or else the latest. It never falls back on an earlier moment by itself.
    pub fn choose(&self, until_ms: Option<u64>) -> Result<&Chain> {
        let has = |chain: &&Chain, ms| (chain.span.from_ms..=chain.span.to_ms).contains(&ms);
        let chosen = match until_ms {
            Some(ms) => {
                self.chains.values().filter(|chain| has(chain, ms)).max_by_key(|it| (it.base(), it.last))
            }
            None if self.index_damage.is_some() => None,
            None => self.latest().filter(|chain| self.unreadable.range(chain.base()..).next().is_none()),
        };
        chosen.ok_or_else(|| {
            let spans = self.offers(|_| true);
            match (self.unreadable.values().next_back().or(self.index_damage.as_ref()), until_ms) {
                (Some(error), _) => anyhow!("{error:#}{spans}"),
                (None, Some(ms)) if !spans.is_empty() => {
                    anyhow!("{} has no backup of {}{spans}", self.place, Time(ms))
                }
                _ => anyhow!("{} is incomplete: no backup to it has finished", self.place),
            }
        })
    }
}

/// The last head of a run, if that comes after the one with this number. Those that it keeps are consecutive.
async fn later_head(place: &Place, run: RunId, number: u32) -> Result<Option<u32>> {
    let mut last = number + 1;
    if !place.has(&run.head(last)).await? {
        return Ok(None);
    }
    for step in (0..=HEADS_KEPT.ilog2()).rev().map(|bit| 1 << bit) {
        last += if place.has(&run.head(last + step)).await? { step } else { 0 };
    }
    Ok(Some(last))
}

/// The chain of a run that has `finished` with at least this head, if any.
async fn read_head(place: &Place, label: &Label, run: RunId, finished: Option<u32>) -> Result<Option<Chain>> {
    let listed = place.children(&run.heads()).await?.iter().filter_map(|name| name.parse().ok()).max();
    let hint = listed.max(finished);
    let later = later_head(place, run, hint.unwrap_or(0)).await?;
    let known = later.or(hint);
    let name = run.head(known.unwrap_or(0));
    let may_be_gone = async || anyhow::Ok(known.is_none() || place.has(&run.closing()).await?);
    let chain = match place.get::<Option<Chain>>(&name).await {
        Ok(Some(chain)) => chain,
        Ok(None) if may_be_gone().await? => return Ok(None),
        Ok(None) => bail!("a backup cannot be read: {place}/{name} has been replaced by an earlier upload"),
        Err(_) if may_be_gone().await? && !place.has(&name).await? => return Ok(None),
        Err(error) => return Err(error.context("a backup cannot be read")),
    };
    ensure!(chain.cluster == label.cluster, "{place}/{} is from another cluster", run.folder());
    // Version 1 has noted only the last run to finish.
    let has_finished = finished.is_some() || known.is_none();
    let counts = !chain.is_closed(place).await? || (has_finished && !chain.is_pruned(place).await?);
    Ok(counts.then_some(chain))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_type_is_encoded_as_its_golden_file_says() {
        let formats = skein_golden::Formats::default().stored::<Label>().stored::<Chain>().stored::<Piece>();
        let formats = formats.stored::<crate::tail::TailSegment>();
        formats.stored::<finished::Index>().only_of_crate("backup").check("tests/golden");
    }
}
