//! Subscribers on real frontends, while leaders die and slots move.

use skein_data::slot_of;
use skein_protocol::{MoveOrder, NodeId};
use skein_sim::sessions::{Connection, Sessions};

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

pub fn shard_0() -> impl Iterator<Item = NodeId> {
    (0..3).map(|replica| NodeId { shard: 0, replica })
}

/// Its clients use shard 2, which has no faults. At first shard 0 has the channel `b`, and shard 1 has `c`.
pub struct Stage {
    pub cluster: TestCluster,
    pub sessions: Sessions,
}

impl Stage {
    fn new() -> TestResult<Self> {
        Ok(Self { cluster: TestCluster::new(settings(3))?, sessions: Sessions::default() })
    }

    pub fn run(&mut self, for_us: u64) -> TestResult {
        Ok(self.sessions.run(&mut self.cluster.world, for_us)?)
    }

    pub fn open(&mut self, at: &str, commands: &str) -> TestResult<Connection> {
        let connection = self.sessions.connect(&self.cluster.world, node(at)?);
        self.sessions.send(connection, &format!("{}\r\n", commands.replace("; ", "\r\n")));
        Ok(connection)
    }

    /// Waits for all replies.
    fn call(&mut self, at: &str, commands: &str) -> TestResult<Connection> {
        let connection = self.open(at, commands)?;
        for _ in 0..10_000 {
            if self.texts(connection).len() > commands.matches("; ").count() {
                return Ok(connection);
            }
            self.run(1)?;
        }
        Err(format!("{commands} got {:?}", self.texts(connection)).into())
    }

    pub fn texts(&self, connection: Connection) -> Vec<&str> {
        self.sessions.replies(connection).iter().map(|reply| &reply.text[..]).collect()
    }

    pub fn messages(&self, subscriber: Connection, channel: &str) -> Vec<&str> {
        let before = format!("$1 {channel} $");
        let all = self
            .texts(subscriber)
            .into_iter()
            .filter(|text| text.contains("message") && text.contains(&before));
        all.filter_map(|text| text.rsplit(' ').next()).collect()
    }

    /// Cuts these nodes off from shard 0.
    pub fn cut(&mut self, names: &[&str], for_us: u64) -> TestResult {
        for name in names {
            for replica in shard_0() {
                self.cluster.world.cut(node(name)?, replica, for_us);
                self.cluster.world.cut(replica, node(name)?, for_us);
            }
        }
        Ok(())
    }

    pub fn order_move(&mut self, channel: &str, from: u16) {
        let (slot, world) = (slot_of(channel.as_bytes()), &mut self.cluster.world);
        if let Some(leader) = world.leader(from) {
            world.move_slots(
                leader,
                MoveOrder { first: slot, last: slot, to: 1 - from, bytes_per_s: u64::MAX },
            );
        }
    }
}

#[test]
fn only_what_takes_effect_is_published_and_only_to_those_who_had_subscribed() -> TestResult {
    let mut stage = Stage::new()?;
    let early = stage.call("s2a", "SUBSCRIBE b")?;
    let sent_ms = stage.cluster.world.now_us() / 1_000;
    let once = format!("MULTI; ONCE c SENT {sent_ms}; PUBLISH b once; EXEC");
    let declined = "MULTI; REQUIRE c EQ 1; PUBLISH b declined; EXEC";
    let failed = r#"EVAL "redis.call('PUBLISH', 'b', 'failed') error('no')" 0"#;
    let stale_at_first =
        r#"SET c script; EVAL "redis.call('PUBLISH', 'b', redis.call('GET', 'c') or 'stale')" 0"#;
    let batch = format!("PUBLISH b first; {declined}; {once}; PUBLISH b last");
    for commands in [&once, &once, declined, failed, stale_at_first, &batch] {
        stage.call("s2b", commands)?;
    }
    let late = stage.call("s2a", "SUBSCRIBE b")?;
    stage.call("s2b", "PUBLISH b both")?;
    stage.run(20_000)?;
    ensure(stage.messages(early, "b") == ["once", "script", "first", "last", "both"], stage.texts(early))?;
    ensure(stage.messages(late, "b") == ["both"], stage.texts(late))
}

