//! A [decider](super::deciding) follows the chain of [loans](super::lending) at each key that another shard lends it.
//!
//! It takes a loan that names an earlier script only if that is the last one which it has itself delivered on a loan of that key. It
//! then knows the key's records, since it has certified that script's steps on them. And all that are ahead there have had their moments.
//!
//! Nothing here is logged. A chain ends with this leader, or if a script in it is abandoned or gets a vote here. The next script
//! then waits for the loan that its lender makes when that one has ended.
//!
//! A forced recovery of the decider can lose a script whose follower's outcome has got out. That outcome may then not fit the lender's data,
//! and the lender [holds](super::holding) the part.

use std::collections::BTreeMap;

use skein_data::{Key, Map, Space, Write};

use super::OpenTxns;
use super::lending::size_bytes;
use super::settled::Settled;
use crate::context::Context;
use crate::{Loan, TxnId};

/// A chain whose records outgrow this ends, and no more chains than that are followed.
const MAX_CHAIN_BYTES: u64 = 48 << 10;
const MAX_CHAINS: usize = 1_024;

#[derive(Clone, Debug, Default)]
pub(super) struct Chains {
    /// Clients choose the keys, so this is no hash table.
    by_key: BTreeMap<Key, Chain>,
    /// For an open script, those whose loans name it.
    followers: Map<TxnId, Vec<TxnId>>,
}

#[derive(Clone, Debug)]
struct Chain {
    last: TxnId,
    /// As that script has left them. Empty if the key is only appended to.
    records: Vec<Write>,
    until_us: u64,
}

impl Chains {
    /// Whether all that the loan names have been delivered. If one is still open, its delivery wakes this one.
    pub fn lead_up_to(&mut self, loan: &Loan, open: &OpenTxns) -> bool {
        let is_last = |key, id| self.by_key.get(key).is_some_and(|chain| chain.last == id);
        let Some(ahead) = loan.keys.iter().find_map(|lent| lent.after.filter(|&id| !is_last(&lent.key, id)))
        else {
            return true;
        };
        if open.get(&ahead).is_some_and(|open| open.progress.is_undecided()) {
            let followers = self.followers.entry(ahead).or_default();
            followers.extend((!followers.contains(&loan.id)).then_some(loan.id));
        }
        false
    }

    /// The records of the lent keys, as the script of a loan that can be taken finds them.
    pub fn records(&self, loan: &Loan) -> Vec<Write> {
        let records = loan.keys.iter().flat_map(|lent| {
            match self.by_key.get(&lent.key).filter(|_| lent.after.is_some()) {
                Some(chain) => chain.records.iter().cloned(),
                None => lent.records.iter().cloned(),
            }
        });
        records.collect()
    }

    /// Ends the chains that a script has followed. Returns whether there were any.
    pub fn end(&mut self, others: &Settled) -> bool {
        let followed = others.lent_keys().filter(|lent| lent.after.is_some());
        followed.filter_map(|lent| self.by_key.remove(&lent.key)).count() > 0
    }

    /// Makes `id` the last of its chains, and returns the scripts that may now go on.
    pub fn on_delivered(
        &mut self,
        id: TxnId,
        others: &Settled,
        is_applied: bool,
        cx: &Context,
    ) -> Vec<TxnId> {
        let written = others.lent_writes.iter().filter(|_| is_applied);
        for lent in others.lent_keys() {
            let is_own = |(key, _): &&Write| {
                matches!(key.space, Space::Data | Space::Page) && key.to_data() == lent.key
            };
            let records = BTreeMap::from_iter(
                others.lent_records.iter().chain(written.clone()).filter(is_own).cloned(),
            );
            let records = Vec::from_iter(records);
            self.by_key.remove(&lent.key);
            if self.by_key.len() < MAX_CHAINS && size_bytes(&records) <= MAX_CHAIN_BYTES {
                let until_us = cx.now_us + cx.timing.failover_us();
                self.by_key.insert(lent.key.clone(), Chain { last: id, records, until_us });
            }
        }
        self.followers.remove(&id).unwrap_or_default()
    }

    pub fn sweep(&mut self, open: &OpenTxns, cx: &mut Context) {
        cx.count_steps(self.by_key.len() + self.followers.len());
        self.by_key.retain(|_, chain| cx.now_us < chain.until_us);
        self.followers.retain(|id, _| open.contains_key(id));
    }
}
