//! The manual's figures hold to the millisecond, at any distance and beside a fast clock: 2 s, and 4 s for each megabyte of the write itself.
//!
//! The simulator's own checker fails any run in which a write lands on one that was asked for over 2 s later.

use skein_data::Output;
use skein_protocol::{Geography, Location, NodeId, Settings};
use skein_sim::sessions::{Connection, Leaving, Sessions};
use skein_sim::world::Conditions;

use super::SECOND_US;
use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

pub const MS: u64 = 1_000;
const PROMISED_US: u64 = 2 * SECOND_US;

/// One way, from a to b, from a to c, and from b to c. The first are those of the manual's example.
pub const EXAMPLE_MS: [u64; 3] = [5, 15, 40];
pub const FAR_MS: [u64; 3] = [80; 3];

/// Each node is at the site that its name ends in, and the leaders are at a.
pub fn sites(shards: u16, one_way_ms: [u64; 3]) -> TestResult<TestCluster> {
    let places = std::array::from_fn(|site| Location { site: site as u8, rank: site as u8 });
    let geography = Geography((0..shards).map(|_| places).collect());
    let mut cluster = TestCluster::new(Settings { geography, ..settings(shards) })?;
    for from in cluster.world.nodes() {
        for to in cluster.world.nodes().filter(|to| to.replica != from.replica) {
            let delay_us = one_way_ms[usize::from(from.replica + to.replica) - 1] * MS;
            cluster.world.lengthen(from, to, delay_us - DELAY_US);
        }
    }
    cluster.run(10 * SECOND_US)?;
    Ok(cluster)
}

fn links(cluster: &TestCluster, from: &str, to: &str) -> Vec<(NodeId, NodeId)> {
    let named =
        |name: &str| Vec::from_iter(cluster.world.nodes().filter(|it| format!("{it:?}").starts_with(name)));
    named(from).into_iter().flat_map(|from| named(to).into_iter().map(move |to| (from, to))).collect()
}

/// `from` and `to` name nodes, or shards such as `s1`.
fn hold(cluster: &mut TestCluster, from: &str, to: &str, for_us: u64) {
    links(cluster, from, to).into_iter().for_each(|(from, to)| cluster.world.hold(from, to, for_us));
}

/// From now on shard 1's timestamps are a minute ahead.
fn with_fast_shard(mut cluster: TestCluster) -> TestResult<TestCluster> {
    cluster.call("s2a", "set x0 first, set x1 first")?;
    cluster.world.set_clock(node("s1a")?, 60 * SECOND_US as i64);
    cluster.call("s1a", "set y1 a")?;
    cluster.world.set_clock(node("s1a")?, 0);
    cluster.run(SECOND_US)?;
    Ok(cluster)
}

fn set(key: &str, bytes: usize) -> String {
    format!("*3\r\n$3\r\nSET\r\n${}\r\n{key}\r\n${bytes}\r\n{}\r\n", key.len(), "v".repeat(bytes))
}

pub struct Clients {
    pub cluster: TestCluster,
    pub sessions: Sessions,
}

impl Clients {
    pub fn new(cluster: TestCluster) -> Self {
        Self { cluster, sessions: Sessions::default() }
    }

    pub fn connect(&mut self, name: &str) -> TestResult<Connection> {
        Ok(self.sessions.connect(&self.cluster.world, node(name)?))
    }

    pub fn run(&mut self, for_us: u64) -> TestResult {
        Ok(self.sessions.run(&mut self.cluster.world, for_us)?)
    }

    /// The replies that come within `for_us`.
    fn ask(&mut self, client: Connection, input: &str, for_us: u64) -> TestResult<Vec<String>> {
        let earlier = self.sessions.replies(client).len();
        self.sessions.send(client, input);
        self.run(for_us)?;
        Ok(self.sessions.replies(client)[earlier..].iter().map(|reply| reply.text.clone()).collect())
    }

    /// A client of s1c sends `input`, which sets the key `b` of shard 0, and leaves after `stays_us`. That node's messages to shard 0 are held back. Another
    /// client sets the key as soon as the manual allows.
    fn check_later_write_stays(
        mut self,
        input: &str,
        [stays_us, paused_us, held_us]: [u64; 3],
    ) -> TestResult {
        let (first, second) = (self.connect("s1c")?, self.connect("s0a")?);
        for _ in 0..10 {
            self.ask(first, "SET b first\r\n", SECOND_US / 2)?;
        }
        hold(&mut self.cluster, "s1c", "s0", held_us);
        hold(&mut self.cluster, "s1c", "s1a", stays_us - 20 * MS);
        self.cluster.world.pause(node("s1c")?, paused_us);
        self.ask(first, input, stays_us)?;
        self.sessions.leave(first, Leaving::LosesLink);
        self.run(PROMISED_US)?;
        self.ask(second, "SET b new\r\n", 5 * SECOND_US)?;
        let found = self.ask(second, "GET b\r\n", SECOND_US)?;
        ensure(found == ["$3 new"], (paused_us, held_us, &found[0][..6]))
    }
}

