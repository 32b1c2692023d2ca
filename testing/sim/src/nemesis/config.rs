//! Draws each seed's settings, and the conditions of its network, disks and processors.
//!
//! Every duration is a multiple of a **tick**, which is about one message delay. Timers are a few ticks long and limits are
//! tiny, so that a run of a few hundred ticks reaches the timeouts and limits that a real cluster rarely does.

use skein_data::SlotMap;
use skein_data::limits::MAX_COST_BYTES;
use skein_protocol::{Geography, Limits, Location, Order, PacketBudget, Settings, Timing};

use crate::rng::Rng;
use crate::world::{Conditions, Cpu};

const MESSAGE_KINDS: [&str; 10] =
    ["append", "group", "ack", "proposal", "vote", "outcome", "part", "read", "status", "forget"];

/// Longer than any run, and shorter than a clock's jump.
pub(super) const KEEP_TOKENS_LONG_MS: u64 = 50 * 60_000;

/// More than any request costs but those that are made to come near it.
pub(super) const LOW_COST_LIMIT_BYTES: u64 = 20_000;

pub(super) fn settings(seed: u64, tick_us: u64, rng: &mut Rng) -> Settings {
    let slots = SlotMap::even(rng.pick(&[1, 2, 2, 2, 2, 2, 3, 3, 3, 4]));
    let keep_ticks = rng.pick(&[20, 60]);
    Settings {
        order: if rng.percent(15) { Order::Total } else { Order::ConflictAware },
        keep_tokens_ms: if rng.percent(30) { keep_ticks * tick_us / 1_000 } else { KEEP_TOKENS_LONG_MS },
        reservation_us: rng.pick(&[0, 0, 1, tick_us, 20 * tick_us, 1_000_000]),
        // It is capped once the number of replicas is final.
        rollback_tolerance: rng.pick(&[0, 1, 1, 2]),
        timing: timing(tick_us, rng),
        limits: limits(seed, rng),
        run_scripts: rng.percent(90).then_some(skein_commands::script::rerun),
        ..Settings::new(slots, rng.pick(&[1, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 5]))
    }
}

/// Draws what depends on the machines that the nodes have.
pub(super) fn place(seed: u64, tick_us: u64, settings: &mut Settings) {
    settings.packet_budget = packet_budget(seed, tick_us);
    settings.geography = geography(seed, settings.slots.shards());
}

/// In one seed of seven, followers carry for leaders that send any packets to other shards, or more than one in some ticks.
fn packet_budget(seed: u64, tick_us: u64) -> Option<PacketBudget> {
    let (mut rng, some) = (Rng::new(!seed), (250_000 / tick_us) as u32);
    let (all, urgent) = (rng.pick(&[0, 0, some]), rng.pick(&[0, 0, some, u32::MAX]));
    (seed % 7 == 3).then_some(PacketBudget { all, urgent })
}

/// In one seed of eleven, nodes are at random sites and have random ranks, so that leaders keep going home beside all faults.
fn geography(seed: u64, shards: u16) -> Geography {
    let mut rng = Rng::new(seed.rotate_left(17));
    let mut location =
        |_| Location { site: rng.pick(&[0, 1, 2]), rank: rng.pick(&[0, 1, 2, Location::AVOIDED]) };
    Geography(
        (0..if seed % 11 == 5 { shards } else { 0 }).map(|_| std::array::from_fn(&mut location)).collect(),
    )
}

/// With real disks, a tick of this length stands for a cluster that has the timers of a real one.
pub(super) const USUAL_TIMERS_TICK_US: u64 = 4_000;

pub(super) fn fit_to_real_disks(settings: &mut Settings, tick_us: u64) {
    let timing = &mut settings.timing;
    if tick_us == USUAL_TIMERS_TICK_US {
        *timing = Timing {
            preferred_leader_us: timing.preferred_leader_us,
            drain_us: timing.drain_us,
            ..Timing::default()
        };
    }
}

