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

use crate::worker::lower_priority;

/// Each may hold a script's whole memory limit, and several copies of its reply. So there is one for this much of the node's
/// memory, within bounds.
const MEMORY_BYTES_PER_THREAD: u64 = 128 << 20;
const THREADS: RangeInclusive<usize> = 2..=8;

/// Runs are refused while this many large results wait for their connections.
const SEATS_PER_THREAD: usize = 8;

/// No run waits for a thread for longer than this, as far as can be told when it comes or when a thread falls free.
const MAX_WAIT_US: u64 = 100_000;

/// Takes back a script that has run, or `None` if it was refused.
type Done = Box<dyn FnOnce(Option<Box<SlowScript>>) + Send>;

pub(super) struct SlowScripts(Arc<Mutex<Pool>>);

#[derive(Default)]
struct Pool {
    /// Each with the time at which it came.
    queue: VecDeque<(u64, Box<SlowScript>, Done)>,
    threads: usize,
    most_threads: usize,
    /// When a run last began.
    began_us: u64,
    /// Each large result holds a clone until its connection has taken it.
    seats: Arc<()>,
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
        let Some((came_us, mut script, done)) = pool.queue.pop_front() else { return pool.threads -= 1 };
        pool.began_us = now_us;
        let is_crowded = pool.threads == pool.most_threads;
        let (seats, most_seats) = (pool.seats.clone(), SEATS_PER_THREAD * pool.most_threads);
        drop(pool);
        if (is_crowded && now_us.abs_diff(came_us) > MAX_WAIT_US) || Arc::strong_count(&seats) > most_seats {
            done(None);
        } else {
            script.run(host);
            script.take_permit(&seats);
            done(Some(script));
        }
    }
}
