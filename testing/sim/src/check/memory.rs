//! Logs and queues stay within their limits whatever happens.

use skein_data::{Op, Transaction};
use skein_protocol::{NodeId, Settings, Status};

use super::history::Call;
use super::{CheckResult, Invariant, ensure};

/// The most that one request adds to a log in the simulator's workloads, but see [`excess_bytes`].
const REQUEST_BYTES: u64 = 600;

/// Holds at all times.
pub(crate) fn check_bounds(
    node: NodeId,
    status: &Status,
    settings: &Settings,
    calls: &[Call],
) -> CheckResult {
    let limits = &settings.limits;
    // The terms follow from the replica's rules, in this order:
    // 1. `Group::trim` keeps this much for a peer that lags.
    // 2. `Group::is_congested` admits no work once this much is committed and not in a checkpoint.
    // 3. Refusals are logged until `Group::is_log_full`: one backlog more that is committed, and two that are not. A
    //    follower that is not congested takes one more message of blocks.
    // 4. Those rules are asked before an entry is added, and each open transaction may still log its end.
    let most_bytes = limits.retained_bytes
        + (4 * limits.checkpoint_bytes + 2 * limits.backlog_bytes)
        + (3 * limits.backlog_bytes + limits.block_bytes)
        + (limits.open as u64 + 4) * REQUEST_BYTES;
    let Status { log_bytes, requests, .. } = *status;
    let fits = log_bytes <= most_bytes || log_bytes <= most_bytes + excess_bytes(calls, limits.open + 4);
    ensure!(fits, Invariant::BoundedMemory, "{node:?} keeps {log_bytes} bytes of log");
    ensure!(requests <= limits.requests, Invariant::BoundedMemory, "{node:?} works on {requests} requests");
    Ok(())
}

/// A batch, or a request on a collection, can be many times [`REQUEST_BYTES`]. Returns by how much the `count` largest
/// of those that have really been sent exceed it. One that is multicast again under a new id is logged again.
fn excess_bytes(calls: &[Call], count: usize) -> u64 {
    let may_be_large = |request: &&Transaction| {
        request.is_batch() || request.steps.iter().any(|step| matches!(step.op, Op::Collection(_)))
    };
    let size = |request: &Transaction| {
        request.steps.iter().map(|step| step.key.name.len() + step.op.payload_bytes()).sum::<usize>()
    };
    let sent = calls.iter().flat_map(|call| std::iter::repeat_n(&call.transaction, call.multicasts.max(1)));
    let mut sizes = Vec::from_iter(sent.filter(may_be_large).map(size));
    sizes.sort_unstable();
    sizes.iter().rev().take(count).map(|&bytes| (bytes as u64).saturating_sub(REQUEST_BYTES)).sum()
}

#[cfg(test)]
mod tests {
    use skein_data::{Key, Step};
    use skein_protocol::{OriginTag, TxnId};

    use super::*;
    use crate::check::history::{CallRole, History};

    #[test]
    fn a_batch_counts_once_for_each_multicast_up_to_the_number_of_entries_allowed() {
        let op = Op::Set("v".repeat(REQUEST_BYTES as usize + 999).into());
        let member = Transaction { steps: vec![Step { position: 0, key: Key::data("x"), op }], token: None };
        let delegate = NodeId { shard: 0, replica: 0 };
        let mut history = History::default();
        let ticket = history.on_request(delegate, Transaction::batch([&member]), CallRole::Plain);
        assert_eq!(excess_bytes(&history.calls, 3), 1_000);
        for (sequence, expected) in (0..).zip([1_000, 2_000, 3_000, 3_000]) {
            let id = TxnId { delegate, origin: OriginTag::default(), incarnation: 1, sequence };
            history.on_multicast(id, ticket).unwrap();
            assert_eq!(excess_bytes(&history.calls, 3), expected);
        }
    }
}
