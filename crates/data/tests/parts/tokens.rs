//! A token's transaction runs at most once, whatever the clocks say.

use proptest::prelude::*;
use skein_data::{Answer, Key, Op, Rejection, Token, TokenUse, TokenWindow, Transaction};

use crate::{Database, any_database, any_transaction, transaction};

const COMMITTED: Answer = Answer::Committed(Vec::new());
const CLOSED: Answer = Answer::Rejected(Rejection::Conflict);

/// The token is named like the key `b`, and lives on its shard.
fn with_token(purpose: TokenUse, sent_ms: Option<u64>, transaction: Transaction) -> Transaction {
    Transaction { token: Some(Token { key: Key::token("b"), sent_ms, purpose }), ..transaction }
}

fn add_once(fingerprint: u128, sent_ms: Option<u64>) -> Transaction {
    with_token(TokenUse::Once { fingerprint }, sent_ms, transaction([("a", Op::Add(1))]))
}

fn window(token_clock_ms: u64, floor_ms: u64) -> TokenWindow {
    TokenWindow { token_clock_ms, floor_ms, ..TokenWindow::default() }
}

fn outcome(sent_ms: Option<u64>) -> Transaction {
    with_token(TokenUse::Outcome, sent_ms, Transaction::default())
}

#[test]
fn other_commands_cannot_use_a_token_or_spoil_it() {
    let mut database = Database::default();
    assert_eq!(database.run(add_once(1, None)), COMMITTED);
    assert_eq!(database.run(add_once(2, None)), Answer::TokenMisused);
    assert_eq!(database.run(add_once(1, None)), COMMITTED);
    assert_eq!((database.integer("a"), database.record("b")), (Some(1), None));
}

#[test]
fn asking_for_the_outcome_closes_an_unseen_token() {
    let mut database = Database::default();
    for late in [outcome(None), add_once(1, None), add_once(2, None), outcome(None)] {
        assert_eq!(database.run(late), CLOSED);
    }
    assert_eq!(database.record("a"), None);
}

#[test]
fn a_token_is_kept_until_the_floor_passes_it() {
    let mut database = Database { window: window(100, 0), ..Database::default() };
    database.run(add_once(1, Some(90)));

    database.window = window(200, 100);
    assert_eq!(database.run(add_once(1, Some(90))), COMMITTED);

    database.window.floor_ms = 101;
    assert_eq!(database.run(add_once(1, Some(90))), Answer::TokenExpired);
    assert_eq!(database.run(outcome(Some(90))), Answer::TokenExpired);
    assert_eq!(database.integer("a"), Some(1));

    // Without `SENT` a forgotten token looks new, whether or not the store has dropped it.
    assert_eq!(database.run(add_once(1, None)), COMMITTED);
    assert_eq!(database.integer("a"), Some(2));
}

#[test]
fn no_copy_runs_after_its_token_has_expired() {
    let in_time = window(100, 0);
    // The leader's clock was ahead, or the copy was proposed before the floor rose.
    for late in [TokenWindow { wall_floor_ms: 5_000, ..in_time }, window(100, 91)] {
        for first in [outcome(Some(90)), add_once(1, Some(90))] {
            let mut database = Database { window: late, ..Database::default() };
            assert_eq!(database.run(first), Answer::TokenExpired);
            database.window = in_time;
            for copy in [add_once(1, Some(90)), outcome(Some(90)), add_once(1, Some(90))] {
                assert_eq!(database.run(copy), Answer::TokenExpired);
            }
            assert_eq!(database.record("a"), None);
            assert_eq!(database.run(add_once(2, Some(91))), COMMITTED, "the name is free for a later SENT");
        }
    }
}

#[test]
fn an_expiry_with_another_sent_does_not_let_a_forgotten_token_run_again() {
    let mut database = Database { window: window(100, 0), ..Database::default() };
    assert_eq!(database.run(add_once(1, Some(100))), COMMITTED);
    database.window = window(200, 101);
    assert_eq!(database.run(outcome(Some(1))), Answer::TokenExpired);
    database.window = window(200, 100);
    database.run(add_once(1, Some(100)));
    assert_eq!(database.integer("a"), Some(1));
}

