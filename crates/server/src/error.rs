//! Why a node stops.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use skein_config::{Address, ConfigError};
use skein_data::Level;

/// Why a node could not start, or could not go on.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The config is unusable.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// One of its ports could not be bound.
    #[error(
        "cannot listen on {address}: {cause}; stop whatever uses that port, or change `{setting}` in the config"
    )]
    Listen {
        /// Which port.
        setting: &'static str,
        /// Its address.
        address: SocketAddr,
        /// What the system said.
        cause: io::Error,
    },
    /// It would be open to the network without authentication, and `--insecure` was not given.
    #[error(
        "{0} can be reached from other machines, and nothing keeps strangers out; give --keys with the folder \
         that `skein init` wrote, or on a network that you trust wholly, --insecure"
    )]
    Unlocked(Address),
    /// It has no keys, and its kernel does not tell which user has opened a connection.
    #[error(
        "cannot keep this machine's other users out, since its kernel lacks CONFIG_INET_DIAG or forbids its use ({0}); lock the \
         cluster, or give them all rights with `skein up --all-local-users` or `all_local_users = true` in the config, \
         or for a spare with --insecure"
    )]
    CallersUnknown(io::Error),
    /// Its cluster is locked, and it was given no keys.
    #[error("the config says that this cluster is locked; give --keys with the folder of its keys")]
    KeysMissing,
    /// No peer gave it a config that has this node.
    #[error(
        "cannot fetch the config: {0}. It takes the `peer` address of a node that runs, for a successor one of its own shard"
    )]
    NotFetched(String),
    /// The file that is to take a fetched config has another cluster's.
    #[error("{} is of another cluster; move it away", .0.display())]
    OtherConfig(PathBuf),
    /// A fetched config could not be kept.
    #[error("cannot write {}: {cause}", path.display())]
    Unwritable {
        /// The file.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// A spare's data folder is in use.
    #[error("{} is not empty, and a spare erases nothing; give it an empty folder", .0.display())]
    SpareHasData(PathBuf),
    /// Its keys are unusable.
    #[error(transparent)]
    Keys(#[from] skein_trust::Error),
    /// Its cluster was founded by a later release.
    #[error(
        "the cluster was founded at level {founded}, and this program is too old: it reads up to level {newest}; upgrade it"
    )]
    TooOld {
        /// The level in the config.
        founded: Level,
        /// The highest that it can read.
        newest: Level,
    },
    /// Its cluster is running at a level that this release does not.
    #[error(
        "{peer} is running at level {level}, and this version cannot serve below level {}. Nothing was changed. Either stop \
         every node, and then start them all with this version. Or start this node with its former version, upgrade all to \
         0.3.0, and run `skein upgrade --finalize` first",
        Level::OLDEST
    )]
    RetiredLevel {
        /// The name of a node that runs.
        peer: String,
        /// Its active level.
        level: Level,
    },
    /// It has stopped as it does on SIGTERM, and should be started again.
    #[error("stopped for `skein restart`")]
    RestartAsked,
    /// Another server has taken its place.
    #[error(
        "this server has been replaced by {by} at {at}, for good; disable its service, and keep its data \
         until that has caught up"
    )]
    Replaced {
        /// The successor's id.
        by: String,
        /// Its address.
        at: Address,
    },
    /// It has handed its place over to a learner.
    #[error(
        "this server has been replaced by its learner; disable its service, and keep its data until that is a follower"
    )]
    Retired,
    /// Its shard is no longer one of the cluster's.
    #[error(
        "this server's shard has been removed from the cluster; disable its service, and delete its data"
    )]
    Removed,
    /// Another process runs as the same node.
    #[error(
        "{id} already runs at {at}, and this process would force it out; check --id and the host, and disable this \
         service, or it will start when the other restarts. To move a node to another server, use `skein replace`"
    )]
    AlreadyRuns {
        /// The node.
        id: String,
        /// Its peer address.
        at: Address,
    },
    /// A later process has started as the same node.
    #[error(
        "another process has started as {0} since this one did, and its peers now ignore this one; no commit is lost. \
         Find the other and disable one of the two. If the other is gone, start this one again, and it will catch up"
    )]
    Superseded(String),
    /// Its shard serves another history than the one on its disk.
    #[error(
        "its shard serves without block {0}, which this node knows to be committed: the other disks are old copies, and \
         acknowledged commits are missing there. This node keeps its data in quarantine until you delete it, and starts again empty"
    )]
    Diverged(skein_protocol::Index),
    /// Its data contradicts its shard's log.
    #[error(
        "verdict mismatch: {0}. It has stopped before applying it, and will stop there at every start. If the shard \
         serves without this node, rebuild the node. If not, see \"A verdict mismatch\" in docs/operations.md"
    )]
    VerdictMismatch(String),
    /// A file that an operator has put in its data folder cannot be read.
    #[error("cannot read {}: {cause}; correct or remove the file", path.display())]
    OperatorFile {
        /// The file.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// It cannot keep its seal where it should.
    #[error("cannot keep a seal in {}: {cause}; give --seals a folder on a tmpfs, or `off`", folder.display())]
    Seals {
        /// The folder.
        folder: PathBuf,
        /// What is wrong with it.
        cause: io::Error,
    },
    /// Its storage failed.
    #[error(transparent)]
    Storage(#[from] skein_storage::Error),
    /// The operating system denied it a thread, a poller or the like.
    #[error("the system refused a resource: {0}; check the limits on open files and threads")]
    System(#[from] io::Error),
}

impl Error {
    /// Whether the node should be started again at once, to go on with other data than it had.
    pub fn needs_restart(&self) -> bool {
        use skein_storage::Error::{Obsolete, Replaced};
        self.is_damage() || matches!(self, Self::Storage(Replaced | Obsolete) | Self::Diverged(_))
    }

    /// Whether the node found its data damaged. It has marked it so, and if started again rebuilds from its peers.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Storage(skein_storage::Error::Corrupt { .. }))
    }
}
