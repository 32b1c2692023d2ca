//! Committed blocks and final timestamps survive any election.
//!
//! Clients would notice a lost block or clock only after a further unlucky election and a conflict. This checker reports the
//! loss at once.

use std::collections::BTreeMap;

use skein_data::{ShardId, Timestamp};
use skein_protocol::{Ballot, Block, Entry, NodeId, Position};

use super::{CheckResult, Invariant, ensure};
use crate::disk::Disk;

/// No replica that lacks a committed block could win an election, were the power to fail now.
pub(crate) fn check_committed<'a>(
    node: NodeId,
    committed: Position,
    replicas: usize,
    disks: impl Iterator<Item = &'a Disk> + Clone,
) -> CheckResult {
    for rival in disks.clone().filter(|disk| !disk.reaches(committed)) {
        let tail = rival.tail();
        let voters = disks.clone().filter(|voter| voter.tail() <= tail).count();
        let loses = voters <= replicas / 2;
        ensure!(
            loses,
            Invariant::Durability,
            "{node:?} commits {committed:?}, yet {tail:?} could be elected"
        );
    }
    Ok(())
}

/// A leader never proposes below a timestamp that was final at its shard before its election.
#[derive(Default)]
pub(crate) struct Finality {
    highest: BTreeMap<ShardId, Timestamp>,
    /// Each shard's latest leader, and what was final when it was elected.
    floors: BTreeMap<ShardId, (Ballot, Timestamp)>,
}

impl Finality {
    pub fn on_final(&mut self, shard: ShardId, timestamp: Timestamp) {
        let highest = self.highest.entry(shard).or_default();
        *highest = timestamp.max(*highest);
    }

    pub fn on_elected(&mut self, shard: ShardId, ballot: Ballot) {
        let latest = self.floors.entry(shard).or_default();
        *latest = (ballot, self.highest.get(&shard).copied().unwrap_or_default()).max(*latest);
    }

    pub fn on_blocks(&self, node: NodeId, blocks: &[Block]) -> CheckResult {
        let Some(&(ballot, floor)) = self.floors.get(&node.shard) else { return Ok(()) };
        let own = blocks.iter().filter(|block| block.ballot == ballot && ballot.owner == Some(node.replica));
        for entry in own.flat_map(Entry::all_in) {
            if let Entry::Propose(id, proposed) = entry {
                let timestamp = proposed.timestamp;
                ensure!(
                    timestamp > floor,
                    Invariant::Durability,
                    "{node:?} bids {timestamp:?} for {id:?}, below {floor:?}"
                );
            }
        }
        Ok(())
    }
}
