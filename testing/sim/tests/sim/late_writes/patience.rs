//! On databases 1 to 15 a request without a token waits, for as long as its client is there. Each test names the rule that it needs.

use std::num::NonZeroUsize;

use skein_data::{Database, slot_of};
use skein_protocol::MoveOrder;
use skein_sim::sessions::{Connection, FIRST_WAITING_SEED, Leaving, Sessions};

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

const SECOND_US: u64 = 1_000_000;
const OUTAGE_US: u64 = 12 * SECOND_US;

/// Three shards, with database 1 on the second.
struct Stage {
    cluster: TestCluster,
    sessions: Sessions,
}

fn slot() -> u16 {
    Database::new(1).and_then(Database::slot).expect("it has one")
}

/// A channel of the third shard.
fn channel() -> String {
    let slots = settings(3).slots;
    (0..).map(|n| format!("c{n}")).find(|name| slots.shard_of(name.as_bytes()) == 2).expect("it has slots")
}

impl Stage {
    fn new() -> TestResult<Self> {
        Self::with_shards(3)
    }

    fn with_shards(shards: u16) -> TestResult<Self> {
        let mut settings = settings(shards);
        settings.run_scripts = Some(skein_commands::script::rerun);
        let mut stage =
            Self { cluster: TestCluster::with_delay(settings, 5_000)?, sessions: Sessions::default() };
        stage.run(SECOND_US).map(|()| stage)
    }

    fn run(&mut self, for_us: u64) -> TestResult {
        Ok(self.sessions.run(&mut self.cluster.world, for_us)?)
    }

    fn select(&mut self, client: Connection) -> TestResult<Connection> {
        self.sessions.send(client, "SELECT 1\r\n");
        self.run(SECOND_US / 10).map(|()| client)
    }

    fn connect(&mut self, to: &str) -> TestResult<Connection> {
        let client = self.sessions.connect(&self.cluster.world, node(to)?);
        self.select(client)
    }

    /// All but that to `SELECT`.
    fn replies(&self, client: Connection) -> Vec<&str> {
        self.sessions.replies(client).iter().skip(1).map(|reply| &reply.text[..]).collect()
    }

    fn ask(&mut self, input: &str) -> TestResult<String> {
        let client = self.connect("s0a")?;
        self.sessions.send(client, input);
        self.run(2 * SECOND_US).map(|()| self.replies(client).join(" "))
    }

    /// Pauses the first two of a shard's three nodes.
    fn fail(&mut self, shard: u16, for_us: u64) {
        let majority = self.cluster.world.nodes().filter(|node| node.shard == shard).take(2);
        Vec::from_iter(majority).into_iter().for_each(|node| self.cluster.world.pause(node, for_us));
    }

    /// A block with a new token, which increments `a`.
    fn once(&self, token: usize) -> String {
        let sent_ms = self.cluster.world.now_us() / 1_000;
        format!("MULTI\r\nONCE {token} SENT {sent_ms}\r\nINCR a\r\nEXEC\r\n")
    }

    fn refusals(&self, client: Connection) -> usize {
        self.replies(client).iter().filter(|text| text.starts_with("-REFUSED")).count()
    }

    /// The database's shard has been down for so long that nothing more is sent to it. It is back 8 s later.
    fn fail_database(&mut self) -> TestResult {
        self.ask("GET k\r\n")?;
        self.fail(1, OUTAGE_US);
        self.ask("MULTI\r\nONCE probe SENT 0\r\nGET k\r\nEXEC\r\n")?;
        self.run(2 * SECOND_US)
    }

    /// Each input is sent on a connection of its own to `to`, during an outage, and must get these replies after it.
    fn serves_after_outage(mut self, to: &str, cases: &[(&str, &str)]) -> TestResult {
        let clients = cases.iter().map(|_| self.connect(to)).collect::<TestResult<Vec<_>>>()?;
        self.fail_database()?;
        clients.iter().zip(cases).for_each(|(&client, (input, _))| self.sessions.send(client, input));
        self.run(OUTAGE_US)?;
        for (&client, (input, expected)) in clients.iter().zip(cases) {
            let (replies, has_ended) = (self.replies(client).join(" "), self.sessions.has_ended(client));
            ensure(replies == *expected && !has_ended, (input, replies, has_ended))?;
        }
        Ok(())
    }

    /// A client's writes wait for the database's shard. It leaves, and they must not land.
    fn never_lands(mut self, client: Connection, leaving: Leaving, hiding: &str) -> TestResult {
        self.fail_database()?;
        self.sessions
            .send(client, &format!("SET fare old\r\nEVAL \"redis.call('SET', 'seat', 1)\" 0\r\n{hiding}"));
        self.run(3 * SECOND_US)?;
        self.sessions.leave(client, leaving);
        self.run(OUTAGE_US)?;
        let found = self.ask("EXISTS fare seat\r\n")?;
        ensure(found == ":0", (leaving, found))
    }
}

