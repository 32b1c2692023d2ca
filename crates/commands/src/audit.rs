//! What leaves a line in a node's log: admin commands, and failed logins.

use std::net::SocketAddr;

use skein_data::{Rights, Transaction};

use crate::Args;
use crate::error::{Error, quote};
use crate::family::Client;
use crate::login::DEFAULT_USER;
use crate::node::{Audited, Deed, NodeInfo};
use crate::plan::is;
use crate::table::Command;

/// The subcommands that are for admins, or that change something for all clients.
const SUBCOMMANDS: [(&str, &str); 4] =
    [("client", "KILL"), ("client", "UNBLOCK"), ("slowlog", "RESET"), ("script", "FLUSH")];

/// No more of a command's arguments are shown.
const MAX_ARGUMENTS: usize = 8;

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
    /// Reports a failed login, or a command that is for admins, unless it is malformed.
    #[inline]
    pub fn on_command(
        &self,
        client: &Client,
        (command, args): (&Command, Args),
        error: Option<&Error>,
        node: &dyn NodeInfo,
    ) {
        let is_named =
            |&(name, sub): &(_, _)| command.name == name && args.first().is_some_and(|it| is(it, sub));
        if let Some(Error::WrongPassword) = error {
            self.on_failed_login(command, args, node);
        } else if command.needs == Some(Rights::Admin) || SUBCOMMANDS.iter().any(is_named) {
            let deed = match error {
                None => Deed::Command,
                Some(Error::NoAuth | Error::NoPermission { .. } | Error::Restricted(_)) => Deed::Denied,
                Some(_) => return,
            };
            let shown = args.iter().take(MAX_ARGUMENTS).map(|word| quote(word));
            let words = Vec::from_iter([command.name.to_uppercase()].into_iter().chain(shown));
            self.report(client, deed, &words.join(" "), node);
        }
    }

    /// Reports each attempt in which a script flushes, which only an admin's can.
    pub fn on_script(&self, client: &Client, transaction: &Transaction, node: &dyn NodeInfo) {
        if client.login.role() == Rights::Admin && transaction.steps.iter().any(|step| step.op.flushes()) {
            self.report(client, Deed::Command, "a flush in a script", node);
        }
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
