//! A connection's authentication state, which decides the commands that it may send.

use skein_data::Rights;

use crate::NodeInfo;
use crate::error::Error;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Login {
    /// The node has no users, and lets everybody do everything.
    Unneeded,
    Awaited,
    Done(Rights),
}

impl Login {
    /// Fails if the connection has yet to log in.
    pub fn check_done(self) -> Result<(), Error> {
        if self == Self::Awaited { Err(Error::NoAuth) } else { Ok(()) }
    }

    /// Fails unless the connection may send `command`, which `needs` these rights.
    pub fn permits(self, command: &'static str, needs: Option<Rights>) -> Result<(), Error> {
        match (self, needs) {
            (Self::Awaited, Some(_)) => Err(Error::NoAuth),
            (Self::Done(rights), Some(needed)) if needed > rights => {
                Err(Error::NoPermission { command, needed })
            }
            _ => Ok(()),
        }
    }

    /// What a connection that has logged in may do.
    pub fn rights(self) -> Rights {
        match self {
            Self::Unneeded => Rights::Admin,
            Self::Awaited => Rights::Monitor,
            Self::Done(rights) => rights,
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
        *self = Self::Done(rights);
        Ok(Some(Credential { user: String::from_utf8_lossy(user).into(), password: password.into(), rights }))
    }

    /// The state after `RESET`.
    pub fn reset(self) -> Self {
        if self == Self::Unneeded { self } else { Self::Awaited }
    }
}

/// What a connection has logged in with, to be tried again when the users change.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Credential {
    pub user: Box<str>,
    password: Box<[u8]>,
    rights: Rights,
}

impl Credential {
    pub fn take_password_of(&mut self, other: &Self) {
        self.password.clone_from(&other.password);
    }

    /// Whether it now gives other rights, or none.
    pub fn is_stale(&self, node: &dyn NodeInfo) -> bool {
        node.authenticate(self.user.as_bytes(), &self.password) != Some(self.rights)
    }
}

/// The user for `AUTH` with only a password.
pub(crate) const DEFAULT_USER: &[u8] = b"default";