#[test]
fn distance_gives_a_write_no_more_time() -> TestResult {
    for (paused_ms, held_ms) in [(900, 2_030), (900, 2_200), (1_500, 2_030), (1_500, 2_400)] {
        Clients::new(sites(2, FAR_MS)?)
            .check_later_write_stays("SET b old\r\n", [20 * MS, paused_ms * MS, held_ms * MS])?;
    }
    Ok(())
}

#[test]
fn a_small_write_gets_no_time_for_the_bytes_of_its_neighbour() -> TestResult {
    // The read lets the others gather, so that they share a round.
    let input = format!("GET a\r\nUNWATCH\r\nSET b old\r\n{}", set("{b}photo", 30_000).repeat(20));
    for held_ms in [2_200, 3_000] {
        Clients::new(TestCluster::new(settings(2))?)
            .check_later_write_stays(&input, [100 * MS, 0, held_ms * MS])?;
    }
    Ok(())
}

#[test]
fn a_pipelined_script_gets_no_time_for_arguments_that_it_does_not_write() -> TestResult {
    let words = ["EVAL", "redis.call('SET', KEYS[1], 'old')", "1", "b", &"v".repeat(100_000)];
    let eval = format!("*5\r\n{}", words.map(|word| format!("${}\r\n{word}\r\n", word.len())).concat());
    let input = format!("GET a\r\nUNWATCH\r\n{eval}{eval}");
    for held_ms in [2_150, 2_300] {
        Clients::new(TestCluster::new(settings(2))?)
            .check_later_write_stays(&input, [100 * MS, 0, held_ms * MS])?;
    }
    Ok(())
}

#[test]
fn small_and_large_writes_commit_from_every_site() -> TestResult {
    let pipeline =
        format!("SET b small\r\nMSET a 1 b 2 c 3\r\n{}{}", set("b", 1_000_000), set("c", 1_000_000));
    for one_way_ms in [EXAMPLE_MS, FAR_MS] {
        let mut clients = Clients::new(sites(3, one_way_ms)?);
        for name in ["s0a", "s1b", "s2c"] {
            let client = clients.connect(name)?;
            let replies = clients.ask(client, &pipeline, 5 * SECOND_US)?;
            ensure(replies == ["+OK"; 4], (one_way_ms, name, replies))?;
        }
    }
    Ok(())
}

#[test]
fn large_values_share_a_round_only_as_far_as_their_link_allows() -> TestResult {
    let mut clients = Clients::new(TestCluster::new(settings(2))?);
    clients.cluster.world.limit_speed(node("s1c")?, node("s0a")?, 1);
    let (client, pipeline) = (clients.connect("s1c")?, (set("b", 200_000) + "SET {b}n 1\r\n").repeat(20));
    let replies = clients.ask(client, &pipeline, 30 * SECOND_US)?;
    ensure(replies == ["+OK"; 40], replies)
}

/// Sets x0 through every node of shard 0, as soon as the manual allows after a write at `asked_us`, and again until that commits.
fn overwrite(cluster: &mut TestCluster, asked_us: u64) -> TestResult {
    cluster.run((asked_us + PROMISED_US + 1).saturating_sub(cluster.world.now_us()))?;
    for _ in 0..500 {
        let tickets = ["s0a", "s0b", "s0c"].map(|name| cluster.ask(name, "set x0 new").ok());
        cluster.run(10 * MS)?;
        if tickets.into_iter().flatten().any(|ticket| cluster.outputs(ticket).is_some()) {
            break;
        }
    }
    cluster.run(3 * SECOND_US)?;
    let found = cluster.call("s2a", "get x0")?;
    ensure(found == [Output::String("new".into())], found)
}

/// The write reaches its leaders with a tenth of a second left, and shard 0 hears of shard 1's proposal only `deaf_us` after the deadline.
fn propose_at_the_last_moment(deaf_us: u64) -> TestResult<(TestCluster, u64)> {
    let mut cluster = with_fast_shard(TestCluster::new(settings(3))?)?;
    let asked_us = cluster.world.now_us();
    ["s0", "s1"].into_iter().for_each(|to| hold(&mut cluster, "s2a", to, PROMISED_US - 100 * MS));
    hold(&mut cluster, "s1", "s0", PROMISED_US + deaf_us);
    cluster.ask("s2a", "set x0 old, set x1 old")?;
    cluster.run(PROMISED_US - 95 * MS)?;
    Ok((cluster, asked_us))
}

