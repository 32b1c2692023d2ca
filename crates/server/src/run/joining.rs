//! A new node fetches its config from a peer, and keeps it for later starts.

use std::path::Path;

use skein_config::{Address, Config, LearnerConfig, NodeConfig};
use skein_trust::{Keys, durably};

use crate::error::Error;
use crate::net::config_fetch::{self, CONFIRMED, MAGIC};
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
    let fetched = runtime.block_on(fetch(Claim::Confirmed, id, &peers, keys.as_ref()));
    // Dropping it would wait for name lookups, which have no timeout.
    runtime.shutdown_background();
    keep(path, id, &fetched?)
}

/// On whose word a server believes that its shard has a claim for it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Claim {
    /// Any replica's, although that may have missed a withdrawal.
    Reported,
    /// Only the leader's, after a commit.
    Confirmed,
}

/// The first config that has node `id`. Each peer comes with the host that its certificate names.
pub(super) async fn fetch(
    claim: Claim,
    id: &str,
    peers: &[(&Address, &str)],
    keys: Option<&Keys>,
) -> Result<Config, Error> {
    let mut peers = Vec::from_iter(peers.iter().map(|&(peer, host)| (peer.clone(), host.to_owned())));
    let mut failures = Vec::new();
    while let Some((peer, host)) = peers.get(failures.len()).cloned() {
        let mut answer = config_fetch::ask(MAGIC, &peer, &host, keys).await;
        if let Ok(first) = &answer
            && let Some((config, true)) = first.config_of(id).filter(|_| claim == Claim::Confirmed)
        {
            // Any member may lead, even the old server.
            let shard = config.find(id)?.0.shard;
            let members =
                first.unclaimed.iter().flat_map(Config::nodes).filter(|(place, _)| place.shard == shard);
            let members = members.map(|(_, member)| (member.peer.clone(), member.client.host.clone()));
            peers.extend(Vec::from_iter(members.filter(|member| !peers.contains(member))));
            answer = config_fetch::ask(CONFIRMED, &peer, &host, keys).await;
        }
        failures.push(match answer.as_ref().map(|answer| answer.config_of(id)) {
            Ok(Some((config, _))) => match config.validate() {
                Ok(()) => return Ok(config.clone()),
                Err(cause) => format!("{peer}: {cause}"),
            },
            Ok(None) => format!("{peer} knows no node `{id}`"),
            Err(cause) => format!("{peer}: {cause}"),
        });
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
    forget_withdrawn(&mut config, fetched.find(id)?.1, fetched);
    config.validate()?;
    config.find(id)?;
    Ok(config)
}

/// Drops the other servers that have an address of `own`. They were spares here, whose claims have been withdrawn.
fn forget_withdrawn(config: &mut Config, own: &NodeConfig, fetched: &Config) {
    let is_own = |address: Address| own.addresses().into_iter().any(|(_, it)| it == address);
    let has_given_way =
        |server: &NodeConfig| server.id != own.id && server.addresses().into_iter().any(|(_, it)| is_own(it));
    config.learners.retain(|learner| !has_given_way(&learner.node));
    for (place, member) in fetched.nodes() {
        let listed = config.shards[usize::from(place.shard)].nodes.get_mut(usize::from(place.replica));
        listed
            .filter(|listed| has_given_way(listed))
            .into_iter()
            .for_each(|listed| listed.clone_from(member));
    }
}

pub(super) fn keep(path: &Path, id: &str, fetched: &Config) -> Result<(), Error> {
    let dir = std::path::absolute(path)?.with_file_name("");
    let unwritable = |cause| Error::Unwritable { path: path.to_owned(), cause };
    durably::create_dirs(&dir, 0o777).map_err(unwritable)?;
    let _lock = skein_trust::lock_folder(&dir)?;
    let text = toml::to_string(&merged(path, id, fetched)?).expect("a config can be written as TOML");
    durably::write(path, &text).map_err(unwritable)
}
