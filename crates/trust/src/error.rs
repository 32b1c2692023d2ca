//! The crate's errors. No message quotes a file's contents, because they are secret.

use std::io;
use std::path::PathBuf;

/// Why keys or credentials could not be made or used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum Error {
    #[error("cannot {action} {}: {cause}", path.display())]
    File { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("{} does not hold {expected}; copy it again from the folder that `skein init` wrote", path.display())]
    Malformed { path: PathBuf, expected: &'static str },
    #[error("{path} is secret, yet open to every user of this machine; run `chmod o= {path}`", path = .0.display())]
    Exposed(PathBuf),
    #[error("{} is not valid for this node: {cause}; make another with `skein issue-cert`", path.display())]
    InvalidCertificate { path: PathBuf, cause: rustls::Error },
    #[error("{} must hold the certificate of authority.key; put back the two that `skein init` wrote", .0.display())]
    OtherAuthority(PathBuf),
    #[error("{} has been revoked; copy the latest from the folder in which `skein issue-cert` ran", .0.display())]
    Revoked(PathBuf),
    #[error("users.toml lists nobody; copy it again from the folder that `skein init` wrote")]
    NoUsers,
    #[error("the new authority has not signed {}; run `skein issue-cert --all` first, and install its files", .0.display())]
    NotReissued(PathBuf),
    #[error(
        "`{0}` has two passwords already; once no client uses the old one, run the command with --drop-old-password"
    )]
    TwoPasswords(String),
    #[error("cannot make a certificate: {0}; check the hosts' names")]
    Certificate(#[from] rcgen::Error),
    #[error("`{0}` cannot be a user's name; use up to 64 letters, digits, `-` and `_`")]
    BadName(String),
    #[error("there is no user `{0}`; keys/users.toml lists them")]
    NoSuchUser(String),
    #[error("{0}")]
    BadRestriction(&'static str),
}
