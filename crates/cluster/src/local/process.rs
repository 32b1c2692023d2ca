//! Tracks a node's process through a locked pid file.
//!
//! A pid alone is not enough: the process may be a zombie, or long gone and its number given to another. So the
//! pid file is locked before the node starts, and handed to it as its standard input. The kernel then holds
//! that lock for exactly as long as the node lives, and a pid is trusted only while its file is locked.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

use crate::Error;
use crate::error::Context;

const KILL_TIMEOUT: Duration = Duration::from_secs(60);

/// The process, if any, that one pid file stands for.
pub(super) struct Process<'a> {
    node: &'a str,
    pid_file: PathBuf,
}

impl<'a> Process<'a> {
    pub fn new(node: &'a str, pid_file: PathBuf) -> Self {
        Self { node, pid_file }
    }

    pub fn pid(&self) -> Option<u32> {
        match open_if_locked(&self.pid_file) {
            Some(file) => io::read_to_string(file).ok()?.trim().parse().ok(),
            None => self.unlisted_pid(),
        }
    }

    fn draft(&self) -> PathBuf {
        self.pid_file.with_extension("draft")
    }

    /// Finds a node by its standard input, if whoever started it was killed before the pid file was in place.
    fn unlisted_pid(&self) -> Option<u32> {
        open_if_locked(&self.draft())?;
        let draft = fs::canonicalize(self.draft()).ok()?;
        let mut pids =
            fs::read_dir("/proc").ok()?.flatten().filter_map(|it| it.file_name().to_str()?.parse().ok());
        pids.find(|pid| fs::read_link(format!("/proc/{pid}/fd/0")).is_ok_and(|input| input == draft))
    }

    /// Runs `command` in a process group of its own, out of reach of the terminal's signals.
    pub fn spawn(&self, mut command: Command) -> Result<(), Error> {
        // A new file each time, so that nobody sees the new lock beside the old pid.
        let draft = self.draft();
        let locked = File::create(&draft).and_then(|file| file.lock().map(|()| (file.try_clone(), file)));
        let (for_child, mut file) = locked.while_trying_to("lock", &draft)?;
        let mut child = for_child
            .and_then(|for_child| command.stdin(for_child).process_group(0).spawn())
            .while_trying_to("run", Path::new(command.get_program()))?;
        let written = writeln!(file, "{}", child.id()).and_then(|()| fs::rename(&draft, &self.pid_file));
        if written.is_err() {
            // Without a pid file it could never be stopped. If the kill fails, it has exited already.
            child.kill().ok();
        }
        let reaper = thread::Builder::new().stack_size(64 << 10).spawn(move || child.wait());
        written.and(reaper.map(drop)).while_trying_to("write", &self.pid_file)
    }

    /// Returns whether there was a process to signal.
    pub fn signal(&self, signal: Signal) -> Result<bool, Error> {
        let Some(pid) = self.pid() else { return Ok(false) };
        let Some(target) = i32::try_from(pid).ok().and_then(Pid::from_raw) else { return Ok(false) };
        match kill_process(target, signal) {
            Ok(()) => Ok(true),
            Err(Errno::SRCH) => Ok(false),
            Err(cause) => Err(Error::Signal { node: self.node.to_owned(), pid, cause: cause.into() }),
        }
    }

    /// Waits for the process to end, and returns its pid if it has not by `deadline`.
    pub fn outlives(&self, deadline: Instant) -> Option<u32> {
        loop {
            let pid = self.pid()?;
            if Instant::now() >= deadline {
                return Some(pid);
            }
            thread::sleep(Duration::from_millis(1));
        }
    }

    /// Stops the process. The signal takes effect only once its main thread gets a core, and until then the other threads
    /// go on serving. So where the system shows a process's state, this waits for that, for a second at most.
    pub fn pause(&self) -> Result<(), Error> {
        self.signal(Signal::STOP)?;
        let Some(pid) = self.pid() else { return Ok(()) };
        let runs =
            || fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") T "));
        let deadline = Instant::now() + Duration::from_secs(1);
        while runs() && Instant::now() < deadline {
            thread::sleep(Duration::from_micros(200));
        }
        Ok(())
    }

    /// Returns once the process is gone, and its ports and files are free.
    pub fn kill(&self) -> Result<(), Error> {
        self.signal(Signal::KILL)?;
        match self.outlives(Instant::now() + KILL_TIMEOUT) {
            Some(pid) => Err(Error::Unkillable { node: self.node.to_owned(), pid }),
            None => Ok(()),
        }
    }
}

fn open_if_locked(path: &Path) -> Option<File> {
    File::open(path).ok().filter(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

/// An exclusive file lock, held until it is dropped.
pub(super) struct Lock {
    _file: File,
}

impl Lock {
    pub fn take(path: &Path) -> Result<Self, Error> {
        let file = create_with_folder(path)?;
        file.lock().while_trying_to("lock", path)?;
        Ok(Self { _file: file })
    }
}

/// Opens `path` for appending, making it and its folder if need be.
pub(super) fn create_with_folder(path: &Path) -> Result<File, Error> {
    path.parent()
        .map_or(Ok(()), |dir| skein_trust::durably::create_dirs(dir, 0o777))
        .and_then(|()| File::options().create(true).append(true).open(path))
        .while_trying_to("create", path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn a_node_is_found_although_its_starter_was_killed_before_it_wrote_the_pid() {
        let dir = tempfile::tempdir().unwrap();
        let (process, mut sleep) = (Process::new("s0a", dir.path().join("s0a.pid")), Command::new("sleep"));
        sleep.arg("60");
        process.spawn(sleep).unwrap();
        let pid = process.pid().unwrap();
        fs::write(&process.pid_file, "")
            .and_then(|()| fs::rename(&process.pid_file, process.draft()))
            .unwrap();
        assert_eq!(process.pid(), Some(pid));
        process.kill().unwrap();
    }

    #[test]
    fn a_pid_is_believed_only_while_its_own_process_lives() {
        let dir = tempfile::tempdir().unwrap();
        let process = Process::new("s0a", dir.path().join("s0a.pid"));
        let mut sleep = Command::new("sleep");
        sleep.arg("60");
        process.spawn(sleep).unwrap();
        assert!(process.signal(Signal::STOP).unwrap());
        assert!(process.pid().is_some());
        process.kill().unwrap();
        assert_eq!(process.pid(), None);

        // As if the number had since been given to this very test.
        fs::write(&process.pid_file, std::process::id().to_string()).unwrap();
        assert!(!process.signal(Signal::KILL).unwrap());
    }
}
