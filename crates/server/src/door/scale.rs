//! Measuring the share of a core that a door's thread uses.

/// How long a load is measured before it is acted on.
const WEIGHING_US: u64 = 100_000;

/// A thread that has had next to no rest for a shorter while is flooded, as when a sale opens or a leader has just taken
/// over. Its clients would wait out every weighing that it takes to spread them.
const GLANCE_US: u64 = 20_000;
const FLOODED_PERCENT: u64 = 90;

/// A moment, and the processor time that the thread had used by then.
#[derive(Clone, Copy)]
struct Mark {
    at_us: u64,
    cpu_us: u64,
}

impl Mark {
    fn percent_since(self, earlier: Self) -> u64 {
        100 * (self.cpu_us - earlier.cpu_us) / (self.at_us - earlier.at_us)
    }
}

pub(super) struct Scale {
    weighed: Mark,
    glanced: Mark,
    /// What the last weighing showed.
    pub load_percent: u64,
}

impl Scale {
    pub fn new(now_us: u64) -> Self {
        let start = Mark { at_us: now_us, cpu_us: 0 };
        Self { weighed: start, glanced: start, load_percent: 0 }
    }

    /// Returns whether there is a new load to act on.
    pub fn weigh(&mut self, now_us: u64, cpu_us: impl FnOnce() -> u64) -> bool {
        if now_us < self.glanced.at_us + GLANCE_US {
            return false;
        }
        let now = Mark { at_us: now_us, cpu_us: cpu_us() };
        self.load_percent = match now.percent_since(std::mem::replace(&mut self.glanced, now)) {
            flood @ FLOODED_PERCENT.. => flood,
            _ if now_us >= self.weighed.at_us + WEIGHING_US => now.percent_since(self.weighed),
            _ => return false,
        };
        self.weighed = now;
        true
    }
}

/// The processor time that the calling thread has used.
pub(super) fn own_cpu_us() -> u64 {
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    cpu.tv_sec as u64 * 1_000_000 + cpu.tv_nsec as u64 / 1_000
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_seen_at_a_glance_and_a_busy_moment_is_averaged() {
        let (mut scale, mut cpu_us) = (Scale::new(0), 0);
        let loads = [0, 80, 0, 0, 20, 0, 95].into_iter().zip(1..).map(|(percent, glance)| {
            cpu_us += GLANCE_US * percent / 100;
            scale.weigh(glance * GLANCE_US, || cpu_us).then_some(scale.load_percent)
        });
        assert!(loads.eq([None, None, None, None, Some(20), None, Some(95)]));
    }
}
