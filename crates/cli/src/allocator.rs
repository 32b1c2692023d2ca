//! The allocator, set up for even waits.
//!
//! In a virtual machine the first touch of a page can cost several microseconds, and of a huge page several
//! milliseconds, in whichever thread happens to make it. So there are no huge pages (see `Cargo.toml`), and memory that
//! one checkpoint frees is kept for the next.
//!
//! Left to itself, the allocator gives that memory back in whichever thread frees something once its time is up, which
//! held up the event loop for 30 to 60 ms. So a thread of our own gets there first.

use std::time::Duration;
use std::{io, thread};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
const KEEP_FREED_MS: std::ffi::c_long = 60_000;
const GIVE_BACK_EVERY: Duration = Duration::from_secs(30);

/// Must be called before any other thread is started.
#[expect(unsafe_code, reason = "the allocator's options have no safe interface")]
pub fn keep_freed_memory() {
    // SAFETY: this only stores a number, and no other thread can be reading it yet.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY, KEEP_FREED_MS) }
}

/// Starts the thread that gives freed memory back to the system.
#[expect(unsafe_code, reason = "the allocator has no safe interface for this")]
pub fn give_back_in_the_background() -> io::Result<()> {
    let give_back = || {
        loop {
            thread::sleep(GIVE_BACK_EVERY);
            // SAFETY: any thread may call this at any time, and it touches only memory that is free.
            unsafe { libmimalloc_sys::mi_collect(true) }
        }
    };
    thread::Builder::new().name("give-back".into()).spawn(give_back).map(drop)
}
