//! Buyers with a connection each, whose script names a key after the seat that it has drawn. Those of one node share their turns.

use skein_sim::sessions::{Connection, Leaving};

use crate::cluster::{TestResult, ensure, node};
use crate::script_batches::{LINK_MS, REPLIES, Stage};

const NAMED_KEY: &str = "redis.call('SET', 'order:' .. seat, ARGV[1])";

/// Each buys again as soon as it is answered. Every tenth has no money.
struct Crowd {
    stage: Stage,
    buyers: Vec<Connection>,
    sent: Vec<usize>,
}

fn wallet(buyer: usize) -> String {
    format!("{}{buyer}", if buyer % 10 == 9 { "empty" } else { "wallet" })
}

impl Crowd {
    fn new(nodes: &[&str], count: usize) -> TestResult<Self> {
        let mut stage = Stage { last_line: NAMED_KEY, ..Stage::new()? };
        stage.ask(&format!("MSET{}", String::from_iter((0..count).map(|it| format!(" wallet{it} 999")))))?;
        let buyers = nodes.iter().cycle().take(count).map(|name| stage.connect(name));
        Ok(Self { buyers: buyers.collect::<TestResult<_>>()?, stage, sent: vec![0; count] })
    }

    fn buy_for(&mut self, delays: u64) -> TestResult {
        for _ in 0..delays {
            for (at, &buyer) in self.buyers.iter().enumerate() {
                if self.stage.sessions.replies(buyer).len() == REPLIES * self.sent[at] {
                    self.stage.sell(buyer, "a", &wallet(at));
                    self.sent[at] += 1;
                }
            }
            self.stage.run(LINK_MS)?;
            self.stage.cluster.world.take_trace();
        }
        Ok(())
    }

    /// Checks every seat, order and wallet. Returns the numbers of sales and of refusals.
    fn audit(&mut self) -> TestResult<(usize, usize)> {
        let Self { stage, buyers, .. } = self;
        stage.delays_until_answered(buyers)?;
        let seats = |buyer| stage.seats(buyers[buyer]).into_iter().filter(|&seat| seat > 0);
        let mut sold = Vec::from_iter((0..buyers.len()).flat_map(|it| seats(it).map(move |seat| (seat, it))));
        sold.sort_unstable();
        let orders = sold.iter().map(|&(seat, buyer)| (format!("order:{seat}"), wallet(buyer)));
        let left = |buyer| (format!("wallet{buyer}"), (999 - seats(buyer).count()).to_string());
        let told = Vec::from_iter(orders.chain((0..buyers.len()).map(left)));
        for told in told.chunks(2_000) {
            let found = stage
                .ask(&format!("MGET{}", String::from_iter(told.iter().map(|it| format!(" {}", it.0)))))?;
            let values =
                String::from_iter(told.iter().map(|(_, value)| format!(" ${} {value}", value.len())));
            ensure(found == format!("*{}{values}", told.len()), (found, told))?;
        }
        stage.audit(buyers, sold.len())?;
        let replies = buyers.iter().flat_map(|&buyer| stage.sessions.replies(buyer));
        Ok((sold.len(), replies.filter(|reply| reply.text.starts_with("-REFUSED")).count()))
    }
}

/// One at a time, they buy under 150 seats.
#[test]
fn a_crowd_buys_many_seats_in_each_turn_and_none_is_refused() -> TestResult {
    for (nodes, buyers, least) in
        [(&["s0b"][..], 50, 1_000), (&["s0b"], 600, 8_000), (&["s0b", "s1a", "s2a"], 300, 3_000)]
    {
        let mut crowd = Crowd::new(nodes, buyers)?;
        crowd.buy_for(800)?;
        let (sold, refused) = crowd.audit()?;
        ensure(sold > least && refused == 0, (nodes, buyers, sold, refused))?;
    }
    Ok(())
}

#[test]
fn a_sudden_crowd_lines_up_before_it_has_lost_its_conflicts() -> TestResult {
    for name in ["s0b", "s2a", "s2b"] {
        let mut crowd = Crowd::new(&[name], 900)?;
        crowd.buy_for(1)?;
        let delays = crowd.stage.delays_until_answered(&crowd.buyers)?;
        ensure(delays < 150 && crowd.audit()? == (810, 0), (name, delays))?;
    }
    Ok(())
}

