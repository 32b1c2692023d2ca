//! How other threads reach the replica, which the event loop owns.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use skein_data::{RosterChange, ShardId, SlotRange};
use skein_protocol::{
    Admission, Command, Inspection, MoveError, MoveOrder, MoveReport, Origin, Replicas, TURN_REQUESTS,
    Testimony,
};
use tokio::sync::oneshot;

use crate::worker::Mailbox;

pub(crate) struct ReplicaHandle {
    /// The queue for clients' requests.
    pub admission: Mutex<Admission>,
    /// For everything else.
    pub mailbox: Mailbox<Mail>,
    /// A [`Mail::LeaderNeeded`] is in the mailbox.
    pub is_leader_needed: AtomicBool,
    /// A copy of the [replica's](skein_protocol::Replica::testimony). Fresh reads depend on it.
    pub testimony: Mutex<Option<Testimony>>,
}

impl ReplicaHandle {
    pub fn new(shard: ShardId, mailbox: Mailbox<Mail>) -> Self {
        Self {
            admission: Mutex::new(Admission::new(shard, TURN_REQUESTS)),
            mailbox,
            is_leader_needed: false.into(),
            testimony: Mutex::default(),
        }
    }

    /// Tells the replica that a client may be looking for its shard's leader.
    pub fn hint_leader_needed(&self) {
        if !self.is_leader_needed.swap(true, Relaxed) {
            self.mailbox.post(Mail::LeaderNeeded);
        }
    }
}

/// A message for the event loop. Each one is the result of work that the loop started, or comes from a caller that
/// waits for it, so the mailbox cannot grow without bound.
pub(crate) enum Mail {
    Disk(skein_disk::Event),
    Command(Command),
    /// A client wants to know who leads each shard.
    FindLeaders,
    /// A client has asked for this node's role, as it does when the leader does not answer.
    LeaderNeeded,
    /// Clients have begun to wait for keys, or have ceased to.
    Waits(Vec<skein_frontend::WaitChange>),
    /// A peer has answered a liveness check.
    Alive {
        asked_us: u64,
    },
    /// An operator is about to force another shard to start.
    UnappliedMoves(oneshot::Sender<Vec<SlotRange>>),
    /// An operator reinitializes a shard whose data is lost. The reply is the origin that the disk has afterwards, once that is saved.
    Initialize(Origin, oneshot::Sender<Option<Origin>>),
    /// An operator forces the shard to continue without these replicas.
    UnsafeRecover(Origin, Replicas),
    /// The reply says whether the replica has taken the statement.
    ConfirmNotRestored(oneshot::Sender<bool>),
    /// Asks for the followers' lag, and for the transactions that have waited longer than this.
    Inspect {
        patience_us: u64,
        reply: oneshot::Sender<Inspection>,
    },
    /// An operator has this leader give slots away.
    Move(MoveOrder, oneshot::Sender<Result<MoveReport, MoveError>>),
    /// A backup wants an exact cut of these shards. The reply is its counter, and is dropped if there is none.
    Mark(Vec<ShardId>, oneshot::Sender<u64>),
    /// An operator has this leader propose a change of the list of shards.
    Resize(RosterChange, oneshot::Sender<Result<(), MoveError>>),
    /// A step of a restore, or a claim. The reply is as for a mark.
    ForTool(Box<skein_data::Control>, oneshot::Sender<u64>),
    /// Its machine may then reboot. The reply names the peer that has its seal, if any.
    DepositSeal(oneshot::Sender<std::task::Poll<Option<skein_protocol::NodeId>>>),
    /// This client subscribes to channels of these slots.
    Listen(u64, Vec<std::ops::RangeInclusive<u16>>),
    /// Subscriptions have changed. This client waits until the leaders of these slots know.
    CountSubscribers(Option<(u64, Vec<std::ops::RangeInclusive<u16>>)>),
}
