//! How clients were served while the fault lasted. The bounds are those of `skein bench --workload`.

use std::fmt;
use std::ops::Range;

use skein_data::ShardId;
use skein_protocol::NodeId;

use super::clients::{Clients, Request};
use super::scenario::{Hot, LATENCY_US, LoadFault, MS, SECOND, Scenario};
use crate::check::{CheckResult, Invariant, ensure};

const GOODPUT_PERCENT: u64 = 80;
const BYSTANDERS_PER_MILLE: u64 = 990;

/// Each figure is `None` where the fault gives it no meaning.
#[derive(Clone, Debug, Default)]
pub(super) struct Service {
    /// The answers a second that reached a waiting client under overload, and how many there must be.
    goodput: Option<(u64, u64)>,
    /// Of the requests that needed nothing that had failed or was hot, those answered within the bound.
    bystanders_per_mille: Option<u64>,
    /// The same of all that did not need the failed shard, whatever was in doubt, in the fault and in the second after it.
    elsewhere_per_mille: Option<[u64; 2]>,
    /// A crowd's refusals, and its longest wait for a reply.
    crowd: Option<(u64, u64)>,
}

/// When the fault lasted, and what it struck.
pub(super) struct Outage {
    pub span_us: Range<u64>,
    pub nodes: Vec<NodeId>,
    pub refusals: u64,
}

impl Service {
    pub fn of(scenario: &Scenario, capacity: Option<u64>, clients: &Clients, outage: &Outage) -> Self {
        let span_us = &outage.span_us;
        let answers_per_second = |is_hot| {
            let answered =
                clients.requests.iter().filter(|it| it.is_hot == is_hot).filter_map(|it| it.answered_us);
            answered.filter(|at_us| span_us.contains(at_us)).count() as u64 * SECOND
                / (span_us.end - span_us.start)
        };
        let beside = |hot: Hot| Self {
            goodput: Some((answers_per_second(true), hot.least_rate(scenario.scale))),
            bystanders_per_mille: prompt_per_mille(clients, span_us, |request| !request.is_hot),
            ..Self::default()
        };
        match scenario.fault {
            LoadFault::Overload(_) => {
                let goodput = capacity.map(|rate| (answers_per_second(false), rate * GOODPUT_PERCENT / 100));
                Self { goodput, ..Self::default() }
            }
            LoadFault::ShardDown(shard) | LoadFault::ShardPause(shard) | LoadFault::Cut(shard) => Self {
                bystanders_per_mille: beside_failed(shard, scenario, clients, outage),
                elsewhere_per_mille: elsewhere(shard, scenario, clients, outage),
                ..Self::default()
            },
            LoadFault::HotKey(hot, _) => beside(hot),
            LoadFault::Crowd(hot, _) => {
                let waits_us = clients.tries.values().filter_map(|it| Some(it.replied_us? - it.sent_us));
                Self { crowd: Some((outage.refusals, waits_us.max().unwrap_or(0))), ..beside(hot) }
            }
            LoadFault::PauseAll | LoadFault::CrashAll(_) => Self::default(),
        }
    }

    pub fn check(&self) -> CheckResult {
        if let Some((refusals, _)) = self.crowd {
            ensure!(
                refusals == 0,
                Invariant::Goodput,
                "a healthy cluster refuses a fixed crowd {refusals} times"
            );
        }
        if let Some((rate, least)) = self.goodput {
            ensure!(rate >= least, Invariant::Goodput, "{rate} answers a second under overload, not {least}");
        }
        if let Some(prompt) = self.bystanders_per_mille {
            let (percent, bound_ms) = (prompt as f64 / 10.0, LATENCY_US / MS);
            ensure!(
                prompt >= BYSTANDERS_PER_MILLE,
                Invariant::Bystanders,
                "only {percent}% are answered in {bound_ms} ms"
            );
        }
        Ok(())
    }
}

/// A request is no bystander if it needs the failed shard, was first sent to a failed node, or names an account in doubt.
/// An account is in doubt while a write to it and to the failed shard, sent before the fault, has no outcome.
fn beside_failed(shard: ShardId, scenario: &Scenario, clients: &Clients, outage: &Outage) -> Option<u64> {
    let needs_shard = |request: &Request| request.accounts.iter().any(|&it| scenario.shard_of(it) == shard);
    let mut doubt_ends_us = vec![0; scenario.workload.accounts];
    for write in clients.tries.values().filter(|it| it.writes && it.sent_us <= outage.span_us.start) {
        let request = &clients.requests[write.request];
        let ended_us = write.replied_us.or(request.answered_us).unwrap_or(u64::MAX);
        for &account in request.accounts.iter().filter(|_| needs_shard(request)) {
            doubt_ends_us[account] = ended_us.max(doubt_ends_us[account]);
        }
    }
    prompt_per_mille(clients, &outage.span_us, |request| {
        !needs_shard(request)
            && !outage.nodes.contains(&request.first_node)
            && request.accounts.iter().all(|&account| doubt_ends_us[account] <= request.arrived_us)
    })
}

fn elsewhere(shard: ShardId, scenario: &Scenario, clients: &Clients, outage: &Outage) -> Option<[u64; 2]> {
    let is_elsewhere = |request: &Request| {
        request.accounts.iter().all(|&it| scenario.shard_of(it) != shard)
            && !outage.nodes.contains(&request.first_node)
    };
    let after_us = outage.span_us.end..outage.span_us.end + SECOND;
    Some([
        prompt_per_mille(clients, &outage.span_us, is_elsewhere)?,
        prompt_per_mille(clients, &after_us, is_elsewhere)?,
    ])
}

/// Only requests that were sent count. `None` if there were too few bystanders to tell 99% from 100%.
fn prompt_per_mille(
    clients: &Clients,
    span_us: &Range<u64>,
    is_bystander: impl Fn(&Request) -> bool,
) -> Option<u64> {
    let bystanders = clients
        .requests
        .iter()
        .filter(|it| span_us.contains(&it.arrived_us) && !it.is_shed && is_bystander(it));
    let (all, prompt) = bystanders
        .fold((0, 0), |(all, prompt), it| (all + 1, prompt + u64::from(it.wait_us() <= LATENCY_US)));
    (all >= 100).then(|| 1_000 * prompt / all)
}

impl fmt::Display for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some((rate, least)) = self.goodput {
            write!(f, ", goodput {rate}/s (at least {least})")?;
        }
        if let Some(prompt) = self.bystanders_per_mille {
            write!(f, ", bystanders {:.1}%", prompt as f64 / 10.0)?;
        }
        if let Some([during, after]) =
            self.elsewhere_per_mille.map(|it| it.map(|prompt| prompt as f64 / 10.0))
        {
            write!(f, ", all on other shards {during:.1}% and then {after:.1}%")?;
        }
        if let Some((refusals, longest_us)) = self.crowd {
            write!(f, ", refusals {refusals}, longest wait {} ms", longest_us / MS)?;
        }
        Ok(())
    }
}
