//! Which transaction a thread is running, so that a panic can name it to the operator. Nothing else depends on this.

use std::cell::Cell;

use crate::TxnId;

thread_local!(static RUNNING: Cell<Option<TxnId>> = const { Cell::new(None) });

/// The thread runs a transaction until this is dropped.
pub struct Running(());

impl Running {
    /// It begins to run `id`.
    #[inline]
    pub fn enter(id: TxnId) -> Self {
        RUNNING.set(Some(id));
        Self(())
    }

    /// The one that the calling thread runs.
    pub fn current() -> Option<TxnId> {
        RUNNING.get()
    }
}

impl Drop for Running {
    #[inline]
    fn drop(&mut self) {
        RUNNING.set(None);
    }
}
