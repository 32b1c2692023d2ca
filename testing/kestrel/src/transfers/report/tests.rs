//! The figures, from records that are made by hand.

use std::time::Duration;

use super::*;
use crate::record::NEVER;
use crate::transfers::accounts::Account;
use crate::transfers::record::{FailedExchange, Write};
use crate::transfers::traffic::{Kind, Operation};
use crate::transfers::{Fault, Workload};

const MS: Micros = 1_000;

/// Of four shards, shard 0 with its nodes 0 to 2 is down from 3 s to 6 s. The run lasts 10 s.
fn report(record: &Record) -> Report {
    let workload = Workload::tight_accounts();
    let accounts = Accounts::new(&workload, 4, |_| fastrand::u16(..4));
    let fault = Some(Fault::new(FaultKind::ShardDown, Duration::from_secs(3)));
    let plan = Plan { fault, ..Plan::new(workload, 1_000, Duration::from_secs(10)) };
    let outage = Outage { span_us: 3 * SECOND..6 * SECOND, surely_us: 3_001 * MS, nodes: vec![0, 1, 2] };
    Report::new(&plan, &accounts, record, &[], Some(&outage), Checked::default())
}

fn request(accounts: [Account; 2], due_us: Micros, wait_us: Micros) -> Request {
    let (operation, ended_us) = (Operation::new(Kind::Transfer, &accounts, 1), due_us + wait_us);
    Request { operation, node: 5, was_sent: true, due_us, started_us: due_us, ended_us, end: End::Committed }
}

fn write(accounts: [Account; 2], sent_us: Micros, refused_us: Micros, answered_us: Micros) -> Write {
    let (operation, outcome) = (Operation::new(Kind::Transfer, &accounts, 1), Outcome::Committed);
    Write {
        operation,
        token: 0,
        sent_unix_ms: 0,
        read_us: NEVER,
        sent_us,
        refused_us,
        answered_us,
        has_lost_copy: false,
        outcome,
    }
}

#[test]
fn p99_is_back_only_once_it_stays_back() {
    let recovery = |slow_ms: &[Range<Micros>]| {
        let wait_us = |ms| if slow_ms.iter().any(|slow| slow.contains(&ms)) { BOUND + 1 } else { BOUND };
        let requests = (0..10_000).map(|ms| request([1, 2], ms * MS, wait_us(ms))).collect();
        let report = report(&Record { requests, ..Record::default() });
        let Recovery { p99_first_back_after_ms, p99_back_after_ms, .. } = report.recovery.unwrap();
        (p99_first_back_after_ms, p99_back_after_ms, report.shortfalls.contains(&"recovery".into()))
    };
    assert_eq!(recovery(&[3_000..6_500, 8_000..8_010]), (Some(500.0), Some(500.0), false));
    assert_eq!(recovery(&[3_000..6_500, 8_000..8_011]), (Some(500.0), Some(2_100.0), true));
    assert_eq!(recovery(&[3_000..6_500, 9_900..10_000]), (Some(500.0), None, true));
}

#[test]
fn only_a_transfer_that_was_in_flight_to_the_failed_shard_excuses_its_accounts() {
    let writes = vec![
        write([0, 1], 2_999 * MS, NEVER, 6_500 * MS),
        write([0, 2], 2_999 * MS, 4_000 * MS, 6_500 * MS),
        // Answered before the fault, sent after it, and not on the failed shard.
        write([0, 3], 2_900 * MS, NEVER, 2_910 * MS),
        write([0, 5], 3_002 * MS, NEVER, 6_500 * MS),
        write([1, 6], 2_999 * MS, NEVER, 6_500 * MS),
    ];
    let slow = |account, due_ms| request([account, 7], due_ms * MS, SECOND);
    let mut requests =
        vec![slow(1, 5_000), slow(2, 3_500), slow(4, 5_000), Request { node: 2, ..slow(9, 5_000) }];
    requests.extend([
        slow(2, 4_500),
        slow(3, 5_000),
        slow(5, 5_000),
        slow(6, 5_000),
        request([7, 9], 5_000 * MS, MS),
    ]);
    let isolation = report(&Record { requests, writes, ..Record::default() }).isolation.unwrap();
    assert_eq!(isolation.accounts_in_doubt, 2);
    assert_eq!((isolation.bystanders.waits.count, isolation.not_on_failed_shard.waits.count), (5, 7));
    assert!((isolation.bystanders.within_bound - 0.2).abs() < 1e-9);
}

#[test]
fn refusals_are_timed_from_when_each_node_knew_and_silence_is_no_refusal() {
    let failed_exchange = |node, sent_ms, held_ms, cause| FailedExchange {
        sent_us: sent_ms * MS,
        ended_us: (sent_ms + held_ms) * MS,
        node,
        is_resend: false,
        cause,
    };
    let failed_exchanges = vec![
        failed_exchange(5, 3_000, 400, Cause::Refused),
        failed_exchange(5, 3_400, 7, Cause::Refused),
        failed_exchange(6, 3_900, 500, Cause::Silence),
        failed_exchange(0, 5_000, 500, Cause::Silence),
    ];
    let mut record = Record { failed_exchanges, ..Record::default() };
    let isolation = report(&record).isolation.unwrap();
    assert_eq!(
        (isolation.known_after_ms, isolation.first_tries.count, isolation.first_tries.max_ms),
        (1e3, 1, 7.0)
    );

    record.failed_exchanges.push(failed_exchange(6, 4_000, 500, Cause::Silence));
    assert!(report(&record).shortfalls.contains(&"refusals".into()));
}

#[test]
fn a_generator_that_runs_late_says_so() {
    let bottleneck = |late_us| {
        let requests = vec![Request { started_us: late_us, ..request([1, 2], 0, 40 * MS) }];
        report(&Record { requests, ..Record::default() }).generator.bottleneck
    };
    assert!(bottleneck(MS).is_none() && bottleneck(30 * MS).is_some());
}
