//! Whole runs against a stand-in for a cluster: a correct one, and one with each kind of bug planted.

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use skein_client::fake_cluster::{FakeCluster, REPLICAS, Response, Store};
use skein_cluster::{Address, Config, NodeConfig, RemoteCluster, Target};
use skein_config::{ClusterId, ShardConfig};
use skein_data::{Answer, Condition, Key, Op, Rejection, Step, Transaction};
use tokio::sync::Semaphore;

use crate::threads::block_on;
use crate::*;

mod history;

/// Lets only a few runs go on at once. All of them together would need 15,000 open files, and would starve each other.
pub(crate) fn in_turn<T>(run: impl FnOnce() -> T) -> T {
    static PLACES: Semaphore = Semaphore::const_new(16);
    let _place = block_on(async { Ok(PLACES.acquire().await) }).unwrap();
    run()
}

pub(crate) fn plan() -> Plan {
    Plan::new(1_000, Duration::from_millis(1_500))
}

pub(crate) fn scripts() -> Plan {
    Plan { style: Style::Script, ..plan() }
}

/// Nothing answers on the HTTP ports, so the report has no figures from the nodes.
pub(crate) fn target(cluster: &FakeCluster, shards: usize) -> Target {
    let node = |node: usize| NodeConfig {
        id: node.to_string(),
        client: cluster.address(node).parse().unwrap(),
        peer: Address::loopback(1),
        http: Address::loopback(1),
        zone: None,
        cluster_port: None,
        generation: 0,
    };
    let shard = |shard| ShardConfig::new((0..REPLICAS).map(|at| node(shard * REPLICAS + at)).collect());
    let config = Config::new(ClusterId(0), (0..shards).map(shard).collect());
    Target::Remote(RemoteCluster { config, credentials: None })
}

fn run(
    shards: usize,
    plan: Plan,
    mut hook: impl FnMut(&mut Store, Transaction) -> Response + Send + 'static,
) -> Report {
    let cluster = FakeCluster::start(shards, move |_, store, transaction| hook(store, transaction)).unwrap();
    in_turn(|| bench(&target(&cluster, shards), &plan, &Default::default(), &|_| ())).unwrap().unwrap()
}

pub(crate) fn correct(store: &mut Store, transaction: Transaction) -> Response {
    Response::Answer(store.run(&transaction))
}

pub(crate) fn on(step: &Step, kind: &str) -> bool {
    str::from_utf8(&step.key.name).unwrap().contains(kind)
}

fn is_booking(transaction: &Transaction) -> bool {
    transaction.token.is_some() && transaction.steps.iter().any(|step| on(step, ":booking:"))
}

fn token_of_booking(transaction: &Transaction) -> Option<Key> {
    transaction.token.as_ref().filter(|_| is_booking(transaction)).map(|token| token.key.clone())
}

/// A cluster that is correct but for what `bug` does with one booking, which would have committed, and with each resend of it:
/// a client that has given up its link never reads the first reply.
fn striking_one(
    plan: Plan,
    mut bug: impl FnMut(&mut Store, Transaction) -> Response + Send + 'static,
) -> Report {
    let mut victim = None;
    run(4, plan, move |store, transaction| {
        let requirements = transaction.steps.iter().filter(|step| !step.op.writes()).cloned().collect();
        let passes =
            matches!(store.run(&Transaction { steps: requirements, token: None }), Answer::Committed(_));
        let token = token_of_booking(&transaction);
        if victim.is_none() && passes {
            victim.clone_from(&token);
        }
        if token.is_some() && token == victim { bug(store, transaction) } else { correct(store, transaction) }
    })
}

/// The same for a bug that saves the token, so that no resend can heal it.
fn once(bug: impl FnOnce(&mut Store, Transaction) -> Response + Send + 'static) -> Report {
    once_in(plan(), bug)
}

fn once_in(plan: Plan, bug: impl FnOnce(&mut Store, Transaction) -> Response + Send + 'static) -> Report {
    striking_one(plan, first_time_only(bug))
}

pub(crate) fn first_time_only(
    bug: impl FnOnce(&mut Store, Transaction) -> Response,
) -> impl FnMut(&mut Store, Transaction) -> Response {
    let mut bug = Some(bug);
    move |store, transaction| match bug.take() {
        Some(bug) => bug(store, transaction),
        None => correct(store, transaction),
    }
}

pub(crate) fn without(mut transaction: Transaction, dropped: impl Fn(&Step) -> bool) -> Transaction {
    transaction.steps.retain(|step| !dropped(step));
    transaction
}

pub(crate) fn declined(position: u32) -> Response {
    Response::Answer(Answer::Rejected(Rejection::Declined { position }))
}

#[track_caller]
fn assert_finds(report: &Report, violation: Violation) {
    assert!(report.findings.violations.contains_key(&violation), "no {violation} in:\n{report}");
    assert!(!report.held && report.audit != "clean");
}

/// Runs the cases side by side, as each spends most of its time waiting.
pub(crate) fn each<T: Send>(cases: impl IntoIterator<Item = T>, test: impl Fn(T) + Sync) {
    thread::scope(|scope| cases.into_iter().for_each(|case| drop(scope.spawn(|| test(case)))));
}

