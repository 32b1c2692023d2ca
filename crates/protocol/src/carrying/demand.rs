//! How many packets a leader would send to other shards without carriers, and what it should give up of them.
//!
//! It receives about as many. Carriers do not change this count, so relief does not switch itself off.

use skein_data::ShardId;

use crate::PacketBudget;
use crate::context::Context;

/// The rates are renewed this many times in a `quorum_us`.
const SPANS_PER_QUORUM: u64 = 8;

/// A span that has had this many packets beyond twice the usual shows a **step** in the load, once this part of it is over. An average would
/// take three spans to follow, in which the packets pile up.
const STEP_PACKETS: u64 = 64;
const STEP_PARTS: u64 = 4;

/// A leader is impatient if something has waited for more than one in this many of the outcomes that others' clients have asked for.
const OUTCOMES_PER_AWAITED: u32 = 32;

/// Of the transactions of other delegates that have become final at this leader, how many there were, and how many mattered at once.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Outcomes {
    pub all: u32,
    pub awaited: u32,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Demand {
    began_us: u64,
    all: Rate,
    urgent: Rate,
    outcomes: Outcomes,
    impatient_until_us: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Rate {
    /// In this span.
    count: u64,
    /// A moving average over some spans.
    per_s: u64,
}

impl Rate {
    /// The span makes up so many `halves` of the new average.
    fn end_span(&mut self, took_us: u64, halves: u64) {
        let latest = std::mem::take(&mut self.count) * 1_000_000 / took_us;
        self.per_s = ((2 - halves) * self.per_s + halves * latest) / 2;
    }
}

impl Demand {
    pub fn count(&mut self, is_urgent: bool) {
        self.all.count += 1;
        self.urgent.count += u64::from(is_urgent);
    }

    pub fn advance(&mut self, more: Outcomes, cx: &Context) {
        self.outcomes.all += more.all;
        self.outcomes.awaited += more.awaited;
        let (took_us, span_us) = (cx.now_us - self.began_us, cx.timing.quorum_us.div_ceil(SPANS_PER_QUORUM));
        let usual = self.all.per_s * took_us / 1_000_000;
        let is_step = self.all.count > 2 * usual + STEP_PACKETS && took_us * STEP_PARTS >= span_us;
        if took_us >= span_us || is_step {
            let halves = if is_step { 2 } else { (took_us / span_us).min(2) };
            self.began_us = cx.now_us;
            self.all.end_span(took_us, halves);
            self.urgent.end_span(took_us, halves);
            let Outcomes { all, awaited } = std::mem::take(&mut self.outcomes);
            if awaited > all / OUTCOMES_PER_AWAITED {
                self.impatient_until_us = cx.now_us + cx.timing.quorum_us;
            }
        }
    }

    pub fn is_over(&self, budget: PacketBudget) -> bool {
        self.all.per_s > budget.all.into()
    }

    /// Whether it can wait a few milliseconds more for the votes that free its keys.
    pub fn is_patient(&self, cx: &Context) -> bool {
        cx.now_us >= self.impatient_until_us
    }

    /// Whether the urgent packets of this shard are among those that it gives up. The prompt packets to and from its carriers take the
    /// place of some, so it gives up twice its excess.
    pub fn sheds(&self, shard: ShardId, budget: PacketBudget) -> bool {
        // Golden-ratio steps spread any range of shards evenly.
        let rank = u64::from(shard.wrapping_mul(40_503));
        rank * self.urgent.per_s < (2 * self.urgent.per_s.saturating_sub(budget.urgent.into())) << 16
    }
}
