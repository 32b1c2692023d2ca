//! What each user has asked of a node, so that an operator can tell who keeps it busy.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

/// The name and the meaning of each of a user's counts.
pub const USER_COUNTS: [(&str, &str); 6] = [
    ("commands", "Commands that a user has sent."),
    ("transactions", "Attempts at transactions that a user's commands have led to."),
    ("script_microseconds", "About how long a user's scripts have run on this node."),
    ("input_bytes", "The size of a user's commands."),
    ("output_bytes", "The size of the replies to a user."),
    ("denials", "A user's commands that got NOPERM, outside scripts."),
];

/// The places in [`USER_COUNTS`].
#[derive(Clone, Copy)]
pub(crate) enum Count {
    Commands,
    Transactions,
    ScriptUs,
    InputBytes,
    OutputBytes,
    Denials,
}

type Counts = [u64; USER_COUNTS.len()];

/// One connection's counts. Only that writes them, so they cost no locked instruction, and no thread takes them from another's cache.
#[derive(Default)]
pub(crate) struct Meter(Option<Arc<[AtomicU64; USER_COUNTS.len()]>>);

impl Meter {
    #[inline]
    pub fn add(&self, count: Count, amount: u64) {
        if let Some(counts) = &self.0 {
            counts[count as usize].store(counts[count as usize].load(Relaxed) + amount, Relaxed);
        }
    }
}

/// The counts of all users who have logged in since the node started.
#[derive(Default)]
pub struct UserLoads(Mutex<BTreeMap<String, User>>);

#[derive(Default)]
struct User {
    open: Vec<Arc<[AtomicU64; USER_COUNTS.len()]>>,
    closed: Counts,
}

impl User {
    fn totals(&mut self) -> Counts {
        let add =
            |sum: Counts, more: &[AtomicU64]| std::array::from_fn(|at| sum[at] + more[at].load(Relaxed));
        let closed = self.open.extract_if(.., |it| Arc::get_mut(it).is_some());
        self.closed = closed.fold(self.closed, |sum, it| add(sum, &it[..]));
        self.open.iter().fold(self.closed, |sum, it| add(sum, &it[..]))
    }
}

impl UserLoads {
    pub(crate) fn meter(&self, user: &str) -> Meter {
        let (mut all, counts) = (self.0.lock(), Arc::default());
        let user = all.entry(user.to_owned()).or_default();
        if user.open.len() == user.open.capacity() {
            user.totals();
            user.open.reserve(user.open.len());
        }
        user.open.push(Arc::clone(&counts));
        Meter(Some(counts))
    }

    /// Each user's [counts](USER_COUNTS).
    pub fn totals(&self) -> BTreeMap<String, [u64; USER_COUNTS.len()]> {
        self.0.lock().iter_mut().map(|(name, user)| (name.clone(), user.totals())).collect()
    }
}

#[test]
fn closed_connections_keep_their_counts_and_no_memory() {
    let loads = UserLoads::default();
    let open = loads.meter("ann");
    (0..1_000).for_each(|_| loads.meter("ann").add(Count::Commands, 2));
    open.add(Count::Denials, 1);
    assert!(loads.0.lock()["ann"].open.capacity() < 10);
    assert_eq!(loads.totals()["ann"], [2_000, 0, 0, 0, 0, 1]);
}
