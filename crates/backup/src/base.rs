//! Copying a base: every slot once, from a follower of whichever shard has it just then.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use skein_cluster::{ClusterStatus, NodeReport, Role};
use skein_data::{SLOTS, ShardId};
use skein_format::PieceFrame;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::archive::{Piece, RunId};
use crate::nodes::{Nodes, Patience};
use crate::place::{Place, pack};
use crate::progress::Progress;

/// How many objects of all shards are uploaded at once. More would not fill a link any better, and each would take longer on a narrow one.
const UPLOADS: usize = 8;

/// How many shards are copied at once, which bounds the memory.
const SHARES: usize = 32;

/// How many objects of one shard may wait for their upload. A whole piece fits, since a node gives up on one that is not taken.
const WAITING: usize = 11;

#[derive(Clone)]
pub(crate) struct Copier {
    pub nodes: Nodes,
    pub place: Place,
    pub run: RunId,
    /// The run archives the changes after this counter.
    pub resolved: u64,
    pub progress: Progress,
}

/// What has been copied of the slots that one shard had at the start.
struct Share {
    pieces: Vec<Piece>,
    bytes: u64,
    uploads: JoinSet<Result<()>>,
    /// The turns to upload, which all shares have in common.
    turns: Arc<Semaphore>,
    /// The objects of the attempt at the next piece.
    objects: u32,
    /// How many attempts have ended.
    attempt: u32,
}

impl Share {
    fn new(turns: Arc<Semaphore>) -> Self {
        Self { pieces: Vec::new(), bytes: 0, uploads: JoinSet::new(), turns, objects: 0, attempt: 0 }
    }

    async fn await_uploads(&mut self, until_left: usize) -> Result<()> {
        while self.uploads.len() > until_left {
            self.uploads.join_next().await.expect("there is one")??;
        }
        Ok(())
    }
}

fn owner(status: &ClusterStatus, slot: u16) -> Option<ShardId> {
    let has_it = |&[first, last]: &[u16; 2]| (first..=last).contains(&slot);
    status.shards.iter().find(|shard| shard.slots.iter().any(has_it)).map(|shard| shard.id)
}

/// Divides all slots by their owners. Those without a known one are a share like any other.
fn divide(owner: impl Fn(u16) -> Option<ShardId>) -> impl Iterator<Item = Vec<[u16; 2]>> {
    let mut shares = BTreeMap::<_, Vec<_>>::new();
    for run in Vec::from_iter(0..SLOTS).chunk_by(|&one, &next| owner(one) == owner(next)) {
        shares.entry(owner(run[0])).or_default().push([run[0], run[run.len() - 1]]);
    }
    shares.into_values()
}

impl Copier {
    /// Returns the base's uncompressed size.
    pub async fn copy(&self) -> Result<u64> {
        let status = self.nodes.status().await?;
        let (mut waiting, turns) = (divide(|slot| owner(&status, slot)), Arc::new(Semaphore::new(UPLOADS)));
        let copy = |ranges| self.clone().copy_share(ranges, Share::new(turns.clone()));
        let mut shares = JoinSet::from_iter(waiting.by_ref().take(SHARES).map(copy));
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        while let Some(share) = shares.join_next().await {
            shares.extend(waiting.next().map(copy));
            let share = share??;
            pieces.extend(share.pieces);
            bytes += share.bytes;
        }
        pieces.sort_by_key(|piece| piece.first);
        self.place.put(&self.run.base(), &pieces).await?;
        Ok(bytes)
    }

    async fn copy_share(self, ranges: Vec<[u16; 2]>, mut share: Share) -> Result<Share> {
        let mut node = None;
        for [mut first, last] in ranges {
            while first <= last {
                share.await_uploads(2).await?;
                let piece = self.copy_piece([first, last], &mut node, &mut share).await?;
                first = piece.last + 1;
                share.pieces.push(piece);
            }
        }
        share.await_uploads(0).await?;
        Ok(share)
    }

    /// Begins with `node`, and leaves there the one that has served.
    async fn copy_piece(
        &self,
        slots @ [first, _]: [u16; 2],
        node: &mut Option<NodeReport>,
        share: &mut Share,
    ) -> Result<Piece> {
        let (mut patience, mut failed) = (Patience::default(), Vec::new());
        loop {
            if node.is_none() {
                *node = self.choose(first, &failed).await?;
            }
            let attempt = match node {
                Some(node) => self.attempt(node, slots, share).await?,
                None => Err(anyhow::anyhow!("no replica of its shard is active")),
            };
            let (objects, ended) = (std::mem::take(&mut share.objects), share.attempt);
            share.attempt += 1;
            let Err(error) = attempt else { return attempt };
            failed.extend(node.take().map(|node| node.id));
            share.await_uploads(0).await?;
            for number in 0..objects {
                self.place.delete(&self.run.rows(first, ended, number)).await?;
            }
            if objects > 0 {
                patience.renew();
            }
            patience.bear(error).await.with_context(|| format!("cannot copy slot {first}"))?;
        }
    }

    /// The replica of the slot's owner that has failed least, and of those a follower.
    async fn choose(&self, slot: u16, failed: &[String]) -> Result<Option<NodeReport>> {
        let status = self.nodes.status().await?;
        let owner = owner(&status, slot);
        let active = status
            .shards
            .iter()
            .filter(|shard| Some(shard.id) == owner)
            .flat_map(|shard| &shard.nodes)
            .filter(|node| node.is_active());
        let rank = |node: &&NodeReport| {
            (failed.iter().filter(|id| **id == node.id).count(), node.role == Some(Role::Leader))
        };
        Ok(active.min_by_key(rank).cloned())
    }

    /// The outer error is the place's, and the inner one the node's.
    async fn attempt(
        &self,
        node: &NodeReport,
        slots @ [first, _]: [u16; 2],
        share: &mut Share,
    ) -> Result<Result<Piece>> {
        let mut stream = match self.nodes.piece(node, slots, self.resolved, !self.progress.has_limit()).await
        {
            Ok(stream) => stream,
            Err(error) => return Ok(Err(error)),
        };
        loop {
            let rows = match stream.next().await {
                Ok(PieceFrame::Rows(rows)) => rows,
                Ok(PieceFrame::End { last, source }) => {
                    return Ok(Ok(Piece {
                        first,
                        last,
                        source,
                        attempt: share.attempt,
                        objects: share.objects,
                    }));
                }
                Err(error) => return Ok(Err(error)),
            };
            share.bytes += rows.cost().bytes;
            self.progress.advance(rows.cost().bytes).await;
            share.await_uploads(WAITING - 1).await?;
            let (place, name) = (self.place.clone(), self.run.rows(first, share.attempt, share.objects));
            let turns = share.turns.clone();
            share.uploads.spawn(async move {
                let encoded = postcard::to_stdvec(&rows)?;
                drop(rows);
                let (object, _turn) = (pack(&name, encoded).await?, turns.acquire().await?);
                place.write(&name, object).await
            });
            share.objects += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_for_which_the_status_shows_no_owner_are_copied_too() {
        let shares = divide(|slot| (100..200).contains(&slot).then_some(0));
        assert_eq!(Vec::from_iter(shares), [vec![[0, 99], [200, SLOTS - 1]], vec![[100, 199]]]);
    }
}