#[test]
fn a_correct_cluster_is_clean_under_every_kind_of_traffic() {
    let cases = [
        (1, plan()),
        (2, Plan { traffic: Traffic::HotCounters, ..plan() }),
        (3, Plan { traffic: Traffic::CrossShard, style: Style::Plain, ..plan() }),
        (4, Plan { traffic: Traffic::ReadHeavy, archive_bytes: 1 << 20, archive_reads: 100, ..plan() }),
        (5, Plan { style: Style::Watch, ..plan() }),
        (3, Plan { traffic: Traffic::HotCounters, ..scripts() }),
        (2, Plan { traffic: Traffic::ReadHeavy, style: Style::PlainScript, ..plan() }),
    ];
    each(cases, |(shards, plan)| {
        let report = run(shards, plan, correct);
        assert_eq!(report.audit, "clean", "{report}");
        assert!(report.booked > 0 && report.declined > 0 && report.findings.keys_checked > 3 * report.booked);
        assert_eq!(report.series.iter().map(|bucket| bucket.offered).sum::<u64>(), report.offered);
        assert!(report.to_html().contains("no seat sold twice"));
        assert_eq!(report.to_string().contains("bookings as scripts"), report.client.is_script());
    });
}

#[test]
fn lost_replies_and_refusals_leave_a_correct_cluster_clean() {
    each([Style::Skein, Style::Plain, Style::Watch, Style::Script, Style::PlainScript], |style| {
        let mut bookings = 0;
        let report = run(4, Plan { style, ..plan() }, move |store, transaction| {
            bookings += usize::from(is_booking(&transaction));
            match bookings % 100 {
                1 if is_booking(&transaction) => (store.run(&transaction), Response::HangUp).1,
                2 if is_booking(&transaction) => Response::HangUp,
                3 if is_booking(&transaction) => Response::Refuse,
                _ => correct(store, transaction),
            }
        });
        assert_eq!(report.audit, "clean", "{report}");
    });
}

#[test]
fn refused_bookings_count_against_the_bound() {
    let report = run(1, plan(), |store, transaction| match is_booking(&transaction) {
        true => Response::Refuse,
        false => correct(store, transaction),
    });
    assert_eq!((report.audit.as_str(), report.held), ("clean", false));
    assert_eq!((report.committed_per_s, report.p99_ms), (0.0, Waits::NO_ANSWER_MS));
}

#[test]
fn workers_share_the_traffic_of_one_run_and_one_reports_it_all() {
    let cluster = FakeCluster::start(4, |_, store, transaction| correct(store, transaction)).unwrap();
    let target = target(&cluster, 4);
    let alone = bench(&target, &plan(), &Default::default(), &|_| ()).unwrap().unwrap();
    let gather = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    each(0..3, |index| {
        let team = Team { worker: format!("{index}/3").parse().unwrap(), gather: gather.clone() };
        let report =
            bench(&target, &plan(), &crate::Conduct { team: Some(team), ..Default::default() }, &|_| ())
                .unwrap();
        let expected = (index == 0).then(|| ("clean".to_owned(), alone.offered));
        assert_eq!(report.map(|report| (report.audit, report.offered)), expected);
    });
}

#[test]
fn what_each_worker_finds_of_its_own_trains_reaches_the_report() {
    let withheld = Arc::new(Mutex::new(BTreeSet::new()));
    let tokens = withheld.clone();
    // Each train's first booking commits unanswered. Worker 0 must learn that, or it would find the accounts wrong.
    let cluster = FakeCluster::start(4, move |_, store, transaction| {
        let Some(token) = token_of_booking(&transaction).filter(|token| token.name.ends_with(b"}:0")) else {
            return correct(store, transaction);
        };
        tokens.lock().unwrap().insert(token);
        (store.run(&transaction), Response::Withhold).1
    })
    .unwrap();
    let gather = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    each(0..3, |index| {
        let team = Some(Team { worker: Worker { index, count: 3 }, gather: gather.clone() });
        let conduct = Conduct { team, ..Default::default() };
        if let Some(report) = bench(&target(&cluster, 4), &plan(), &conduct, &|_| ()).unwrap() {
            let violations = &report.findings.violations;
            assert!(violations.keys().eq([&Violation::UnknownOutcome]), "{report}");
            assert!(violations[&Violation::UnknownOutcome].count >= withheld.lock().unwrap().len() as u64);
        }
    });
}

#[test]
fn a_seat_that_is_not_guarded_is_sold_twice() {
    let mut selling = true;
    let report = run(4, plan(), move |store, mut transaction| {
        // The audit's reads are the only long ones without a token.
        selling &= transaction.token.is_some() || transaction.steps.len() <= 2;
        transaction.steps.retain(|step| step.op != Op::Require(Condition::Absent));
        if let [_, seat] = &mut transaction.steps[..]
            && selling
            && on(seat, ":seat:")
        {
            seat.key.name = "nowhere".into();
        }
        correct(store, transaction)
    });
    assert_finds(&report, Violation::SeatSoldTwice);
}

