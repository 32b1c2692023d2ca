//! All the files that a new node needs, on their way from the authority to a spare.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::revoked::Revoked;
use crate::{Error, files};

/// It holds a private key, so it must travel only inside TLS.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeyFiles {
    ca: String,
    users: String,
    revoked: String,
    node: String,
}

impl KeyFiles {
    /// Reads those of node `id` from a folder of keys.
    pub fn read(dir: &Path, id: &str) -> Result<Self, Error> {
        Ok(Self {
            ca: files::read(&dir.join(files::CA))?,
            users: files::read(&dir.join(files::USERS))?,
            revoked: Revoked::load(&dir.join(files::REVOKED))?.to_text(),
            node: files::read_secret(&dir.join(files::of_node(id)))?,
        })
    }

    /// Puts them into another.
    pub fn write(&self, dir: &Path, id: &str) -> Result<(), Error> {
        let (_lock, own) = (files::lock(dir)?, files::of_node(id));
        [
            (files::CA, &self.ca),
            (files::USERS, &self.users),
            (files::REVOKED, &self.revoked),
            (&own, &self.node),
        ]
        .into_iter()
        .try_for_each(|(name, text)| files::write(&dir.join(name), text))
    }
}
