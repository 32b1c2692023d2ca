//! Keeping writers from giving lifetimes faster than [active expiry](crate::active_expiry) ends them.
//!
//! While many keys are due, each new lifetime adds to a **debt**, which expired keys pay off. The debt makes expiry go faster.
//! If it still reaches its limit, parts that give lifetimes are abandoned like any overload, and their delegates slow down.
//! So the number of keys that wait to be expired, now or later, can only shrink for as long as many are due.

use skein_data::{ExpiryOp, Op, Part, Step};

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
    let mut last_hash = None;
    // A hash has one for all its fields.
    let adds = |step: &&Step| match &step.op {
        Op::Expiry(op) => gives(op),
        Op::FieldExpiry(on) => {
            gives(&on.1) && last_hash.replace(step.key.clone()).as_ref() != Some(&step.key)
        }
        _ => false,
    };
    part.steps.iter().filter(adds).count()
}

#[test]
fn a_hash_whose_fields_get_lifetimes_counts_once() {
    use skein_data::{Deadline, ExpireIf, Key};
    let step = |(key, field): (&str, &str)| {
        let op = ExpiryOp::Limit(Deadline::In(1), ExpireIf::default()).on_field(field.into());
        Step { position: 0, key: Key::data(key), op }
    };
    let steps = [("a", "f"), ("a", "g"), ("b", "f")].map(step).into();
    assert_eq!(lifetimes(&Part { steps, ..Part::default() }), 2);
}
