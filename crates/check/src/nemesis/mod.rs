//! Hurts nodes at random, and mends each a little later.
//!
//! Any number of nodes may be down, paused or cut off at once, and the next blow does not wait for a node to
//! get over the last. The one limit is the one that the promises have: each shard has at most one bad disk.

mod upkeep;

use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use fastrand::Rng;
use serde::Serialize;
use skein_cluster::{ClusterStatus, Fault, LocalCluster, Place};

pub use self::upkeep::MOST_REPLACEMENTS;
use self::upkeep::Upkeep;
use crate::record::Clock;
use crate::{Error, Violation, disk};

/// The mean time between two blows to one shard.
const MEAN_GAP_US: u64 = 2_000_000;
const INJURY_US: std::ops::Range<u64> = 50_000..2_000_000;
const STATUS_PATIENCE: Duration = Duration::from_millis(100);

/// What was done to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Harm {
    /// SIGKILL, and a restart.
    Kill,
    /// SIGSTOP, and SIGCONT.
    Pause,
    /// Cut off from other nodes, but not from clients.
    Cut,
    /// Killed, and restarted with an empty disk.
    Wipe,
    /// Killed, and restarted with the disk that it had at some earlier kill.
    OldDisk,
    /// Killed, and restarted with a bit flipped in some file.
    Corrupt,
    /// Killed together with every other node.
    Blackout,
    /// SIGTERM, and a restart.
    Stop,
    /// Killed, paused or cut off, and replaced by a new server. Then it comes back.
    Replace,
}

impl Harm {
    pub(crate) const ALL: [Self; 9] = [
        Self::Kill,
        Self::Pause,
        Self::Cut,
        Self::Wipe,
        Self::OldDisk,
        Self::Corrupt,
        Self::Blackout,
        Self::Stop,
        Self::Replace,
    ];

    /// Its name for people.
    pub fn name(self) -> &'static str {
        match self {
            Self::Kill => "kill",
            Self::Pause => "pause",
            Self::Cut => "cut",
            Self::Wipe => "wipe",
            Self::OldDisk => "old disk",
            Self::Corrupt => "corrupt file",
            Self::Blackout => "kill of all",
            Self::Stop => "stop",
            Self::Replace => "replacement",
        }
    }
}

/// One harm to one node.
#[derive(Clone, Debug, Serialize)]
pub struct Injury {
    /// The node.
    pub node: String,
    /// What was done to it.
    pub harm: Harm,
    /// Whether it led, and which file was damaged where.
    pub detail: String,
    /// When it began. The injuries of one blackout share this.
    pub from_us: u64,
    /// When it was mended, or is due to be.
    pub until_us: u64,
}

/// A shard's one bad disk.
#[derive(Clone, Copy, PartialEq)]
enum BadDisk {
    /// Wiped or old. It is good again once the replica has recovered.
    Behind(Place),
    /// Damage can lie unread, and strike at any later time. So it counts as bad until we wipe it.
    Damaged(Place),
}

pub struct Nemesis<'a> {
    /// With every successor so far.
    pub cluster: Arc<LocalCluster>,
    upkeep: Upkeep,
    clock: &'a Clock,
    rng: Rng,
    old_disks: PathBuf,
    next_blow_us: u64,
    /// For each shard.
    bad_disks: Vec<Option<BadDisk>>,
    /// The nodes that are hurt now, with their positions in `injuries`.
    hurt: Vec<(Place, usize)>,
    pub injuries: Vec<Injury>,
    /// Nodes that stopped with no reason to.
    pub crashes: Vec<Violation>,
}

impl<'a> Nemesis<'a> {
    pub fn new(cluster: &LocalCluster, clock: &'a Clock, rng: Rng, old_disks: PathBuf) -> Self {
        let bad_disks = vec![None; cluster.config().shards.len()];
        let (hurt, injuries, crashes) = Default::default();
        Self {
            cluster: Arc::new(cluster.clone()),
            upkeep: Upkeep::new(&rng),
            clock,
            rng,
            old_disks,
            next_blow_us: MEAN_GAP_US / 2,
            bad_disks,
            hurt,
            injuries,
            crashes,
        }
    }

