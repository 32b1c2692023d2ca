//! A readable trace of a run. It costs nothing unless it is turned on.

use skein_data::script::Expected;
use skein_data::{
    Answer, Condition, Deadline, ExpiryOp, Op, Output, Step, TokenUse, Transaction, Verdict, Watched,
};
use skein_protocol::{
    Append, Block, Delivery, Entry, Event, Evidence, GroupMessage, Index, Message, PeerState, Promise,
};
use skein_protocol::{NodeId, Outcome, Recover, Refusal, Request, Save, Ticket};

use super::{Trigger, World};

/// One thing that happened at one node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TraceLine {
    /// The time since the run began.
    pub at_us: u64,
    /// The node.
    pub node: NodeId,
    /// What it is about.
    pub topic: Topic,
    /// What happened.
    pub text: String,
}

/// What a [`TraceLine`] is about, so that a reader can leave some out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Topic {
    /// A request, or its answer.
    Client,
    /// Something done to the cluster.
    Fault,
    /// An election, a recovery or a snapshot.
    Group,
    /// A step in a transaction's life.
    Transaction,
    /// A rare branch.
    Mark,
    /// A save, an apply or a checkpoint.
    Disk,
    /// A message of this [kind](Message::kind) that arrives or is lost.
    Message(&'static str),
}

impl Topic {
    pub(super) fn of(message: &Message) -> Self {
        Self::Message(message.kind())
    }

    pub(super) fn of_event(event: &Event) -> Self {
        match event {
            Event::Recovered
            | Event::Superseded
            | Event::Diverged(_)
            | Event::Promoted
            | Event::Retired
            | Event::Elected(_)
            | Event::Transferred(..)
            | Event::SteppedDown(_) => Self::Group,
            _ => Self::Transaction,
        }
    }
}

impl World {
    /// Turns tracing on, and returns the lines since the last call.
    pub fn take_trace(&mut self) -> Vec<TraceLine> {
        self.storage.iter_mut().for_each(|storage| storage.collect_logs());
        self.lines.replace(Vec::new()).unwrap_or_default()
    }

    pub(crate) fn trace(&mut self, node: NodeId, topic: Topic, text: impl FnOnce() -> String) {
        if let Some(lines) = &mut self.lines {
            lines.push(TraceLine { at_us: self.now_us, node, topic, text: text() });
        }
    }

    /// Traces the marks among the triggers, skipping the first `known`.
    pub(super) fn trace_marks(&mut self, node: NodeId, known: usize) {
        for at in known..self.triggers.len() {
            if let (_, Trigger::Mark(mark)) = self.triggers[at] {
                self.trace(node, Topic::Mark, || format!("({mark:?})"));
            }
        }
    }
}

fn list<T>(items: impl IntoIterator<Item = T>, tell: impl Fn(T) -> String) -> String {
    items.into_iter().map(tell).collect::<Vec<_>>().join(", ")
}

pub(super) fn request(ticket: Ticket, transaction: &Transaction) -> String {
    format!("is asked #{ticket}: {}", contents(transaction))
}

pub(super) fn attempt(request: Ticket, ticket: Ticket, transaction: &Transaction) -> String {
    format!("has run #{request}, and tries #{ticket}: {}", contents(transaction))
}

fn contents(transaction: &Transaction) -> String {
    let token = transaction.token.iter().map(|token| {
        let verb = if token.purpose == TokenUse::Outcome { "outcome" } else { "once" };
        let sent = token.sent_ms.map(|sent_ms| format!(" sent {sent_ms}")).unwrap_or_default();
        format!("{verb} {}{sent}", token.key.name.escape_ascii())
    });
    list(token.chain(transaction.steps.iter().map(step)), |text| text)
}

