//! A popular event on real processes. Its rate depends on the machine, so only its audit and its progress are asserted.

use std::thread;
use std::time::{Duration, Instant};

use skein_cluster::resp::Reply;
use skein_cluster::{ClusterStatus, Fault, Target};
use skein_kestrel::event::{self, Draw, Mortal, Place, Plan, Report};

use crate::harness::{Cluster, skein, succeeds};

fn plan(draw: Draw, seconds: u64) -> Plan {
    Plan {
        draw,
        reads_wallet: false,
        copies: [].into(),
        lifetimes: Vec::new(),
        buyers: 32,
        pipeline: 1,
        duration: Duration::from_secs(seconds),
    }
}

/// Runs `faults` once the sale has begun. The audit must find every total exact.
fn sell(cluster: &Cluster, plan: &Plan, faults: impl FnOnce()) -> Report {
    let (target, (tell, told)) = (Target::Local(cluster.local.clone()), std::sync::mpsc::channel());
    let report = thread::scope(|scope| {
        let sale = scope.spawn(move || event::run(&target, plan, &|_| _ = tell.send(())));
        if told.recv().is_ok() {
            thread::sleep(Duration::from_millis(1_500));
            faults();
        }
        sale.join().unwrap().unwrap()
    });
    assert_eq!(report.findings.summary(), "clean", "{report}");
    assert!(report.sold > 0, "{report}");
    cluster.wait_until(ClusterStatus::is_healthy);
    report
}

#[test]
fn each_way_to_draw_a_ticket_passes_its_audit() {
    let cluster = Cluster::start(3);
    for options in [
        "ticket-number --lifetimes event",
        "best-seat",
        "outbox --read-wallets",
        "two-counters",
        "moved-seat --copy-to list,hash,stream,seat-map",
        "best-seat --pipeline 16 --copy-to key",
    ] {
        let command = format!("bench --duration 1s --buyers 32 --event {options}");
        assert!(succeeds(&mut skein(cluster.local.dir(), &command)).contains("Audit     clean"));
    }
}

#[test]
fn totals_stay_exact_while_leaders_on_either_side_are_killed_and_paused() {
    let cluster = Cluster::start(3);
    let with_turns = Plan { lifetimes: vec![Mortal::Wallets], ..plan(Draw::TwoCounters, 5) };
    for plan in [plan(Draw::TicketNumber, 5), plan(Draw::BestSeat, 5), plan(Draw::Outbox, 5), with_turns] {
        sell(&cluster, &plan, || pause_and_kill_leaders(&cluster));
    }
}

#[test]
fn so_do_the_copies_of_tickets_on_other_shards() {
    let cluster = Cluster::start(3);
    let copies = [Place::List, Place::Hash, Place::Stream, Place::SeatMap];
    for draw in [Draw::TwoCounters, Draw::MovedSeat] {
        sell(&cluster, &Plan { copies: copies.into(), ..plan(draw, 5) }, || pause_and_kill_leaders(&cluster));
    }
}

/// The batches of the first have a decider, and the others take turns. So do the single orders of the last.
#[test]
fn so_do_those_of_buyers_who_share_connections_or_wait_in_line() {
    let cluster = Cluster::start(3);
    for (draw, copies, buyers, pipeline) in [
        (Draw::TicketNumber, &[][..], 96, 32),
        (Draw::TwoCounters, &[Place::List, Place::Stream], 96, 32),
        (Draw::BestSeat, &[Place::Key], 8, 1),
    ] {
        let plan = Plan { copies: copies.iter().copied().collect(), buyers, pipeline, ..plan(draw, 5) };
        sell(&cluster, &plan, || pause_and_kill_leaders(&cluster));
    }
}

fn pause_and_kill_leaders(cluster: &Cluster) {
    for (fault, cure) in [(Fault::Pause, Fault::Resume), (Fault::Kill, Fault::Restart)] {
        for shard in [0, 2] {
            let [leader, ..] = cluster.replicas(shard);
            cluster.fault(fault, &leader);
            thread::sleep(Duration::from_millis(500));
            cluster.fault(cure, &leader);
        }
    }
}

#[test]
fn scripts_that_race_for_a_stock_on_two_shards_sell_exactly_that() {
    // Spaces separate the words of a command.
    const SOURCE: &str = "if\tredis.call('GET',KEYS[1])=='0'\tthen\treturn\t0\tend\t\
                          redis.call('DECR',KEYS[1])\treturn\tredis.call('INCR',KEYS[2])";
    let cluster = Cluster::start(2);
    let ([stock, sold], ids) = ([cluster.key(0, "stock"), cluster.key(1, "sold")], cluster.ids());
    cluster.ask("s0a", &[format!("SET {stock} 10")]);
    let eval = [format!("EVAL {SOURCE} 2 {stock} {sold}")];
    let race = |racer: usize| {
        let mut refused_after = Vec::new();
        loop {
            let (mut connection, began) = (cluster.connect(ids[racer % ids.len()]), Instant::now());
            match connection.pipeline(&eval).unwrap().remove(0) {
                reply if reply.is_error("REFUSED") && refused_after.len() < 100 => {
                    refused_after.push(began.elapsed())
                }
                reply => return (reply, refused_after),
            }
            thread::sleep(Duration::from_millis(50));
        }
    };
    let write = [format!("MSET {} a {} a", cluster.key(0, "cold"), cluster.key(1, "cold"))];
    let meter = skein_check::HindranceMeter::start(&cluster.local).unwrap();
    let mut slowest = Duration::ZERO;
    let (replies, refusals): (Vec<Reply>, Vec<_>) = thread::scope(|scope| {
        let racers: Vec<_> = (0..36).map(|racer| scope.spawn(move || race(racer))).collect();
        while !racers.iter().all(|racer| racer.is_finished()) {
            let began = Instant::now();
            cluster.ask("s0a", &write);
            slowest = slowest.max(began.elapsed());
        }
        racers.into_iter().map(|racer| racer.join().unwrap()).unzip()
    });
    let hindrance = meter.take().unwrap();
    assert!(refusals.iter().all(Vec::is_empty) || !hindrance.is_slight(), "{refusals:?}, while {hindrance}");
    // A line moves at the pace of its machine. So a slow one excuses a racer that has waited out its deadline, and a stalled one any refusal.
    let is_excused = |waited: &Duration| slowest.as_millis() > if waited.as_millis() > 250 { 10 } else { 50 };
    assert!(refusals.iter().flatten().all(is_excused), "{refusals:?}, while a bystander took {slowest:?}");
    let numbers = |number| replies.iter().filter(|reply| **reply == Reply::Integer(number)).count();
    assert!(numbers(0) == 26 && (1..=10).all(|number| numbers(number) == 1), "{replies:?}");
}
