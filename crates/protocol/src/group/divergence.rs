//! Keeping two histories of one [origin](super::origin) apart.
//!
//! A shard's log forks if the shard goes on from old copies of its disks: because an operator has gone back to a backup, or because
//! more disks were old than it tolerates. A disk from the other branch may turn up at any time. Ballots cannot say which branch
//! is wanted, for neither knew of the other's. So one rule holds whatever the ballots are: **a replica never takes a log or a
//! snapshot that lacks a block which it knows to be committed.**
//!
//! For that, every save records the commit index, and every log and checkpoint has its [`History`]. A leader serves only once its
//! first block is committed. So a disk that has a client's write also knows a committed block that no other branch has.
//!
//! - A **recovering** replica cannot tell which branch is wanted, so it waits and changes nothing. It sets aside the answer of a
//!   peer whose committed log contradicts its own, with all that the peer remembers of other disks, and tells the rest. And the log that it goes on from
//!   must have what *any* answer knows to be committed, or a replica that lags could side with the wrong branch.
//! - A replica that needs a **snapshot** takes one only if it agrees with the committed log that it is to go on with. Its own log
//!   may end before the fork, and the peer that it asks may not know yet that it is on the other branch.
//! - A **follower** does not follow a leader that lacks its committed blocks. If that leader has committed a block of its own, a
//!   majority serves the other branch. The follower's host then keeps its data for the operator, and starts it empty.
//!
//! Without any fork, a deposed leader or a peer's outdated answer may lack a committed block too. Waiting ends that. But a
//! leader that has committed a block has all blocks of earlier ballots that will ever be committed.

use super::{Group, Phase};
use crate::context::Context;
use crate::{Event, History, NodeId, Position};

impl Group {
    /// The last block that it knows to be committed, from this process or an earlier one.
    pub fn committed(&self) -> Position {
        self.log.position(self.commit.max(self.hard.commit))
    }

    /// Its log up to there.
    pub fn committed_history(&self) -> History {
        self.log.history().up_to(self.committed().index)
    }

    /// Whether it knows another block to be committed in some place of a peer's committed log.
    pub(super) fn has_forked_from(&self, committed: &History) -> bool {
        self.committed_history().has_forked_from(committed)
    }

    /// The blocks that a log must have, for this replica to take it.
    pub(super) fn required(&self) -> Vec<Position> {
        let mut required = vec![self.committed()];
        if let Phase::Recovering(recovery) = &self.phase {
            required.extend(recovery.committed_at_peers(&self.hard).map(|(_, committed)| committed));
        }
        required
    }

    /// Records that the copied blocks are committed, as far as any answer says so. A source that has restarted does not pass
    /// that on with them, and this disk may be the next to stand for its branch.
    pub(super) fn adopt_peers_commits(&mut self) {
        let held = self.required().into_iter().filter(|&position| self.log.history().holds(position));
        self.hard.commit = held.map(|position| position.index).fold(self.hard.commit, u64::max);
    }

    /// Handles the news that the log of `from` lacks a required block.
    pub(super) fn on_lacks(
        &mut self,
        (from, nonce): (NodeId, Option<u64>),
        lacked: Position,
        committed: Position,
        cx: &mut Context,
    ) {
        let (ballot, is_own) = (self.hard.promised, self.committed_history().holds(lacked));
        match &mut self.phase {
            Phase::Recovering(recovery) if nonce == Some(recovery.nonce) => recovery.on_source_lacks(from),
            Phase::Follower(follower) if nonce.is_none() && is_own && ballot.owner == Some(from.replica) => {
                follower.shuns_leader = true;
                if committed.ballot == ballot {
                    cx.report(Event::Diverged(lacked.index));
                }
            }
            _ => {}
        }
    }
}
