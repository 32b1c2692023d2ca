//! `ACL`, which only tells. Users are changed with `skein user`.

use skein_data::{Acl, Patterns, Permissions, Rights};

use super::{Client, Context, Subcommands};
use crate::error::{Error, quote};
use crate::login::{DEFAULT_USER, Login};
use crate::{Args, NodeInfo};

const ACL: Subcommands = Subcommands {
    parent: "ACL",
    usages: &[
        ("acl|whoami", ""),
        ("acl|getuser", "<username>"),
        ("acl|dryrun", "<username> <command> [<arg> ...]"),
    ],
};

/// Checks a command's words against a user's permissions.
pub(crate) type DryRun = fn(&Permissions, Args) -> Result<(), Error>;

pub fn acl(
    Context { client, node, out, .. }: &mut Context,
    args: Args,
    dry_run: DryRun,
) -> Result<(), Error> {
    match (&args[0].to_ascii_lowercase()[..], &args[1..]) {
        (b"whoami", []) => out.bulk(client.user()),
        (b"getuser", [user]) => {
            let Some(Permissions { role, acl }) = look_up(client, *node, "acl|getuser", user)? else {
                out.null();
                return Ok(());
            };
            let acl = acl.as_deref().cloned().unwrap_or_else(Acl::everything);
            let keys = [marked("~", &acl.keys), marked("%R~", &acl.read_keys)].concat();
            out.map(8).bulk("flags").array(1).bulk("on").bulk("passwords").array(0);
            out.bulk("commands").bulk(categories(role)).bulk("keys").bulk(keys.join(" "));
            out.bulk("channels").bulk(marked("&", &acl.channels).join(" ")).bulk("selectors").array(0);
            let databases = Vec::from_iter(acl.databases.iter().map(|it| it.to_string()));
            out.bulk("databases").bulk(format!("db={}", databases.join(","))).bulk("role").bulk(role.name())
        }
        (b"dryrun", [user, words @ ..]) if !words.is_empty() => {
            let missing = || Error::Script(format!("ERR User '{}' not found", quote(user)));
            let lack = match dry_run(&look_up(client, *node, "acl|dryrun", user)?.ok_or_else(missing)?, words)
            {
                Err(Error::NoPermission { command, .. }) => format!("run the '{command}' command"),
                Err(Error::Denied(what, name)) => format!("access the '{name}' {what}"),
                other => return other.map(|()| _ = out.ok()),
            };
            out.bulk(format!("User {} has no permissions to {lack}", quote(user)))
        }
        _ => return ACL.fall_back(args[0], out),
    };
    Ok(())
}

/// Only an admin may ask about others.
fn look_up(
    asker: &Client,
    node: &dyn NodeInfo,
    command: &'static str,
    user: &[u8],
) -> Result<Option<Permissions>, Error> {
    if asker.login == Login::Unneeded {
        return Ok((user == DEFAULT_USER).then(|| Rights::Admin.into()));
    } else if user != asker.user().as_bytes() {
        asker.login.permits_for_all(command, Rights::Admin)?;
    }
    Ok(node.permissions_of(user))
}

fn marked(mark: &str, patterns: &Patterns) -> Vec<String> {
    patterns.iter().map(|pattern| format!("{mark}{}", String::from_utf8_lossy(pattern))).collect()
}

/// The nearest of Redis's categories.
fn categories(role: Rights) -> &'static str {
    match role {
        Rights::Monitor => "-@all +@connection",
        Rights::ReadOnly | Rights::Backup => "+@all -@admin -@write",
        Rights::ReadWrite => "+@all -@admin -flushall -flushdb",
        Rights::Admin => "+@all",
    }
}
