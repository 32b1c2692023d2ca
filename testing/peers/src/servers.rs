//! A peer's server processes and their folder, none of which outlives this program.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;

const STARTUP: Duration = Duration::from_secs(30);
const LOG: &str = "servers.log";

/// Dropping it stops the servers, and then removes their folder.
pub struct Servers {
    folder: TempDir,
    user: Option<&'static str>,
    children: Vec<Child>,
}

impl Servers {
    pub fn new(folder: TempDir) -> Self {
        Self { folder, user: None, children: Vec::new() }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// If we are root, gives the folder to `user`, who then runs all programs.
    pub fn leave_root_for(&mut self, user: &'static str) -> anyhow::Result<()> {
        if geteuid().is_root() {
            self.run("chown", &[user, "."])?;
            self.user = Some(user);
        }
        Ok(())
    }

    /// Runs a program in the folder, to its end.
    pub fn run(&self, program: impl AsRef<OsStr>, args: &[&str]) -> anyhow::Result<()> {
        let status = self.command(&program)?.args(args).status().context("cannot run setpriv")?;
        ensure!(status.success(), "{} failed", program.as_ref().display());
        Ok(())
    }

    /// Starts a server in the folder.
    pub fn start(&mut self, program: impl AsRef<OsStr>, args: &[&str]) -> anyhow::Result<()> {
        self.children.push(self.command(program)?.args(args).spawn().context("cannot run setpriv")?);
        Ok(())
    }

    /// The kernel sends it SIGQUIT should we be killed. All peers take that as "stop at once".
    fn command(&self, program: impl AsRef<OsStr>) -> anyhow::Result<Command> {
        let mut command = Command::new("setpriv");
        if let Some(user) = self.user {
            command.args(["--reuid", user, "--regid", user, "--clear-groups"]);
        }
        command.args(["--pdeathsig", "QUIT"]).arg(program).current_dir(self.folder.path());
        let log = File::options().create(true).append(true).open(self.path(LOG))?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }

    /// Tries `probe` until it succeeds, for as long as all the servers live.
    pub fn wait_for<T>(&mut self, probe: impl AsyncFn() -> anyhow::Result<T>) -> anyhow::Result<T> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let began = Instant::now();
        loop {
            let result = runtime.block_on(async { tokio::time::timeout(STARTUP, probe()).await? });
            for child in &mut self.children {
                ensure!(child.try_wait()?.is_none(), "a server ended; is it installed, and is --port free?");
            }
            if result.is_ok() || began.elapsed() > STARTUP {
                return result;
            }
            sleep(Duration::from_millis(50));
        }
    }

    pub fn pids(&self) -> Vec<u32> {
        self.children.iter().map(Child::id).collect()
    }

    /// The end of their log, which is about to be removed.
    pub fn log_tail(&self) -> String {
        let log = fs::read_to_string(self.path(LOG)).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        format!("the servers' log ends:\n{}", lines[lines.len().saturating_sub(5)..].join("\n"))
    }
}

impl Drop for Servers {
    fn drop(&mut self) {
        for child in &mut self.children {
            if let Ok(None) = child.try_wait() {
                kill_process(Pid::from_child(child), Signal::QUIT).ok();
                child.wait().ok();
            }
        }
    }
}

/// The processor time of these processes and of their children, living or not.
pub fn cpu_so_far(pids: &[u32]) -> Duration {
    let ticks_of = |process: &Path| {
        let stat = fs::read_to_string(process.join("stat")).ok()?;
        // See proc(5): after the name come the state, the parent, and from the twelfth on four times.
        let (pid, fields) = (stat.split_once(' ')?.0, stat.rsplit_once(") ")?.1);
        let fields: Vec<_> = fields.split(' ').collect();
        let ours = [pid, fields.get(1)?].iter().any(|pid| pid.parse().is_ok_and(|pid| pids.contains(&pid)));
        fields
            .get(11..15)
            .filter(|_| ours)?
            .iter()
            .map(|ticks| ticks.parse::<u64>().ok())
            .sum::<Option<u64>>()
    };
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
    let ticks: u64 = processes.filter_map(|process| ticks_of(&process.path())).sum();
    Duration::from_secs_f64(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
}
