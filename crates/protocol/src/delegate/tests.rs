//! A delegate alone. The tests play its leaders, and set its clock.

use skein_data::script::{RunKind, ScriptRun};
use skein_data::{Due, Key, Op, RetryReason, SlotMap, Step, Transaction};

use super::*;
use crate::{Contention, NodeId, Now, Outcome, Settings, TimeReading};

const MS: u64 = 1_000;
const COMMITTED: Answer = Answer::Committed(Vec::new());
const SHARDS: u16 = 3;

struct Rig {
    delegate: Delegate,
    directory: Directory,
    cx: Context,
    next_ticket: Ticket,
}

/// `op` on the key `name` of each of these shards.
fn request(name: &str, op: Op, shards: &[ShardId]) -> Prepared {
    let slots = SlotMap::even(SHARDS);
    let step = |&shard| {
        let name =
            (0..).map(|salt| format!("{name}{salt}")).find(|it| slots.shard_of(it.as_bytes()) == shard);
        Step { position: 0, key: Key::data(name.unwrap()), op: op.clone() }
    };
    Prepared::new(Transaction { steps: shards.iter().map(step).collect(), token: None }, &slots)
}

fn hot_pair() -> Prepared {
    request("hot", Op::Delete, &[0, 1])
}

impl Rig {
    /// A second after its start, with every shard's leader and time known.
    fn new() -> Self {
        let settings = Settings::new(SlotMap::even(SHARDS), 3);
        let mut cx = Context::new(NodeId { shard: 0, replica: 1 }, settings, Now::default());
        (cx.now_us, cx.timing) = (1_000 * MS, cx.settings.timing.clone());
        let (mut delegate, mut directory) = (Delegate::default(), Directory::default());
        delegate.set_incarnation(Some(1), &cx);
        (0..SHARDS).for_each(|shard| directory.saw_leading(NodeId { shard, replica: 0 }, &cx));
        let time = TimeReading { ballot: Default::default(), time_us: 0 };
        (0..SHARDS).for_each(|shard| directory.set_time(shard, time, &cx));
        Self { delegate, directory, cx, next_ticket: 0 }
    }

    /// The same, after a leader has warned of `request`'s first key. That has a window of two.
    fn warned_of(request: Prepared) -> Self {
        let mut rig = Self::new();
        let ticket = rig.submit(request);
        rig.complain(ticket, None);
        rig.commit(ticket);
        rig
    }

    fn submit(&mut self, request: Prepared) -> Ticket {
        self.next_ticket += 1;
        self.delegate.submit(self.next_ticket, request, &mut self.directory, &mut self.cx);
        self.next_ticket
    }

    fn submit_many(&mut self, request: Prepared, count: usize) -> Vec<Ticket> {
        (0..count).map(|_| self.submit(request.clone())).collect()
    }

    /// In the order in which they were sent.
    fn attempts(&self) -> Vec<(TxnId, Ticket)> {
        let attempt = |(&sequence, attempt): (_, &Attempt)| match attempt.job.requester {
            Requester::Client(ticket) => (self.delegate.id(sequence, &self.cx), ticket),
            _ => unreachable!("only clients ask"),
        };
        let mut attempts: Vec<_> =
            self.delegate.sent.iter().map(|(sequence, boxed)| attempt((sequence, boxed))).collect();
        attempts.sort_unstable();
        attempts
    }

    fn in_flight(&self) -> Vec<Ticket> {
        self.attempts().into_iter().map(|(_, ticket)| ticket).collect()
    }

    fn id(&self, ticket: Ticket) -> TxnId {
        self.attempts().into_iter().find(|(_, other)| *other == ticket).expect("it is in flight").0
    }

    fn complain(&mut self, ticket: Ticket, stalled_us: Option<u64>) {
        self.delegate.on_contended(self.id(ticket), 0, Contention { at: 0, stalled_us }, &mut self.cx);
    }

    fn send_back(&mut self, ticket: Ticket) {
        self.delegate.on_outcome(self.id(ticket), &Outcome::Refused, &mut self.cx);
    }

    fn commit(&mut self, ticket: Ticket) {
        self.end(ticket, COMMITTED);
    }

    fn end(&mut self, ticket: Ticket, answer: Answer) {
        self.end_attempt(self.id(ticket), answer);
    }

