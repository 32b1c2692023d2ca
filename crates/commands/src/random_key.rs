//! How `RANDOMKEY` chooses.
//!
//! The first key after a random cursor is as likely as the gap before it is wide. So it draws among the next few dozen, going round to the
//! beginning if need be. Keys with one hash tag share a slot, and one walk may not reach them all. If it draws one of those, it draws again
//! from a random cursor within that slot, and if need be once more within the key's family.

use skein_data::{Blob, CURSOR_BITS_IN_FAMILY, CURSOR_BITS_IN_SLOT, KeySource, Walk, family_of, slot_of};

const CANDIDATES: usize = 64;

pub(crate) struct Draw {
    /// The walk over the cursors before the random one, until it begins.
    round: Option<Walk>,
    /// A key that moves can escape both walks, so only this one shows that there is none.
    snapshot: Option<Walk>,
    most_names: Option<u32>,
    /// Set once it draws only among cursors that differ in so many bits.
    bits: Option<u32>,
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
            bits: None,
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
        // Each pass ends its candidates with a whole group, and the next looks into that of the drawn key.
        let bits = if self.bits.is_none() { CURSOR_BITS_IN_SLOT } else { CURSOR_BITS_IN_FAMILY };
        let are_grouped = |one: &Blob, other: &Blob| {
            (!rest.database.is_zero() || slot_of(one) == slot_of(other))
                && (bits == CURSOR_BITS_IN_SLOT || family_of(one) == family_of(other))
        };
        let neighbours = found.iter().skip(CANDIDATES).take_while(|name| are_grouped(name, last));
        let drawn = &found[fastrand::usize(..found.len().min(CANDIDATES) + neighbours.count())];
        let is_cut =
            has_more && rest.source == KeySource::Store && are_grouped(drawn, &found[found.len() - 1]);
        self.key = Some(drawn.clone());
        found.clear();
        let cursor = rest.cursor >> bits << bits;
        (is_cut && cursor < rest.cursor && self.bits.replace(bits) != Some(bits))
            .then(|| self.begin(Walk { cursor, end: cursor + (1 << bits), ..rest.clone() }))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// How often each name is drawn from a store that reads 1,000 rows at a time.
    fn counts(names: impl Iterator<Item = String>, draws: usize) -> BTreeMap<Blob, usize> {
        fastrand::seed(1);
        let place = |name: String| {
            let family =
                xxhash_rust::xxh3::xxh3_64(family_of(name.as_bytes())) >> 48 << CURSOR_BITS_IN_FAMILY;
            let first = skein_data::cursor_at(slot_of(name.as_bytes())) + family;
            (first + fastrand::u64(..1 << CURSOR_BITS_IN_FAMILY), name.into())
        };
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
        let names = (0..20_000).map(|number| format!("{}{{t}}{number}", ["seat", "fare"][number % 2]));
        let counts = counts(names, 2_000);
        assert!(counts.len() > 1_700 && counts.keys().any(|name| name.starts_with(b"seat")));
    }
}
