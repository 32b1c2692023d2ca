//! All that other threads can tell the event loop.

use skein_protocol::{Inspection, Origin, Replicas};
use tokio::sync::oneshot;

use crate::net::LinkTask;

/// News for the event loop. Each answers something that it asked for, or stands for a connection or a request
/// that is waiting, so the mailbox cannot grow without bound.
pub(crate) enum Mail {
    Disk(skein_disk::Event),
    /// A client wants to know who leads each shard.
    FindLeaders,
    Links(LinkTask),
    /// A peer's process has answered a check.
    Alive {
        asked_us: u64,
    },
    /// An operator says that the shard is new, and is told the origin that the disk has.
    Initialize(Origin, oneshot::Sender<Option<Origin>>),
    /// An operator has the shard go on without these replicas.
    UnsafeRecover(Origin, Replicas),
    /// Asks how the followers keep up, and which transactions have waited for longer than this.
    Inspect {
        patience_us: u64,
        reply: oneshot::Sender<Inspection>,
    },
    /// These cores are kept busy by interrupts.
    AvoidCores(Vec<usize>),
    /// The node is about to stop.
    Leave,
}
