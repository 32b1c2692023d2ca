//! How the other requests fared while one shard had failed.
//!
//! A request *needs* the failed shard if it names an account there, or if it was first sent to a node that had failed.
//!
//! An account is *in doubt* if it belongs to a transfer that also has an account on the failed shard, and that was in
//! flight when the fault struck: only for such a transfer can the failed shard have cast a vote that nobody else has
//! seen. The doubt lasts until that transfer's first copy is refused, or its client learns the outcome. Nothing else puts
//! an account in doubt: not a read, not a transfer that was sent later, and not waiting behind another transaction.

use serde::Serialize;
use skein_data::ShardId;

use super::{REFUSAL, due_in};
use crate::clock::{Micros, SECOND};
use crate::record::NEVER;
use crate::results::{Waits, ms};
use crate::transfers::accounts::Accounts;
use crate::transfers::faults::Outage;
use crate::transfers::record::{Cause, FailedExchange, Record, Request};
use crate::transfers::traffic::Operation;
use crate::workload::BOUND;

/// A node counts as knowing of a failure from its first refusal, and after this long at the latest.
const DETECTION: Micros = SECOND;

/// The requests that were due while one shard, or its leader, had failed.
#[derive(Clone, Debug, Serialize)]
pub struct Isolation {
    /// Those that needed neither the failed shard nor an account in doubt.
    pub bystanders: GroupResults,
    /// Those that did not need the failed shard, whatever was in doubt.
    pub not_on_failed_shard: GroupResults,
    /// How many accounts on other shards were in doubt at first.
    pub accounts_in_doubt: usize,
    /// From the fault until every node that was still up had refused something, and a second at most.
    pub known_after_ms: f64,
    /// For how long the nodes that knew of the failure held the first tries that they did not answer within the bound.
    /// One that was held until the client's timeout counts as unanswered.
    pub first_tries: Waits,
    /// The same for resends.
    pub resends: Waits,
}

/// How some requests fared.
#[derive(Clone, Debug, Serialize)]
pub struct GroupResults {
    /// The share that was answered within the bound; 1 if there were none.
    pub within_bound: f64,
    /// Their waits.
    pub waits: Waits,
}

impl GroupResults {
    fn of<'a>(requests: impl Iterator<Item = &'a Request> + Clone) -> Self {
        let waits = Waits::of(requests.clone().map(Request::wait_us));
        let missed = requests.filter(|request| request.wait_us() > BOUND).count();
        Self { within_bound: 1.0 - missed as f64 / waits.count.max(1) as f64, waits }
    }
}

impl Isolation {
    pub(super) fn of(accounts: &Accounts, record: &Record, shard: ShardId, outage: &Outage) -> Self {
        let Outage { span_us, surely_us, nodes } = outage;
        let is_on_shard =
            |operation: &Operation| operation.accounts().iter().any(|&it| accounts.shard_of(it) == shard);
        let mut doubt_ends_us = vec![0; accounts.count()];
        for write in record.writes.iter().filter(|write| write.sent_us <= *surely_us) {
            let resolved_us = write.refused_us.min(write.answered_us);
            if resolved_us > span_us.start && is_on_shard(&write.operation) {
                for &account in
                    write.operation.accounts().iter().filter(|&&it| accounts.shard_of(it) != shard)
                {
                    doubt_ends_us[account as usize] = resolved_us.max(doubt_ends_us[account as usize]);
                }
            }
        }
        let elsewhere =
            due_in(record, span_us).filter(|it| !is_on_shard(&it.operation) && !nodes.contains(&it.node));
        let is_free = |request: &&Request| {
            request
                .operation
                .accounts()
                .iter()
                .all(|&account| doubt_ends_us[account as usize] <= request.due_us)
        };

        let failed_exchanges = || {
            let during = record
                .failed_exchanges
                .iter()
                .filter(|failed_exchange| span_us.contains(&failed_exchange.sent_us));
            during.filter(|failed_exchange| !nodes.contains(&failed_exchange.node))
        };
        let mut known_us = Vec::new();
        for failed_exchange in failed_exchanges() {
            known_us.resize(known_us.len().max(usize::from(failed_exchange.node) + 1), None);
            let known_us =
                known_us[usize::from(failed_exchange.node)].get_or_insert(span_us.start + DETECTION);
            if failed_exchange.cause == Cause::Refused {
                *known_us = failed_exchange.ended_us.min(*known_us);
            }
        }
        let held = |is_resend: bool| {
            // What is sent later may be answered in time because the fault ends.
            let is_judged = |failed_exchange: &&FailedExchange| {
                Some(failed_exchange.sent_us) >= known_us[usize::from(failed_exchange.node)]
                    && failed_exchange.sent_us + REFUSAL < span_us.end
            };
            Waits::of(
                failed_exchanges().filter(is_judged).filter(|it| it.is_resend == is_resend).map(held_us),
            )
        };
        Self {
            bystanders: GroupResults::of(elsewhere.clone().filter(is_free)),
            not_on_failed_shard: GroupResults::of(elsewhere),
            accounts_in_doubt: doubt_ends_us.iter().filter(|&&ends_us| ends_us > 0).count(),
            known_after_ms: known_us
                .iter()
                .flatten()
                .max()
                .map_or(0.0, |known_us| ms(known_us - span_us.start)),
            first_tries: held(false),
            resends: held(true),
        }
    }
}

fn held_us(failed_exchange: &FailedExchange) -> Micros {
    if failed_exchange.cause == Cause::Silence {
        NEVER
    } else {
        failed_exchange.ended_us - failed_exchange.sent_us
    }
}
