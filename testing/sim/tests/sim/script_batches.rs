//! Connections pipeline sales with tokens. The keys `b`, `c` and `a` lie on shards 0, 1 and 2.

use std::collections::BTreeSet;

use skein_data::Level;
use skein_protocol::Settings;
use skein_sim::sessions::{Connection, FIRST_SALES_SEED, Sessions};

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

pub const LINK_MS: u64 = 4;

/// The replies to one sale.
pub const REPLIES: usize = 4;

pub struct Stage {
    pub cluster: TestCluster,
    pub sessions: Sessions,
    pub orders: usize,
    /// What else each sale does.
    pub last_line: &'static str,
}

impl Stage {
    pub fn new() -> TestResult<Self> {
        Self::at(Level::NEWEST)
    }

    fn at(level: Level) -> TestResult<Self> {
        let cluster = TestCluster::with_delay(Settings { level, ..settings(3) }, LINK_MS * 1_000)?;
        let mut stage = Self { cluster, sessions: Sessions::default(), orders: 0, last_line: "" };
        stage.ask("MSET wallet:{b} 1000000 wallet:{c} 1000000")?;
        Ok(stage)
    }

    pub fn connect(&mut self, to: &str) -> TestResult<Connection> {
        Ok(self.sessions.connect(&self.cluster.world, node(to)?))
    }

    pub fn run(&mut self, ms: u64) -> TestResult {
        Ok(self.sessions.run(&mut self.cluster.world, ms * 1_000)?)
    }

    pub fn ask(&mut self, command: &str) -> TestResult<String> {
        let connection = self.connect("s1c")?;
        self.sessions.send(connection, &format!("{command}\r\n"));
        self.run(80 * LINK_MS)?;
        Ok(self.sessions.replies(connection).first().map(|reply| reply.text.clone()).unwrap_or_default())
    }

    /// Draws a seat on the train with this tag, and pays from `wallet`.
    pub fn sell(&mut self, client: Connection, train: &str, wallet: &str) {
        let script = format!(
            "local seat = redis.call('INCR', KEYS[1]) redis.call('REQUIRE', ARGV[1], 'GE', 1) \
             redis.call('ADD', ARGV[1], -1) {} return seat",
            self.last_line
        );
        self.orders += 1;
        let once = format!("ONCE {{{train}}}{} SENT 1000", self.orders);
        let block = format!("MULTI\r\n{once}\r\nEVAL \"{script}\" 1 train:{{{train}}} {wallet}\r\nEXEC\r\n");
        self.sessions.send(client, &block);
    }

    /// The seat of each sale that has been answered, or 0.
    pub fn seats(&self, client: Connection) -> Vec<usize> {
        let replies = self.sessions.replies(client).chunks_exact(REPLIES);
        let seat = |text: &str| text.strip_prefix("*2 +OK :")?.parse().ok();
        replies.map(|replies| seat(&replies[REPLIES - 1].text).unwrap_or(0)).collect()
    }

    /// Runs until all sales have been answered. Returns how many message delays that took.
    pub fn delays_until_answered(&mut self, clients: &[Connection]) -> TestResult<u64> {
        for delays in 0..20_000 {
            if clients.iter().map(|&client| self.seats(client).len()).sum::<usize>() == self.orders {
                return Ok(delays);
            }
            self.run(LINK_MS)?;
        }
        ensure(false, "some sales are never answered").map(|()| 0)
    }

    /// A line would hide that a decider has not helped.
    fn has_had_turns(&mut self) -> TestResult<bool> {
        self.cluster.run(0)?;
        Ok(self.cluster.lines.iter().any(|line| line.text == "(TurnGranted)"))
    }

    /// Checks that each client's seats rise, and that each of `sold` seats has gone to one of them.
    pub fn audit(&mut self, clients: &[Connection], sold: usize) -> TestResult {
        let own = |&client: &Connection| Vec::from_iter(self.seats(client).into_iter().filter(|&it| it > 0));
        let seats = Vec::from_iter(clients.iter().map(own));
        let all = seats.concat();
        ensure(seats.iter().all(|own| own.is_sorted()), &seats)?;
        ensure(all.len() == sold && BTreeSet::from_iter(all) == (1..=sold).collect(), &seats)?;
        let drawn = self.ask("INCRBY train:{a} 0")?;
        ensure(drawn == format!(":{sold}"), (drawn, sold))
    }
}

