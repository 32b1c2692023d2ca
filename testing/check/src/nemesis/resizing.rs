//! An operator who adds and removes shards, moves slots and rebalances, while the random faults go on.
//!
//! A command may fail, and some are killed. Each is repeated until it has succeeded.

use std::fs::File;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use fastrand::Rng;
use skein_cluster::Config;
use skein_data::{SLOTS, ShardId};

use super::state::{Nemesis, Resizer, Task};
use crate::Error;

/// The name of the log that has the commands' output.
pub const OPERATOR: &str = "operator";

/// Each takes new ports.
pub const MAX_ADDITIONS: usize = 12;

/// One command in this many is killed, within this time.
const KILLED: (u8, u64) = (4, 3_000_000);

impl Resizer {
    pub fn new(program: PathBuf, seed: u64) -> Self {
        Self {
            program,
            rng: Rng::with_seed(seed.rotate_left(16)),
            task: None,
            running: None,
            done: Vec::new(),
        }
    }

    /// It adds a shard, moves slots, removes any shard, and moves slots again.
    fn draw(&mut self, config: &Config) -> Task {
        let (shards, founding) = (Vec::from_iter(config.shard_ids()), usize::from(config.founding_shards()));
        let (any, first) = (shards[self.rng.usize(..shards.len())], self.rng.u16(..SLOTS));
        let may_add = config.shards.len() < founding + MAX_ADDITIONS;
        match self.done.len() % 4 {
            0 if may_add => Task::Add(config.shards.len()),
            2 if shards.len() > founding => Task::Remove(any),
            _ if self.rng.u8(..3) == 0 => Task::Rebalance,
            _ => Task::Move(first, self.rng.u16(first..SLOTS), any),
        }
    }
}

impl Drop for Resizer {
    fn drop(&mut self) {
        self.running.iter_mut().for_each(|(child, _)| drop(child.kill().and_then(|()| child.wait())));
    }
}

impl Task {
    fn words(self) -> (&'static str, String) {
        match self {
            Self::Add(_) => ("add-shard", String::new()),
            Self::Remove(shard) => ("remove-shard", shard.to_string()),
            Self::Move(first, last, to) => ("move", format!("--slots {first}-{last} --to {to}")),
            Self::Rebalance => ("rebalance", String::new()),
        }
    }
}

impl Nemesis<'_> {
    /// Sees to the operator's command. Once that has succeeded, it begins another if it `goes_on`.
    pub fn resize(&mut self, goes_on: bool) -> Result<(), Error> {
        let (Some(resizer), now_us) = (&mut self.resizer, self.clock.now_us()) else { return Ok(()) };
        if let Some((child, kill_us)) = &mut resizer.running {
            if now_us >= *kill_us {
                child.kill()?;
            }
            let Some(exit) = child.try_wait()? else { return Ok(()) };
            resizer.running = None;
            resizer.done.extend(resizer.task.take_if(|_| exit.success()).map(|task| task.words().0));
            return self.reload();
        }
        if resizer.task.is_none() && goes_on {
            resizer.task = Some(resizer.draw(self.cluster.config()));
        }
        if let Some((name, options)) = resizer.task.map(Task::words) {
            let log = File::options().create(true).append(true).open(self.cluster.log_path(OPERATOR))?;
            let mut command = Command::new(&resizer.program);
            command.arg(name).args(options.split_whitespace()).arg("--dir").arg(self.cluster.dir());
            let child = command.stdout(log.try_clone()?).stderr(log).spawn()?;
            let is_killed = resizer.rng.u8(..KILLED.0) == 0;
            resizer.running =
                Some((child, if is_killed { now_us + resizer.rng.u64(..KILLED.1) } else { u64::MAX }));
        }
        Ok(())
    }

    pub fn is_resizing(&self) -> bool {
        self.task().is_some()
    }

    /// The nodes of such a shard may end at any time.
    pub(super) fn is_being_removed(&self, shard: ShardId) -> bool {
        self.task() == Some(Task::Remove(shard))
    }

    fn task(&self) -> Option<Task> {
        self.resizer.as_ref()?.task
    }

    /// Reads the folder's config. A shard that is being added is left to the command, which starts its nodes.
    pub(super) fn reload(&mut self) -> Result<(), Error> {
        let mut config = Config::load(self.cluster.config_path()).map_err(skein_cluster::Error::from)?;
        if let Some(Task::Add(first)) = self.task() {
            config.shards.truncate(first);
        }
        self.bad_disks.resize(config.shards.len(), None);
        self.bad_disks
            .iter_mut()
            .zip(&config.shards)
            .filter(|(_, shard)| shard.removed)
            .for_each(|(bad, _)| *bad = None);
        self.faulty.retain(|(place, _)| !config.shards[usize::from(place.shard)].removed);
        self.cluster = Arc::new((*self.cluster).clone().with_config(config));
        Ok(())
    }
}
