//! The history of requests and replies. It checks that a request is answered once, takes effect at most once, and has no
//! effect if it was refused. For a request with scripts, that holds of each attempt and of all attempts together.

use skein_data::{Answer, Map, Part, Step, Timestamp, Transaction};
use skein_protocol::{Decision, Delivery, NodeId, Refusal, Ticket, TxnId};

use super::{CheckResult, Invariant, ensure};

#[derive(Default)]
pub(crate) struct History {
    /// By ticket.
    pub calls: Vec<Call>,
    /// When each transaction that a leader ran at once was run.
    ran_ahead: Map<(TxnId, Timestamp), u64>,
    /// The same, also for the runs that seem to have been discarded.
    runs: Map<(TxnId, Timestamp), u64>,
    attempts: Map<TxnId, Ticket>,
    last_attempts: Map<Ticket, TxnId>,
    /// The expiries that were sent out, and what those that were decided did.
    expiring: Map<TxnId, Call>,
    pub expiries: Vec<Call>,
    /// The steps of moves, which no client may notice.
    controls: std::collections::BTreeSet<TxnId>,
    /// The keys that have ever had a deadline.
    pub mortal: std::collections::BTreeSet<skein_data::Key>,
    /// For each request with scripts that has committed: how many shards have yet to apply it, and the writing steps of the rest.
    applied: Map<Ticket, (usize, Vec<Step>)>,
    /// A logical clock, which orders records that have the same simulated time.
    instant: u64,
    now_us: u64,
    pub has_moves: bool,
}

/// One request.
pub(crate) struct Call {
    pub node: NodeId,
    pub transaction: Transaction,
    pub role: CallRole,
    pub asked: u64,
    /// `u64::MAX` while there is no answer.
    pub answered: u64,
    /// The same two in simulated time.
    pub asked_us: u64,
    pub answered_us: u64,
    pub reply: Option<Result<Answer, Refusal>>,
    /// Its node died first, so its client will never know.
    pub hung_up: bool,
    /// In a load run, the time that a real client would give as its token's `SENT`.
    pub first_sent_us: Option<u64>,
    pub decided: Option<Decided>,
    /// What the replicas have decided for a batch. Only this says how many members ran if the reply was lost.
    pub batch_answers: Vec<Answer>,
    /// Under how many ids it has been multicast.
    pub multicasts: usize,
    /// Slots may have moved before its answer, so keys of different slots may have shared a shard.
    pub may_meet_move: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CallRole {
    /// A client's request that goes to the replica as it is.
    Plain,
    /// A client's request that has scripts, or asks about a token that was used for one.
    Script,
    /// The transaction that one run of such a request produced. It may carry the request, so that the leader can run it
    /// again.
    Attempt { request: Ticket, has_program: bool, lapse_us: Option<u64> },
}

/// What the replicas know of a request, and no client sees.
#[derive(Clone, Copy)]
pub(crate) struct Decided {
    /// When a replica first knew the decision, or ran the transaction.
    pub instant: u64,
    /// When a replica first knew the decision, in simulated time.
    pub at_us: u64,
    pub timestamp: Timestamp,
    /// Its `SENT` was too early or too late for it to run.
    pub expired: bool,
}

impl Call {
    pub fn writes(&self) -> bool {
        self.transaction.writes() || matches!(self.role, CallRole::Attempt { has_program: true, .. })
    }

    /// The members of its transaction, if that is a batch.
    pub fn members(&self) -> Vec<Transaction> {
        let whole = self.transaction.is_batch().then(|| Part::from(self.transaction.clone()));
        let members = whole.iter().flat_map(Part::members);
        members.map(|(_, Part { steps, token, .. })| Transaction { steps, token }).collect()
    }

    pub fn is_from_client(&self) -> bool {
        !matches!(self.role, CallRole::Attempt { .. })
    }

    /// It did not run later than this.
    pub fn ran_by_us(&self) -> u64 {
        self.decided.map_or(self.answered_us, |decided| decided.at_us.min(self.answered_us))
    }

    pub fn is_awaited(&self) -> bool {
        self.reply.is_none() && !self.hung_up
    }

