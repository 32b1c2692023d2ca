//! One replica stays down, and then the others crash. They must come back by themselves if the rule of recovery allows that,
//! and otherwise after a true statement. At last one may come back on an old copy, and the outage ends.

use skein_cluster::Fault;

use super::runner::Scenarios;
use crate::error::Halt;
use crate::{FaultKind, disk};

/// Longer than any timer after which a shard might stop counting on a replica.
const OUTAGE_MS: u64 = 10_000;

const WAVES: usize = 3;

impl Scenarios<'_> {
    pub(super) fn outage(&mut self) -> Result<(), Halt> {
        let mut others = self.shuffled_nodes();
        // Of five replicas, two may be gone.
        let gone = others.split_off(others.len() - self.rng.usize(1..=others.len() / 2));
        // This copy knows nothing of the outage.
        let aged = others[0].clone();
        let (data, old) = (self.cluster.data_dir(&aged), self.spare_dir.join(&aged));
        self.cluster.fault(Fault::Kill, &aged)?;
        self.note(&aged, FaultKind::Kill, "to copy its disk");
        disk::copy(&data, &old)?;
        self.restart(&aged)?;
        self.wait_until_serving(&[], "a restart")?;

        let ways = [(Fault::Kill, Fault::Restart), (Fault::Pause, Fault::Resume), (Fault::Cut, Fault::Heal)];
        let (fault, remedy) = ways[self.rng.usize(..ways.len())];
        self.fault_all(fault, &gone)?;
        gone.iter().for_each(|id| self.note(id, FaultKind::Outage, &format!("by a {fault:?}")));
        self.pause(OUTAGE_MS..=OUTAGE_MS)?;

        for _ in 0..WAVES {
            // Processes that restart on their seals need nobody, however many they are.
            if cfg!(target_os = "linux") {
                let killed = self.crash_some(&mut others, FaultKind::Kill)?;
                self.restart_all(&killed)?;
                self.wait_until_serving(&gone, &format!("a kill of {} in an outage", killed.join(", ")))?;
            }
            let crashed = self.crash_some(&mut others, FaultKind::Reboot)?;
            self.restart_all(&crashed)?;
            let after =
                format!("a crash of {} while {} had long been gone", crashed.join(", "), gone.join(", "));
            let config = self.cluster.config();
            let may_be_old = crashed.len().min(config.rollback_tolerance().into());
            if gone.len() + may_be_old <= config.replicas() / 2 {
                self.wait_until_serving(&gone, &after)?;
            } else {
                self.confirm_until_serving(&gone, &after)?;
            }
            self.pause(0..=500)?;
        }

        // No statement would be true now, so the shard may wait for the end of the outage.
        if self.cluster.config().rollback_tolerance() > 0 {
            let mut crashed = self.crash_some(&mut others, FaultKind::Reboot)?;
            if !crashed.contains(&aged) {
                self.cluster.fault(Fault::Kill, &aged)?;
                crashed.push(aged.clone());
            }
            self.note(&aged, FaultKind::OldDisk, "during an outage");
            disk::copy(&old, &data)?;
            self.restart_all(&crashed)?;
            self.pause(1_000..=2_000)?;
        }
        self.fault_all(remedy, &gone)?;
        gone.iter().for_each(|id| self.note_healed(id));
        self.wait_until_serving(&[], "the end of an outage")
    }

    /// Kills some or all of these nodes, with their seals if `kind` is a reboot, and returns those.
    fn crash_some(&mut self, ids: &mut [String], kind: FaultKind) -> Result<Vec<String>, Halt> {
        self.rng.shuffle(ids);
        let crashed = &ids[..if self.rng.bool() { ids.len() } else { self.rng.usize(1..ids.len()) }];
        self.fault_all(Fault::Kill, crashed)?;
        if kind == FaultKind::Reboot {
            crashed.iter().try_for_each(|id| self.cluster.erase_seal(id))?;
        }
        crashed.iter().for_each(|id| self.note(id, kind, "during an outage"));
        Ok(crashed.to_vec())
    }

    fn restart_all(&mut self, ids: &[String]) -> Result<(), Halt> {
        ids.iter().try_for_each(|id| {
            self.pause(0..=200)?;
            self.restart(id)
        })
    }

    fn restart(&mut self, id: &str) -> Result<(), Halt> {
        self.note_healed(id);
        Ok(self.cluster.fault(Fault::Restart, id)?)
    }
}