const EVERY_KIND: &[(&str, &str)] = &[
    ("INCR a\r\n", ":1"),
    ("GET nothing\r\n", "$-1"),
    ("INCR b\r\nINCR b\r\nUNWATCH\r\nGET b\r\nDECR b\r\n", ":1 :2 +OK $1 2 :1"),
    ("MULTI\r\nINCR c\r\nINCR d\r\nEXEC\r\n", "+OK +QUEUED +QUEUED *2 :1 :1"),
    ("WATCH e\r\nMULTI\r\nINCR e\r\nEXEC\r\n", "+OK +OK +QUEUED *1 :1"),
    ("EVAL \"return redis.call('INCRBY', 'f', #redis.call('TIME'))\" 0\r\nRENAME f g\r\n", ":2 +OK"),
    ("BLPOP h 0\r\n", "*2 $1 h $1 x"),
    ("BLPOP none 1\r\nRPUSH h x\r\n", "*-1 :1"),
    ("ASYNC 7\r\nINCR i\r\n", "*2 :7 :1"),
    ("KEYS none*\r\n", "*0"),
];

#[test]
fn no_seed_fails() {
    let jobs = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let seeds = FIRST_WAITING_SEED..FIRST_WAITING_SEED + 40;
    let summary = skein_sim::sweep(seeds, NonZeroUsize::new(jobs).unwrap(), skein_sim::run_sessions, |_| {});
    assert_eq!(summary.failures, []);
    assert!(summary.requests > 200 * summary.seeds, "only {} requests", summary.requests);
}

#[test]
fn every_kind_of_request_waits_for_its_shard() -> TestResult {
    Stage::new()?.serves_after_outage("s0b", EVERY_KIND)
}

#[test]
fn a_node_of_the_failed_shard_keeps_its_waiting_clients() -> TestResult {
    Stage::new()?.serves_after_outage("s1c", EVERY_KIND)
}

/// With one shard, it cannot tell at once that this is no outage.
#[test]
fn a_node_that_is_cut_off_lets_its_waiting_clients_go() -> TestResult {
    for (shards, [kept_s, gone_s]) in [(3, [0, 5]), (1, [20, 15])] {
        let (mut stage, cut) = (Stage::with_shards(shards)?, node("s0c")?);
        let inputs = ["BRPOP q 0\r\n", "GET a\r\n", "INCR a\r\n", "BRPOP q 2\r\n", "SUBSCRIBE c\r\n"];
        let clients = inputs.iter().map(|_| stage.connect("s0c")).collect::<TestResult<Vec<_>>>()?;
        stage.sessions.send(clients[0], inputs[0]);
        stage.run(SECOND_US)?;
        for other in stage.cluster.world.nodes().filter(|&other| other != cut) {
            stage.cluster.world.cut(cut, other, 50 * SECOND_US);
            stage.cluster.world.cut(other, cut, 50 * SECOND_US);
        }
        stage.run(4 * SECOND_US)?;
        (1..inputs.len()).for_each(|at| stage.sessions.send(clients[at], inputs[at]));
        stage.run(kept_s * SECOND_US)?;
        ensure(!clients[1..].iter().any(|&client| stage.sessions.has_ended(client)), shards)?;
        stage.run(gone_s * SECOND_US)?;
        for (client, input) in clients.into_iter().zip(inputs) {
            ensure(
                stage.sessions.has_ended(client) && stage.replies(client).is_empty(),
                (shards, input, stage.replies(client)),
            )?;
        }
        stage.run(50 * SECOND_US)?;
        ensure(stage.ask("EXISTS a\r\n")? == ":0", shards)?;
    }
    Ok(())
}

#[test]
fn a_write_waits_behind_one_that_is_in_doubt() -> TestResult {
    for after_ms in (0..20).step_by(4) {
        let mut stage = Stage::new()?;
        let client = stage.connect("s0b")?;
        stage.sessions.send(client, "INCR a\r\nUNWATCH\r\nINCR a\r\n");
        stage.run(after_ms * 1_000)?;
        stage.fail(1, OUTAGE_US);
        stage.run(OUTAGE_US + 5 * SECOND_US)?;
        ensure(stage.replies(client) == [":1", "+OK", ":2"], (after_ms, stage.replies(client)))?;
    }
    Ok(())
}

