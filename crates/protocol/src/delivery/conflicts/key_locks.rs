//! The locks on one key.

use skein_data::Claim;

use super::escrow::EscrowTotals;
use super::lock_list::LockList;
use crate::time::RecentCount;

/// The most cross-shard transactions that may queue at a key one behind another. Each can take a message delay, and a
/// new leader could abandon none of them. They go much faster if this is their only hot key, so the limit rises to the
/// number that the key has recently delivered.
const LONGEST_CHAIN: u32 = 64;

/// The locks on one key, by kind of claim.
#[derive(Clone, Debug, Default)]
pub(super) struct KeyLocks {
    pub readers: LockList,
    pub counters: LockList,
    pub writers: LockList,
    /// The combined escrow bounds of the pending adds. `None` until two overlap.
    pub totals: Option<Box<EscrowTotals>>,
    pub voted_writers: u32,
    /// The cross-shard writers that this shard [decides](crate::delivery::deciding) last, or lends for. They do not wait for each other's messages.
    pub deciding: u32,
    /// How many of the readers are reads of this shard alone.
    pub waiting_reads: u32,
    /// Until this time the key's writers vote only on final timestamps, because reads have had to wait for them.
    pub late_votes_until_us: u64,
    /// How many locks wait at this key.
    pub waiting: u32,
    /// The cross-shard writers that were recently delivered at this key.
    pub delivered: RecentCount,
    /// That of the key which was last claimed here.
    hash: u32,
}

impl KeyLocks {
    /// A key with this hash is being claimed. A row is reused, and what was learned of its last key does not hold for the next.
    #[inline]
    pub fn serve_key(&mut self, hash: u32) {
        if std::mem::replace(&mut self.hash, hash) != hash {
            (self.late_votes_until_us, self.delivered) = Default::default();
        }
    }

    /// Whether the queue is over `times` its limit. Reads and adds proceed in batches, unless the adds are
    /// `near_a_bound`.
    pub fn is_too_long(
        &self,
        times: u32,
        delivered: u64,
        near_a_bound: impl FnOnce(&EscrowTotals) -> bool,
    ) -> bool {
        let [readers, counters, writers] =
            [&self.readers, &self.counters, &self.writers].map(|it| it.cross_shard);
        let writers = writers - self.deciding;
        u64::from(writers + readers.min(counters)) > u64::from(times) * delivered.max(LONGEST_CHAIN.into())
            || (counters > 0
                && writers + counters > times * LONGEST_CHAIN
                && self.totals.as_deref().is_some_and(near_a_bound))
    }

    pub fn is_claimed(&self) -> bool {
        !(self.readers.is_empty() && self.counters.is_empty() && self.writers.is_empty())
    }

    pub fn list(&mut self, claim: &Claim) -> &mut LockList {
        match claim {
            Claim::Read => &mut self.readers,
            Claim::Count(_) => &mut self.counters,
            Claim::Write => &mut self.writers,
        }
    }
}