#[test]
fn one_connection_sells_tens_of_seats_for_each_message_delay() -> TestResult {
    let mut stage = Stage::new()?;
    let client = stage.connect("s0b")?;
    (0..1_000).for_each(|order| stage.sell(client, "a", ["wallet:{b}", "wallet:{c}"][order % 2]));
    let delays = stage.delays_until_answered(&[client])?;
    ensure(delays < 100, delays)?;
    stage.audit(&[client], 1_000)
}

/// One at a time, each connection would need 4,000 delays.
#[test]
fn a_decider_lets_several_connections_sell_on_one_train() -> TestResult {
    for declined_every in [usize::MAX, 5] {
        let mut stage = Stage::new()?;
        let clients =
            [stage.connect("s0b")?, stage.connect("s1a")?, stage.connect("s2a")?, stage.connect("s2b")?];
        for order in 1..=2_000 {
            let wallet = format!(
                "{}:{{{}}}",
                if order % declined_every == 0 { "empty" } else { "wallet" },
                ["b", "c"][order % 3 / 2]
            );
            stage.sell(clients[order % 4], "a", &wallet);
        }
        let delays = stage.delays_until_answered(&clients)?;
        ensure(delays < 400 && !stage.has_had_turns()?, (declined_every, delays))?;
        stage.audit(&clients, 2_000 - 2_000 / declined_every)?;
    }
    Ok(())
}

/// Each sale draws a seat before it finds that there was none. The next must not count on that draw.
#[test]
fn a_train_that_has_sold_out_declines_a_whole_batch_in_one_round() -> TestResult {
    for last_line in [
        "redis.call('REQUIRE', KEYS[1], 'LE', 100)",
        "assert(redis.call('HINCRBY', 'left:{c}', 'f', -1)) redis.call('REQUIRE', 'left:{c}', 'FIELD', 'f', 'GE', -100)",
    ] {
        let mut stage = Stage { last_line, ..Stage::new()? };
        let client = stage.connect("s0b")?;
        (0..1_000).for_each(|_| stage.sell(client, "a", "wallet:{b}"));
        let delays = stage.delays_until_answered(&[client])?;
        let declined =
            stage.sessions.replies(client).iter().filter(|it| it.text.starts_with("-DECLINED")).count();
        ensure(delays < 150 && declined == 900, (last_line, delays, declined))?;
        stage.audit(&[client], 100)?;
    }
    Ok(())
}

/// They are too few for shares.
#[test]
fn sales_on_other_trains_share_a_round_with_those_on_a_hot_one() -> TestResult {
    let mut stage = Stage::new()?;
    let (client, rival) = (stage.connect("s0b")?, stage.connect("s2a")?);
    for _ in 0..600 {
        if stage.seats(client).len() == stage.orders && stage.orders < 400 {
            for order in stage.orders..stage.orders + 20 {
                stage.sell(
                    client,
                    &if order % 2 == 0 { "a".into() } else { format!("t{order}") },
                    "wallet:{b}",
                );
            }
        }
        stage.sessions.send(rival, "INCR train:{a}\r\n");
        stage.run(LINK_MS)?;
    }
    let (answered, drawn) = (stage.seats(client).len(), stage.ask("INCRBY train:{a} 0")?);
    ensure(answered == 400 && drawn == ":800" && !stage.has_had_turns()?, (answered, drawn))
}

#[test]
fn sales_keep_their_order_whenever_a_leader_dies() -> TestResult {
    for (victim, delays) in
        ["s2a", "s0a"].into_iter().flat_map(|victim| (0..48).step_by(2).map(move |at| (victim, at)))
    {
        let mut stage = Stage::new()?;
        let clients = [stage.connect("s1b")?, stage.connect("s1c")?];
        (0..600).for_each(|order| stage.sell(clients[order % 2], "a", "wallet:{b}"));
        stage.run(delays * LINK_MS)?;
        stage.cluster.world.crash(node(victim)?, 0);
        stage.delays_until_answered(&clients)?;
        let sold = clients.iter().flat_map(|&client| stage.seats(client)).filter(|&seat| seat > 0).count();
        stage.audit(&clients, sold)?;
        let left = stage.ask("INCRBY wallet:{b} 0")?;
        ensure(left == format!(":{}", 1_000_000 - sold) && sold > 500, (victim, delays, sold, left))?;
    }
    Ok(())
}

/// Has each client sell on the three trains in turn. Every tenth sale is declined.
pub fn sell_on_three_trains(stage: &mut Stage, clients: &[Connection], each: usize) {
    for order in 0..each {
        let wallet = ["wallet:{b}", "wallet:{c}", "empty:{c}"][if order % 10 == 9 { 2 } else { order % 2 }];
        clients.iter().for_each(|&client| stage.sell(client, ["a", "b", "c"][order % 3], wallet));
    }
}

