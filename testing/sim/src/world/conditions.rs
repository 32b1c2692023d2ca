//! The background behaviour of the network, the disks and the processors, apart from any injected fault.

use skein_protocol::MachineLoad;

use super::Cpu;
use crate::rng::Rng;

/// Delays and probabilities. By default nothing fails or takes any time.
#[derive(Clone, Debug, Default)]
pub struct Conditions {
    pub(crate) cpu: Cpu,
    /// How late the hosts say that their timers fire, if they do. That only lengthens the rests between rounds.
    pub(crate) lateness_us: Option<u64>,
    /// How busy the hosts say that their machines are. Those that report any cores also wait out their batching delays.
    pub(crate) machine: MachineLoad,
    /// The least that a message takes.
    pub(crate) delay_us: u64,
    /// The most that an ordinary message takes beyond that.
    pub(crate) jitter_us: u64,
    /// The most that an ordinary save, checkpoint or apply takes.
    pub(crate) disk_us: u64,
    /// The most that a straggler takes, be it a message or a disk's work.
    pub(crate) straggle_us: u64,
    pub(crate) straggling_messages_percent: u64,
    pub(crate) straggling_saves_percent: u64,
    pub(crate) straggling_stores_percent: u64,
    pub(crate) loss_percent: u64,
    /// A kind of message that is always lost.
    pub(crate) lost_kind: Option<&'static str>,
    pub(crate) repeat_percent: u64,
    /// Of the messages that are lost before they leave, the share that the host gives back.
    pub(crate) give_back_percent: u64,
    pub(crate) snapshot_failure_percent: u64,
    /// Every transfer between real stores breaks after this much.
    pub(crate) stream_bytes: Option<u64>,
    /// The chance that a host gathers more input before it lets its replica work.
    pub(crate) batch_percent: u64,
    /// The share of the runs of scripts that cannot have anything from their own node's store.
    pub(crate) cold_cache_percent: u64,
    /// The share of a leader's lookups that find their records only on disk.
    pub(crate) miss_percent: u64,
    /// The share of the requests that are all that their clients wait for.
    pub(crate) sparse_percent: u64,
    /// Clients have been seen to time out.
    pub(crate) are_clients_impatient: bool,
    /// The kinds of message that are always slow on some links, each with the share of such links. One late
    /// message seldom does harm, because the next makes up for it; a kind that is late throughout does.
    pub(crate) slow_kinds: Vec<(&'static str, u64)>,
    /// Decides which links those are.
    pub(crate) slow_links_seed: u64,
    /// Most real stores have so much memory that their row caches take rows as they are written.
    pub(crate) has_large_caches: bool,
}

impl Conditions {
    /// The same, but every message of this kind is lost.
    pub fn losing(self, kind: &'static str) -> Self {
        Self { lost_kind: Some(kind), ..self }
    }

    /// The same, but a sender gets back each message that it cannot deliver.
    pub fn giving_back(self) -> Self {
        Self { give_back_percent: 100, ..self }
    }

    /// Every message takes exactly `delay_us`, and nothing else takes any time.
    pub fn exact(delay_us: u64) -> Self {
        Self { delay_us, ..Self::default() }
    }

    /// The same, with disks that take up to this long.
    pub fn with_disk_latency(self, disk_us: u64) -> Self {
        Self { disk_us, ..self }
    }

    /// The same, with stores that keep nothing in memory. A fetch takes as long as [a leg of a walk](super::World::delay_walks).
    pub fn with_cold_stores(self) -> Self {
        Self { miss_percent: 100, ..self }
    }

    /// The same, with row caches that take rows as they are written.
    pub fn with_large_caches(self) -> Self {
        Self { has_large_caches: true, ..self }
    }

    /// The same, with transfers between real stores that each break after this much.
    pub fn with_streams_of(self, bytes: u64) -> Self {
        Self { stream_bytes: Some(bytes), ..self }
    }

    /// The same, with scripts whose first runs find nothing in their node's store, and so guess that their keys are absent.
    pub fn with_guessing_scripts(self) -> Self {
        Self { cold_cache_percent: 100, ..self }
    }

    /// The same, with clients that each have one request at a time.
    pub fn with_sparse_requests(self) -> Self {
        Self { sparse_percent: 100, ..self }
    }

    /// The same, with event loops whose turns take as long as a real server's.
    pub fn with_real_processors(self) -> Self {
        Self { cpu: Cpu { reports_busy_time: true, ..Cpu::scaled_down(1) }, ..self }
    }

    /// The same, with processors that are this many times slower than a real server's.
    pub fn with_slow_processors(self, by: usize) -> Self {
        Self { cpu: Cpu::scaled_down(by), ..self }
    }

    /// The same, with hosts that report how long their turns take, as real ones do.
    pub fn reporting_busy_time(self) -> Self {
        Self { cpu: Cpu { reports_busy_time: true, ..self.cpu }, ..self }
    }

    /// The same, with hosts that report timers this late.
    pub fn with_lateness(self, lateness_us: u64) -> Self {
        Self { lateness_us: Some(lateness_us), ..self }
    }

    /// The same, with hosts that report this load.
    pub fn with_machine_load(self, machine: MachineLoad) -> Self {
        Self { machine, ..self }
    }

    /// The same, with clients that have been seen to time out.
    pub fn with_impatient_clients(self) -> Self {
        Self { are_clients_impatient: true, ..self }
    }

    /// The same delays, without losses, duplicates or stragglers.
    pub(crate) fn without_faults(&self) -> Self {
        Self { cpu: self.cpu, jitter_us: self.jitter_us, disk_us: self.disk_us, ..Self::exact(self.delay_us) }
    }

    pub(super) fn has_caches(&self) -> bool {
        self.miss_percent < 100
    }

    pub(super) fn transit_us(&self, link: usize, kind: &'static str, rng: &mut Rng) -> u64 {
        let is_slow = |(number, &(slow_kind, percent)): (usize, &(&str, u64))| {
            slow_kind == kind && Rng::new(self.slow_links_seed ^ (link * 16 + number) as u64).percent(percent)
        };
        if self.slow_kinds.iter().enumerate().any(is_slow) {
            return self.straggle_us / 2 + rng.up_to(self.straggle_us / 2);
        }
        let straggles = rng.percent(self.straggling_messages_percent);
        self.delay_us + rng.up_to(if straggles { self.straggle_us } else { self.jitter_us })
    }

    pub(super) fn work_us(&self, straggling_percent: u64, rng: &mut Rng) -> u64 {
        let straggles = rng.percent(straggling_percent);
        rng.up_to(if straggles { self.straggle_us / 2 } else { self.disk_us })
    }
}