#[test]
fn a_wallet_that_is_not_guarded_goes_negative() {
    let unguarded = |step: &Step| matches!(step.op, Op::Require(Condition::AtLeast(_)));
    let report = run(4, plan(), move |store, transaction| correct(store, without(transaction, unguarded)));
    assert_finds(&report, Violation::NegativeWallet);
}

#[test]
fn one_acknowledged_booking_that_was_not_saved_is_found() {
    let report = once(|store, booking| correct(store, without(booking, |step| step.op.writes())));
    assert_finds(&report, Violation::LostBooking);
}

#[test]
fn one_booking_applied_twice_is_found_in_any_of_its_counters() {
    each([":sold:", ":wallet:", ":points:"], |kind| {
        let report = once(move |store, booking| {
            store.run(&Transaction { token: None, ..without(booking.clone(), |step| !on(step, kind)) });
            correct(store, booking)
        });
        assert_finds(&report, Violation::DoubledBooking);
    });
}

#[test]
fn one_booking_that_lacks_any_of_its_writes_is_found() {
    each([":seat:", ":sold:", ":wallet:", ":points:", ":booking:"], |kind| {
        let report = once(move |store, booking| correct(store, without(booking, |step| on(step, kind))));
        assert_finds(&report, Violation::PartialBooking);
    });
}

#[test]
fn one_false_decline_is_found_whatever_its_reason() {
    each([2, 3], |position| {
        assert_finds(&striking_one(plan(), move |_, _| declined(position)), Violation::FalseDecline)
    });
    // Only the busiest train of a shard ever changes its fare, and it might really be doing so just then.
    let mut victims = BTreeSet::new();
    let report = run(4, plan(), move |store, transaction| {
        let token = token_of_booking(&transaction);
        if victims.len() < 20 {
            victims.extend(token.clone());
        }
        if token.is_some_and(|token| victims.contains(&token)) {
            declined(1)
        } else {
            correct(store, transaction)
        }
    });
    assert_finds(&report, Violation::FalseDecline);
}

#[test]
fn one_declined_booking_that_was_applied_is_found() {
    assert_finds(
        &striking_one(plan(), |store, booking| (store.run(&booking), declined(3)).1),
        Violation::PartialBooking,
    );
}

#[test]
fn one_booking_that_is_never_answered_is_found() {
    assert_finds(&striking_one(plan(), |_, _| Response::Withhold), Violation::UnknownOutcome);
}

#[test]
fn bookings_that_commit_unanswered_are_only_unknown() {
    each([plan(), scripts()], |plan| {
        let mut bookings = 0;
        // Enough of them that some keep a rival from the seat.
        let report = run(4, plan, move |store, transaction| {
            bookings += usize::from(is_booking(&transaction));
            match bookings % 4 {
                0 | 1 if is_booking(&transaction) => (store.run(&transaction), Response::Withhold).1,
                2 if is_booking(&transaction) => Response::Withhold,
                _ => correct(store, transaction),
            }
        });
        assert!(report.findings.violations.keys().eq([&Violation::UnknownOutcome]), "{report}");
    });
}

#[test]
fn an_unanswered_booking_is_audited_like_any_other() {
    each([false, true], |doubled| {
        let report = once(move |store, booking| {
            store.run(&without(booking.clone(), |step| !doubled && on(step, ":wallet:")));
            store.run(&Transaction {
                token: None,
                ..without(booking, |step| !(doubled && on(step, ":sold:")))
            });
            Response::Withhold
        });
        assert_finds(&report, if doubled { Violation::DoubledBooking } else { Violation::PartialBooking });
    });
}

#[test]
fn one_senseless_reply_is_found() {
    assert_finds(&striking_one(plan(), |_, _| Response::Answer(Answer::TokenMisused)), Violation::WrongReply);
}

#[test]
fn a_script_that_lacks_any_of_its_writes_is_found() {
    each([":seat:", ":sold:", ":wallet:", ":points:", ":booking:"], |kind| {
        let lacking = move |store: &mut _, booking| correct(store, without(booking, |step| on(step, kind)));
        assert_finds(&once_in(scripts(), lacking), Violation::PartialBooking);
    });
}

#[test]
fn one_false_decline_of_a_script_is_found_whatever_its_reason() {
    each([":seat:", ":wallet:"], |kind| {
        let report = striking_one(scripts(), move |_, booking| {
            let is_it = |step: &&Step| matches!(step.op, Op::Require(_)) && on(step, kind);
            declined(booking.steps.iter().find(is_it).unwrap().position)
        });
        assert_finds(&report, Violation::FalseDecline);
    });
}

#[test]
fn scripts_whose_requirements_are_ignored_are_found() {
    let report = run(4, scripts(), |store, transaction| {
        correct(store, without(transaction, |step| matches!(step.op, Op::Require(_))))
    });
    assert_finds(&report, Violation::SeatSoldTwice);
    assert_finds(&report, Violation::NegativeWallet);
}