#[test]
fn a_write_that_is_proposed_at_the_last_moment_is_overdue_at_its_deadline() -> TestResult {
    for deaf_us in (0..5 * MS).step_by(500) {
        let (mut cluster, asked_us) = propose_at_the_last_moment(deaf_us)?;
        overwrite(&mut cluster, asked_us)?;
    }
    Ok(())
}

#[test]
fn a_write_that_is_proposed_at_the_last_moment_is_overdue_at_the_next_leader() -> TestResult {
    for (deaf_us, before_ms) in (0..8 * MS).step_by(1_000).flat_map(|it| [(it, 80), (it, 89), (it, 91)]) {
        let (mut cluster, asked_us) = propose_at_the_last_moment(deaf_us)?;
        cluster.run(before_ms * MS)?;
        cluster.world.transfer_leadership(node("s0a")?);
        overwrite(&mut cluster, asked_us)?;
    }
    Ok(())
}

#[test]
fn distance_gives_an_inherited_write_no_more_time() -> TestResult {
    for deaf_ms in (2_000..3_000).step_by(50) {
        let mut cluster = with_fast_shard(sites(3, FAR_MS)?)?;
        let asked_us = cluster.world.now_us();
        hold(&mut cluster, "s1", "s0", deaf_ms * MS);
        hold(&mut cluster, "s0", "s1", 1_800 * MS);
        cluster.ask("s2a", "set x0 old, set x1 old")?;
        cluster.run(100 * MS)?;
        cluster.world.kill(node("s0a")?, 100);
        cluster.world.pause(node("s0c")?, 1_400 * MS);
        ["s1a", "s1b", "s1c"]
            .into_iter()
            .try_for_each(|it| node(it).map(|it| cluster.world.pause(it, 1_700 * MS)))?;
        overwrite(&mut cluster, asked_us)?;
    }
    Ok(())
}

/// The new leader's count of the shard's time is behind by the way from the old one.
#[test]
fn a_change_to_a_far_leader_gives_a_write_no_more_time() -> TestResult {
    for held_ms in (2_010..2_080).step_by(20) {
        let mut cluster = sites(3, FAR_MS)?;
        // They still count from when the links were short.
        for name in ["s0b", "s0c"] {
            cluster.world.crash(node(name)?, 0);
            cluster.world.start(node(name)?);
            cluster.run(5 * SECOND_US)?;
        }
        cluster.call("s2a", "set x0 first")?;
        cluster.world.transfer_leadership(node("s0a")?);
        cluster.run(200 * MS)?;
        cluster.world.pause(node("s0a")?, 5 * SECOND_US);
        let asked_us = cluster.world.now_us();
        hold(&mut cluster, "s2a", "s0", held_ms * MS);
        cluster.ask("s2a", "set x0 old")?;
        overwrite(&mut cluster, asked_us)?;
    }
    Ok(())
}

/// For a second, shard 1 says that its part is arriving. Its messages take ever longer to shard 0, which so keeps hearing that until after the
/// deadline. `later` is called just before the proposal follows, at each of some moments.
fn race_a_part_that_keeps_arriving(
    steps: &str,
    later: impl Fn(&mut TestCluster) -> TestResult,
) -> TestResult {
    let stage = |arrival_us| -> TestResult<TestCluster> {
        let mut cluster = with_fast_shard(TestCluster::new(settings(3))?)?;
        // The race must be over before the next sweep.
        cluster.world.set_conditions(Conditions::exact(DELAY_US / 5).with_guessing_scripts());
        hold(&mut cluster, "s2a", "s1a", arrival_us);
        cluster.world.hint_arriving(node("s2a")?, node("s1a")?, None, arrival_us);
        cluster.ask("s2a", steps)?;
        for step in 0..200 {
            let extra_us = (step.min(96_u64).saturating_sub(20) * 15) * MS;
            links(&cluster, "s1", "s0").into_iter().for_each(|(a, b)| cluster.world.lengthen(a, b, extra_us));
            // These keep shard 1 from seeming silent.
            cluster.ask("s0a", "get z1")?;
            cluster.run(10 * MS)?;
        }
        Ok(cluster)
    };
    let moments_us =
        |arrival_us| (2..5).map(move |early| (arrival_us, arrival_us - 889 * MS - early * MS / 2));
    for (arrival_us, after_us) in (942 * MS..945 * MS).step_by(500).flat_map(moments_us) {
        let mut cluster = stage(arrival_us)?;
        cluster.run(after_us)?;
        later(&mut cluster)?;
        links(&cluster, "s1", "s0").into_iter().for_each(|(a, b)| cluster.world.lengthen(a, b, 0));
        cluster.run(3 * SECOND_US)?;
    }
    Ok(())
}

