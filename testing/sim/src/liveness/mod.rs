//! The liveness phase, which ends a run: all faults stop, and the cluster must finish its work.
//!
//! It gets one kind of help. Where a replica waits for a confirmation beside a disk that really is lost, an operator makes a true one.

mod moves;
pub(crate) mod settled;
mod stores;

use skein_data::{Answer, Transaction};
use skein_protocol::{NodeId, Waiting};

use crate::check::{CheckResult, Invariant, ensure};
use crate::nemesis::Nemesis;
use crate::world::{Topic, World};

/// The phase's time limit, which is many times the longest timer or message delay.
const PATIENCE_TICKS: u64 = 3_000;

/// Extra time for the real disk threads, whose scrubs, repairs and transfers each have 5 s timers.
const STORAGE_PATIENCE_US: u64 = 60_000_000;

struct LivenessPhase<'a> {
    world: &'a mut World,
    nemesis: &'a Nemesis,
    deadline_us: u64,
}

/// Stops all faults, waits for the cluster to heal, and checks its final state.
pub(crate) fn settle(world: &mut World, nemesis: &Nemesis) -> CheckResult {
    world.conditions = world.conditions.without_faults();
    let nodes: Vec<_> = world.nodes().collect();
    let mut auditor = world.rng.pick(&nodes);
    world.trace(auditor, Topic::Fault, || "LIVENESS PHASE".into());
    let patience_us =
        PATIENCE_TICKS * nemesis.tick_us + u64::from(world.has_real_storage()) * STORAGE_PATIENCE_US;
    let mut liveness = LivenessPhase { deadline_us: world.now_us() + patience_us, world, nemesis };

    if let Some(leaver) = nemesis.leaver {
        liveness.finish_resizing(leaver, patience_us)?;
        liveness.deadline_us = liveness.world.now_us() + patience_us;
        auditor = Some(auditor)
            .filter(|it| it.shard != leaver)
            .or(liveness.world.nodes().next())
            .expect("a shard is left");
    }
    // No new request is sent until the old ones have finished, so that none can hide a stall.
    liveness.wait_for(|world| {
        settled::check_answered(world)?;
        settled::check_settled(world)?;
        settled::check_reaped(world)?;
        moves::check_moves_ended(world)?;
        stores::check_stores(world)
    })?;
    settled::check_converged(liveness.world)?;
    if let Some(request) = liveness.left_in_doubt() {
        liveness.submit_until_done(auditor, &request, |_| true)?;
    }
    if nemesis.leaver.is_none() {
        liveness.move_slots_home(patience_us)?;
    }
    liveness.submit_until_done(auditor, &nemesis.workload.audit(), |answer| {
        matches!(answer, Answer::Committed(_))
    })?;
    // Waiting for garbage collection takes almost as long as the rest of a run, so only some runs do.
    if liveness.world.rng.percent(25) {
        liveness.wait_for(settled::check_forgotten)?;
    }
    // An answer can come before any store has its transaction, or before anybody has reported an expiry that preceded it.
    liveness.wait_for(|world| settled::check_settled(world).and_then(|()| settled::check_reaped(world)))?;
    liveness.world.check_history()?;
    liveness.world.check_changes(nemesis.tick_us)
}

/// Makes a true confirmation where a replica waits for one beside a disk that really is lost.
pub(crate) fn confirm_beside_lost_disks(world: &mut World) {
    for node in world.nodes() {
        if world.can_confirm_more(node.shard) && waits_beside_lost_disk(world, node) {
            world.confirm_truthfully(node.shard);
        }
    }
}

fn waits_beside_lost_disk(world: &World, node: NodeId) -> bool {
    let Some(Waiting::Confirmation(named)) = world.status(node).and_then(|status| status.waiting) else {
        return false;
    };
    let hard = |node| world.machine(node).disk.log.hard;
    named.into_iter().all(|lost| !hard(lost).complete || hard(lost).origin != hard(node).origin)
}

impl LivenessPhase<'_> {
    fn wait_for(&mut self, check: impl Fn(&World) -> CheckResult) -> CheckResult {
        loop {
            match check(self.world) {
                Err(_) if self.world.now_us() < self.deadline_us => {}
                verdict => return verdict,
            }
            confirm_beside_lost_disks(self.world);
            self.world.run_until(self.world.now_us() + 4 * self.nemesis.tick_us)?;
        }
    }

    /// One of the requests with a token that got no answer. Sending it again must settle the matter.
    fn left_in_doubt(&mut self) -> Option<Transaction> {
        let calls = self.world.checkers.history.calls.iter().filter(|call| call.is_from_client());
        let unanswered = calls.filter(|call| !matches!(call.reply, Some(Ok(_))));
        let requests: Vec<_> =
            unanswered.map(|call| &call.transaction).filter(|asked| asked.token.is_some()).collect();
        (!requests.is_empty()).then(|| self.world.rng.pick(&requests).clone())
    }

    /// Resends a request to `node` until the answer is acceptable.
    fn submit_until_done(
        &mut self,
        node: NodeId,
        request: &Transaction,
        is_acceptable: fn(&Answer) -> bool,
    ) -> CheckResult {
        loop {
            let ticket = self.world.submit(node, request.clone());
            self.wait_for(settled::check_answered)?;
            match ticket.and_then(|ticket| self.world.reply(ticket)) {
                Some(Ok(answer)) if is_acceptable(answer) => return Ok(()),
                reply => {
                    let in_time = self.world.now_us() < self.deadline_us;
                    ensure!(in_time, Invariant::Liveness, "{node:?} goes on answering {reply:?}");
                }
            }
        }
    }
}
