//! Counting and limiting the bytes that a command copies, and telling its user.

use std::fmt;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use bytesize::ByteSize;
use parking_lot::Mutex;
use tokio::time::Instant;

const LINE_EVERY: Duration = Duration::from_secs(5);

/// How far a command is. Clones share one count.
#[derive(Clone)]
pub struct Progress {
    say: fn(&str),
    bytes_per_s: Option<NonZeroU64>,
    count: Arc<Mutex<Count>>,
}

struct Count {
    bytes: u64,
    said: Instant,
    /// When the bytes so far will have had their time.
    free: Instant,
}

impl Progress {
    /// `say` gets each line for the user.
    pub fn new(say: fn(&str), bytes_per_s: Option<NonZeroU64>) -> Self {
        let count = Count { bytes: 0, said: Instant::now(), free: Instant::now() };
        Self { say, bytes_per_s, count: Arc::new(count.into()) }
    }

    pub(crate) fn has_limit(&self) -> bool {
        self.bytes_per_s.is_some()
    }

    pub(crate) fn say(&self, line: &str) {
        (self.say)(line);
    }

    /// Announces a stage, and starts its count.
    pub(crate) fn begin(&self, line: &str) -> Self {
        self.say(line);
        Self::new(self.say, self.bytes_per_s)
    }

    /// Counts bytes, and waits for as long as the limit requires.
    pub(crate) async fn advance(&self, bytes: u64) {
        let start = {
            let (mut count, now) = (self.count.lock(), Instant::now());
            count.bytes += bytes;
            if now > count.said + LINE_EVERY {
                count.said = now;
                self.say(&format!("  {} so far", ByteSize(count.bytes)));
            }
            let Some(limit) = self.bytes_per_s else { return };
            let start = count.free.max(now);
            count.free = start + Duration::from_secs_f64(bytes as f64 / limit.get() as f64);
            start
        };
        tokio::time::sleep_until(start).await;
    }
}

/// A Unix time in milliseconds, which is shown both as a date and as `--until` takes it.
pub struct Time(pub u64);

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const YEAR_10000_MS: u64 = 253_402_300_800_000;
        match self.0 {
            ms @ ..YEAR_10000_MS => {
                write!(
                    f,
                    "{} ({ms})",
                    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(ms))
                )
            }
            ms => write!(f, "{ms}"),
        }
    }
}

pub(crate) fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
