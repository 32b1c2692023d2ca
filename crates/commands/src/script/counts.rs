//! The replies to a run's `PUBLISH` calls.
//!
//! Only the client's node can count its subscribers. So when it lets a leader run the scripts again, it adds the counts that they have used
//! to the program, as steps that are never run. A leader that needs another count gives up.

use std::collections::BTreeMap;
use std::sync::Arc;

use skein_data::script::Source;
use skein_data::{Blob, Key, Level, Op, Publish, Step, Transaction};

/// Marks those steps.
const POSITION: u32 = u32::MAX;

/// No more are sent.
const MAX_SENT: usize = 16;

#[derive(Default)]
pub(super) struct Counts {
    /// By channel, and whether that is a shard channel.
    known: BTreeMap<(Blob, bool), u32>,
    /// The work that may yet be spent on counting.
    pub budget_bytes: isize,
}

impl Counts {
    /// Those that have come with `program`, and its other steps.
    pub fn split_from(program: &Transaction, budget_bytes: isize) -> (Self, &[Step]) {
        let (mut known, mut steps) = (BTreeMap::new(), &program.steps[..]);
        while let [others @ .., Step { position: POSITION, key, op: Op::Publish(publish) }] = steps {
            known.insert((key.name.clone(), publish.is_sharded), publish.receivers);
            steps = others;
        }
        (Self { known, budget_bytes }, steps)
    }

    pub fn get(&mut self, source: &dyn Source, channel: Blob, is_sharded: bool) -> Option<u32> {
        let id = (channel, is_sharded);
        let count = self
            .known
            .get(&id)
            .copied()
            .or_else(|| source.receivers(&id.0, is_sharded, &mut self.budget_bytes))?;
        self.known.insert(id, count);
        Some(count)
    }

    /// A leader of an earlier level would run the added steps.
    pub fn can_go_with(&self, program: &Transaction) -> bool {
        self.known.is_empty() || program.scripts().all(|eval| eval.level >= Level::THIRD)
    }

    pub fn added_to(&self, program: &Arc<Transaction>) -> Arc<Transaction> {
        let mut program = program.clone();
        for (&(ref channel, is_sharded), &receivers) in self.known.iter().take(MAX_SENT) {
            let op = Op::Publish(Box::new(Publish { message: Blob::default(), is_sharded, receivers }));
            Arc::make_mut(&mut program).steps.push(Step {
                position: POSITION,
                key: Key::data(channel.clone()),
                op,
            });
        }
        program
    }
}