#[test]
fn each_message_comes_once_and_in_order_through_failovers_and_moves() -> TestResult {
    let mut moves = 0;
    let seeds = std::env::var("CHANNEL_SEEDS").map_or(Ok(40), |count| count.parse())?;
    for seed in 0..seeds {
        let (mut stage, mut rng) = (Stage::new()?, fastrand::Rng::with_seed(seed));
        let subscribers =
            [stage.call("s2b", "SUBSCRIBE b; SUBSCRIBE c")?, stage.call("s2c", "PSUBSCRIBE ?")?];
        let publishers = [("b", stage.open("s2a", "PUBLISH b 0")?), ("c", stage.open("s2a", "PUBLISH c 0")?)];
        let mut dead = None;
        for number in 1..400 {
            for (channel, publisher) in publishers {
                stage.sessions.send(publisher, &format!("PUBLISH {channel} {number}\r\n"));
            }
            let world = &mut stage.cluster.world;
            match number % 100 {
                20 => dead = world.leader(rng.u16(..2)).inspect(|&leader| world.crash(leader, 0)),
                50 => dead.take().into_iter().for_each(|node| world.start(node)),
                70 => world.pause(node("s2c")?, rng.u64(..600_000)),
                _ if rng.u8(..8) == 0 => stage.order_move(publishers[rng.usize(..2)].0, rng.u16(..2)),
                _ => {}
            }
            stage.run(rng.u64(1..15_000))?;
        }
        stage.run(3_000_000)?;
        for (channel, publisher) in publishers {
            let replies = stage.texts(publisher);
            let committed = (0..).zip(&replies).filter(|(_, reply)| reply.starts_with(':'));
            let committed = Vec::from_iter(committed.map(|(number, _)| format!("{number}")));
            ensure(replies.len() == 400 && committed.len() > 300, (seed, &replies))?;
            for subscriber in subscribers {
                let (heard, has_ended) =
                    (stage.messages(subscriber, channel), stage.sessions.has_ended(subscriber));
                let right = heard.iter().zip(&committed).take_while(|(heard, sent)| heard == sent).count();
                ensure(
                    !has_ended && right == heard.len() && right == committed.len(),
                    (seed, channel, right, has_ended),
                )?;
            }
        }
        moves += stage.cluster.world.move_results().iter().flatten().count();
    }
    ensure(moves > 100, moves)
}

/// `s2c` misses a message. `s0b` saves a checkpoint after it and restarts, as do the `others`. Then `s0b` succeeds `s0a`, which is dead.
fn fail_over_to_a_restarted_replica(others: &[&str]) -> TestResult<(Stage, Connection)> {
    let mut stage = Stage::new()?;
    let subscriber = stage.call("s2c", "SUBSCRIBE b")?;
    stage.cut(&["s2c"], 1_500_000)?;
    stage.call("s2a", "PUBLISH b before")?;
    for name in others.iter().chain(&["s0b"]) {
        stage.run(100_000)?;
        stage.cluster.world.request_checkpoint(node(name)?);
        stage.run(100_000)?;
        stage.cluster.world.crash(node(name)?, 0);
        stage.cluster.world.start(node(name)?);
    }
    stage.run(200_000)?;
    stage.cluster.world.cut(node("s0a")?, node("s0c")?, 100_000);
    stage.call("s0a", "SET b newer")?;
    stage.cluster.world.crash(node("s0a")?, 0);
    stage.run(4_000_000)?;
    ensure(stage.cluster.world.leader(0) == Some(node("s0b")?), stage.cluster.world.leader(0))?;
    stage.call("s2a", "PUBLISH b after")?;
    stage.run(50_000)?;
    Ok((stage, subscriber))
}

#[test]
fn messages_that_a_restarted_leader_lacks_come_from_another_replica() -> TestResult {
    let (stage, subscriber) = fail_over_to_a_restarted_replica(&[])?;
    ensure(stage.messages(subscriber, "b") == ["before", "after"], stage.texts(subscriber))
}

#[test]
fn a_subscriber_is_disconnected_if_no_running_replica_has_its_messages() -> TestResult {
    let (stage, subscriber) = fail_over_to_a_restarted_replica(&["s0c"])?;
    ensure(
        stage.sessions.has_ended(subscriber) && stage.messages(subscriber, "b").is_empty(),
        stage.texts(subscriber),
    )
}

/// Which of three subscribers at `s2c` the `fault` disconnects: of shard 0, of both shards, and of shard 1. The rest miss nothing.
fn disconnected_by(fault: impl Fn(&mut Stage) -> TestResult) -> TestResult<[bool; 3]> {
    let mut stage = Stage::new()?;
    let subscribers = [
        stage.call("s2c", "SUBSCRIBE b")?,
        stage.call("s2c", "PSUBSCRIBE ?")?,
        stage.call("s2c", "SUBSCRIBE c")?,
    ];
    fault(&mut stage)?;
    stage.run(6_000_000)?;
    stage.call("s1a", "PUBLISH c meanwhile")?;
    stage.run(50_000)?;
    let ended = subscribers.map(|subscriber| stage.sessions.has_ended(subscriber));
    stage.cluster.world.heal();
    shard_0().for_each(|node| stage.cluster.world.start(node));
    stage.run(3_000_000)?;
    stage.call("s2a", "PUBLISH b afterwards")?;
    stage.run(50_000)?;
    for (at, channel, text) in
        [(0, "b", "afterwards"), (1, "b", "afterwards"), (1, "c", "meanwhile"), (2, "c", "meanwhile")]
    {
        ensure(
            ended[at] || stage.messages(subscribers[at], channel) == [text],
            stage.texts(subscribers[at]),
        )?;
    }
    Ok(ended)
}

