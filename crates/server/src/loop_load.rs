//! Telling whether the event loop is near its limit, and so should [lend its links](crate::net::Links).

use crate::spans::Spans;

/// The load is the loop's CPU time in a span that is [usually](Spans) at least this long. Time on the wall would take a crowded machine for load.
const SPAN_US: u64 = 100_000;

/// The loop is near its limit from the first span with a load of this many percent,
const BUSY_PERCENT: u64 = 80;

/// and until its load, which is then without the links, has stayed below this for [`QUIET_US`].
const QUIET_PERCENT: u64 = 55;
const QUIET_US: u64 = 500_000;

#[derive(Default)]
pub(crate) struct LoopLoad {
    /// When the span began, and the loop's CPU time then.
    began_us: u64,
    cpu_us: u64,
    spans: Spans,
    /// The end of the last span that was not quiet, while the loop is near its limit.
    busy_at_us: Option<u64>,
}

impl LoopLoad {
    /// Takes a reading of the loop's CPU time. If a span has ended, it returns whether the loop is near its limit.
    pub fn is_near_limit(&mut self, now_us: u64, cpu_us: u64) -> Option<bool> {
        let least_us = self.spans.length_us(SPAN_US, now_us);
        let span_us = Some(now_us - self.began_us).filter(|&span_us| span_us >= least_us)?;
        let percent = 100 * (cpu_us - self.cpu_us) / span_us;
        (self.began_us, self.cpu_us) = (now_us, cpu_us);
        self.spans.on_ended(percent, now_us);
        if percent >= if self.busy_at_us.is_some() { QUIET_PERCENT } else { BUSY_PERCENT } {
            self.busy_at_us = Some(now_us);
        }
        self.busy_at_us.take_if(|busy_at_us| now_us >= *busy_at_us + QUIET_US);
        Some(self.busy_at_us.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_burst_counts_only_if_the_loop_has_been_idle() {
        let verdicts = [0, 40].map(|percent| {
            let (mut load, cpu_us) = (LoopLoad::default(), SPAN_US * percent / 100);
            load.is_near_limit(SPAN_US, cpu_us);
            load.is_near_limit(SPAN_US + SPAN_US / 4, cpu_us + SPAN_US / 4)
        });
        assert_eq!(verdicts, [Some(true), None]);
    }

    #[test]
    fn one_busy_span_is_enough_and_only_a_lasting_quiet_undoes_it() {
        let (mut load, mut now_us, mut cpu_us) = (LoopLoad::default(), 0, 0);
        let mut after = |percent: u64, for_us: u64| {
            (now_us, cpu_us) = (now_us + for_us, cpu_us + for_us * percent / 100);
            load.is_near_limit(now_us, cpu_us)
        };
        assert_eq!(after(BUSY_PERCENT - 1, SPAN_US), Some(false));
        assert_eq!(after(100, SPAN_US / 2), None);
        assert_eq!(after(100, SPAN_US / 2), Some(true));
        assert_eq!(after(QUIET_PERCENT, 10 * QUIET_US), Some(true));
        assert_eq!(after(0, QUIET_US - SPAN_US), Some(true));
        assert_eq!(after(0, SPAN_US), Some(false));
        assert_eq!(after(QUIET_PERCENT, SPAN_US), Some(false));
    }
}
