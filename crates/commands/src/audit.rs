//! What leaves a line in a node's log: admin commands, and failed logins.

use std::net::SocketAddr;

use skein_data::{Acl, Database, Rights, Transaction};

use crate::Args;
use crate::error::{Error, quote};
use crate::family::Client;
use crate::login::DEFAULT_USER;
use crate::node::{Audited, Deed, NodeInfo};
use crate::plan::is;
use crate::table::Command;

/// The subcommands that are for admins, or that change something for all clients, and the role that each takes. No restricted user may send them.
const SUBCOMMANDS: [(&str, &str, Rights); 6] = [
    ("client", "KILL", Rights::Admin),
    ("client", "UNBLOCK", Rights::Admin),
    ("slowlog", "RESET", Rights::Admin),
    ("script", "FLUSH", Rights::ReadWrite),
    ("acl", "GETUSER", Rights::Admin),
    ("acl", "DRYRUN", Rights::Admin),
];

/// No more of a command's arguments are shown.
const MAX_ARGUMENTS: usize = 8;

/// A command that is audited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct AdminCommand {
    name: &'static str,
    /// `None` for a flush.
    subcommand: Option<&'static str>,
    needs: Rights,
}

impl AdminCommand {
    #[inline]
    pub fn of(command: &Command, args: Args) -> Option<Self> {
        if command.needs == Some(Rights::Admin) {
            return Some(Self { name: command.name, subcommand: None, needs: Rights::Admin });
        }
        let is_named =
            |&(name, sub, _): &(_, _, _)| command.name == name && args.first().is_some_and(|it| is(it, sub));
        let (name, subcommand, needs) = SUBCOMMANDS.into_iter().find(is_named)?;
        Some(Self { name, subcommand: Some(subcommand), needs })
    }

    /// Whether such a user may send it. Its error would not tell, for that may come only with its turn, or with its block's `EXEC`.
    pub fn is_allowed(self, role: Rights, acl: Option<&Acl>, database: Option<Database>) -> bool {
        let may_flush = |acl: &Acl| {
            let mut flushed = Database::all().filter(|it| self.name == "flushall" || Some(*it) == database);
            self.subcommand.is_none() && acl.allows_all(true) && flushed.all(|it| acl.databases.contains(it))
        };
        role >= self.needs && acl.is_none_or(may_flush)
    }
}

/// The other end of a new connection.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    /// What `CLIENT ID` and `HELLO` report.
    pub id: u64,
    /// Where it comes from, if that is known.
    pub address: Option<SocketAddr>,
}

impl From<u64> for Caller {
    fn from(id: u64) -> Self {
        Self { id, address: None }
    }
}

/// What reports a connection's deeds, with its address.
pub(crate) struct Auditor(pub Option<SocketAddr>);

impl Auditor {
    /// Reports a failed login, or a command that is for admins, unless it is allowed and malformed.
    #[inline]
    pub fn on_command(
        &self,
        (client, database): (&Client, impl FnOnce() -> Option<Database>),
        (command, args): (&Command, Args),
        error: Option<&Error>,
        node: &dyn NodeInfo,
    ) {
        if let Some(Error::WrongPassword) = error {
            return self.on_failed_login(command, args, node);
        }
        let Some(admin) = AdminCommand::of(command, args) else { return };
        // Everybody may ask about themselves. What follows the user's name may be a key or a password.
        let shown = match (command.name, args) {
            ("acl", [_, user, ..]) if *user == client.user().as_bytes() => return,
            ("acl", _) => 2,
            _ => MAX_ARGUMENTS,
        };
        let deed = match admin.is_allowed(client.login.role(), client.login.acl().map(|it| &**it), database())
        {
            false => Deed::Denied,
            true if error.is_none() => Deed::Command,
            true => return,
        };
        let shown = args.iter().take(shown).map(|word| quote(word));
        let words = Vec::from_iter([command.name.to_uppercase()].into_iter().chain(shown));
        self.report(client, deed, &words.join(" "), node);
    }

    /// Reports each attempt in which a script flushes, which only an admin's can.
    pub fn on_script(&self, client: &Client, transaction: &Transaction, node: &dyn NodeInfo) {
        if client.login.role() == Rights::Admin && transaction.steps.iter().any(|step| step.op.flushes()) {
            self.report(client, Deed::Command, "a flush in a script", node);
        }
    }

    pub fn on_denied_call(&self, client: &Client, call: AdminCommand, node: &dyn NodeInfo) {
        let name = call.name.to_uppercase();
        let words = Vec::from_iter([&name[..]].into_iter().chain(call.subcommand).chain(["in a script"]));
        self.report(client, Deed::Denied, &words.join(" "), node);
    }

    #[cold]
    fn on_failed_login(&self, command: &Command, args: Args, node: &dyn NodeInfo) {
        let user = match (command.name, args) {
            ("auth", [user, _]) => user,
            _ => args.windows(3).find(|words| is(words[0], "AUTH")).map_or(DEFAULT_USER, |words| words[1]),
        };
        let user = str::from_utf8(user).ok().filter(|_| node.permissions_of(user).is_some());
        node.audit(Audited { deed: Deed::FailedLogin, user, address: self.0, request: "AUTH" });
    }

    fn report(&self, client: &Client, deed: Deed, request: &str, node: &dyn NodeInfo) {
        let user = client.login.check_done().ok().map(|()| client.user());
        node.audit(Audited { deed, user, address: self.0, request });
    }
}