    fn end_attempt(&mut self, id: TxnId, answer: Answer) {
        let job = self.delegate.finish(id, Some(&answer), &mut self.cx).unwrap();
        self.delegate.conclude(job, answer, &mut self.cx);
        self.delegate.advance(&mut self.directory, &mut self.cx);
    }

    fn pass(&mut self, ms: u64) {
        for _ in 0..ms {
            self.cx.now_us += MS;
            (0..SHARDS).for_each(|shard| self.directory.saw_leading(NodeId { shard, replica: 0 }, &self.cx));
            self.delegate.sweep(None, &mut self.directory, &mut self.cx);
            self.delegate.advance(&mut self.directory, &mut self.cx);
        }
    }

    fn deadline_ms(&self) -> u64 {
        self.cx.timing.refuse_us / MS
    }

    /// Those since the last call.
    fn refusals(&mut self) -> Vec<(Ticket, Refusal)> {
        let refusal =
            |effect| if let Effect::Reply(ticket, Err(why)) = effect { Some((ticket, why)) } else { None };
        std::iter::from_fn(|| self.cx.effects.pop()).filter_map(refusal).collect()
    }
}

#[test]
fn the_wait_for_admission_and_the_wait_for_a_window_share_one_deadline() {
    let (mut rig, cold) = (Rig::new(), || request("cold", Op::Delete, &[1, 2]));
    while rig.delegate.windows.has_room(1, &rig.cx) {
        rig.submit(cold());
    }
    let fresh = rig.submit(cold());
    let queued = rig.submit(Prepared { waited_us: 500 * MS, ..cold() });
    rig.pass(rig.deadline_ms() - 501);
    assert_eq!(rig.refusals(), []);
    rig.pass(3);
    assert_eq!(rig.refusals(), [(queued, Refusal::Overloaded)]);
    // That one has missed its deadline does not shorten another's.
    rig.pass(497);
    assert_eq!(rig.refusals(), []);
    rig.pass(3);
    assert_eq!(rig.refusals(), [(fresh, Refusal::Overloaded)]);
    assert_eq!(rig.delegate.requests(), rig.in_flight().len());
}

#[test]
fn a_request_that_has_waited_in_vain_for_a_shard_is_told_of_overload() {
    let mut rig = Rig::new();
    let tickets = rig.submit_many(request("cold", Op::Delete, &[1, 2]), 100);
    let sent = rig.in_flight().len();
    assert!(sent < 100);
    rig.pass(rig.deadline_ms() + 2);
    assert!(rig.refusals().into_iter().eq(tickets[sent..].iter().map(|&it| (it, Refusal::Overloaded))));
}

#[test]
fn an_impatient_client_shortens_the_wait_of_those_before_it() {
    let (mut rig, mut sparse) = (Rig::warned_of(hot_pair()), hot_pair());
    sparse.mark_sparse(true);
    let earlier = rig.submit_many(sparse.clone(), 3)[2];
    rig.submit(hot_pair());
    rig.pass(200);
    sparse.mark_impatient();
    let impatient = rig.submit(sparse);
    rig.pass(1);
    assert_eq!(rig.refusals(), [(earlier, Refusal::Blocked)]);
    rig.pass(HOLD_US / MS);
    assert_eq!(rig.refusals(), [(impatient, Refusal::Blocked)]);
}

#[test]
fn a_sweep_leaves_a_patient_flood_in_its_queue_beside_an_impatient_client() {
    let (mut rig, cold) = (Rig::new(), request("cold", Op::Delete, &[1, 2]));
    let flood = rig.submit_many(cold.clone(), 1_000);
    let (sent, mut sparse) = (rig.in_flight().len(), cold);
    rig.pass(200);
    sparse.mark_sparse(true);
    sparse.mark_impatient();
    rig.submit(sparse);
    rig.delegate.sweep_queues(&rig.directory, &mut rig.cx);
    assert!(rig.delegate.held.is_empty());
    assert_eq!(rig.delegate.queues.len_of(&Wait::Shard(1)), flood.len() - sent + 1);
}

#[test]
fn a_request_that_is_sent_back_keeps_its_place() {
    let mut rig = Rig::warned_of(hot_pair());
    let first = rig.submit(hot_pair());
    rig.pass(1);
    let others = rig.submit_many(hot_pair(), 5);
    rig.complain(first, None);
    rig.send_back(first);
    rig.pass(1);
    assert_eq!(rig.in_flight(), [others[0]]);
    rig.commit(others[0]);
    assert_eq!(rig.in_flight(), [first]);
}

