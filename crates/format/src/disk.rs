//! What a replica asks its disk to keep.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use skein_data::Space;

use crate::{Ballot, Epoch, Epochs, History, Index, MAX_REPLICAS, Origin, Position};

/// The few numbers that a replica must not forget.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HardState {
    /// The replica will take part in no lower ballot.
    pub promised: Ballot,
    /// No later leader that counts its promise will propose a timestamp at or below this.
    pub clock: u64,
    /// False from the moment the disk is found empty, or [out of date](Self::filled), until the replica has caught up with its
    /// peers.
    pub complete: bool,
    /// The latest known process of each replica. Messages from earlier ones are ignored.
    pub epochs: Epochs,
    /// The history of the shard that this disk belongs to. `None` until it is initialized, or starts to copy a peer.
    pub origin: Option<Origin>,
    /// The origin before an unsafe recovery. It is cleared when the log next changes.
    pub former_origin: Option<Origin>,
    /// For each replica, the round of the last fence with which it is known to have begun to fill a disk. The replica's own
    /// entry is the one with which it filled this disk, or began to, so a higher one at a peer [can show](Self::outdates) that it has since run on another.
    pub filled: [u32; MAX_REPLICAS],
    /// How far each peer is known to have saved the committed log. The replica's own entry is the furthest that its log
    /// has ever reached. This only serves to notice a rollback, and is written whenever something else is.
    pub acked: [Index; MAX_REPLICAS],
    /// How much of this log is known to be committed. It too is written whenever something else is.
    pub commit: Index,
    /// The first release did not have this, so it is encoded apart from the rest.
    #[serde(skip)]
    pub lineage: Lineage,
}

/// Which processes have run on which disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage {
    /// No fill in [`HardState::filled`] was begun by a later process of its replica than this.
    pub fillers: [Epoch; MAX_REPLICAS],
    /// The last process that has recovered on this disk. It is written whenever something else is.
    pub recovered: Epoch,
    /// Only in the last save of a process that leaves its seal with a peer.
    pub deposit: Option<Deposit>,
}

/// Where a process has left its seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Deposit {
    /// The peer.
    pub keeper: u8,
    /// That peer's offer. Until it is used, it is the same for every process that asks.
    pub ticket: u64,
    /// The number under which the peer keeps it. No other deposit has this.
    pub name: u64,
    /// The end of the log at the time.
    pub tail: Position,
}

/// What a machine's memory has of one peer's seal. It is never on a disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct KeptSeal {
    /// The name of the deposit that it holds.
    pub name: Option<u64>,
    /// The ticket that is good for the next deposit.
    pub ticket: Option<u64>,
    /// The claimant that got the last seal, and may ask again.
    pub returned_to: Option<u64>,
}

/// A machine's claim to the seal of a deposit, which each of its processes goes on with. It is never on a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SealClaim {
    /// The name of the deposit.
    pub name: u64,
    /// What the keeper knows the claimant by. It equals `name` on the machine that has given the seal up.
    pub by: u64,
}

impl HardState {
    /// Records that the process `filler` of `replica` has begun to fill a disk, under a fence of this round.
    pub fn note_fill(&mut self, replica: u8, round: u32, filler: Epoch) {
        let at = usize::from(replica);
        self.filled[at] = self.filled[at].max(round);
        self.lineage.fillers[at] = self.lineage.fillers[at].max(filler);
    }

    /// Whether this knows of a fill that may have given `replica` commits which its `disk` lacks. A process that has recovered on
    /// that disk has shut out all earlier ones, so their fills were cut short.
    pub fn outdates(&self, replica: u8, disk: &Self) -> bool {
        let at = usize::from(replica);
        self.filled[at] > disk.filled[at] && self.lineage.fillers[at] >= disk.lineage.recovered
    }

    /// What may be assumed if none was saved. It excuses a disk from no fill.
    pub fn assumed_lineage(&self) -> Lineage {
        Lineage { fillers: self.epochs.0, ..Lineage::default() }
    }

    pub(crate) fn serialize_whole<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self, self.lineage).serialize(serializer)
    }

    pub(crate) fn deserialize_whole<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <(Self, Lineage)>::deserialize(deserializer).map(|(hard, lineage)| Self { lineage, ..hard })
    }
}

/// The unit of replication: the entries that a leader appended between two messages to its followers.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Block {
    /// That leader's ballot.
    pub ballot: Ballot,
    /// The encoded entries. A leader's first block, its *start*, has none.
    pub payload: Bytes,
}

/// What a restart finds in the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stored {
    /// The hard state of the last save.
    pub hard: HardState,
    /// The position just before the first block.
    pub base: Position,
    /// The blocks, in order.
    pub blocks: Vec<Block>,
}

impl Stored {
    /// Whether a store with this checkpoint has another history than the committed part of this log.
    pub fn contradicts(&self, checkpoint: &Checkpoint) -> bool {
        let blocks = (self.base.index + 1..=self.hard.commit).zip(&self.blocks);
        let committed = blocks.map(|(index, block)| Position { ballot: block.ballot, index });
        committed.chain([self.base]).any(|position| checkpoint.history.contradicts(position))
    }
}

/// What the store saves atomically with the data, so that the log before it can go.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The data reflects exactly the blocks up to here.
    pub position: Position,
    /// The log up to there.
    pub history: History,
    /// The protocol's own state at that position.
    pub txn_table: Bytes,
    /// Later blocks read no token that is dated before this, so the store may drop those.
    pub token_floor_ms: u64,
    /// The same for the records of deletions, which are dated by periods.
    pub deletion_floor: u64,
}

impl Checkpoint {
    /// The date before which the store may drop the records of a [dated](Space::is_dated) space.
    pub fn floor(&self, space: Space) -> u64 {
        match space {
            Space::Token => self.token_floor_ms,
            Space::Deletion => self.deletion_floor,
            _ => 0,
        }
    }

    /// Whether it is what an `Effect::FetchSnapshot` with these fields asks for.
    pub fn is_wanted(&self, beyond: Position, goal: &History) -> bool {
        let agrees = !self.history.contradicts(goal.end()) && !goal.contradicts(self.position);
        self.position.index > beyond.index && self.history.holds(beyond) && agrees
    }
}
