//! Clients that confirm their own reads, with the real [`Tally`].
//!
//! As with Skein's client, one tally serves all reads of a shard, and a read that stays unconfirmed is made again without witnesses. These
//! clients reach every process that runs, whatever is cut, and also those that have been replaced.

use std::collections::BTreeMap;

use skein_data::{Answer, ShardId, Transaction};
use skein_protocol::{NodeId, Tally, Term, Ticket};

use super::predecessor::spare;
use super::{Event, Input, Topic, World};
use crate::check::CheckResult;
use crate::check::history::CallRole;

/// Longer than an election, so that late witnesses are heard too.
const PATIENCE_US: u64 = 300_000;

#[derive(Default)]
pub(super) struct Witnessing {
    tallies: BTreeMap<ShardId, Tally>,
    /// The reads that have no reply yet, each with the first question that counts for it.
    sent: BTreeMap<Ticket, u64>,
    unconfirmed: BTreeMap<(ShardId, Ticket), (u64, Term, Answer)>,
}

pub(super) enum WitnessEvent {
    /// The question with this number reaches a machine.
    Question(NodeId, u64),
    GiveUp(ShardId, Ticket),
}

impl Witnessing {
    pub fn has(&self, ticket: Ticket) -> bool {
        self.sent.contains_key(&ticket)
    }

    pub fn on_reply(&mut self, ticket: Ticket) {
        self.sent.remove(&ticket);
    }
}

impl World {
    /// As [`submit`](Self::submit), for a client that is going to [ask witnesses](Self::ask_witness). The request takes `transit_us`.
    pub fn submit_witnessed(
        &mut self,
        node: NodeId,
        transaction: Transaction,
        transit_us: u64,
    ) -> Option<Ticket> {
        let ticket = self.submit_after(transit_us, node, transaction)?;
        if self.checkers.history.calls[ticket as usize].role == CallRole::Plain {
            let question = self.witnessing.tallies.entry(node.shard).or_default().next_question();
            self.witnessing.sent.insert(ticket, question);
        }
        Some(ticket)
    }

    /// Sends a question, which takes `transit_us`. Its answer takes no time.
    pub fn ask_witness(&mut self, machine: NodeId, transit_us: u64) {
        let question = self.witnessing.tallies.entry(machine.shard).or_default().ask();
        self.event_queue
            .add(self.now_us + transit_us, Event::Witness(WitnessEvent::Question(machine, question)));
    }

    /// Asks every machine of a shard.
    pub(crate) fn ask_witnesses(&mut self, shard: ShardId, mut transit_us: impl FnMut() -> u64) {
        self.replicas_of(shard)
            .chain([spare(shard)])
            .for_each(|machine| self.ask_witness(machine, transit_us()));
    }

    pub(super) fn on_unconfirmed(
        &mut self,
        node: NodeId,
        ticket: Ticket,
        answer: Answer,
        term: Term,
    ) -> CheckResult {
        self.trace(node, Topic::Client, || format!("leaves #{ticket} to its witnesses"));
        let question =
            self.witnessing.sent.remove(&ticket).expect("only a witnessed read is left unconfirmed");
        self.witnessing.unconfirmed.insert((node.shard, ticket), (question, term, answer));
        self.event_queue
            .add(self.now_us + PATIENCE_US, Event::Witness(WitnessEvent::GiveUp(node.shard, ticket)));
        self.answer_confirmed(node.shard)
    }

    pub(super) fn on_witness_event(&mut self, event: WitnessEvent) -> CheckResult {
        match event {
            WitnessEvent::Question(machine, question) => {
                let process = self.clocks_if_awake(machine).and(self.machine(machine).process.as_ref());
                if let Some(testimony) = process.and_then(|it| it.replica.try_borrow_mut().ok()?.testimony())
                {
                    self.witnessing.tallies.entry(machine.shard).or_default().hear(question, testimony);
                }
                self.answer_confirmed(machine.shard)
            }
            WitnessEvent::GiveUp(shard, ticket) => {
                let call = &self.checkers.history.calls[ticket as usize];
                if self.witnessing.unconfirmed.remove(&(shard, ticket)).is_some() && call.is_awaited() {
                    self.input(0, call.node, Input::Request(ticket, call.transaction.clone()));
                }
                Ok(())
            }
        }
    }

    fn answer_confirmed(&mut self, shard: ShardId) -> CheckResult {
        let Witnessing { tallies, unconfirmed, .. } = &mut self.witnessing;
        let confirmed = unconfirmed.extract_if((shard, 0)..(shard, Ticket::MAX), |_, (question, term, _)| {
            tallies[&shard].confirms(*term, *question)
        });
        for ((_, ticket), (.., answer)) in Vec::from_iter(confirmed) {
            let call = &self.checkers.history.calls[ticket as usize];
            if call.is_awaited() {
                self.answer(call.node, ticket, Ok(answer))?;
            }
        }
        Ok(())
    }
}