#[test]
fn a_write_waits_behind_a_blocked_command() -> TestResult {
    let mut stage = Stage::new()?;
    let client = stage.connect("s0b")?;
    stage.sessions.send(client, "BLPOP none 5\r\nINCR a\r\n");
    stage.run(6 * SECOND_US)?;
    ensure(stage.replies(client) == ["*-1", ":1"], stage.replies(client))
}

#[test]
fn a_token_is_refused_and_the_write_behind_it_waits() -> TestResult {
    for to in ["s0b", "s1c"] {
        let mut stage = Stage::new()?;
        let client = stage.connect(to)?;
        let blocks = String::from_iter((0..12).map(|token| stage.once(token)));
        stage.fail_database()?;
        stage.sessions.send(client, &(blocks + "INCR b\r\n"));
        stage.run(OUTAGE_US)?;
        let replies = stage.replies(client);
        ensure(stage.refusals(client) == 12 && replies.last() == Some(&":1"), (to, replies))?;
    }
    Ok(())
}

/// Their key is locked by a block that is in doubt, so each refusal takes a while.
#[test]
fn a_write_does_not_share_the_slow_refusals_of_the_tokens_before_it() -> TestResult {
    let mut was_locked = false;
    for after_ms in (0..20).step_by(2) {
        let mut stage = Stage::new()?;
        let (holder, client) = (stage.connect("s0b")?, stage.connect("s0b")?);
        stage.sessions.send(holder, &format!("MULTI\r\nINCR a\r\nPUBLISH {} x\r\nEXEC\r\n", channel()));
        stage.run(after_ms * 1_000)?;
        stage.fail(2, OUTAGE_US);
        stage.run(SECOND_US / 20)?;
        let blocks = String::from_iter((0..12).map(|token| stage.once(token)));
        stage.sessions.send(client, &(blocks + "INCR b\r\n"));
        stage.run(3 * SECOND_US)?;
        ensure(stage.replies(client).last() == Some(&":1"), (after_ms, stage.replies(client)))?;
        was_locked |= stage.refusals(client) == 12;
    }
    ensure(was_locked, "the key was never locked")
}

/// The refusals go on for longer than such a node gives a connection to become idle.
#[test]
fn a_write_waits_while_a_node_without_a_leader_refuses_the_tokens_beside_it() -> TestResult {
    let mut stage = Stage::new()?;
    let client = stage.connect("s1c")?;
    stage.fail_database()?;
    stage.sessions.send(client, "ASYNC 7\r\nINCR b\r\n");
    for token in 0..10 {
        stage.run(SECOND_US / 5)?;
        stage.sessions.send(client, &stage.once(token));
    }
    stage.run(OUTAGE_US)?;
    let replies = stage.replies(client);
    ensure(stage.refusals(client) == 10 && replies.last() == Some(&"*2 :7 :1"), replies)
}

#[test]
fn database_0_still_refuses() -> TestResult {
    let mut stage = Stage::new()?;
    let client = stage.connect("s0b")?;
    let slots = settings(3).slots;
    let key = (0..).map(|n| format!("k{n}")).find(|key| slots.shard_of(key.as_bytes()) == 1).unwrap();
    stage.fail_database()?;
    stage.sessions.send(client, &format!("SELECT 0\r\nGET {key}\r\n"));
    stage.run(SECOND_US)?;
    let replies = stage.replies(client);
    ensure(
        matches!(replies[..], ["+OK", reply] if reply.starts_with("-REFUSED")),
        (slot_of(key.as_bytes()), replies),
    )
}

#[test]
fn a_subscription_waits_for_its_channels_shard() -> TestResult {
    Stage::new()?.serves_after_outage("s0b", &[("PSUBSCRIBE *\r\n", "*3 $10 psubscribe $1 * :1")])
}

#[test]
fn a_write_is_not_refused_for_the_channel_of_its_neighbour() -> TestResult {
    for after_ms in (0..40).step_by(4) {
        let mut stage = Stage::new()?;
        let (client, channel) = (stage.connect("s0b")?, channel());
        stage.sessions.send(client, &format!("INCR a\r\nPUBLISH {channel} x\r\n"));
        stage.run(after_ms * 1_000)?;
        stage.fail(2, 3 * SECOND_US);
        stage.run(8 * SECOND_US)?;
        ensure(stage.replies(client) == [":1", ":0"], (after_ms, stage.replies(client)))?;
    }
    Ok(())
}

