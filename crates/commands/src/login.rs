//! A connection's authentication state, which decides the commands that it may send.

use std::sync::Arc;

use skein_data::{Acl, Level, Permissions, Rights};

use crate::NodeInfo;
use crate::error::Error;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Login {
    /// The node has no users, and lets everybody do everything.
    Unneeded,
    Awaited,
    Done(Permissions),
}

impl Login {
    /// Fails if the connection has yet to log in.
    pub fn check_done(&self) -> Result<(), Error> {
        if *self == Self::Awaited { Err(Error::NoAuth) } else { Ok(()) }
    }

    /// Fails unless the connection may send `command`, which `needs` these rights.
    pub fn permits(&self, command: &'static str, needs: Option<Rights>) -> Result<(), Error> {
        match (self, needs) {
            (Self::Awaited, Some(_)) => Err(Error::NoAuth),
            (Self::Done(rights), _) => check_role(rights.role, command, needs),
            _ => Ok(()),
        }
    }

    /// The same for a command that bears on all users.
    pub fn permits_for_all(&self, command: &'static str, needs: Rights) -> Result<(), Error> {
        self.permits(command, Some(needs))?;
        if self.acl().is_some() { Err(Error::Restricted(command)) } else { Ok(()) }
    }

    /// `None` unless its user is restricted.
    #[inline]
    pub fn acl(&self) -> Option<&Arc<Acl>> {
        if let Self::Done(rights) = self { rights.acl.as_ref() } else { None }
    }

    /// Which commands a connection that has logged in may send.
    pub fn role(&self) -> Rights {
        match self {
            Self::Unneeded => Rights::Admin,
            Self::Awaited => Rights::Monitor,
            Self::Done(rights) => rights.role,
        }
    }

    /// Tries a password, and returns it if the node has users. As in Redis, a wrong one leaves the connection as it was.
    pub fn attempt(
        &mut self,
        node: &dyn NodeInfo,
        user: &[u8],
        password: &[u8],
    ) -> Result<Option<Credential>, Error> {
        if *self == Self::Unneeded {
            return if user == DEFAULT_USER { Ok(None) } else { Err(Error::WrongPassword) };
        }
        let rights = node.authenticate(user, password).ok_or(Error::WrongPassword)?;
        // Its scripts take its list to leaders, and those of 0.3.0 cannot read that.
        if rights.acl.is_some() && node.level() < Level::DATABASES {
            let inactive = Error::LevelNotActive { needed: Level::DATABASES, active: node.level() };
            return Err(if node.knows_level() { inactive } else { Error::level_is_unknown() });
        }
        *self = Self::Done(rights.clone());
        Ok(Some(Credential { user: String::from_utf8_lossy(user).into(), password: password.into(), rights }))
    }

    /// The state after `RESET`.
    pub fn reset(&self) -> Self {
        if *self == Self::Unneeded { Self::Unneeded } else { Self::Awaited }
    }
}

/// Fails unless `role` covers `command`, which `needs` this one.
pub(crate) fn check_role(role: Rights, command: &'static str, needs: Option<Rights>) -> Result<(), Error> {
    needs
        .filter(|&needed| needed > role)
        .map_or(Ok(()), |needed| Err(Error::NoPermission { command, needed }))
}

/// What a connection has logged in with, to be tried again when the users change.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Credential {
    pub user: Box<str>,
    password: Box<[u8]>,
    rights: Permissions,
}

impl Credential {
    /// Whether it now gives other rights, or none.
    pub fn is_stale(&self, node: &dyn NodeInfo) -> bool {
        node.authenticate(self.user.as_bytes(), &self.password).as_ref() != Some(&self.rights)
    }
}

/// The user for `AUTH` with only a password.
pub(crate) const DEFAULT_USER: &[u8] = b"default";
