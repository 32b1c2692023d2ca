//! A node's latest slow requests.

use std::collections::VecDeque;

use parking_lot::Mutex;
use skein_data::Blob;

pub(crate) const MAX_SLOW_REQUESTS: usize = 128;

/// A request is slow if it takes this long. Unlike in Redis, that includes its waits for locks, disks and other nodes.
pub const SLOW_US: u64 = 50_000;

/// What `SLOWLOG` shows.
#[derive(Default)]
pub struct SlowLog {
    /// The next id, and the requests with theirs, the newest first.
    pub(crate) entries: Mutex<(u64, VecDeque<(u64, SlowRequest)>)>,
}

/// A command, a block, or the part of a pipeline that shared a transaction.
pub struct SlowRequest {
    /// When it ended.
    pub unix_us: u64,
    /// How long it took.
    pub took_us: u64,
    /// The name of its first command, or `exec`.
    pub command: &'static str,
    /// One of its keys. No value is kept.
    pub key: Option<Blob>,
    /// Its client's address.
    pub address: String,
    /// Its client's name.
    pub name: String,
}

impl SlowLog {
    /// Forgets the oldest if there is no room.
    pub fn add(&self, request: SlowRequest) {
        let (next_id, entries) = &mut *self.entries.lock();
        entries.truncate(MAX_SLOW_REQUESTS - 1);
        entries.push_front((*next_id, request));
        *next_id += 1;
    }
}
