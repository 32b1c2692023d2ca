//! [Warming](Warm) the attempts that are about to end.

use skein_data::Warm;
use smallvec::SmallVec;

use super::{Attempt, Delegate};
use crate::TxnId;
use crate::warming::BATCH;

impl Delegate {
    pub fn warm(&self, ids: impl Iterator<Item = TxnId>) {
        let mut attempts = SmallVec::<[&Attempt; BATCH]>::new();
        for attempt in ids.filter_map(|id| self.sent.get(&id.sequence)) {
            Warm::ToWrite.value(&**attempt);
            attempts.push(attempt);
        }
        for (_, part) in attempts.iter().flat_map(|attempt| &attempt.job.parts) {
            Warm::ToWrite.counts(&**part);
            Warm::ToRead.value(&part.token);
        }
    }
}
