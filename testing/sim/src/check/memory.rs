//! Logs and queues stay within their limits whatever happens.

use skein_protocol::{NodeId, Settings, Status};

use super::{CheckResult, Invariant, ensure};

/// The most that one request adds to a log in the simulator's workloads.
const REQUEST_BYTES: u64 = 600;

/// Holds at all times.
pub(crate) fn check_bounds(node: NodeId, status: &Status, settings: &Settings) -> CheckResult {
    let limits = &settings.limits;
    // What is kept for a peer, what the store has yet to save, and what the majority has yet to take; and each
    // transaction that was admitted by then may still log its end.
    let most_bytes = 4 * limits.retained_bytes
        + (4 * limits.checkpoint_bytes + 2 * limits.backlog_bytes)
        + (3 * limits.backlog_bytes + limits.block_bytes)
        + (limits.open as u64 + 4) * REQUEST_BYTES;
    let Status { log_bytes, requests, .. } = *status;
    ensure!(log_bytes <= most_bytes, Invariant::BoundedMemory, "{node:?} keeps {log_bytes} bytes of log");
    ensure!(requests <= limits.requests, Invariant::BoundedMemory, "{node:?} works on {requests} requests");
    Ok(())
}
