//! Keeping writers from giving lifetimes faster than [active expiry](crate::active_expiry) ends them.
//!
//! While many keys are due, each new lifetime adds to a **debt**, which expired keys pay off. The debt makes expiry go faster.
//! If it still reaches its limit, parts that give lifetimes are abandoned like any overload, and their delegates slow down.
//! So the number of keys that wait to be expired, now or later, can only shrink for as long as many are due.

use skein_data::{ExpiryOp, Op, Part};

use crate::Limits;

/// A lifetime costs more than an expired key pays, so that a backlog drains under any load.
const LIFETIME_UNITS: usize = 3;
const KEY_UNITS: usize = 2;

/// The limit, in transactions of active expiry. It takes a burst of several wide pipelines.
const MAX_TRANSACTIONS: usize = 256;

/// `None` unless many keys are due.
#[derive(Clone, Debug, Default)]
pub(crate) struct ExpiryDebt(Option<usize>);

impl ExpiryDebt {
    pub fn set_behind(&mut self, is_behind: bool) {
        self.0 = is_behind.then(|| self.0.unwrap_or(0));
    }

    /// How many expired keys would pay it off.
    pub fn keys(&self) -> usize {
        self.0.unwrap_or(0) / KEY_UNITS
    }

    pub fn pay(&mut self, keys: usize) {
        self.0 = self.0.map(|units| units.saturating_sub(KEY_UNITS * keys));
    }

    pub(super) fn objects_to(&self, part: &Part, limits: &Limits) -> bool {
        self.keys() >= MAX_TRANSACTIONS * limits.expired_at_once && lifetimes(part) > 0
    }

    pub(super) fn charge(&mut self, part: &Part) {
        self.0 = self.0.map(|units| units + LIFETIME_UNITS * lifetimes(part));
    }
}

/// At most how many entries it adds to the expiry index.
fn lifetimes(part: &Part) -> usize {
    let gives = |op: &ExpiryOp| matches!(op, ExpiryOp::Set { deadline: Some(_), .. } | ExpiryOp::Limit(..));
    part.steps.iter().filter(|step| matches!(&step.op, Op::Expiry(op) if gives(op))).count()
}
