//! The end of a run: the faults have stopped, and everything must finish.

pub(crate) mod settled;
mod stores;

use skein_data::{Answer, Transaction};
use skein_protocol::NodeId;

use crate::check::{Invariant, Verdict, ensure};
use crate::storm::Storm;
use crate::world::{Topic, World};

/// Many times what the longest timer, and the latest straggler, take.
const PATIENCE_TICKS: u64 = 3_000;

/// And what the timers of real disk threads may add: after a start the scrub waits 5 s, and so do a repair and a transfer.
const STORAGE_PATIENCE_US: u64 = 60_000_000;

struct Calm<'a> {
    world: &'a mut World,
    storm: &'a Storm,
    deadline_us: u64,
}

/// Lets the cluster heal by itself, and checks what it has come to.
pub(crate) fn settle(world: &mut World, storm: &Storm) -> Verdict {
    world.weather = world.weather.calmed();
    let nodes: Vec<_> = world.nodes().collect();
    let auditor = world.dice.pick(&nodes);
    world.narrate(auditor, Topic::Fault, || "CALM".into());
    let patience_us =
        PATIENCE_TICKS * storm.tick_us + u64::from(world.has_real_storage()) * STORAGE_PATIENCE_US;
    let mut calm = Calm { deadline_us: world.now_us() + patience_us, world, storm };

    // No new request helps it along until it has finished the old ones.
    calm.wait_for(|world| {
        settled::check_answered(world)?;
        settled::check_settled(world)?;
        settled::check_reaped(world)?;
        stores::check_stores(world)
    })?;
    settled::check_converged(calm.world)?;
    if let Some(request) = calm.left_in_doubt() {
        calm.insist(auditor, &request, |_| true)?;
    }
    calm.insist(auditor, &storm.workload.audit(), |answer| matches!(answer, Answer::Committed(_)))?;
    // Forgetting takes almost as long to watch as all the rest of a run.
    if calm.world.dice.percent(25) {
        calm.wait_for(settled::check_forgotten)?;
    }
    calm.world.check_history()
}

impl Calm<'_> {
    fn wait_for(&mut self, check: impl Fn(&World) -> Verdict) -> Verdict {
        loop {
            match check(self.world) {
                Err(_) if self.world.now_us() < self.deadline_us => {}
                verdict => return verdict,
            }
            self.world.run_until(self.world.now_us() + 4 * self.storm.tick_us)?;
        }
    }

    /// One of the requests with a token that got no answer. Sending it again must settle the matter.
    fn left_in_doubt(&mut self) -> Option<Transaction> {
        let calls = self.world.checkers.history.calls.iter().filter(|call| call.is_from_client());
        let unanswered = calls.filter(|call| !matches!(call.reply, Some(Ok(_))));
        let requests: Vec<_> =
            unanswered.map(|call| &call.transaction).filter(|asked| asked.token.is_some()).collect();
        (!requests.is_empty()).then(|| self.world.dice.pick(&requests).clone())
    }

    /// Sends a request to `node` until it gets an answer that will do.
    fn insist(&mut self, node: NodeId, request: &Transaction, will_do: fn(&Answer) -> bool) -> Verdict {
        loop {
            let ticket = self.world.submit(node, request.clone());
            self.wait_for(settled::check_answered)?;
            match ticket.and_then(|ticket| self.world.reply(ticket)) {
                Some(Ok(answer)) if will_do(answer) => return Ok(()),
                reply => {
                    let in_time = self.world.now_us() < self.deadline_us;
                    ensure!(in_time, Invariant::Liveness, "{node:?} goes on answering {reply:?}");
                }
            }
        }
    }
}
