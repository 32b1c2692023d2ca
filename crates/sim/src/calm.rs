//! The end of a run: the faults have stopped, and everything must finish.

use skein_data::{Answer, Transaction};
use skein_protocol::NodeId;

use crate::check::{Invariant, Verdict, ensure, lifetimes, liveness, memory};
use crate::storm::Storm;
use crate::world::{Topic, World};

/// Many times what the longest timer, and the latest straggler, take.
const PATIENCE_TICKS: u64 = 3_000;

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
    let mut calm = Calm { deadline_us: world.now_us() + PATIENCE_TICKS * storm.tick_us, world, storm };

    // No new request helps it along until it has finished the old ones.
    calm.wait_for(|world| {
        liveness::check_answered(world)?;
        liveness::check_settled(world)?;
        lifetimes::check_reaped(world)
    })?;
    liveness::check_converged(calm.world)?;
    calm.commit(auditor, &storm.workload.audit())?;
    // Forgetting takes almost as long to watch as all the rest of a run.
    if calm.world.dice.percent(25) {
        calm.wait_for(memory::check_forgotten)?;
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

    /// Sends a request to `node` until it commits.
    fn commit(&mut self, node: NodeId, request: &Transaction) -> Verdict {
        loop {
            let ticket = self.world.submit(node, request.clone());
            self.wait_for(liveness::check_answered)?;
            match ticket.and_then(|ticket| self.world.reply(ticket)) {
                Some(Ok(Answer::Committed(_))) => return Ok(()),
                reply => {
                    let in_time = self.world.now_us() < self.deadline_us;
                    ensure!(in_time, Invariant::Liveness, "{node:?} goes on answering {reply:?}");
                }
            }
        }
    }
}
