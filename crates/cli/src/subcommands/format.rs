//! `skein format`

use std::path::PathBuf;

use rustix::fs::Mode;
use skein_cluster::format_folder;

#[derive(clap::Args)]
#[command(after_help = "\
Run it on each server of a new cluster, once the node's volume is mounted, and give the ids to `skein init`. It erases nothing,
and a repeat prints the same id. Never format a folder in a machine image. A server that replaces another needs no format.")]
pub struct Args {
    /// A node's data folder, which must be empty; made if need be
    dir: PathBuf,
}

pub fn run(Args { dir }: Args) -> anyhow::Result<()> {
    // As the node would make them. systemd also refuses a /var/lib/private that others can enter.
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    say!("{}", format_folder(&dir)?);
    Ok(())
}