#[test]
fn word_that_a_part_is_arriving_gives_a_write_no_more_time() -> TestResult {
    race_a_part_that_keeps_arriving("set x0 old, set x1 old", |cluster| {
        cluster.ask("s0a", "set x0 new").map(drop)
    })
}

/// It appends to its second key if the first exists, and else to its third.
const CHOOSE_KEY: &str =
    "return redis.call('APPEND', redis.call('GET', KEYS[1]) and KEYS[2] or KEYS[3], '!')";

#[test]
fn a_script_takes_no_key_of_an_overdue_write_in_its_turn() -> TestResult {
    race_a_part_that_keeps_arriving("get r0, set x0 old, set x1 old", |cluster| {
        // This waits at a key that the write only reads, and then makes the script choose x0. The write waits for both.
        cluster.ask("s0a", "append r0 a, append n0 a")?;
        let source = format!("redis.call('APPEND', KEYS[4], '!') {CHOOSE_KEY}");
        cluster.eval("s0a", &source, &["n0", "x0", "y0", "r0"].map(String::from)).map(drop)
    })
}

/// A script waits for a write that changes its choice of key, while the whole cluster is paused. Returns whether it then takes that key.
fn takes_key_after_pause(paused_us: u64) -> TestResult<bool> {
    let mut cluster = TestCluster::new(settings(3))?;
    cluster.call("s2a", "set x0 first")?;
    ["s0b", "s0c"].into_iter().for_each(|from| hold(&mut cluster, from, "s0a", 8 * MS));
    cluster.ask("s2a", "append n0 a")?;
    cluster.run(2 * MS)?;
    cluster.eval("s0a", CHOOSE_KEY, &["n0", "x0", "y0"].map(String::from))?;
    cluster.run(2 * MS)?;
    cluster.world.nodes().for_each(|it| cluster.world.pause(it, paused_us));
    cluster.run(paused_us + SECOND_US)?;
    Ok(cluster.lines.iter().any(|line| line.text == "(ScriptTookKeys)"))
}

/// A later request may have used that key.
#[test]
fn an_overdue_script_takes_no_further_key() -> TestResult {
    let found = [takes_key_after_pause(SECOND_US)?, takes_key_after_pause(3 * SECOND_US)?];
    ensure(found == [true, false], found)
}

/// Writes of two keys keep coming, while links stall, nodes pause and leaders change for about as long as the deadline. Returns how many commit.
fn write_through_random_faults(seed: u64) -> TestResult<usize> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut cluster = sites(3, [[1; 3], EXAMPLE_MS, FAR_MS][rng.usize(..3)])?;
    let (nodes, mut tickets) = (Vec::from_iter(cluster.world.nodes()), Vec::new());
    let offset_us = [-60, 60, 3_600][rng.usize(..3)] * SECOND_US as i64;
    nodes.iter().filter(|it| it.shard == 1).for_each(|&it| cluster.world.set_clock(it, offset_us));
    for _ in 0..200 {
        let ([one, other], for_us) = ([(); 2].map(|()| nodes[rng.usize(..9)]), rng.u64(1_500..3_000) * MS);
        match rng.u32(..60) {
            0 | 1 => hold(&mut cluster, &format!("{one:?}"), &format!("s{}", other.shard), for_us),
            2 => hold(&mut cluster, &format!("s{}", one.shard), &format!("s{}", other.shard), for_us),
            3 => cluster.world.pause(one, for_us),
            4 | 5 => cluster.world.transfer_leadership(one),
            _ => {}
        }
        let steps = ["set x0 a", "set x1 a", "set x0 a, set x1 a"][rng.usize(..3)];
        tickets.push(cluster.ask(&format!("{:?}", nodes[rng.usize(..9)]), steps)?);
        cluster.run(rng.u64(..200) * MS)?;
        cluster.lines.clear();
    }
    cluster.run(5 * SECOND_US)?;
    cluster.world.check_history()?;
    Ok(tickets.into_iter().filter(|&ticket| cluster.outputs(ticket).is_some()).count())
}

#[test]
fn no_random_fault_lets_a_write_land_late_between_far_sites_with_wrong_clocks() -> TestResult {
    let mut commits = 0;
    for seed in 0..12 {
        commits += write_through_random_faults(seed).map_err(|error| format!("seed {seed}: {error}"))?;
    }
    ensure(commits > 12 * 50, commits)
}
