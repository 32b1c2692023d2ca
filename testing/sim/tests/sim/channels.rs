//! Subscribers on real frontends, while leaders die and slots move.

use skein_data::slot_of;
use skein_protocol::MoveOrder;
use skein_sim::sessions::{Connection, Sessions};

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

/// Its clients use shard 2, which has no faults. At first shard 0 has the channel `b`, and shard 1 has `c`.
struct Stage {
    cluster: TestCluster,
    sessions: Sessions,
}

impl Stage {
    fn new() -> TestResult<Self> {
        Ok(Self { cluster: TestCluster::new(settings(3))?, sessions: Sessions::default() })
    }

    fn run(&mut self, for_us: u64) -> TestResult {
        Ok(self.sessions.run(&mut self.cluster.world, for_us)?)
    }

    fn open(&mut self, at: &str, commands: &str) -> TestResult<Connection> {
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

    fn texts(&self, connection: Connection) -> Vec<&str> {
        self.sessions.replies(connection).iter().map(|reply| &reply.text[..]).collect()
    }

    fn messages(&self, subscriber: Connection, channel: &str) -> Vec<&str> {
        let before = format!("$1 {channel} $");
        let all = self
            .texts(subscriber)
            .into_iter()
            .filter(|text| text.contains("message") && text.contains(&before));
        all.filter_map(|text| text.rsplit(' ').next()).collect()
    }

    fn order_move(&mut self, channel: &str, from: u16) {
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
    let (mut moves, mut ended) = (0, 0);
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
                    right == heard.len() && (has_ended || right == committed.len()),
                    (seed, channel, right),
                )?;
            }
        }
        // A replica that has just restarted, and leads, lacks the messages from before its checkpoint.
        ended +=
            subscribers.iter().filter(|&&subscriber| stage.sessions.has_ended(subscriber)).count() as u64;
        moves += stage.cluster.world.move_results().iter().flatten().count();
    }
    println!("{moves} moves, {ended} disconnected");
    ensure(moves > 100 && ended <= seeds / 4, (moves, ended))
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