    /// Does whatever is due.
    pub fn storm(&mut self) -> Result<(), Error> {
        self.mend_until(self.clock.now_us())?;
        self.keep_up()?;
        if self.clock.now_us() >= self.next_blow_us {
            self.strike()?;
            self.next_blow_us =
                self.clock.now_us() + self.rng.u64(..2 * MEAN_GAP_US) / self.bad_disks.len() as u64;
        }
        Ok(())
    }

    /// Mends everything, as an operator would.
    pub fn calm(&mut self) -> Result<(), Error> {
        self.wake_predecessors(u64::MAX);
        self.mend_until(u64::MAX)
    }

    /// Kills every leader, to stay down until the next [`calm`](Self::calm).
    pub fn depose_leaders(&mut self, status: &ClusterStatus) -> Result<(), Error> {
        for (place, node) in self.cluster.clone().config().nodes() {
            if status.leader(place.shard).is_some_and(|leader| leader.id == node.id) {
                self.injure(place, Harm::Kill, "leader")?;
            }
        }
        Ok(())
    }

    fn strike(&mut self) -> Result<(), Error> {
        if self.rng.u8(..40) == 0 {
            return self.blackout();
        }
        let status = self.cluster.remote().status(STATUS_PATIENCE)?;
        let shard = self.rng.u16(..status.shards.len() as u16);
        let leads = |id: &str| status.leader(shard).is_some_and(|leader| leader.id == id);
        let well = self.cluster.config().nodes().filter(|(at, _)| at.shard == shard && !self.is_hurt(*at));
        let mut well: Vec<_> = well.collect();
        self.rng.shuffle(&mut well);
        if self.rng.bool() {
            well.sort_by_key(|(_, node)| leads(&node.id));
        }
        let Some((mut place, _)) = well.pop() else { return Ok(()) };
        let mut harm = match self.rng.u8(..10) {
            0..2 => Harm::Kill,
            2..4 => Harm::Pause,
            4..6 => Harm::Cut,
            6..8 => Harm::OldDisk,
            8 => Harm::Wipe,
            _ => Harm::Corrupt,
        };
        if matches!(harm, Harm::Wipe | Harm::OldDisk | Harm::Corrupt) {
            match self.bad_disks[usize::from(shard)] {
                Some(BadDisk::Damaged(bad)) if !self.is_hurt(bad) => (place, harm) = (bad, Harm::Wipe),
                Some(BadDisk::Behind(bad)) if bad == place || status.node(bad).takes_part() => {}
                None if self.cluster.config().replicas() > 1 => {}
                _ => harm = Harm::Kill,
            }
        }
        if harm == Harm::OldDisk && !self.old_disks.join(self.id(place)).exists() {
            harm = Harm::Kill;
        }
        self.injure(place, harm, if leads(&self.id(place)) { "leader" } else { "follower" })
    }

    fn injure(&mut self, place: Place, harm: Harm, role: &str) -> Result<(), Error> {
        let (id, from_us) = (self.id(place), self.clock.now_us());
        let fault = match harm {
            Harm::Pause => Fault::Pause,
            Harm::Cut => Fault::Cut,
            Harm::Stop => Fault::Stop,
            _ => Fault::Kill,
        };
        if self.apply(fault, place)? {
            let damage = if fault == Fault::Kill { self.treat_disk(place, harm)? } else { String::new() };
            self.note(
                place,
                Injury { node: id, harm, detail: format!("{role}{damage}"), from_us, until_us: 0 },
            );
        }
        Ok(())
    }