#[test]
fn the_oldest_go_first_unless_the_queue_is_far_too_long() {
    for (count, next) in [(20, 3), (2_000, 1_999)] {
        let mut rig = Rig::warned_of(hot_pair());
        let tickets = rig.submit_many(hot_pair(), count);
        rig.commit(tickets[0]);
        rig.pass(10);
        rig.commit(tickets[1]);
        assert_eq!(rig.in_flight(), [tickets[2], tickets[next]]);
    }
}

#[test]
fn requests_that_have_waited_long_bypass_a_keys_window_a_few_at_a_time() {
    let mut rig = Rig::warned_of(hot_pair());
    let tickets = rig.submit_many(hot_pair(), 20);
    rig.pass(rig.deadline_ms() / 2 - 1);
    assert_eq!(rig.in_flight(), tickets[..2]);
    while rig.in_flight().len() == 2 {
        rig.pass(1);
    }
    assert_eq!(rig.in_flight(), tickets[..6]);
    assert!(rig.delegate.sent[&rig.id(tickets[2]).sequence].job.is_urgent());
    rig.pass(4);
    assert_eq!(rig.in_flight(), tickets);
}

#[test]
fn a_request_is_urgent_on_all_its_shards_by_half_of_its_time_counting_the_wait_for_admission() {
    let mut rig = Rig::warned_of(hot_pair());
    let first = rig.submit_many(hot_pair(), 2);
    let waiting = rig.submit(Prepared { waited_us: 200 * MS, ..hot_pair() });
    let urgency = |rig: &Rig, ticket| -> Vec<bool> {
        let parts = &rig.delegate.sent[&rig.id(ticket).sequence].job.parts;
        parts.iter().map(|(_, part)| part.is_urgent).collect()
    };
    rig.pass(50);
    assert_eq!(rig.in_flight(), first);
    rig.pass(rig.deadline_ms() / 2 - 250);
    assert_eq!([first[0], waiting].map(|ticket| urgency(&rig, ticket)), [[false; 2], [true; 2]]);
}

#[test]
fn the_wait_for_admission_and_the_wait_for_a_hot_key_share_one_deadline() {
    // With queues at many keys, nothing bypasses a window.
    let (mut rig, hot) = (Rig::new(), |key: u32| request(&format!("hot{key}:"), Op::Delete, &[0, 1]));
    for key in 0..6 {
        let ticket = rig.submit(hot(key));
        rig.complain(ticket, None);
        rig.commit(ticket);
        rig.submit_many(hot(key), 2);
    }
    let queued = rig.submit(Prepared { waited_us: 500 * MS, ..hot(0) });
    let fresh: Vec<_> = (0..6).map(|key| (rig.submit(hot(key)), Refusal::Blocked)).collect();
    rig.pass(rig.deadline_ms() - 501);
    assert_eq!(rig.refusals(), []);
    rig.pass(3);
    assert_eq!(rig.refusals(), [(queued, Refusal::Blocked)]);
    rig.pass(497);
    assert_eq!(rig.refusals(), []);
    rig.pass(3);
    let mut refusals = rig.refusals();
    refusals.sort_by_key(|(ticket, _)| *ticket);
    assert_eq!((refusals, rig.delegate.requests()), (fresh, 12));
}

#[test]
fn nothing_bypasses_the_window_of_an_overloaded_key() {
    let mut rig = Rig::warned_of(hot_pair());
    for _ in 0..rig.deadline_ms() + 10 {
        rig.submit(hot_pair());
        rig.pass(1);
    }
    assert_eq!(rig.in_flight().len(), 2);
    assert!(rig.refusals().iter().map(|(_, why)| *why).eq([Refusal::Blocked; 8]));
}

#[test]
fn what_a_failover_has_held_goes_out_gradually_and_behind_new_requests() {
    let (mut rig, old) = (Rig::new(), NodeId { shard: 1, replica: 0 });
    rig.directory.lose(old, &mut rig.cx);
    rig.submit_many(request("cold", Op::Delete, &[1, 2]), 100);
    assert_eq!(rig.in_flight(), []);
    rig.directory.confirm(1, rig.directory.ballot(1));
    rig.pass(1);
    assert!((1..20).contains(&rig.in_flight().len()), "{:?}", rig.in_flight());
    let bystander = rig.submit(request("other", Op::Delete, &[0, 2]));
    assert!(rig.in_flight().contains(&bystander));
    for _ in 0..10 {
        rig.in_flight().into_iter().for_each(|ticket| rig.commit(ticket));
        rig.pass(1);
    }
    assert_eq!((rig.delegate.requests(), rig.refusals().len()), (0, 0));
}

