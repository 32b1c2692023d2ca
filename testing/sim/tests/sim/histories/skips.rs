//! A leader never runs a transaction that an operator has skipped, by whichever path it comes.

use std::cell::Cell;

use skein_data::{Answer, Key, Op, Rejection, Step, StepError, Token, TokenUse, Transaction};
use skein_protocol::{Message, Prepared, Request, TxnId};

use super::{A, B, C, WITNESS};
use crate::cluster::settings;
use crate::unchecked::{UncheckedCluster, key, nodes};

thread_local!(static SENT: Cell<Option<TxnId>> = const { Cell::new(None) });

const REJECTED: Answer = Answer::Rejected(Rejection::Failed { position: 0, error: StepError::TooExpensive });

fn sale() -> Transaction {
    let step = Step { position: 0, key: key(&settings(2).slots, 0), op: Op::Set("sold".into()) };
    Transaction { steps: vec![step], token: None }
}

fn prepare(transaction: Transaction) -> Prepared {
    Prepared::new(transaction, &settings(2).slots)
}

/// The part's first copy is lost, as with a leader that panics. It is on the list when its delegate sends it again.
fn skip(request: Prepared) -> (UncheckedCluster, Option<Answer>) {
    let mut cluster = UncheckedCluster::new(settings(2));
    cluster.loses = |message| match message {
        Message::Request(Request::Part { id, .. }) if SENT.get().is_none() => {
            SENT.replace(Some(*id)).is_none()
        }
        _ => false,
    };
    let ticket = cluster.submit(nodes(1, "b")[0], request);
    let id = (0..1_000).find_map(|_| {
        cluster.run(1);
        SENT.get()
    });
    cluster.replica(A).skip(vec![format!("{:?}", id.expect("it is sent"))]);
    let answer = cluster.answer(ticket, 3_000);
    SENT.set(None);
    cluster.loses = |_| false;
    assert_eq!(cluster.reads(A, "sold"), Some(false), "it has run");
    (cluster, answer)
}

#[test]
fn one_that_needs_a_date_is_rejected() {
    let mut sale = sale();
    sale.steps.push(Step { op: Op::ReadTime, ..sale.steps[0].clone() });
    assert_eq!(skip(prepare(sale)).1, Some(REJECTED));
}

#[test]
fn a_script_is_not_run_on_arrival() {
    let op = skein_sim::eval("redis.call('SET', KEYS[1], 'sold')", &[sale().steps.remove(0).key], &[], false);
    let program = Transaction { steps: vec![Step { position: 0, key: Key::data(""), op }], token: None };
    let mut request = prepare(sale());
    request.attach_program(program.into());
    assert_eq!(skip(request).1, Some(REJECTED));
}

#[test]
fn a_batch_is_not_sent_again_under_another_id_and_its_tokens_say_so() {
    let key = Key::token(sale().steps.remove(0).key.name);
    let token = Some(Token { key, sent_ms: None, purpose: TokenUse::Once { fingerprint: 1 } });
    let once = Transaction { token, ..sale() };
    let (mut cluster, _) = skip(prepare(Transaction::batch([&sale(), &once])));
    let resend = cluster.submit(A, prepare(once));
    assert_eq!(cluster.answer(resend, 3_000), Some(REJECTED));
}

/// A sale on shards 0 and 1 is acknowledged, and its delegate and both leaders are lost before any follower has the delivery.
/// Returns whether shards 0 and 1 have it afterwards. If shard 1 `is_spared`, its leader stays.
fn outlives_its_leaders(is_skipped: bool, is_spared: bool) -> [bool; 2] {
    let (mut cluster, delegate) = (UncheckedCluster::new(settings(3)), nodes(2, "b")[0]);
    cluster.loses = |message| {
        if let Message::Request(Request::Part { id, .. }) = message {
            SENT.set(Some(*id));
        }
        false
    };
    assert!(cluster.set(delegate, &[0, 1], "sold", 1_000));
    cluster
        .isolated
        .extend([delegate, A].into_iter().chain(nodes(1, "a").into_iter().filter(|_| !is_spared)));
    let id = format!("{:?}", SENT.take().expect("it was sent"));
    if is_skipped {
        [B, C].into_iter().for_each(|node| cluster.replica(node).skip(vec![id.clone()]));
    }
    cluster.run(3_000);
    [B, WITNESS].map(|node| cluster.reads(node, "sold").expect("both shards serve"))
}

#[test]
fn an_acknowledged_one_that_is_not_skipped_outlives_its_leaders() {
    assert_eq!(outlives_its_leaders(false, false), [true, true]);
}

/// Nobody is left who knows how it ended, and running it is what the operator has forbidden.
#[test]
fn an_acknowledged_one_whose_outcome_no_shard_has_logged_is_rejected_whole() {
    assert_eq!(outlives_its_leaders(true, false), [false, false]);
}

#[test]
fn a_shard_that_knows_of_its_commit_keeps_it() {
    assert!(outlives_its_leaders(true, true)[1]);
}
