//! Scripts of several shards that contend for a few keys: deciders, and turns.

use skein_data::Level;
use skein_protocol::{Mark, Ticket};
use skein_sim::world::Topic;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const NODES: [&str; 9] = ["s0a", "s1b", "s2c", "s0b", "s1c", "s2a", "s0c", "s1a", "s2b"];

/// Each script gets the tickets of shard 0, the buyer's own wallet, and a counter of shard 1.
const TICKET: &str = "local n = redis.call('INCRBY', KEYS[1], 1) redis.call('ADD', KEYS[2], -3) return n";
const TWO_COUNTERS: &str =
    "local _ = redis.call('INCRBY', KEYS[3], 1) return redis.call('INCRBY', KEYS[1], 1)";

/// At this level two counters need turns, and so does a price that a counter chooses.
const WITHOUT_LOANS: Level = Level::OLDEST;

/// Buyers who each send their next order as soon as the last is answered.
pub struct Crowd {
    pub cluster: TestCluster,
    source: String,
    /// The nodes that take their orders.
    pub delegates: &'static [&'static str],
    /// So many of them share the first one's wallet.
    pub sharing: usize,
    /// Each buyer's open order, and when it was sent.
    open: Vec<(Ticket, u64)>,
    /// Each answered order's buyer, number and wait.
    pub answers: Vec<(usize, Option<i64>, u64)>,
}

impl Crowd {
    pub fn new(source: &str, buyers: usize, preparation: &str) -> TestResult<Self> {
        Self::at(Level::NEWEST, source, buyers, preparation)
    }

    pub fn at(level: Level, source: &str, buyers: usize, preparation: &str) -> TestResult<Self> {
        let mut cluster = TestCluster::new(settings(3))?;
        cluster.level = level;
        Self::on(cluster, source, buyers, preparation)
    }

    pub fn on(mut cluster: TestCluster, source: &str, buyers: usize, preparation: &str) -> TestResult<Self> {
        for buyer in 0..buyers {
            cluster.ask("s0a", &preparation.replace("wallet", &wallet(buyer)))?;
        }
        cluster.run(20 * DELAY_US + buyers as u64 * DELAY_US)?;
        let mut crowd = Self {
            cluster,
            source: source.into(),
            delegates: &NODES,
            sharing: 1,
            open: Vec::new(),
            answers: Vec::new(),
        };
        crowd.open = (0..buyers).map(|buyer| crowd.order(buyer)).collect::<TestResult<_>>()?;
        Ok(crowd)
    }

    fn order(&mut self, buyer: usize) -> TestResult<(Ticket, u64)> {
        let keys = ["n0".to_owned(), wallet(if buyer < self.sharing { 0 } else { buyer }), "n1".to_owned()];
        let is_up = |name: &&str| node(name).is_ok_and(|id| self.cluster.world.status(id).is_some());
        let delegate =
            self.delegates.iter().copied().cycle().skip(buyer).find(is_up).ok_or("no node is up")?;
        Ok((self.cluster.eval(delegate, &self.source, &keys)?, self.cluster.world.now_us()))
    }

    pub fn run(&mut self, delays: u64, orders_again: bool) -> TestResult {
        for _ in 0..delays {
            self.cluster.run(DELAY_US)?;
            self.cluster
                .lines
                .retain(|line| matches!(line.topic, Topic::Mark | Topic::Message("contention")));
            for buyer in 0..self.open.len() {
                let (ticket, sent_us) = self.open[buyer];
                if sent_us != u64::MAX && self.cluster.world.reply(ticket).is_some() {
                    self.answers.push((
                        buyer,
                        self.cluster.number(ticket),
                        self.cluster.world.now_us() - sent_us,
                    ));
                    self.open[buyer] = if orders_again { self.order(buyer)? } else { (ticket, u64::MAX) };
                }
            }
        }
        Ok(())
    }

