//! The allocator, set up for even waits.
//!
//! In a virtual machine the first touch of a page can cost several microseconds, and of a huge page several
//! milliseconds, in whichever thread happens to make it. So there are no huge pages (see `Cargo.toml`), and memory that
//! one checkpoint frees is kept for the next.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
const KEEP_FREED_MS: std::ffi::c_long = 30_000;

/// Must be called before any other thread is started.
#[expect(unsafe_code, reason = "the allocator's options have no safe interface")]
pub fn keep_freed_memory() {
    // SAFETY: this only stores a number, and no other thread can be reading it yet.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY, KEEP_FREED_MS) }
}