#[test]
fn subscribers_leave_a_node_that_cannot_reach_a_shard_which_a_peer_can() -> TestResult {
    for nodes in [&["s2c"][..], &["s2a", "s2c"]] {
        let ended = disconnected_by(|stage| stage.cut(nodes, 60_000_000))?;
        ensure(ended == [true, true, false], (nodes, ended))?;
    }
    Ok(())
}

#[test]
fn a_short_cut_disconnects_nobody() -> TestResult {
    let ended = disconnected_by(|stage| stage.cut(&["s2c"], 2_000_000))?;
    ensure(ended == [false; 3], ended)
}

#[test]
fn a_dead_shard_disconnects_only_those_who_hear_nothing_else() -> TestResult {
    let ended = disconnected_by(|stage| {
        shard_0().for_each(|node| stage.cluster.world.crash(node, 0));
        Ok(())
    })?;
    ensure(ended == [true, false, false], ended)?;
    // To a shard that is cut off from it as a whole, it looks the same.
    let ended = disconnected_by(|stage| stage.cut(&["s2a", "s2b", "s2c"], 60_000_000))?;
    ensure(ended == [true, false, false], ended)
}

#[test]
fn a_subscriber_whose_node_has_missed_messages_is_disconnected_and_others_are_not() -> TestResult {
    let mut stage = Stage::new()?;
    let [loser, bystander] = [stage.call("s2c", "SUBSCRIBE b")?, stage.call("s2c", "SUBSCRIBE c")?];
    stage.cluster.world.pause(node("s2c")?, 20_000_000);
    for number in 0..300 {
        stage.call("s0a", &format!("PUBLISH b {number:060000}"))?;
    }
    stage.run(20_000_000)?;
    stage.call("s2a", "PUBLISH b later; PUBLISH c later")?;
    stage.run(50_000)?;
    ensure(
        stage.sessions.has_ended(loser) && stage.messages(loser, "b").len() <= 1,
        stage.texts(loser).len(),
    )?;
    ensure(stage.messages(bystander, "c") == ["later"], stage.texts(bystander))
}

#[test]
fn a_subscription_on_a_dead_shard_is_refused() -> TestResult {
    let mut stage = Stage::new()?;
    for name in ["s0a", "s0b", "s0c"] {
        stage.cluster.world.crash(node(name)?, 0);
    }
    let [refused, served] = [stage.call("s2c", "SUBSCRIBE b")?, stage.call("s2c", "SUBSCRIBE c")?];
    ensure(
        stage.texts(refused)[0].starts_with("-REFUSED") && stage.sessions.has_ended(refused),
        stage.texts(refused),
    )?;
    ensure(stage.texts(served) == ["*3 $9 subscribe $1 c :1"], stage.texts(served))
}

#[test]
fn newcomers_whose_polls_cross_an_answer_make_no_message_come_twice() -> TestResult {
    let mut stage = Stage::new()?;
    stage.cluster = TestCluster::with_delay(settings(3), 5_000)?;
    let (subscriber, publisher) = (stage.call("s2b", "SUBSCRIBE b")?, stage.open("s0a", "PUBLISH b 0")?);
    for number in 1..15 {
        stage.sessions.send(publisher, &format!("PUBLISH b {number}\r\n"));
        stage.run(number * 2_000)?;
        stage.open("s2b", "SUBSCRIBE b")?;
        stage.run(100_000)?;
    }
    stage.run(500_000)?;
    let heard = stage.messages(subscriber, "b");
    ensure(heard == Vec::from_iter((0..15).map(|number| number.to_string())), heard)
}

#[test]
fn a_message_in_doubt_holds_up_only_the_new_subscribers_of_its_channel() -> TestResult {
    let mut stage = Stage::new()?;
    stage.cluster = TestCluster::with_delay(settings(3), 1_000)?;
    ensure(slot_of(b"f") < slot_of(b"b"), "f is not on shard 0")?;
    let bystander = stage.call("s2b", "SUBSCRIBE f")?;
    stage.call("s2a", "MSET b 0 c 0")?;
    for name in ["s1b", "s1c"] {
        stage.cluster.world.pause(node(name)?, 60_000_000);
    }
    stage.open("s2a", "MULTI; PUBLISH b doubtful; SET c 1; EXEC")?;
    stage.run(10_000)?;
    let other = stage.open("s2b", "SUBSCRIBE f")?;
    stage.run(20_000)?;
    ensure(stage.texts(other).len() == 1, "a subscriber of another channel waits")?;

    let newcomer = stage.open("s2b", "SUBSCRIBE b")?;
    for count in 1..=20 {
        stage.open("s2c", "PUBLISH f news")?;
        stage.run(20_000)?;
        ensure(stage.messages(bystander, "f").len() == count, ("a message is late", count))?;
        ensure(count > 5 || stage.texts(newcomer).is_empty(), "a newcomer could get an earlier message")?;
    }
    ensure(stage.texts(newcomer).len() == 1, "a busy channel starves a newcomer")
}