#[test]
fn a_request_whose_refusal_is_delayed_is_sent_if_its_shard_returns() {
    let (mut rig, mut sparse) = (Rig::new(), request("cold", Op::Delete, &[1]));
    sparse.mark_sparse(true);
    rig.directory.lose(NodeId { shard: 1, replica: 0 }, &mut rig.cx);
    rig.pass(400);
    let tickets = rig.submit_many(sparse, 20);
    assert_eq!(rig.refusals().len(), 16);
    rig.directory.confirm(1, rig.directory.ballot(1));
    rig.pass(HOLD_US / MS + 1);
    assert_eq!(rig.in_flight(), tickets[16..]);
}

#[test]
fn only_wide_transactions_share_a_window_whatever_their_claims() {
    for (shards, sent) in [(&[0, 1][..], 10), (&[0, 1, 2], 2)] {
        let mut rig = Rig::warned_of(request("hot", Op::Delete, shards));
        rig.submit_many(request("hot", Op::Add(1), shards), 10);
        assert_eq!(rig.in_flight().len(), sent);
    }
}

#[test]
fn a_window_grows_although_its_answers_come_in_batches() {
    let mut rig = Rig::warned_of(hot_pair());
    rig.submit_many(hot_pair(), 200);
    rig.pass(100);
    for _ in 0..12 {
        rig.attempts()
            .into_iter()
            .for_each(|(id, _)| drop(rig.delegate.finish(id, Some(&COMMITTED), &mut rig.cx)));
        rig.delegate.advance(&mut rig.directory, &mut rig.cx);
    }
    assert!(rig.in_flight().len() > 10, "{}", rig.in_flight().len());
}

#[test]
fn a_key_that_has_long_been_in_doubt_is_not_waited_for() {
    for (stalled_ms, is_refused) in [(100, false), (400, true)] {
        let mut rig = Rig::new();
        let ticket = rig.submit(hot_pair());
        rig.complain(ticket, Some(stalled_ms * MS));
        rig.send_back(ticket);
        rig.pass(2);
        assert_eq!((rig.in_flight().len(), rig.refusals().len()), (0, usize::from(is_refused)));
    }
}

#[test]
fn slow_answers_narrow_a_shards_window_unless_they_met_a_hot_key() {
    for is_hot in [false, true] {
        let mut rig = Rig::new();
        let quick = rig.submit(request("cold", Op::Delete, &[0, 1]));
        rig.commit(quick);
        rig.pass(1);
        let tickets: Vec<_> =
            (0..60).map(|n| rig.submit(request(&format!("{n}-"), Op::Delete, &[0, 1]))).collect();
        rig.pass(40);
        for &ticket in &tickets[..10] {
            is_hot.then(|| rig.complain(ticket, None));
            rig.commit(ticket);
        }
        rig.pass(20);
        assert_eq!(rig.cx.marks[Mark::Narrowed as usize] > 0, !is_hot);
    }
}

#[test]
fn a_read_that_meets_a_key_in_doubt_does_not_stop_the_adds_to_it() {
    for script_run in [None, Some(ScriptRun::default())] {
        let (mut rig, mut read) = (Rig::new(), request("hot", Op::Get, &[0, 1, 2]));
        (read.writes, read.script_run) = (script_run.is_some(), script_run.clone());
        let first = rig.submit(read.clone());
        rig.complain(first, Some(400 * MS));
        rig.send_back(first);
        let second = rig.submit(read);
        let adds = rig.submit_many(Prepared { script_run, ..request("hot", Op::Add(1), &[0, 1, 2]) }, 5);
        rig.pass(2);
        assert_eq!(rig.in_flight(), adds);
        assert_eq!(rig.refusals(), [(second, Refusal::Blocked), (first, Refusal::Blocked)]);
    }
}

/// Postpones a read of all shards, because its keys are due. Returns the attempts that follow.
fn postpone_for_expiry(rig: &mut Rig) -> (Ticket, Vec<TxnId>) {
    let read = request("due", Op::Get, &[0, 1, 2]);
    let due = read.parts.iter().map(|(_, part)| Due { deadline_ms: 1, key: part.steps[0].key.clone() });
    let answer = Answer::Postponed(Box::new(RetryReason::Due(due.collect())));
    let ticket = rig.submit(read);
    rig.end(ticket, answer);
    (ticket, rig.delegate.sent.keys().map(|&sequence| rig.delegate.id(sequence, &rig.cx)).collect())
}

