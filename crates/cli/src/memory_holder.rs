//! A second process, whose only work is to free a node's memory once the node has died.
//!
//! Peers and clients learn of a crash when the node's connections close. But Linux first frees a dead process's memory,
//! page by page, and closes its files only then. That took most of a failover's time, and the more so the larger the node.
//!
//! Memory is freed by the last process to let go of it. So this one, the holder, shares the node's, and sleeps on a pipe that
//! closes together with the connections. It costs no memory of its own, although `ps` shows it with the node's. Nothing
//! but the speed of a failover depends on it.

#![expect(unsafe_code, reason = "there is no safe way to start a process that shares this one's memory")]

use std::ffi::{c_int, c_void};
use std::io::{self, PipeWriter};
use std::os::fd::{AsRawFd, RawFd};
use std::ptr;

const STACK_BYTES: usize = 64 << 10;

/// Dropping this ends the holder, and waits for it.
pub struct MemoryHolder {
    pid: libc::pid_t,
    lifeline: Option<PipeWriter>,
}

/// The holder's numbers for the two ends of the pipe.
struct Pipe {
    reader: RawFd,
    writer: RawFd,
}

impl MemoryHolder {
    /// Must be called before the node opens any file or socket, or handles any signal, since those would be inherited.
    pub fn start() -> io::Result<Self> {
        let (reader, writer) = io::pipe()?;
        let pipe = Box::leak(Box::new(Pipe { reader: reader.as_raw_fd(), writer: writer.as_raw_fd() }));
        let stack = vec![0_u128; STACK_BYTES / size_of::<u128>()].leak().as_mut_ptr_range();
        let flags = libc::CLONE_VM | libc::SIGCHLD;
        // SAFETY: the stack is aligned. It and `pipe` are never freed, and nothing else uses them.
        match unsafe { libc::clone(outlive, stack.end.cast(), flags, ptr::from_mut(pipe).cast()) } {
            -1 => Err(io::Error::last_os_error()),
            pid => Ok(Self { pid, lifeline: Some(writer) }),
        }
    }
}

impl Drop for MemoryHolder {
    fn drop(&mut self) {
        self.lifeline = None;
        // SAFETY: the status may be null, and the child is ours alone to wait for.
        unsafe { libc::waitpid(self.pid, ptr::null_mut(), 0) };
    }
}

/// All that the holder does. It has no thread-local storage of its own, so it may make only bare system calls.
extern "C" fn outlive(pipe: *mut c_void) -> c_int {
    // SAFETY: `start` passes a `Pipe` that lives for ever. The files are this process's own copies, and the one byte
    // that could be read has room.
    unsafe {
        let Pipe { reader, writer } = *pipe.cast();
        libc::syscall(libc::SYS_prctl, libc::PR_SET_NAME, c"skein-memory".as_ptr());
        // Whoever started the node may be waiting for its standard streams to close.
        for file in [0, 1, 2, writer] {
            libc::syscall(libc::SYS_close, file);
        }
        let mut byte = 0_u8;
        libc::syscall(libc::SYS_read, reader, &raw mut byte, 1_usize);
    }
    0
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn it_shares_the_memory_and_ends_when_the_pipe_closes() {
        let holder = MemoryHolder::start().unwrap();
        let folder = format!("/proc/{}", holder.pid);

        let written_later = format!("after {folder} began").into_bytes();
        let mut seen = vec![0; written_later.len()];
        let memory = File::open(format!("{folder}/mem")).unwrap();
        memory.read_exact_at(&mut seen, written_later.as_ptr() as u64).unwrap();
        assert_eq!(seen, written_later);

        drop(holder);
        assert!(!fs::exists(folder).unwrap());
    }
}
