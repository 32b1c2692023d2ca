//! [Warming](Warm) what the next steps of some transactions will touch.

use skein_data::{Part, Warm};
use smallvec::SmallVec;

use super::{Open, Queues};
use crate::TxnId;
use crate::learner::Learned;
use crate::warming::{BATCH, MAX_STEPS, warm_shared, warm_values};

impl Queues<'_> {
    /// For a part that is about to arrive, and whose steps are warm.
    pub fn warm_arrival(&self, part: &Part) {
        warm_values(part);
        self.overlay.warm_index(part);
    }

    pub fn warm_open<'a>(&self, learned: impl Iterator<Item = &'a (TxnId, Learned)>) {
        let mut all = SmallVec::<[(&Open, bool); BATCH]>::new();
        for (id, learned) in learned {
            if let Some(open) = self.open.get(id) {
                Warm::ToWrite.value(open);
                all.push((open, !matches!(learned, Learned::Final(_))));
            }
        }
        let running = || all.iter().filter(|(_, runs)| *runs).map(|(open, _)| open);
        all.iter().for_each(|(open, _)| self.conflicts.warm_lock(open.lock));
        for open in running() {
            warm_shared(&open.part);
            open.kept_run.iter().for_each(|kept| Warm::ToWrite.value(&kept.run.writes[..]));
        }
        all.iter().for_each(|(open, _)| Warm::ToRead.value(self.conflicts.claims(open.lock)));
        running().for_each(|open| Warm::ToRead.value(&open.part.steps[..]));
        for &(open, runs) in &all {
            for &(row, _) in self.conflicts.claims(open.lock).iter().take(MAX_STEPS) {
                self.conflicts.warm_queue(row);
                if runs {
                    self.overlay.warm(row);
                }
            }
        }
    }
}
