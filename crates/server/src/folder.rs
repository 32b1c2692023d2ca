//! The data folder, as the process sees it.
//!
//! A path can start to name another folder while the node runs, for example when a volume is mounted late. A node that
//! kept writing by that path would overwrite files that it has never read. So the node makes the folder its working
//! directory, which stays the same folder whatever happens to the path, and uses relative paths only.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use skein_protocol::NodeId;
use skein_storage::DataDir;

use crate::config::Config;
use crate::error::Error;
use crate::membership::Membership;

/// The name of the note that records the folder's position in the cluster.
const PLACE_NOTE: &str = "place";

/// The process's working directory.
pub(crate) struct DataFolder {
    /// The absolute path that it had at the start.
    pub path: PathBuf,
}

impl DataFolder {
    pub const HERE: &str = ".";

    /// Makes the folder at `path` if need be, changes to it, and opens it for the node at `place`.
    pub fn enter(path: &Path, config: &Config, place: NodeId) -> Result<(Self, DataDir), Error> {
        use skein_storage::Error::{Io, Refused};

        let entered = fs::create_dir_all(path).and_then(|()| {
            let absolute = std::path::absolute(path)?;
            env::set_current_dir(path).map(|()| absolute)
        });
        let path = entered.map_err(|source| Io { path: path.to_owned(), source })?;
        let (cluster, id) = (config.cluster.to_string(), &config.node(place).id);
        match DataDir::open(Path::new(Self::HERE), &cluster, place.shard, id) {
            Ok(dir) => Ok((Self { path }, dir)),
            Err(Refused { why, .. }) => Err(Refused { path, why }.into()),
            Err(error) => Err(error.into()),
        }
    }

    /// Whether its path now leads to another folder, or to none.
    pub fn is_displaced(&self) -> bool {
        let inode = |path: &Path| fs::metadata(path).map(|folder| (folder.dev(), folder.ino())).ok();
        inode(&self.path) != inode(Path::new(Self::HERE))
    }

    /// The absolute path of a file in it, for messages to operators.
    pub fn full_path(&self, file: &Path) -> PathBuf {
        self.path.join(file.strip_prefix(Self::HERE).unwrap_or(file))
    }

    /// Fails if the folder was used with another number of shards or replicas, or at another position. The number of
    /// shards decides which keys it has, and the log identifies replicas by position, so its data would be misread.
    /// Peers compare their configs too, but that does not help if all have the same wrong one.
    pub fn check_place(&self, membership: &Membership, had_origin: bool, dir: &DataDir) -> Result<(), Error> {
        let (shards, replicas) = (membership.config.shards.len(), membership.config.replicas());
        let place = format!(
            "number {} in a shard of {replicas}, with {shards} shards in all",
            membership.me.replica + 1
        );
        match dir.note(PLACE_NOTE) {
            Some(noted) if noted == place => Ok(()),
            Some(noted) if had_origin => {
                let why = format!(
                    "it has served as {noted}, and the config has this node as {place}; shards and replicas cannot be \
                     added, removed or reordered, so put back the cluster.toml that it ran with"
                );
                Err(skein_storage::Error::Refused { path: self.path.clone(), why }.into())
            }
            _ => match dir.keep_note(PLACE_NOTE, &place) {
                // The next start tries again.
                Err(skein_storage::Error::DiskFull { .. }) => Ok(()),
                kept => Ok(kept?),
            },
        }
    }
}
