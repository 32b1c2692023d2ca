//! Connections pipeline sales that no leader can run again in a batch. Their batches take turns.

use skein_sim::sessions::Connection;

use crate::cluster::{TestResult, ensure, node};
use crate::script_batches::{LINK_MS, REPLIES, Stage, audit_three_trains, sell_on_three_trains};

const NODES: [&str; 9] = ["s0b", "s1a", "s2a", "s2b", "s0a", "s1b", "s0c", "s1c", "s2c"];

const SECOND_LEG: &str = "assert(redis.call('INCR', 'leg:{c}') > 0)";
const OUTBOX: &str = "redis.call('RPUSH', 'outbox:{c}', seat)";
const OWN_LIST: &str = "redis.call('RPUSH', ARGV[1] .. 'list', seat)";
const NAMED_KEY: &str = "redis.call('SET', 'order:' .. KEYS[1]:sub(8, 8) .. seat, ARGV[1])";
const RISING_FEE: &str = "redis.call('INCRBY', 'fees:{b}', seat % 3)";

fn stage(last_line: &'static str, connections: usize) -> TestResult<(Stage, Vec<Connection>)> {
    let mut stage = Stage { last_line, ..Stage::new()? };
    let clients = NODES.iter().cycle().take(connections).map(|name| stage.connect(name));
    let clients = clients.collect::<TestResult<_>>()?;
    Ok((stage, clients))
}

/// One at a time, they take over 4,000 delays.
#[test]
fn four_connections_sell_ten_seats_for_each_message_delay() -> TestResult {
    for line in [SECOND_LEG, OUTBOX, NAMED_KEY, RISING_FEE] {
        let (mut stage, clients) = stage(line, 4)?;
        (0..4_000).for_each(|order| stage.sell(clients[order % 4], "a", "wallet:{b}"));
        let delays = stage.delays_until_answered(&clients)?;
        ensure(delays < 400, (line, delays))?;
        stage.audit(&clients, 4_000)?;
    }
    Ok(())
}

/// The delays that a sale on three trains takes, if it opens after `wait_ms`. Its seats are audited.
fn time_three_trains(line: &'static str, wait_ms: u64) -> TestResult<u64> {
    let (mut stage, clients) = stage(line, 4)?;
    stage.run(wait_ms)?;
    sell_on_three_trains(&mut stage, &clients, 1_000);
    let (delays, sold) = (stage.delays_until_answered(&clients)?, audit_three_trains(&mut stage, &clients)?);
    ensure(sold == 3_600, (line, sold)).map(|()| delays)
}

#[test]
fn they_share_one_line_for_several_trains() -> TestResult {
    [OUTBOX, NAMED_KEY].into_iter().try_for_each(|line| {
        let delays = time_three_trains(line, 0)?;
        ensure(delays < 500, (line, delays))
    })
}

/// See `journal/batches-in-line.md`.
#[test]
#[should_panic(expected = "some sales were slow")]
fn they_do_so_with_two_legs_and_whenever_the_sale_opens() {
    let cases = [(SECOND_LEG, 0), (SECOND_LEG, 400), (OUTBOX, 7)];
    let delays = cases.map(|(line, wait_ms)| time_three_trains(line, wait_ms).unwrap());
    assert!(delays.iter().all(|&it| it < 500), "some sales were slow: {delays:?}");
}

/// The first victim keeps the line, and the second has the outbox. The last is a connection's own node, which may have the turn.
#[test]
fn no_seat_is_lost_or_doubled_whenever_a_node_fails() -> TestResult {
    for (victim, delays) in ["s2a", "s1a", "s0b"].into_iter().flat_map(|it| (24..36).map(move |at| (it, at)))
    {
        let mut stage = Stage { last_line: OUTBOX, ..Stage::new()? };
        let clients = [stage.connect("s0b")?, stage.connect("s1b")?, stage.connect("s0c")?];
        (0..2_400).for_each(|order| stage.sell(clients[order % 3], "a", "wallet:{b}"));
        stage.run(delays * LINK_MS)?;
        stage.cluster.world.pause(node(victim)?, 1_000_000);
        stage.delays_until_answered(&clients)?;
        let sold = clients.iter().flat_map(|&client| stage.seats(client)).filter(|&seat| seat > 0).count();
        stage.audit(&clients, sold)?;
        let (found, left) = (stage.ask("LRANGE outbox:{c} 0 -1")?, stage.ask("INCRBY wallet:{b} 0")?);
        let seats = String::from_iter((1..=sold).map(|seat| format!(" ${} {seat}", seat.ilog10() + 1)));
        let is_right = found == format!("*{sold}{seats}") && left == format!(":{}", 1_000_000 - sold);
        ensure(is_right && sold > 1_500, (victim, delays, sold, left))?;
    }
    Ok(())
}

/// For 700 delays, some connections send `depth` sales at a time. Others send single ones, until `singles_end`. Returns what each kind has sold.
fn mix(
    line: &'static str,
    (pipes, depth): (usize, usize),
    singles: usize,
    singles_end: u64,
) -> TestResult<[usize; 2]> {
    let (mut stage, clients) = stage(line, pipes + singles)?;
    stage.ask(&format!("MSET{}", String::from_iter((0..2_000).map(|rider| format!(" w{rider} 999")))))?;
    let mut sent = vec![0; clients.len()];
    for delays in 0..700 {
        for (at, &client) in clients.iter().enumerate() {
            if stage.sessions.replies(client).len() == REPLIES * sent[at] {
                let orders = if at < pipes { depth } else { usize::from(delays < singles_end) };
                (0..orders).for_each(|_| stage.sell(client, "a", &format!("w{}", stage.orders % 2_000)));
                sent[at] += orders;
            }
        }
        stage.run(LINK_MS)?;
        stage.cluster.world.take_trace();
    }
    let seats = [&clients[..pipes], &clients[pipes..]]
        .map(|kind| Vec::from_iter(kind.iter().flat_map(|&it| stage.seats(it))));
    ensure(!seats.concat().contains(&0), (line, "a refusal"))?;
    Ok(seats.map(|seats| seats.len()))
}

#[test]
fn a_turn_holds_back_single_sales_that_read_one_hot_shard() -> TestResult {
    for line in [OWN_LIST, OUTBOX] {
        let [piped, single] = mix(line, (4, 32), 1, u64::MAX)?;
        ensure(piped > 2_000 && single > 40, (line, piped, single))?;
    }
    Ok(())
}

#[test]
fn it_lets_those_with_two_pass() -> TestResult {
    let [_, single] = mix(SECOND_LEG, (4, 32), 18, u64::MAX)?;
    ensure(single > 1_200, single)
}

#[test]
fn batches_take_turns_again_once_those_have_ended() -> TestResult {
    let [piped, _] = mix(SECOND_LEG, (4, 100), 2, 200)?;
    ensure(piped > 5_000, piped)
}

#[test]
fn a_single_sale_that_waits_in_line_gets_its_turn_among_batches() -> TestResult {
    let [piped, single] = mix(RISING_FEE, (4, 32), 1, u64::MAX)?;
    ensure(piped > 1_500 && single > 20, (piped, single))
}

#[test]
fn shallow_pipelines_sell_one_by_one() -> TestResult {
    let [piped, _] = mix(OUTBOX, (32, 8), 0, 0)?;
    ensure(piped > 1_500, piped)
}
