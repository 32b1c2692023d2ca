//! These assert counts and order. None depends on how fast the machine is.

use std::time::{Duration, Instant};

use crate::exchange::Exchange;
use crate::generator::Generator;
use crate::leadership::{Leaders, SaveTimes};
use crate::message::{Booking, Message, Outbox, Step, ToGenerator, ToServer};
use crate::plan::{Layout, Leading, Plan, Topology};
use crate::record::{Record, Waits};
use crate::report::{Summary, render};
use crate::server::{Context, Server};
use crate::traffic::{Arrival, Arrivals};
use crate::{connect, run_locally};

const MS: Duration = Duration::from_millis(1);
const PATIENCE: Duration = Duration::from_secs(120);

fn plan(text: &str, shards: usize, generators: usize, rate: u32) -> Plan {
    Plan::new(text, Layout::new(shards, 3 * shards + generators).unwrap(), rate, 200 * MS, 2, 7).unwrap()
}

fn arrivals(plan: &Plan) -> Vec<Arrival> {
    (0..plan.layout.generators()).flat_map(|rank| Arrivals::new(plan, rank)).collect()
}

fn sent(cx: &mut Context) -> Vec<(usize, Message)> {
    std::mem::take(&mut cx.out.0)
}

#[test]
fn over_tcp_every_booking_is_answered_with_exactly_its_topologys_messages() {
    let text = "
        mesh = { restarts = 0.1 }
        mesh-unread = { read = 'none', leaders = 'fixed' }
        star = { topology = 'star', leader-work-us = 25, follower-work-us = 11 }
        star-unwitnessed = { topology = 'star', read = 'leader', generator-nap-us = 1000 }";
    let plan = plan(text, 4, 2, 1000);
    let records = run_locally(&plan, tempfile::tempdir().unwrap().path(), PATIENCE).unwrap();
    let report = render(&plan, &records);
    assert!(records.iter().all(|record| record.unfinished == 0), "{report}");

    let arrivals = arrivals(&plan);
    for (variant, messages) in [[0, 3, 10], [0, 3, 10], [0, 3, 6], [0, 3, 6]].into_iter().enumerate() {
        let summary = Summary::new(&plan, &records, variant);
        let offered = || arrivals.iter().filter(|arrival| arrival.variant == variant);
        assert_eq!(summary.total(|node| node.answered), offered().count() as u64, "{report}");
        let measured = offered().filter(|arrival| arrival.is_measured).count() as u64;
        assert_eq!(summary.total(|node| node.all.count()), measured, "{report}");
        for (place, each) in messages.into_iter().enumerate() {
            let attempts = summary.total(|node| node.attempts[place]);
            assert!(attempts >= 20, "{report}");
            assert_eq!(summary.total(|node| node.between_shards[place]), each * attempts, "{report}");
        }
    }
}

#[test]
fn the_traffic_has_the_main_jobs_shape() {
    let plan = plan("[mesh]", 60, 24, 500_000);
    let arrivals = arrivals(&plan);
    let is_near = |value: f64, expected: f64| (value / expected - 1.0).abs() < 0.06;
    let share = |is_counted: &dyn Fn(&Arrival) -> bool| {
        arrivals.iter().filter(|arrival| is_counted(arrival)).count() as f64 / arrivals.len() as f64
    };
    assert!(arrivals.len().abs_diff(200_000) < 2000);
    for (width, expected) in [(1, 0.7), (2, 0.2), (3, 0.1)] {
        assert!(is_near(share(&|arrival| arrival.width == width), expected));
    }
    for shard in 0..60 {
        let expected = if shard == 0 { 2.5 / 60.0 } else { 57.5 / 60.0 / 59.0 };
        assert!(is_near(share(&|arrival| arrival.shards[0] == shard), expected), "shard {shard}");
    }
    // Of exponential gaps, one in e is longer than the mean.
    let dues: Vec<Duration> = Arrivals::new(&plan, 0).map(|arrival| arrival.due).collect();
    let long = dues.windows(2).filter(|pair| pair[1] - pair[0] > Duration::from_micros(48)).count();
    assert!(is_near(long as f64 / dues.len() as f64, (-1.0f64).exp()));
}

#[test]
fn a_booking_is_answered_only_once_two_replicas_have_saved_it() {
    let plan = plan("[mesh]", 1, 1, 1);
    let (now, cx) = (Instant::now(), &mut Context::new(&plan));
    let mut leader = Server::new(&plan, 0, now);
    let booking = Booking { generator: 3, id: 1, variant: 0, width: 1, servers: [0; 3] };
    leader.handle(3, ToServer::Commit(booking), now, cx);
    leader.end_turn(&plan.variants[0], now, cx);
    let Some((2, Message::Server(append))) = sent(cx).pop() else { panic!("no append") };
    leader.saved(&std::mem::take(&mut cx.saves), now, cx);
    let mut follower = Server::new(&plan, 2, now);
    follower.handle(0, append, now, cx);
    assert!(sent(cx).is_empty());

    follower.saved(&std::mem::take(&mut cx.saves), now, cx);
    let Some((0, Message::Server(ack))) = sent(cx).pop() else { panic!("no ack") };
    leader.handle(2, ack, now, cx);
    assert!(matches!(sent(cx)[..], [(3, Message::Generator(ToGenerator::Booked { id: 1 }))]));
}

