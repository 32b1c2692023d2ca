//! Identifiers of nodes, ballots, log positions and transactions.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};
use skein_data::ShardId;

/// The most replicas that a shard can have.
pub const MAX_REPLICAS: usize = 5;

/// One replica of one shard.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId {
    /// Its shard.
    pub shard: ShardId,
    /// Its number within the shard, from 0.
    pub replica: u8,
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "s{}{}", self.shard, letter(self.replica))
    }
}

fn letter(replica: u8) -> char {
    char::from(b'a'.saturating_add(replica))
}

/// Distinguishes the servers that have been one replica. The first has 0, and each replacement a higher number.
pub type Generation = u64;

/// Identifies one run of a replica's process. Each start draws a random one.
pub type BootId = u64;

/// Orders the processes that have been one replica. Peers ignore all but the highest that they know of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// The generation of the process's server.
    pub generation: Generation,
    /// Rises with every start.
    pub number: u64,
    /// A random number, because two processes may pick the same `number`.
    pub tiebreak: u32,
}

/// The highest known epoch of each replica of a shard. An epoch orders the processes that have been that replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epochs(pub(crate) [Epoch; MAX_REPLICAS]);

impl Epochs {
    /// The epoch of `node`.
    pub fn of(self, node: NodeId) -> Epoch {
        self.0[usize::from(node.replica)]
    }

    /// The same, but with this epoch for `node`.
    pub fn with(mut self, node: NodeId, epoch: Epoch) -> Self {
        self.0[usize::from(node.replica)] = epoch;
        self
    }
}

/// Identifies one history of a shard. It is drawn at random when the shard is initialized, and at an unsafe recovery.
pub type Origin = u64;

/// The low 32 bits of an [`Origin`], which every part and every [`TxnId`] carries. The default value means no origin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OriginTag([u8; 4]);

/// The order of the bytes, without a call to `memcmp` in every comparison of ids.
impl Ord for OriginTag {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        u32::from_be_bytes(self.0).cmp(&u32::from_be_bytes(other.0))
    }
}

impl PartialOrd for OriginTag {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl From<Origin> for OriginTag {
    fn from(origin: Origin) -> Self {
        Self((origin as u32).to_le_bytes())
    }
}

/// A set of one shard's replicas, by their numbers.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Replicas(u8);

impl Replicas {
    /// Whether `replica` is among them.
    pub fn contains(self, replica: u8) -> bool {
        self.iter().any(|member| member == replica)
    }

    /// Whether there are none.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// How many there are.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Their numbers, in order.
    pub fn iter(self) -> impl Iterator<Item = u8> {
        (0..MAX_REPLICAS as u8).filter(move |replica| self.0 >> replica & 1 == 1)
    }

    /// The same, and `replica`.
    pub fn with(self, replica: u8) -> Self {
        Self(self.0 | 1 << replica)
    }
}

impl FromIterator<u8> for Replicas {
    fn from_iter<I: IntoIterator<Item = u8>>(replicas: I) -> Self {
        replicas.into_iter().fold(Self::default(), Self::with)
    }
}

impl fmt::Debug for Replicas {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.iter().try_for_each(|replica| write!(f, "{}", letter(replica)))
    }
}

/// A right to lead a shard. Higher ballots supersede lower ones, and no two processes share one, even in
/// two histories of the shard that know nothing of each other.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    /// Ballots are compared by round first.
    pub round: u32,
    /// The replica that may lead under it. A *fence* has none: it exists only to end older ballots.
    pub owner: Option<u8>,
    /// Drawn at random by the process that may lead under it.
    pub tiebreak: [u8; 4],
}

impl Ballot {
    /// The next ballot that the process `boot_id` of `replica` can lead under.
    pub fn next_for(self, replica: u8, boot_id: BootId) -> Self {
        Self { round: self.round + 1, owner: Some(replica), tiebreak: (boot_id as u32).to_le_bytes() }
    }

    /// A number that sorts as the ballots of one history do, for operators and clients.
    pub fn number(self) -> u64 {
        u64::from(self.round) * 10 + self.owner.map_or(0, |owner| u64::from(owner) + 1)
    }
}

impl fmt::Debug for Ballot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "b{}{}", self.round, self.owner.map_or('!', letter))
    }
}

/// The number of a block in a shard's log. Blocks count from 1, so this is also the length of a prefix.
pub type Index = u64;

/// The end of a prefix of a log. Two logs that hold the same position agree on everything up to it, and of
/// two logs the one whose last position is greater is the more recent.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The ballot under which the block was first appended.
    pub ballot: Ballot,
    /// The block.
    pub index: Index,
}

impl fmt::Debug for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{:?}", self.index, self.ballot)
    }
}

/// One attempt at a transaction or a read. A retry gets a new id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TxnId {
    /// The replica that the client is connected to.
    pub delegate: NodeId,
    /// The origin of the delegate's shard when it last started. Two origins know nothing of each other's incarnations.
    pub origin: OriginTag,
    /// The round of the fence with which the delegate last started. Within one origin it rises, even if the disk was wiped.
    pub incarnation: u32,
    /// Counts the attempts of one incarnation, from the time at which that began.
    pub sequence: u64,
}

impl TxnId {
    /// Whose sequence it is part of. Only the ids of one issuer are in the order in which they were used.
    pub fn issuer(self) -> Issuer {
        (self.delegate, self.origin)
    }
}

/// Two words take one multiplication. A leader hashes an id some twenty times for each transaction.
impl Hash for TxnId {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        let node = u64::from(self.delegate.shard) << 8 | u64::from(self.delegate.replica);
        state.write_u64(node << 32 | u64::from(self.incarnation ^ u32::from_le_bytes(self.origin.0)));
        state.write_u64(self.sequence);
    }
}

/// A delegate, in one history of its shard.
pub type Issuer = (NodeId, OriginTag);

impl fmt::Debug for TxnId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}/{}/{}", self.delegate, self.incarnation, self.sequence)
    }
}
