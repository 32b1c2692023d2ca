//! The replies to a run's `PUBLISH` calls.
//!
//! Only the client's node can count its subscribers. So when it lets a leader run the scripts again, it adds the counts that they have used
//! to the program. A channel's name may change from run to run, so it also adds [excerpts](Excerpt) of its subscriptions. A leader that
//! needs a count which follows from neither gives up.
//!
//! All this takes the place of the first script's key, which is empty.

use std::collections::BTreeMap;
use std::sync::Arc;

use skein_data::script::Source;
use skein_data::{Blob, Op, Step, Transaction};

use crate::node::ScriptHost;
use crate::subscribers::Excerpt;

/// No more are made.
const MAX_EXCERPTS: usize = 4;

#[derive(Default)]
pub(super) struct Counts {
    /// By channel, and whether that is a shard channel.
    known: BTreeMap<(Blob, bool), u32>,
    excerpts: Vec<Excerpt>,
    /// The work that may yet be spent on counting.
    pub budget_bytes: isize,
}

fn is_script(step: &Step) -> bool {
    matches!(step.op, Op::Eval(_))
}

impl Counts {
    /// Those that have come with `program`.
    pub fn of(program: &Transaction, budget_bytes: isize) -> Self {
        let sent = program.steps.iter().find(|step| is_script(step)).map(|step| &step.key.name);
        let (known, excerpts) = sent.and_then(|bytes| postcard::from_bytes(bytes).ok()).unwrap_or_default();
        Self { known, excerpts, budget_bytes }
    }

    pub fn get(&mut self, source: &dyn Source, channel: Blob, is_sharded: bool) -> Option<u32> {
        let (id, budget_bytes) = ((channel, is_sharded), &mut self.budget_bytes);
        let count = self
            .known
            .get(&id)
            .copied()
            .or_else(|| self.excerpts.iter().find_map(|it| it.count((&id.0, is_sharded), budget_bytes)))
            .or_else(|| source.receivers(&id.0, is_sharded, budget_bytes))?;
        self.known.insert(id, count);
        Some(count)
    }

    pub fn added_to(&self, program: &Arc<Transaction>, host: &dyn ScriptHost) -> Arc<Transaction> {
        let (mut program, mut excerpts) = (program.clone(), Vec::<Excerpt>::new());
        if self.known.is_empty() {
            return program;
        }
        let all = host.subscribers().cloned().unwrap_or_default();
        let mut channels = self.known.keys().map(|(name, is_sharded)| (name, *is_sharded));
        for _ in 0..MAX_EXCERPTS {
            let uncovered = channels.find(|&channel| !excerpts.iter().any(|it| it.covers(channel)));
            excerpts.extend(uncovered.and_then(|channel| all.excerpt(channel)));
        }
        let bytes = postcard::to_stdvec(&(&self.known, excerpts)).expect("a vector has room");
        let script = Arc::make_mut(&mut program).steps.iter_mut().find(|step| is_script(step));
        script.expect("a script has counted").key.name = bytes.into();
        program
    }
}
