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
        let file = File::open(&self.pid_file).ok()?;
        match file.try_lock_shared() {
            Err(TryLockError::WouldBlock) => io::read_to_string(file).ok()?.trim().parse().ok(),
            _ => None,
        }
    }

    /// Runs `command` in a process group of its own, out of reach of the terminal's signals.
    pub fn spawn(&self, mut command: Command) -> Result<(), Error> {
        // A new file each time, so that nobody sees the new lock beside the old pid.
        let draft = self.pid_file.with_extension("draft");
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
        .map_or(Ok(()), fs::create_dir_all)
        .and_then(|()| File::options().create(true).append(true).open(path))
        .while_trying_to("create", path)
}

#[cfg(test)]
mod tests {
    use super::*;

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
