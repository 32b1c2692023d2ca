//! `skein fault`

use std::path::PathBuf;

use anyhow::bail;
use clap::ValueEnum;
use clap::builder::PossibleValuesParser;
use skein_cluster::{Fault, SiteFault};

use crate::options::open_local;

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's folder
    #[arg(long)]
    dir: PathBuf,
    /// What to do. The command does not wait for the cluster to recover
    #[arg(value_parser = actions())]
    action: String,
    /// A node's id such as s0a, a site such as a, or a link such as a-c
    #[arg(value_name = "NODE|SITE|LINK")]
    name: Option<String>,
}

fn actions() -> PossibleValuesParser {
    let of_nodes = Fault::value_variants().iter().map(ValueEnum::to_possible_value);
    let of_sites = SiteFault::value_variants().iter().map(ValueEnum::to_possible_value);
    PossibleValuesParser::new(of_nodes.chain(of_sites).flatten())
}

pub fn run(Args { dir, action, name }: Args) -> anyhow::Result<()> {
    let cluster = open_local(&dir)?;
    match (Fault::from_str(&action, false), SiteFault::from_str(&action, false), name) {
        (_, Ok(SiteFault::HealSites), Some(_)) => bail!("heal-sites ends all cuts of sites, so name none"),
        (_, Ok(fault @ SiteFault::HealSites), None) => Ok(cluster.site_fault(fault, "")?),
        (Ok(fault), _, Some(node)) => Ok(cluster.fault(fault, &node)?),
        (_, Ok(fault), Some(site)) => Ok(cluster.site_fault(fault, &site)?),
        (Ok(_), _, None) => bail!("{action} needs a node's id, such as s0a"),
        _ => bail!("{action} needs a site's name, or two with a dash for a link"),
    }
}
