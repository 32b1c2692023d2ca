//! What one run is told about subscribers.
//!
//! A node that lets a leader run the scripts again adds the replies to their `PUBLISH` calls to the program, in the place of the first
//! script's key, which is empty. The leader counts for other channels of its own shard, and gives up if it needs any more.
//!
//! At level 3 only the client's node counts, and only its own subscribers. A channel's name may change from run to run, so there it also
//! adds [excerpts](Excerpt) of its subscriptions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skein_data::limits::{MAX_KEY_BYTES, MAX_TRANSACTION_BYTES};
use skein_data::script::Source;
use skein_data::{Blob, Key, Level, Op, Output, Question, Step, Transaction};

use crate::node::ScriptHost;
use crate::subscribers::Excerpt;

/// One read asks no more.
const MAX_QUESTIONS: usize = MAX_TRANSACTION_BYTES / MAX_KEY_BYTES;

/// No more are made.
const MAX_EXCERPTS: usize = 4;

#[derive(Default)]
pub(super) struct Counts {
    /// By channel, and whether that is a shard channel.
    known: BTreeMap<(Blob, bool), u32>,
    excerpts: Vec<Excerpt>,
    /// The first of the questions whose answers it has [guessed](super::headcounts).
    pub lacking: BTreeSet<(Key, Question)>,
    /// How many steps came before the first of those. `None` if a guess of a key or a list may have led to it.
    pub lacking_at: Option<usize>,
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
        Self { known, excerpts, lacking: BTreeSet::new(), lacking_at: None, budget_bytes }
    }

    /// Whether the run has asked nothing.
    pub fn is_empty(&self) -> bool {
        self.known.is_empty() && self.lacking.is_empty()
    }

    /// Whether the run's first guess was a count.
    pub fn is_first_guess(&self) -> bool {
        !self.lacking.is_empty() && self.lacking_at.is_some()
    }

    /// The reply to a `PUBLISH`.
    pub fn receivers(&mut self, source: &dyn Source, channel: Blob, is_sharded: bool) -> u32 {
        let id = (channel, is_sharded);
        if !self.known.contains_key(&id)
            && let Some(Some(Output::Integer(count))) =
                self.ask(source, &Key::data(id.0.clone()), &Question::Receivers { is_sharded })
        {
            self.known.insert(id.clone(), count.try_into().unwrap_or(u32::MAX));
        }
        self.known.get(&id).copied().unwrap_or(0)
    }

    /// The output of a step of `PUBSUB`, unless that is too large.
    pub fn answer(&mut self, source: &dyn Source, step: &Step) -> Option<Output> {
        let question = Step::question(std::slice::from_ref(step))?;
        self.ask(source, &step.key, &question).unwrap_or_else(|| Some(question.nobody()))
    }

    fn ask(&mut self, source: &dyn Source, key: &Key, question: &Question) -> Option<Option<Output>> {
        let answer = source.headcount(key, question, &mut self.budget_bytes);
        if answer.is_none() && self.lacking.len() < MAX_QUESTIONS {
            self.lacking.insert((key.clone(), question.clone()));
        }
        answer
    }

    /// The reply to a `PUBLISH` at level 3.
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
        let is_local = program.scripts().all(|eval| eval.level < Level::DATABASES);
        for _ in (0..MAX_EXCERPTS).filter(|_| is_local) {
            let uncovered = channels.find(|&channel| !excerpts.iter().any(|it| it.covers(channel)));
            excerpts.extend(uncovered.and_then(|channel| all.excerpt(channel)));
        }
        let bytes = postcard::to_stdvec(&(&self.known, excerpts)).expect("a vector has room");
        let script = Arc::make_mut(&mut program).steps.iter_mut().find(|step| is_script(step));
        script.expect("a script has counted").key.name = bytes.into();
        program
    }
}
