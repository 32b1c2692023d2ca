//! More requests than a leader's processor can take, from clients that read and then write.

mod bookings;

use skein_sim::world::Conditions;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

/// A leader that is this slow serves about one and a half such clients in a millisecond.
const SLOWDOWN: usize = 32;

/// One request. Times are in milliseconds.
struct Call {
    ticket: u64,
    writes: bool,
    sent_ms: u64,
    /// Its wait, if it was served.
    took_ms: Option<u64>,
}

/// Starts `arrivals(ms)` clients in each millisecond. Each reads, and writes if that was answered. Returns all their calls.
fn serve(for_ms: u64, arrivals: impl Fn(u64) -> u64) -> TestResult<Vec<Call>> {
    let conditions = Conditions::exact(DELAY_US).with_slow_processors(SLOWDOWN);
    let mut cluster = TestCluster::under(settings(1), conditions)?;
    let (mut open, mut ended) = (Vec::<Call>::new(), Vec::new());
    for now_ms in 0..for_ms + 1_000 {
        let mut due = vec![false; if now_ms < for_ms { arrivals(now_ms) as usize } else { 0 }];
        for call in open.extract_if(.., |call| cluster.world.reply(call.ticket).is_some()) {
            let is_served = cluster.world.reply(call.ticket).is_some_and(Result::is_ok);
            due.extend((is_served && !call.writes).then_some(true));
            ended.push(Call { took_ms: is_served.then_some(now_ms - call.sent_ms), ..call });
        }
        for (at, writes) in due.into_iter().enumerate() {
            let key = format!("k{now_ms}a{at}x0");
            let ticket =
                cluster.ask("s0a", &if writes { format!("set {key} a") } else { format!("get {key}") })?;
            open.push(Call { ticket, writes, sent_ms: now_ms, took_ms: None });
        }
        cluster.run(1_000)?;
        cluster.lines.clear();
    }
    ensure(open.is_empty(), open.len())?;
    Ok(ended)
}

/// The longest wait of some calls, or `None` if one was refused.
fn longest_ms<'a>(mut calls: impl Iterator<Item = &'a Call>) -> Option<u64> {
    calls.try_fold(0, |longest_ms, call| Some(call.took_ms?.max(longest_ms)))
}

/// Two thirds of the capacity, and for three seconds over twice the capacity.
fn surge() -> TestResult<Vec<Call>> {
    let calls = serve(5_500, |ms| if (500..3_500).contains(&ms) { 4 } else { 1 })?;
    ensure(calls.iter().any(|call| call.took_ms.is_none()), "no overload")?;
    Ok(calls)
}

#[test]
fn writes_do_not_wait_behind_a_surge_of_reads() -> TestResult {
    let longest_ms = longest_ms(surge()?.iter().filter(|call| call.writes));
    ensure(longest_ms.is_some_and(|ms| ms <= 50), longest_ms)
}

#[test]
fn a_surge_leaves_no_backlog() -> TestResult {
    let longest_ms = longest_ms(surge()?.iter().filter(|call| call.sent_ms >= 3_700));
    ensure(longest_ms.is_some_and(|ms| ms <= 50), longest_ms)
}

#[test]
fn a_burst_that_can_be_served_in_time_is_not_shed() -> TestResult {
    let longest_ms = longest_ms(serve(2_000, |ms| if ms == 500 { 600 } else { 1 })?.iter());
    ensure(longest_ms.is_some_and(|ms| ms > 200), longest_ms)
}

/// The delegate could take up the whole flood before its first answer.
#[test]
fn a_flood_waits_in_admission_while_its_shard_has_enough_in_flight() -> TestResult {
    let (mut cluster, delegate) = (TestCluster::new(settings(2))?, node("s0a")?);
    cluster.call("s0a", "set x1 a")?;
    let tickets = (0..5_000).map(|at| cluster.ask("s0a", &format!("set k{at}x1 a")));
    let (tickets, mut most) = (tickets.collect::<Result<Vec<_>, _>>()?, 0);
    for _ in 0..2_000 {
        cluster.run(DELAY_US / 2)?;
        cluster.lines.clear();
        most = most.max(cluster.world.status(delegate).ok_or("it has stopped")?.requests);
    }
    ensure((2_048..2_048 + skein_protocol::TURN_REQUESTS).contains(&most), most)?;
    ensure(tickets.iter().all(|&ticket| cluster.world.reply(ticket).is_some()), "one was never answered")
}