    /// Lets them buy for so many delays. Every order must commit within `longest` delays with a number of its own, and the
    /// slowest buyer must get half as many as the mean.
    pub fn sell(mut self, delays: u64, longest: u64) -> TestResult<Self> {
        self.run(delays, true)?;
        self.run(longest, false)?;
        ensure(self.open.iter().all(|(_, sent_us)| *sent_us == u64::MAX), "an order without an answer")?;
        let mut numbers = Vec::from_iter(self.answers.iter().map(|(_, number, _)| *number));
        numbers.sort_unstable();
        ensure(numbers[0].is_some() && numbers.windows(2).all(|pair| pair[0] < pair[1]), &numbers)?;
        let longest_us = self.answers.iter().map(|(.., waited_us)| *waited_us).max();
        ensure(longest_us <= Some(longest * DELAY_US), longest_us)?;
        let counts = (0..self.open.len()).map(|buyer| self.answers.iter().filter(|it| it.0 == buyer).count());
        let fewest = counts.min().unwrap_or(0);
        ensure(2 * fewest * self.open.len() >= self.answers.len(), (fewest, self.answers.len()))?;
        Ok(self)
    }

    pub fn times(&self, mark: Mark) -> u64 {
        let text = format!("({mark:?})");
        self.cluster.lines.iter().filter(|line| line.text == text).count() as u64
    }
}

fn wallet(buyer: usize) -> String {
    format!("w{buyer}_{}", 1 + buyer % 2)
}

#[test]
fn a_hot_shard_serves_any_number_of_buyers_in_a_few_delays() -> TestResult {
    let own_key = "local n = redis.call('INCRBY', KEYS[1], 1) redis.call('SET', KEYS[1] .. n, 'sold')
                   redis.call('ADD', KEYS[2], -3) return n";
    for source in [TICKET, own_key] {
        for preparation in ["set wallet 900", "set wallet 900, set n0 0 for 60000"] {
            let crowd = Crowd::new(source, 100, preparation)?.sell(30, 16)?;
            ensure(crowd.times(Mark::AwaitedTurn) == 0, "a turn")?;
        }
    }
    Ok(())
}

/// The last two lines drop their replies, and write to the wallet's shard and to shard 1. In line, about 50 would be sold.
#[test]
fn a_sale_is_decided_last_in_any_order_of_its_lines() -> TestResult {
    let lines = [
        "local seat = redis.call('INCRBY', KEYS[1], 1)",
        "redis.call('REQUIRE', KEYS[2], 'GE', 3) redis.call('ADD', KEYS[2], -3)",
        "redis.call('RPUSH', KEYS[2] .. 'bookings', 'order')",
        "redis.call('HSET', KEYS[3] .. KEYS[2], 'state', 'paid')",
    ];
    let choices = (0..256).map(|number: usize| [0, 2, 4, 6].map(|shift| (number >> shift) % 4));
    let mut slow = Vec::new();
    for order in choices.filter(|order| (0..4).all(|line| order.contains(&line))) {
        let source = order.map(|line| lines[line]).join(" ") + " return seat";
        // The first node leads the hot shard, and may run a script again before it sends it.
        for delegates in [&NODES[..], &NODES[..1]] {
            let mut crowd = Crowd::new(&source, 27, "set wallet 900")?;
            crowd.delegates = delegates;
            let crowd = crowd.sell(100, 400)?;
            let sold = crowd.answers.len();
            let [turns, decided] = [Mark::AwaitedTurn, Mark::DecidedLast].map(|mark| crowd.times(mark));
            if turns > 0 || decided == 0 || sold < 300 {
                slow.push((order, delegates.len(), sold, turns, decided));
            }
        }
    }
    ensure(slow.is_empty(), slow)
}

#[test]
fn wallets_with_lifetimes_need_no_turns() -> TestResult {
    let renewing = "redis.call('ADD', KEYS[2], -3) redis.call('PEXPIRE', KEYS[2], 60000)
                    return redis.call('INCRBY', KEYS[1], 1)";
    // The second reads both shards. Until the nodes know which key is hot, each of those takes a date there.
    for (source, longest) in [(TICKET, 20), (renewing, 27 * 8)] {
        let crowd = Crowd::new(source, 27, "set wallet 900 for 60000")?.sell(600, longest)?;
        ensure(crowd.times(Mark::AwaitedTurn) == 0 && crowd.answers.len() > 1_000, crowd.answers.len())?;
        let later_us = crowd.answers[4 * 27..].iter().map(|(.., waited_us)| *waited_us).max();
        ensure(later_us <= Some(20 * DELAY_US), later_us)?;
    }
    Ok(())
}

