//! `skein status`

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use skein_cluster::{ClusterStatus, NodeReport, Role, ShardStatus, Target};
use skein_data::{Handover, Move};

use crate::options::QueryArgs;
use crate::output::print;
use crate::table::table;

/// With `--connect`, finding the cluster and asking its nodes share one second, unless the named node is slow.
const REMOTE_TIMEOUT: Duration = Duration::from_millis(750);

/// `--json` has all of a shard's ranges.
const SHOWN_RANGES: usize = 3;

const HEADINGS: [&str; 13] = [
    "SHARD", "SLOTS", "NODE", "ROLE", "CLIENT", "REQ/S", "P99", "LAG", "OPEN", "SYNC", "MEMORY", "STORE",
    "NOTE",
];

pub fn run(args: QueryArgs) -> anyhow::Result<()> {
    let started = Instant::now();
    let status = match args.target.find_promptly()? {
        Target::Local(cluster) => cluster.status()?,
        Target::Remote(cluster) => {
            let mut live = cluster.clone();
            let mut status =
                live.follow(REMOTE_TIMEOUT.saturating_sub(started.elapsed()).max(ClusterStatus::TIMEOUT))?;
            let replaced = cluster.config.nodes().filter_map(|(place, listed)| {
                let (_, now) = live.config.nodes().find(|(at, it)| *at == place && it.id != listed.id)?;
                Some(format!("{} has replaced {}, so this cluster.toml is out of date", now.id, listed.id))
            });
            status.warnings.extend(replaced);
            status.warnings.extend(cluster.revived_founders(&status)?);
            status
        }
    };
    if args.json {
        return print(&serde_json::to_string_pretty(&status)?);
    }
    let rows = status
        .shards
        .iter()
        .flat_map(|shard| shard.nodes.iter().chain(&shard.learners).map(|node| row(shard, node)));
    let uneven = String::from_iter(status.imbalance.advice.iter().map(|advice| format!("{advice}\n")));
    print(&format!(
        "{}\n{}{}{}{uneven}{}{}",
        table(HEADINGS, rows),
        users(&status),
        databases(&status),
        versions(&status),
        warnings(&status),
        summary(&status)
    ))
}

fn row(shard: &ShardStatus, node: &NodeReport) -> [String; 13] {
    let mut slots: Vec<_> =
        shard.slots.iter().take(SHOWN_RANGES).map(|[first, last]| format!("{first}-{last}")).collect();
    slots
        .extend((shard.slots.len() > SHOWN_RANGES).then(|| format!("+{}", shard.slots.len() - SHOWN_RANGES)));
    let [id, slots] = if node.id == shard.nodes[0].id {
        [shard.id.to_string(), slots.join(",")]
    } else {
        Default::default()
    };
    let [rate, p99, open, sync, memory, store] =
        node.status.as_ref().map_or_else(Default::default, |status| {
            [
                status.recent.answered_per_s.to_string(),
                status.recent.latency.quantile_us(0.99).map(millis).unwrap_or_default(),
                status.open_transactions.to_string(),
                millis(status.save_us),
                ByteSize(status.rss_bytes).to_string(),
                ByteSize(status.store_bytes).to_string(),
            ]
        });
    let followers = shard.leader().and_then(|leader| leader.status.as_ref()).map(|status| &status.followers);
    let seen = followers.into_iter().flatten().find(|follower| follower.id == node.id);
    let lag =
        seen.and_then(|follower| follower.lag_blocks).map(|blocks| blocks.to_string()).unwrap_or_default();
    let role = node.role.map_or("down".to_owned(), |role| role.to_string());
    let note = note(node);
    [
        id,
        slots,
        node.id.clone(),
        role,
        node.zone.as_ref().map_or(node.client.to_string(), |zone| format!("{} ({zone})", node.client)),
        rate,
        p99,
        lag,
        open,
        sync,
        memory,
        store,
        note,
    ]
}

/// The busiest users of a locked cluster, on all nodes together.
fn users(status: &ClusterStatus) -> String {
    const SHOWN_USERS: usize = 10;
    const COUNTS: [&str; 6] =
        ["transactions", "commands", "script_microseconds", "input_bytes", "output_bytes", "denials"];
    let mut sums = std::collections::BTreeMap::<_, [u64; 6]>::new();
    for (user, rates) in status.nodes().flat_map(|node| &node.status).flat_map(|it| &it.user_rates) {
        let sum = sums.entry(user).or_default();
        *sum = std::array::from_fn(|at| sum[at] + rates.get(COUNTS[at]).unwrap_or(&0));
    }
    let mut sums = Vec::from_iter(sums);
    sums.sort_by_key(|&(_, sum)| std::cmp::Reverse(sum));
    let rows = sums.iter().take(SHOWN_USERS).map(
        |&(user, [requests, commands, script_us, input, output, denials])| {
            let [requests, commands, denials] = [requests, commands, denials].map(|it| it.to_string());
            let [input, output] = [input, output].map(|it| ByteSize(it).to_string());
            [user.clone(), requests, commands, millis(script_us), input, output, denials]
        },
    );
    let headings = ["USER", "REQ/S", "COMMANDS/S", "SCRIPTS/S", "IN/S", "OUT/S", "DENIED/S"];
    if sums.is_empty() { String::new() } else { table(headings, rows) + "\n" }
}

