//! When a healer begins no further replacement.
//!
//! A replacement cannot be undone, and its shard can spare no other disk until the copy has ended. Many servers that fall silent together
//! have more likely lost their network or power than their data.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::time::{Duration, SystemTime};

use anyhow::{bail, ensure};
use skein_cluster::{ClusterStatus, Config, Zone, made_at};

use super::view::View;

const HOUR: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
pub struct Limits {
    /// The most successors in the cluster that may be catching up at once
    #[arg(long, value_name = "N", default_value = "4")]
    at_once: NonZeroUsize,
    /// The most servers that may be replaced within an hour, by anybody
    #[arg(long, value_name = "N", default_value = "20")]
    per_hour: NonZeroUsize,
}

impl Limits {
    /// The counts come from the cluster, so that neither a restart nor a second healer resets them.
    pub fn check(
        &self,
        view: &View,
        status: &ClusterStatus,
        planned: &Config,
        open_claims: usize,
    ) -> anyhow::Result<()> {
        let nodes = status.nodes().map(|node| {
            let machine = if planned.is_local() { &node.id } else { &node.client.host };
            (node.zone.as_ref(), &**machine, node.role.is_some())
        });
        match silent_zone(nodes) {
            Some(Some(zone)) => {
                bail!("most of zone {zone} is silent; if it is lost for good, use `skein replace`")
            }
            Some(None) => bail!(
                "a third or more of the servers are silent; if they are lost for good, use `skein replace`"
            ),
            None => {}
        }
        ensure!(open_claims < self.at_once.get(), "other successors must catch up first (--at-once)");
        let is_recent = |time| (SystemTime::now() - HOUR..SystemTime::now() + HOUR).contains(&time);
        let servers = planned.nodes().map(|(_, node)| node).chain(view.former_successors.values());
        let recent = BTreeSet::from_iter(servers.filter(|it| is_recent(made_at(it))).map(|it| &it.id));
        ensure!(
            recent.len() < self.per_hour.get(),
            "no more servers may be replaced in this hour (--per-hour)"
        );
        Ok(())
    }
}

/// Takes each node's zone, its machine, and whether it answers. One machine is never an outage, even if it is its zone's only one.
/// Machines without a zone are taken to be in three.
fn silent_zone<'a>(
    nodes: impl Iterator<Item = (Option<&'a Zone>, &'a str, bool)>,
) -> Option<Option<&'a Zone>> {
    let mut zones = BTreeMap::<_, BTreeMap<_, bool>>::new();
    nodes.for_each(|(zone, machine, answers)| {
        *zones.entry(zone).or_default().entry(machine).or_default() |= answers
    });
    let is_out = |(zone, machines): &(Option<&Zone>, BTreeMap<_, bool>)| {
        let silent = machines.values().filter(|&&answers| !answers).count();
        if zone.is_some() {
            silent >= 2 && 2 * silent > machines.len()
        } else {
            silent >= 3 && 3 * silent >= machines.len()
        }
    };
    zones.into_iter().find(is_out).map(|(zone, _)| zone)
}

#[test]
fn a_zone_is_silent_if_several_of_its_machines_are_and_those_are_most() {
    let east: Zone = "east".parse().unwrap();
    // Each letter is a node on that machine, and a capital one answers.
    let is_out = |zone, nodes: &str| {
        let machines = nodes.to_lowercase();
        silent_zone(nodes.char_indices().map(|(at, node)| (zone, &machines[at..=at], node.is_uppercase())))
            .is_some()
    };
    assert_eq!(
        ["aaa", "ab", "abB", "abC", "abCD"].map(|nodes| is_out(Some(&east), nodes)),
        [false, true, false, true, false]
    );
    assert_eq!(["abC", "abcDEFGHI", "abcDEFGHIJ"].map(|nodes| is_out(None, nodes)), [false, true, false]);
}
