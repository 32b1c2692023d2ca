//! Who is at the other end of a connection, and so which commands it may send.

use skein_data::Rights;

use crate::NodeInfo;
use crate::error::Error;
use crate::table::{Action, Command, Control};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Login {
    /// The node has no users, and lets everybody do everything.
    Unneeded,
    Awaited,
    Done(Rights),
}

impl Login {
    /// `command` is `None` for a name that means nothing; a stranger does not get to learn even that.
    pub fn permits(self, command: Option<&Command>) -> Result<(), Error> {
        match (self, command) {
            (Self::Unneeded | Self::Done(Rights::Admin), _) | (Self::Done(_), None) => Ok(()),
            (Self::Awaited, Some(command)) if needs(command).is_none() => Ok(()),
            (Self::Awaited, _) => Err(Error::NoAuth),
            (Self::Done(rights), Some(command)) => match needs(command) {
                Some(needed) if needed > rights => Err(Error::NoPermission { command: command.name, needed }),
                _ => Ok(()),
            },
        }
    }

    /// Tries a password. As in Redis, a wrong one leaves the connection as it was.
    pub fn attempt(&mut self, node: &dyn NodeInfo, user: &[u8], password: &[u8]) -> Result<(), Error> {
        match self {
            Self::Unneeded if user == DEFAULT_USER => {}
            Self::Unneeded => return Err(Error::WrongPassword),
            _ => *self = Self::Done(node.authenticate(user, password).ok_or(Error::WrongPassword)?),
        }
        Ok(())
    }

    /// As on a new connection.
    pub fn forgotten(self) -> Self {
        if self == Self::Unneeded { self } else { Self::Awaited }
    }
}

/// Who `AUTH password` stands for.
pub(crate) const DEFAULT_USER: &[u8] = b"default";

/// Follows from the table, so that a new command cannot be left unguarded.
fn needs(command: &Command) -> Option<Rights> {
    match (command.name, command.action) {
        ("auth" | "hello" | "quit" | "reset", _) => None,
        ("flushall" | "flushdb", _) => Some(Rights::Admin),
        _ if command.writes => Some(Rights::ReadWrite),
        (_, Action::Local(_) | Action::Control(Control::Async | Control::Multi | Control::Discard)) => {
            Some(Rights::Monitor)
        }
        _ => Some(Rights::ReadOnly),
    }
}
