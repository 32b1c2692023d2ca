//! The replies to a run's `PUBLISH` calls.
//!
//! Only the client's node can count subscribers. A run that lacks the counts of [other nodes](Others) is repeated with them.
//!
//! When it lets a leader run the scripts again, it adds the counts that they have used
//! to the program. A channel's name may change from run to run, so it also adds [excerpts](Excerpt) of the subscriptions. A leader that
//! needs a count which follows from neither gives up.
//!
//! All this takes the place of the first script's key, which is empty. A leader of 0.2.0 ignores that, and counts 0.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skein_data::script::Source;
use skein_data::{Blob, Key, Level, Op, Step, Transaction};

use super::run::Run;
use super::{Execution, Next};
use crate::census::{ChannelId, Tally};
use crate::error::Error;
use crate::limits::{MAX_SCRIPT_FETCH_BYTES, MAX_SCRIPT_RUNS};
use crate::node::ScriptHost;
use crate::subscribers::Excerpt;

/// No more are made.
const MAX_EXCERPTS: usize = 4;

/// What a request has learned of the subscribers of other nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Others {
    /// If not, they count as none.
    are_asked: bool,
    learned: Option<Arc<Learned>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Learned {
    counts: BTreeMap<ChannelId, u32>,
    /// The latest come first.
    excerpts: Vec<Excerpt>,
    tallies: u32,
    size_bytes: usize,
    /// Why tallies have failed. The second ends the request.
    refusals: Vec<Error>,
}

impl Others {
    pub fn size_bytes(&self) -> usize {
        self.learned.as_ref().map_or(0, |learned| learned.size_bytes)
    }

    pub fn was_refused(&self) -> bool {
        self.learned.as_ref().is_some_and(|learned| !learned.refusals.is_empty())
    }
}

impl Execution {
    pub(crate) fn count_others(&mut self) {
        self.others.are_asked = true;
    }

    fn learned(&mut self) -> &mut Learned {
        Arc::make_mut(self.others.learned.get_or_insert_default())
    }

    /// For a run that has lacked counts, after a tally has failed. A wrong guess may have led to that shard, so guesses are checked first.
    pub(super) fn prepare_count(
        &mut self,
        mut run: Run,
        unknown_keys: &BTreeSet<Key>,
        host: &dyn ScriptHost,
    ) -> Next {
        if run.first_guess(unknown_keys).is_none() {
            return Next::Count(run.counts.lacking);
        }
        run.ask_for(|key| unknown_keys.contains(key));
        let attempt = self.attempt(run, unknown_keys, host);
        self.commit(attempt, host)
    }

    /// What to ask for a [`Next::Count`](super::Next::Count).
    pub(crate) fn tally(&mut self, channels: Vec<ChannelId>, host: &dyn ScriptHost) -> Result<Tally, Error> {
        let learned = self.learned();
        if let Some(refusal) = learned.refusals.get(1) {
            return Err(refusal.clone());
        } else if learned.tallies >= MAX_SCRIPT_RUNS || learned.size_bytes > MAX_SCRIPT_FETCH_BYTES {
            return Err(Error::Refused("the channels that it counts keep changing".into()));
        }
        Ok(Tally::new(channels, true).with_excerpts(MAX_EXCERPTS, host.slot_map()))
    }

    pub(crate) fn on_counted(&mut self, Tally { counts, excerpts, size_bytes, .. }: Tally) {
        let learned = self.learned();
        learned.counts.extend(counts);
        learned.excerpts.splice(..0, excerpts.into_iter().flatten());
        learned.excerpts.truncate(2 * MAX_EXCERPTS);
        (learned.tallies, learned.size_bytes) = (learned.tallies + 1, learned.size_bytes + size_bytes);
        // Names may come from the store or from the time, which must then stand still.
        let is_repeated = learned.tallies > 1;
        self.read_cache.ignores_store |= is_repeated;
        self.is_fetching = true;
    }

    pub(crate) fn on_count_refused(&mut self, refusal: Error) {
        self.learned().refusals.push(refusal);
        (self.read_cache.ignores_store, self.was_refused) = (true, true);
    }
}

#[derive(Default)]
pub(super) struct Counts {
    /// By channel, and whether that is a shard channel.
    known: BTreeMap<(Blob, bool), u32>,
    excerpts: Vec<Excerpt>,
    others: Others,
    /// Nobody has asked the others about these. If there are any, the run must not commit.
    pub lacking: Vec<ChannelId>,
    /// The work that may yet be spent on counting.
    pub budget_bytes: isize,
}

fn is_script(step: &Step) -> bool {
    matches!(step.op, Op::Eval(_))
}

impl Counts {
    /// Those that have come with `program`.
    pub fn of(program: &Transaction, others: &Others, budget_bytes: isize) -> Self {
        let sent = program.steps.iter().find(|step| is_script(step)).map(|step| &step.key.name);
        let (known, excerpts) = sent.and_then(|bytes| postcard::from_bytes(bytes).ok()).unwrap_or_default();
        Self { known, excerpts, others: others.clone(), lacking: Vec::new(), budget_bytes }
    }

    pub fn get(&mut self, source: &dyn Source, channel: Blob, is_sharded: bool) -> Option<u32> {
        let (id, budget_bytes) = ((channel, is_sharded), &mut self.budget_bytes);
        let count = self
            .known
            .get(&id)
            .copied()
            .or_else(|| self.excerpts.iter().find_map(|it| it.count((&id.0, is_sharded), budget_bytes)))
            .or_else(|| {
                let others = self.others.learned.as_ref().and_then(|learned| {
                    let near =
                        || learned.excerpts.iter().find_map(|it| it.count((&id.0, is_sharded), budget_bytes));
                    learned.counts.get(&id).copied().or_else(near)
                });
                self.lacking.extend((self.others.are_asked && others.is_none()).then(|| id.clone()));
                Some(source.receivers(&id.0, is_sharded, budget_bytes)?.saturating_add(others.unwrap_or(0)))
            })?;
        self.known.insert(id, count);
        Some(count)
    }

    /// Whether any leader would count right, or give up.
    pub fn can_go_with(&self, program: &Transaction, host: &dyn ScriptHost) -> bool {
        if !self.lacking.is_empty() {
            return false;
        }
        self.known.is_empty()
            || program.scripts().all(|eval| eval.level >= Level::THIRD)
            || host.subscribers().is_none_or(|all| all.is_empty())
            || host.peers_can_read(Level::THIRD)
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
            excerpts.extend(uncovered.and_then(|channel| {
                let own = all.excerpt(channel)?;
                let Some(learned) = &self.others.learned else { return Some(own) };
                learned.excerpts.iter().find(|it| it.covers(channel))?.clone().plus(&own)
            }));
        }
        let bytes = postcard::to_stdvec(&(&self.known, excerpts)).expect("a vector has room");
        let script = Arc::make_mut(&mut program).steps.iter_mut().find(|step| is_script(step));
        script.expect("a script has counted").key.name = bytes.into();
        program
    }
}
