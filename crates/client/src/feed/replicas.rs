//! Finding the replicas of a shard, and asking one after another.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use hyper::{Method, StatusCode};
use skein_changes::Directory;
use skein_data::ShardId;
use tokio::time::timeout;

use super::error::FeedError;
use crate::{Credentials, HttpConnection};

/// How long a replica gets to answer at first. That doubles whenever all have failed, since a link may just be slow.
const PATIENCE: Duration = Duration::from_secs(1);
const MAX_DOUBLINGS: usize = 4;

/// A frame has all the changes of a block, which can be far larger than the block.
const MAX_ANSWER_BYTES: usize = 2 << 30;

/// Why a node has not given what was asked.
#[derive(Debug)]
pub(super) enum Miss {
    /// Another attempt may succeed.
    Passing(String),
    /// It lacks some of the changes.
    Gap,
    Fatal(FeedError),
}

/// A cluster's nodes, as far as they are known.
#[derive(Debug)]
pub(super) struct Nodes {
    pub credentials: Option<Credentials>,
    directory: Mutex<Arc<Directory>>,
}

pub(super) async fn call(
    connection: &mut Option<HttpConnection>,
    (address, credentials): (&str, Option<&Credentials>),
    (method, path, body): (Method, &str, Bytes),
    patience: Duration,
) -> Result<(StatusCode, Bytes), Miss> {
    let kept = connection.take();
    let exchange = async {
        let mut open = match kept {
            Some(open) => open,
            None => HttpConnection::open(address, credentials).await?,
        };
        open.call(method, path, body, MAX_ANSWER_BYTES).await.map(|answer| (open, answer))
    };
    let answer =
        timeout(patience, exchange).await.unwrap_or_else(|_| Err(std::io::ErrorKind::TimedOut.into()));
    let (open, (status, body)) = answer.map_err(|error| Miss::Passing(format!("{address}: {error}")))?;
    *connection = Some(open);
    let reason = || {
        format!(
            "{address} answers: {} ({status})",
            String::from_utf8_lossy(&body[..body.len().min(300)]).trim()
        )
    };
    match status {
        StatusCode::OK | StatusCode::GONE => Ok((status, body)),
        StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => Err(Miss::Fatal(FeedError::Refused(reason()))),
        _ => Err(Miss::Passing(reason())),
    }
}

impl Nodes {
    /// Asks the node with this HTTP address.
    pub async fn fetch(
        address: &str,
        credentials: Option<&Credentials>,
        patience: Duration,
    ) -> Result<Self, Miss> {
        let (_, body) =
            call(&mut None, (address, credentials), (Method::GET, "/changes", Bytes::new()), patience)
                .await?;
        let directory: Directory = postcard::from_bytes(&body)
            .map_err(|_| Miss::Passing(format!("{address} is not a node of Skein")))?;
        Ok(Self { credentials: credentials.cloned(), directory: Mutex::new(Arc::new(directory)) })
    }

    pub fn directory(&self) -> Arc<Directory> {
        self.directory.lock().expect("nothing panics with this lock").clone()
    }

    /// Takes in what some node has said.
    pub fn learn(&self, directory: Arc<Directory>) {
        if directory.cluster == self.directory().cluster {
            *self.directory.lock().expect("nothing panics with this lock") = directory;
        }
    }

    /// Asks any one node, since servers may have been replaced and shards added.
    async fn refresh(&self) {
        let directory = self.directory();
        if let Some(address) = fastrand::choice(Vec::from_iter(directory.nodes.values().flatten()))
            && let Ok(fresh) = Self::fetch(address, self.credentials.as_ref(), PATIENCE).await
        {
            self.learn(fresh.directory());
        }
    }
}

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
            self.nodes.refresh().await;
        }
    }
}