/// Through the leader of the channel's shard, the database's shard is the first that could vote, and then withdraw.
#[test]
fn a_write_is_not_withdrawn_when_the_channel_of_its_neighbour_is_in_doubt() -> TestResult {
    let mut was_in_doubt = false;
    for after_ms in (0..30).step_by(2) {
        let mut stage = Stage::new()?;
        let client = stage.connect("s2a")?;
        stage.sessions.send(client, &format!("INCR a\r\nPUBLISH {} x\r\n", channel()));
        stage.run(after_ms * 1_000)?;
        let is_open = stage.replies(client).is_empty();
        for name in ["s2a", "s2b", "s2c"] {
            stage.cluster.world.pause(node(name)?, 3 * SECOND_US);
        }
        stage.run(8 * SECOND_US)?;
        // The pause of the client's own node is a gap in the contact, after which no write may start.
        let replies = stage.replies(client);
        let is_late = |reply: &&str| reply.starts_with("-REFUSED a write without a token");
        let is_served = replies == [":1", ":0"];
        ensure(is_served || (replies.len() == 2 && replies.iter().all(is_late)), (after_ms, replies))?;
        was_in_doubt |= is_open && is_served;
    }
    ensure(was_in_doubt, "no write has outlasted the pause")
}

#[test]
fn requests_follow_a_move_that_an_outage_interrupts() -> TestResult {
    for after_ms in (0..200).step_by(25) {
        let mut stage = Stage::new()?;
        let client = stage.connect("s0b")?;
        let order = MoveOrder { first: slot(), last: slot(), to: 2, bytes_per_s: u64::MAX };
        stage.cluster.world.move_slots(node("s1a")?, order);
        stage.sessions.send(client, &"INCR a\r\nUNWATCH\r\n".repeat(30));
        stage.run(after_ms * 1_000)?;
        stage.fail(1, 5 * SECOND_US);
        stage.run(15 * SECOND_US)?;
        let expected = Vec::from_iter((1..=30).flat_map(|count| [format!(":{count}"), "+OK".into()]));
        ensure(stage.replies(client) == expected, (after_ms, stage.replies(client)))?;
    }
    Ok(())
}

#[test]
fn a_waiting_write_never_lands_once_its_client_has_left() -> TestResult {
    for leaving in [Leaving::Closes, Leaving::HalfCloses, Leaving::ClosesTls, Leaving::LosesLink] {
        let mut stage = Stage::new()?;
        let client = stage.connect("s0b")?;
        stage.never_lands(client, leaving, "")?;
    }
    Ok(())
}

#[test]
fn a_keepalive_proves_nothing_while_a_close_could_wait_behind_input() -> TestResult {
    let mut stage = Stage::new()?;
    let client = stage.connect("s0b")?;
    let hiding = "PING\r\n".repeat(2_000) + &format!("SCRIPT EXISTS {}\r\n", "a".repeat(50_000)).repeat(800);
    stage.never_lands(client, Leaving::HalfCloses, &hiding)
}

#[test]
fn a_keepalive_proves_nothing_if_behind_proxy_is_set() -> TestResult {
    let mut stage = Stage::new()?;
    let client = stage.sessions.connect_behind_proxy(&stage.cluster.world, node("s0b")?);
    stage.select(client)?;
    stage.never_lands(client, Leaving::StaysOpen, "")
}

#[test]
fn a_gap_in_the_contact_ends_the_wait() -> TestResult {
    let mut stage = Stage::new()?;
    let client = stage.connect("s0b")?;
    stage.fail_database()?;
    stage.sessions.send(client, "SET fare old\r\n");
    stage.run(SECOND_US)?;
    stage.cluster.world.pause(node("s0b")?, 3 * SECOND_US);
    stage.run(OUTAGE_US)?;
    let (reply, found) = (stage.replies(client).join(" "), stage.ask("EXISTS fare\r\n")?);
    ensure(reply.starts_with("-REFUSED") && found == ":0", (reply, found))
}

#[test]
fn a_client_that_has_half_closed_is_refused_and_let_go() -> TestResult {
    let mut stage = Stage::new()?;
    let client = stage.connect("s0b")?;
    stage.fail_database()?;
    stage.sessions.send(client, "GET k\r\n");
    stage.sessions.leave(client, Leaving::HalfCloses);
    stage.run(2 * SECOND_US)?;
    let reply = stage.replies(client).join(" ");
    ensure(reply.starts_with("-REFUSED") && stage.sessions.has_ended(client), reply)
}

#[test]
fn a_waiting_pop_takes_nothing_once_its_client_has_closed() -> TestResult {
    let mut stage = Stage::new()?;
    let client = stage.connect("s0b")?;
    stage.ask("RPUSH jobs x\r\n")?;
    stage.fail_database()?;
    stage.sessions.send(client, "BLPOP jobs 0\r\n");
    stage.run(7 * SECOND_US)?;
    stage.sessions.leave(client, Leaving::Closes);
    stage.run(OUTAGE_US)?;
    let left = stage.ask("LLEN jobs\r\n")?;
    ensure(left == ":1", left)
}
