//! Where the keys come from.

mod connection;
mod file;
mod masters;
mod replica;
mod requests;
mod scan;
mod server;
mod url;

use std::ffi::OsStr;
use std::path::PathBuf;

use anyhow::Result;

use self::server::Server;
pub use self::server::ServerOptions;
use crate::staging::Intake;

/// A file, standard input or a running server.
pub struct Source(Kind);

enum Kind {
    File(PathBuf),
    Server(Server),
}

impl Source {
    /// Takes a path, `-` or a URL. The options count only for a URL.
    pub fn parse(argument: &OsStr, options: ServerOptions) -> Result<Self> {
        Ok(Self(match argument.to_str().filter(|text| text.contains("://")) {
            Some(url) => Kind::Server(Server::new(url, options)?),
            None => Kind::File(argument.into()),
        }))
    }

    /// The database that its URL names.
    pub fn database(&self) -> Option<u64> {
        if let Kind::Server(server) = &self.0 { server.url.database } else { None }
    }

    pub(crate) fn read(&self, intake: &mut Intake) -> Result<()> {
        match &self.0 {
            Kind::File(path) => file::read(path, intake),
            Kind::Server(server) => server.read(intake),
        }
    }
}
