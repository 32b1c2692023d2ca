//! From the config to the timers and bounds of this node's replica.

use skein_commands::script::rerun_by;
use skein_protocol::{Limits, Settings};

use super::Node;
use crate::clock::rough_thread_cpu_us;

impl Node {
    pub fn settings(&self) -> Settings {
        // The kept log, and what the store has not saved yet, are both held in memory.
        let (memory_bytes, usual) = (self.config.memory.as_u64(), Limits::default());
        let limits = Limits {
            checkpoint_bytes: self.stagger(usual.checkpoint_bytes.min(memory_bytes / 32)),
            retained_bytes: usual.retained_bytes.min(memory_bytes / 4),
            ..usual
        };
        let usual = Settings::new(self.config.slot_map(), self.config.replicas() as u8);
        Settings {
            timing: if self.machine.has_own_cores { usual.timing.with_own_cores() } else { usual.timing },
            generation: self.own().generation,
            order: self.config.delivery,
            limits,
            run_scripts: Some(|program, source, unix_us, allowance_bytes| {
                rerun_by(Some(&rough_thread_cpu_us), program, source, unix_us, allowance_bytes)
            }),
            keep_tokens_ms: self.config.keep_tokens.as_millis() as u64,
            trace: tracing::enabled!(target: "skein::transactions", tracing::Level::TRACE),
            ..usual
        }
    }

    /// This node's own period, within a quarter of the `usual` one. A shard's replicas have the same log, and with the
    /// same period they would all flush and compact at once, when the shard needs only two of them to be quick.
    fn stagger(&self, usual: u64) -> u64 {
        let ordinal = u64::from(self.me.shard) * self.config.replicas() as u64 + u64::from(self.me.replica);
        // Steps of 0.618 of the way round keep any few neighbours far apart.
        usual * 3 / 4 + usual * (ordinal * 618 % 1_000) / 2_000
    }
}
