//! How `RANDOMKEY` chooses.
//!
//! The first key after a random cursor is as likely as the gap before it is wide. So it draws among the next few dozen, going round to the
//! beginning if need be. Keys with one hash tag share a slot, and one walk may not reach them all. If it draws one of those, it draws again
//! from a random cursor within that slot.

use skein_data::{Blob, Walk, cursor_at, slot_of};

const CANDIDATES: usize = 64;

pub(crate) struct Draw {
    /// The walk over the cursors before the random one, until it begins.
    round: Option<Walk>,
    /// A key that moves can escape both walks, so only this one shows that there is none.
    snapshot: Option<Walk>,
    most_names: Option<u32>,
    /// The key that was drawn last.
    pub key: Option<Blob>,
}

impl Draw {
    /// Returns its first walk too.
    pub fn new(all: Walk) -> (Self, Walk) {
        let mut draw = Self {
            round: None,
            snapshot: Some(all.clone().at_one_instant()),
            most_names: all.names_wanted,
            key: None,
        };
        let first = draw.begin(all);
        (draw, first)
    }

    fn begin(&mut self, all: Walk) -> Walk {
        let cursor = all.visible_from(fastrand::u64(all.cursor..all.end.max(all.cursor + 1)));
        let short = Walk { names_wanted: Some(CANDIDATES as u32), ..all };
        self.round = Some(Walk { end: cursor, ..short.clone() });
        Walk { cursor, ..short }
    }

    /// The walk that it needs next, given the rest of the last one and the keys `found` so far.
    pub fn next_walk(&mut self, rest: &Walk, found: &mut Vec<Blob>) -> Option<Walk> {
        let has_more = rest.cursor < rest.end;
        if has_more && found.is_empty() {
            // It has passed only deleted keys, and there may be many more.
            return Some(Walk { names_wanted: self.most_names, ..rest.clone() });
        }
        if let Some(round) = self.round.take_if(|_| !has_more && found.len() < CANDIDATES) {
            return Some(round);
        }
        let snapshot = self.snapshot.take();
        let Some(last) = found.iter().take(CANDIDATES).next_back() else { return snapshot };
        let neighbours = found.iter().skip(CANDIDATES).take_while(|name| slot_of(name) == slot_of(last));
        let drawn = fastrand::usize(..found.len().min(CANDIDATES) + neighbours.count());
        let slot = slot_of(self.key.insert(std::mem::take(found).swap_remove(drawn)));
        let is_cut = snapshot.is_some() && has_more && rest.slot() == slot;
        is_cut.then(|| self.begin(Walk { cursor: cursor_at(slot), end: cursor_at(slot + 1), ..rest.clone() }))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// How often each name is drawn from a store that reads 1,000 rows at a time.
    fn counts(names: impl Iterator<Item = String>, draws: usize) -> BTreeMap<Blob, usize> {
        fastrand::seed(1);
        let place =
            |name: String| (cursor_at(slot_of(name.as_bytes())) + fastrand::u64(..cursor_at(1)), name.into());
        let (store, mut counts) = (BTreeMap::<u64, Blob>::from_iter(names.map(place)), BTreeMap::new());
        for _ in 0..draws {
            let ((mut draw, first), mut found) = (Draw::new(Walk::all(Some(1))), Vec::new());
            let mut next = Some(first);
            while let Some(walk) = next {
                let mut rows = store.range(walk.cursor..walk.end);
                found.extend(rows.by_ref().take(1_000).map(|(_, name)| name.clone()));
                let cursor = rows.next().map_or(walk.end, |(&cursor, _)| cursor);
                next = draw.next_walk(&Walk { cursor, ..walk }, &mut found);
            }
            *counts.entry(draw.key.unwrap()).or_default() += 1;
        }
        counts
    }

    #[test]
    fn a_few_keys_are_equally_likely() {
        let counts = counts((0..10).map(|number| format!("k{number}")), 10_000);
        assert!(counts.values().all(|count| (880..1_120).contains(count)), "{counts:?}");
    }

    #[test]
    fn any_key_of_a_crowded_slot_can_be_drawn() {
        assert!(counts((0..20_000).map(|number| format!("{{t}}{number}")), 2_000).len() > 1_800);
    }
}
