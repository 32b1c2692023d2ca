//! From the config to the timers and bounds of this node's replica.

use skein_commands::script::rerun_by;
use skein_protocol::{Limits, NodeId, Settings};

use crate::clock::rough_thread_cpu_us;
use crate::config::Config;

pub(crate) fn settings(me: NodeId, config: &Config) -> Settings {
    // The retained log and the store's unflushed writes are both held in memory.
    let (memory_bytes, usual) = (config.memory.as_u64(), Limits::default());
    let limits = Limits {
        checkpoint_bytes: stagger(me, config, usual.checkpoint_bytes.min(memory_bytes / 32)),
        retained_bytes: usual.retained_bytes.min(memory_bytes / 4),
        ..usual
    };
    let usual = Settings::new(config.slot_map(), config.replicas() as u8);
    let mut settings = Settings {
        timing: if config.one_machine { usual.timing } else { usual.timing.with_own_cores() },
        generation: config.node(me).generation,
        order: config.delivery,
        limits,
        run_scripts: Some(|program, source, unix_us, allowance_bytes| {
            rerun_by(Some(&rough_thread_cpu_us), program, source, unix_us, allowance_bytes)
        }),
        keep_tokens_ms: config.keep_tokens.as_millis() as u64,
        trace: tracing::enabled!(target: "skein::transactions", tracing::Level::TRACE),
        ..usual
    };
    let timing = &mut settings.timing;
    timing.pace_us = knob!("PACE").unwrap_or(timing.pace_us);
    timing.standby_us = knob!("STANDBY").unwrap_or(timing.standby_us);
    timing.starved_us = knob!("STARVED").or(timing.starved_us);
    settings
}

/// Varies a checkpoint interval by up to a quarter, depending on the node. A shard's replicas have the same log, so
/// with equal intervals they would all flush and compact at once and leave the shard without a fast majority.
fn stagger(me: NodeId, config: &Config, usual: u64) -> u64 {
    let ordinal = u64::from(me.shard) * config.replicas() as u64 + u64::from(me.replica);
    // Golden-ratio steps keep the values of neighbouring nodes far apart.
    usual * 3 / 4 + usual * (ordinal * 618 % 1_000) / 2_000
}