fn step(Step { key, op, .. }: &Step) -> String {
    match op {
        Op::Set(value) => format!("set {key:?} {}", value.escape_ascii()),
        Op::Append(value) => format!("append {key:?} {}", value.escape_ascii()),
        Op::Flush => "flush".into(),
        Op::FlushDatabase => format!("flush database {}", key.database),
        Op::Eval(eval) => {
            let source = eval.source.as_deref().map(String::from_utf8_lossy).unwrap_or_default();
            let words = eval.words.iter().map(|word| format!(" {:.16}", word.escape_ascii().to_string()));
            format!(
                "eval `{}`{}",
                source.split_whitespace().collect::<Vec<_>>().join(" "),
                words.collect::<String>()
            )
        }
        Op::Expect(Expected::Output(output)) => format!("expect{}", outputs(&[(0, output.clone())])),
        Op::Expect(other) => format!("expect {other:?}"),
        Op::Return(reply) => match reply.string() {
            Some(reply) => format!("return {}", reply.escape_ascii()),
            None => format!("return {reply:?}"),
        },
        Op::Fail(text) => format!("fail {}", text.escape_ascii()),
        Op::Expiry(op) => match &**op {
            ExpiryOp::Set { value, condition: None, deadline: Some(Deadline::In(ms)) } => {
                format!("set {key:?} {} for {ms}", value.escape_ascii())
            }
            ExpiryOp::Expire(_) => format!("expire {key:?}"),
            other => format!("{other:?} {key:?}"),
        },
        Op::Add(n) => format!("add {key:?} {n}"),
        Op::Require(Condition::AtLeast(n)) => format!("require {key:?} >= {n}"),
        Op::Require(Condition::AtMost(n)) => format!("require {key:?} <= {n}"),
        Op::Require(Condition::Equals(value)) => format!("require {key:?} = {}", value.escape_ascii()),
        other => format!("{} {key:?}", format!("{other:?}").to_lowercase()),
    }
}

pub(super) fn reply(ticket: Ticket, reply: &Result<Answer, Refusal>) -> String {
    match reply {
        Ok(Answer::Committed(found)) => format!("answers #{ticket}: committed{}", outputs(found)),
        Ok(Answer::Stale(snapshots)) => {
            let records = snapshots.iter().flat_map(|snapshot| &snapshot.records);
            format!("answers #{ticket}: stale, with {}", list(records, |(key, _)| format!("{key:?}")))
        }
        Ok(other) => format!("answers #{ticket}: {other:?}"),
        Err(refusal) => format!("refuses #{ticket}: {refusal}"),
    }
}

fn outputs(outputs: &[(u32, Output)]) -> String {
    let told = list(outputs, |(_, output)| match output {
        Output::Nil | Output::Version(Watched::Missing { .. }) => "nil".into(),
        Output::Integer(n) => n.to_string(),
        Output::String(value) => format!("\"{}\"", value.escape_ascii()),
        Output::Version(Watched::Present(version)) => {
            format!("version {:?}+{}", version.latest, version.adds)
        }
        other => format!("{other:?}"),
    });
    if outputs.is_empty() { told } else { format!(" [{told}]") }
}

fn verdict(verdict: &Verdict) -> String {
    match verdict {
        Verdict::Yes(found) => format!("yes{}", outputs(found)),
        Verdict::No(rejection) => format!("no ({rejection:?})"),
        Verdict::DecidedByToken(_) | Verdict::TokenTooOld => "overruled by the token".into(),
        Verdict::Due(_)
        | Verdict::SizesOnly(_)
        | Verdict::WrongGuess(_)
        | Verdict::Moved
        | Verdict::Revision(_) => {
            format!("{verdict:?}")
        }
        Verdict::Batch(batch) => {
            let members = list(&batch.members, |member| {
                format!("{}: {}", member.index, self::verdict(&member.verdict))
            });
            format!("batch [{members}]")
        }
        Verdict::Stale(_) => "stale".into(),
        Verdict::ScriptFailed(_) => "script failed".into(),
    }
}

fn outcome(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Refused => "refused".into(),
        Outcome::Decided(decision) => {
            format!("{} at {:?}", list(&decision.verdicts, verdict), decision.timestamp)
        }
    }
}