fn timing(tick_us: u64, rng: &mut Rng) -> Timing {
    // From a generator of their own, which leaves each seed's other draws as they were before shards could be idle.
    let mut idle = Rng::new(rng.clone().any());
    let mut ticks = |choices: &[u64]| rng.pick(choices) * tick_us;
    let heartbeat_us = ticks(&[6, 12, 20]);
    let election_us = 2 * heartbeat_us + ticks(&[4, 12]);
    // The second draw was for a timer that is gone. It stays, so that each seed keeps its other settings.
    let (pace_us, _) = (ticks(&[0, 1, 4]) / 2, ticks(&[0, 1, 1]));
    Timing {
        pace_us,
        linger_us: 4 * tick_us,
        heartbeat_us,
        idle_after_us: idle.pick(&[0, 5, 20, 10_000]) * tick_us,
        idle_heartbeat_us: idle.pick(&[2, 4, 10]) * heartbeat_us,
        suspicion_us: heartbeat_us + ticks(&[1, 4]),
        check_us: ticks(&[0, 4]),
        noise_half_life_us: ticks(&[20, 200, 10_000]),
        election_us,
        quorum_us: election_us + ticks(&[10, 60, 150]),
        drain_us: ticks(&[0, 4, 20]),
        probe_us: ticks(&[5, 10]),
        retry_us: ticks(&[6, 12, 30]),
        patience_us: ticks(&[3, 8, 30]),
        refuse_us: ticks(&[30, 80, 200]),
        sweep_us: ticks(&[3, 6]),
        forget_us: ticks(&[5, 15, 40]),
        active_expiry_us: 2 * heartbeat_us,
        preferred_leader_us: ticks(&[20, 100, 10_000, 10_000]),
        starved_us: Some(ticks(&[0, 0, 1]) / 32).filter(|&starved_us| starved_us > 0),
    }
}

fn limits(seed: u64, rng: &mut Rng) -> Limits {
    Limits {
        requests: rng.pick(&[2, 100, 100, 100]),
        request_bytes: rng.pick(&[500, 1 << 20, 1 << 20, 1 << 20]),
        held: 3,
        least_window: 2,
        optimistic_attempts: if seed % 5 == 1 { 0 } else { 2 },
        open: rng.pick(&[2, 6, 40, 40]),
        forget_batch: 4,
        expired_at_once: 256,
        block_bytes: rng.pick(&[1, 300, 2_000, 2_000]),
        backlog_bytes: rng.pick(&[400, 2_000, 20_000]),
        subscription_bytes: 1 << 20,
        max_cost_bytes: if rng.percent(10) { LOW_COST_LIMIT_BYTES } else { MAX_COST_BYTES },
        cheap_bytes: rng.pick(&[300, 1_000, 16_000, 16_000]),
        turn_bytes: rng.pick(&[2_000, 1 << 20, 1 << 20]),
        expensive_bytes_per_us: rng.pick(&[8, 512]),
        checkpoint_bytes: rng.pick(&[1, 400, 1_500, 20_000]),
        retained_bytes: rng.pick(&[0, 500, 20_000]),
        retained_checkpoints: 8,
    }
}

pub(super) fn conditions(tick_us: u64, rng: &mut Rng) -> Conditions {
    let slow_kinds =
        (0..rng.pick(&[0, 0, 1, 1, 2, 3])).map(|_| (rng.pick(&MESSAGE_KINDS), rng.pick(&[20, 50])));
    let conditions = Conditions {
        slow_kinds: slow_kinds.collect(),
        slow_links_seed: rng.any(),
        has_large_caches: false,
        stream_bytes: None,
        delay_us: tick_us / 2,
        jitter_us: rng.pick(&[0, tick_us, tick_us, tick_us]),
        disk_us: rng.pick(&[0, tick_us / 4, tick_us]),
        straggle_us: rng.pick(&[8, 25, 70]) * tick_us,
        straggling_messages_percent: rng.pick(&[0, 0, 3, 10, 25]),
        straggling_saves_percent: rng.pick(&[0, 0, 5, 30]),
        straggling_stores_percent: rng.pick(&[0, 0, 10, 50]),
        lost_kind: None,
        loss_percent: rng.pick(&[0, 0, 0, 2, 12]),
        repeat_percent: rng.pick(&[0, 0, 3, 15]),
        give_back_percent: rng.pick(&[0, 0, 30, 100]),
        snapshot_failure_percent: rng.pick(&[0, 50]),
        batch_percent: rng.pick(&[0, 0, 20, 80]),
        cpu: cpu(tick_us, rng),
        cold_cache_percent: rng.pick(&[0, 0, 30]),
        miss_percent: 0,
        sparse_percent: rng.pick(&[0, 50]),
        are_clients_impatient: rng.percent(25),
        lateness_us: rng.percent(50).then_some(0),
        machine: Default::default(),
    };
    // This draws nothing, so that older seeds play as before in half of the cases.
    Conditions { has_large_caches: conditions.slow_links_seed % 2 == 1, ..conditions }
}

/// At the slowest, a turn that answers one message takes a quarter of a tick.
fn cpu(tick_us: u64, rng: &mut Rng) -> Cpu {
    let (slowdown, turn_bytes) = rng.pick(&[(0, 200), (0, 20_000), (2, 200), (20, 20_000)]);
    Cpu {
        slowdown: slowdown * tick_us / 1_000,
        turn_requests: rng.pick(&[1, 100]),
        turn_bytes,
        ..Cpu::default()
    }
}
