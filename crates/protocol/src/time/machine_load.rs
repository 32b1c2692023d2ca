//! How busy the machine is, which says how much a saved wake-up is worth.

/// The pressure rises from nothing to its most between these shares of the cores. Longer turns free less than this span, so it settles.
const CALM_PERCENT: u64 = 25;
const PRESSED_PERCENT: u64 = 45;

/// The other nodes on a machine are taken to use at most this many times as much as this one, which may only follow.
const NEIGHBOUR_FACTOR: u64 = 2;

/// What has lately been used of the cores on which the node may run. The default is an idle machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MachineLoad {
    /// How many such cores there are.
    pub cores: u32,
    /// How many of the cluster's nodes share them, with this one.
    pub nodes: u32,
    /// The share of their time that all programs together have used.
    pub busy_percent: u8,
    /// What this node has used, in percent of one core.
    pub own_percent: u32,
}

impl MachineLoad {
    /// How full the cores are. Only what the cluster may have used itself counts, since no batch frees the cores of other programs.
    /// And one core's worth of work is in nobody's way, so a small machine must be fuller than a large one.
    pub fn crowding_percent(self) -> u64 {
        let (cores, neighbours) = (u64::from(self.cores.max(1)), u64::from(self.nodes.saturating_sub(1)));
        let cluster_percent = u64::from(self.own_percent) * (1 + NEIGHBOUR_FACTOR * neighbours) / cores;
        cluster_percent.min(self.busy_percent.into()).saturating_sub(100 / cores)
    }

    /// From 0 to 100.
    pub(crate) fn pressure_percent(self) -> u64 {
        let percent = self.crowding_percent().clamp(CALM_PERCENT, PRESSED_PERCENT);
        100 * (percent - CALM_PERCENT) / (PRESSED_PERCENT - CALM_PERCENT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pressure(cores: u32, nodes: u32, busy_percent: u8, own_percent: u32) -> u64 {
        MachineLoad { cores, nodes, busy_percent, own_percent }.pressure_percent()
    }

    #[test]
    fn a_small_machine_must_be_fuller_than_a_large_one() {
        let pressures = |cores| [20, 38, 50, 75, 100].map(|busy| pressure(cores, 24, busy, 100));
        assert_eq!(pressures(32), [0, 50, 100, 100, 100]);
        assert_eq!(pressures(2), [0, 0, 0, 0, 100]);
        assert_eq!(pressures(1), [0; 5]);
    }

    #[test]
    fn what_other_programs_use_does_not_count() {
        assert_eq!([1, 9, 24].map(|nodes| pressure(32, nodes, 100, 50)), [0, 0, 100]);
        assert_eq!([50, 150, 200].map(|own| pressure(2, 1, 100, own)), [0, 0, 100]);
    }
}
