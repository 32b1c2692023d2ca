//! Judging a virtual machine by what its host withholds.
//!
//! A leader's threads wait for a core mostly behind its own traffic, which any successor would have too. **Steal**, the time
//! that the host withholds, is nearly the same whether the machine leads or follows. So where the host reports that, it stands in
//! for most of those waits. The constants are fitted to measurements, which `journal/leaders-by-steal.md` has.

/// The average follows a change within about this long. One stall of the host is then too short to count.
const MEMORY_US: u64 = 500_000;

/// This much steal counts as a save that is 1 ms slower. Waits grow at least with its square.
const PERMILLE_FOR_A_MS: u64 = 100;

/// The threads' waits still count for this fraction, since another program on the same machine may be their cause.
const WAITS_DIVISOR: u64 = 4;

#[derive(Clone, Debug, Default)]
pub(super) struct Steal {
    /// In millionths.
    average: u64,
    read_us: u64,
}

impl Steal {
    pub fn on_reading(&mut self, permille: u16, now_us: u64) {
        let span_us = MEMORY_US.min(now_us - std::mem::replace(&mut self.read_us, now_us));
        self.average =
            (self.average * (MEMORY_US - span_us) + 1_000 * u64::from(permille) * span_us) / MEMORY_US;
    }

    /// How long a save counts that took `took_us`, of which the disk took `write_us`.
    pub fn weigh(&self, took_us: u64, write_us: u64) -> u64 {
        write_us + (took_us - write_us) / WAITS_DIVISOR + self.counts_us()
    }

    /// What the steal adds to each save.
    pub fn counts_us(&self) -> u64 {
        (self.average / PERMILLE_FOR_A_MS).pow(2) / 1_000
    }
}
