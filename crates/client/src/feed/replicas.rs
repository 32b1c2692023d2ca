//! Asking the replicas of a shard, one after another.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hyper::{Method, StatusCode};
use skein_data::ShardId;
use tokio::time::timeout;

use super::nodes::Nodes;
use super::request::{Miss, call};
use crate::HttpConnection;

/// How often a replica is asked, unless it has more than one answer holds.
pub(super) const POLL_EVERY: Duration = Duration::from_millis(20);

/// Asking makes a shard tick, so a replica whose log stands still for this long is cut off, stuck or without a leader.
pub(super) const STALLED_AFTER: Duration = Duration::from_millis(1_200);

/// How long a replica gets to answer at first. That doubles whenever all have failed, since a link may just be slow.
const PATIENCE: Duration = Duration::from_secs(1);
const MAX_DOUBLINGS: usize = 4;

/// The replicas of one shard, of which one is in use.
#[derive(Debug)]
pub(super) struct Replicas {
    pub shard: ShardId,
    nodes: Arc<Nodes>,
    /// Counts from the last, because the first usually leads.
    turn: usize,
    connection: Option<HttpConnection>,
    /// How many have been given up since one was of use.
    pub failures: usize,
}

impl Replicas {
    pub fn new(nodes: Arc<Nodes>, shard: ShardId) -> Self {
        Self { shard, nodes, turn: 0, connection: None, failures: 0 }
    }

    /// The address of the one in use, and how many there are.
    pub fn current(&self) -> (Option<String>, usize) {
        let directory = self.nodes.directory();
        let all = directory.holders(self.shard);
        (all.iter().rev().nth(self.turn % all.len().max(1)).cloned(), all.len())
    }

    /// Sends the one in use a request about the shard's changes.
    pub async fn ask(
        &mut self,
        method: Method,
        request: &str,
        body: Bytes,
    ) -> Result<(StatusCode, Bytes), Miss> {
        let (Some(address), count) = self.current() else {
            return Err(Miss::Passing(format!("no node of shard {} is known", self.shard)));
        };
        let path = format!("/changes/{}/{}/{request}", self.nodes.directory().cluster, self.shard);
        let patience = PATIENCE * (1 << MAX_DOUBLINGS.min(self.failures / count));
        call(
            &mut self.connection,
            (&address, self.nodes.credentials.as_ref()),
            (method, &path, body),
            patience,
        )
        .await
    }

    /// Turns to the next. After all have failed it pauses, and looks for others.
    pub async fn give_up(&mut self) {
        (self.turn, self.failures, self.connection) = (self.turn + 1, self.failures + 1, None);
        if self.failures.is_multiple_of(self.current().1.max(1)) {
            tokio::time::sleep(PATIENCE / 10).await;
            _ = timeout(PATIENCE, self.nodes.refresh()).await;
        }
    }
}