pub(super) fn event(event: &Event) -> String {
    match event {
        Event::Diverged(index) => format!("finds that its shard lacks block {index}"),
        Event::Superseded => "is superseded".into(),
        Event::DiskLoss(loss) => loss.to_string(),
        Event::OtherDiskFilled => "has filled another disk since it used this one".into(),
        Event::LogRegression(regression) => regression.to_string(),
        Event::Promoted => "takes over".into(),
        Event::Retired => "retires".into(),
        Event::Recovered => "has recovered".into(),
        Event::Elected(ballot) => format!("is elected under {ballot:?}"),
        Event::Transferred(to, reason) => format!("transfers its leadership to {to:?}: {reason:?}"),
        Event::SteppedDown(ballot) => format!("steps down from {ballot:?}"),
        Event::Multicast(id, ticket) => format!("multicasts #{ticket} as {id:?}"),
        Event::Expiring(id, expiry) => format!("multicasts {id:?}: {}", list(&expiry.steps, step)),
        Event::Marked(_, counter) => format!("has made a mark at {counter:?}"),
        Event::Controlling(id, control) => format!("multicasts {id:?}: {control:?}"),
        Event::Heard(heard) => format!("hears {heard:?}"),
        Event::TooFar(peer, _) => format!("finds {peer:?} too far away"),
        Event::Woken(waiters) => format!("wakes its clients {waiters:?}"),
        Event::Unanswerable(ticket) => format!("hangs up on #{ticket}"),
        Event::Moved(result) => format!("ends its order: {result:?}"),
        Event::Final(id, timestamp) => format!("knows the final timestamp of {id:?}: {timestamp:?}"),
        Event::Learned(id, learned) => format!("knows the outcome of {id:?}: {}", outcome(learned)),
        Event::RanAhead(id, timestamp) => format!("runs {id:?} at once, at {timestamp:?}"),
        Event::Offered(id, _) => format!("makes an offer on {id:?}"),
        Event::Failing(ticket, key) => format!("has #{ticket} fail at {key:?}"),
        Event::TookKeys(id, keys) => format!("gives {id:?} {} more keys", keys.len()),
        Event::Skipped(id, _) => format!("skips {id:?}"),
        Event::Held(id, ..) => format!("holds {id:?}"),
        Event::Delivered(id, timestamp) => format!("delivers {id:?} at {timestamp:?}"),
    }
}

pub(super) fn save(save: &Save) -> String {
    let (hard, tail) = (save.hard, save.after.index + save.blocks.len() as u64);
    format!("has saved {:?}, clock {}, blocks {}..{tail}", hard.promised, hard.clock, save.base.index)
}

pub(super) fn applied(index: Index, deliveries: &[Delivery]) -> String {
    format!("has applied up to {index}: {}", list(deliveries, |delivery| format!("{:?}", delivery.id)))
}

fn blocks(blocks: &[Block]) -> String {
    let entries = |block| {
        list(Entry::all_in(block), |entry| match entry {
            Entry::Propose(id, proposed) => format!("propose {id:?} at {:?}", proposed.timestamp),
            Entry::Deliver { id, .. } => format!("deliver {id:?}"),
            Entry::Amend(id, _) => format!("amend {id:?}"),
            Entry::Date(id, _) => format!("date {id:?}"),
            Entry::Abandon(id) => format!("abandon {id:?}"),
            Entry::Skip(id, _) => format!("skip {id:?}"),
            Entry::Hold(id, _) => format!("hold {id:?}"),
            Entry::Vote(id, _) => format!("vote on {id:?}"),
            Entry::Withdrawn(_) => "withdrawn".into(),
            Entry::Published(_) | Entry::Announced(_) => "published".into(),
            Entry::Slots(_) => "slots".into(),
            Entry::Tick { clock, .. } => format!("tick {clock}"),
            _ => "forget".into(),
        })
    };
    blocks.iter().map(|block| format!(" [{}]", entries(block))).collect()
}

fn loan(loan: &skein_protocol::Loan) -> String {
    let keys = list(&loan.keys, |lent| format!("{:?} after {:?}", lent.key, lent.after));
    let (id, timestamp, ballot) = (loan.id, loan.timestamp, loan.ballot);
    format!("loan for {id:?} at {timestamp:?} under {ballot:?} of {keys}: {}", verdict(&loan.verdict))
}

