//! What the disk threads need from the node around them, and what they tell it.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::Duration;

use skein_data::{Due, Exported, WalkResult};
use skein_env::thread;
use skein_protocol::{
    Block, Checkpoint, Command, Fetched, Index, Input, Message, NodeId, Origin, Prepared, Receipt, Refusal,
    Replica, ScanChunk, SpoolRead, Status, Ticket,
};
use skein_storage::Error;

use crate::state::DiskState;

/// A [`Stream`] that stands still for this long fails. A snapshot is then begun again, with another peer. But the sender
/// of one must wait longer, since the receiver's disk may pause.
pub const STREAM_TIMEOUT: Duration = Duration::from_secs(5);

/// The node that the disk threads work for. The server implements it with sockets, and the simulator with events.
pub trait Host: Send + Sync {
    /// Which replica it is.
    fn me(&self) -> NodeId;
    /// How many replicas its shard has.
    fn replicas(&self) -> u8;
    /// The name under which operators know a peer.
    fn name_of(&self, peer: NodeId) -> String;
    /// The monotonic time.
    fn now_us(&self) -> u64;
    /// What the disk threads publish.
    fn state(&self) -> &DiskState;
    /// The replica's status as it was last published. `None` until the event loop has turned once.
    fn status(&self) -> Option<Status>;
    /// Whether the replica led its shard at that time.
    fn leads(&self) -> bool;

    /// Queues `event` for the event loop, which [delivers](Event::deliver) it to the replica.
    fn post(&self, event: Event);
    /// Queues clients' requests for the event loop.
    fn admit(&self, requests: Vec<(Ticket, Prepared)>);
    /// Refuses a client's request that the replica has not seen.
    fn refuse(&self, ticket: Ticket, refusal: Refusal);
    /// Stops the process. After [`Error::Corrupt`] the host must first [mark](skein_storage::DataDir::mark_damaged) its
    /// data. After that, and after [`Error::Replaced`] or [`Error::Obsolete`], the node must restart.
    fn end(&self, error: Error);
    /// Stops the process, because its data contradicts a logged verdict.
    fn end_at_mismatch(&self, description: String);

    /// Connects to a peer, whose host passes the other end to [`serve`](crate::serve). Blocks the calling thread.
    fn dial(self: Arc<Self>, peer: NodeId, transfer: Transfer) -> io::Result<Box<dyn Stream>>;
    /// Runs `work` on a pool of threads that may block.
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>);
}

impl dyn Host {
    /// The other replicas of its shard.
    pub(crate) fn peers(&self) -> Vec<NodeId> {
        let replicas = (0..self.replicas()).filter(|&replica| replica != self.me().replica);
        replicas.map(|replica| NodeId { replica, ..self.me() }).collect()
    }

    /// Stops the node, and blocks the calling thread for ever, because it has no correct result to return.
    pub(crate) fn halt(&self, error: Error) -> ! {
        self.end(error);
        park_for_good()
    }
}

/// Logs disk work that took long enough to show in clients' latency.
pub(crate) fn log_if_slow(what: &str, took_us: u64) {
    if took_us > 15_000 {
        tracing::debug!(target: "skein::stalls", "{what} took {} ms", took_us / 1_000);
    }
}

pub(crate) fn park_for_good() -> ! {
    loop {
        thread::park();
    }
}

/// A blocking connection with a peer, which fails after [`STREAM_TIMEOUT`] of silence.
pub trait Stream: Read + Write + Send {}

impl<T: Read + Write + Send> Stream for T {}

/// What a replica connects to a peer for. The peer answers only if its store has this origin.
#[derive(Clone, Copy, Debug)]
pub enum Transfer {
    /// A copy of the store.
    Snapshot(Option<Origin>),
    /// A range of keys.
    Repair(Origin),
    /// Whether it can save, and whether it has recovered. Any origin will do.
    Condition,
}

/// Something that a disk thread tells the replica.
pub enum Event {
    /// A save is durable.
    Saved(Receipt),
    /// A checkpoint is durable.
    Checkpointed(Index),
    /// The store wants a checkpoint sooner than the log calls for one.
    CheckpointWanted,
    /// The store waits for a repair, and wants to look further ahead in the log.
    DeliveriesWanted,
    /// The disk has become full, or has room again.
    DiskFull(bool),
    /// Most of a full disk's reserve is left, or no longer.
    Slack(bool),
    /// Little more is left than it takes to rewrite a table, or no longer.
    Depleted(bool),
    /// The disk is small, and so the margin of its reserve has only this many bytes.
    SmallMargin(u64),
    /// A read for a request takes long, or has ended.
    ReadsStuck(bool),
    /// An operator has named these transactions to be skipped.
    Skip(Vec<String>),
    /// See [`Replica::force`].
    Force(Vec<String>),
    /// A snapshot has been installed, or its transfer has failed.
    Snapshot(Option<Checkpoint>),
    /// The spool has these blocks for a read.
    Unspooled(SpoolRead, Vec<Block>),
    /// A peer's message whose keys have been fetched from the disk.
    Prefetched(NodeId, Message),
    /// Records that the leader had missed.
    Fetched(Box<Fetched>),
    /// The expiry index has been read.
    Due {
        /// Its entries that are due.
        due: Vec<Due>,
        /// False only if it is empty.
        has_deadlines: bool,
    },
    /// A leg of a walk is done.
    Walked(Box<ScanChunk>, Vec<(u16, WalkResult)>),
    /// The export with this number is done.
    Exported(u64, Exported),
}

impl Event {
    /// Hands it to the replica.
    pub fn deliver(self, replica: &mut Replica) {
        match self {
            Self::Saved(receipt) => replica.handle(Input::Saved(receipt)),
            Self::Checkpointed(index) => replica.handle_checkpointed(index),
            Self::CheckpointWanted => replica.request_checkpoint(),
            Self::DeliveriesWanted => replica.request_deliveries(),
            Self::DiskFull(is_full) => replica.set_disk_full(is_full),
            Self::Slack(has_slack) => replica.set_slack(has_slack),
            Self::Depleted(is_depleted) => replica.set_depleted(is_depleted),
            Self::SmallMargin(bytes) => replica.set_small_margin(bytes),
            Self::ReadsStuck(are_stuck) => replica.set_reads_stuck(are_stuck),
            Self::Skip(ids) => replica.skip(ids),
            Self::Force(ids) => replica.force(ids),
            Self::Snapshot(installed) => replica.handle_snapshot(installed.as_ref()),
            Self::Unspooled(read, blocks) => replica.command(Command::Unspooled(read, blocks)),
            Self::Prefetched(from, message) => replica.handle(Input::Message(from, message)),
            Self::Fetched(fetched) => replica.handle_fetched(*fetched),
            Self::Due { due, has_deadlines } => replica.handle_due(due, has_deadlines),
            Self::Walked(chunk, walked) => replica.handle_walked(&chunk, walked),
            Self::Exported(number, exported) => replica.handle_exported(number, exported),
        }
    }
}
