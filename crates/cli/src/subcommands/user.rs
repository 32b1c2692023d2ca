//! `skein user`

use std::path::PathBuf;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use skein_cluster::Authority;
use skein_data::Rights;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `skein init` wrote
    #[arg(long)]
    dir: PathBuf,
    /// The user's name. If there is one of that name, their old password stops working
    name: String,
    /// The user's role
    #[arg(long, value_parser = role_parser(), required_unless_present = "remove")]
    role: Option<Rights>,
    /// Remove the user instead
    #[arg(long, conflicts_with = "role")]
    remove: bool,
}

fn role_parser() -> impl TypedValueParser<Value = Rights> {
    PossibleValuesParser::new(Rights::ALL.map(Rights::name))
        .try_map(|name| Rights::ALL.into_iter().find(|role| role.name() == name).ok_or("no such role"))
}

pub fn run(Args { dir, name, role, .. }: Args) -> anyhow::Result<()> {
    let authority = Authority::at(dir);
    match role {
        Some(role) => say!("Wrote {}.", authority.set_user(&name, role)?.display()),
        None => authority.remove_user(&name)?,
    }
    let users = authority.users_path();
    say!("For this to take effect, copy {} to every host and restart the nodes in turn.", users.display());
    Ok(())
}
