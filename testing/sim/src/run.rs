//! Running one seed.

use std::any::Any;
use std::cell::Cell;
use std::io::{self, Write};
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use crate::check::{CheckResult, Invariant, Violation};
use crate::coverage::Coverage;
use crate::load::{Family, Load, Report};
use crate::nemesis::{AMPLE_MARGIN_BYTES, Disks, Nemesis, Theme};
use crate::sessions::holds::Holds;
use crate::sessions::mix::Mix;
use crate::sessions::queues::Queues;
use crate::sessions::workload::Workload;
use crate::world::{TraceLine, World};

/// The result of one seed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    /// The first invariant that was broken, if any.
    pub violation: Option<Violation>,
    /// How many events were run.
    pub events: u64,
    /// How many requests clients made.
    pub requests: u64,
    /// What it reached.
    pub coverage: Coverage,
}

thread_local! {
    /// The seed that this thread is running.
    static SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Runs `seed`.
pub fn run(seed: u64) -> Run {
    run_on(Disks::Model, Theme::Drawn, seed)
}

/// Runs the storage run of `seed`, in which nodes have the real log and store.
pub fn run_storage(seed: u64) -> Run {
    run_on(Disks::Real, Theme::Drawn, seed)
}

/// Runs `seed` with small disks, which make leaders abandon transactions in place of their votes.
pub fn run_small_disks(seed: u64) -> Run {
    run_on(Disks::Small, Theme::Drawn, seed)
}

/// Runs `seed` with many lifetimes, on real `storage` or else on the model. There every fourth seed has small disks.
pub fn run_lifetimes(seed: u64, storage: bool) -> Run {
    run_on(disks_for_lifetimes(seed, storage), Theme::Lifetimes, seed)
}

fn disks_for_lifetimes(seed: u64, storage: bool) -> Disks {
    match (storage, seed % 4) {
        (true, _) => Disks::Real,
        (false, 3) => Disks::Small,
        (false, _) => Disks::Model,
    }
}

/// Whether this build leaks the memory of every storage run, because it cannot unwind.
pub const STORAGE_RUNS_LEAK: bool = skein_env::sim::Simulation::LEAKS;

/// The seeds from here to twice that are those from 0 again, with model stores that miss 30% of a leader's lookups.
pub const FIRST_COLD_SEED: u64 = 1_000_000_000_000;

fn draw(seed: u64, disks: Disks, theme: Theme) -> (World, Nemesis) {
    let is_cold = seed / FIRST_COLD_SEED == 1;
    let (mut world, nemesis) =
        Nemesis::draw(if is_cold { seed - FIRST_COLD_SEED } else { seed }, disks, theme);
    world.conditions.miss_percent = if is_cold { 30 } else { 0 };
    (world, nemesis)
}

fn run_on(disks: Disks, theme: Theme, seed: u64) -> Run {
    let (mut world, nemesis) = draw(seed, disks, theme);
    play(seed, &mut world, |world| run_phases(disks, nemesis, world))
}

/// Runs the load run of `seed` in `family`. There is a report unless it failed before its end.
pub fn run_load(family: Family, seed: u64) -> (Run, Option<Report>) {
    let (mut world, mut load) = Load::draw(family, seed);
    (play(seed, &mut world, |world| load.play(world)), load.report)
}

/// Runs the [session](crate::sessions) run of `seed`.
pub fn run_sessions(seed: u64) -> Run {
    let (mut world, workload) = Workload::draw(seed);
    play(seed, &mut world, |world| workload.play(world))
}

/// Runs the queue run of `seed`, whose sessions block.
pub fn run_queues(seed: u64) -> Run {
    let (mut world, queues) = Queues::draw(seed);
    play(seed, &mut world, |world| queues.play(world))
}

/// Runs the run of `seed` in which fields of hashes end. Odd seeds move slots, and the last two of every four have faults.
pub fn run_holds(seed: u64) -> Run {
    let (mut world, holds) = Holds::draw(seed);
    play(seed, &mut world, |world| holds.play(world))
}

/// Runs the mixed run of `seed`, which crosses a few commands with every form, around a contended sale.
pub fn run_mix(seed: u64) -> Run {
    let (mut world, mix) = Mix::draw(seed);
    play(seed, &mut world, |world| mix.play(world))
}

/// Runs `seed`, and writes down its cluster and all that happens to it.
pub fn trace(seed: u64, out: &mut impl Write) -> io::Result<Run> {
    trace_on(Disks::Model, Theme::Drawn, seed, out)
}

/// The same for its storage run.
pub fn trace_storage(seed: u64, out: &mut impl Write) -> io::Result<Run> {
    trace_on(Disks::Real, Theme::Drawn, seed, out)
}

/// The same for its run with small disks.
pub fn trace_small_disks(seed: u64, out: &mut impl Write) -> io::Result<Run> {
    trace_on(Disks::Small, Theme::Drawn, seed, out)
}

/// The same for its run with many lifetimes.
pub fn trace_lifetimes(seed: u64, storage: bool, out: &mut impl Write) -> io::Result<Run> {
    trace_on(disks_for_lifetimes(seed, storage), Theme::Lifetimes, seed, out)
}

/// The same for its session run.
pub fn trace_sessions(seed: u64, out: &mut impl Write) -> io::Result<Run> {
    let (world, workload) = Workload::draw(seed);
    play_traced(seed, world, 1_000, |world| workload.play(world), out)
}

/// The same for its queue run.
pub fn trace_queues(seed: u64, out: &mut impl Write) -> io::Result<Run> {
    let (world, queues) = Queues::draw(seed);
    play_traced(seed, world, 1_000, |world| queues.play(world), out)
}

/// The same for its run with holds.
pub fn trace_holds(seed: u64, out: &mut impl Write) -> io::Result<Run> {
    let (world, holds) = Holds::draw(seed);
    play_traced(seed, world, 1_000, |world| holds.play(world), out)
}

/// The same for its mixed run.
pub fn trace_mix(seed: u64, out: &mut impl Write) -> io::Result<Run> {
    let (world, mix) = Mix::draw(seed);
    play_traced(seed, world, 1_000, |world| mix.play(world), out)
}

fn trace_on(disks: Disks, theme: Theme, seed: u64, out: &mut impl Write) -> io::Result<Run> {
    let (world, nemesis) = draw(seed, disks, theme);
    play_traced(seed, world, nemesis.tick_us, |world| run_phases(disks, nemesis, world), out)
}

fn play_traced(
    seed: u64,
    mut world: World,
    tick_us: u64,
    course: impl FnOnce(&mut World) -> CheckResult,
    out: &mut impl Write,
) -> io::Result<Run> {
    writeln!(out, "{:?}\n{:?}\ntime in ticks of {} us", world.settings, world.conditions, tick_us)?;
    let tick_us = tick_us as f64;
    world.take_trace();
    let run = play(seed, &mut world, course);
    for TraceLine { at_us, node, text, .. } in world.take_trace() {
        writeln!(out, "{:8.2} {node:?} {text}", at_us as f64 / tick_us)?;
    }
    Ok(run)
}

fn run_phases(disks: Disks, mut nemesis: Nemesis, world: &mut World) -> CheckResult {
    nemesis.run(world)?;
    if disks == Disks::Small {
        // What is too large would be refused for good.
        world.nodes().for_each(|node| world.shrink_disk(node, AMPLE_MARGIN_BYTES));
    }
    crate::liveness::settle(world, &nemesis)?;
    if world.has_real_storage() {
        // A run that ends in a wait must not hide a wrong answer before it.
        crate::persistent::play(world, &nemesis).or_else(|wait| world.check_history().and(Err(wait)))?;
        crate::liveness::settle(world, &nemesis)?;
        if crate::power_cut::play(world, &nemesis)? {
            crate::liveness::settle(world, &nemesis)?;
        }
        world.nodes().for_each(|node| world.count_storage(node));
    }
    Ok(())
}

fn play(seed: u64, world: &mut World, course: impl FnOnce(&mut World) -> CheckResult) -> Run {
    blame_panics_on_seeds();
    SEED.set(Some(seed));
    let verdict = panic::catch_unwind(AssertUnwindSafe(|| course(world)));
    SEED.set(None);
    Run {
        violation: verdict.unwrap_or_else(|panic| Err(panicked(&*panic))).err(),
        events: world.events,
        requests: world.checkers.history.calls.len() as u64,
        coverage: world.coverage.clone(),
    }
}

fn panicked(panic: &(dyn Any + Send)) -> Violation {
    let message =
        panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    Violation { invariant: Invariant::NoPanic, evidence: message.unwrap_or("no message").into() }
}

/// In a release build a panic ends the process, so its seed must be named at once.
fn blame_panics_on_seeds() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| match SEED.get() {
            Some(seed) => eprintln!("seed {seed} {info}"),
            None => usual(info),
        }));
    });
}