/// Checks that on each train each client's seats rise, and that each seat has gone to one of them. Returns how many those are.
pub fn audit_three_trains(stage: &mut Stage, clients: &[Connection]) -> TestResult<usize> {
    let mut sold = 0;
    for (at, train) in ["a", "b", "c"].into_iter().enumerate() {
        let own = |&client: &Connection| {
            Vec::from_iter(stage.seats(client).into_iter().skip(at).step_by(3).filter(|&it| it > 0))
        };
        let seats = Vec::from_iter(clients.iter().map(own));
        let (mut all, drawn) = (seats.concat(), stage.ask(&format!("INCRBY train:{{{train}}} 0"))?);
        all.sort_unstable();
        let is_right = seats.iter().all(|own| own.is_sorted()) && all == Vec::from_iter(1..=all.len());
        ensure(is_right && drawn == format!(":{}", all.len()), (train, drawn, &seats))?;
        sold += all.len();
    }
    Ok(sold)
}

/// With deciders alone it takes over 5,000 delays.
#[test]
fn shares_let_several_connections_sell_on_trains_of_several_shards() -> TestResult {
    let mut stage = Stage::new()?;
    let clients =
        [stage.connect("s0b")?, stage.connect("s1a")?, stage.connect("s2a")?, stage.connect("s2b")?];
    sell_on_three_trains(&mut stage, &clients, 1_000);
    let (delays, sold) = (stage.delays_until_answered(&clients)?, audit_three_trains(&mut stage, &clients)?);
    ensure(delays < 600 && sold == 3_600, (delays, sold))
}

/// The leader goes on talking to the other shards, while its successor may lack the new steps.
#[test]
fn new_steps_count_only_once_they_have_committed() -> TestResult {
    for delays in 30..62 {
        let mut stage = Stage::new()?;
        let clients = [stage.connect("s0b")?, stage.connect("s1b")?, stage.connect("s1c")?];
        sell_on_three_trains(&mut stage, &clients, 600);
        stage.run(delays * LINK_MS)?;
        for follower in ["s2b", "s2c"] {
            stage.cluster.world.cut(node("s2a")?, node(follower)?, 2_000_000);
            stage.cluster.world.cut(node(follower)?, node("s2a")?, 2_000_000);
        }
        stage.delays_until_answered(&clients)?;
        stage.run(2_000)?;
        let sold = audit_three_trains(&mut stage, &clients)?;
        ensure(sold > 1_000, (delays, sold))?;
    }
    Ok(())
}

/// Each sale writes its seat to the other train's shard, or to its own.
#[test]
fn a_member_keeps_its_old_steps_if_the_new_ones_do_not_fit() -> TestResult {
    for other_tags in [["b", "a"], ["a", "b"]] {
        let mut stage = Stage::new()?;
        let clients = [stage.connect("s0b")?, stage.connect("s1b")?];
        for order in 0..240 {
            let (train, other) = (["a", "b"][order / 2 % 2], other_tags[order / 2 % 2]);
            let script = "local seat = redis.call('INCR', KEYS[1]) redis.call('SET', KEYS[2] .. ARGV[1], seat) return seat";
            let sale = format!("EVAL \"{script}\" 2 train:{{{train}}} ticket:{{{other}}} {order}");
            stage
                .sessions
                .send(clients[order % 2], &format!("MULTI\r\nONCE {order} SENT 1000\r\n{sale}\r\nEXEC\r\n"));
            stage.orders += 1;
        }
        stage.delays_until_answered(&clients)?;
        let seats = clients.map(|client| stage.seats(client));
        let tickets = (0..240).map(|order| format!(" ticket:{{{}}}{order}", other_tags[order / 2 % 2]));
        let told = (0..240).map(|order| seats[order % 2][order / 2].to_string());
        let told = String::from_iter(told.map(|seat| format!(" ${} {seat}", seat.len())));
        let found = stage.ask(&format!("MGET{}", String::from_iter(tickets)))?;
        ensure(found == format!("*240{told}"), (found, told))?;
    }
    Ok(())
}