pub(super) fn message(message: &Message) -> String {
    match message {
        Message::Group(_, GroupMessage::Append(append)) => {
            let Append { ballot, after, blocks: sent, commit, clock, .. } = &**append;
            format!("append {ballot:?} after {}{}, commit {commit}, clock {clock}", after.index, blocks(sent))
        }
        Message::Group(_, GroupMessage::Blocks { after, blocks: sent, tail, .. }) => {
            format!("blocks after {after:?}{}, of {tail:?}", blocks(sent))
        }
        Message::Group(_, GroupMessage::Superseded) => "you have a later process".into(),
        Message::Group(_, GroupMessage::Recover(Recover { fence: None, .. })) => "how do you stand?".into(),
        Message::Group(_, GroupMessage::Recover(Recover { fence: Some(fence), .. })) => {
            format!("promise {fence:?}; how do you stand?")
        }
        Message::Group(_, GroupMessage::RecoverReply { state, .. }) => {
            let PeerState { hard, tail, .. } = **state;
            let whole = if hard.complete { "" } else { ", not complete" };
            format!("promised {:?}, clock {}, log up to {tail:?}{whole}", hard.promised, hard.clock)
        }
        Message::Group(_, GroupMessage::Prepare { ballot, tail, .. }) => {
            format!("prepare {ballot:?}, log up to {tail:?}")
        }
        Message::Group(_, GroupMessage::Promise(Promise { ballot, clock, tail, .. })) => {
            format!("promise {ballot:?}, clock {clock}, log up to {tail:?}")
        }
        Message::Group(_, GroupMessage::ReadIndex { ballot, number }) => {
            format!("read index round {number} of {ballot:?}")
        }
        Message::Group(_, GroupMessage::ReadIndexAck { ballot, number }) => {
            format!("confirms {ballot:?} in read index round {number}")
        }
        Message::Group(_, other) => format!("{other:?}"),
        Message::Ack(ack) => format!("ack {:?} up to {}, clock {}", ack.ballot, ack.index, ack.clock),
        Message::Evidence(Evidence::Proposal(bid)) => {
            format!("proposal {:?} for {:?}, in {}@{:?}", bid.timestamp, bid.id, bid.index, bid.ballot)
        }
        Message::Evidence(Evidence::Vote(it)) => {
            let said = verdict(&it.verdict);
            format!("vote on {:?} at {:?} under {:?}: {}", it.id, it.timestamp, it.ballot, said)
        }
        Message::Evidence(Evidence::Locked(id, ballot, timestamp, dating, offer)) => {
            let offer =
                offer.as_ref().map(|it| format!(", offering {}, {:?}", verdict(&it.verdict), it.validity));
            format!(
                "lock of {id:?} at {timestamp:?} under {ballot:?}, {dating:?}{}",
                offer.unwrap_or_default()
            )
        }
        Message::Evidence(Evidence::Loan(it)) => loan(it),
        Message::Evidence(Evidence::QuorumAck(held)) => {
            format!("majority holds {:?} up to {}, clock {}", held.ballot, held.index, held.clock)
        }
        Message::Evidence(Evidence::Outcome(id, told)) => format!("outcome of {id:?}: {}", outcome(told)),
        Message::Request(Request::Part { id, .. }) => format!("part of {id:?}"),
        Message::Request(Request::Read(id, _)) => format!("read {id:?}"),
        Message::Request(Request::OptimisticRead(id, ..)) => format!("optimistic read {id:?}"),
        Message::Request(other) => format!("{other:?}"),
        Message::Parcel(parcel) => {
            let contents = Vec::from_iter(parcel.messages().map(|it| self::message(&it)));
            format!("parcel of {:?} for {:?} [{}]", parcel.from, parcel.to, contents.join("; "))
        }
        Message::Health(other) => format!("{other:?}"),
        Message::Notice(other) => format!("{other:?}"),
        Message::Routing(other) => format!("{other:?}"),
        Message::ReadReply(id, found) => format!("read {id:?}: {}", verdict(found)),
        other => format!("{other:?}"),
    }
}
