//! A frontend's part in [joint batches](JointBatch). It leaves scripts to wait for one, and drives those that it finds due, whoever has their members.
//!
//! A member keeps its ticket, and counts as a request in flight. So its connection treats it like one that waits at the delegate.

use std::collections::BTreeMap;

use skein_commands::RequestId;
use skein_commands::script::{Attempt, JointBatch, ScriptHost, WaitingScript};
use skein_data::Answer;
use skein_data::script::Turn;
use skein_protocol::{Prepared, Refusal, Ticket};

use super::{ClientId, Clients, Pending, Reply};
use crate::host::Host;

/// The owner of a joint batch's ticket.
pub(super) const NO_CLIENT: ClientId = (usize::MAX, 0);

pub(super) struct JointBatches {
    /// By the tickets of their attempts.
    in_flight: BTreeMap<Ticket, JointBatch>,
    /// Each with the reply to its attempt.
    answered: Vec<(JointBatch, Reply)>,
    /// When it next has work.
    pub due_us: u64,
}

impl JointBatches {
    pub fn new() -> Self {
        Self { in_flight: BTreeMap::new(), answered: Vec::new(), due_us: u64::MAX }
    }

    pub fn on_reply(&mut self, ticket: Ticket, reply: Reply) {
        self.answered.push((self.in_flight.remove(&ticket).expect("the ticket is a batch's"), reply));
        self.due_us = 0;
    }
}

/// Has a script wait for a joint batch in place of its `request`. Returns false if it must go alone.
pub(super) fn join<H: Host>(
    clients: &mut Clients<H>,
    ticket: Ticket,
    request: &Prepared,
    turn: Turn,
) -> bool {
    let Turn { key, began_us, joinable: Some(program), .. } = turn else { return false };
    // It would have the others refused.
    if request.shards().any(|shard| clients.failed_shards.contains(&shard)) {
        return false;
    }
    let ticket = clients.host.ticket_in_node(ticket);
    let script = WaitingScript { ticket, program, began_us, deadline: request.write_deadline(), failures: 0 };
    clients.joint.due_us = 0;
    clients.host.node().hot_keys().is_some_and(|hot| hot.waiting.push(&key, script))
}

/// Takes the next step of each batch that has had a reply or is due, and adds their attempts to `requests`.
#[cold]
pub(super) fn drive<H: Host>(clients: &mut Clients<H>, requests: &mut Vec<(Ticket, Prepared)>, now_us: u64) {
    for (mut batch, reply) in std::mem::take(&mut clients.joint.answered) {
        match reply {
            Ok(answer) => {
                batch.on_answer(answer);
                step(clients, batch, requests, now_us);
            }
            Err(refusal) => {
                // A refusal need not be every member's. But if the outcome is lost, none may be sent again.
                let reply = match refusal {
                    Refusal::OutcomeLost => Err(refusal),
                    _ => Ok(Answer::Stale(Box::default())),
                };
                let tickets = batch.disband(clients.host.node());
                answer(clients, tickets.into_iter().map(|it| (it, reply.clone())).collect(), now_us);
            }
        }
    }
    // Each connection knows whether its script may go on.
    let waiting = clients.host.node().hot_keys().map(|hot| hot.waiting.take_overdue(now_us));
    let (overdue, search_us) = waiting.unwrap_or((Vec::new(), u64::MAX));
    if !overdue.is_empty() {
        answer(
            clients,
            overdue.into_iter().map(|it| (it, Ok(Answer::Stale(Box::default())))).collect(),
            now_us,
        );
    }
    clients.joint.due_us = match JointBatch::depart(clients.host.node()) {
        Ok(batch) => {
            step(clients, batch, requests, now_us);
            now_us
        }
        Err(due_us) => due_us.min(search_us),
    };
}

fn step<H: Host>(
    clients: &mut Clients<H>,
    mut batch: JointBatch,
    requests: &mut Vec<(Ticket, Prepared)>,
    now_us: u64,
) {
    let Some(attempt) = batch.run(clients.host.node()) else {
        let answers = batch.end(clients.host.node()).into_iter();
        return answer(clients, answers.map(|(ticket, answer)| (ticket, Ok(answer))).collect(), now_us);
    };
    let ticket = clients.tickets.insert(Pending::new(NO_CLIENT, RequestId(0), now_us)) as Ticket;
    clients.host.observe(ticket, &attempt, now_us);
    let Attempt { transaction, script_run, lapse_us, .. } = attempt;
    let mut request = Prepared::new(transaction, clients.host.node().slot_map());
    request.set_script_run(script_run);
    request.set_write_deadline(batch.deadline());
    request.set_guards_lapse(lapse_us);
    clients.joint.in_flight.insert(ticket, batch);
    requests.push((ticket, request));
}

fn answer<H: Host>(clients: &mut Clients<H>, replies: Vec<(Ticket, Reply)>, now_us: u64) {
    let own = clients.host.pass_to_other_frontends(replies);
    clients.reply_all(own, None, now_us);
}
