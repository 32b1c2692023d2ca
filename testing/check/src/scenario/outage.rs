//! One replica stays down, and then the others crash. They must come back by themselves.

use skein_cluster::Fault;

use super::runner::Scenarios;
use crate::error::Halt;
use crate::{FaultKind, disk};

/// The promise holds once a replica has been gone for this long.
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
            self.rng.shuffle(&mut others);
            let crashed =
                &others[..if self.rng.bool() { others.len() } else { self.rng.usize(1..others.len()) }];
            self.fault_all(Fault::Kill, crashed)?;
            let is_aged = crashed.contains(&aged) && self.rng.bool();
            for id in crashed {
                self.note(
                    id,
                    if is_aged && *id == aged { FaultKind::OldDisk } else { FaultKind::Kill },
                    "during an outage",
                );
            }
            if is_aged {
                disk::copy(&old, &data)?;
            }
            for id in crashed {
                self.pause(0..=200)?;
                self.restart(id)?;
            }
            let after =
                format!("a crash of {} while {} had long been gone", crashed.join(", "), gone.join(", "));
            self.wait_until_serving(&gone, &after)?;
            self.pause(0..=500)?;
        }

        self.fault_all(remedy, &gone)?;
        gone.iter().for_each(|id| self.note_healed(id));
        self.wait_until_serving(&[], "the end of an outage")
    }

    fn restart(&mut self, id: &str) -> Result<(), Halt> {
        self.note_healed(id);
        Ok(self.cluster.fault(Fault::Restart, id)?)
    }
}
