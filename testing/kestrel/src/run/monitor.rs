//! Watching the nodes during a run: what they use, and what happens to them.

use std::collections::HashMap;

use skein_cluster::{ClusterStatus, Config, NodeReport, NodeStatus, RemoteCluster, Role, ShardStatus};

use crate::clock::{Clock, Micros, SECOND};
use crate::results::{Criterion, Event, Observed, Setup};
use crate::workload::AFTERMATH;
use crate::{Error, Fault, Plan};

/// A large cluster is asked less often, so that the asking stays a negligible part of its load.
const QUESTIONS_PER_S: usize = 250;

/// Watches from the run's start to its end. A node that is killed takes with it the processor time that it
/// used since it was last asked.
pub(crate) fn watch(cluster: &RemoteCluster, plan: &Plan, clock: Clock) -> Result<Observed, Error> {
    let config = &cluster.config;
    let period = SECOND as usize * config.nodes().count().div_ceil(QUESTIONS_PER_S);
    let mut observed = Observed::default();
    let mut latest = HashMap::<String, NodeStatus>::new();
    let mut syncs_us = Vec::new();
    let read_calls = |status: &NodeStatus| status.store.map_or(0, |store| store.read_calls);
    let mut previous: Option<(Micros, ClusterStatus)> = None;
    for due_us in (0..plan.duration_us()).step_by(period).chain([plan.duration_us()]) {
        clock.block_until(due_us);
        let asked_us = clock.now();
        let status = cluster.status(ClusterStatus::TIMEOUT)?;
        let answers = || status.nodes().filter_map(|node| node.status.as_ref());
        for now in answers() {
            if let Some(before) = latest.insert(now.id.clone(), now.clone()) {
                // The counters start again from zero with the process.
                let restarted = now.cpu_us < before.cpu_us
                    || now.elections < before.elections
                    || now.handovers < before.handovers
                    || read_calls(now) < read_calls(&before);
                let before = if restarted { NodeStatus::default() } else { before };
                observed.cpu_us += now.cpu_us - before.cpu_us;
                observed.elections += now.elections - before.elections;
                observed.handovers += now.handovers - before.handovers;
                *observed.read_calls.entry(now.id.clone()).or_default() +=
                    read_calls(now) - read_calls(&before);
                syncs_us.push(now.save_us);
            }
        }
        let rss_bytes = answers().map(|node| node.rss_bytes).sum();
        observed.setup.peak_rss_bytes = observed.setup.peak_rss_bytes.max(rss_bytes);
        if let Some((before_us, before)) = previous.filter(|_| plan.fault == Some(Fault::Outside)) {
            let shards = before.shards.iter().zip(&status.shards);
            observed
                .events
                .extend(shards.flat_map(|(before, now)| infer(before, now, before_us, clock.now())));
        }
        previous = Some((asked_us, status));
    }
    syncs_us.sort_unstable();
    observed.setup.sync_ms = syncs_us.get(syncs_us.len() / 2).map_or(0.0, |&median| median as f64 / 1e3);
    describe(&mut observed.setup, config, &latest);
    Ok(Observed { nodes: latest, ..observed })
}

fn describe(setup: &mut Setup, config: &Config, statuses: &HashMap<String, NodeStatus>) {
    let answered = config.nodes().filter_map(|(_, node)| Some((&node.client.host, statuses.get(&node.id)?)));
    let machines: HashMap<_, _> = answered.collect();
    (setup.shards, setup.replicas, setup.machines) = (config.shards.len(), config.replicas(), machines.len());
    setup.cores = machines.values().map(|status| status.cores).sum();
    setup.memory_bytes = machines.values().map(|status| status.memory_bytes).sum();
    (setup.delay_ms, setup.delivery) = (config.delay.as_secs_f64() * 1e3, config.delivery);
}

/// The faults that somebody must have injected into a shard, or ended, between two looks at it. And its handovers.
fn infer(before: &ShardStatus, now: &ShardStatus, from_us: Micros, to_us: Micros) -> Vec<Event> {
    let changes = before.nodes.iter().zip(&now.nodes).filter_map(|(was, is)| {
        let handovers = |node: &NodeReport| node.status.as_ref().map(|status| status.handovers);
        let (what, criterion) = change(&was.id, was.role, is.role, handovers(is) > handovers(was))?;
        let event = Event::new(what, Some(now.id), from_us, criterion);
        let event = Event { until_us: to_us + AFTERMATH, ..event };
        let stalls = was.role == Some(Role::Leader);
        Some(if stalls { Event { surely_us: to_us, starts_with_stall: true, ..event } } else { event })
    });
    changes.collect()
}

/// What it means that the node `id` has gone from one role to another. It has none while it does not answer.
fn change(
    id: &str,
    was: Option<Role>,
    is: Option<Role>,
    has_handed_over: bool,
) -> Option<(String, Criterion)> {
    match (was, is) {
        (Some(Role::Leader), Some(Role::Leader)) | (None, None) => None,
        (Some(Role::Leader), Some(_)) if has_handed_over => {
            Some((format!("leader {id} gave way"), Criterion::Handover))
        }
        (Some(Role::Leader), _) => Some((format!("leader {id} lost"), Criterion::Failover)),
        (Some(_), None) => Some((format!("follower {id} lost"), Criterion::Unnoticed)),
        (None, Some(_)) => Some((format!("{id} back"), Criterion::Failover)),
        (Some(_), Some(_)) => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_that_stops_leading_is_an_event_whatever_the_reason() {
        let requirement =
            |is, has_handed_over| change("s0a", Some(Role::Leader), is, has_handed_over).map(|it| it.1);
        assert_eq!(requirement(Some(Role::Follower), true), Some(Criterion::Handover));
        assert_eq!(requirement(Some(Role::Follower), false), Some(Criterion::Failover));
        assert_eq!(requirement(None, false), Some(Criterion::Failover));
        assert_eq!(requirement(Some(Role::Leader), false), None);
    }
}
