//! Made-up histories of one key, with answers that a shard may give and answers that it may not.

use skein_data::{Answer, Condition, Key, Op, Output, Rejection, SlotMap, Step, StepError};
use skein_data::{Timestamp, Token, TokenUse, Transaction, Watched};
use skein_protocol::{NodeId, Settings};

use crate::check::history::{CallRole, Decided, History};
use crate::check::{serializability, verdicts::Verdicts};

const CONFLICT: Answer = Answer::Rejected(Rejection::Conflict);
const TOO_OLD: Answer = Answer::Rejected(Rejection::Failed { position: 0, error: StepError::WatchTooOld });
const PASSED: Answer = Answer::Committed(Vec::new());
const MISSING: Watched = Watched::Missing { deleted: None, period: 7 };

/// At this second, these steps get this answer.
type Exchange = (u64, Transaction, Option<Answer>);

fn request(ops: impl IntoIterator<Item = Op>) -> Transaction {
    let steps = ops.into_iter().zip(0..).map(|(op, position)| Step { position, key: Key::data("x"), op });
    Transaction { steps: steps.collect(), token: None }
}

fn watch(second: u64) -> Exchange {
    (second, request([Op::Version]), Some(Answer::Committed(vec![(0, Output::Version(MISSING))])))
}

fn guard(second: u64, answer: Answer) -> Exchange {
    (second, request([Op::Guard(Condition::Unchanged(MISSING))]), Some(answer))
}

fn write(second: u64, op: Op) -> Exchange {
    let transaction = request([Op::Append("a".into()), op]);
    (second, transaction, Some(Answer::Committed(vec![(0, Output::Integer(1)), (1, Output::Integer(1))])))
}

fn create(second: u64) -> Exchange {
    write(second, Op::Exists)
}

fn create_and_delete(second: u64) -> Exchange {
    write(second, Op::Delete)
}

/// The verdict, which must be the same from the models for plain requests and for scripts.
fn is_accepted(exchanges: &[Exchange]) -> bool {
    is_accepted_after(exchanges, |_| {})
}

fn is_accepted_after(exchanges: &[Exchange], edit: impl Fn(&mut History)) -> bool {
    let [plain, script] = [CallRole::Plain, CallRole::Script].map(|role| {
        let mut history = History::default();
        for (second, transaction, answer) in exchanges {
            let at_us = second * 1_000_000;
            history.set_time(at_us);
            let ticket = history.on_request(NodeId { shard: 0, replica: 0 }, transaction.clone(), role);
            let call = &mut history.calls[ticket as usize];
            let timestamp = Timestamp { counter: at_us, shard: 0 };
            call.decided = Some(Decided { instant: call.asked, at_us, timestamp, expired: false });
            answer.iter().for_each(|answer| history.on_reply(ticket, Ok(answer.clone())).unwrap());
        }
        edit(&mut history);
        serializability::check(&history, &Verdicts::new(&Settings::new(SlotMap::even(1), 3))).is_ok()
    });
    assert_eq!(plain, script);
    plain
}

#[test]
fn a_watch_may_be_too_old_only_after_five_minutes() {
    assert!(is_accepted(&[watch(100), guard(400, TOO_OLD)]));
    assert!(is_accepted(&[watch(100), guard(400, PASSED)]));
    assert!(!is_accepted(&[watch(100), guard(399, TOO_OLD)]));
    assert!(!is_accepted(&[watch(100), watch(200), guard(400, TOO_OLD)]));
    assert!(!is_accepted(&[watch(100), guard(400, CONFLICT)]));
}

#[test]
fn a_watch_may_be_too_old_only_if_its_key_is_still_missing() {
    assert!(is_accepted(&[watch(100), create(101), guard(500, CONFLICT)]));
    assert!(!is_accepted(&[watch(100), create(101), guard(500, TOO_OLD)]));
}

#[test]
fn an_old_watch_does_not_pass_over_a_deletion() {
    assert!(is_accepted(&[watch(100), create_and_delete(101), guard(500, TOO_OLD)]));
    assert!(is_accepted(&[watch(100), create_and_delete(101), guard(500, CONFLICT)]));
    assert!(!is_accepted(&[watch(100), create_and_delete(101), guard(500, PASSED)]));
}

#[test]
fn a_watch_may_leave_out_a_deletion_only_after_five_minutes() {
    assert!(is_accepted(&[create_and_delete(100), watch(400), guard(401, PASSED)]));
    assert!(!is_accepted(&[create_and_delete(100), watch(399)]));
    assert!(!is_accepted(&[create_and_delete(100), watch(400), create_and_delete(401), guard(402, PASSED)]));
}

#[test]
fn a_token_repeats_that_a_watch_was_too_old_only_if_it_was() {
    let token = |purpose| Some(Token { key: Key::token("t"), sent_ms: None, purpose });
    let once = Transaction { token: token(TokenUse::Once { fingerprint: 0 }), ..guard(0, PASSED).1 };
    let outcome = Transaction { steps: Vec::new(), token: token(TokenUse::Outcome) };
    let lost_at = |second| [watch(100), (second, once.clone(), None), (500, outcome.clone(), Some(TOO_OLD))];
    assert!(is_accepted(&lost_at(400)));
    assert!(!is_accepted(&lost_at(399)));
}

#[test]
fn a_slow_watch_covers_a_deletion_only_if_it_ran_five_minutes_after_that() {
    let has_run_at = |second: u64| {
        is_accepted_after(&[watch(99), create_and_delete(100), guard(401, PASSED)], |history| {
            let answered = history.calls[1].answered;
            let watch = &mut history.calls[0];
            (watch.answered, watch.answered_us) = (answered, 400_000_000);
            watch.decided.as_mut().unwrap().at_us = second * 1_000_000;
        })
    };
    assert!(has_run_at(400));
    assert!(!has_run_at(399));
    assert!(!has_run_at(99));
}

#[test]
fn a_watch_may_not_name_a_flush_that_a_deletion_has_followed() {
    let name = Watched::Missing { deleted: Some(Timestamp { counter: 99_000_000, shard: 0 }), period: 7 };
    let watch = |second| (second, watch(0).1, Some(Answer::Committed(vec![(0, Output::Version(name))])));
    let guard = |second| (second, request([Op::Guard(Condition::Unchanged(name))]), Some(PASSED));
    let steps = vec![Step { position: 0, key: Key::all(), op: Op::Flush }];
    let flush = || (99, Transaction { steps: steps.clone(), token: None }, Some(PASSED));
    let is_accepted = |exchanges: &[Exchange]| {
        is_accepted_after(exchanges, |history| history.calls[0].role = CallRole::Plain)
    };
    assert!(is_accepted(&[flush(), watch(100), guard(101)]));
    assert!(!is_accepted(&[flush(), create_and_delete(100), watch(400)]));
    assert!(!is_accepted(&[flush(), create_and_delete(100), watch(399)]));
    assert!(!is_accepted(&[create_and_delete(99), create_and_delete(100), watch(400)]));
    assert!(!is_accepted(&[flush(), watch(100), create_and_delete(101), guard(500)]));
}
