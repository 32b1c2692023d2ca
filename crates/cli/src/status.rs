//! `skein status`

use std::io::{ErrorKind, Write};
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use skein_cluster::{ClusterStatus, NodeReport, ShardStatus};

use crate::target::{Cluster, Target};

/// With `--connect`, finding the cluster and asking its nodes share one second.
const REMOTE_PATIENCE: Duration = Duration::from_millis(750);

const HEADINGS: [&str; 10] =
    ["SHARD", "SLOTS", "NODE", "ROLE", "CLIENT", "APPLIED", "OPEN", "SYNC", "MEMORY", "NOTE"];

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Print everything, as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let started = Instant::now();
    let status = match args.target.find(ClusterStatus::PATIENCE)? {
        Cluster::Local(cluster) => cluster.status()?,
        Cluster::Remote(config, credentials) => ClusterStatus::fetch_as(
            &config,
            credentials.as_ref(),
            REMOTE_PATIENCE.saturating_sub(started.elapsed()),
        )?,
    };
    let text = match args.json {
        true => serde_json::to_string_pretty(&status)?,
        false => format!("{}\n{}", table(&status), summary(&status)),
    };
    match writeln!(std::io::stdout(), "{text}") {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

fn table(status: &ClusterStatus) -> String {
    let mut rows = vec![HEADINGS.map(str::to_owned)];
    for shard in &status.shards {
        rows.extend(shard.nodes.iter().map(|node| row(shard, node)));
    }
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: Vec<_> = (0..HEADINGS.len()).map(width).collect();
    let line = |row: &[String; 10]| {
        let cells: Vec<_> = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        format!("{}\n", cells.join("  ").trim_end())
    };
    rows.iter().map(line).collect()
}

fn row(shard: &ShardStatus, node: &NodeReport) -> [String; 10] {
    let slots: Vec<_> = shard.slots.iter().map(|[first, last]| format!("{first}-{last}")).collect();
    let [id, slots] = if node.id == shard.nodes[0].id {
        [shard.id.to_string(), slots.join(",")]
    } else {
        Default::default()
    };
    let [applied, open, sync, memory] = node.status.as_ref().map_or_else(Default::default, |status| {
        [
            status.applied_index.to_string(),
            status.open_transactions.to_string(),
            format!("{:.1} ms", status.save_us as f64 / 1e3),
            ByteSize(status.rss_bytes).to_string(),
        ]
    });
    let role = node.role.map_or("down".to_owned(), |role| role.to_string());
    let note = node.problem.clone().unwrap_or_default();
    [id, slots, node.id.clone(), role, node.client.to_string(), applied, open, sync, memory, note]
}

fn summary(status: &ClusterStatus) -> String {
    let stalled = status.shards.iter().filter(|shard| !shard.is_serving());
    let stalled: Vec<_> = stalled.map(|shard| shard.id.to_string()).collect();
    let absent = status.nodes().filter(|node| !node.takes_part()).count();
    if stalled.len() == status.shards.len() {
        "No shard serves. Bring back the nodes that are down; the rest follows by itself.".to_owned()
    } else if !stalled.is_empty() {
        format!(
            "Not serving: shard {}. Work that needs it waits or is refused; other work goes on. Bring back its \
             nodes, or see `skein vouch --help` if one is gone for good.",
            stalled.join(", ")
        )
    } else if absent > 0 {
        format!("Every shard serves, but {absent} of {} nodes take no part.", status.nodes().count())
    } else {
        "Every shard serves, with all of its replicas.".to_owned()
    }
}