#[test]
fn a_failed_shard_locks_no_train_of_a_healthy_one() -> TestResult {
    let mut was_partial = false;
    for delays in 0..16 {
        let mut stage = Stage::new()?;
        let client = stage.connect("s1b")?;
        for tag in ["b", "a", "b", "a"] {
            stage.sell(client, tag, if tag == "a" { "wallet:{c}" } else { "wallet:{b}" });
        }
        stage.run(delays * LINK_MS)?;
        for name in ["s2a", "s2b", "s2c"] {
            stage.cluster.world.pause(node(name)?, 2_000_000);
        }
        stage.run(700)?;
        let meanwhile = stage.ask("INCRBY train:{b} 0")?;
        ensure(meanwhile.starts_with(':'), (delays, meanwhile))?;
        stage.run(4_000)?;
        let seats = stage.seats(client);
        let told = [0, 1].map(|at| format!(":{}", seats[at].max(seats[at + 2])));
        ensure(
            told == [stage.ask("INCRBY train:{b} 0")?, stage.ask("INCRBY train:{a} 0")?],
            (delays, &seats),
        )?;
        was_partial |= seats == [0, 1, 0, 2];
    }
    ensure(was_partial, "nothing was withdrawn")
}

#[test]
fn nodes_of_level_3_are_sent_no_batch_of_runs() -> TestResult {
    for (level, has_batch) in [(Level::OLDEST, false), (Level::DATABASES, true)] {
        let mut stage = Stage::at(level)?;
        let client = stage.connect("s0b")?;
        (0..10).for_each(|_| stage.sell(client, "a", "wallet:{b}"));
        stage.delays_until_answered(&[client])?;
        stage.cluster.run(0)?;
        ensure(stage.cluster.lines.iter().any(|line| line.text.contains("Batch(")) == has_batch, level)?;
    }
    Ok(())
}

#[test]
fn a_members_token_answers_a_resend_that_travels_alone() -> TestResult {
    let block = |n| {
        format!(
            "MULTI\r\nONCE {n} SENT 1000\r\nINCR b\r\nEVAL \"return redis.call('INCR', 'a')\" 0\r\nINCR c\r\nEXEC\r\n"
        )
    };
    let mut stage = Stage::new()?;
    let (first, second) = (stage.connect("s0b")?, stage.connect("s2b")?);
    stage.sessions.send(first, &(block(1) + &block(2)));
    stage.run(100 * LINK_MS)?;
    stage.sessions.send(second, &block(2));
    stage.run(100 * LINK_MS)?;
    let last =
        [first, second].map(|client| stage.sessions.replies(client).last().map(|reply| &reply.text[..]));
    ensure(last == [Some("*4 +OK :2 :2 :2"); 2], last)
}

/// The last member fails, or is certain to be stale. Neither keeps the first from taking effect.
#[test]
fn a_batch_starts_no_write_without_a_token_that_has_waited_too_long() -> TestResult {
    for script in [
        "redis.call('GET', 'a') redis.call('GET', 'c') error('no')",
        "redis.call('SETEX', '{b}2', 9, 1) return redis.call('TTL', '{b}2')",
    ] {
        let mut stage = Stage::new()?;
        let client = stage.sessions.connect_behind_proxy(&stage.cluster.world, node("s0b")?);
        stage.sessions.send(client, &format!("BLPOP none 3\r\nINCR b\r\nEVAL \"{script}\" 0\r\n"));
        stage.run(5_000)?;
        let count = stage.ask("INCRBY b 0")?;
        ensure(count == ":0" && stage.sessions.replies(client).len() == 3, (count, script))?;
    }
    Ok(())
}

#[test]
fn a_wallet_that_is_filled_after_its_decline_was_foreseen_gives_no_error() -> TestResult {
    let mut outcomes = BTreeSet::new();
    for delays in 0..16 {
        let mut stage = Stage::new()?;
        let (client, other) = (stage.connect("s1b")?, stage.connect("s0a")?);
        ["wallet:{b}", "empty:{b}"].iter().for_each(|wallet| stage.sell(client, "a", wallet));
        stage.delays_until_answered(&[client])?;
        ["wallet:{b}", "empty:{b}", "wallet:{b}"].iter().for_each(|wallet| stage.sell(client, "a", wallet));
        stage.run(delays * LINK_MS)?;
        stage.sessions.send(other, "SET empty:{b} 1\r\n");
        stage.delays_until_answered(&[client])?;
        outcomes.insert(stage.sessions.replies(client)[4 * REPLIES - 1].text[..9].to_owned());
    }
    ensure(outcomes.iter().eq(["*2 +OK :3", "-DECLINED"]), outcomes)
}

#[test]
fn no_session_run_with_sales_fails() {
    let seeds = FIRST_SALES_SEED..FIRST_SALES_SEED + 12;
    let summary = skein_sim::sweep(seeds, 4.try_into().unwrap(), skein_sim::run_sessions, |_| {});
    assert_eq!(summary.failures, []);
}
