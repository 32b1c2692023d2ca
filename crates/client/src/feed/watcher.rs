//! Asking a shard without slots whether it has changed nothing.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hyper::Method;
use skein_changes::{ENOUGH_BYTES, Frame, Sign, Want};
use skein_data::ShardId;
use tokio::time::Instant;

use super::doubts::latest_doubt;
use super::error::FeedError;
use super::nodes::Nodes;
use super::replicas::{POLL_EVERY, Replicas, STALLED_AFTER};
use super::request::Miss;

/// The feed waits this long for such a shard. It may be down for days, or not be started yet, and the cluster serves without it.
const SILENT_AFTER: Duration = Duration::from_secs(5);

/// Fetches the signs of one of a merge's [bystanders](skein_changes::Merge::bystanders).
#[derive(Debug)]
pub(super) struct Watcher {
    pub replicas: Replicas,
    nodes: Arc<Nodes>,
    name: Arc<str>,
    due: Instant,
    /// When it last got further.
    heard: Instant,
    /// When it did that, or turned to another replica.
    turned: Instant,
    reason: String,
    /// The [latest doubt](latest_doubt), if that has been asked for since it last got further.
    doubt: Option<u64>,
    /// The reader's position when it last got further. It may have got far beyond that, as while another shard was down.
    heard_at: u64,
}

impl Watcher {
    pub fn new(nodes: Arc<Nodes>, name: Arc<str>, shard: ShardId) -> Self {
        let (replicas, now) = (Replicas::new(nodes.clone(), shard), Instant::now());
        let (reason, doubt, heard_at) = (String::new(), None, u64::MAX);
        Self { replicas, nodes, name, due: now, heard: now, turned: now, reason, doubt, heard_at }
    }

    /// Why it has got no further for some seconds, if that is so.
    pub fn delay(&self) -> Option<&String> {
        (self.heard.elapsed() > 2 * STALLED_AFTER).then_some(&self.reason)
    }

    /// Asks one replica once. The shard's clock is to be `at_least` that, and the reader has reached `position`.
    pub async fn poll(&mut self, want: Want, [at_least, position]: [u64; 2]) -> Result<Vec<Sign>, FeedError> {
        tokio::time::sleep_until(self.due).await;
        self.due = Instant::now() + POLL_EVERY;
        let (shard, directory) = (self.replicas.shard, self.nodes.directory());
        let request = format!("read/{}/{}/{at_least}/{}/{position}?skips", want.above, want.after, self.name);
        let mut signs = Vec::new();
        match self.replicas.ask(Method::GET, &request, Bytes::new()).await {
            Ok((status, body)) => {
                // For a removed shard of which nothing is left, it is a text.
                let mut rest = &body[..];
                let frames = Vec::from_iter(std::iter::from_fn(|| Frame::take(&mut rest)));
                let is_news = |it: &Frame| !want.is_past(it.stretch.to) || it.stretch.resolved > want.above;
                let has_news = frames.last().is_some_and(is_news);
                signs.extend(frames.into_iter().map(Sign::Frame));
                if has_news {
                    (self.heard, self.turned, self.replicas.failures) = (Instant::now(), Instant::now(), 0);
                    (self.doubt, self.heard_at) = (None, position);
                } else if directory.is_removed(shard) {
                    signs.push(Sign::End);
                } else if self.turned.elapsed() > STALLED_AFTER || !status.is_success() {
                    self.turn("it commits nothing".to_owned()).await;
                }
                if body.len() as u64 >= ENOUGH_BYTES {
                    self.due = Instant::now();
                }
            }
            Err(Miss::Fatal(error)) => return Err(error),
            Err(Miss::Passing(reason)) => self.turn(reason).await,
            Err(Miss::Gap) => self.turn("it lacks changes".to_owned()).await,
        }
        // A node that takes it for an owner may have heard of the very flip that has been lost.
        let is_silent = self.heard.elapsed() > SILENT_AFTER && !directory.owners.contains(&shard);
        if is_silent && self.may_be_passed(want.above.min(self.heard_at)).await {
            signs.push(Sign::Silence);
        }
        Ok(signs)
    }

    /// Whether no shard can have lost a move to this one, given that it and they have all been heard up to the counter `above`.
    async fn may_be_passed(&mut self, above: u64) -> bool {
        if self.doubt.is_none() {
            self.doubt = latest_doubt(&self.nodes).await;
            self.due = Instant::now() + STALLED_AFTER;
        }
        let may_have_lost = self.doubt.is_some_and(|clock| clock > 0 && clock >= above);
        if may_have_lost {
            self.reason =
                "it is down, and a shard that has rebooted may have lost a move to it; start or remove it"
                    .into();
        }
        self.doubt.is_some() && !may_have_lost
    }

    async fn turn(&mut self, reason: String) {
        self.replicas.give_up().await;
        (self.reason, self.due, self.turned) = (reason, Instant::now(), Instant::now());
    }
}
