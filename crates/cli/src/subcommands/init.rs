//! `skein init`

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use humantime::parse_duration;
use skein_cluster::{Config, Deployment, Error, Host, Zone};

const STEPS: &str = "\
A new cluster starts only on the data folders whose ids its config names. With `skein` on every server, and the same
--hosts, --shards and --replicas each time:

  1. See which node each host gets, and mount its volume at /var/lib/private/skein/NODE:
       skein init --hosts hosts --plan > nodes
  2. Format each node's data folder, and collect the ids. This is safe to repeat:
       while read host node; do
         echo $host $node $(ssh -n root@$host skein format /var/lib/private/skein/$node)
       done < nodes > founders
  3. Write the cluster's files:
       skein init --hosts hosts --founders founders --out prod";

const ROLLBACK_ADVICE: &str = "\
After a power cut, a shard that misses one server waits for you to run `skein confirm-not-restored`, since it cannot
tell whether its other disks are old copies. If nobody will ever restore a node's disk or machine from a snapshot, as
with local SSDs, set `rollback_tolerance = 0` at the top of cluster.toml: any majority then serves by itself. Keep the
default on volumes or virtual machines that may be rolled back, where 0 can lose commits.";

#[derive(clap::Args)]
#[command(after_help = STEPS)]
pub struct Args {
    /// The machines, one `HOST [ZONE]` on each line
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// Only print a line `HOST NODE` for each node, and write nothing
    #[arg(long, conflicts_with = "founders")]
    plan: bool,
    /// The ids that `skein format` printed, one `[HOST] NODE ID` on each line
    #[arg(long, value_name = "FILE")]
    founders: Option<PathBuf>,
    /// A new folder for the cluster's files
    #[arg(long, value_name = "DIR", required_unless_present = "plan")]
    out: Option<PathBuf>,
    /// Number of shards. With more nodes than hosts, each host runs several [default: one node per host]
    #[arg(long, value_name = "N")]
    shards: Option<u16>,
    /// Replicas per shard: 1, 3 or 5
    #[arg(long, value_name = "N", default_value_t = 3)]
    replicas: u8,
    /// The zones in which leaders should be, the best first. Name those near the clients [default: anywhere]
    #[arg(long, value_name = "ZONES", value_delimiter = ',')]
    lead_zones: Vec<Zone>,
    /// The client port of each host's first node. Each node takes four ports from there up
    #[arg(long, default_value_t = 6379)]
    port: u16,
    /// How many of a shard's disks may be restored from old copies at once. With 0, any majority serves [default: 1 of 3 replicas, 2 of 5]
    #[arg(long, value_name = "N")]
    rollback_tolerance: Option<u8>,
    /// Cache memory per node [default: 1GiB]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// How long the results of ONCE tokens are kept [default: 1h]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    keep_tokens: Option<Duration>,
    /// For benchmarks: a delay to add one way on every link, such as 1ms
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    delay: Option<Duration>,
    /// The cluster is for `skein restore`, and refuses clients until that has filled it
    #[arg(long)]
    for_restore: bool,
    /// Make no certificates or users. Whoever can reach a node can then do anything
    #[arg(long)]
    insecure: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let hosts = read_list(&args.hosts, Host::parse_list)?;
    let (machines, replicas) = (hosts.len(), usize::from(args.replicas));
    let shards = args.shards.map_or((machines / replicas.max(1)).max(1), usize::from);
    let mut deployment = Deployment::plan(hosts, shards, replicas, args.port)?;
    let config = &mut deployment.config;
    config.memory = args.memory.unwrap_or(config.memory);
    config.keep_tokens = args.keep_tokens.unwrap_or(config.keep_tokens);
    config.delay = args.delay.unwrap_or(config.delay);
    config.rollback_tolerance = args.rollback_tolerance;
    config.check_lead_zones(&args.lead_zones)?;
    config.lead_zones = args.lead_zones;
    config.locked = !args.insecure;
    config.awaits_restore = args.for_restore;
    config.validate()?;
    let Some(out) = args.out.filter(|_| !args.plan) else {
        say!("{}", deployment.node_list().trim_end());
        return Ok(());
    };
    let founders = args
        .founders
        .with_context(|| format!("--founders is missing, so nothing was written.\n\n{STEPS}"))?;
    read_list(&founders, |list| deployment.name_founders(list))?;
    deployment.write(&out)?;
    say!("Wrote {}: {shards} × {replicas} (shards × replicas) on {machines} hosts.", out.display());
    say!("For each line `HOST NODE` in {}/nodes.txt, put on HOST:", out.display());
    say_how_to_install(&deployment.config, &out)?;
    if args.rollback_tolerance.is_none() && replicas > 1 {
        say!("\n{ROLLBACK_ADVICE}");
    }
    Ok(())
}

pub(super) fn read_list<T>(path: &Path, parse: impl FnOnce(&[u8]) -> Result<T, Error>) -> anyhow::Result<T> {
    let list = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    parse(&list).with_context(|| format!("correct {}", path.display()))
}

pub(super) fn say_how_to_install(config: &Config, out: &Path) -> anyhow::Result<()> {
    let (out, first) = (out.display(), &config.first_node().client);
    say!("  in /usr/local/bin       skein");
    say!("  in /etc/systemd/system  {out}/skein@.service");
    say!("  in /etc/skein           {out}/cluster.toml");
    let (lock, login) = if !config.locked {
        ("--insecure", String::new())
    } else {
        say!("  in /etc/skein/keys      {out}/keys/{{ca.pem,users.toml,node-NODE.pem}}");
        ("--keys /etc/skein/keys", format!(" --credentials {out}/credentials/admin.toml"))
    };
    say!(
        "and there run `systemctl enable --now skein@NODE`, or without systemd, on the folder that you formatted:"
    );
    say!("  skein node --config /etc/skein/cluster.toml --id NODE --data DIR {lock}");
    say!("A shard serves once all its nodes run. Check that with:\n  skein status --connect {first}{login}");
    if config.awaits_restore {
        say!(
            "Clients are refused until this has filled the cluster:\n  skein restore --from PLACE --dir {out}"
        );
    }
    if config.locked {
        say!("Keep {out} safe, and off the servers: whoever has it can do anything to the cluster.");
    }
    Ok(())
}