fn note(node: &NodeReport) -> String {
    let disk_loss = node.status.as_ref().and_then(|status| status.disk_loss).map(|loss| loss.to_string());
    let has_successor = node.status.as_ref().is_some_and(|status| status.has_successor);
    let successor = has_successor.then(|| "a learner copies from it".to_owned());
    let moving =
        node.status.as_ref().filter(|_| node.role == Some(Role::Leader)).and_then(|status| status.moving);
    let moving = moving.map(|Move { handover: Handover { first, last, from, to }, .. }| {
        format!("slots {first}-{last} move from shard {from} to {to}")
    });
    node.problem
        .iter()
        .chain(&disk_loss)
        .chain(&successor)
        .chain(&moving)
        .cloned()
        .collect::<Vec<_>>()
        .join("; ")
}

/// The nodes' own warnings, causes before symptoms, except those that the table already shows.
fn warnings(status: &ClusterStatus) -> String {
    let mut lines = Vec::from_iter(status.warnings.iter().map(|text| (false, format!("! {text}\n"))));
    for node in status.nodes() {
        let warnings = node.status.iter().flat_map(|status| &status.warnings);
        for warning in warnings.filter(|warning| Some(&warning.text) != node.problem.as_ref()) {
            lines.push((warning.is_symptom, format!("! {} {}\n", node.id, warning.text)));
        }
    }
    lines.sort_by_key(|&(is_symptom, _)| is_symptom);
    lines.into_iter().map(|(_, line)| line).collect()
}

fn databases(status: &ClusterStatus) -> String {
    let all = BTreeSet::from_iter(
        status.shards.iter().flat_map(|shard| shard.databases.iter().map(|number| (number, shard.id))),
    );
    String::from_iter(
        all.into_iter().map(|(number, shard)| format!("Database {number} is on shard {shard}.\n")),
    )
}

/// `skein upgrade` shows each node's, and a warning says if they differ.
fn versions(status: &ClusterStatus) -> String {
    let nodes = status.nodes().flat_map(|node| &node.status).filter(|it| !it.version.is_empty());
    let all = BTreeSet::from_iter(nodes.map(|it| format!("{} at level {}", it.version, it.levels.active)));
    if all.is_empty() { String::new() } else { format!("Version {}.\n", Vec::from_iter(all).join(", and ")) }
}

fn summary(status: &ClusterStatus) -> String {
    let unavailable = status.shards.iter().filter(|shard| !shard.is_serving());
    let unavailable: Vec<_> = unavailable.map(|shard| shard.id.to_string()).collect();
    let absent = status.nodes().filter(|node| !node.is_active()).count();
    let has_lost_most = |shard: &&ShardStatus| {
        shard.nodes.iter().filter(|node| node.has_lost_disk()).count() > shard.nodes.len() / 2
    };
    let lost: Vec<_> = status.shards.iter().filter(has_lost_most).map(|shard| shard.id.to_string()).collect();
    if !lost.is_empty() {
        format!(
            "Unavailable: shard {}. Most disks of shard {} are empty or in quarantine. Unless they are copying, it \
             waits for an operator. Delete nothing, and see \"When a shard is unavailable\" in \
             docs/operations.md.",
            unavailable.join(", "),
            lost.join(", ")
        )
    } else if unavailable.len() == status.shards.len() {
        "Unavailable: all shards. Start the nodes that are down, and see the notes on those that are recovering."
            .to_owned()
    } else if !unavailable.is_empty() {
        format!(
            "Unavailable: shard {}. Requests that need it wait or are refused; others are served. Start its \
             nodes that are down, and see the notes on those that are recovering.",
            unavailable.join(", ")
        )
    } else if absent > 0 {
        format!(
            "Degraded: {absent} of {} nodes down or recovering. All shards are available. Start any node that is \
             down; if its server is permanently lost, see `skein replace --help`.",
            status.nodes().count()
        )
    } else if !warnings(status).is_empty() {
        "All shards are available, but see the warnings above.".to_owned()
    } else {
        "Healthy: all shards are available, with all of their replicas.".to_owned()
    }
}

fn millis(time_us: u64) -> String {
    format!("{:.1} ms", time_us as f64 / 1e3)
}
