//! The writes that a leader has delivered and its store has not yet applied.
//!
//! A leader acts on a delivery at once, before a majority holds it. The overlay is the only place where such
//! writes live, so stepping down undoes them. It also lets the store apply on another thread: any key that
//! the store is about to change is still shadowed here.

use std::collections::VecDeque;

use skein_data::{Key, Map, Record, View, Write};

use crate::Index;

#[derive(Clone, Debug, Default)]
pub(super) struct Overlay {
    /// The latest write to each key, and the block that delivers it.
    latest: Map<Key, (Option<Record>, Index)>,
    in_order: VecDeque<(Index, Key)>,
}

impl Overlay {
    pub fn write(&mut self, index: Index, writes: Vec<Write>) {
        for (key, record) in writes {
            if self.latest.insert(key.clone(), (record, index)).is_none_or(|(_, old)| old != index) {
                self.in_order.push_back((index, key));
            }
        }
    }

    /// Drops what the store has by now.
    pub fn prune(&mut self, applied: Index) {
        while let Some((index, key)) = self.in_order.pop_front_if(|(index, _)| *index <= applied) {
            if let std::collections::hash_map::Entry::Occupied(latest) = self.latest.entry(key)
                && latest.get().1 == index
            {
                latest.remove();
            }
        }
    }

    pub fn over<'a, V: View>(&'a self, store: &'a V) -> impl View + 'a {
        Layered { overlay: self, store }
    }
}

struct Layered<'a, V> {
    overlay: &'a Overlay,
    store: &'a V,
}

impl<V: View> View for Layered<'_, V> {
    fn get(&self, key: &Key) -> Option<Record> {
        self.overlay.latest.get(key).map_or_else(|| self.store.get(key), |(record, _)| record.clone())
    }
}
