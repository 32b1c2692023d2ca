//! How any thread stops the node.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{Notify, watch};

use crate::error::Error;

#[derive(Clone)]
pub(crate) struct Shutdown {
    is_draining: Arc<AtomicBool>,
    /// The node's shard is leaving the cluster, so its clients must go elsewhere.
    pub shard_leaves: Arc<Notify>,
    /// A successor is about to take the node's place. That is called off with its claim.
    is_giving_way: watch::Sender<bool>,
    /// An operator has asked for a restart.
    pub restart_asked: Arc<Notify>,
    results: UnboundedSender<Result<(), Error>>,
}

impl Shutdown {
    /// The receiver gets the result that the process should exit with.
    pub fn new() -> (Self, UnboundedReceiver<Result<(), Error>>) {
        let (results, receiver) = unbounded_channel();
        let (is_draining, shard_leaves, is_giving_way, restart_asked) = Default::default();
        (Self { is_draining, shard_leaves, is_giving_way, restart_asked, results }, receiver)
    }

    /// Records that a graceful shutdown has begun.
    pub fn begin_draining(&self) {
        self.is_draining.store(true, Relaxed);
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Relaxed)
    }

    pub fn set_giving_way(&self, is_giving_way: bool) {
        self.is_giving_way.send_if_modified(|old| std::mem::replace(old, is_giving_way) != is_giving_way);
    }

    pub async fn wait_until_giving_way_is(&self, wanted: bool) {
        let _ = self.is_giving_way.subscribe().wait_for(|&it| it == wanted).await;
    }

    /// Makes [`run`](crate::run()) return `result`, unless it has returned already.
    pub fn end(&self, result: Result<(), Error>) {
        let _ = self.results.send(result);
    }

    /// Ends the node, and parks the calling thread, which cannot safely continue.
    pub fn halt(&self, error: impl Into<Error>) -> ! {
        self.end(Err(error.into()));
        loop {
            std::thread::park();
        }
    }
}
