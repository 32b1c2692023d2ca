//! Reading how busy the machine is, for the replica's pacing.

use skein_protocol::MachineLoad;
use sysinfo::System;

use crate::clock::process_cpu_us;

/// The kernel counts in hundredths of a second, and `sysinfo` reads no more often than five times a second.
const SPAN_US: u64 = 250_000;

/// The machine is full from this [crowding](MachineLoad::crowding_percent) on, and until it is below the second. Doing without
/// witnesses frees about half of the difference.
const FULL_PERCENT: u64 = 68;
const ROOMY_PERCENT: u64 = 55;

#[derive(Default)]
pub(crate) struct MachineMeter {
    system: System,
    /// When the last reading was taken, and the processor time of the process then.
    read_us: u64,
    cpu_us: u64,
    /// Between the last two readings.
    pub load: MachineLoad,
    pub is_full: bool,
}

impl MachineMeter {
    /// Takes a reading, unless the last is recent. The machine seems idle if it does not say.
    pub fn refresh(&mut self, now_us: u64, count_nodes: impl FnOnce() -> usize) {
        if now_us >= self.read_us + SPAN_US {
            let cpu_us = process_cpu_us();
            let own_percent = (100 * (cpu_us - self.cpu_us) / (now_us - self.read_us)) as u32;
            (self.read_us, self.cpu_us) = (now_us, cpu_us);
            self.system.refresh_cpu_usage();
            let is_allowed = allowed_cores();
            let cores = self.system.cpus().iter().filter(|core| is_allowed(core.name()));
            let (cores, sum) = cores.fold((0, 0.0), |(count, sum), core| (count + 1, sum + core.cpu_usage()));
            let busy_percent = (sum / cores.max(1) as f32).ceil() as u8;
            self.set(MachineLoad { cores, nodes: count_nodes() as u32, busy_percent, own_percent });
        }
    }

    fn set(&mut self, load: MachineLoad) {
        self.load = load;
        self.is_full = load.crowding_percent() >= if self.is_full { ROOMY_PERCENT } else { FULL_PERCENT };
    }
}

/// Tells by a core's name whether the operator lets the process run on it, which the main thread shows.
#[cfg(target_os = "linux")]
fn allowed_cores() -> impl Fn(&str) -> bool {
    use rustix::thread::{CpuSet, sched_getaffinity};

    let allowed = sched_getaffinity(Some(rustix::process::getpid())).unwrap_or_default();
    move |name| {
        let number = name.trim_start_matches("cpu").parse();
        number.is_ok_and(|number| number < CpuSet::MAX_CPU && allowed.is_set(number))
    }
}

#[cfg(not(target_os = "linux"))]
fn allowed_cores() -> impl Fn(&str) -> bool {
    |_| true
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::thread_cpu_us;

    #[test]
    fn a_machine_stays_full_until_it_has_much_room_and_other_programs_do_not_fill_it() {
        let mut meter = MachineMeter::default();
        let are_full =
            [(65, 150), (75, 150), (65, 150), (50, 150), (100, 30)].map(|(busy_percent, own_percent)| {
                meter.set(MachineLoad { cores: 32, nodes: 24, busy_percent, own_percent });
                meter.is_full
            });
        assert_eq!(are_full, [false, true, true, false, false]);
    }

    #[test]
    fn a_thread_that_spins_shows_as_the_machines_load_and_as_the_nodes_own() {
        let mut meter = MachineMeter::default();
        meter.refresh(SPAN_US, || 3);
        let cpu_us = thread_cpu_us();
        while thread_cpu_us() < cpu_us + 2 * SPAN_US {}
        // As if it had had a core all the time.
        meter.refresh(3 * SPAN_US, || 3);
        let MachineLoad { cores, nodes, busy_percent, own_percent } = meter.load;
        assert!(cores > 0 && nodes == 3 && busy_percent > 0 && own_percent >= 100, "{:?}", meter.load);
    }
}