#[test]
fn a_copy_with_an_earlier_sent_does_not_reopen_an_expired_token() {
    let in_time = window(100, 0);
    let mut database =
        Database { window: TokenWindow { wall_floor_ms: 5_000, ..in_time }, ..Database::default() };
    for sent_ms in [80, 90, 80] {
        assert_eq!(database.run(add_once(1, Some(sent_ms))), Answer::TokenExpired);
    }
    database.window = in_time;
    assert_eq!(database.run(add_once(1, Some(90))), Answer::TokenExpired);
}

#[test]
fn two_expiries_do_not_let_a_forgotten_token_run_again() {
    let mut database = Database { window: window(100, 0), ..Database::default() };
    assert_eq!(database.run(add_once(1, Some(100))), COMMITTED);
    for floor_ms in [101, 100] {
        database.window = window(200, floor_ms);
        assert_eq!(database.run(outcome(Some(1))), Answer::TokenExpired);
    }
    database.run(add_once(1, Some(100)));
    assert_eq!(database.integer("a"), Some(1));
}

proptest! {
    /// Copies take effect in another order than they were proposed in, so their floors go up and down.
    #[test]
    fn a_sent_that_has_had_an_answer_never_runs(
        attempts in prop::collection::vec((0..8_u64, 0..3_u64, 0..10_u64, 0..10_u64, any::<[bool; 2]>()), 1..16),
    ) {
        let (mut database, mut clock_ms, mut answered) = (Database::default(), 0, Vec::new());
        for (at, &(sent_ms, tick_ms, floor_ms, wall_floor_ms, [sweep, ask])) in attempts.iter().enumerate() {
            clock_ms = sent_ms.max(clock_ms + tick_ms);
            database.window = TokenWindow { wall_floor_ms, ..window(clock_ms, floor_ms.min(clock_ms)) };
            if sweep {
                let oldest_ms = attempts[at..].iter().map(|later| later.2).fold(clock_ms, u64::min);
                database.records.retain(|_, record| record.deadline_ms.is_none_or(|kept| kept >= oldest_ms));
            }
            let before = database.integer("a");
            let answer = database.run(if ask { outcome(Some(sent_ms)) } else { add_once(1, Some(sent_ms)) });
            if database.integer("a") != before {
                prop_assert!(!answered.contains(&sent_ms), "{sent_ms} ran late");
            }
            // The answer may be that of an earlier `SENT`, whose record does not cover this one.
            if database.integer("a") != before || answer == Answer::TokenExpired {
                answered.push(sent_ms);
            }
        }
    }

    #[test]
    fn a_resend_gets_the_first_answer_and_changes_nothing(
        mut database in any_database(),
        first in any_transaction(),
        meanwhile in any_transaction(),
    ) {
        let once = with_token(TokenUse::Once { fingerprint: 1 }, None, first);
        let answer = database.run(once.clone());
        database.run(meanwhile);
        let before = database.records.clone();
        prop_assert_eq!(&database.run(once), &answer);
        prop_assert_eq!(&database.run(outcome(None)), &answer);
        prop_assert_eq!(database.records, before);
    }

    #[test]
    fn with_sent_no_clock_makes_it_run_twice_or_be_denied(
        sent_ms in 0..60_u64,
        attempts in prop::collection::vec((0..60_u64, 0..15_u64, any::<bool>(), any::<bool>()), 1..12),
    ) {
        let mut database = Database::default();
        for (now_ms, floor_rise_ms, sweep, ask) in attempts {
            let floor_ms = database.window.floor_ms + floor_rise_ms;
            database.window = window(now_ms, floor_ms);
            if sweep {
                database.records.retain(|_, record| record.deadline_ms.is_none_or(|kept| kept >= floor_ms));
            }
            let answer = database.run(if ask { outcome(Some(sent_ms)) } else { add_once(1, Some(sent_ms)) });
            match database.integer("a") {
                None => prop_assert!(answer == CLOSED || answer == Answer::TokenExpired),
                Some(1) => prop_assert!(answer == COMMITTED || answer == Answer::TokenExpired),
                Some(runs) => prop_assert!(false, "it ran {runs} times"),
            }
        }
    }
}
