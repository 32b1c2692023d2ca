//! `skein lead`

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use humantime::parse_duration;
use skein_cluster::{ClusterStatus, Config, LeadPreference, ShardStatus, Zone, is_same_host};
use skein_data::{Level, ShardId};

use crate::options::TargetArgs;
use crate::output::print;
use crate::table::table;

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: TargetArgs,
    /// The zones in which leaders should be, the best first
    #[arg(long, value_name = "ZONES", value_delimiter = ',')]
    zones: Vec<Zone>,
    /// Prefer no zone any longer
    #[arg(long, conflicts_with = "zones")]
    anywhere: bool,
    /// Drain the leadership of a host or a node, as before maintenance. It then leads only if no other can
    #[arg(long, value_name = "HOST")]
    avoid: Vec<String>,
    /// Stop avoiding a host or a node
    #[arg(long, value_name = "HOST")]
    allow: Vec<String>,
    /// Only this shard [default: all]
    #[arg(long, value_name = "N")]
    shard: Option<ShardId>,
    /// How long to wait for the leaders to move. The choice stands even if they have not
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "2m")]
    timeout: Duration,
}

fn is_same(one: &str, other: &str) -> bool {
    one == other || is_same_host(one, other)
}

impl Args {
    fn changes_nothing(&self) -> bool {
        self.zones.is_empty() && !self.anywhere && self.avoid.is_empty() && self.allow.is_empty()
    }

    fn shards<'a>(&self, status: &'a ClusterStatus) -> impl Iterator<Item = &'a ShardStatus> {
        status.shards.iter().filter(|shard| self.shard.is_none_or(|id| id == shard.id))
    }

    fn applied_to(&self, mut preference: LeadPreference) -> LeadPreference {
        if self.anywhere || !self.zones.is_empty() {
            preference.zones.clone_from(&self.zones);
        }
        preference.avoided.retain(|name| !self.allow.iter().any(|allowed| is_same(name, allowed)));
        for name in &self.avoid {
            if !preference.avoided.iter().any(|avoided| is_same(name, avoided)) {
                preference.avoided.push(name.clone());
            }
        }
        preference
    }

    fn check(&self, config: &Config, status: &ClusterStatus) -> anyhow::Result<()> {
        let is_finalized = status.levels().any(|levels| levels.active >= Level::DATABASES);
        config.check_lead_zones(&self.zones)?;
        for name in self.avoid.iter().chain(&self.allow) {
            let is_avoided =
                |shard: &ShardStatus| shard.lead_preference().avoided.iter().any(|it| is_same(it, name));
            let is_known = config.servers().any(|(_, node)| node.is_called(name))
                || status.shards.iter().any(is_avoided);
            ensure!(is_known, "the cluster has no host or node `{name}`; see `skein status`");
        }
        if let Some(name) = self.avoid.iter().find(|name| self.allow.iter().any(|it| is_same(it, name))) {
            bail!("give {name} to either --avoid or --allow");
        }
        for ShardStatus { id, nodes, .. } in self.shards(status) {
            let answers = nodes.iter().flat_map(|node| &node.status).count();
            ensure!(
                answers > nodes.len() / 2,
                "most nodes of shard {id} do not answer; start them, or choose another --shard"
            );
            let wanted = self.applied_to(status.shards[usize::from(*id)].lead_preference());
            let may_lead =
                config.shards[usize::from(*id)].nodes.iter().any(|node| wanted.rank(node).is_some());
            ensure!(
                may_lead || self.avoid.is_empty(),
                "every node of shard {id} would be avoided; on one machine, name a node and not its host"
            );
        }
        ensure!(is_finalized, "this needs level {}; first run `skein upgrade --finalize`", Level::DATABASES);
        Ok(())
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (mut cluster, started) = (args.target.find()?.remote().clone(), Instant::now());
    let mut status = cluster.follow(STATUS_TIMEOUT)?;
    ensure!(args.shards(&status).next().is_some(), "the cluster has no such shard; see `skein status`");
    if args.changes_nothing() {
        return show(&args, &status);
    }
    args.check(&cluster.config, &status)?;
    // Another command may overwrite this one's change, and a leader may have missed it.
    for round in 0.. {
        let mut is_settled = round > 0;
        for shard in args.shards(&status) {
            let wanted = args.applied_to(shard.lead_preference());
            let lags = shard
                .nodes
                .iter()
                .flat_map(|node| &node.status)
                .any(|it| it.lead != wanted && wanted.version > 0);
            if round == 0 || lags || wanted != shard.lead_preference() {
                cluster.prefer_leaders(shard, wanted)?;
                is_settled = false;
            }
            is_settled &= shard.is_serving() && shard.misplaced_leader(&cluster.config, true).is_none();
        }
        if is_settled {
            break;
        } else if started.elapsed() > args.timeout {
            show(&args, &status)?;
            bail!("the choice is saved, but some leaders have not moved yet; see `skein status`");
        } else if round == 0 {
            say_err!("Saved. Waiting for the leaders to move.\n");
        }
        sleep(Duration::from_millis(200));
        status = cluster.follow(STATUS_TIMEOUT)?;
    }
    show(&args, &status)
}

fn show(args: &Args, status: &ClusterStatus) -> anyhow::Result<()> {
    let row = |shard: &ShardStatus| {
        let LeadPreference { zones, avoided, .. } = shard.lead_preference();
        [
            shard.id.to_string(),
            shard.leader().map_or("none".into(), |leader| leader.id.clone()),
            shard.leader().and_then(|leader| leader.zone.as_ref()).map(Zone::to_string).unwrap_or_default(),
            if zones.is_empty() { "anywhere".into() } else { Zone::list(&zones) },
            avoided.join(","),
        ]
    };
    print(table(["SHARD", "LEADER", "ZONE", "PREFERS", "AVOIDS"], args.shards(status).map(row)).trim_end())
}
