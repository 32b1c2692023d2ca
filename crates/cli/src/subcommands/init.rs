//! `skein init`

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use humantime::parse_duration;
use skein_cluster::{Deployment, Host};

#[derive(clap::Args)]
pub struct Args {
    /// The machines, one `HOST [ZONE]` on each line
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// A new folder for the cluster's files
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Number of shards; it cannot be changed later. With more nodes than hosts, each host runs several [default: one node per host]
    #[arg(long, value_name = "N")]
    shards: Option<u16>,
    /// Replicas per shard: 1, 3 or 5
    #[arg(long, value_name = "N", default_value_t = 3)]
    replicas: u8,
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
    /// Make no certificates or users. Whoever can reach a node can then do anything
    #[arg(long)]
    insecure: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let list = std::fs::read_to_string(&args.hosts);
    let hosts = Host::parse_list(&list.with_context(|| format!("cannot read {}", args.hosts.display()))?)?;
    let (machines, replicas) = (hosts.len(), usize::from(args.replicas));
    let shards = args.shards.map_or((machines / replicas.max(1)).max(1), usize::from);
    let mut deployment = Deployment::plan(hosts, shards, replicas, args.port)?;
    let config = &mut deployment.config;
    config.memory = args.memory.unwrap_or(config.memory);
    config.keep_tokens = args.keep_tokens.unwrap_or(config.keep_tokens);
    config.delay = args.delay.unwrap_or(config.delay);
    config.rollback_tolerance = args.rollback_tolerance;
    config.locked = !args.insecure;
    deployment.write(&args.out)?;

    let (out, first) = (args.out.display(), &deployment.config.shards[0].nodes[0].client);
    say!("Wrote {out}: {shards} × {replicas} (shards × replicas) on {machines} hosts.");
    say!("For each line `HOST NODE` in {out}/nodes.txt, put on HOST:");
    say!("  in /usr/local/bin       skein");
    say!("  in /etc/systemd/system  {out}/skein@.service");
    say!("  in /etc/skein           {out}/cluster.toml");
    let (lock, login) = if args.insecure {
        ("--insecure", String::new())
    } else {
        say!("  in /etc/skein/keys      {out}/keys/{{ca.pem,users.toml,node-NODE.pem}}");
        ("--keys /etc/skein/keys", format!(" --credentials {out}/credentials/admin.toml"))
    };
    say!("and there run `systemctl enable --now skein@NODE`, or without systemd:");
    say!("  skein node --config /etc/skein/cluster.toml --id NODE --data DIR {lock}");
    say!("When all run, initialize the shards, once:\n  skein bootstrap --dir {out}");
    say!("Then check it:\n  skein status --connect {first}{login}");
    if !args.insecure {
        say!("Keep {out} safe, and off the servers: whoever has it can do anything to the cluster.");
    }
    Ok(())
}