#[test]
fn a_script_that_also_reads_its_wallet_needs_no_turns() -> TestResult {
    let source = "local left = redis.call('GET', KEYS[2]) redis.call('SET', KEYS[2], left - 3)
                  return redis.call('INCRBY', KEYS[1], 1)";
    // Until the nodes know which key is hot, each script takes a delay there.
    let crowd = Crowd::new(source, 27, "set wallet 900")?.sell(100, 60)?;
    ensure(crowd.times(Mark::AwaitedTurn) == 0 && crowd.answers.len() > 200, crowd.answers.len())
}

#[test]
fn a_script_without_rivals_takes_three_delays() -> TestResult {
    let mut crowd = Crowd::new(TICKET, 1, "set wallet 900")?.sell(30, 3)?;
    ensure(crowd.times(Mark::DecidedLast) == 0, "a decider")?;
    crowd.cluster.call("s0a", "get n0").map(drop)
}

#[test]
fn scripts_that_no_decider_can_help_take_turns() -> TestResult {
    let priced = "local n = redis.call('INCRBY', KEYS[1], 1) redis.call('ADD', KEYS[2], -n) return n";
    let jobs = "local n = redis.call('INCRBY', KEYS[1], 1) redis.call('APPEND', 'job' .. n, 'x') return n";
    let both = "local n = redis.call('INCRBY', KEYS[1], 1) local m = redis.call('INCRBY', KEYS[3], 1)
                redis.call('APPEND', 'job' .. n, m) return n";
    let slow = "for i = 1, 160000 do end return redis.call('INCRBY', KEYS[1], 1)";
    for (source, preparation, delays_each) in [
        (TWO_COUNTERS, "set wallet 900", 9),
        (TWO_COUNTERS, "set n0 0 for 60000, set n1 0 for 60000", 24),
        (priced, "set wallet 900", 10),
        (jobs, "set wallet 900", 18),
        (both, "set wallet 900", 18),
        (slow, "set wallet 900", 8),
    ] {
        let level = if [TWO_COUNTERS, priced].contains(&source) { WITHOUT_LOANS } else { Level::NEWEST };
        let crowd = Crowd::at(level, source, 27, preparation)?.sell(600, 27 * delays_each);
        let crowd = crowd.map_err(|error| format!("`{source}` after `{preparation}`: {error}"))?;
        ensure(crowd.times(Mark::TurnGranted) > 0, "no turn")?;
    }
    Ok(())
}

#[test]
fn scripts_that_race_for_a_stock_on_two_shards_sell_all_of_it() -> TestResult {
    let source = "if redis.call('GET', KEYS[1]) == '0' then return 0 end
                  redis.call('INCRBY', KEYS[1], -1) return redis.call('INCRBY', KEYS[3], 1)";
    let mut crowd = Crowd::new(source, 180, "set n0 50")?;
    crowd.run(600, false)?;
    let mut numbers = Vec::from_iter(crowd.answers.iter().map(|(_, number, _)| *number));
    numbers.sort_unstable();
    ensure(numbers.iter().copied().eq([0; 130].into_iter().chain(1..=50).map(Some)), &numbers)?;
    Ok(crowd.cluster.world.check_history()?)
}

#[test]
fn a_script_commits_although_plain_writes_keep_changing_both_its_keys() -> TestResult {
    for level in [WITHOUT_LOANS, Level::NEWEST] {
        let mut crowd = Crowd::at(level, TWO_COUNTERS, 1, "set wallet 900")?;
        let mut writes = Vec::new();
        for _ in 0..60 {
            writes.extend([crowd.cluster.ask("s0a", "add n0 1")?, crowd.cluster.ask("s1a", "add n1 1")?]);
            crowd.run(1, false)?;
        }
        ensure(matches!(crowd.answers[..], [(_, Some(_), _)]), (level, &crowd.answers))?;
        writes.into_iter().try_for_each(|write| crowd.cluster.wait_for(write).map(drop))?;
    }
    Ok(())
}

