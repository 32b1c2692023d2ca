//! What a request's scripts have asked about subscribers.
//!
//! Only a channel's leader knows. A run that lacks an answer guesses that there are none, and cannot commit. If that leader can run the
//! scripts itself, it is left to do so. Otherwise the answers are fetched by a read, and kept for all later runs. Nothing certifies them.

use std::collections::{BTreeMap, BTreeSet};

use skein_data::script::ScriptRun;
use skein_data::{Answer, Key, Output, Question, Step, Transaction};

use super::run::Run;
use super::{Attempt, Execution, Next, ScriptHost};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Headcounts {
    /// `None` if it was too large.
    answers: BTreeMap<(Key, Question), Option<Output>>,
    pub size_bytes: usize,
    /// What the last attempt has asked, by position.
    asked: Vec<(Key, Question)>,
    /// The last run that lacked an answer was sent to its shards all the same.
    was_sent: bool,
}

impl Headcounts {
    pub fn get(&self, key: &Key, question: &Question) -> Option<Option<Output>> {
        self.answers.get(&(key.clone(), question.clone())).cloned()
    }

    pub fn on_refused(&mut self) {
        self.asked.clear();
    }

    /// Takes the answer to any attempt, and returns whether that has brought answers.
    pub fn on_answer(&mut self, answer: &Answer) -> bool {
        let asked = std::mem::take(&mut self.asked);
        if asked.is_empty() || matches!(answer, Answer::Stale(_)) {
            return false;
        }
        self.size_bytes += answer.size_bytes();
        for (position, (key, question)) in (0..).zip(asked) {
            let found = match (answer, &question) {
                (Answer::Committed(outputs), _) => {
                    let later = &outputs[outputs.partition_point(|(at, _)| *at < position)..];
                    let mut own = later.iter().take_while(|(at, _)| *at == position).map(|(_, it)| it);
                    match question {
                        Question::Channels { .. } => {
                            Some(Output::Array(own.flat_map(Output::items).cloned().collect()))
                        }
                        _ => own.next().cloned(),
                    }
                }
                (_, Question::Channels { .. }) => None,
                _ => continue,
            };
            self.size_bytes += size_of::<(Key, Question, Output)>() + key.name.len();
            self.answers.insert((key, question), found);
        }
        true
    }
}

impl Execution {
    /// For a run that lacks answers. `used_store` says that it has read keys which may be different in the next.
    ///
    /// It is sent as a stale run if a guess may have led to its questions, or if the next run may ask others. That brings the keys' records.
    pub(super) fn find_headcounts(
        &mut self,
        mut run: Run,
        (unknown_keys, used_store): (&BTreeSet<Key>, bool),
        host: &dyn ScriptHost,
    ) -> Next {
        let Headcounts { answers, was_sent, .. } = &self.read_cache.headcounts;
        let is_for_leader =
            !was_sent && self.may_run_elsewhere(&run) && run.writes() && run.has_one_shard(host.slot_map());
        let is_unsure = !run.counts.is_first_guess() || (used_store && !answers.is_empty());
        // An attempt may fetch only its first stale key. If that were one which is known, no run would get further.
        run.ask_for(|key| is_for_leader || !self.read_cache.has(key));
        let is_sent = (is_for_leader || is_unsure) && run.first_guess(unknown_keys).is_some();
        self.read_cache.headcounts.was_sent = is_sent;
        if is_sent {
            let attempt = self.attempt(run, unknown_keys, host);
            return self.commit(attempt, host);
        }
        let asked = Vec::from_iter(std::mem::take(&mut run.counts.lacking));
        let step =
            |(position, (key, question)): (u32, (Key, Question))| Step { position, key, op: question.into() };
        let read = Transaction { steps: (0..).zip(asked.clone()).map(step).collect(), token: None };
        self.read_cache.headcounts.asked = asked;
        Next::Commit(Attempt { script_run: Some(ScriptRun::default()), ..read.into() })
    }
}
