//! What a place holds. This is a stored format.
//!
//! ```text
//! skein-backup            the Label
//! runs/RUN/head           the Chain that ends with this run, or none yet
//! runs/RUN/base           its Pieces, if it has taken a base
//! runs/RUN/rows/SLOT-A-N  the Rows of the piece that begins at that slot
//! runs/RUN/changes/N      a segment: the Parts of consecutive transactions
//! closed/RUN              nothing: pruning has been about to delete this run
//! ```
//!
//! A **run** is one command's work, and only that command writes to its folder. So commands need no lock. It writes its head before anything else,
//! and again after whatever the head names. So whenever it is killed, what the head names is there, and anything that is missing has been lost.
//!
//! Only pruning touches the folders of others, and a stalled command may still add to the chain that it deletes. So pruning **closes** a base
//! before it reads the heads for the last time, and a command looks for that after it has written a head. At least one of them sees the other.
//! A head whose base is closed and gone counts for nothing. Nor does a label whose run is closed and gone.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use skein_data::{Change, SLOTS, ShardId, Timestamp};
use skein_format::PieceSource;

use crate::place::Place;
use crate::progress::{Time, now_ms};

const LABEL: &str = "skein-backup";
const RUNS: &str = "runs";
const CLOSED: &str = "closed";

/// How many objects are read or deleted at once.
pub(crate) const AT_ONCE: usize = 16;

/// What one transaction has changed on each shard.
pub(crate) type Parts = Vec<(ShardId, Change)>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Label {
    pub cluster: u64,
    /// The last run to have finished, by which the loss of its whole folder shows.
    pub latest: Option<RunId>,
}

impl Label {
    pub async fn save(&self, place: &Place) -> Result<()> {
        place.put(LABEL, self).await
    }
}

/// A Unix time in milliseconds, and then some random bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RunId(pub u64);

impl RunId {
    pub fn new() -> Self {
        const RANDOM_BITS: u32 = 20;
        Self(now_ms() << RANDOM_BITS | fastrand::u64(..1 << RANDOM_BITS))
    }

    pub fn folder(self) -> String {
        format!("{RUNS}/{:016x}", self.0)
    }

    pub fn head(self) -> String {
        self.folder() + "/head"
    }

    pub fn base(self) -> String {
        self.folder() + "/base"
    }

    pub fn closing(self) -> String {
        format!("{CLOSED}/{:016x}", self.0)
    }

    pub fn rows(self, slot: u16, attempt: u32, number: u32) -> String {
        format!("{}/rows/{slot:05}-{attempt}-{number}", self.folder())
    }

    pub fn segment(self, number: u32) -> String {
        format!("{}/changes/{number:08}", self.folder())
    }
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

    pub fn segments(&self) -> Vec<String> {
        self.links
            .iter()
            .flat_map(|&(run, count)| (0..count).map(move |number| run.segment(number)))
            .collect()
    }

    /// If so, what has just been added to it may be deleted with it.
    pub async fn is_closed(&self, place: &Place) -> Result<bool> {
        place.has(&self.base().closing()).await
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
    pub label: Label,
    pub chains: BTreeMap<RunId, Chain>,
    /// Runs that are under way, were interrupted, or are half deleted.
    pub unfinished: Vec<RunId>,
    pub unreadable: BTreeMap<RunId, anyhow::Error>,
}

impl Archive {
    pub async fn load(place: &Place) -> Result<Self> {
        let has_any = place.children("").await?.iter().any(|name| [LABEL, RUNS].contains(&&**name));
        ensure!(has_any, "{place} holds no backup");
        let label: Label = place.get(LABEL).await?;
        let names = place.children(RUNS).await?;
        let runs = names.iter().filter_map(|name| u64::from_str_radix(name, 16).ok().map(RunId));
        let heads = stream::iter(BTreeSet::from_iter(runs.chain(label.latest)))
            .map(async |run| (run, read_head(place, &label, run).await));
        let heads: Vec<_> = heads.buffered(AT_ONCE).collect().await;
        let (chains, unfinished, unreadable) = Default::default();
        let mut archive = Self { place: place.clone(), label, chains, unfinished, unreadable };
        for (run, head) in heads {
            match head {
                Ok(Some(chain)) => _ = archive.chains.insert(run, chain),
                Ok(None) => archive.unfinished.push(run),
                Err(error) => _ = archive.unreadable.insert(run, error),
            }
        }
        Ok(archive)
    }

    /// The archive of this cluster. An empty place becomes one.
    pub async fn of_cluster(place: &Place, cluster: u64) -> Result<Self> {
        let names = place.children("").await?;
        if names.iter().all(|name| name == "lost+found") {
            Label { cluster, latest: None }.save(place).await?;
        } else {
            ensure!(
                names.iter().any(|name| name == LABEL),
                "{place} is neither empty nor a backup; give a new place"
            );
        }
        let archive = Self::load(place).await?;
        ensure!(
            archive.label.cluster == cluster,
            "{place} holds the backups of another cluster; give each its own place, a restored one too"
        );
        Ok(archive)
    }

    pub fn latest(&self) -> Option<&Chain> {
        self.chains.values().max_by_key(|chain| chain.last)
    }

    /// The longest chain on each base, the oldest first.
    pub fn longest(&self) -> Vec<&Chain> {
        let mut chains = Vec::from_iter(self.chains.values());
        chains.sort_by_key(|chain| (chain.base(), std::cmp::Reverse(chain.last)));
        chains.dedup_by_key(|chain| chain.base());
        chains
    }

    /// The chain for this time, or else the latest. It never falls back on an earlier moment by itself.
    pub fn choose(&self, until_ms: Option<u64>) -> Result<&Chain> {
        let has = |chain: &&Chain, ms| (chain.span.from_ms..=chain.span.to_ms).contains(&ms);
        let chosen = match until_ms {
            Some(ms) => self.longest().into_iter().rfind(|chain| has(chain, ms)),
            None => self.latest().filter(|chain| self.unreadable.range(chain.base()..).next().is_none()),
        };
        chosen.ok_or_else(|| {
            let spans = String::from_iter(
                self.longest().iter().map(|chain| format!("\n  --until can restore {}", chain.span)),
            );
            match (self.unreadable.values().next_back(), until_ms) {
                (Some(error), _) => anyhow!("{error:#}{spans}"),
                (None, Some(ms)) if !spans.is_empty() => {
                    anyhow!("{} has no backup of {}{spans}", self.place, Time(ms))
                }
                _ => anyhow!("{} is incomplete: no backup to it has finished", self.place),
            }
        })
    }
}

async fn read_head(place: &Place, label: &Label, run: RunId) -> Result<Option<Chain>> {
    let may_be_gone = async || anyhow::Ok(label.latest != Some(run) || place.has(&run.closing()).await?);
    match place.get::<Option<Chain>>(&run.head()).await {
        Ok(Some(chain)) if chain.cluster != label.cluster => {
            bail!("{place}/{} is from another cluster", run.folder())
        }
        Ok(Some(chain)) if chain.is_closed(place).await? && !place.has(&chain.base().base()).await? => {
            Ok(None)
        }
        // A kill can leave an empty folder, and a stalled command can name a pruned run in the label.
        Err(_) if may_be_gone().await? && place.objects(&run.folder()).await?.is_empty() => Ok(None),
        head => head.context("a backup cannot be read"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_type_is_encoded_as_its_golden_file_says() {
        let formats = skein_golden::Formats::default().stored::<Label>().stored::<Chain>().stored::<Piece>();
        formats.only_of_crate("backup").check("tests/golden");
    }
}