#[test]
fn a_dead_wallet_shard_stops_no_other_buyer() -> TestResult {
    // Whichever instant it dies at, the hot shard has no vote out.
    for delays in 20..28 {
        let mut crowd = Crowd::new(TICKET, 18, "set wallet 900")?;
        crowd.run(delays, true)?;
        ["s2a", "s2b", "s2c"]
            .into_iter()
            .try_for_each(|name| node(name).map(|id| crowd.cluster.world.crash(id, 0)))?;
        crowd.answers.clear();
        crowd.run(300, true)?;
        // Their wallets are on shard 1, and their nodes are up.
        for buyer in [0, 4, 6] {
            let own = Vec::from_iter(crowd.answers.iter().filter(|it| it.0 == buyer));
            let is_prompt =
                own.iter().all(|(_, number, waited_us)| number.is_some() && *waited_us <= 50 * DELAY_US);
            ensure(is_prompt && own.len() >= 25, own)?;
        }
    }
    Ok(())
}

#[test]
fn a_line_outlives_its_leader_and_a_node_that_waits_in_it() -> TestResult {
    for (level, victim) in [WITHOUT_LOANS, Level::NEWEST]
        .into_iter()
        .flat_map(|level| ["s1a", "s0a", "s2b"].map(|victim| (level, victim)))
    {
        let mut crowd = Crowd::at(level, TWO_COUNTERS, 27, "set wallet 900")?;
        crowd.run(100, true)?;
        crowd.cluster.world.crash(node(victim)?, 0);
        crowd.answers.clear();
        crowd.run(900, true)?;
        for buyer in (0..27).filter(|buyer| NODES[buyer % NODES.len()] != victim) {
            let own = Vec::from_iter(crowd.answers.iter().filter(|it| it.0 == buyer));
            ensure(
                own.len() >= 2 && own.iter().all(|(_, number, _)| number.is_some()),
                (level, victim, buyer, own),
            )?;
        }
    }
    Ok(())
}

#[test]
fn a_key_that_was_hot_a_moment_ago_is_not_left_in_doubt() -> TestResult {
    let mut crowd = Crowd::new(TICKET, 4, "set wallet 900")?;
    crowd.run(30, false)?;
    // Its run is fresh, and its wallet's leader proposes, but no more.
    let cluster = &mut crowd.cluster;
    cluster.eval("s0a", TICKET, &["n0".into(), wallet(1)])?;
    cluster.run(DELAY_US + DELAY_US / 2)?;
    ["s2a", "s2b", "s2c"]
        .into_iter()
        .try_for_each(|name| node(name).map(|id| cluster.world.pause(id, 5_000 * DELAY_US)))?;
    cluster.run(10 * DELAY_US)?;
    let other = cluster.eval("s0a", TICKET, &["n0".into(), wallet(0)])?;
    cluster.wait_for(other)?;
    ensure(cluster.number(other) == Some(5), cluster.number(other))
}

/// A script whose first run at `s0b` is stale, and whose run in its turn, at 6 delays, also appends to `y0`.
fn script_that_takes_a_key(cluster: &mut TestCluster) -> TestResult<Ticket> {
    let source = "redis.call('ADD', KEYS[3], 1) return redis.call('GET', KEYS[1]) and redis.call('APPEND', KEYS[2], 'bb') or 0";
    cluster.world.hold(node("s1a")?, node("s0a")?, 6 * DELAY_US);
    cluster.ask("s0a", "append x0 a, append x1 a")?;
    cluster.eval("s0b", source, &["x0", "y0", "w1"].map(String::from))
}

