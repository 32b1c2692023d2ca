//! The model of a store as an event loop sees it: some records are only on disk.

use std::cell::RefCell;

use skein_data::{Key, Misses, Record, Records, View};

use crate::rng::Rng;

/// Any lookup may miss, also that of a record which was just fetched.
pub(super) struct ColdStore<'a> {
    data: &'a Records,
    cold_percent: u64,
    rng: RefCell<Rng>,
    misses: Misses,
}

impl<'a> ColdStore<'a> {
    pub fn new(data: &'a Records, cold_percent: u64, seed: u64) -> Self {
        Self { data, cold_percent, rng: Rng::new(seed).into(), misses: Misses::default() }
    }
}

impl View for ColdStore<'_> {
    fn get(&self, key: &Key) -> Option<Record> {
        panic!("an event loop would wait for its disk to read {key:?}")
    }

    fn try_get(&self, key: &Key) -> Option<Option<Record>> {
        let found = self.get_if_cached(key);
        if found.is_none() {
            self.misses.note(key);
        }
        found
    }

    fn get_if_small(&self, key: &Key) -> Option<Option<Record>> {
        self.try_get(key)
    }

    fn get_if_cached(&self, key: &Key) -> Option<Option<Record>> {
        (!self.rng.borrow_mut().percent(self.cold_percent)).then(|| self.data.get(key).cloned())
    }

    fn misses(&self) -> Option<&Misses> {
        Some(&self.misses)
    }
}
