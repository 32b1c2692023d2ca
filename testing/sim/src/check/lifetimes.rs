//! A key with a time to live does not expire early, and is never seen after its deadline.
//!
//! That it expires once, and for all clients, follows from strict serializability: the reference model treats an expiry as a
//! request that deletes the key.

use skein_data::script::Expected;
use skein_data::{Answer, Deadline, ExpiryOp, Key, Map, Op, Output, ShardId, SlotMap, Space};
use skein_data::{Part, Transaction, Verdict, Version, Watched, Write};
use skein_protocol::{Delivery, Ticket};

use super::{CheckResult, Invariant, ensure};

pub(crate) struct Lifetimes {
    /// The latest time that each shard has delivered anything at.
    logged_ms: Vec<u64>,
    /// By ticket: the true time at which it was asked, and `logged_ms` as it was then.
    asked: Vec<(u64, Vec<u64>)>,
    /// When the oldest request was sent that a real session has yet to answer, if the workload knows that.
    pub oldest_sent_us: Option<u64>,
    /// By ticket: that time, or else its own. It may be a later attempt at such a request.
    sent_us: Vec<u64>,
    /// The true time before which each key's latest lifetime cannot be over, and the same if its request pins that.
    earliest_end_us: Map<Key, [u64; 2]>,
    /// The latest deadline that each version was stored with, on each shard that has had it.
    deadlines_ms: Map<(Key, Version), Map<ShardId, u64>>,
}

impl Lifetimes {
    pub fn new(slots: &SlotMap) -> Self {
        let (asked, oldest_sent_us, sent_us, earliest_end_us, deadlines_ms) = Default::default();
        Self {
            logged_ms: vec![0; slots.shards().into()],
            asked,
            oldest_sent_us,
            sent_us,
            earliest_end_us,
            deadlines_ms,
        }
    }

    pub fn on_request(&mut self, true_us: u64) {
        self.asked.push((true_us, self.logged_ms.clone()));
        self.sent_us.push(self.oldest_sent_us.unwrap_or(true_us));
    }

    /// Called once for each delivery, with its request's ticket if a client made that request.
    pub fn on_delivery(
        &mut self,
        shard: ShardId,
        delivery: &Delivery,
        ticket: Option<Ticket>,
        true_us: u64,
    ) -> CheckResult {
        let logged_ms = &mut self.logged_ms[usize::from(shard)];
        *logged_ms = delivery.proposed.window.now_ms.max(*logged_ms);
        let (part, verdicts) = (delivery.proposed.part.unpack(), &delivery.decision.verdicts);
        if !part.is_batch() {
            return self.on_run(part, verdicts, ticket, true_us);
        }
        if verdicts.iter().all(|verdict| matches!(verdict, Verdict::Batch(_))) {
            let by_member = Verdict::by_member(verdicts);
            for (index, member) in part.members() {
                let Some(verdicts) = by_member.get(index as usize) else { break };
                self.on_run(member, verdicts, ticket, true_us)?;
            }
        }
        Ok(())
    }

    fn on_run(
        &mut self,
        part: Part,
        verdicts: &[Verdict],
        ticket: Option<Ticket>,
        true_us: u64,
    ) -> CheckResult {
        let ran = verdicts.iter().all(|verdict| matches!(verdict, Verdict::Yes(_)));
        let (true, Answer::Committed(outputs)) = (ran, Answer::of(verdicts)) else { return Ok(()) };
        let mut steps = part.steps.into_iter().peekable();
        while let Some(step) = steps.next() {
            let (Op::Expiry(op), key) = (step.op, step.key) else { continue };
            let has_worked = outputs.contains(&(step.position, Output::Integer(1)))
                || steps
                    .peek()
                    .is_some_and(|next| next.op == Op::Expect(Expected::Output(Output::Integer(1))));
            match (*op, ticket) {
                // A script that is told a deadline fixes it, by a time that an earlier attempt may have brought.
                (ExpiryOp::PinnedUnixTime(_), _) => {
                    self.earliest_end_us.entry(key).and_modify(|ends_us| ends_us[0] = ends_us[1]);
                }
                _ if !has_worked => {}
                (
                    ExpiryOp::Set { deadline: Some(Deadline::In(lifetime_ms)), .. }
                    | ExpiryOp::Limit(Deadline::In(lifetime_ms), _),
                    Some(ticket),
                ) => {
                    // A shard's time is in whole milliseconds.
                    let shortest_us = lifetime_ms.saturating_sub(1) * 1_000;
                    let starts_us = [self.asked[ticket as usize].0, self.sent_us[ticket as usize]];
                    self.earliest_end_us.insert(key, starts_us.map(|start_us| start_us + shortest_us));
                }
                // The wall clocks decide when this ends, and they may all be wrong.
                (
                    ExpiryOp::Set { deadline: Some(Deadline::Until(_)), .. }
                    | ExpiryOp::Limit(Deadline::Until(_), _),
                    _,
                ) => {
                    self.earliest_end_us.insert(key, [0; 2]);
                }
                (ExpiryOp::Expire(_), _) => {
                    let early_us = self.earliest_end_us[&key][0].saturating_sub(true_us);
                    ensure!(
                        early_us == 0,
                        Invariant::Lifetimes,
                        "{key:?} is expired {early_us} us too early"
                    );
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub fn on_stored(&mut self, shard: ShardId, time: skein_data::ShardTime, writes: &[Write]) {
        for (key, record) in writes.iter().filter(|(key, _)| key.space == Space::Data) {
            let Some(record) = record else { continue };
            let Some(at_ms) = record.end_ms(time) else { continue };
            // A replica that lags may store the copy of an earlier move again.
            let latest_ms =
                self.deadlines_ms.entry((key.clone(), record.version)).or_default().entry(shard).or_default();
            *latest_ms = at_ms.max(*latest_ms);
        }
    }

    /// A shard's time never goes back, so a read must not see what was due by the log before it was asked.
    /// Only the copies of the key's `owners` count.
    pub fn on_answer(
        &self,
        ticket: Ticket,
        asked: &Transaction,
        answer: &Answer,
        owners: impl Fn(&Key) -> Vec<ShardId>,
    ) -> CheckResult {
        let mut seen = Vec::new();
        match answer {
            // A token may repeat an old answer.
            Answer::Committed(outputs) if asked.token.is_none() => {
                for (position, output) in outputs {
                    let Output::Version(Watched::Present(version)) = output else { continue };
                    let step = asked.steps.iter().find(|step| step.position == *position);
                    seen.push((&step.expect("an output names its step").key, version));
                }
            }
            Answer::Stale(snapshots) => {
                let records = snapshots.iter().flat_map(|snapshot| &snapshot.records);
                seen.extend(records.filter_map(|(key, record)| Some((key, &record.as_ref()?.version))));
            }
            _ => {}
        }
        for (key, version) in seen {
            let is_after = |(&shard, &at_ms): (&ShardId, &u64)| {
                at_ms > self.asked[ticket as usize].1[usize::from(shard)] && owners(key).contains(&shard)
            };
            let is_alive =
                self.deadlines_ms.get(&(key.clone(), *version)).is_none_or(|all| all.iter().any(is_after));
            ensure!(is_alive, Invariant::Lifetimes, "#{ticket} sees {key:?} after its deadline");
        }
        Ok(())
    }
}
