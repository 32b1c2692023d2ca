//! The record as a table, from which `scripts/fleet-report` tells where the bookings have waited.

use std::io::{self, Write};
use std::time::{SystemTime, UNIX_EPOCH};

use super::{NEVER, Record};
use crate::clock::Clock;
use crate::workload::Railway;

impl Record {
    /// Writes a line for each booking. Its three waits add up to the whole, and are empty if it got no answer. The first has the
    /// generator's lateness and any earlier attempts.
    pub fn write_table(&self, railway: &Railway, clock: Clock, out: impl Write) -> io::Result<()> {
        let zero = SystemTime::now() - clock.start.elapsed();
        let zero_us = zero.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros();
        let mut out = io::BufWriter::new(out);
        writeln!(out, "due_unix_us,home,wallet,points,restarts,before_us,read_us,commit_us")?;
        for (train, last) in self.last_attempts() {
            let (booking, home) = (&last.booking, railway.trains[train].shard);
            let shards = Vec::from_iter(railway.shards_touched(train, booking));
            let due_us = zero_us + u128::from(booking.due_us);
            write!(out, "{due_us},{home},{},{},{},", shards[0], shards[1], last.round)?;
            if last.wait_us() == NEVER {
                writeln!(out, ",,")?;
                continue;
            }
            let (began_us, read_us) = (last.began_us.max(booking.due_us), last.read_us.min(last.ended_us));
            let waits =
                [began_us - booking.due_us, read_us.saturating_sub(began_us), last.ended_us - read_us];
            writeln!(out, "{},{},{}", waits[0], waits[1], waits[2])?;
        }
        out.flush()
    }
}
