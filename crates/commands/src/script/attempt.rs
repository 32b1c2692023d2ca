//! What a run of scripts leads to.

use std::sync::Arc;

use skein_data::script::ScriptRun;
use skein_data::{Answer, Op, Step, Transaction};

/// What is to be done after a run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Next {
    /// Have this committed, and call [`on_answer`](super::Execution::on_answer).
    Commit(Attempt),
    /// Call [`run_slow`](super::Execution::run_slow) on a background thread.
    RunSlow,
    /// This is the answer. No shard need be asked.
    Answer(Answer),
    /// Its keys keep changing, its level is in doubt, or its port's shard is leaving. It was not and never will be applied.
    GiveUp,
}

/// A transaction that is ready to be sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attempt {
    /// The steps to run. Scripts have been replaced by the steps of their runs.
    pub transaction: Transaction,
    /// The request as it came. If there is one, the leader of the shard that has the scripts' replies may [`rerun`](super::rerun()) them.
    pub program: Option<Arc<Transaction>>,
    /// `None` if the request has no scripts.
    pub script_run: Option<ScriptRun>,
    /// If a script has read `TIME`, the monotonic time from which the transaction must not take effect.
    pub lapse_us: Option<u64>,
}

impl From<Transaction> for Attempt {
    fn from(transaction: Transaction) -> Self {
        Self { transaction, program: None, script_run: None, lapse_us: None }
    }
}

impl Attempt {
    /// Whether it ends in a script's error, which undoes its writes, and no leader may replace it by another run. In a batch, that
    /// undoes only the last member.
    pub fn is_bound_to_fail(&self) -> bool {
        self.program.is_none()
            && !self.transaction.is_batch()
            && matches!(self.transaction.steps.last(), Some(Step { op: Op::Fail(_), .. }))
    }
}
