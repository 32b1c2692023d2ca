//! This node's copy of its shard's [`LeadPreference`], and the [`Geography`] that follows from it.
//!
//! `skein lead` tells a majority of the shard, and each saves it in a note. A node asks its peers when it starts and when it is elected,
//! so every leader gets the latest. See `journal/leaders-that-know-sites.md` for why it is not in the log.

use std::io;

use parking_lot::Mutex;
use skein_config::{Config, LeadPreference, NodeConfig, ShardConfig};
use skein_protocol::{Geography, Location};
use skein_storage::DataDir;

const NOTE: &str = "lead";

pub(crate) struct OwnPreference {
    current: Mutex<LeadPreference>,
    dir: DataDir,
    /// Held while the note is written, so that an older one cannot overwrite a newer one.
    saving: Mutex<()>,
}

impl OwnPreference {
    pub fn load(config: &Config, dir: DataDir) -> Self {
        let noted = dir.note(NOTE).and_then(|note| serde_json::from_str(&note).ok());
        let listed = LeadPreference { zones: config.lead_zones.clone(), ..Default::default() };
        Self { current: noted.unwrap_or(listed).into(), dir, saving: Mutex::default() }
    }

    pub fn get(&self) -> LeadPreference {
        self.current.lock().clone()
    }

    /// Takes `told` if it is later, and returns whether it was. Another node's config says nothing of this one's.
    pub fn learn(&self, told: LeadPreference) -> bool {
        let mut current = self.current.lock();
        let is_later = told.version > 0 && told > *current;
        is_later.then(|| *current = told).is_some()
    }

    /// Blocks for as long as the disk hangs.
    pub fn save(&self) -> io::Result<()> {
        let _saving = self.saving.lock();
        let text = serde_json::to_string(&self.get()).expect("a preference can be encoded");
        self.dir.keep_note(NOTE, &text).map_err(io::Error::other)
    }

    /// It is empty if all nodes are alike. Only the ranks of this node's shard mean anything.
    pub fn geography(&self, config: &Config) -> Geography {
        let (preference, mut zones) = (self.get(), Vec::new());
        let mut locate = |node: &NodeConfig| {
            let site = zones.iter().position(|zone| *zone == node.zone).unwrap_or_else(|| {
                zones.push(node.zone.clone());
                zones.len() - 1
            });
            let rank = preference.rank(node).map(|rank| rank.min(usize::from(Location::AVOIDED) - 1) as u8);
            Location { site: site.try_into().unwrap_or(u8::MAX), rank: rank.unwrap_or(Location::AVOIDED) }
        };
        let shard = |shard: &ShardConfig| {
            std::array::from_fn(|at| shard.nodes.get(at).map(&mut locate).unwrap_or_default())
        };
        let all = Geography(config.shards.iter().map(shard).collect());
        if all.0.iter().flatten().all(|it| *it == Location::default()) { Geography::default() } else { all }
    }
}
