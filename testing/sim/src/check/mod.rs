//! One checker for each invariant. They watch the replicas from outside, through their effects and their status.

pub(crate) mod abandoned;
pub(crate) mod agreement;
pub(crate) mod changes;
mod deletions;
pub(crate) mod durability;
pub(crate) mod genuineness;
mod hidden;
pub(crate) mod history;
pub(crate) mod lifetimes;
pub(crate) mod memory;
pub(crate) mod offers;
mod order;
mod owners;
pub(crate) mod plain;
mod procedures;
pub(crate) mod replication;
mod rosters;
pub(crate) mod scratch;
mod scripts;
pub(crate) mod serializability;
pub(crate) mod stream_ids;
pub(crate) mod tokens;
pub(crate) mod verdicts;
pub(crate) mod watches;

use skein_data::{Answer, Transaction};
use skein_protocol::{Delivery, Event, NodeId, Outcome, Refusal, Settings, Ticket, TxnId};

use self::abandoned::Abandoned;
use self::agreement::Agreement;
use self::durability::Finality;
use self::genuineness::Genuineness;
use self::history::{CallRole, History};
use self::lifetimes::Lifetimes;
use self::order::Order;
use self::owners::Owners;
use self::replication::Replication;
use self::rosters::Rosters;
use self::tokens::Tokens;
use self::verdicts::Verdicts;
use self::watches::Watches;

/// A property that every run must have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Invariant {
    /// All nodes that know a transaction's final timestamp or outcome agree on it.
    Agreement,
    /// A part gets the verdict that its shard voted, wherever it is certified in the order of the log.
    StableVerdicts,
    /// Conflicting transactions take effect in the order of their final timestamps.
    Order,
    /// Committed blocks and final timestamps survive any election.
    Durability,
    /// A ballot has one leader, and a shard's replicas apply the same deliveries.
    Replication,
    /// A request is answered once, takes effect at most once, and never if it was refused.
    DefiniteOutcomes,
    /// A write without a token does not overwrite one that was sent long after it.
    AbandonedWrites,
    /// The clients' history is that of a single node that ran each request at some instant between its submission and its
    /// reply.
    StrictSerializability,
    /// A guarded transaction does not commit if its key has been written since the `WATCH`.
    Watches,
    /// A token runs at most once, always gets the same answer, and does not expire early.
    Tokens,
    /// A key with a lifetime does not end early, is not seen late, and leaves nothing behind.
    Lifetimes,
    /// A reader gets every change once, in an order that rebuilds the data, and a mark respects real time.
    Changes,
    /// The lists of shards form one sequence, in which no change undoes another.
    Rosters,
    /// Only a transaction's destinations and its delegate hear of it.
    Genuineness,
    /// Once the faults stop, everything finishes.
    Liveness,
    /// Logs and queues stay within their limits, and what has ended is forgotten.
    BoundedMemory,
    /// Soon after a fault under load, latency is back within its bound.
    Recovery,
    /// Under overload the cluster goes on answering at nearly its capacity, and it does not refuse a fixed crowd.
    Goodput,
    /// Requests that need no failed shard, no key in doubt and no hot key are answered promptly.
    Bystanders,
    /// No leader is replaced merely because there is too much to do.
    StableLeaders,
    /// The work in one turn of an event loop, and for one request, does not grow with the backlog.
    BoundedWork,
    /// The real log and store hold what they were given, and are given up only if their disk is damaged.
    Storage,
    /// A shard serves while a minority of its disks stay full, hung or damaged.
    Availability,
    /// No assertion fails.
    NoPanic,
}

impl Invariant {
    /// Whether it is only a bound on how fast a load run is served.
    pub(crate) fn is_about_speed(self) -> bool {
        matches!(self, Self::Recovery | Self::Goodput | Self::Bystanders)
    }
}

/// A broken invariant.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{invariant:?}: {evidence}")]
pub struct Violation {
    /// Which one.
    pub invariant: Invariant,
    /// What was seen.
    pub evidence: String,
}

pub(crate) type CheckResult<T = ()> = Result<T, Violation>;

macro_rules! ensure {
    ($holds:expr, $invariant:expr, $($evidence:tt)*) => {
        let holds: bool = $holds;
        if !holds {
            return Err($crate::check::Violation { invariant: $invariant, evidence: format!($($evidence)*) });
        }
    };
}
pub(crate) use ensure;

