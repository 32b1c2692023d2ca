//! Which runs have finished, and with which heads.
//!
//! That is kept twice. Each run leaves a note under a name of its own, which no other write can undo, but which only a listing shows. And the
//! **index** names them all, so that no listing need be whole. A late upload can set the index back, but then the notes are still there.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::place::{AT_ONCE, Place};
use crate::run_id::{FINISHED, RunId};

const INDEX: &str = "index";

/// How often a run writes the index while others keep finishing. Each of those writes it too.
const MAX_WRITES: usize = 5;

pub(crate) type Finished = BTreeSet<(RunId, u32)>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Index {
    cluster: u64,
    finished: Vec<(RunId, u32)>,
}

/// A place that only earlier releases have written to has none.
async fn indexed(place: &Place, cluster: u64) -> Result<Result<Finished>> {
    if !place.has(INDEX).await? {
        return Ok(Ok(Finished::new()));
    }
    Ok(place.get(INDEX).await.and_then(|index: Index| match index.cluster == cluster {
        true => Ok(Finished::from_iter(index.finished)),
        false => Err(anyhow!("{place}/{INDEX} is from another cluster")),
    }))
}

/// All that have not been pruned, and why that may lack some, if the index cannot be read.
pub(crate) async fn read(place: &Place, cluster: u64) -> Result<(Finished, Option<anyhow::Error>)> {
    let parse = |name: &String| {
        let (run, head) = name.split_once('-')?;
        Some((RunId::parse(run)?, head.parse().ok()?))
    };
    let mut finished = Finished::from_iter(place.children(FINISHED).await?.iter().filter_map(parse));
    let unlisted = match indexed(place, cluster).await? {
        Ok(indexed) => &indexed - &finished,
        Err(error) => return Ok((finished, Some(error))),
    };
    let unless_pruned =
        async |it: (RunId, u32)| anyhow::Ok((!place.has(&it.0.pruning()).await?).then_some(it));
    let kept: Vec<_> =
        stream::iter(unlisted).map(unless_pruned).buffer_unordered(AT_ONCE).try_collect().await?;
    finished.extend(kept.into_iter().flatten());
    Ok((finished, None))
}

/// Notes that a run has finished with this head. It looks again after it has written the index, since it may have overwritten another run's.
pub(crate) async fn note(place: &Place, cluster: u64, own @ (run, head): (RunId, u32)) -> Result<()> {
    place.note(&run.finishing(head)).await?;
    let mut written = Finished::new();
    for _ in 0..MAX_WRITES {
        let (mut finished, _) = read(place, cluster).await?;
        finished.insert(own);
        if finished == written {
            break;
        }
        place.put(INDEX, &Index { cluster, finished: finished.iter().copied().collect() }).await?;
        written = finished;
    }
    Ok(())
}
