//! Adding shards, from a cluster's folder.
//!
//! The shards agree on the addition first. Only then does the folder list the new nodes, and issue their certificates. So of two
//! operators with copies of the folder, the loser holds nothing with which a server could pass for one of the winner's.

use std::collections::HashSet;
use std::fs::{File, TryLockError};
use std::io::{Read, Seek, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use skein_config::{Address, Config, NodeConfig, ShardConfig};
use skein_data::{RosterChange, ShardId};
use skein_format::NodeId;

use crate::error::Context;
use crate::{Authority, Error, RemoteCluster, addresses, folder, issue_certificate};

/// It is locked while a command adds shards. From the proposal until the end it has their numbers, for a command that resumes,
/// and then a line for each of their addresses.
const NOTE: &str = "adding-shards";

/// One command's turn to add shards from a folder.
#[derive(Debug)]
pub struct Growth {
    dir: PathBuf,
    note: File,
    cluster: RemoteCluster,
    /// The successors that shards have agreed to. They may be from another copy of the folder, and have yet to open their ports.
    claimed: Vec<(NodeId, NodeConfig)>,
    /// The shards that an interrupted command has proposed, or else none, at the next number.
    begun: Range<usize>,
}

impl Growth {
    /// Asks the running cluster for its shards. Fails if another command has the turn.
    pub fn begin(dir: &Path) -> Result<Self, Error> {
        let (mut cluster, path) = (RemoteCluster::load(dir)?, dir.join(NOTE));
        let opened = File::options().read(true).write(true).create(true).truncate(false).open(&path);
        let (mut note, mut text) = (opened.while_trying_to("open", &path)?, String::new());
        match note.try_lock() {
            Err(TryLockError::WouldBlock) => return Err(Error::BeingResized(dir.to_owned())),
            locked => locked.map_err(Into::into).while_trying_to("lock", &path)?,
        }
        note.read_to_string(&mut text).while_trying_to("read", &path)?;
        let status = cluster.follow(crate::ClusterStatus::TIMEOUT)?;
        if status.nodes().all(|node| node.status.is_none()) {
            return Err(Error::NotResized("no node answers, and the cluster must be running".to_owned()));
        }
        let next = cluster.config.shards.len();
        let noted = text
            .lines()
            .next()
            .and_then(|line| line.split_once(".."))
            .and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
        let is_left = |noted: &Range<usize>| {
            cluster.config.shards.get(noted.clone()).is_some_and(|it| it.iter().all(|it| !it.removed))
        };
        let claimed = status.shards.iter().filter_map(|shard| shard.claimed()).collect();
        Ok(Self {
            dir: dir.to_owned(),
            note,
            begun: noted.filter(is_left).unwrap_or(next..next),
            cluster,
            claimed,
        })
    }

    /// The same for an unlocked cluster whose folder is elsewhere. An empty `scratch` folder stands in for that.
    pub fn begin_without_folder(cluster: &RemoteCluster, scratch: &Path) -> Result<Self, Error> {
        if cluster.config.locked || cluster.credentials.is_some() {
            let why = "only the cluster's folder can issue the new nodes' certificates; give --dir";
            return Err(Error::NotResized(why.to_owned()));
        }
        folder::save(&cluster.config, &scratch.join(crate::CONFIG_FILE), scratch)?;
        Self::begin(scratch)
    }

    /// Goes back to the number that a list of founders was made for, if that has been taken since. The command then finds out by whom.
    pub fn resume_for(&mut self, founders: &[u8]) {
        let (list, config) = (String::from_utf8_lossy(founders), &self.cluster.config);
        let words = HashSet::<_>::from_iter(list.split(|c: char| c.is_whitespace() || c == ','));
        let mut added = usize::from(config.founding_shards())..config.shards.len();
        if let Some(first) =
            added.find(|&shard| !config.shards[shard].removed && words.contains(&*addresses::name(shard, 0)))
        {
            self.begun = first..first;
        }
    }

    /// The config to which the new shards must be appended.
    pub fn base(&self) -> Config {
        let mut config = self.cluster.config.clone();
        config.shards.truncate(self.begun.start);
        self.claimed.iter().for_each(|(place, server)| config.learn_successor(*place, server));
        config
    }

    /// The shards that have the numbers which an interrupted command has proposed. They may be another operator's.
    pub fn interrupted(&self) -> &[ShardConfig] {
        &self.cluster.config.shards[self.begun.clone()]
    }

    /// Has the cluster add the shards that `planned` has beyond the [base](Self::base), and writes their files. Returns their numbers.
    pub fn commit(&mut self, planned: &Config) -> Result<Range<ShardId>, Error> {
        planned.validate()?;
        let ids = self.begun.start..planned.shards.len();
        let (first, new) = (ids.start as ShardId, &planned.shards[ids.clone()]);
        let taken = Vec::from_iter(
            new.iter().flat_map(|it| &it.nodes).flat_map(|it| it.addresses()).map(|(_, it)| it),
        );
        folder::edit(&self.dir.clone(), |config| {
            let mut others =
                config.servers().filter(|(place, _)| place.shard < first).flat_map(|(_, it)| it.addresses());
            if others.any(|(_, address)| taken.contains(&address)) {
                return Err(Error::NotResized("`skein replace` has just taken the same ports".to_owned()));
            }
            self.write_note(
                &taken.iter().fold(format!("{ids:?}"), |text, address| format!("{text}\n{address}")),
            )
        })?;
        self.cluster.resize(&RosterChange::Add(first, new.iter().map(ShardConfig::describe).collect()))?;
        let live = &self.cluster.config;
        let has_won = live
            .shards
            .get(ids.clone())
            .is_some_and(|added| added.iter().zip(new).all(|(a, b)| a.origin == b.origin));
        // The folder lists no node that lacks its key.
        if has_won && folder::is_locked(&self.dir, live) {
            for node in live.shards[ids.clone()].iter().flat_map(|shard| &shard.nodes) {
                issue_certificate(&Authority::at(&self.dir), live, &node.id)?;
            }
        }
        update_folder(&self.dir, live)?;
        if !has_won {
            self.write_note("")?;
            return Err(Error::AddedByOther(first));
        }
        Ok(first..ids.end as ShardId)
    }

    /// Ends the turn, so that the next command adds other shards.
    pub fn finish(mut self) -> Result<(), Error> {
        self.write_note("")
    }

    fn write_note(&mut self, text: &str) -> Result<(), Error> {
        let note = &mut self.note;
        let written = note.rewind().and_then(|()| note.write_all(text.as_bytes()));
        written
            .and_then(|()| note.set_len(text.len() as u64))
            .and_then(|()| note.sync_all())
            .while_trying_to("write", &self.dir.join(NOTE))
    }
}

/// The first port on `host` after those of an addition that may have committed, although the config in `dir` does not have it yet.
pub(crate) fn next_unreserved_port(dir: &Path, host: &str) -> Option<u16> {
    let note = std::fs::read_to_string(dir.join(NOTE)).ok()?;
    let reserved = note.lines().skip(1).filter_map(|line| line.parse::<Address>().ok());
    reserved
        .filter(|address| skein_config::is_same_host(&address.host, host))
        .map(|address| address.port.saturating_add(1))
        .max()
}

/// Gives the config in `dir` the list of shards that `live` has, and returns it.
pub fn update_folder(dir: &Path, live: &Config) -> Result<Config, Error> {
    folder::edit(dir, |config| {
        config.catch_up(live);
        Ok(config.clone())
    })
}
