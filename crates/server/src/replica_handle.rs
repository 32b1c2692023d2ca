//! How other threads reach the replica, which the event loop owns.

use parking_lot::Mutex;
use skein_data::ShardId;
use skein_protocol::{Admission, Inspection, Origin, Replicas, TURN_REQUESTS};
use tokio::sync::oneshot;

use crate::worker::Mailbox;

pub(crate) struct ReplicaHandle {
    /// The queue for clients' requests.
    pub admission: Mutex<Admission>,
    /// For everything else.
    pub mailbox: Mailbox<Mail>,
}

impl ReplicaHandle {
    pub fn new(shard: ShardId, mailbox: Mailbox<Mail>) -> Self {
        Self { admission: Mutex::new(Admission::new(shard, TURN_REQUESTS)), mailbox }
    }
}

/// News for the event loop. Each answers something that it asked for, or stands for a connection or a request
/// that is waiting, so the mailbox cannot grow without bound.
pub(crate) enum Mail {
    Disk(skein_disk::Event),
    /// A client wants to know who leads each shard.
    FindLeaders,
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
