//! The time within a run.

use std::time::{Duration, Instant};

use tokio::time::sleep_until;

/// Microseconds since the run's start. 32 bits keep the record small and last for 71 minutes.
pub(crate) type Micros = u32;

pub(crate) const SECOND: Micros = 1_000_000;

/// From "all loaded" to the first booking: time for the drivers to start and find their leaders.
const RUN_UP: Duration = Duration::from_secs(1);

/// The run's clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    pub start: Instant,
}

impl Clock {
    /// The clock of a run that starts once the drivers have had time to get ready.
    pub fn starting_soon() -> Self {
        Self::starting_in(RUN_UP)
    }

    pub fn starting_in(run_up: Duration) -> Self {
        Self { start: Instant::now() + run_up }
    }

    pub fn now(self) -> Micros {
        self.start.elapsed().as_micros() as Micros
    }

    pub fn instant(self, at: Micros) -> Instant {
        self.start + Duration::from_micros(at.into())
    }

    pub fn block_until(self, at: Micros) {
        std::thread::sleep(self.instant(at).saturating_duration_since(Instant::now()));
    }

    pub async fn reach(self, at: Micros) {
        sleep_until(self.instant(at).into()).await;
    }
}
