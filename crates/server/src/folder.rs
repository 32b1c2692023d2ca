//! The data folder, as the process sees it.
//!
//! A path can start to name another folder while the node runs, for example when a volume is mounted late. A node that
//! kept writing by that path would overwrite files that it has never read. So the node makes the folder its working
//! directory, which stays the same folder whatever happens to the path, and uses relative paths only.

use std::collections::HashMap;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use rustix::fs::Mode;
use skein_config::{Config, FolderId, NodeConfig};
use skein_data::Levels;
use skein_protocol::{HardState, NodeId};
use skein_storage::{DataDir, ORIGIN_NOTE};

use crate::error::Error;
use crate::membership::Membership;
use crate::release::release;

/// The name of the note that records the folder's position in the cluster.
const PLACE_NOTE: &str = "place";

/// The name of the note that lists the ids of all nodes, in the config's order.
const ORDER_NOTE: &str = "order";

/// The rights of all accounts but a file's owner.
const OTHERS: Mode = Mode::RWXG.union(Mode::RWXO);

/// The process's working directory.
#[derive(Clone)]
pub(crate) struct DataFolder {
    /// The absolute path that it had at the start.
    pub path: PathBuf,
}

impl DataFolder {
    pub const HERE: &str = ".";

    /// Makes the folder at `path` if need be, changes to it, and opens it for the node at `place`. No other account
    /// gets to read it, or any file that the process makes from now on.
    pub fn enter(
        path: &Path,
        config: &Config,
        place: NodeId,
        own: &NodeConfig,
    ) -> Result<(Self, DataDir), Error> {
        use skein_storage::Error::{Io, Refused};

        let (founded, newest) = (config.founding_level, release().newest);
        if founded > newest {
            return Err(Error::TooOld { founded, newest });
        }
        let levels = Levels { active: founded, bound: founded, newest };
        rustix::process::umask(OTHERS);
        let entered = fs::create_dir_all(path).and_then(|()| {
            let absolute = std::path::absolute(path)?;
            env::set_current_dir(path).map(|()| absolute)
        });
        let path = entered.map_err(|source| Io { path: path.to_owned(), source })?;
        let cluster = config.cluster.to_string();
        let first_state = |folder| first_state(config, place, own, folder);
        match DataDir::open_or_found(
            Path::new(Self::HERE),
            &cluster,
            place.shard,
            &own.id,
            levels,
            first_state,
        ) {
            Ok(dir) => {
                if let Err(error) = shut_out_others(Path::new(Self::HERE)) {
                    tracing::warn!("other accounts may be able to read {}: {error}", path.display());
                }
                Ok((Self { path }, dir))
            }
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

    /// Fails if the folder was used with another number of founding shards or replicas, or at another position. The number of
    /// shards decides which keys it has, and the log identifies replicas by position, so its data would be misread.
    /// Peers compare their configs too, but that does not help if all have the same wrong one. It also fails if other nodes
    /// have changed places, since it could not reach those.
    pub fn check_place(&self, membership: &Membership, dir: &DataDir) -> Result<(), Error> {
        let (shards, replicas) = (membership.config.founding_shards(), membership.config.replicas());
        let place = format!(
            "number {} in a shard of {replicas}, with {shards} shards in all",
            membership.me.replica + 1
        );
        let places =
            membership.config.shards.iter().flat_map(|shard| (0..replicas).map(|at| shard.nodes.get(at)));
        let order = Vec::from_iter(places.map(|node| node.map_or("", |node| node.id.as_str())));
        let change = match dir.read_note(PLACE_NOTE)? {
            Some(noted) if noted != place => {
                Some(format!("it has served as {noted}, and the config has this node as {place}"))
            }
            _ => first_moved(&dir.read_note(ORDER_NOTE)?.unwrap_or_default(), &order)
                .map(|id| format!("it has served with {id} at another position in the config")),
        };
        if let Some(change) = change
            && dir.read_note(ORIGIN_NOTE)?.is_some()
        {
            let why = format!(
                "{change}; shards and replicas cannot be added, removed or reordered by editing, so put back the cluster.toml that \
                 it ran with, and see `skein add-shard --help`"
            );
            return Err(skein_storage::Error::Refused { path: self.path.clone(), why }.into());
        }
        update_note(dir, PLACE_NOTE, &place)?;
        update_note(dir, ORDER_NOTE, &order.join(" "))
    }
}

/// The hard state with which the server `own` begins on a formatted folder, or why it must leave that alone.
fn first_state(
    config: &Config,
    place: NodeId,
    own: &NodeConfig,
    folder: FolderId,
) -> Result<HardState, String> {
    let is_named_for = |at| config.founder(at) == Some(folder);
    if let Some((_, other)) = config.nodes().find(|&(at, node)| is_named_for(at) && node.id != own.id) {
        return Err(format!("it was formatted for {}, not {}; check --id and --data", other.id, own.id));
    }
    let hard = config.founders(place.shard).first_state(place.replica, own.generation, folder);
    if hard.complete {
        tracing::info!(%folder, "founds its shard, on the folder that the config names");
    } else {
        tracing::warn!(
            %folder,
            "the config does not name this formatted folder, so it counts as an empty disk (is a volume not mounted?)"
        );
    }
    Ok(hard)
}

/// A node that is at another position than was `noted`. One that has been replaced since is no longer listed.
fn first_moved<'a>(noted: &'a str, order: &[&str]) -> Option<&'a str> {
    let positions: HashMap<_, _> = order.iter().copied().zip(0..).collect();
    noted
        .split(' ')
        .zip(0..)
        .find(|(id, was)| !id.is_empty() && positions.get(id).is_some_and(|is| is != was))
        .map(|(id, _)| id)
}

fn update_note(dir: &DataDir, name: &str, text: &str) -> Result<(), Error> {
    if dir.note(name).as_deref() == Some(text) {
        return Ok(());
    }
    match dir.keep_note(name, text) {
        // The next start tries again.
        Err(skein_storage::Error::DiskFull { .. }) => Ok(()),
        kept => Ok(kept?),
    }
}

/// A folder that an operator made or restored has the usual rights, which let everybody read.
fn shut_out_others(folder: &Path) -> io::Result<()> {
    let mode = Mode::from_raw_mode(fs::metadata(folder)?.mode() as _);
    if mode.contains(Mode::SVTX) {
        Err(io::Error::other("it is a shared folder, like /tmp"))
    } else if mode.intersects(OTHERS) {
        fs::set_permissions(folder, fs::Permissions::from_mode(mode.difference(OTHERS).bits() as _))
    } else {
        Ok(())
    }
}