    fn decide(&mut self, ticket: Ticket, id: TxnId, decided: Decided) -> CheckResult {
        let again = self.decided.replace(decided).is_some() && self.writes();
        ensure!(!again, Invariant::DefiniteOutcomes, "#{ticket} is decided a second time, as {id:?}");
        self.check_refusal(ticket)
    }

    fn check_refusal(&self, ticket: Ticket) -> CheckResult {
        let lied = matches!(self.reply, Some(Err(_))) && self.decided.is_some() && self.writes();
        ensure!(!lied, Invariant::DefiniteOutcomes, "#{ticket} was both refused and decided");
        Ok(())
    }
}

impl History {
    pub fn set_time(&mut self, now_us: u64) {
        self.now_us = now_us;
    }

    fn tick(&mut self) -> u64 {
        self.instant += 1;
        self.instant
    }

    fn call(&mut self, node: NodeId, transaction: Transaction) -> Call {
        let (asked, answered) = (self.tick(), u64::MAX);
        Call {
            node,
            transaction,
            role: CallRole::Plain,
            asked,
            answered,
            asked_us: self.now_us,
            answered_us: u64::MAX,
            reply: None,
            hung_up: false,
            first_sent_us: None,
            decided: None,
            batch_answers: Vec::new(),
            multicasts: 0,
            may_meet_move: self.has_moves,
        }
    }

    /// The role of a client's next request. A saved answer names the steps of a run, and an execution translates those.
    pub fn role_of(&self, request: &Transaction) -> CallRole {
        let token = |request: &Transaction| request.token.as_ref().map(|token| token.key.clone());
        let is_about_script = || {
            self.calls
                .iter()
                .any(|call| call.role == CallRole::Script && token(&call.transaction) == token(request))
        };
        let is_script = request.scripts().next().is_some() || (request.steps.is_empty() && is_about_script());
        if is_script { CallRole::Script } else { CallRole::Plain }
    }

    pub fn on_request(&mut self, node: NodeId, transaction: Transaction, role: CallRole) -> Ticket {
        let call = Call { role, ..self.call(node, transaction) };
        self.calls.push(call);
        self.calls.len() as Ticket - 1
    }

    pub fn on_expiring(&mut self, id: TxnId, transaction: Transaction) {
        let call = self.call(id.delegate, transaction);
        self.expiring.insert(id, call);
    }

    pub fn on_controlling(&mut self, id: TxnId, may_move: bool) {
        self.has_moves |= may_move;
        self.calls.iter_mut().for_each(|call| call.may_meet_move |= may_move && call.reply.is_none());
        self.controls.insert(id);
    }

    /// The request that `id` is an attempt at, unless it is an expiry.
    pub fn ticket(&self, id: TxnId) -> Option<Ticket> {
        self.attempts.get(&id).copied()
    }

    /// When the request behind `id` was asked. An expiry counts as asked before all others.
    pub fn asked(&self, id: TxnId) -> u64 {
        self.ticket(id).map_or(0, |ticket| self.calls[ticket as usize].asked)
    }

    pub fn last_attempt(&self, ticket: Ticket) -> Option<TxnId> {
        self.last_attempts.get(&ticket).copied()
    }

    pub fn on_multicast(&mut self, id: TxnId, ticket: Ticket) -> CheckResult {
        self.last_attempts.insert(ticket, id);
        self.calls[ticket as usize].multicasts += 1;
        if let CallRole::Attempt { request, .. } = self.calls[ticket as usize].role {
            self.last_attempts.insert(request, id);
        }
        let earlier = self.attempts.insert(id, ticket);
        ensure!(
            earlier.is_none(),
            Invariant::DefiniteOutcomes,
            "{id:?} names a second attempt, for #{ticket}"
        );
        Ok(())
    }

    pub fn on_ran_ahead(&mut self, id: TxnId, timestamp: Timestamp) {
        let instant = self.tick();
        self.ran_ahead.insert((id, timestamp), instant);
        self.runs.insert((id, timestamp), instant);
    }

    /// A dated transaction may be run before its timestamp is final. That run stands if a delivery is the first news of the outcome.
    pub fn on_delivered(&mut self, id: TxnId, timestamp: Timestamp) {
        if let Some(&instant) = self.runs.get(&(id, timestamp)) {
            self.ran_ahead.insert((id, timestamp), instant);
        }
    }

