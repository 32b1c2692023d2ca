//! Whole runs against a stand-in for a cluster: a correct one, and one with each kind of bug planted.

use std::time::Duration;

use skein_client::fake_cluster::{FakeCluster, Response, Store};
use skein_data::{Answer, Op, Rejection, Step, TokenUse, Transaction};

use super::*;
use crate::Violation;
use crate::tests::{correct, declined, each, first_time_only, in_turn, target, without};

const SHARDS: usize = 2;

fn plan(workload: Workload) -> Plan {
    Plan { connections: 64, ..Plan::new(workload, 500, Duration::from_secs(1)) }
}

fn optimistic(guard: Guard) -> Workload {
    Workload { optimistic: 0.5, guard, rounds: 3, width: 3, reads: 0.2, ..Workload::tight_accounts() }
}

fn run_with(
    plan: &Plan,
    mut hook: impl FnMut(&mut Store, Transaction) -> Response + Send + 'static,
) -> Report {
    let cluster = FakeCluster::start(SHARDS, move |_, store, transaction| hook(store, transaction)).unwrap();
    in_turn(|| run(&target(&cluster, SHARDS), plan, &|_| ())).unwrap()
}

/// The loading has a token too, but only sets keys.
fn is_transfer(transaction: &Transaction) -> bool {
    transaction.token.is_some() && transaction.steps.iter().any(|step| !matches!(step.op, Op::Set(_)))
}

fn is_read(transaction: &Transaction) -> bool {
    transaction.token.is_none() && transaction.steps.len() == 2
}

/// A cluster that is correct but for what `bug` does with its hundredth transfer, and with each resend of it: a client
/// that has timed out never reads the first reply. No transfer lacks money.
fn striking_one(mut bug: impl FnMut(&mut Store, Transaction) -> Response + Send + 'static) -> Report {
    let mut tokens = Vec::new();
    run_with(&plan(Workload::cross_shard_reads()), move |store, transaction| {
        let token = transaction.token.as_ref().filter(|_| is_transfer(&transaction)).map(|it| it.key.clone());
        tokens.extend(token.clone().filter(|token| !tokens.contains(token)));
        if token.is_some() && token.as_ref() == tokens.get(99) {
            bug(store, transaction)
        } else {
            correct(store, transaction)
        }
    })
}

/// The same for a bug that no resend can heal, so that it need strike only the first time.
fn once(bug: impl FnOnce(&mut Store, Transaction) -> Response + Send + 'static) -> Report {
    striking_one(first_time_only(bug))
}

#[track_caller]
fn assert_finds(report: &Report, violation: Violation) {
    assert!(report.checked.findings.violations.contains_key(&violation), "no {violation} in:\n{report}");
    assert!(!report.held && report.audit != "clean");
}

#[test]
fn a_correct_cluster_is_clean_though_it_refuses_hangs_up_and_loses_replies() {
    let impatient = |mut workload: Workload| {
        workload.patience.give_up = Some(Duration::from_millis(1));
        workload
    };
    let workloads = [
        Workload::tight_accounts(),
        Workload::cross_shard_reads(),
        optimistic(Guard::Watch),
        optimistic(Guard::Require),
        impatient(optimistic(Guard::Watch)),
        Workload { scripts: true, ..optimistic(Guard::Watch) },
    ];
    each(workloads, |workload| {
        let mut seen = 0;
        let report = run_with(&plan(workload), move |store, transaction| {
            let is_of_clients = is_transfer(&transaction) || (1..=3).contains(&transaction.steps.len());
            seen += usize::from(is_of_clients);
            match if is_of_clients { seen % 60 } else { 0 } {
                1 | 2 => Response::Refuse,
                3 => Response::HangUp,
                lost @ (4 | 5) => {
                    store.run(&transaction);
                    if lost == 4 { Response::Withhold } else { Response::HangUp }
                }
                _ => correct(store, transaction),
            }
        });
        assert_eq!(report.audit, "clean", "{report}");
        let gives_up = report.plan.workload.patience.give_up.is_some();
        assert_eq!(
            (report.given_up > 0, report.checked.tokens_settled > 0),
            (gives_up, gives_up),
            "{report}"
        );
        assert!(report.committed > 0 && report.checked.findings.keys_checked == 40, "{report}");
    });
}

#[test]
fn the_audit_finds_one_transfer_that_is_lost_doubled_or_partial() {
    let without_token = |transaction| Transaction { token: None, ..transaction };
    let lost = striking_one(|_, transaction| {
        correct(&mut Store::default(), without(transaction, |step| !step.op.writes()))
    });
    assert_finds(&lost, Violation::WrongBalance);
    assert_finds(&lost, Violation::ChangedOutcome);

    let doubled = once(move |store, transaction| {
        store.run(&without_token(transaction.clone()));
        correct(store, transaction)
    });
    assert_finds(&doubled, Violation::WrongBalance);

    let refused_but_applied = once(move |store, transaction| {
        store.run(&without_token(transaction));
        Response::Refuse
    });
    assert_finds(&refused_but_applied, Violation::WrongBalance);

    let partial = striking_one(|store, transaction| {
        correct(store, without(transaction, |step| matches!(step.op, Op::Add(1..))))
    });
    assert_finds(&partial, Violation::MoneyNotConserved);
}

