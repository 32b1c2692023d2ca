//! Catches Ctrl-C, so that a command can clean up before it ends.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::flag;

/// Whether the user has asked this command to end.
pub struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    /// Installs the handlers. The first signal only sets the flag, and a second one ends the process at once.
    pub fn catch() -> std::io::Result<Self> {
        let noted = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM, SIGHUP] {
            flag::register_conditional_default(signal, noted.clone())?;
            flag::register(signal, noted.clone())?;
        }
        Ok(Self(noted))
    }

    /// Whether a signal has come.
    pub fn happened(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}