    /// The transaction is going through the multicast, so any earlier immediate run of it was discarded, even one with the
    /// same timestamp.
    pub fn on_final(&mut self, id: TxnId, timestamp: Timestamp) {
        // A script that has waited for its turn may be run before its timestamp is final.
        let role = self.ticket(id).map(|ticket| self.calls[ticket as usize].role);
        if !matches!(role, Some(CallRole::Attempt { has_program: true, .. })) {
            self.ran_ahead.remove(&(id, timestamp));
        }
    }

    pub fn on_decided(&mut self, id: TxnId, decision: &Decision) -> CheckResult {
        let (now, answer) = (self.tick(), Answer::of(&decision.verdicts));
        let instant = self.ran_ahead.get(&(id, decision.timestamp)).copied().unwrap_or(now);
        let expired = matches!(answer, Answer::TokenExpired | Answer::SentInFuture);
        let decided = Decided { instant, at_us: self.now_us, timestamp: decision.timestamp, expired };
        let expiry = self.expiring.remove(&id);
        let has_failed = expiry.is_some() && matches!(answer, Answer::Rejected(_));
        ensure!(!has_failed, Invariant::Liveness, "the expiry {id:?} gets {answer:?}");
        if let (Some(call), Answer::Committed(outputs)) = (expiry, &answer) {
            self.expiries.push(Call { answered: now, decided: Some(decided), ..call }.as_deletion(outputs));
            return Ok(());
        }
        if matches!(answer, Answer::Postponed(_)) || self.controls.contains(&id) {
            return Ok(());
        }
        let ticket = self.attempts[&id];
        let call = &mut self.calls[ticket as usize];
        call.decide(ticket, id, decided)?;
        if let Answer::Batch(answers) = &answer {
            call.batch_answers = answers.to_vec();
        }
        match call.role {
            CallRole::Attempt { request, .. } if call.writes() && !matches!(answer, Answer::Stale(_)) => {
                self.calls[request as usize].decide(request, id, decided)
            }
            _ => Ok(()),
        }
    }

    /// Called once for each delivery of each shard.
    pub fn on_applied(&mut self, Delivery { id, proposed, decision, .. }: &Delivery) {
        let Some(call) = self.ticket(*id).map(|ticket| &self.calls[ticket as usize]) else { return };
        let CallRole::Attempt { request, .. } = call.role else { return };
        if call.writes()
            && decision.verdicts.iter().all(|verdict| matches!(verdict, skein_data::Verdict::Yes(_)))
        {
            let (missing, steps) =
                self.applied.entry(request).or_insert((decision.verdicts.len(), Vec::new()));
            *missing -= 1;
            let mut own = proposed.part.unpack().steps;
            own.retain(|step| step.op.writes());
            // Every shard logs each flush of database 0. A single flush before all other steps has the same effect.
            while let Some(last) = own.iter().rposition(|step| step.op.flushes()) {
                let flush = own.remove(last);
                own.extract_if(..last, |step| step.key.database == flush.key.database).for_each(drop);
                steps.insert(0, flush);
            }
            steps.extend(own);
        }
    }

    /// The writing steps with which a request with scripts has committed, once all its shards have applied them.
    pub fn applied_steps(&self, request: Ticket) -> Option<&[Step]> {
        self.applied.get(&request).filter(|(missing, _)| *missing == 0).map(|(_, steps)| &steps[..])
    }

    pub fn on_reply(&mut self, ticket: Ticket, reply: Result<Answer, Refusal>) -> CheckResult {
        let instant = self.tick();
        let call = &mut self.calls[ticket as usize];
        ensure!(call.is_awaited(), Invariant::DefiniteOutcomes, "#{ticket} is answered twice");
        (call.reply, call.answered, call.answered_us) = (Some(reply), instant, self.now_us);
        call.check_refusal(ticket)
    }

    /// Gives up on the requests at a node that has died, and returns how many they were.
    pub fn hang_up(&mut self, node: NodeId) -> usize {
        let lost = self.calls.iter_mut().filter(|call| call.node == node && call.is_awaited());
        lost.map(|call| call.hung_up = true).count()
    }
}