#[test]
fn a_script_takes_no_key_on_which_a_vote_is_out() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    let script = script_that_takes_a_key(&mut cluster)?;
    cluster.run(2 * DELAY_US)?;
    // Shard 0 votes on it, but does not hear of shard 2's majority for a while.
    let append = cluster.ask("s2a", "append y0 a, append y2 a")?;
    cluster.run(DELAY_US + DELAY_US / 2)?;
    for name in ["s2a", "s2b", "s2c"] {
        cluster.world.hold(node(name)?, node("s0a")?, 10 * DELAY_US);
    }
    cluster.wait_for(script)?;
    ensure([script, append].map(|it| cluster.number(it)) == [Some(3), Some(1)], cluster.number(script))?;
    Ok(cluster.world.check_history()?)
}

#[test]
fn a_key_that_a_script_has_taken_is_locked_until_that_has_committed() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    let script = script_that_takes_a_key(&mut cluster)?;
    cluster.run(2 * DELAY_US)?;
    // Its proposals commit, but shard 0 hears of the other only after the script has run. No majority ever holds that run.
    cluster.world.hold(node("s2a")?, node("s0a")?, 7 * DELAY_US);
    let append = cluster.ask("s2b", "append y0 a, append y2 a")?;
    cluster.run(3 * DELAY_US + DELAY_US / 2)?;
    for name in ["s0b", "s0c"] {
        cluster.world.cut(node("s0a")?, node(name)?, 1_000 * DELAY_US);
    }
    cluster.run_until("s0a", "(ScriptTookKeys)")?;
    cluster.run(10 * DELAY_US)?;
    cluster.world.crash(node("s0a")?, 0);
    [script, append].into_iter().try_for_each(|ticket| cluster.wait_for(ticket).map(drop))?;
    ensure([script, append].map(|it| cluster.number(it)) == [Some(3), Some(1)], cluster.number(append))?;
    Ok(cluster.world.check_history()?)
}

#[test]
fn a_hot_key_on_another_shard_needs_no_turns_if_its_reply_is_dropped() -> TestResult {
    let source = "redis.call('APPEND', KEYS[3], 'x') return redis.call('INCRBY', KEYS[1], 1)";
    let crowd = Crowd::new(source, 9, "set wallet 900")?.sell(300, 100)?;
    ensure(crowd.answers.len() > 60, crowd.answers.len())
}

#[test]
fn a_script_whose_turns_lapse_asks_again() -> TestResult {
    let (mut crowd, slow) = (Crowd::at(WITHOUT_LOANS, TWO_COUNTERS, 9, "set wallet 900")?, node("s2b")?);
    crowd.run(100, true)?;
    for _ in 0..2 {
        crowd.cluster.lines.clear();
        while !crowd.cluster.lines.iter().any(|line| line.node == slow && line.text.contains("Turn(")) {
            crowd.run(1, true)?;
            ensure(crowd.answers.len() < 200, "no turn")?;
        }
        crowd.cluster.world.pause(slow, 100 * DELAY_US);
        crowd.answers.clear();
        crowd.run(100, true)?;
    }
    crowd.run(40, true)?;
    ensure(crowd.answers.iter().any(|(buyer, number, _)| *buyer == 8 && number.is_some()), &crowd.answers)
}

#[test]
fn a_decider_dates_a_script_that_meets_a_deadline_within_its_first_millisecond() -> TestResult {
    let mut cluster = TestCluster::with_delay(settings(2), DELAY_US / 50)?;
    cluster.call("s0a", "set n0 0 for 60000")?;
    let keys = ["n0", "w1"].map(String::from);
    let scripts = [cluster.eval("s0b", TICKET, &keys)?, cluster.eval("s0c", TICKET, &keys)?];
    scripts.into_iter().try_for_each(|script| cluster.wait_for(script).map(drop))?;
    ensure(cluster.lines.iter().any(|line| line.text == "(DecidedLast)"), "no decider")
}

