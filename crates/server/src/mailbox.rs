//! How the other threads reach the event loop.

use std::net::TcpStream;
use std::sync::{Arc, mpsc};

use skein_protocol::{Checkpoint, Index, NodeId, Receipt};
use tokio::sync::oneshot;

/// News for the event loop. Each answers something that it asked for, or stands for a connection or a request
/// that is waiting, so the mailbox cannot grow without bound.
pub(crate) enum Mail {
    Saved(Receipt),
    Checkpointed(Index),
    /// The store wants a checkpoint sooner than the log calls for one.
    CheckpointWanted,
    /// A snapshot has been installed, or its transfer has failed.
    Snapshot(Option<Checkpoint>),
    ClientAccepted(TcpStream),
    PeerAccepted(NodeId, TcpStream),
    PeerDialled(NodeId, Option<TcpStream>),
    /// An operator vouches for the disk, and is told whether the replica was recovering.
    Vouch(oneshot::Sender<bool>),
    Stop,
}

#[derive(Clone)]
pub(crate) struct Mailbox {
    sender: mpsc::Sender<Mail>,
    waker: Arc<mio::Waker>,
}

impl Mailbox {
    pub fn new(waker: mio::Waker) -> (Self, mpsc::Receiver<Mail>) {
        let (sender, receiver) = mpsc::channel();
        (Self { sender, waker: Arc::new(waker) }, receiver)
    }

    /// Mail to a loop that has ended is dropped.
    pub fn post(&self, mail: Mail) {
        if self.sender.send(mail).is_ok() {
            self.waker.wake().expect("a live poller can be woken");
        }
    }
}
