//! Where a node keeps its [seal](skein_seal).

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use skein_seal::Seal;

use crate::error::Error;
use crate::folder::DataFolder;
use crate::membership::Membership;

/// The folder of a node's seal. It is parsed from a path, or from `off`.
#[derive(Clone, Debug, Default)]
pub enum Seals {
    /// The user's own in `/dev/shm`, if that can be used.
    #[default]
    Default,
    /// This one, or the node does not start.
    In(PathBuf),
    /// None, so every restart counts as a reboot.
    Off,
}

impl FromStr for Seals {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(if text == "off" { Self::Off } else { Self::In(text.into()) })
    }
}

impl Seals {
    /// Fails if a folder that was named cannot be used. The result does not depend on the working directory.
    pub(crate) fn checked(self) -> Result<Self, Error> {
        let Self::In(folder) = self else { return Ok(self) };
        let prepare = |path: PathBuf| skein_seal::prepare_folder(&path).map(|()| Self::In(path));
        std::path::absolute(&folder).and_then(prepare).map_err(|cause| Error::Seals { folder, cause })
    }

    /// Opens the node's seal. Without one the node works as well, but its next process cannot resume.
    pub(crate) fn open(&self, membership: &Membership) -> Result<Seal, Error> {
        let folder = match self {
            Self::Default => skein_seal::default_folder(),
            Self::In(folder) => folder.clone(),
            Self::Off => return Ok(Seal::default()),
        };
        let cluster = membership.config.cluster.to_string();
        Seal::open(&folder, &cluster, &membership.own().id, Path::new(DataFolder::HERE)).or_else(|cause| {
            let cause = match cause.kind() {
                ErrorKind::WouldBlock => io::Error::other("another process has this node's seal"),
                _ => cause,
            };
            let error = Error::Seals { folder, cause };
            if matches!(self, Self::In(_)) {
                return Err(error);
            }
            tracing::warn!("{error}. Until then a restart beside a dead peer needs an operator");
            Ok(Seal::default())
        })
    }
}