/// The second script guesses that `x0` is missing. That is true only by the first one's delivery, which its leader may take to its end.
#[test]
fn a_script_gets_no_vote_on_a_delivery_that_may_be_lost() -> TestResult {
    let taking = "local seat = redis.call('GET', KEYS[1]) redis.call('DEL', KEYS[1]) redis.call('ADD', KEYS[2], -3) return seat";
    let looking = "redis.call('ADD', KEYS[2], -3) return redis.call('GET', KEYS[1]) and 1 or 0";
    for (later, cut) in (0..4).flat_map(|later| (0..12).map(move |cut| (later, cut))) {
        let mut cluster = TestCluster::new(settings(3))?;
        cluster.call("s1a", "set x0 seat, set w1 9, set w2 9")?;
        cluster.run(5 * DELAY_US)?;
        // So both are proposed before the first can be delivered.
        cluster.world.hold(node("s1a")?, node("s0a")?, 8 * DELAY_US);
        let first = cluster.eval("s0b", taking, &["x0", "w1"].map(String::from))?;
        cluster.run(later * DELAY_US + DELAY_US / 2)?;
        let second = cluster.eval("s0c", looking, &["x0", "w2"].map(String::from))?;
        cluster.run(cut * DELAY_US)?;
        for follower in ["s0b", "s0c"] {
            cluster.world.cut(node("s0a")?, node(follower)?, 100 * DELAY_US);
        }
        cluster.run(20 * DELAY_US)?;
        cluster.world.crash(node("s0a")?, 0);
        cluster.run(1_000 * DELAY_US)?;
        ensure([first, second].iter().all(|&it| cluster.world.reply(it).is_some()), (later, cut))?;
        cluster.world.check_history()?;
    }
    Ok(())
}

#[test]
fn a_decider_does_not_count_the_vote_of_a_deposed_leader() -> TestResult {
    let source = "redis.call('REQUIRE', KEYS[2], 'GE', 3) redis.call('ADD', KEYS[2], -3) return redis.call('INCRBY', KEYS[1], 1)";
    let mut cluster = TestCluster::new(settings(3))?;
    cluster.call("s1a", "set w1 3, set w2 3")?;
    cluster.run(5 * DELAY_US)?;
    // The next leader of shard 1 gets the part late, and shard 0's proposal, without which it cannot vote, later still.
    for follower in [node("s1b")?, node("s1c")?] {
        cluster.world.cut(node("s1a")?, follower, 100 * DELAY_US);
        cluster.world.hold(node("s0b")?, follower, 300 * DELAY_US);
        cluster.world.hold(node("s0a")?, follower, 500 * DELAY_US);
    }
    cluster.eval("s0c", source, &["n0", "w2"].map(String::from))?;
    cluster.run(DELAY_US / 2)?;
    let late = cluster.eval("s0b", source, &["n0", "w1"].map(String::from))?;
    cluster.run(5 * DELAY_US)?;
    cluster.world.crash(node("s1a")?, 0);
    cluster.run(250 * DELAY_US)?;
    cluster.call("s1b", "require w1 >= 3, add w1 -3")?;
    cluster.run(700 * DELAY_US)?;
    ensure(cluster.world.reply(late).is_some() && cluster.number(late).is_none(), cluster.world.reply(late))?;
    Ok(cluster.world.check_history()?)
}

/// Its node has no other request at that shard, and would not hear of the new leader before it resends.
#[test]
fn a_write_that_waits_for_the_end_of_a_turn_follows_a_transfer_of_leadership() -> TestResult {
    let mut has_waited = false;
    for (moment, shard) in (600..610).flat_map(|moment| [(moment, 0), (moment, 1)]) {
        let mut crowd = Crowd::at(WITHOUT_LOANS, TWO_COUNTERS, 24, "set wallet 900")?;
        crowd.delegates = &NODES[..8];
        crowd.run(moment, true)?;
        let write = crowd.cluster.ask(NODES[8], &format!("add n{shard} 1"))?;
        let waits = crowd.times(Mark::AwaitedTurnsEnd);
        crowd.cluster.run(3 * DELAY_US / 2)?;
        has_waited |= crowd.times(Mark::AwaitedTurnsEnd) > waits;
        crowd.cluster.world.transfer_leadership(node(&format!("s{shard}a"))?);
        crowd.run(40, false)?;
        ensure(crowd.cluster.world.reply(write).is_some(), ("the write still waits", moment, shard))?;
    }
    ensure(has_waited, "no write waited for a turn")
}
