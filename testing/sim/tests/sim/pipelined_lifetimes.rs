//! Pipelines that read lifetimes on several shards.
//!
//! All keys have one deadline, and without a failover all shards have the same time. So no reply may show more left than the one before it.

use skein_sim::sessions::{Connection, Sessions};
use skein_sim::world::Conditions;

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

const QUICK_LINK_US: u64 = 60;
const SYNC_US: u64 = 1_100;
const KEYS: usize = 30;
const LEADERS: [&str; 3] = ["s0a", "s1a", "s2a"];

/// A request for the key `?`, and how many replies it has. The last ends with the lifetime, and has a count before that if it writes.
type Way = (&'static str, usize);

const READ: Way = ("PTTL ?\r\n", 1);
const BLOCK: Way = ("MULTI\r\nINCR ?\r\nPEXPIRE ? 60000 NX\r\nPTTL ?\r\nEXEC\r\n", 5);
const SCRIPT: Way = ("EVAL \"return {redis.call('INCR', KEYS[1]), redis.call('PTTL', KEYS[1])}\" 1 ?\r\n", 1);
const TTL_SCRIPT: Way =
    ("EVAL \"return {redis.call('INCR', KEYS[1]), redis.call('TTL', KEYS[1])}\" 1 ?\r\n", 1);

/// Neighbours are on different shards.
fn key(number: usize) -> String {
    format!("rate:{{{}}}{}", ["a", "b", "c"][number % 3], number % KEYS)
}

struct Stage {
    cluster: TestCluster,
    sessions: Sessions,
    way: Way,
    /// Each with how many requests it has sent.
    clients: Vec<(Connection, usize)>,
}

impl Stage {
    fn new(link_us: u64, way: Way, nodes: &[&str]) -> TestResult<Self> {
        let cluster = TestCluster::under(settings(3), Conditions::exact(link_us).with_disk_latency(SYNC_US))?;
        let mut stage = Self { cluster, sessions: Sessions::default(), way, clients: Vec::new() };
        stage.run(1_000_000)?;
        let deadline_ms = stage.ask("TIME")?[0] * 1_000 + 900_000;
        let sets = String::from_iter((0..KEYS).map(|it| format!("SET {} 0 PXAT {deadline_ms}\r\n", key(it))));
        stage.ask(sets.trim_end())?;
        for name in nodes {
            stage.clients.push((stage.sessions.connect(&stage.cluster.world, node(name)?), 0));
        }
        Ok(stage)
    }

    fn run(&mut self, for_us: u64) -> TestResult {
        self.sessions.run(&mut self.cluster.world, for_us)?;
        self.cluster.world.take_trace();
        Ok(())
    }

    fn ask(&mut self, command: &str) -> TestResult<Vec<u64>> {
        let connection = self.sessions.connect(&self.cluster.world, node("s1c")?);
        self.sessions.send(connection, &format!("{command}\r\n"));
        self.run(500_000)?;
        Ok(self.sessions.replies(connection).iter().flat_map(|reply| numbers(&reply.text)).collect())
    }

    /// Each client that has all its replies sends so many more requests.
    fn send(&mut self, count: usize) {
        for (client, sent) in &mut self.clients {
            if self.sessions.replies(*client).len() == *sent * self.way.1 {
                let requests = (*sent..*sent + count).map(|it| self.way.0.replace('?', &key(it)));
                self.sessions.send(*client, &String::from_iter(requests));
                *sent += count;
            }
        }
    }

    /// Returns how long that took, in microseconds.
    fn await_replies(&mut self) -> TestResult<u64> {
        let began_us = self.cluster.world.now_us();
        while self.clients.iter().any(|&(it, sent)| self.sessions.replies(it).len() < sent * self.way.1) {
            self.run(1)?;
            ensure(self.cluster.world.now_us() < began_us + 60_000_000, "no reply")?;
        }
        Ok(self.cluster.world.now_us() - began_us)
    }

    /// The numbers in each client's answers. An error has none.
    fn answers(&self) -> Vec<Vec<Vec<u64>>> {
        let own = |&(client, _): &(Connection, usize)| {
            let replies = self.sessions.replies(client).chunks(self.way.1);
            replies.map(|all| numbers(&all[all.len() - 1].text)).collect()
        };
        self.clients.iter().map(own).collect()
    }

    /// Each key's count and lifetime in the answers, in the order of the counts. Those must be all that the key has had.
    fn audit_counts(&mut self) -> TestResult<Vec<Vec<(u64, u64)>>> {
        let mut by_key = vec![Vec::new(); KEYS];
        for (at, answer) in self.answers().into_iter().flat_map(|own| own.into_iter().enumerate()) {
            if let [count, .., left] = answer[..] {
                by_key[at % KEYS].push((count, left));
            }
        }
        let stored =
            self.ask(&format!("MGET{}", String::from_iter((0..KEYS).map(|it| format!(" {}", key(it))))))?;
        ensure(stored.len() == KEYS, &stored)?;
        for (told, stored) in by_key.iter_mut().zip(stored) {
            told.sort_unstable();
            ensure(told.iter().map(|it| it.0).eq(1..=stored), (stored, &told))?;
        }
        Ok(by_key)
    }

    /// Checks that nothing was refused, and that time never goes back on a connection or at a key.
    fn audit(&mut self) -> TestResult {
        for own in self.answers() {
            let left = Vec::from_iter(own.iter().map(|answer| answer.last()));
            let wrong = left.windows(2).position(|pair| pair[0] < pair[1] || pair[1].is_none());
            ensure(wrong.is_none(), (self.way, wrong, wrong.map(|at| &left[at..at + 2])))?;
        }
        let by_key = self.audit_counts()?;
        ensure(by_key.iter().all(|told| told.is_sorted_by(|one, next| one.1 >= next.1)), by_key)
    }
}

fn numbers(reply: &str) -> Vec<u64> {
    let words = reply.split(' ').filter(|_| !reply.starts_with('-'));
    words.filter_map(|word| word.trim_start_matches(':').parse().ok()).collect()
}

/// A frontend takes a turn every 2 ms here. So with a round for each, 1,000 take 2 s or more.
#[test]
fn on_quick_links_a_thousand_pttls_of_three_shards_share_a_few_rounds() -> TestResult {
    for way in [READ, BLOCK, SCRIPT] {
        let mut stage = Stage::new(QUICK_LINK_US, way, &["s0b"])?;
        stage.send(1_000);
        let took_us = stage.await_replies()?;
        ensure(took_us < 150_000, (way, took_us))?;
        stage.audit()?;
    }
    Ok(())
}

#[test]
fn scripts_that_read_ttls_share_rounds_on_any_links() -> TestResult {
    let mut stage = Stage::new(4_000, TTL_SCRIPT, &["s0b"])?;
    stage.send(300);
    let delays = stage.await_replies()? / 4_000;
    ensure(delays < 600, delays)?;
    stage.audit()
}

/// Leaders pause and their messages are late, each for up to a few ticks of a clock.
#[test]
fn no_late_message_or_pause_lets_a_pipeline_see_time_go_back() -> TestResult {
    for (link_us, way) in
        [(QUICK_LINK_US, READ), (QUICK_LINK_US, BLOCK), (QUICK_LINK_US, SCRIPT), (4_000, TTL_SCRIPT)]
    {
        let (mut stage, mut rng) = (Stage::new(link_us, way, &["s0b", "s1a"])?, fastrand::Rng::with_seed(1));
        for _ in 0..if link_us == QUICK_LINK_US { 400 } else { 6_000 } {
            stage.send(KEYS);
            let now_us = stage.cluster.world.now_us();
            stage.cluster.world.run_until(now_us + rng.u64(..500))?;
            let (from, to) =
                (node(["s0a", "s1a", "s2a", "s0b"][rng.usize(..4)])?, node(LEADERS[rng.usize(..3)])?);
            match rng.u8(..4) {
                0 => stage.cluster.world.pause(to, rng.u64(..3_000)),
                1 => stage.cluster.world.hold(from, to, rng.u64(..5_000)),
                _ => {}
            }
            stage.run(1)?;
        }
        stage.await_replies()?;
        stage.audit()?;
        ensure(stage.clients.iter().all(|&(_, sent)| sent > 600), (way, &stage.clients))?;
    }
    Ok(())
}

/// The node's own shard is near, so its round trip looks short.
#[test]
fn a_pipeline_goes_shard_by_shard_if_one_is_too_far_for_a_proof() -> TestResult {
    for way in [READ, BLOCK, SCRIPT] {
        let mut stage = Stage::new(QUICK_LINK_US, way, &["s0b"])?;
        stage.cluster.separate_shards(|_, _| 2);
        let mut took_us = 0;
        for _ in 0..10 {
            stage.send(KEYS);
            took_us += stage.await_replies()?;
        }
        ensure(took_us < 2_500_000, (way, took_us))?;
        stage.audit()?;
    }
    Ok(())
}

/// The leader goes on talking to the other shards, while its successor may lack the new steps or the date.
#[test]
fn no_count_is_lost_or_doubled_whenever_a_leader_is_cut_off() -> TestResult {
    for (ticks, after_us) in (7..12).flat_map(|ticks| (0..10).map(move |step| (ticks, step * 200))) {
        let mut stage = Stage::new(QUICK_LINK_US, SCRIPT, &["s0b"])?;
        stage.send(1_000);
        stage.run(ticks * 2_000)?;
        let now_us = stage.cluster.world.now_us();
        stage.cluster.world.run_until(now_us + after_us)?;
        for follower in ["s2b", "s2c"] {
            stage.cluster.world.cut(node("s2a")?, node(follower)?, 1_000_000);
            stage.cluster.world.cut(node(follower)?, node("s2a")?, 1_000_000);
        }
        stage.await_replies()?;
        stage.run(1_500_000)?;
        let counted = stage.audit_counts()?.concat().len();
        ensure(counted > 900, (ticks, after_us, counted))?;
    }
    Ok(())
}
