//! At level 3, whose leaders count nothing, this counts the node's own subscribers for each `PUBLISH` of a transaction.
//!
//! The count travels in its step, so that a token saves it with the rest of the answer.

use skein_data::{Level, Op, Step, Transaction};

use super::RequestId;
use crate::NodeInfo;
use crate::node::ScriptHost;
use crate::subscribers::Search;

pub(super) struct Counting {
    pub id: RequestId,
    pub transaction: Transaction,
    next_step: usize,
    search: Search,
}

impl Counting {
    pub fn is_needed_by(transaction: &Transaction, node: &dyn NodeInfo) -> bool {
        node.level() < Level::DATABASES
            && transaction.steps.iter().any(|step| matches!(step.op, Op::Publish(_)))
    }

    /// All its counts must be 0.
    pub fn new(id: RequestId, transaction: Transaction) -> Self {
        Self { id, transaction, next_step: 0, search: Search::default() }
    }

    /// Returns false if the budget runs out first.
    pub fn finish(&mut self, host: &dyn ScriptHost, budget_bytes: &mut isize) -> bool {
        let Some(all) = host.subscribers() else { return true };
        for Step { key, op, .. } in &mut self.transaction.steps[self.next_step..] {
            if let Op::Publish(publish) = op {
                publish.receivers += self.search.count(all, (&key.name, publish.is_sharded), budget_bytes);
                if !self.search.is_done() {
                    return false;
                }
                self.search = Search::default();
            }
            self.next_step += 1;
        }
        true
    }
}
