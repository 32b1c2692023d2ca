//! The node's [`Levels`], which only rise.
//!
//! `skein upgrade --finalize` first **binds** every node to a level, and then **activates** it. Both also spread in every handshake,
//! before anything else is sent. So a disk that is new, empty or restored is bound before it gets data of that level.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64};
use std::time::{SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use skein_data::{Level, Levels};
use skein_protocol::NodeId;
use skein_storage::DataDir;

use crate::error::Error;
use crate::release::release;

pub(crate) struct OwnLevels {
    active: AtomicU16,
    bound: AtomicU16,
    founding: Level,
    has_asked: AtomicBool,
    /// Once it is above level 1, a Unix time by which it was.
    left_first_ms: AtomicU64,
    /// Locked for as long as a save takes, even if nobody waits for that any more.
    dir: Arc<tokio::sync::Mutex<DataDir>>,
    /// The levels of each peer, as of its last handshake.
    peers: Mutex<HashMap<NodeId, Levels>>,
}

fn unix_ms(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

impl OwnLevels {
    pub fn new(dir: DataDir, founding: Level) -> Self {
        let Levels { active, bound, .. } = dir.levels_found();
        Self {
            active: active.0.into(),
            bound: bound.0.into(),
            founding,
            has_asked: false.into(),
            left_first_ms: unix_ms(dir.levels_saved_by().unwrap_or_else(SystemTime::now)).into(),
            dir: Arc::new(dir.into()),
            peers: Mutex::default(),
        }
    }

    /// The one place that says what this node may use.
    pub fn active(&self) -> Level {
        Level(self.active.load(SeqCst))
    }

    pub fn left_first_ms(&self) -> Option<u64> {
        (self.founding.is_first() && !self.active().is_first()).then(|| self.left_first_ms.load(SeqCst))
    }

    /// Whether its active level is the cluster's. A disk that is new, empty or restored may be behind.
    pub fn is_known(&self) -> bool {
        self.has_asked.load(SeqCst) || self.active() >= release().newest
    }

    /// Whether no other node can have a higher active level. Once all are bound, they activate at different moments.
    pub fn is_settled(&self) -> bool {
        self.is_known() && self.bound.load(SeqCst) == self.active.load(SeqCst)
    }

    /// Whether it is bound to level 4, in a cluster that was founded below that.
    pub fn has_risen(&self) -> bool {
        self.founding < Level::DATABASES && Level(self.bound.load(SeqCst)) >= Level::DATABASES
    }

    /// Nodes that know the cluster's level have told it theirs.
    pub fn note_asked(&self) {
        self.has_asked.store(true, SeqCst);
    }

    pub fn get(&self) -> Levels {
        Levels { active: self.active(), bound: Level(self.bound.load(SeqCst)), newest: release().newest }
    }

    pub fn note_peer(&self, peer: NodeId, levels: Levels) {
        self.peers.lock().insert(peer, levels);
    }

    /// The peers that cannot read the level that it is bound to.
    pub fn outgrown_peers(&self) -> Vec<NodeId> {
        let own = self.get();
        self.peers.lock().iter().filter(|(_, peer)| !peer.can_read(own)).map(|(&peer, _)| peer).collect()
    }

    /// The level of the peers for which this node is too old, if there are any.
    pub fn unreadable(&self) -> Option<Level> {
        let own = self.get();
        self.peers.lock().values().filter(|&&peer| !own.can_read(peer)).map(|peer| peer.bound).max()
    }

    /// Raises them to at least these, on the disk first. The caller has checked that its program can read both.
    pub async fn raise(&self, bound: Level, active: Level) -> Result<(), Error> {
        let dir = self.dir.clone().lock_owned().await;
        let old = self.get();
        let new = Levels { active: active.max(old.active), bound: bound.max(active).max(old.bound), ..old };
        if new != old {
            let saved = tokio::task::spawn_blocking(move || dir.save_levels(new).map(|()| dir));
            let _dir = saved.await.map_err(std::io::Error::other)??;
            if old.active.is_first() {
                self.left_first_ms.store(unix_ms(SystemTime::now()), SeqCst);
            }
            self.bound.store(new.bound.0, SeqCst);
            self.active.store(new.active.0, SeqCst);
            tracing::info!(bound = %new.bound, active = %new.active, "its level has risen");
        }
        Ok(())
    }
}

/// Why the listener turns the dialler away, if their levels do not let them talk. "It" is the listener.
pub(crate) fn mismatch(dialler: Levels, listener: Levels) -> Option<String> {
    if !dialler.can_read(listener) {
        let (bound, newest) = (listener.bound, dialler.newest);
        Some(format!(
            "it is at level {bound}, and this node is too old: its program reads up to level {newest}; upgrade this node"
        ))
    } else if !listener.can_read(dialler) {
        let (bound, newest) = (dialler.bound, listener.newest);
        Some(format!(
            "it is too old: its program reads up to level {newest}, and this node is at level {bound}; upgrade it"
        ))
    } else {
        None
    }
}
