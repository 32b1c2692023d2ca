//! What a node does differently if its whole cluster is on one machine, and the leaders alone outnumber the cores.
//!
//! Nearly every thread that wakes there finds all cores taken, and whatever all nodes do at once holds up every request.
//! `journal/sixty-shards-on-one-machine.md` has the measurements.

use skein_config::Config;

/// A packed cluster has too many shards to link them all, and rules of its own.
pub(crate) fn applies(config: &Config) -> bool {
    config.one_machine && config.has_more_shards_than_cores() && !crate::settings::is_packed(config)
}

/// Must be called on the main thread, before it starts the node's others. If the system refuses, the node is only slower.
pub fn adapt_to_oversubscription(config: &Config) {
    if applies(config) {
        #[cfg(target_os = "linux")]
        {
            stop_preempting();
            // Making one locks the process's memory, and here the thread that holds that lock often loses its core.
            _ = rustix::thread::disable_transparent_huge_pages(true);
        }
    }
}

/// Has a thread that wakes wait for the end of another's turn. Otherwise that one would wait longer, and go on with cold caches.
/// A policy that the operator has chosen stays.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe wrapper has these calls")]
fn stop_preempting() {
    // SAFETY: the parameters are only integers, and the kernel only reads them.
    unsafe {
        if libc::sched_getscheduler(0) == libc::SCHED_OTHER {
            libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed());
        }
    }
}
