//! A node's standard error, behind a bounded queue and a thread.
//!
//! A write to it blocks while a pipe's reader has stopped or a file's disk hangs, and no thread of the node may wait for that. It cannot
//! be made non-blocking, since other processes share it. So lines that do not fit in the queue are dropped, and counted.

use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

const MAX_QUEUED_BYTES: usize = 1 << 20;

/// A handle on the queue. Each write must be whole lines.
#[derive(Default)]
pub struct Log {
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    bytes: Vec<u8>,
    dropped: u64,
    is_writing: bool,
}

impl Log {
    pub fn start(mut output: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let log = Arc::<Self>::default();
        let shared = log.clone();
        thread::Builder::new().name("logger".into()).spawn(move || {
            loop {
                // One line at a time, so that those of processes that share a pipe do not mix.
                for line in shared.take().split_inclusive(|&byte| byte == b'\n') {
                    output.write_all(line).ok();
                }
            }
        })?;
        Ok(log)
    }

    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Called once all that it returned before has been written.
    fn take(&self) -> Vec<u8> {
        let mut queue = self.lock();
        queue.is_writing = false;
        self.changed.notify_all();
        let waited = self.changed.wait_while(queue, |queue| queue.bytes.is_empty());
        let mut queue = waited.unwrap_or_else(PoisonError::into_inner);
        let next = Queue { is_writing: true, ..Queue::default() };
        let Queue { mut bytes, dropped, .. } = std::mem::replace(&mut *queue, next);
        if dropped > 0 {
            writeln!(bytes, "WARN dropped {dropped} lines, because standard error was blocked").ok();
        }
        bytes
    }

    /// Queues why the process ends, however full the queue is.
    pub fn write_last(&self, text: &str) {
        self.lock().bytes.extend_from_slice(text.as_bytes());
        self.changed.notify_all();
    }

    /// Returns whether all has been written within `limit`.
    pub fn flush_within(&self, limit: Duration) -> bool {
        let is_busy = |queue: &mut Queue| queue.is_writing || !queue.bytes.is_empty();
        self.changed.wait_timeout_while(self.lock(), limit, is_busy).is_ok_and(|(_, wait)| !wait.timed_out())
    }
}

impl Write for &Log {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        let mut queue = self.lock();
        if queue.bytes.len() < MAX_QUEUED_BYTES {
            queue.bytes.extend_from_slice(lines);
            self.changed.notify_all();
        } else {
            queue.dropped += 1;
        }
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_blocked_output_costs_only_lines_which_are_counted() {
        const LINES: usize = 5_000;
        let (reader, writer) = io::pipe().unwrap();
        let log = Log::start(writer).unwrap();
        (0..LINES).for_each(|_| (&*log).write_all(format!("{:999}\n", "").as_bytes()).unwrap());
        log.write_last("the end\n");
        assert!(!log.flush_within(Duration::from_millis(10)));

        let (mut lines, mut written, mut dropped) = (BufReader::new(reader).lines(), 0, 0);
        let mut has_ended = false;
        while written + dropped < LINES || !has_ended {
            let line = lines.next().unwrap().unwrap();
            match line.strip_prefix("WARN dropped ") {
                Some(rest) => dropped += rest.split(' ').next().unwrap().parse::<usize>().unwrap(),
                None if line == "the end" => has_ended = true,
                None => written += 1,
            }
        }
        assert!(dropped > 0 && log.flush_within(Duration::from_secs(60)));
    }
}
