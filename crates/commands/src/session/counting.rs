//! Counts the subscribers for each `PUBLISH` of a transaction, as that starts: first this node's, and then those of the others.
//!
//! The count travels in its step, so that a token saves it with the rest of the answer.

use std::collections::VecDeque;
use std::fmt::Display;

use skein_data::{Blob, Map, Op, Step, Transaction};

use super::{Request, RequestId, Session};
use crate::NodeInfo;
use crate::census::Tally;
use crate::error::Error;
use crate::node::ScriptHost;
use crate::script::Execution;
use crate::subscribers::Search;

/// The requests that have been started, and are not ready to leave.
#[derive(Default)]
pub(super) struct Counting {
    own: Option<Box<OwnCount>>,
    /// They have a question, or all their answers.
    ready: VecDeque<(RequestId, Tally, Publisher)>,
    asking: Map<RequestId, (Tally, Publisher)>,
    pub size_bytes: usize,
}

pub(super) enum Publisher {
    Commands(Transaction),
    Script(Box<Execution>),
}

struct OwnCount {
    id: RequestId,
    transaction: Transaction,
    next_step: usize,
    search: Search,
}

impl Counting {
    pub fn ask_others(&mut self, id: RequestId, tally: Tally, publisher: Publisher) {
        self.size_bytes += tally.size_bytes;
        self.ready.push_back((id, tally, publisher));
    }
}

impl OwnCount {
    /// Returns false if the budget runs out first.
    fn finish(&mut self, host: &dyn ScriptHost, budget_bytes: &mut isize) -> bool {
        let Some(all) = host.subscribers() else { return true };
        for Step { key, op, .. } in &mut self.transaction.steps[self.next_step..] {
            if let Op::Publish(publish) = op {
                let Some(count) = self.search.total(all, (&key.name, publish.is_sharded), budget_bytes)
                else {
                    return false;
                };
                publish.receivers = count;
            }
            self.next_step += 1;
        }
        true
    }
}

fn channels(transaction: &Transaction) -> impl Iterator<Item = (Blob, bool)> {
    transaction.steps.iter().filter_map(|Step { key, op, .. }| {
        if let Op::Publish(publish) = op { Some((key.name.clone(), publish.is_sharded)) } else { None }
    })
}

impl Session {
    /// Ends a [`Request::Count`], with an answer from each other node that listens, or the reason why there is none.
    pub fn on_counted(&mut self, id: RequestId, answers: Result<Vec<Blob>, impl Display>) {
        let answers = answers.map_err(|refusal| Error::Refused(refusal.to_string()));
        let asking = self.counting.asking.remove(&id);
        super::shrink_if_sparse(&mut self.counting.asking);
        let Some((mut tally, publisher)) = asking else {
            if let Some(list) = self.interpreter.channel_list() {
                list.on_answers(id, answers);
            }
            return;
        };
        self.counting.size_bytes -= tally.size_bytes;
        match (answers, publisher) {
            (Ok(answers), publisher) => {
                tally.on_answers(&answers);
                self.counting.ask_others(id, tally, publisher);
            }
            (Err(refusal), Publisher::Commands(_)) => self.reply(id, &Err(refusal)),
            (Err(refusal), Publisher::Script(mut execution)) => {
                execution.on_count_refused(refusal);
                self.scripts.resume(id, *execution);
            }
        }
    }

    /// The next question, or a transaction that has all its counts. `None` too if a script has, and can go on.
    pub(super) fn next_counted(&mut self) -> Option<(RequestId, Request)> {
        while let Some((id, mut tally, publisher)) = self.counting.ready.pop_front() {
            if let Some(question) = tally.question() {
                self.counting.asking.insert(id, (tally, publisher));
                return Some((id, Request::Count(Box::new(question))));
            }
            self.counting.size_bytes -= tally.size_bytes;
            match publisher {
                Publisher::Commands(mut transaction) => {
                    for Step { key, op, .. } in &mut transaction.steps {
                        if let Op::Publish(publish) = op {
                            let others = tally.counts[&(key.name.clone(), publish.is_sharded)];
                            publish.receivers = publish.receivers.saturating_add(others);
                        }
                    }
                    return Some((id, Request::Run(transaction.into())));
                }
                Publisher::Script(mut execution) => {
                    self.scripts.fetched_bytes -= execution.fetched_bytes();
                    execution.on_counted(tally);
                    self.scripts.fetched_bytes += execution.fetched_bytes();
                    self.scripts.resume(id, *execution);
                }
            }
        }
        None
    }

    pub(super) fn next_counted_request(
        &mut self,
        node: &impl NodeInfo,
        budget_bytes: &mut isize,
    ) -> Option<(RequestId, Request)> {
        if self.counting.own.is_none() {
            match self.next_request(node, budget_bytes).or_else(|| self.question_of_pubsub())? {
                (id, Request::Run(attempt)) if channels(&attempt.transaction).next().is_some() => {
                    let (transaction, search) = (attempt.transaction, Search::default());
                    self.counting.own = Some(Box::new(OwnCount { id, transaction, next_step: 0, search }));
                }
                other => return Some(other),
            }
        }
        let OwnCount { id, transaction, .. } =
            *self.counting.own.take_if(|own| own.finish(node, budget_bytes))?;
        if !node.can_ask_others() {
            return Some((id, Request::Run(transaction.into())));
        }
        let tally = Tally::new(channels(&transaction), true);
        self.counting.ask_others(id, tally, Publisher::Commands(transaction));
        self.next_counted()
    }

    pub(super) fn has_counted(&self) -> bool {
        !self.counting.ready.is_empty()
    }

    fn question_of_pubsub(&mut self) -> Option<(RequestId, Request)> {
        let question = self.interpreter.channel_list()?.take_question(RequestId(self.ids_issued + 1))?;
        Some((self.issue_id(), Request::Count(Box::new(question))))
    }
}
