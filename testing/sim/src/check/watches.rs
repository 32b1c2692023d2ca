//! A guarded transaction does not commit if its key has been written since the `WATCH`, even if the key is as it was.
//!
//! The reference model in [`serializability`](super::serializability) compares versions with the product's own code, so it
//! misses what that misses. This checker goes by the times of the clients' requests, and takes what a `WATCH` returns for an
//! opaque name.

use skein_data::{
    Answer, Condition, Databases, Key, Map, Op, Output, Part, Space, Step, Verdict, Watched, Write,
};
use skein_protocol::Delivery;

use super::history::Call;
use super::{CheckResult, Invariant, ensure};

#[derive(Default)]
pub(crate) struct Watches {
    /// When a client was first given each name for a key.
    answered: Map<(Key, Watched), u64>,
    /// For each key, when the youngest of the requests that have written it was asked.
    written: Map<Key, u64>,
}

impl Watches {
    pub fn on_answered(&mut self, call: &Call) {
        let Some(Ok(Answer::Committed(outputs))) = &call.reply else { return };
        // A token may repeat an old answer.
        if !call.is_from_client() || call.transaction.token.is_some() {
            return;
        }
        for (position, output) in outputs {
            if let Output::Version(watched) = output {
                let key = call.transaction.steps[*position as usize].key.clone();
                self.answered.entry((key, *watched)).or_insert(call.answered);
            }
        }
    }

    /// Called once for each delivery, in the order of its shard's log. `served` are the keys that the shard has and owns.
    /// Any others are copies that a move has made or left, and their owner has the same flush at its own place in the order.
    pub fn on_delivery<'a>(
        &mut self,
        delivery: &Delivery,
        asked: u64,
        writes: &'a [Write],
        served: impl Iterator<Item = &'a Key>,
    ) -> CheckResult {
        for Step { key, op, .. } in accepted_steps(delivery) {
            let Op::Guard(Condition::Unchanged(watched)) = op else { continue };
            let Some(answered) = self.answered.get(&(key.clone(), watched)) else { continue };
            ensure!(
                self.written.get(&key).is_none_or(|written| written < answered),
                Invariant::Watches,
                "{:?} passes its guard, although {key:?} was written after it was watched",
                delivery.id
            );
        }
        let databases = Databases::flushed_by(writes);
        let flushed = (!databases.is_empty())
            .then_some(served)
            .into_iter()
            .flatten()
            .filter(|key| databases.contains(key.database));
        for key in writes.iter().map(|(key, _)| key).chain(flushed).filter(|key| key.space == Space::Data) {
            let written = self.written.entry(key.clone()).or_default();
            *written = asked.max(*written);
        }
        Ok(())
    }
}

/// The steps of the part, or of those members of a batch, on which the shard has voted yes.
fn accepted_steps(Delivery { proposed, decision, .. }: &Delivery) -> Vec<Step> {
    let part: Part = proposed.part.unpack();
    match proposed.own_verdict(decision) {
        Verdict::Yes(_) => part.steps,
        Verdict::Batch(batch) => {
            let members = part.members().zip(&batch.members);
            let accepted = members.filter(|(_, voted)| matches!(voted.verdict, Verdict::Yes(_)));
            accepted.flat_map(|((_, member), _)| member.steps).collect()
        }
        _ => Vec::new(),
    }
}
