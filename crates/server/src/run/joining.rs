//! A new node fetches its config from a peer, and keeps it for later starts.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use skein_config::{Address, Config};
use skein_trust::Keys;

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
    let fetched = runtime.block_on(fetch(id, &peers, keys.as_ref()));
    // Dropping it would wait for name lookups, which have no timeout.
    runtime.shutdown_background();
    keep(path, id, &fetched?)
}

/// The first config that has node `id`. Each peer comes with the host that its certificate names.
pub(super) async fn fetch(
    id: &str,
    peers: &[(&Address, &str)],
    keys: Option<&Keys>,
) -> Result<Config, Error> {
    let mut failures = Vec::new();
    for &(peer, host) in peers {
        match config_fetch::ask(id, peer, host, keys).await {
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
    config.validate()?;
    config.find(id)?;
    Ok(config)
}

pub(super) fn keep(path: &Path, id: &str, fetched: &Config) -> Result<(), Error> {
    let (dir, draft) = (std::path::absolute(path)?.with_file_name(""), path.with_extension("toml.draft"));
    let unwritable = |cause| Error::Unwritable { path: path.to_owned(), cause };
    fs::create_dir_all(&dir).map_err(unwritable)?;
    let folder = skein_trust::lock_folder(&dir)?;
    let text = toml::to_string(&merged(path, id, fetched)?).expect("a config can be written as TOML");
    let write = || -> io::Result<()> {
        let mut file = File::create(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        folder.sync_all()
    };
    write().map_err(unwritable)
}
