//! Which path each operation took through the protocol, as far as attempts, loans and deliveries show that.

use std::collections::{BTreeMap, BTreeSet};

use skein_commands::script::Attempt;
use skein_data::script::BatchRerun;
use skein_data::{Answer, Key, Op, Step};
use skein_protocol::{Delivery, Evidence, Message, Ticket, TxnId};

use crate::check::history::History;
use crate::enum_with_all::enum_with_all;

enum_with_all! {
    /// How a step came to its outcome. It may have taken several of these.
    pub(crate) enum Path {
        /// Its request has no script.
        Plain,
        /// The run at its client's node has counted.
        AsSent,
        /// The leader of the only shard has replaced that run.
        RunAgain,
        /// The hot one of several shards has.
        Decided,
        /// That gave the step's part new steps.
        Revised,
        /// Its key was lent for that.
        Lent,
        /// Several leaders have each run their members of its batch again.
        Shared,
        /// Its request had a turn.
        InTurn,
        /// It shared that with other connections' requests.
        Joint,
    }
}

#[derive(Default)]
pub(crate) struct Paths {
    /// Clients are sending pipelines. While they are not, any batch is a joint one.
    pub has_pipelines: bool,
    /// Each with the path that it takes if no leader runs it again, and whether it has shares.
    attempts: BTreeMap<Ticket, (Path, bool)>,
    lent: BTreeSet<(TxnId, Key)>,
    deliveries: BTreeMap<TxnId, Vec<Delivery>>,
}

impl Paths {
    pub(super) fn on_attempt(&mut self, ticket: Ticket, attempt: &Attempt) {
        let path = match &attempt.script_run {
            // A run that only fetches is sent like any read.
            None if attempt.transaction.steps.iter().any(|step| !step.op.uses_key()) => Path::AsSent,
            None => Path::Plain,
            Some(run) if run.turn.is_none() => Path::AsSent,
            Some(_) if attempt.transaction.is_batch() && !self.has_pipelines => Path::Joint,
            Some(_) => Path::InTurn,
        };
        let rerun = attempt.script_run.as_ref().and_then(|run| run.batch.as_deref());
        self.attempts.insert(ticket, (path, matches!(rerun, Some(BatchRerun::Shares(_)))));
    }

    pub(super) fn on_send(&mut self, message: &Message) {
        if let Message::Evidence(Evidence::Loan(loan)) = message {
            self.lent.extend(loan.keys.iter().map(|lent| (loan.id, lent.key.clone())));
        }
    }

    /// Call it once for each delivery of each shard.
    pub(super) fn on_delivery(&mut self, delivery: &Delivery) {
        self.deliveries.entry(delivery.id).or_default().push(delivery.clone());
    }

    /// Shows `note` the steps of all attempts that were not in vain.
    pub fn visit(&self, history: &History, mut note: impl FnMut(&Op, Path)) {
        // Reads need no delivery, and the steps of a move no request.
        let plain = self
            .attempts
            .iter()
            .filter(|(_, it)| it.0 == Path::Plain)
            .map(|(&it, _)| &history.calls[it as usize]);
        for call in plain.filter(|call| matches!(call.reply, Some(Ok(_)))) {
            call.transaction.steps.iter().for_each(|step| note(&step.op, Path::Plain));
        }
        for (id, deliveries) in &self.deliveries {
            let decision = &deliveries[0].decision;
            let Some(ticket) = history.ticket(*id) else {
                deliveries[0]
                    .proposed
                    .part
                    .unpack()
                    .steps
                    .iter()
                    .for_each(|step| note(&step.op, Path::Plain));
                continue;
            };
            let (path, has_shares) = self.attempts[&ticket];
            if path == Path::Plain
                || matches!(Answer::of(&decision.verdicts), Answer::Stale(_) | Answer::Postponed(_))
            {
                continue;
            }
            let parts = Vec::from_iter(
                deliveries.iter().map(|it| (it.proposed.timestamp.shard, it.proposed.part.unpack())),
            );
            // Only a new run changes what a script is expected to have seen.
            let sent = &history.calls[ticket as usize].transaction.steps;
            let is_new = |step: &Step| matches!(step.op, Op::Expect(_)) && !sent.contains(step);
            let rerun = parts.iter().any(|(_, part)| part.steps.iter().any(is_new)).then_some(match () {
                () if has_shares => Path::Shared,
                () if deliveries[0].proposed.destinations.len() == 1 => Path::RunAgain,
                () => Path::Decided,
            });
            for (shard, part) in &parts {
                let is_revised = decision.revisions.iter().any(|(revised, _)| revised == shard);
                for Step { key, op, .. } in &part.steps {
                    let is_lent = rerun.is_some()
                        && op.traits().subject != skein_data::Subject::Ending
                        && self.lent.contains(&(*id, key.clone()));
                    let paths = [
                        Some(path).filter(|&path| path != Path::AsSent || rerun.is_none()),
                        rerun,
                        is_revised.then_some(Path::Revised),
                        is_lent.then_some(Path::Lent),
                    ];
                    paths.into_iter().flatten().for_each(|path| note(op, path));
                }
            }
        }
    }
}