/// The checkers that have state.
pub(crate) struct Checkers {
    pub abandoned: Abandoned,
    pub agreement: Agreement,
    /// `None` unless the run has a reader.
    pub changes: Option<changes::Changes>,
    /// The attempts at marks, which may be given up like reads.
    marks: Vec<TxnId>,
    pub finality: Finality,
    pub genuineness: Genuineness,
    pub history: History,
    pub lifetimes: Lifetimes,
    pub order: Order,
    owners: Owners,
    pub replication: Replication,
    rosters: Rosters,
    pub tokens: Tokens,
    pub verdicts: Verdicts,
    pub watches: Watches,
}

impl Checkers {
    pub fn new(settings: &Settings) -> Self {
        Self {
            abandoned: Abandoned::new(settings),
            agreement: Agreement::default(),
            changes: None,
            marks: Vec::new(),
            finality: Finality::default(),
            genuineness: Genuineness::new(settings.slots.clone()),
            history: History::default(),
            lifetimes: Lifetimes::new(&settings.slots),
            order: Order::new(settings),
            owners: Owners::default(),
            replication: Replication::new(settings.slots.shards()),
            rosters: Rosters::default(),
            tokens: Tokens::new(settings.keep_tokens_ms),
            verdicts: Verdicts::new(settings),
            watches: Watches::default(),
        }
    }

    pub fn on_request(
        &mut self,
        node: NodeId,
        transaction: &Transaction,
        role: CallRole,
        true_wall_us: u64,
    ) -> Ticket {
        self.lifetimes.on_request(true_wall_us);
        // Only a script's attempts say which shards it concerns.
        let nothing = Transaction::default();
        self.genuineness.on_request(node, if role == CallRole::Script { &nothing } else { transaction });
        self.history.on_request(node, transaction.clone(), role)
    }

    pub fn on_reply(
        &mut self,
        ticket: Ticket,
        reply: Result<Answer, Refusal>,
        true_wall_us: u64,
    ) -> CheckResult {
        if let Ok(answer) = &reply {
            let call = &self.history.calls[ticket as usize];
            let asked = &call.transaction;
            let owners = |key: &_| self.owners.since(ticket, key, &self.verdicts.slots);
            if call.is_from_client() {
                self.tokens.on_answer(
                    ticket,
                    self.history.last_attempt(ticket),
                    asked,
                    answer,
                    true_wall_us,
                )?;
            }
            if let Answer::Batch(answers) = answer {
                for (member, answer) in call.members().iter().zip(answers) {
                    self.tokens.on_answer(
                        ticket,
                        self.history.last_attempt(ticket),
                        member,
                        answer,
                        true_wall_us,
                    )?;
                    self.lifetimes.on_answer(ticket, member, answer, owners)?;
                }
            }
            // If its leader has run the request again, the outputs name that run's steps. They are checked in the client's answer.
            let may_have_rerun = matches!(call.role, CallRole::Attempt { has_program: true, .. });
            if !(may_have_rerun && matches!(answer, Answer::Committed(_))) {
                self.lifetimes.on_answer(ticket, asked, answer, owners)?;
            }
            // A script whose keys have moved is told nothing but to run again.
            let is_told_nothing = matches!(answer, Answer::Stale(snapshots) if snapshots.is_empty());
            if let Some(id) =
                self.history.last_attempt(ticket).filter(|&id| self.is_read(id) && !is_told_nothing)
            {
                self.agreement.on_read_answered(id)?;
            }
        }
        self.history.on_reply(ticket, reply)?;
        self.watches.on_answered(&self.history.calls[ticket as usize]);
        Ok(())
    }

