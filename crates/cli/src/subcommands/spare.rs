//! `skein spare`

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, bail};
use skein_cluster::Address;
use skein_server::{Security, Spare};

#[derive(clap::Args)]
pub struct Args {
    /// Its address as the list of spares has it. The port is 6379 by default, and the node takes the next three as well
    #[arg(long, value_name = "HOST[:PORT]", value_parser = address)]
    listen: Address,
    /// The folder for the node's cluster.toml and keys. In a locked cluster its keys/ must have ca.pem, users.toml and spare-HOST.pem
    #[arg(long)]
    dir: PathBuf,
    /// An empty folder on which to run the node. Without it the command prints the node's id, and ends
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Listen beyond loopback without TLS or passwords
    #[arg(long)]
    insecure: bool,
    /// More options for `skein node`
    #[arg(last = true, requires = "data")]
    node_options: Vec<OsString>,
}

fn address(text: &str) -> Result<Address, &'static str> {
    skein_cluster::Spare::parse(text)
        .map(|spare| spare.address())
        .ok_or("write the name or IP address by which others reach this host, and perhaps a port")
}

/// They are first used when a server has died, which may be months from now.
fn check_node_options<'a>(options: impl Iterator<Item = &'a OsString>) -> anyhow::Result<()> {
    let own = ["node", "--id=-", "--config=-", "--data=-"].map(OsString::from);
    let node =
        <super::node::Args as clap::Args>::augment_args(clap::Command::new("node").disable_help_flag(true));
    let Err(error) = node.try_get_matches_from(own.into_iter().chain(options.cloned())) else {
        return Ok(());
    };
    let error = error.to_string();
    let why = error.lines().next().unwrap_or_default().trim_start_matches("error: ");
    bail!("the options after `--` are wrong: {why}; see `skein node --help`")
}

pub fn run(Args { listen: address, dir, data, insecure, node_options }: Args) -> anyhow::Result<()> {
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).init();
    let keys = dir.join("keys");
    let (security, options) = if insecure {
        (Security::Insecure, vec![OsString::from("--insecure")])
    } else if keys.exists() {
        (Security::Locked(vec![keys.clone()]), vec!["--keys".into(), keys.into()])
    } else if address.listen_on().ip().is_loopback() {
        (Security::LoopbackOnly, Vec::new())
    } else {
        bail!(
            "{} is missing; fill it as `skein issue-cert --spare` says, or on a network that you trust wholly, add --insecure",
            keys.display()
        );
    };
    check_node_options(options.iter().chain(&node_options))?;
    let spare = Spare { address, dir, data: data.clone(), security };
    let (config, id) = (spare.config_path(), spare.wait()?);
    let Some(data) = data else {
        say!("{id}");
        return Ok(());
    };
    let mut node = Command::new(std::env::args_os().next().context("the program has no name")?);
    node.args(["node", "--id", &id, "--config"]).arg(config).arg("--data").arg(data);
    Err(node.args(options).args(node_options).exec()).context("cannot start the node; run the command again")
}
