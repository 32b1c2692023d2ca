//! Verifying and pruning backups.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::archive::{Archive, Chain, RunId, Span};
use crate::place::{AT_ONCE, Place};
use crate::progress::{Progress, now_ms};
use crate::replay::{Cut, Replay};

/// An unfinished run that has written nothing for this long is taken to be dead.
const ABANDONED_AFTER_MS: u64 = 3_600_000;

/// Deletes the folder of a run whose heads count for nothing.
pub(crate) async fn delete(place: &Place, run: RunId) -> Result<()> {
    let objects = stream::iter(place.objects(&run.folder()).await?).map(Ok);
    objects.try_for_each_concurrent(AT_ONCE, async |it| place.delete(it.location.as_ref()).await).await
}

impl Place {
    /// Reads all backups, and returns what they can restore. Any damage is an error.
    pub async fn verify(&self, progress: &Progress) -> Result<Vec<Span>> {
        let mut archive = Archive::load(self).await?;
        archive.unreadable.pop_last().map_or(Ok(()), |(_, error)| Err(error))?;
        archive.choose(None)?;
        for chain in archive.longest() {
            Replay::checked(self, chain, Cut::Beyond(chain.last), progress).await?;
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
        Replay::checked(self, latest, Cut::Beyond(latest.last), progress)
            .await
            .context("nothing was deleted")?;
        for run in plan.bases.union(&plan.runs) {
            self.note(&run.closing()).await?;
        }
        let again = Plan::new(&Archive::load(self).await?, keep).await?;
        let runs = &plan.runs & &again.runs;
        for run in runs.union(&(&plan.bases & &again.bases)) {
            self.note(&run.pruning()).await?;
        }
        for (run, head) in archive.finished.iter().filter(|(run, _)| runs.contains(run)) {
            self.delete(&run.finishing(*head)).await?;
        }
        for &run in &runs {
            delete(self, run).await?;
        }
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
        let is_recent = |chain: &&Chain| {
            u128::from(chain.span.to_ms) + keep.as_millis().max(chain.open_for_ms.into()) >= now_ms.into()
        };
        let mut kept = BTreeSet::from_iter(archive.chains.values().filter(is_recent).map(Chain::base));
        kept.insert(archive.choose(None)?.base());
        // An older chain that is being followed reaches further than a base that has just been taken.
        kept.extend(
            archive.finished.iter().filter_map(|(run, _)| archive.chains.get(run)).map(Chain::base).max(),
        );
        let chains = archive.chains.values().filter(|chain| kept.contains(&chain.base()));
        let needed = BTreeSet::from_iter(chains.flat_map(|chain| &chain.links).map(|&(run, _)| run));
        let mut runs = BTreeSet::from_iter(archive.chains.keys().copied());
        for &run in archive.unfinished.iter().chain(archive.unreadable.keys()) {
            let is_unreadable = archive.unreadable.contains_key(&run);
            let idle_ms = if is_unreadable { keep.as_millis() as u64 } else { 0 };
            let since_ms = now_ms.saturating_sub(idle_ms.max(ABANDONED_AFTER_MS)) as i64;
            let objects = archive.place.objects(&run.folder()).await?;
            let written_ms = objects.iter().map(|it| it.last_modified.timestamp_millis()).max();
            // A run that has just begun has a folder before it has an object.
            let is_dead = written_ms.map_or(is_unreadable, |ms| ms < since_ms);
            let cannot_finish = !is_unreadable && archive.place.has(&run.closing()).await?;
            runs.extend((is_dead || cannot_finish).then_some(run));
        }
        let runs = &runs - &needed;
        // Only its head could tell which runs it rests on.
        if let Some((_, error)) = archive.unreadable.iter().find(|(run, _)| !runs.contains(run)) {
            ensure!(
                !runs.iter().any(|run| archive.chains.contains_key(run)),
                "nothing was deleted, since a backup that is to be kept may need it: {error:#}"
            );
        }
        Ok(Self { runs, bases: &BTreeSet::from_iter(archive.chains.values().map(Chain::base)) - &kept })
    }
}

#[cfg(test)]
mod tests {
    use skein_data::{Key, RowsBuilder, SLOTS, Timestamp};

    use super::*;
    use crate::archive::Piece;

