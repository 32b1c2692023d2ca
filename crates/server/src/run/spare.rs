//! A spare: an empty server that waits for `skein heal` to tell it which node to be.
//!
//! It is told only an id, its peers and its keys. It accepts if those peers' config has that id at its own address, which shows that the shard has
//! committed the claim. It accepts once in its life, for two nodes on one address or folder would each count as a replica.
//!
//! ```text
//! spare-PORT.json    what it has accepted, until that is installed
//! spare-PORT.id      the node that it has become, which checks its claim at its first start
//! cluster.toml       as on any server
//! keys/
//! ```

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::middleware::from_fn;
use axum::routing::get;
use axum::{Json, Router};
use skein_config::{Address, Assignment, Config, LearnerConfig, NodeConfig};
use skein_protocol::NodeId;
use skein_trust::{Keys, write_secret};
use tokio::sync::{Mutex, Notify};

use super::{joining, ports, reload};
use crate::error::Error;
use crate::http::auth;
use crate::net::local_users;
use crate::security::Security;

/// For the answer to leave. A healer that misses it finds the node a little later.
const LINGER: Duration = Duration::from_millis(50);

/// A server that waits to become a node.
pub struct Spare {
    /// Its client address, as the list of spares has it.
    pub address: Address,
    /// The folder for its config and keys.
    pub dir: PathBuf,
    /// Its data folder, unless that is to be named after the node.
    pub data: Option<PathBuf>,
    /// Who may reach it.
    pub security: Security,
}

struct Waiting {
    spare: Arc<Spare>,
    keys: Option<Arc<Keys>>,
    turn: Mutex<()>,
    accepted: Notify,
}

impl Spare {
    /// Returns its node's id once the config and keys of that are in place. If it has been assigned before, that is at once.
    pub fn wait(self) -> Result<String, Error> {
        let spare = Arc::new(self);
        let (pending, done) = (spare.file("json"), spare.file("id"));
        if !spare.is_taken() {
            spare.check_empty()?;
            spare.check_writable()?;
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let result = runtime.block_on(serve(spare.clone()));
            runtime.shutdown_background();
            result?;
        }
        let read = |path: &PathBuf| {
            fs::read_to_string(path).map_err(|cause| Error::OperatorFile { path: path.clone(), cause })
        };
        if !done.exists() {
            let (Assignment { id, keys, predecessor, .. }, mut config): (_, Config) =
                serde_json::from_str(&read(&pending)?)
                    .map_err(|cause| Error::OperatorFile { path: pending.clone(), cause: cause.into() })?;
            keys.iter().try_for_each(|keys| keys.write(&spare.dir.join("keys"), &id))?;
            if let Some(old) = predecessor {
                // The host's other nodes would tell everybody of a member, and ignore a learner.
                let (place, replaces) = (config.find(&id)?.0, old.id.clone());
                let holder = &mut config.shards[usize::from(place.shard)].nodes[usize::from(place.replica)];
                let node = std::mem::replace(holder, old);
                config.learners.push(LearnerConfig { replaces, node });
            }
            joining::keep(&spare.config_path(), &id, &config)?;
            write_secret(&done, &id)?;
        }
        // It is gone already unless this start has installed it.
        let _ = fs::remove_file(pending);
        Ok(read(&done)?.trim().to_owned())
    }

    /// Where it keeps the config.
    pub fn config_path(&self) -> PathBuf {
        self.dir.join("cluster.toml")
    }

    fn file(&self, extension: &str) -> PathBuf {
        self.dir.join(file_name(&self.address, extension))
    }

    fn is_taken(&self) -> bool {
        self.file("json").exists() || self.file("id").exists()
    }

    fn check_empty(&self) -> Result<(), Error> {
        let Some(data) = self.data.as_ref().filter(|data| data.exists()) else { return Ok(()) };
        let mut entries =
            fs::read_dir(data).map_err(|cause| Error::OperatorFile { path: data.clone(), cause })?;
        let is_empty = entries.all(|entry| entry.is_ok_and(|entry| entry.file_name() == "lost+found"));
        if is_empty { Ok(()) } else { Err(Error::SpareHasData(data.clone())) }
    }

    fn check_writable(&self) -> Result<(), Error> {
        skein_trust::durably::create_dirs(&self.dir, 0o777)
            .and_then(|()| Ok(rustix::fs::access(&self.dir, rustix::fs::Access::WRITE_OK)?))
            .map_err(|cause| Error::Unwritable { path: self.dir.clone(), cause })
    }

