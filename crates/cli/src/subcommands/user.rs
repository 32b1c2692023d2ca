//! `skein user`

use std::path::PathBuf;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use skein_cluster::{Authority, PasswordChange};
use skein_data::{Acl, Database, Permissions, Rights};
use skein_trust::Restrictions;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("restriction").multiple(true)))]
pub struct Args {
    /// The folder that `skein init` wrote
    #[arg(long)]
    dir: PathBuf,
    /// The user's name
    name: String,
    /// The user's role. By itself it also gives a new password, and any earlier ones stop working
    #[arg(long, value_parser = role_parser(), required_unless_present_any = ["remove", "add_password", "drop_old_password", "keys", "read_keys", "channels", "databases", "unrestricted"])]
    role: Option<Rights>,
    /// Keep the user to the keys and tokens that match. Repeat it for more patterns; '' is none. A list that is not given stays as it was
    #[arg(long, value_name = "PATTERN", group = "restriction", num_args = 1)]
    keys: Option<Vec<String>>,
    /// Let the user also read the keys that match
    #[arg(long, value_name = "PATTERN", group = "restriction", num_args = 1)]
    read_keys: Option<Vec<String>>,
    /// Keep the user to the channels that match
    #[arg(long, value_name = "PATTERN", group = "restriction", num_args = 1)]
    channels: Option<Vec<String>>,
    /// Keep the user to these databases, such as 0,3
    #[arg(long, value_name = "NUMBERS", group = "restriction", value_delimiter = ',')]
    databases: Option<Vec<u8>>,
    /// Lift all of the user's restrictions
    #[arg(long, conflicts_with = "restriction")]
    unrestricted: bool,
    /// Change only the role and the restrictions
    #[arg(long, group = "change")]
    keep_password: bool,
    /// Give the user a new password, and let the present one work beside it
    #[arg(long, group = "change")]
    add_password: bool,
    /// End the older of two passwords
    #[arg(long, group = "change")]
    drop_old_password: bool,
    /// Remove the user
    #[arg(long, group = "change", conflicts_with_all = ["role", "restriction", "unrestricted"])]
    remove: bool,
}

fn role_parser() -> impl TypedValueParser<Value = Rights> {
    PossibleValuesParser::new(Rights::ALL.map(Rights::name))
        .try_map(|name| Rights::ALL.into_iter().find(|role| role.name() == name).ok_or("no such role"))
}

fn describe(acl: &Acl) -> String {
    let Restrictions { keys, read_keys, channels, databases } = Restrictions::from(acl);
    let lists = [("--keys", keys), ("--read-keys", read_keys), ("--channels", channels)];
    let mut words = Vec::new();
    for (option, patterns) in lists {
        let patterns = patterns.filter(|it| !it.is_empty()).unwrap_or_else(|| vec![String::new()]);
        words.extend(patterns.iter().map(|pattern| format!("{option} '{pattern}'")));
    }
    if let Some(some) = databases.filter(|it| it.len() < Database::COUNT) {
        words.push(format!("--databases {}", Vec::from_iter(some.iter().map(u8::to_string)).join(",")));
    }
    words.join(" ")
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (authority, name) = (Authority::at(&args.dir), &args.name);
    let change = match args {
        Args { keep_password: true, .. } => PasswordChange::Keep,
        Args { add_password: true, .. } => PasswordChange::Add,
        Args { drop_old_password: true, .. } => PasswordChange::DropOld,
        Args { role: None, .. } => PasswordChange::Keep,
        _ => PasswordChange::Replace,
    };
    if args.remove {
        authority.remove_user(name)?;
    } else {
        let Args { keys, read_keys, channels, databases, .. } = args;
        let restrictions = match args.unrestricted {
            true => Restrictions::from(&Acl::everything()),
            false => Restrictions { keys, read_keys, channels, databases },
        };
        let former = authority.permissions_of(name)?;
        authority.change_user(name, (args.role, &restrictions), change)?;
        if let Some(Permissions { acl: Some(acl), .. }) = authority.permissions_of(name)? {
            say!("{name} is restricted to {}.", describe(&acl));
        }
        if matches!(change, PasswordChange::Add | PasswordChange::Replace) {
            say!("Wrote {}.", authority.credentials_path(name).display());
        }
        if former.is_some() && change == PasswordChange::Replace {
            say_err!(
                "warning: clients with {name}'s former password will be cut off; --add-password lets two overlap\n"
            );
        }
    }
    let users = authority.users_path();
    say!("For this to take effect, copy {} to every host, and send each node SIGHUP.", users.display());
    Ok(())
}
