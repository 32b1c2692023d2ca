//! Verifying and pruning backups.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::archive::{AT_ONCE, Archive, Chain, RunId, Span};
use crate::place::Place;
use crate::progress::{Progress, now_ms};
use crate::replay::{Cut, Replay};

/// An unfinished run that has written nothing for this long is taken to be dead.
const ABANDONED_AFTER_MS: u64 = 3_600_000;

/// The head is emptied first and deleted last, so an interruption leaves a run that merely looks unfinished.
pub(crate) async fn delete(place: &Place, runs: &[RunId]) -> Result<()> {
    for run in runs.iter().rev() {
        place.put(&run.head(), &None::<Chain>).await?;
    }
    for run in runs {
        let names = place.objects(&run.folder()).await?.into_iter().map(|object| object.location.to_string());
        let names = Vec::from_iter(names.filter(|name| *name != run.head()));
        stream::iter(names)
            .map(Ok)
            .try_for_each_concurrent(AT_ONCE, async |name| place.delete(&name).await)
            .await?;
        place.delete(&run.head()).await?;
    }
    Ok(())
}

impl Place {
    /// Reads all backups, and returns what they can restore. Any damage is an error.
    pub async fn verify(&self, progress: &Progress) -> Result<Vec<Span>> {
        let mut archive = Archive::load(self).await?;
        archive.unreadable.pop_last().map_or(Ok(()), |(_, error)| Err(error))?;
        archive.choose(None)?;
        for chain in archive.longest() {
            Replay::checked(self, chain, Cut::end_of(chain), progress).await?;
        }
        Ok(spans(&archive))
    }

    /// Deletes what is needed neither for the latest backup, nor for any moment within `keep`. Returns how many runs that was, and what is left.
    pub async fn prune(&self, keep: Duration, progress: &Progress) -> Result<(usize, Vec<Span>)> {
        let archive = Archive::load(self).await?;
        let plan = Plan::new(&archive, keep).await?;
        if plan.runs.is_empty() {
            return Ok((0, spans(&archive)));
        }
        let latest = archive.choose(None)?;
        Replay::checked(self, latest, Cut::end_of(latest), progress).await.context("nothing was deleted")?;
        for run in plan.bases.union(&plan.runs) {
            self.put(&run.closing(), &()).await?;
        }
        let again = Plan::new(&Archive::load(self).await?, keep).await?;
        for base in &plan.bases & &again.bases {
            self.delete(&base.base()).await?;
        }
        let runs = Vec::from_iter(&plan.runs & &again.runs);
        delete(self, &runs).await?;
        Ok((runs.len(), spans(&Archive::load(self).await?)))
    }
}

fn spans(archive: &Archive) -> Vec<Span> {
    archive.longest().iter().map(|chain| chain.span).collect()
}

/// What pruning may delete.
struct Plan {
    runs: BTreeSet<RunId>,
    /// Those of them on which chains are based.
    bases: BTreeSet<RunId>,
}

impl Plan {
    async fn new(archive: &Archive, keep: Duration) -> Result<Self> {
        let now_ms = now_ms();
        let is_kept = |(run, chain): &(&RunId, &Chain)| {
            u128::from(chain.span.to_ms) + keep.as_millis().max(chain.open_for_ms.into()) >= now_ms.into()
                || Some(**run) == archive.label.latest
        };
        let kept = archive.chains.iter().filter(is_kept).map(|(_, chain)| chain.base());
        let kept = BTreeSet::from_iter(kept.chain([archive.choose(None)?.base()]));
        let chains = archive.chains.values().filter(|chain| kept.contains(&chain.base()));
        let needed = BTreeSet::from_iter(chains.flat_map(|chain| &chain.links).map(|&(run, _)| run));
        let mut runs = BTreeSet::from_iter(archive.chains.keys().copied());
        for &run in archive.unfinished.iter().chain(archive.unreadable.keys()) {
            let idle_ms = if archive.unreadable.contains_key(&run) { keep.as_millis() as u64 } else { 0 };
            let since_ms = now_ms.saturating_sub(idle_ms.max(ABANDONED_AFTER_MS)) as i64;
            let objects = archive.place.objects(&run.folder()).await?;
            runs.extend(
                objects.iter().all(|it| it.last_modified.timestamp_millis() < since_ms).then_some(run),
            );
        }
        Ok(Self {
            runs: &runs - &needed,
            bases: &BTreeSet::from_iter(archive.chains.values().map(Chain::base)) - &kept,
        })
    }
}
