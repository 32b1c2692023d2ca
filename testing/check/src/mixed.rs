//! A cluster in which each start of a node draws one of two releases, until the upgrade is finished.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use skein_cluster::{ClusterStatus, Fault, LocalCluster};
use skein_data::Level;

/// The newest level of the previous release.
pub(crate) const PREVIOUS_LEVEL: Level = Level(Level::NEWEST.0 - 1);

/// The program of the previous release.
#[derive(Clone, Debug)]
pub enum Previous {
    /// The program under test, capped at that release's level.
    StandIn,
    /// The real one.
    Program(PathBuf),
}

/// Writes the program that draws, into `dir`.
pub(crate) fn write_program(dir: &Path, previous: &Previous, program: &Path) -> std::io::Result<PathBuf> {
    let (old, cap) = match previous {
        Previous::StandIn => (program, format!("SKEIN_NEWEST_LEVEL={PREVIOUS_LEVEL}")),
        Previous::Program(old) => (old.as_path(), String::new()),
    };
    symlink(std::path::absolute(old)?, dir.join("mixed.old"))?;
    symlink(std::path::absolute(program)?, dir.join("mixed.new"))?;
    let script = format!(
        "#!/bin/sh\n\
         [ -e \"$0.old\" ] && [ $(od -An -N1 -tu1 /dev/urandom) -lt 128 ] && {cap} exec \"$(readlink \"$0.old\")\" \"$@\"\n\
         exec \"$0.new\" \"$@\"\n"
    );
    let path = std::path::absolute(dir.join("mixed"))?;
    fs::write(&path, script)?;
    fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).map(|()| path)
}

/// Has every later start run the new release.
pub(crate) fn withdraw_previous(dir: &Path) -> std::io::Result<()> {
    fs::remove_file(dir.join("mixed.old"))
}

/// Restarts one node that is still old, or else finalizes. Returns whether the upgrade is finished.
pub(crate) fn go_on_upgrading(cluster: &LocalCluster, status: &ClusterStatus) -> bool {
    match status.nodes().flat_map(|node| &node.status).find(|node| node.levels.newest < Level::NEWEST) {
        Some(old) => {
            // Should it not start, the nemesis finds that out.
            cluster.fault(Fault::Restart, &old.id).ok();
            false
        }
        None => cluster.remote().finalize().is_ok_and(|level| level == Level::NEWEST),
    }
}