    /// Does a killed node's disk its harm, or else perhaps keeps a copy for later.
    fn treat_disk(&mut self, place: Place, harm: Harm) -> Result<String, Error> {
        let id = &self.id(place);
        let (data, old) = (self.cluster.data_dir(id), self.old_disks.join(id));
        let bad_disk = &mut self.bad_disks[usize::from(place.shard)];
        match harm {
            Harm::Wipe => self.cluster.fault(Fault::Wipe, id)?,
            Harm::OldDisk => disk::copy(&old, &data)?,
            Harm::Corrupt => {
                let Some(file) = self.rng.choice(disk::files(&data)?) else { return Ok(String::new()) };
                *bad_disk = Some(BadDisk::Damaged(place));
                let offset = disk::flip_bit(&file, &mut self.rng)?;
                return Ok(format!(
                    ", byte {offset} of {}",
                    file.strip_prefix(&data).unwrap_or(&file).display()
                ));
            }
            _ => {
                if *bad_disk != Some(BadDisk::Damaged(place)) && (!old.exists() || self.rng.bool()) {
                    disk::copy(&data, &old)?;
                }
                return Ok(String::new());
            }
        }
        *bad_disk = Some(BadDisk::Behind(place));
        Ok(String::new())
    }

    fn blackout(&mut self) -> Result<(), Error> {
        let (cluster, from_us) = (self.cluster.clone(), self.clock.now_us());
        thread::scope(|scope| {
            let kills = cluster
                .config()
                .nodes()
                .map(|(_, node)| scope.spawn(|| cluster.fault(Fault::Kill, &node.id)));
            kills.collect::<Vec<_>>().into_iter().try_for_each(|kill| crate::joined(kill.join()))
        })?;
        for (_, injury) in self.hurt.drain(..) {
            self.injuries[injury].until_us = from_us;
        }
        for (place, node) in cluster.config().nodes() {
            let (node, detail) = (node.id.clone(), String::new());
            self.note(place, Injury { node, harm: Harm::Blackout, detail, from_us, until_us: 0 });
        }
        Ok(())
    }

    fn note(&mut self, place: Place, injury: Injury) {
        self.hurt.push((place, self.injuries.len()));
        self.injuries.push(Injury { until_us: injury.from_us + self.rng.u64(INJURY_US), ..injury });
    }

    fn mend_until(&mut self, due_us: u64) -> Result<(), Error> {
        while let Some(at) =
            self.hurt.iter().position(|(_, injury)| self.injuries[*injury].until_us <= due_us)
        {
            let (place, injury) = self.hurt.swap_remove(at);
            self.injuries[injury].until_us = self.clock.now_us();
            let remedy = match self.injuries[injury].harm {
                Harm::Pause => Fault::Resume,
                Harm::Cut => Fault::Heal,
                _ => Fault::Restart,
            };
            self.apply(remedy, place)?;
        }
        self.revive()
    }

    /// Restarts nodes that have stopped by themselves. The one good reason is damage to the file that says
    /// whose data it is: a node may not discard what could be another's, so it asks an operator to.
    pub fn revive(&mut self) -> Result<(), Error> {
        for (place, node) in self.cluster.clone().config().nodes() {
            if self.is_hurt(place) || self.cluster.pid(&node.id).is_some() {
                continue;
            }
            let last_words = self.cluster.last_words(&node.id);
            let damaged = self.bad_disks[usize::from(place.shard)] == Some(BadDisk::Damaged(place));
            if damaged
                && last_words.lines().last().is_some_and(|line| line.contains("cannot use the data folder"))
            {
                self.treat_disk(place, Harm::Wipe)?;
            } else {
                let at_s = self.clock.now_us() as f64 / 1e6;
                let evidence = format!("{} stopped by itself at {at_s:.1} s, saying:\n{last_words}", node.id);
                self.crashes.push(Violation::new("crash", evidence));
            }
            self.apply(Fault::Restart, place)?;
        }
        Ok(())
    }

    /// Returns false if the node has stopped by itself, which is for [`revive`](Self::revive) to judge.
    fn apply(&self, fault: Fault, place: Place) -> Result<bool, Error> {
        match self.cluster.fault(fault, &self.id(place)) {
            Ok(()) => Ok(true),
            Err(_) if self.cluster.pid(&self.id(place)).is_none() => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    fn is_hurt(&self, place: Place) -> bool {
        self.hurt.iter().any(|(hurt, _)| *hurt == place)
    }

    fn id(&self, place: Place) -> String {
        self.cluster.config().node(place).id.clone()
    }
}
