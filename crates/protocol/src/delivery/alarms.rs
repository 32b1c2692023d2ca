//! Waking the transactions that wait for an entry to commit, or for a time of the shard.

use std::collections::{BTreeSet, VecDeque};

use super::{Conflicts, Env, OpenTxns, Timekeeper};
use crate::{Index, TxnId};

#[derive(Clone, Debug, Default)]
pub(super) struct Alarms {
    /// Each with the block that it waits for, which has its date or its withdrawal.
    logged: VecDeque<(Index, TxnId)>,
    /// Each with the time that its script expects.
    early: BTreeSet<(u64, TxnId)>,
}

impl Alarms {
    /// Wakes it once that block has committed, and those of all earlier alarms.
    pub fn wake_on_commit(&mut self, index: Index, id: TxnId) {
        self.logged.push_back((index, id));
    }

    pub fn wake_at(&mut self, at_ms: u64, id: TxnId) {
        self.early.insert((at_ms, id));
    }

    /// The sweep's timer sees to it that this is called.
    pub fn wake_due(
        &mut self,
        open: &OpenTxns,
        conflicts: &mut Conflicts,
        timekeeper: &mut Timekeeper,
        env: &Env,
    ) {
        while let Some(&(at_ms, id)) = self.early.first()
            && at_ms <= timekeeper.window(env.cx).now_ms
        {
            self.early.pop_first();
            open.get(&id).into_iter().for_each(|open| conflicts.wake(open.lock));
        }
        while let Some((_, id)) = self.logged.pop_front_if(|(index, _)| *index <= env.group.commit()) {
            open.get(&id).into_iter().for_each(|open| conflicts.wake(open.lock));
        }
    }
}
