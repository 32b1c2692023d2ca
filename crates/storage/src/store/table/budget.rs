//! Shares memory among the open tables, by the reads that a byte of it spares.
//!
//! Most of a large store's keys are never looked up, and they fill tables of their own. So memory follows the lookups: it is shared out anew
//! every second, and a new table takes only what is free.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use skein_env::sync::Mutex;

use super::Table;
use super::resident::Residence;

/// The counts are halved when they come to this for each table. So they age by lookups, and outlast a quiet night.
const PROBES_REMEMBERED: u64 = if cfg!(test) { 256 } else { 2_048 };
/// A table loses memory only to one that gains this many times as much from it. Otherwise like tables would take turns.
const INCUMBENCY: f64 = 2.0;

pub(in crate::store) struct Budget {
    bytes: u64,
    /// It includes the second.
    used_bytes: AtomicU64,
    shared_filter_bytes: AtomicU64,
    /// All that are open, also those that only a snapshot or a backup still holds.
    tables: Mutex<Vec<Weak<Table>>>,
}

/// A table, and how much of it is to be in memory.
pub(in crate::store) struct Grant(Weak<Table>, Residence);

impl Grant {
    /// Does only the part that is quick.
    pub fn load_stored_filter(&self) {
        if self.0.upgrade().is_some_and(|table| table.has_stored_filter()) {
            Self(self.0.clone(), self.1.min(Residence::Filter)).carry_out();
        }
    }

    /// The memory that it would load for a table which nobody has used of late.
    pub fn idle_bytes(&self) -> u64 {
        let idle = self.0.upgrade().filter(|table| !table.is_in_demand());
        idle.map_or(0, |table| table.bytes_at(self.1).saturating_sub(table.bytes_at(table.residence())))
    }

    pub fn carry_out(&self) {
        // What a damaged table has in memory may be the only sound copy.
        self.0
            .upgrade()
            .filter(|table| table.damage().is_none())
            .inspect(|table| _ = table.settle_at(self.1));
    }
}

impl Budget {
    pub fn new(bytes: u64) -> Self {
        Self { bytes, used_bytes: 0.into(), shared_filter_bytes: 0.into(), tables: Mutex::default() }
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    pub(super) fn enrol(&self, table: &Arc<Table>) {
        self.tables.lock().push(Arc::downgrade(table));
    }

    /// Counts that something which took `from` bytes now takes `to`.
    pub(super) fn change(&self, from: u64, to: u64) {
        self.used_bytes.fetch_add(to.wrapping_sub(from), Relaxed);
    }

    /// The same, unless it grows beyond the budget.
    pub(super) fn try_change(&self, from: u64, to: u64) -> bool {
        let changed = |used: u64| Some(used - from + to).filter(|&used| to <= from || used <= self.bytes);
        self.used_bytes.fetch_update(Relaxed, Relaxed, changed).is_ok()
    }

    /// What should change, now that the shared filters take this much: first what frees memory, and then what takes some, the most useful first.
    pub fn plan(&self, shared_filter_bytes: u64) -> Vec<Grant> {
        self.change(self.shared_filter_bytes.swap(shared_filter_bytes, Relaxed), shared_filter_bytes);
        let mut tables = Vec::new();
        self.tables.lock().retain(|table| table.upgrade().map(|table| tables.push(table)).is_some());
        let probes: u64 = tables.iter().map(|table| table.demand.probes.load(Relaxed)).sum();
        if probes > PROBES_REMEMBERED * tables.len() as u64 {
            tables.iter().for_each(|table| table.demand.halve());
        }
        tables.retain(|table| table.damage().is_none());
        let movable: u64 = tables.iter().map(|table| table.bytes_at(table.residence())).sum();
        let mut room = (self.bytes + movable).saturating_sub(self.used_bytes());
        let mut steps = Vec::from_iter(tables.iter().enumerate().flat_map(|(at, table)| steps_of(at, table)));
        steps.sort_by(|a, b| b.worth.total_cmp(&a.worth));

        let (mut wanted, mut order) = (vec![Residence::OnDisk; tables.len()], Vec::new());
        for Step { at, from, to, .. } in steps {
            let bytes = tables[at].bytes_at(to) - tables[at].bytes_at(from);
            if wanted[at] == from && bytes <= room {
                (wanted[at], room) = (to, room - bytes);
                order.extend((from == tables[at].residence()).then_some(at));
            }
        }
        let losers = (0..tables.len()).filter(|&at| wanted[at] < tables[at].residence());
        losers.chain(order).map(|at| Grant(Arc::downgrade(&tables[at]), wanted[at])).collect()
    }
}

/// One step up for the table with this place in a list.
struct Step {
    at: usize,
    from: Residence,
    to: Residence,
    /// The reads spared for each byte. It is no more than for the step before.
    worth: f64,
}

fn steps_of(at: usize, table: &Table) -> [Step; Residence::STEPS.len()] {
    let (present, mut from, mut worth) = (table.residence(), Residence::OnDisk, f64::INFINITY);
    Residence::STEPS.map(|to| {
        let gain = table.gain_at(to) as f64 * if to <= present { INCUMBENCY } else { 1.0 };
        worth = worth.min(gain / (table.bytes_at(to) - table.bytes_at(from)) as f64);
        Step { at, from: std::mem::replace(&mut from, to), to, worth }
    })
}