#[test]
fn the_audit_finds_a_false_decline_and_a_reply_that_cannot_be() {
    assert_finds(&striking_one(|_, _| declined(0)), Violation::FalseDecline);
    assert_finds(
        &striking_one(|_, _| Response::Answer(Answer::Rejected(Rejection::Conflict))),
        Violation::WrongReply,
    );
}

#[test]
fn the_audit_finds_conditions_that_are_ignored_or_always_false() {
    let unchecked =
        |store: &mut Store, it| correct(store, without(it, |step| matches!(step.op, Op::Require(_))));
    assert_finds(&run_with(&plan(Workload::tight_accounts()), unchecked), Violation::NegativeBalance);

    let workload = Workload { optimistic: 1.0, ..Workload::cross_shard_reads() };
    let report = run_with(&plan(workload), |store, transaction| match is_transfer(&transaction) {
        true => Response::Answer(Answer::Rejected(Rejection::Conflict)),
        false => correct(store, transaction),
    });
    assert_finds(&report, Violation::FalseDecline);
}

#[test]
fn the_audit_finds_scripts_whose_requirements_are_ignored_or_always_false() {
    let scripts = |workload| plan(Workload { scripts: true, ..workload });
    let is_requirement = |step: &Step| matches!(step.op, Op::Require(_));
    let unchecked = move |store: &mut Store, it| correct(store, without(it, is_requirement));
    assert_finds(&run_with(&scripts(Workload::tight_accounts()), unchecked), Violation::NegativeBalance);

    let report = run_with(&scripts(Workload::cross_shard_reads()), move |store, transaction| {
        let requirement =
            transaction.steps.iter().find(|step| is_requirement(step)).map(|step| step.position);
        requirement.map_or_else(|| correct(store, transaction), declined)
    });
    assert_finds(&report, Violation::FalseDecline);
}

#[test]
fn the_audit_finds_reads_from_a_replica_that_has_stopped_following() {
    let mut stale = Store::default();
    let report = run_with(&plan(Workload::cross_shard_reads()), move |store, transaction| {
        if is_read(&transaction) {
            return correct(&mut stale, transaction);
        } else if !is_transfer(&transaction) {
            stale.run(&transaction);
        }
        correct(store, transaction)
    });
    assert_finds(&report, Violation::StaleRead);
}

#[test]
fn the_audit_finds_an_outcome_that_stays_unknown() {
    let mut plan = Plan { drain: Duration::from_millis(300), ..plan(Workload::tight_accounts()) };
    plan.duration = Duration::from_millis(200);
    let report = run_with(&plan, |store, transaction| {
        let asks = transaction.token.as_ref().is_some_and(|token| token.purpose == TokenUse::Outcome);
        if asks || is_transfer(&transaction) { Response::Withhold } else { correct(store, transaction) }
    });
    assert_finds(&report, Violation::UnknownOutcome);
}

#[test]
fn overload_raises_the_rate_and_a_full_backlog_sheds_requests() {
    let fault = Fault {
        at: Duration::ZERO,
        overload: 10.0,
        ..Fault::new(FaultKind::Overload, Duration::from_millis(500))
    };
    let plan = Plan { fault: Some(fault), connections: 1, backlog: 1, ..plan(Workload::tight_accounts()) };
    let report = run_with(&plan, correct);
    assert_eq!(report.audit, "clean", "{report}");
    assert!((4_500.0..5_500.0).contains(&report.overload.as_ref().unwrap().offered_per_s), "{report}");
    assert!(report.shed > 0, "{report}");
    assert!(report.overload.is_some_and(|overload| overload.sent_per_s < overload.offered_per_s));
}

#[test]
fn seeds_draw_valid_members_and_every_fault_but_the_crash() {
    let mut kinds = Vec::new();
    for seed in 0..100 {
        let fault = Fault::random(seed, 8);
        let plan =
            Plan { fault: Some(fault), ..Plan::new(Workload::random(seed), 1, Duration::from_secs(40)) };
        plan.validate(8).unwrap();
        assert!((1..=30).contains(&fault.length.as_secs()));
        kinds.extend((!kinds.contains(&fault.kind)).then_some(fault.kind));
    }
    assert_eq!(kinds.len(), 5);
}

#[test]
fn a_transfer_of_any_width_moves_money_and_makes_none() {
    for width in 2..=8 {
        let operation = traffic::Operation::new(traffic::Kind::Transfer, &Vec::from_iter(0..width), 7);
        assert_eq!(operation.changes().map(|(_, change)| change).sum::<i64>(), 0);
        assert_eq!(operation.debits().count() as u32, width / 2);
    }
}
