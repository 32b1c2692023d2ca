//! Why requests are refused, in the words that clients are told.

use std::fmt;

use skein_data::ShardId;

/// Why a request was not, and never will be, carried out. The client may send it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Refusal {
    /// This replica is catching up after a start.
    Recovering,
    /// This replica has too much to do.
    Overloaded,
    /// No leader of this shard has answered this node lately. The fault may be the node's own, or the leader only busy.
    Unreachable(ShardId),
    /// It waited too long for other transactions.
    Blocked,
    /// A walk's snapshot was lost, or had a key that may or may not have ended, and it is too late to start again.
    NoSnapshot,
    /// In its last attempt, a key ended or a `TTL` changed while the shards were dating it.
    Outdated,
    /// It writes without a token, and has waited for so long that its client may have gone on to later writes.
    Late,
    /// It would take space on this shard, whose disks are full.
    DiskFull(ShardId),
    /// It would write more on this shard than the reserve of its smallest disk allows for.
    DiskTooSmall(ShardId),
    /// It needs data that is damaged at this shard's leader, and that no peer has supplied in time. Only a host says this.
    Damaged(ShardId),
    /// It has [steps that no shard can run](skein_data::Part::check).
    Malformed,
    /// Not a refusal, and never told: it is [unanswerable](crate::Event::Unanswerable). Only a host says this.
    OutcomeLost,
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Recovering => f.write_str("this node is catching up with its peers"),
            Self::Overloaded => f.write_str("this node is overloaded"),
            Self::Unreachable(shard) => {
                write!(f, "shard {shard} is unreachable from this node, or too slow to answer")
            }
            Self::DiskFull(shard) => {
                write!(f, "the disks of shard {shard} are full; delete keys with a plain DEL, or add space")
            }
            Self::DiskTooSmall(shard) => {
                write!(
                    f,
                    "a disk of shard {shard} is too small for this transaction; split it, or use larger disks"
                )
            }
            Self::Damaged(shard) => write!(f, "a key on shard {shard} is damaged, and waits for a repair"),
            Self::Malformed => f.write_str("no shard can run this request; that is a bug in Skein"),
            Self::OutcomeLost => f.write_str("the outcome is unknown"),
            Self::Blocked => f.write_str("a shard is overloaded, or a key is held by a stalled transaction"),
            Self::NoSnapshot => f.write_str(
                "keys expired just as their snapshot was taken, or a shard has lost it; SCAN needs no snapshot",
            ),
            Self::Outdated => f.write_str(
                "a TTL changed or a key expired while several shards were being read; use PEXPIRETIME, hash tags or a plain pipeline",
            ),
            Self::Late => f.write_str(
                "a write without a token could not be started in time; send it again",
            ),
        }
    }
}
