//! Threads for the scripts that take more than about a millisecond.
//!
//! They run at a lower priority, and only while there is work. Each connection has one such run at a time.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::thread;

use parking_lot::Mutex;
use skein_commands::SlowScript;
use skein_commands::script::ScriptHost;

/// A thread may hold a script's whole memory limit and several copies of its reply, so the number of threads follows
/// the node's memory.
const MEMORY_BYTES_PER_THREAD: u64 = 128 << 20;
const THREADS: RangeInclusive<usize> = 2..=8;

/// Runs are refused while this many large results per thread have not been taken by their connections.
const PERMITS_PER_THREAD: usize = 8;

/// A run is refused if it has waited this long for a thread, or if no run has started for this long.
const MAX_WAIT_US: u64 = 100_000;

/// Receives the script after its run, or `None` if it was refused.
type Done = Box<dyn FnOnce(Option<Box<SlowScript>>) + Send>;

pub(super) struct SlowScripts(Arc<Mutex<Pool>>);

#[derive(Default)]
struct Pool {
    /// The waiting runs, each with its arrival time.
    queue: VecDeque<(u64, Box<SlowScript>, Done)>,
    threads: usize,
    most_threads: usize,
    /// When a run last began.
    began_us: u64,
    /// Each large result holds a clone until its connection has taken it.
    permits: Arc<()>,
}

impl SlowScripts {
    pub fn new(memory_bytes: u64) -> Self {
        let most_threads =
            ((memory_bytes / MEMORY_BYTES_PER_THREAD) as usize).clamp(*THREADS.start(), *THREADS.end());
        Self(Arc::new(Mutex::new(Pool { most_threads, ..Pool::default() })))
    }

    pub fn run(
        &self,
        script: Box<SlowScript>,
        host: Arc<impl ScriptHost + Send + Sync + 'static>,
        done: Done,
    ) {
        let (now_us, mut pool) = (host.unix_us(), self.0.lock());
        if pool.threads < pool.most_threads {
            let shared = self.0.clone();
            let spawned = thread::Builder::new().name("script".into()).spawn(move || work(&shared, &*host));
            pool.threads += usize::from(spawned.is_ok());
            pool.began_us = now_us;
        }
        if pool.threads == 0 || now_us.abs_diff(pool.began_us) > MAX_WAIT_US {
            drop(pool);
            return done(None);
        }
        pool.queue.push_back((now_us, script, done));
    }
}

fn work(pool: &Mutex<Pool>, host: &dyn ScriptHost) {
    lower_priority();
    loop {
        let (mut pool, now_us) = (pool.lock(), host.unix_us());
        let Some((arrived_us, mut script, done)) = pool.queue.pop_front() else { return pool.threads -= 1 };
        pool.began_us = now_us;
        let is_saturated = pool.threads == pool.most_threads;
        let (permits, most_permits) = (pool.permits.clone(), PERMITS_PER_THREAD * pool.most_threads);
        drop(pool);
        if (is_saturated && now_us.abs_diff(arrived_us) > MAX_WAIT_US)
            || Arc::strong_count(&permits) > most_permits
        {
            done(None);
        } else {
            script.run(host);
            script.take_permit(&permits);
            done(Some(script));
        }
    }
}

/// Lets the node's other threads go first when cores are short. Only on Linux does a thread have a priority of its own.
fn lower_priority() {
    #[cfg(target_os = "linux")]
    {
        use rustix::process::{getpid, getpriority_process, setpriority_process};

        // Relative to the main thread, for this one may have inherited a lowered priority.
        let _ = getpriority_process(Some(getpid())).and_then(|nice| setpriority_process(None, nice + 10));
    }
}
