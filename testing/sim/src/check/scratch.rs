//! A replay in memory that cannot read one key must work out the same writes for all others as the real replay.

use std::collections::BTreeMap;

use skein_data::{Key, Record, Records, Scratch, View, Write};
use skein_protocol::Delivery;

use super::{CheckResult, Invariant, ensure};

struct Without<'a>(&'a Records, &'a Key);

impl View for Without<'_> {
    fn get(&self, _: &Key) -> Option<Record> {
        unreachable!("a replay reads with `try_get`")
    }

    fn try_get(&self, key: &Key) -> Option<Option<Record>> {
        (key != self.1).then(|| View::get(self.0, key))
    }
}

/// `writes` are those of `delivery` on `store`. `turn` chooses the key.
pub(crate) fn check(delivery: &Delivery, store: &Records, writes: &[Write], turn: usize) -> CheckResult {
    let (part, mut scratch) = (delivery.proposed.part.unpack(), Scratch::default());
    let Some(step) = part.steps.get(turn % part.steps.len().max(1)) else { return Ok(()) };
    if delivery.apply_to_scratch(&mut scratch, &Without(store, &step.key)).is_none() {
        return Ok(());
    }
    let is_known = |(key, _): &(&Key, _)| {
        key.owning_key()
            .is_none_or(|owner| !scratch.unknown_in(key.section()).any(|unknown| *unknown == owner))
    };
    let found = BTreeMap::from_iter(scratch.written.iter().filter(is_known));
    let expected = BTreeMap::from_iter(writes.iter().map(|(key, record)| (key, record)).filter(is_known));
    ensure!(
        found == expected,
        Invariant::Storage,
        "without {:?}, a replay of {:?} in memory writes {found:?}, not {expected:?}",
        step.key,
        delivery.id
    );
    Ok(())
}
