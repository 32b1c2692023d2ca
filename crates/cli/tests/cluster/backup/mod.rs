//! `skein backup`, `restore` and `export`, on real processes.

mod bookings;
#[cfg(target_os = "linux")]
mod clocks;
mod damage;
mod databases;
mod fields;
mod following;
mod limits;
#[cfg(target_os = "linux")]
mod memory;
mod moments;
mod old_tools;
mod outages;
mod s3;
mod stalls;
mod targets;
mod tokens;

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use serde_json::Value;
use skein_cluster::{LocalCluster, Ports};
use tempfile::TempDir;

use crate::harness::{Cluster, SKEIN, fails_saying, printed, succeeds};

/// Where a test keeps its backups.
struct Place {
    name: String,
    variables: Vec<(&'static str, String)>,
    scratch: TempDir,
}

impl Place {
    fn folder() -> Self {
        let scratch = TempDir::new().unwrap();
        Self { name: scratch.path().join("backups").display().to_string(), variables: Vec::new(), scratch }
    }

    /// `skein <words> <place>`. It inherits no credentials, endpoint or proxy.
    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(SKEIN);
        command.env_clear().envs(self.variables.clone()).args(words.split_whitespace()).arg(&self.name);
        command
    }

    fn backup(&self, cluster: &Cluster, options: &str) -> Command {
        let mut command = self.command(&format!("backup {options} --to"));
        command.arg("--dir").arg(cluster.local.dir());
        command
    }

    fn follow(&self, cluster: &Cluster) -> Running {
        let mut running = Running(self.backup(cluster, "--follow").stdout(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(running.0.stdout.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("following")));
        running
    }

    fn restore_into(&self, dir: &Path, options: &str) -> Command {
        let mut command = self.command(&format!("restore {options} --from"));
        command.arg("--dir").arg(dir);
        command
    }

    #[track_caller]
    fn restore(&self, shards: u16, options: &str) -> Cluster {
        let (scratch, ports) = (TempDir::new().unwrap(), Ports::reserve(3 * usize::from(shards)).unwrap());
        let dir = scratch.path().join("restored");
        succeeds(
            &mut self.restore_into(&dir, &format!("--shards {shards} --port {} {options}", ports.first())),
        );
        Cluster::adopt(LocalCluster::open(dir).unwrap(), ports, scratch)
    }

    #[track_caller]
    fn restores_nothing(&self, options: &str, advice: &str) {
        let (dir, ports) = (self.scratch.path().join("never"), Ports::reserve(9).unwrap());
        fails_saying(&mut self.restore_into(&dir, &format!("--port {} {options}", ports.first())), advice);
        assert!(!dir.exists());
    }

    fn files(&self) -> Vec<PathBuf> {
        fn walk(path: PathBuf) -> Vec<PathBuf> {
            path.read_dir()
                .map_or(vec![path], |entries| entries.flat_map(|it| walk(it.unwrap().path())).collect())
        }
        let mut files = walk(self.name.clone().into());
        files.sort();
        files
    }
}

fn is_in(file: &Path, folder: &str) -> bool {
    file.parent().unwrap().ends_with(folder)
}

/// A command that ends with its test.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

/// What `skein export` prints.
fn exported(cluster: &Cluster, options: &str) -> String {
    let output =
        crate::harness::skein(cluster.local.dir(), format!("export {options}").trim()).output().unwrap();
    assert!(output.status.success(), "{}", printed(&output));
    String::from_utf8(output.stdout).unwrap()
}

/// Each key's line.
fn export(cluster: &Cluster, options: &str) -> BTreeMap<String, Value> {
    let mut keys = BTreeMap::new();
    for line in exported(cluster, options).trim_end_matches(' ').lines() {
        let line: Value = serde_json::from_str(line).unwrap();
        assert_eq!(keys.insert(line["key"].as_str().unwrap().to_owned(), line), None);
    }
    keys
}