#[test]
fn each_shard_expires_its_keys_alone_and_the_request_waits_for_all() {
    let mut rig = Rig::new();
    let (ticket, expiring) = postpone_for_expiry(&mut rig);
    let widths: Vec<_> = rig.delegate.sent.values().map(|attempt| attempt.job.parts.len()).collect();
    assert_eq!(widths, [1, 1, 1]);
    for (ended, id) in expiring.into_iter().enumerate() {
        assert_eq!(rig.delegate.requests(), 3 - ended);
        rig.end_attempt(id, COMMITTED);
    }
    assert_eq!(rig.in_flight(), [ticket]);
}

#[test]
fn the_shards_take_turns_to_expire_keys_if_the_quotas_are_used_up() {
    let mut rig = Rig::new();
    rig.cx.settings.limits.requests = 2;
    let (ticket, _) = postpone_for_expiry(&mut rig);
    for _ in 0..SHARDS {
        assert_eq!(rig.delegate.requests(), 1);
        let sequence = *rig.delegate.sent.keys().next().unwrap();
        rig.end_attempt(rig.delegate.id(sequence, &rig.cx), COMMITTED);
    }
    assert_eq!(rig.in_flight(), [ticket]);
}

#[test]
fn a_request_is_refused_once_if_several_shards_fail_to_expire_its_keys() {
    let mut rig = Rig::new();
    let (ticket, expiring) = postpone_for_expiry(&mut rig);
    rig.end_attempt(expiring[0], COMMITTED);
    rig.pass(rig.deadline_ms() + 2);
    assert!(rig.refusals().into_iter().map(|(refused, _)| refused).eq([ticket]));
    assert_eq!(rig.delegate.requests(), 0);
}

#[test]
fn a_suspected_shard_is_listed_as_failed_only_after_the_time_of_a_failover() {
    let Rig { mut directory, mut cx, .. } = Rig::new();
    directory.lose(directory.leader(1), &mut cx);
    assert_eq!(directory.failed(&cx).count(), 0);
    cx.now_us += cx.timing.failover_us() + 1;
    assert!(directory.failed(&cx).eq([1]));
}

#[test]
fn no_time_limit_counts_from_the_time_of_a_former_origin() {
    let mut rig = Rig::new();
    for (origin, attempts) in [(1, 1), (1, 2), (2, 2)] {
        rig.directory.correct_origin(1, OriginTag::from(origin));
        rig.submit(request("key", Op::Delete, &[1]));
        assert_eq!(rig.attempts().len(), attempts);
    }
}

#[test]
fn starved_scripts_share_a_window_and_a_stale_one_keeps_its_slot() {
    let script = |name, kind| Prepared {
        script_run: Some(ScriptRun { kind, ..ScriptRun::default() }),
        ..request(name, Op::Delete, &[0, 1])
    };
    let mut rig = Rig::new();
    let first = rig.submit(script("a", RunKind::Starved));
    rig.submit(script("b", RunKind::Starved));
    let cold = rig.submit(script("c", RunKind::First));
    assert_eq!(rig.in_flight(), [first, cold]);

    rig.end(first, Answer::Stale(Box::new([])));
    let again = rig.submit(script("a", RunKind::Repeated));
    assert_eq!(rig.in_flight(), [cold, again]);

    // Its client has gone, so no further run comes.
    rig.end(again, Answer::Stale(Box::new([])));
    assert_eq!(rig.in_flight(), [cold]);
    rig.pass(20);
    assert_eq!(rig.in_flight().len(), 2);
}

#[test]
fn answers_that_leave_a_leader_unverified_cause_no_further_questions() {
    let Rig { mut directory, mut cx, .. } = Rig::new();
    let leader = NodeId { shard: 0, replica: 0 };
    let mut questions = 0;
    cx.now_us += cx.timing.retry_us;
    for _ in 0..30 {
        directory.set_own_leader(None, false, &cx);
        assert!(!directory.verify(0, &mut cx));
        if directory.is_waiting_for(0) {
            questions += 1;
            directory.hear(leader);
            directory.saw_leading(leader, &cx);
        }
        cx.now_us += cx.timing.retry_us / 10;
    }
    assert_eq!(questions, 3);
}
