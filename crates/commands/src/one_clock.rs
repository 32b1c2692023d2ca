//! Keeps a transaction from reading the clocks of two shards too closely.
//!
//! No protocol can read two clocks at one instant. So only one shard of a transaction can show its exact time, and the others must
//! prove that their answers have not changed meanwhile. A `TTL` mostly passes, but each one makes another attempt more likely. A `PTTL`
//! passes only if the proof fits between two ticks of its shard. A pipeline can try that on quick links, since it may also go shard by shard.

use skein_data::{Precision, ShardId, SlotMap, Step};

use crate::node::ScriptHost;

/// The `TTL`s of a pipeline's transaction may have to stay the same for this long in all. So about one in five needs another attempt.
const TTL_BUDGET_US: u64 = 200_000;

/// Each must stay the same for about a round trip, and this long for a sync.
const SYNC_US: u64 = 2_000;

/// A span can be several times as long as usual, beside a `PTTL` or on a busy shard.
const LONG_SPAN_FACTOR: u64 = 10;

/// A transaction that needs several attempts pays only if it saves this many rounds.
const MIN_CHANGES_OF_SHARD: usize = 8;

/// Admits steps as long as those that show the time closely are all on one shard.
pub(crate) struct OneClock<'a> {
    slots: &'a SlotMap,
    /// The least precision that counts.
    precision: Precision,
    shard: Option<ShardId>,
}

impl<'a> OneClock<'a> {
    /// For a block or a script, which cannot be split.
    pub fn for_unit(slots: &'a SlotMap) -> Self {
        Self { slots, precision: Precision::Millis, shard: None }
    }

    /// For merged units, which need not share a transaction.
    pub fn for_pipeline(slots: &'a SlotMap) -> Self {
        Self { slots, precision: Precision::Seconds, shard: None }
    }

    pub fn admits(&mut self, steps: &[Step]) -> bool {
        steps.iter().filter(|step| step.shows_time() >= Some(self.precision)).all(|step| {
            let shard = self.slots.shard_of(&step.key);
            *self.shard.get_or_insert(shard) == shard
        })
    }
}

/// Admits the units of a pipeline to one transaction, as long as its shards are likely to prove their answers.
pub(crate) struct FewClocks<'a> {
    /// The shards with `PTTL`s, the latest last, and how many there may be.
    exact: Vec<ShardId>,
    most_exact: usize,
    changes_of_shard: usize,
    lifetimes: OneClock<'a>,
    has_several: bool,
    ttls: u64,
    /// The soonest that the `TTL` of a lifetime which the units give will change. Each attempt gives it anew, and would fail alike.
    steady_ms: u64,
}

impl<'a> FewClocks<'a> {
    pub fn new(slots: &'a SlotMap, most_exact: usize) -> Self {
        let (exact, lifetimes) = (Vec::new(), OneClock::for_pipeline(slots));
        Self {
            exact,
            most_exact,
            changes_of_shard: 0,
            lifetimes,
            has_several: false,
            ttls: 0,
            steady_ms: u64::MAX,
        }
    }

    pub fn admits(&mut self, steps: &[Step], host: &dyn ScriptHost) -> bool {
        self.has_several |= !self.lifetimes.admits(steps);
        self.ttls += steps.iter().filter(|step| step.shows_time() == Some(Precision::Seconds)).count() as u64;
        let lasts_ms = |step: &Step| step.expiry_op()?.first_ttl_lasts_ms();
        self.steady_ms = steps.iter().filter_map(lasts_ms).fold(self.steady_ms, u64::min);
        (!self.has_several || self.ttls == 0 || self.is_likely_to_last(host.round_trip_us() + SYNC_US))
            && self.admits_pttls(steps)
    }

    fn admits_pttls(&mut self, steps: &[Step]) -> bool {
        let mut own = OneClock::for_unit(self.lifetimes.slots);
        if !own.admits(steps) {
            return false;
        }
        let Some(shard) = own.shard.filter(|shard| self.exact.last() != Some(shard)) else { return true };
        self.exact.retain(|other| *other != shard);
        let has_room = self.exact.len() < self.most_exact;
        if has_room {
            self.changes_of_shard += usize::from(!self.exact.is_empty());
            self.exact.push(shard);
        }
        has_room
    }

    pub fn has_several_exact(&self) -> bool {
        self.changes_of_shard > 0
    }

    /// Whether the units would be served sooner with the `PTTL`s of only one shard in each round.
    pub fn gains_too_little(&self) -> bool {
        (1..MIN_CHANGES_OF_SHARD).contains(&self.changes_of_shard)
    }

    fn is_likely_to_last(&self, span_us: u64) -> bool {
        let long_span_us = (LONG_SPAN_FACTOR * span_us).min(2 * TTL_BUDGET_US);
        self.ttls * span_us <= TTL_BUDGET_US && long_span_us / 1_000 < self.steady_ms
    }
}