/// The first victim keeps the line, and the last is the buyers' own node.
#[test]
fn no_seat_is_lost_or_doubled_whenever_a_node_fails() -> TestResult {
    for (victim, delays) in ["s2a", "s1a", "s0b"].into_iter().flat_map(|it| (80..92).map(move |at| (it, at)))
    {
        let mut crowd = Crowd::new(&["s0b", "s1b"], 40)?;
        crowd.buy_for(delays)?;
        crowd.stage.cluster.world.pause(node(victim)?, 1_000_000);
        crowd.buy_for(450)?;
        let (sold, _) = crowd.audit()?;
        ensure(sold > 200, (victim, delays, sold))?;
    }
    Ok(())
}

/// Only the members of a batch that is in doubt wait for the shard.
#[test]
fn buyers_are_refused_while_an_earlier_batch_is_stuck() -> TestResult {
    for delays in 80..90 {
        let mut crowd = Crowd::new(&["s0b"], 20)?;
        crowd.buy_for(delays)?;
        for name in ["s1a", "s1b", "s1c"] {
            crowd.stage.cluster.world.pause(node(name)?, 20_000_000);
        }
        crowd.stage.run(4 * LINK_MS)?;
        let late = crowd.stage.connect("s0b")?;
        crowd.stage.sell(late, "a", "wallet:{b}");
        crowd.stage.run(12_000)?;
        let replies = crowd.stage.sessions.replies(late);
        ensure(replies.len() == REPLIES, (delays, replies))?;
    }
    Ok(())
}

fn sale_without_token(name: &str) -> String {
    let script = format!(
        "local seat = redis.call('INCR', KEYS[1]) redis.call('REQUIRE', ARGV[1], 'GE', 1) \
         redis.call('ADD', ARGV[1], -1) {NAMED_KEY} return seat"
    );
    format!("EVAL \"{script}\" 1 train:{{a}} {name}\r\n")
}

/// A sale without a token waits for a batch while its node is paused. A later one shares that batch.
#[test]
fn a_sale_that_was_given_up_does_not_land_with_a_later_one() -> TestResult {
    for delays in 80..92 {
        let mut crowd = Crowd::new(&["s0b"], 20)?;
        let quitter = crowd.stage.connect("s0b")?;
        crowd.buy_for(delays)?;
        crowd.stage.sessions.send(quitter, &sale_without_token("wallet:{b}"));
        crowd.buy_for(1)?;
        crowd.stage.sessions.leave(quitter, Leaving::LosesLink);
        crowd.stage.cluster.world.pause(node("s0b")?, 4_000_000);
        crowd.stage.run(3_000)?;
        let before = crowd.stage.ask("INCRBY wallet:{b} 0")?;
        crowd.buy_for(600)?;
        let after = crowd.stage.ask("INCRBY wallet:{b} 0")?;
        ensure(before == after, (delays, before, after))?;
    }
    Ok(())
}

/// The sale is still young enough to wait in line, and its batch is then held up until after its deadline.
#[test]
fn a_batch_gives_a_sale_that_was_given_up_no_more_time() -> TestResult {
    let mut landed = 0;
    for delays in 0..40 {
        let mut crowd = Crowd::new(&["s0b"], 20)?;
        let (quitter, from) = (crowd.stage.connect("s0b")?, node("s0b")?);
        crowd.stage.ask("SET quitter 9")?;
        crowd.buy_for(80)?;
        let sent_us = crowd.stage.cluster.world.now_us();
        crowd.stage.sessions.send(quitter, &sale_without_token("quitter"));
        crowd.buy_for(1)?;
        crowd.stage.sessions.leave(quitter, Leaving::LosesLink);
        crowd.stage.cluster.world.pause(from, 1_500_000);
        crowd.stage.run(1_500)?;
        crowd.buy_for(delays)?;
        let world = &mut crowd.stage.cluster.world;
        let left_us = sent_us + 2_050_000 - world.now_us();
        world.nodes().for_each(|to| world.hold(from, to, left_us + 400_000));
        crowd.stage.run(left_us / 1_000)?;
        let before = crowd.stage.ask("INCRBY quitter 0")?;
        crowd.stage.run(1_000)?;
        let after = crowd.stage.ask("INCRBY quitter 0")?;
        ensure(before == after, (delays, &before, after))?;
        landed += usize::from(before == ":8");
    }
    ensure((1..40).contains(&landed), landed)
}
