//! `skein user`

use std::path::PathBuf;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use skein_cluster::{Authority, PasswordChange};
use skein_data::Rights;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `skein init` wrote
    #[arg(long)]
    dir: PathBuf,
    /// The user's name
    name: String,
    /// The user's role. By itself it also gives a new password, and any earlier ones stop working
    #[arg(long, value_parser = role_parser(), required_unless_present_any = ["remove", "add_password", "drop_old_password"])]
    role: Option<Rights>,
    /// Change only the role
    #[arg(long, group = "change")]
    keep_password: bool,
    /// Give the user a new password, and let the present one work beside it
    #[arg(long, group = "change")]
    add_password: bool,
    /// End the older of two passwords
    #[arg(long, group = "change")]
    drop_old_password: bool,
    /// Remove the user
    #[arg(long, group = "change", conflicts_with = "role")]
    remove: bool,
}

fn role_parser() -> impl TypedValueParser<Value = Rights> {
    PossibleValuesParser::new(Rights::ALL.map(Rights::name))
        .try_map(|name| Rights::ALL.into_iter().find(|role| role.name() == name).ok_or("no such role"))
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (authority, name) = (Authority::at(&args.dir), &args.name);
    let change = match args {
        Args { keep_password: true, .. } => PasswordChange::Keep,
        Args { add_password: true, .. } => PasswordChange::Add,
        Args { drop_old_password: true, .. } => PasswordChange::DropOld,
        _ => PasswordChange::Replace,
    };
    if args.remove {
        authority.remove_user(name)?;
    } else {
        let former_role = authority.change_user(name, args.role, change)?;
        if matches!(change, PasswordChange::Add | PasswordChange::Replace) {
            say!("Wrote {}.", authority.credentials_path(name).display());
        }
        if former_role.is_some() && change == PasswordChange::Replace {
            say_err!(
                "warning: clients with {name}'s former password will be cut off; --add-password lets two overlap\n"
            );
        }
    }
    let users = authority.users_path();
    say!("For this to take effect, copy {} to every host, and send each node SIGHUP.", users.display());
    Ok(())
}
