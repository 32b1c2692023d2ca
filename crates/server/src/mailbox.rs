//! How other threads reach one that waits on a poller.

use std::io;
use std::sync::mpsc;

use skein_data::{Due, Walked};
use skein_protocol::{Checkpoint, Index, Inspection, Message, NodeId, Receipt, TxnId};
use skein_trust::Channel;
use tokio::sync::oneshot;

use crate::net::Token;

/// News for the event loop. Each answers something that it asked for, or stands for a connection or a request
/// that is waiting, so the mailbox cannot grow without bound.
pub(crate) enum Mail {
    Saved(Receipt),
    Checkpointed(Index),
    /// The store wants a checkpoint sooner than the log calls for one.
    CheckpointWanted,
    /// A snapshot has been installed, or its transfer has failed.
    Snapshot(Option<Checkpoint>),
    /// A peer's message whose keys have been fetched from the disk.
    Warmed(NodeId, Message),
    Due(Vec<Due>),
    Walked(TxnId, Walked),
    /// A client wants to know who leads each shard.
    Survey,
    PeerAccepted(NodeId, Channel),
    PeerDialled(NodeId, Option<Channel>),
    /// An operator vouches for the disk, and is told whether the replica was recovering.
    Vouch(oneshot::Sender<bool>),
    /// Asks how the followers keep up, and which transactions have waited for longer than this.
    Inspect {
        patience_us: u64,
        reply: oneshot::Sender<Inspection>,
    },
    /// Another server has taken this place, so connections with it are to the wrong one.
    Replaced(NodeId),
    /// The node is about to stop.
    Leave,
}

pub(crate) struct Mailbox<M> {
    sender: mpsc::Sender<M>,
    waker: mio::Waker,
}

impl<M> Mailbox<M> {
    /// A mailbox, the poller that it wakes, and where its mail comes out.
    pub fn new() -> io::Result<(Self, mio::Poll, mpsc::Receiver<M>)> {
        let poll = mio::Poll::new()?;
        let waker = mio::Waker::new(poll.registry(), Token::Mailbox.into())?;
        let (sender, receiver) = mpsc::channel();
        Ok((Self { sender, waker }, poll, receiver))
    }

    /// Mail to a thread that has ended is dropped.
    pub fn post(&self, mail: M) {
        if self.sender.send(mail).is_ok() {
            self.wake();
        }
    }

    pub fn wake(&self) {
        // This fails only once the poller is gone.
        let _ = self.waker.wake();
    }
}
