//! The [seals](skein_seal) of a local cluster's nodes.
//!
//! They are in a folder that is named after the cluster's own, so a copy of that shares none. Stopping the cluster removes it.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::PathBuf;
use std::{fs, io};

use super::LocalCluster;
use crate::Error;
use crate::error::Context;

impl LocalCluster {
    /// Where its nodes keep their seals.
    pub fn seals_dir(&self) -> PathBuf {
        let mut hasher = DefaultHasher::new();
        fs::canonicalize(&self.dir).as_ref().unwrap_or(&self.dir).hash(&mut hasher);
        skein_seal::default_folder().join(format!("local-{:016x}", hasher.finish()))
    }

    /// Does to the seal of a stopped node what a reboot of its machine would.
    pub fn erase_seal(&self, id: &str) -> Result<(), Error> {
        let seal = skein_seal::path_in(&self.seals_dir(), &self.config().cluster.to_string(), id);
        unless_missing(fs::remove_file(&seal)).while_trying_to("remove", &seal)
    }

    pub(super) fn erase_seals(&self) -> Result<(), Error> {
        let folder = self.seals_dir();
        unless_missing(fs::remove_dir_all(&folder)).while_trying_to("remove", &folder)
    }

    /// What to tell a node about its seal. It runs without one on a machine that has no place for it.
    pub(super) fn seals_setting(&self) -> PathBuf {
        let is_usable = skein_seal::prepare_folder(&skein_seal::default_folder()).is_ok();
        if is_usable { self.seals_dir() } else { "off".into() }
    }
}

/// A folder that is another user's holds none of this cluster's seals.
fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    use io::ErrorKind::{NotFound, PermissionDenied};
    result.or_else(
        |error| if matches!(error.kind(), NotFound | PermissionDenied) { Ok(()) } else { Err(error) },
    )
}
