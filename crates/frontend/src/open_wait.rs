//! A blocked command that the replica has been told of.

use std::sync::mpsc;

use skein_commands::RequestId;
use skein_data::{AwaitedKey, WaiterId};

/// Says what a connection, by its serial number, waits for from now on. That may be nothing.
pub type WaitChange = (WaiterId, Vec<AwaitedKey>);

/// Dropping it ends the wait, so that a wake-up which it has not used goes to another.
pub(crate) struct OpenWait {
    pub waiter: WaiterId,
    /// `None` while an attempt is being made.
    pub request: Option<RequestId>,
    /// It has been woken, or its time is up.
    pub is_due: bool,
    pub since_us: u64,
    pub changes: mpsc::Sender<WaitChange>,
}

impl Drop for OpenWait {
    fn drop(&mut self) {
        _ = self.changes.send((self.waiter, Vec::new()));
    }
}
