//! A new node fetches its config from a peer, and keeps it for later starts.

use std::path::Path;

use skein_config::{Address, Config, LearnerConfig};
use skein_trust::{Keys, durably};

use crate::error::Error;
use crate::net::config_fetch;
use crate::security::Security;

/// Makes sure that the config at `path` has node `id`. If it is missing or lacks that, these peer addresses are asked in turn.
pub fn join(path: &Path, id: &str, peers: &[Address], security: &Security) -> Result<(), Error> {
    if path.exists() && Config::load(path)?.find(id).is_ok() {
        return Ok(());
    }
    let keys = match security {
        Security::Locked(dirs) => Some(Keys::load_unplaced(dirs, id)?),
        Security::LoopbackOnly | Security::Insecure => None,
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let peers = Vec::from_iter(peers.iter().map(|peer| (peer, &*peer.host)));
    let fetched = runtime.block_on(fetch(config_fetch::MAGIC, id, &peers, keys.as_ref()));
    // Dropping it would wait for name lookups, which have no timeout.
    runtime.shutdown_background();
    keep(path, id, &fetched?)
}

/// The first config that has node `id`. Each peer comes with the host that its certificate names.
pub(super) async fn fetch(
    magic: [u8; 6],
    id: &str,
    peers: &[(&Address, &str)],
    keys: Option<&Keys>,
) -> Result<Config, Error> {
    let mut failures = Vec::new();
    for &(peer, host) in peers {
        match config_fetch::ask(magic, id, peer, host, keys).await {
            Ok(config) if config.find(id).is_ok() => return Ok(config),
            Ok(_) => failures.push(format!("{peer} knows no node `{id}`")),
            Err(cause) => failures.push(format!("{peer}: {cause}")),
        }
    }
    Err(Error::NotFetched(failures.join("; ")))
}

/// What the file is to hold. Other nodes of this host may rely on it, and on a successor that the peer has not heard of.
pub(super) fn merged(path: &Path, id: &str, fetched: &Config) -> Result<Config, Error> {
    let mut config = if path.exists() { Config::load(path)? } else { fetched.clone() };
    if config.cluster != fetched.cluster {
        return Err(Error::OtherConfig(path.to_owned()));
    }
    config.learn_from(fetched);
    for LearnerConfig { node, .. } in &fetched.learners {
        let holder = config.node(fetched.find(&node.id)?.0).clone();
        config.learners.retain(|it| it.replaces != holder.id && it.node.client != node.client);
        if holder.generation < node.generation {
            config.learners.push(LearnerConfig { replaces: holder.id, node: node.clone() });
        }
    }
    config.validate()?;
    config.find(id)?;
    Ok(config)
}

pub(super) fn keep(path: &Path, id: &str, fetched: &Config) -> Result<(), Error> {
    let dir = std::path::absolute(path)?.with_file_name("");
    let unwritable = |cause| Error::Unwritable { path: path.to_owned(), cause };
    durably::create_dirs(&dir, 0o777).map_err(unwritable)?;
    let _lock = skein_trust::lock_folder(&dir)?;
    let text = toml::to_string(&merged(path, id, fetched)?).expect("a config can be written as TOML");
    durably::write(path, &text).map_err(unwritable)
}
