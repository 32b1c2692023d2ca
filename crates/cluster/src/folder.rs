//! The files in every cluster's folder, whether its nodes run here or elsewhere: the config, and for a locked
//! cluster the files of its [`Authority`].

use std::fs;
use std::path::{Path, PathBuf};

use skein_config::{Config, NodeConfig};
use skein_data::Rights;
use skein_trust::{Authority, Credentials, PeerIdentity, durably};

use crate::Error;
use crate::error::Context;

/// The config's name in a cluster's folder.
pub const CONFIG_FILE: &str = "cluster.toml";

const ADMIN: &str = "admin";

/// One user for each role, so that nobody needs more rights than they use.
const FIRST_USERS: [(&str, Rights); 5] = [
    (ADMIN, Rights::Admin),
    ("app", Rights::ReadWrite),
    ("backup", Rights::Backup),
    ("reader", Rights::ReadOnly),
    ("monitor", Rights::Monitor),
];

/// Writes a config atomically, through a temporary file in `scratch`.
pub(crate) fn save(config: &Config, path: &Path, scratch: &Path) -> Result<(), Error> {
    let (draft, text) = (scratch.join("cluster.toml.draft"), toml::to_string(config));
    let text = text.expect("a config can be written as TOML");
    durably::write_through(&draft, path, &text, 0o666).while_trying_to("write", path)
}

/// Changes the config under the folder's lock, and keeps `nodes.txt` and what clients trust in step with it.
pub(crate) fn edit<T>(dir: &Path, change: impl FnOnce(&mut Config) -> Result<T, Error>) -> Result<T, Error> {
    let _lock = fs::File::open(dir).and_then(|dir| dir.lock().map(|()| dir)).while_trying_to("lock", dir)?;
    let mut config = Config::load(dir.join(CONFIG_FILE))?;
    let before = config.clone();
    let result = change(&mut config)?;
    retire_servers(dir, &before, &config)?;
    let list = dir.join("nodes.txt");
    if let Ok(text) = fs::read_to_string(&list) {
        let mut lines: Vec<_> =
            config.nodes().map(|(_, node)| format!("{} {}\n", node.client.host, node.id)).collect();
        lines.sort_by_key(|line| text.find(line).unwrap_or(usize::MAX));
        durably::write(&list, &lines.concat()).while_trying_to("write", &list)?;
    }
    save(&config, &dir.join(CONFIG_FILE), dir)?;
    Ok(result)
}

fn retire_servers(dir: &Path, before: &Config, after: &Config) -> Result<(), Error> {
    let (authority, mut gone, present) = (Authority::at(dir), identities(before), identities(after));
    if gone == present || !authority.keys_dir().exists() {
        return Ok(());
    }
    gone.retain(|server| !present.contains(server));
    authority.retire(&gone, &present)?;
    let mut left = before.servers().filter(|(_, node)| gone.iter().any(|(id, _)| *id == node.id));
    left.try_for_each(|(_, node)| retire_spare_of(&authority, node))?;
    publish_trust(&authority, after)
}

/// A successor may have begun as a spare, and its host then still has that key.
pub fn retire_spare_of(authority: &Authority, server: &NodeConfig) -> Result<(), Error> {
    if server.generation > 0 {
        authority.retire_spare_of(&server.id, &server.client.host, crate::made_at(server))?;
    }
    Ok(())
}

/// The id and the identity of each node and learner.
pub fn identities(config: &Config) -> Vec<(&str, PeerIdentity)> {
    config.servers().map(|(place, node)| (&*node.id, node.identity(place))).collect()
}

/// [Renews](Authority::publish) the files that tell clients which servers to trust.
pub fn publish_trust(authority: &Authority, config: &Config) -> Result<(), Error> {
    Ok(authority.publish(&config.servers().flat_map(|(_, node)| node.hosts()).collect())?)
}

/// Makes an authority in `dir`, keys for every node, and the first users.
pub(crate) fn lock(dir: &Path, config: &Config) -> Result<(), Error> {
    let authority = Authority::at(dir);
    authority.create()?;
    publish_trust(&authority, config)?;
    config.nodes().try_for_each(|(_, node)| issue_certificate(&authority, config, &node.id).map(drop))?;
    Ok(FIRST_USERS.into_iter().try_for_each(|(user, role)| authority.set_user(user, role).map(drop))?)
}

/// Issues node `id` a key and a certificate for its identity and addresses in `config`. Returns the file's path.
pub fn issue_certificate(authority: &Authority, config: &Config, id: &str) -> Result<PathBuf, Error> {
    let (place, node) = config.find(id)?;
    Ok(authority.issue_certificate(id, node.identity(place), &node.hosts())?)
}

/// Whether the cluster in `dir` is locked. A config that was written by hand need not say so.
pub(crate) fn is_locked(dir: &Path, config: &Config) -> bool {
    config.locked || Authority::at(dir).keys_dir().exists()
}

/// The admin's credentials, if the cluster in `dir` is locked.
pub(crate) fn admin(dir: &Path, config: &Config) -> Result<Option<Credentials>, Error> {
    let path = is_locked(dir, config).then(|| Authority::at(dir).credentials_path(ADMIN));
    path.map(Credentials::load).transpose().map_err(Error::NoAdmin)
}

/// Notes that the cluster in `dir` has been filled, so that a shard that later loses all its disks awaits no other restore.
pub fn note_restored(dir: &Path) -> Result<(), Error> {
    if Config::load(dir.join(CONFIG_FILE))?.awaits_restore {
        edit(dir, |config| Ok(std::mem::take(&mut config.awaits_restore)))?;
    }
    Ok(())
}
