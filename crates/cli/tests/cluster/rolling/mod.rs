//! Rolling restarts and upgrades. This program with its level capped stands in for an earlier release, unless a variable names the real one:
//! `SKEIN_PREVIOUS` for the previous release, and `SKEIN_OLDEST` for the one whose level is the oldest that still runs.

mod databases;
mod groups;
mod levels;
mod old_levels;
mod refusals;
mod restarts;
mod restricted;
mod spares;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use skein_cluster::{ClusterStatus, Fault, NodeStatus, Spec};
use skein_data::Level;

use crate::harness::{
    Cluster, SKEIN, TIMEOUT, commit_on, eventually, fails_saying, ok, script, skein, succeeds,
};

const PREVIOUS: Level = Level(Level::NEWEST.0 - 1);

fn program_in(folder: &Path, lines: &str) -> PathBuf {
    fs::create_dir_all(folder).unwrap();
    script(lines, folder)
}

/// The real release whose newest level this is.
fn real_program(level: Level) -> Option<PathBuf> {
    std::env::var_os(if level == PREVIOUS { "SKEIN_PREVIOUS" } else { "SKEIN_OLDEST" }).map(PathBuf::from)
}

fn earlier_program(level: Level, scratch: &Path) -> PathBuf {
    let stand_in = format!("SKEIN_NEWEST_LEVEL={level} exec {SKEIN:?} \"$@\"");
    real_program(level).unwrap_or_else(|| program_in(&scratch.join("old"), &stand_in))
}

fn of_previous_release(spec: Spec, shards: u16) -> (Cluster, PathBuf) {
    of_release(PREVIOUS, spec, shards)
}

/// A cluster that the release of this level has founded and runs, and that program. Its faults start the new one.
fn of_release(level: Level, spec: Spec, shards: u16) -> (Cluster, PathBuf) {
    let (spec, mut old) = (Spec { level: Some(spec.level.unwrap_or(level)), ..spec }, PathBuf::new());
    let mut cluster = Cluster::start_after(spec, shards, |local, scratch| {
        old = earlier_program(level, scratch);
        local.with_program(&old)
    });
    cluster.local = cluster.local.clone().with_program(SKEIN);
    (cluster, old)
}

impl Cluster {
    fn tool(&self, words: &str) -> Command {
        skein(self.local.dir(), words)
    }

    /// Waits until all nodes answer.
    fn of_each<T>(&self, field: impl Fn(&NodeStatus) -> T) -> Vec<T> {
        let status = self.wait_until(|status| status.nodes().all(|node| node.status.is_some()));
        status.nodes().flat_map(|node| &node.status).map(field).collect()
    }

    fn identity(&self, id: &str) -> String {
        fs::read_to_string(self.local.data_dir(id).join("identity")).unwrap()
    }
}