#[test]
fn the_delegate_answers_only_after_its_own_save_and_every_vote() {
    let booking = Booking { generator: 9, id: 1, variant: 0, width: 3, servers: [0, 3, 6] };
    let events: [fn(&mut Exchange); 3] =
        [Exchange::saved, |exchange| exchange.hear(3, Step::Vote), |exchange| exchange.hear(6, Step::Vote)];
    for topology in [Topology::Mesh, Topology::Star] {
        for first in 0..3 {
            let (mut exchange, mut out) = (Exchange::new(booking, topology, 0), Outbox::default());
            for count in 0..3 {
                events[(first + count) % 3](&mut exchange);
                exchange.advance(&mut out);
                assert_eq!(out.0.iter().any(|&(to, _)| to == 9), count == 2);
            }
        }
    }
}

#[test]
fn a_commit_awaits_the_witness_and_its_wait_runs_from_the_intended_start() {
    let plan = plan("mesh = { restarts = 0.0 }", 1, 1, 100);
    let (cx, mut generator) = (&mut Context::new(&plan), Generator::new(&plan, 3));
    let arrivals = arrivals(&plan);
    let place = arrivals.iter().position(|arrival| arrival.is_measured).unwrap();
    let (id, late) = (place as u64 + 1, arrivals[place].due + 80 * MS);
    generator.end_turn(&plan.variants[0], late, cx);
    let is_question = |message: &Message| matches!(message, Message::Server(ToServer::Question { .. }));
    let witnesses: Vec<usize> =
        sent(cx).into_iter().filter(|(_, message)| is_question(message)).map(|(to, _)| to).collect();
    assert_eq!(witnesses, [1]);

    generator.handle(0, ToGenerator::Value { id }, late, cx);
    assert!(sent(cx).is_empty());
    generator.handle(1, ToGenerator::Testimony { number: 1 }, late, cx);
    assert!(matches!(sent(cx)[..], [(0, Message::Server(ToServer::Commit(_)))]));
    generator.handle(0, ToGenerator::Booked { id }, late, cx);
    assert!((80.0..81.0).contains(&cx.record.variants[0].all.quantile(0.5)));

    assert_eq!(generator.give_up(&mut cx.record), arrivals.len() - 1);
    assert_eq!(cx.record.variants[0].all.quantile(0.99), f64::INFINITY);
}

#[test]
fn the_opening_counts_every_cross_shard_booking_of_the_first_seconds() {
    let plan = Plan::new("[mesh]", Layout::new(4, 13).unwrap(), 1000, 1000 * MS, 8, 7).unwrap();
    let mut record = Record::new(1);
    Generator::new(&plan, 12).give_up(&mut record);
    let arrivals = arrivals(&plan);
    let early = arrivals.iter().filter(|arrival| arrival.width > 1 && arrival.due < 5000 * MS);
    assert!(early.clone().any(|arrival| !arrival.is_measured));
    assert_eq!(record.variants[0].opening.count(), early.count() as u64);
}

#[test]
fn leadership_leaves_slow_saves_for_the_quickest_follower_that_still_speaks() {
    let leader_after = |own: Duration, quickest_is_silent: bool| {
        let (mut leaders, mut times, start) = (Leaders::new(1), SaveTimes::new(0), Instant::now());
        times.note_fellow(2, MS, start);
        for now in (0..200).map(|step| start + 10 * step * MS) {
            times.note_own(own);
            times.note_fellow(1, 2 * MS, now);
            if !quickest_is_silent {
                times.note_fellow(2, MS, now);
            }
            times.hand_over_if_slow(&mut leaders, now);
        }
        assert_eq!(leaders.of(0, Leading::Fixed), 0);
        leaders.of(0, Leading::BySaves)
    };
    assert_eq!(leader_after(2 * MS, false), 0);
    assert_eq!(leader_after(9 * MS, false), 2);
    assert_eq!(leader_after(9 * MS, true), 1);
}

#[test]
fn the_report_names_the_generator_with_the_most_slow_bookings() {
    let plan = plan("[mesh]", 1, 3, 1);
    let mut records: Vec<Record> = (0..6).map(|_| Record::new(1)).collect();
    for (node, waits) in [(3, [50, 50, 50, 51]), (4, [9, 90, 90, 90]), (5, [50; 4])] {
        waits.into_iter().for_each(|ms| records[node].variants[0].cross_shard.add(ms * MS));
    }
    assert_eq!(Waits::merged(records.iter().map(|record| &record.variants[0].cross_shard)).over_bound(), 4);
    let report = render(&plan, &records).split_whitespace().collect::<Vec<_>>().join(" ");
    assert!(report.contains("mesh - - 4 75.0% 50.0"), "{report}");
}

#[test]
fn a_node_that_is_missing_or_has_other_options_stops_the_start() {
    let [first, second] = [(); 2].map(|()| connect::listen("127.0.0.1:0").unwrap());
    let hosts = [&first, &second].map(|listener| listener.local_addr().unwrap().to_string());
    let error = connect::to_all(0, &hosts, &first, 1, Instant::now() + 20 * MS).unwrap_err();
    assert_eq!(error.to_string(), "nodes [1] did not connect within --patience");

    let _links = connect::to_all(1, &hosts, &second, 2, Instant::now() + PATIENCE).unwrap();
    let error = connect::to_all(0, &hosts, &first, 1, Instant::now() + PATIENCE).unwrap_err();
    assert!(error.to_string().contains("other options"), "{error}");
}

#[test]
fn plans_are_checked() {
    let check = |text| Plan::new(text, Layout::new(1, 4).unwrap(), 1, 200 * MS, 1, 1);
    check(include_str!("../plan.toml")).unwrap();
    for text in
        ["", "a = { topology = 'ring' }", "a = { lode = 1 }", "a = { load = 0 }", "a = { restarts = 1 }"]
    {
        assert!(check(text).is_err(), "{text}");
    }
}
