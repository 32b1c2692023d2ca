//! Whether a node is overloaded, as far as its client ports and its frontends must agree on that.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::sync::watch;

/// An overload lasts this long after its last sign.
const MEMORY_US: u64 = 2_000_000;

#[derive(Default)]
pub(crate) struct Overload {
    until_us: AtomicU64,
    has_parked: watch::Sender<bool>,
}

impl Overload {
    pub fn note(&self, now_us: u64) {
        self.until_us.store(now_us + MEMORY_US, Relaxed);
    }

    pub fn lasts(&self, now_us: u64) -> bool {
        now_us < self.until_us.load(Relaxed)
    }

    /// Whether connections that have been accepted wait for their turn.
    pub fn has_parked(&self) -> bool {
        *self.has_parked.borrow()
    }

    pub fn set_has_parked(&self, has_parked: bool) {
        if self.has_parked() != has_parked {
            self.has_parked.send_replace(has_parked);
        }
    }

    pub async fn wait_until_none_is_parked(&self) {
        let _ = self.has_parked.subscribe().wait_for(|has_parked| !has_parked).await;
    }
}