    pub fn on_event(&mut self, node: NodeId, event: &Event) -> CheckResult {
        match event {
            Event::Elected(ballot) => {
                self.finality.on_elected(node.shard, *ballot);
                self.replication.on_elected(node, *ballot)
            }
            Event::Multicast(id, ticket) => {
                self.genuineness.on_multicast(*id, *ticket);
                self.history.on_multicast(*id, *ticket)
            }
            Event::Marked(_, counter) => {
                self.changes
                    .iter_mut()
                    .zip(counter)
                    .for_each(|(changes, &counter)| changes.on_marked(counter));
                let is_it = |id: &TxnId| {
                    id.delegate == node && counter.is_some() && self.agreement.counter(*id) == *counter
                };
                // Two marks can share a counter, and the event does not say which it is.
                match Vec::from_iter(self.marks.iter().copied().filter(is_it))[..] {
                    [id] => self.agreement.on_read_answered(id),
                    _ => Ok(()),
                }
            }
            Event::Failing(ticket, key) => self.genuineness.on_failing(*ticket, key),
            Event::Unanswerable(ticket) => self.on_unanswerable(ticket),
            Event::Controlling(id, control) => {
                self.on_controlling(*id, control);
                Ok(())
            }
            Event::Expiring(id, transaction) => {
                self.genuineness.on_expiring(*id, transaction);
                self.history.on_expiring(*id, transaction.clone());
                Ok(())
            }
            Event::Final(id, timestamp) | Event::Delivered(id, timestamp) => {
                if matches!(event, Event::Final(..)) {
                    self.history.on_final(*id, *timestamp);
                } else {
                    self.history.on_delivered(*id, *timestamp);
                }
                self.genuineness
                    .destinations(*id)
                    .for_each(|shard| self.finality.on_final(shard, *timestamp));
                self.agreement.on_final(node, *id, *timestamp)
            }
            Event::Learned(id, outcome) => self.on_outcome(node, *id, outcome),
            Event::RanAhead(id, timestamp) => {
                self.history.on_ran_ahead(*id, *timestamp);
                Ok(())
            }
            // No simulated fault makes an unsafe recovery lose a commit, so no verdict may be contradicted.
            Event::Skipped(id, _) | Event::Held(id, ..) => Err(Violation {
                invariant: Invariant::StableVerdicts,
                evidence: format!("{node:?} holds or skips {id:?}, whose verdict its data contradicts"),
            }),
            Event::Recovered
            | Event::DiskLoss(_)
            | Event::OtherDiskFilled
            | Event::LogRegression(_)
            | Event::Moved(_)
            | Event::Offered(..)
            | Event::TookKeys(..)
            | Event::Woken(_)
            | Event::TooFar(..)
            | Event::Heard(_)
            | Event::Superseded
            | Event::Diverged(_)
            | Event::Promoted
            | Event::Retired
            | Event::Transferred(..)
            | Event::SteppedDown(_) => Ok(()),
        }
    }

    fn on_controlling(&mut self, id: TxnId, control: &skein_data::Control) {
        self.genuineness.on_controlling(id, control);
        self.owners.on_controlling(id, control);
        self.history.on_controlling(id, !control.is_mark());
        self.marks.extend(control.is_mark().then_some(id));
    }

    fn on_unanswerable(&mut self, ticket: &skein_protocol::Ticket) -> CheckResult {
        self.history.calls[*ticket as usize].hung_up = true;
        if let history::CallRole::Attempt { request: script, .. } = self.history.calls[*ticket as usize].role
        {
            self.history.calls[script as usize].hung_up = true;
        }
        Ok(())
    }

    pub fn is_read(&self, id: TxnId) -> bool {
        self.marks.contains(&id)
            || self.history.ticket(id).is_some_and(|ticket| !self.history.calls[ticket as usize].writes())
    }

    /// A follower may be the first to know, by applying what its leader ran at once.
    fn on_outcome(&mut self, node: NodeId, id: TxnId, outcome: &Outcome) -> CheckResult {
        // A shard may give up a read that others decide. Its answer is held to the history like any other.
        if *outcome == Outcome::Refused && self.is_read(id) {
            return self.agreement.on_read_refused(node, id);
        }
        let is_news = self.agreement.on_outcome(node, id, outcome)?;
        match outcome {
            Outcome::Decided(decision) if is_news => self.history.on_decided(id, decision),
            _ => Ok(()),
        }
    }

    /// `node` applies a delivery to a store that reflects `earlier` others. Returns whether it is the first to do so.
    pub fn on_applied(
        &mut self,
        node: NodeId,
        earlier: usize,
        delivery: &Delivery,
        true_wall_us: u64,
    ) -> CheckResult<bool> {
        self.history.on_delivered(delivery.id, delivery.decision.timestamp);
        self.on_outcome(node, delivery.id, &Outcome::Decided(delivery.decision.clone()))?;
        let is_first = self.replication.on_applied(node, earlier, delivery.id)?;
        if is_first {
            self.history.on_applied(delivery);
            self.owners.on_delivery(delivery, self.history.calls.len() as Ticket);
            self.order.on_delivery(node.shard, delivery)?;
            self.rosters.on_delivery(delivery)?;
            if let Some(ticket) = self.history.ticket(delivery.id) {
                self.abandoned.on_delivery(node.shard, delivery, ticket)?;
            }
            self.lifetimes.on_delivery(
                node.shard,
                delivery,
                self.history.ticket(delivery.id),
                true_wall_us,
            )?;
        }
        Ok(is_first)
    }
}
