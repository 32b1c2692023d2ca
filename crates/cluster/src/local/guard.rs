//! Stops a local cluster when the program that started it ends.
//!
//! Destructors and signal handlers do not run on SIGKILL or an abort. So a guard also leaves behind a small
//! process, `skein down --when-orphaned`, that reads from a pipe. When the guard's owner ends, in whatever
//! way, the kernel closes the pipe, and that process stops the nodes.

use std::fs;
use std::io::{self, BufRead, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use super::process::create_with_folder;
use super::{LocalCluster, RUN};
use crate::Error;
use crate::error::Context;

/// Stops a cluster when it is dropped, or when this process ends.
#[derive(Debug)]
#[must_use = "dropping a guard stops the cluster"]
pub struct Guard {
    cluster: LocalCluster,
    /// Written to the guard file. A guard acts only while it finds this there, so it never stops a cluster
    /// that was meanwhile shut down and started again by someone else.
    name: String,
    watcher: Child,
}

impl LocalCluster {
    /// Ties the cluster's life to the returned guard. Take it before [`start`](Self::start).
    pub fn guard(&self) -> Result<Guard, Error> {
        let name = format!("{:016x}\n", fastrand::u64(..));
        let file = self.guard_file();
        create_with_folder(&file)?;
        fs::write(&file, &name).while_trying_to("write", &file)?;
        let mut command = Command::new(&self.program);
        command.args(["down", "--when-orphaned", "--dir"]).arg(&self.dir).process_group(0);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let watcher = command.spawn().while_trying_to("run", &self.program)?;
        if let Some(mut pipe) = watcher.stdin.as_ref() {
            pipe.write_all(name.as_bytes()).while_trying_to("write to", &self.program)?;
        }
        Ok(Guard { cluster: self.clone(), name, watcher })
    }

    /// Stops the cluster and disarms its guard. After a plain [`stop`](Self::stop) the guard stays armed,
    /// and covers nodes that are started again.
    pub fn shut_down(&self) -> Result<(), Error> {
        self.stop()?;
        self.disarm_guards();
        Ok(())
    }

    fn guard_file(&self) -> PathBuf {
        self.dir.join(RUN).join("guard")
    }

    fn is_guarded_by(&self, name: &str) -> bool {
        fs::read_to_string(self.guard_file()).is_ok_and(|found| found == name)
    }

    fn disarm_guards(&self) {
        // It fails where there was no guard.
        fs::remove_file(self.guard_file()).ok();
    }
}

impl Guard {
    /// False once the cluster has been shut down, or another guard has taken over.
    pub fn is_armed(&self) -> bool {
        self.cluster.is_guarded_by(&self.name)
    }

    /// Leaves the cluster running.
    pub fn release(self) {
        if self.is_armed() {
            self.cluster.disarm_guards();
        }
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        // Waiting closes the pipe, so a normal exit takes the same path as a crash does.
        self.watcher.wait().ok();
        if self.is_armed() {
            // The watcher was killed, and a destructor cannot report an error.
            self.cluster.shut_down().ok();
        }
    }
}

/// The watcher's side: waits for standard input to close, then stops the cluster if its guard is armed.
pub fn stop_when_orphaned(cluster: &LocalCluster) -> Result<(), Error> {
    let mut pipe = io::stdin().lock();
    let mut name = String::new();
    pipe.read_line(&mut name)
        .and_then(|_| io::copy(&mut pipe, &mut io::sink()))
        .while_trying_to("read", Path::new("standard input"))?;
    if !cluster.is_guarded_by(&name) {
        return Ok(());
    }
    // A command that is repeated at once waits for this, so that it does not take the dying nodes for a running cluster.
    let _lock = super::lock_config(&cluster.dir)?;
    cluster.shut_down()
}
