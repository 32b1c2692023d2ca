//! Reading how much of a virtual machine's time its host withholds, for the choice of leaders.

use std::fs;

/// The kernel counts in hundredths of a second.
const TICK_US: u64 = 10_000;
const SPAN_US: u64 = 250_000;

/// A node wakes threads on about this many cores, however little it computes.
const LEAST_CORES: u64 = 2;

/// The time of all cores since the machine started.
#[derive(Clone, Copy, Default)]
struct Ticks {
    busy: u64,
    stolen: u64,
}

impl Ticks {
    /// From the text of `/proc/stat`.
    fn parse(stat: &str) -> Option<Self> {
        let fields = stat.lines().next()?.split_whitespace().skip(1).map(|field| field.parse().ok());
        let fields: Vec<u64> = fields.collect::<Option<_>>()?;
        let [user, nice, system, _idle, _iowait, irq, softirq, stolen, ..] = fields[..] else { return None };
        Some(Self { busy: user + nice + system + irq + softirq, stolen })
    }
}

#[derive(Default)]
pub(crate) struct StealMeter {
    read_us: u64,
    ticks: Option<Ticks>,
    permille: Option<u16>,
}

impl StealMeter {
    /// The share of the cores in use that has lately been withheld. None on a machine that has never reported any.
    pub fn permille(&mut self, now_us: u64) -> Option<u16> {
        if now_us >= self.read_us + SPAN_US {
            self.take(&fs::read_to_string("/proc/stat").unwrap_or_default(), now_us);
        }
        self.permille
    }

    fn take(&mut self, stat: &str, now_us: u64) {
        let ticks = Ticks::parse(stat).filter(|ticks| ticks.stolen > 0);
        let least = LEAST_CORES * (now_us - self.read_us) / TICK_US;
        self.permille = ticks.zip(self.ticks).map(|(new, old)| {
            // A machine that has moved to another host may count from less.
            let (busy, stolen) = (new.busy.saturating_sub(old.busy), new.stolen.saturating_sub(old.stolen));
            (1_000 * stolen / least.max(busy + stolen)) as u16
        });
        (self.ticks, self.read_us) = (ticks, now_us);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What it says after a reading of each of these, a second apart.
    fn readings<const N: usize>(busy_and_stolen: [(u64, u64); N]) -> [Option<u16>; N] {
        let mut meter = StealMeter::default();
        busy_and_stolen.map(|(busy, stolen)| {
            let stat = format!("cpu  {busy} 0 0 9000 70 0 0 {stolen} 0 0\ncpu0 1 2 3 4 5 6 7 8 0 0\n");
            meter.take(&stat, meter.read_us + 1_000_000);
            meter.permille
        })
    }

    #[test]
    fn steal_is_a_share_of_the_cores_in_use_and_of_at_least_two() {
        let shares = readings([(100, 10), (150, 50), (910, 90), (950, 90), (990, 5)]);
        assert_eq!(shares, [None, Some(200), Some(50), Some(0), Some(0)]);
    }

    #[test]
    fn a_machine_that_reports_no_steal_is_not_taken_to_have_none() {
        assert_eq!(readings([(100, 0), (200, 0)]), [None; 2]);
        assert!(["", "cpu  1 2 3 4", "cpu  a b"].into_iter().all(|stat| Ticks::parse(stat).is_none()));
    }
}