    /// Writes a full backup whose checksums are right. Its only piece ends with the slot `last`, and names these keys.
    async fn write(place: &Place, run: RunId, last: u16, keys: &[&'static str]) -> Result<()> {
        Archive::of_cluster(place, 0).await?;
        let mut rows = RowsBuilder::default();
        keys.iter().for_each(|&key| rows.push(&Key::data(key), None));
        place.put(&run.rows(0, 0, 0), &rows.finish()).await?;
        let piece = Piece { first: 0, last, source: Default::default(), attempt: 0, objects: 1 };
        place.put(&run.base(), &vec![piece]).await?;
        let last = Timestamp { counter: run.0, shard: 0 };
        place.put(&run.head(1), &Some(Chain { links: vec![(run, 0)], last, ..Chain::default() })).await?;
        crate::finished::note(place, 0, (run, 1)).await
    }

    fn quiet() -> Progress {
        Progress::new(|_| {}, None)
    }

    #[tokio::test]
    async fn a_backup_that_cannot_be_restored_neither_verifies_nor_displaces_a_good_one() -> Result<()> {
        for (last, keys, flaw) in
            [(SLOTS / 2, &[][..], "lacks slots"), (SLOTS - 1, &["a", "b"], "out of order")]
        {
            let place = Place::in_memory();
            write(&place, RunId(1), SLOTS - 1, &[]).await?;
            place.verify(&quiet()).await?;
            write(&place, RunId(2), last, keys).await?;
            assert!(place.verify(&quiet()).await.unwrap_err().to_string().contains(flaw));
            assert!(
                place.prune(Duration::ZERO, &quiet()).await.is_err() && place.has(&RunId(1).base()).await?
            );
            write(&place, RunId(3), SLOTS - 1, &[]).await?;
            assert_eq!(place.prune(Duration::ZERO, &quiet()).await?.0, 2);
            place.verify(&quiet()).await?;
        }
        Ok(())
    }

    #[tokio::test]
    async fn no_base_is_pruned_while_a_recent_run_that_may_need_it_cannot_be_read() -> Result<()> {
        let (place, [base, recent, latest]) = (Place::in_memory(), [1, 2, 3].map(RunId));
        write(&place, base, SLOTS - 1, &[]).await?;
        write(&place, latest, SLOTS - 1, &[]).await?;
        place.put(&recent.head(1), &"no chain").await?;
        crate::finished::note(&place, 0, (recent, 1)).await?;
        let pruned = place.prune(Duration::from_secs(60), &quiet()).await;
        assert!(place.has(&base.base()).await?, "the base has been deleted");
        assert!(format!("{:#}", pruned.unwrap_err()).contains("cannot be read"));
        Ok(())
    }

    #[tokio::test]
    async fn nothing_rests_on_a_listing_being_whole() -> Result<()> {
        for names in 0..4 {
            let (place, last) = (Place::in_memory().listing_only(names), RunId(5));
            for run in 1..=last.0 {
                write(&place, RunId(run), SLOTS - 1, &[]).await?;
            }
            // The last one has gone on following.
            for head in 2..=200 {
                let (links, counter) = (vec![(last, 0)], u64::from(head) + 9);
                let chain = Chain { links, last: Timestamp { counter, shard: 0 }, ..Chain::default() };
                place.put(&last.head(head), &Some(chain)).await?;
            }
            let latest = async || anyhow::Ok(Archive::load(&place).await?.choose(None)?.last.counter);
            assert_eq!((latest().await?, place.verify(&quiet()).await?.len()), (209, 5));
            place.note(&RunId(4).outdating(last)).await?;
            assert_eq!(latest().await?, 4);
            place.delete(&RunId(4).outdating(last)).await?;
            assert_eq!(place.prune(Duration::ZERO, &quiet()).await?.0, 4);
            assert_eq!((latest().await?, place.verify(&quiet()).await?.len()), (209, 1));
        }
        Ok(())
    }

    #[tokio::test]
    async fn an_index_that_arrives_late_hides_no_backup() -> Result<()> {
        let place = Place::in_memory();
        write(&place, RunId(1), SLOTS - 1, &[]).await?;
        let early: crate::finished::Index = place.get("index").await?;
        write(&place, RunId(2), SLOTS - 1, &[]).await?;
        place.put("index", &early).await?;
        assert_eq!(Archive::load(&place).await?.choose(None)?.base(), RunId(2));
        Ok(())
    }

    #[tokio::test]
    async fn the_late_head_of_a_run_that_was_pruned_as_abandoned_counts_for_nothing() -> Result<()> {
        let (place, late) = (Place::in_memory(), RunId(2));
        write(&place, RunId(1), SLOTS - 1, &[]).await?;
        place.note(&late.closing()).await?;
        let (links, last) = (vec![(RunId(1), 0), (late, 1)], Timestamp { counter: 2, shard: 0 });
        place.put(&late.head(1), &Some(Chain { links, last, ..Chain::default() })).await?;
        place.verify(&quiet()).await.map(drop)
    }
}