    fn keys(&self) -> Result<Option<Keys>, Error> {
        match &self.security {
            Security::Locked(dirs) => Ok(Some(Keys::load_spare(dirs, &self.address.host)?)),
            Security::LoopbackOnly if !self.address.listen_on().ip().is_loopback() => {
                Err(Error::Unlocked(self.address.clone()))
            }
            Security::LoopbackOnly => {
                local_users::shut_out_others().map(|()| None).map_err(Error::CallersUnknown)
            }
            Security::Insecure => Ok(None),
        }
    }
}

/// If node `id` began as a spare, gives it its place in `config`, and returns the server that was listed there.
pub(super) fn take_place(config: &mut Config, path: &Path, id: &str) -> Option<NodeConfig> {
    let (place, own) = config.find(id).ok().filter(|(_, own)| was_spare(own, path))?;
    let (own, listed) = (own.clone(), config.node(place).clone());
    config.learn_successor(place, &own);
    Some(listed)
}

/// The places of the members that began as spares with this config file. A spare of 0.2.0, or one that such a healer has assigned, lists
/// itself there as a member before its shard has it.
pub(super) fn places(config: &Config, path: &Path) -> Vec<NodeId> {
    config.nodes().filter(|(_, node)| was_spare(node, path)).map(|(place, _)| place).collect()
}

fn was_spare(node: &NodeConfig, config_path: &Path) -> bool {
    let path = config_path.with_file_name(file_name(&node.client, "id"));
    node.generation > 0 && fs::read_to_string(&path).map_or_else(|_| path.exists(), |id| id.trim() == node.id)
}

fn file_name(address: &Address, extension: &str) -> String {
    format!("spare-{}.{extension}", address.port)
}

async fn serve(spare: Arc<Spare>) -> Result<(), Error> {
    let mut hangups = reload::catch_hangups()?;
    let keys = spare.keys()?.map(Arc::new);
    let listener = ports::listen("http", &spare.address.of_spare())?;
    let waiting = Arc::new(Waiting {
        spare: spare.clone(),
        keys: keys.clone(),
        turn: Mutex::new(()),
        accepted: Notify::new(),
    });
    let router = Router::new().route("/spare", get(probe).post(assign)).with_state(waiting.clone());
    let router = match spare.security {
        Security::LoopbackOnly => router.layer(from_fn(auth::refuse_other_names)),
        Security::Locked(_) | Security::Insecure => router,
    };
    tokio::spawn(auth::serve(keys.clone(), listener, router));
    tracing::info!(address = %spare.address, "waits for `skein heal`");
    loop {
        tokio::select! {
            () = waiting.accepted.notified() => break,
            _ = hangups.recv() => match keys.as_ref().map(|keys| keys.reload()) {
                Some(Err(error)) => tracing::error!("cannot reload, and keeps its former users and keys: {error}"),
                Some(Ok(_)) => tracing::info!("reloaded its users and keys"),
                None => {}
            },
        }
    }
    tokio::time::sleep(LINGER).await;
    Ok(())
}

type Failure = (StatusCode, String);

fn refused(why: impl ToString) -> Failure {
    (StatusCode::CONFLICT, why.to_string())
}

/// Answers with its client address, if it can be assigned.
async fn probe(State(waiting): State<Arc<Waiting>>) -> Result<String, Failure> {
    if waiting.spare.is_taken() {
        return Err(refused("this spare has been taken"));
    }
    waiting.spare.check_empty().map(|()| format!("{}\n", waiting.spare.address)).map_err(refused)
}

async fn assign(
    State(waiting): State<Arc<Waiting>>,
    Json(assignment): Json<Assignment>,
) -> Result<(), Failure> {
    let (_turn, spare, id) = (waiting.turn.lock().await, &waiting.spare, &assignment.id);
    probe(State(waiting.clone())).await?;
    if assignment.keys.is_some() != waiting.keys.is_some() {
        return Err(refused("only one of the spare and the cluster is locked"));
    }
    let peers = Vec::from_iter(assignment.peers.iter().map(|peer| (&peer.peer, &*peer.client.host)));
    let fetched = joining::fetch(joining::Claim::Reported, id, &peers, waiting.keys.as_deref())
        .await
        .map_err(refused)?;
    let config = joining::merged(&spare.config_path(), id, &fetched).map_err(refused)?;
    let listed = &config.find(id).map_err(refused)?.1.client;
    if *listed != spare.address {
        return Err(refused(format!(
            "this spare was started as {}, and is listed as {listed}",
            spare.address
        )));
    }
    write_secret(&spare.file("json"), &serde_json::to_string(&(&assignment, fetched)).map_err(refused)?)
        .map_err(refused)?;
    tracing::info!(id, "has been assigned");
    waiting.accepted.notify_one();
    Ok(())
}
