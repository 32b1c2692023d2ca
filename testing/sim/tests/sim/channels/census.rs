//! `PUBLISH` and `PUBSUB` count the subscribers of every node.

use super::{Stage, shard_0};
use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

const SCRIPT: &str = r#"EVAL "return redis.call('PUBLISH', 'b', 'm')" 0"#;

impl Stage {
    /// With a delay, and after every node's first moments.
    fn settled() -> TestResult<Self> {
        let mut stage =
            Self { cluster: TestCluster::with_delay(settings(3), 1_000)?, sessions: Default::default() };
        stage.run(1_000_000)?;
        Ok(stage)
    }

    /// Checks how the last reply begins, and returns how long it took.
    fn expect(&mut self, at: &str, commands: &str, start: &str) -> TestResult<u64> {
        let began_us = self.cluster.world.now_us();
        let connection = self.open(at, commands)?;
        let is_done = |stage: &Self| match commands.starts_with("ASYNC") {
            true => !stage.texts(connection).is_empty(),
            false => stage.texts(connection).len() > commands.matches("; ").count(),
        };
        while !is_done(self) && self.cluster.world.now_us() < began_us + 5_000_000 {
            self.run(500)?;
        }
        let texts = self.texts(connection);
        ensure(texts.last().is_some_and(|text| text.starts_with(start)), (at, commands, &texts))?;
        Ok(self.cluster.world.now_us() - began_us)
    }
}

#[test]
fn every_way_of_asking_counts_each_subscription_once() -> TestResult {
    let mut stage = Stage::settled()?;
    let first = stage.call("s2a", "SUBSCRIBE b; SUBSCRIBE c; PSUBSCRIBE ?")?;
    stage.call("s1b", "SUBSCRIBE b; PSUBSCRIBE ?; PSUBSCRIBE x*")?;
    stage.call("s0a", "SSUBSCRIBE b")?;
    for at in ["s0a", "s0c", "s1b", "s2a", "s2c"] {
        for (commands, reply) in [
            ("PUBLISH b m", ":4"),
            ("SPUBLISH b m", ":1"),
            ("PUBLISH b m; PUBLISH c m", ":3"),
            ("ASYNC 7; PUBLISH b m", "*2 :7 :4"),
            (SCRIPT, ":4"),
            (&format!("{SCRIPT}; {SCRIPT}"), ":4"),
            (&format!("MULTI; PUBLISH b m; PUBLISH c m; {SCRIPT}; EXEC"), "*3 :4 :3 :4"),
            ("PUBSUB NUMSUB b c b none", "*8 $1 b :2 $1 c :1 $1 b :2 $4 none :0"),
            ("PUBSUB SHARDNUMSUB b", "*2 $1 b :1"),
            ("PUBSUB NUMSUB", "*0"),
            ("PUBSUB NUMPAT", ":2"),
            ("PUBSUB CHANNELS", "*2 $1 b $1 c"),
            ("PUBSUB CHANNELS c*; nonsense; PUBSUB SHARDCHANNELS", "*1 $1 b"),
            ("ASYNC 7; PUBSUB NUMSUB c", "*2 :7 *2 $1 c :1"),
            ("MULTI; PUBSUB NUMPAT; PUBSUB NUMSUB b; PUBLISH b m; EXEC", "*3 :2 *2 $1 b :2 :4"),
        ] {
            stage.expect(at, commands, reply)?;
        }
    }
    let mixed = stage.open("s0c", "PUBSUB NUMSUB b; ASYNC 7; PUBSUB NUMPAT; PING")?;
    stage.run(100_000)?;
    let mut replies = stage.texts(mixed);
    replies.sort_unstable();
    ensure(replies == ["*2 $1 b :2", "*2 :7 :2", "+PONG"], replies)?;

    stage.sessions.send(first, "UNSUBSCRIBE b\r\n");
    while !stage.texts(first).iter().any(|text| text.contains("unsubscribe")) {
        stage.run(1)?;
    }
    stage.expect("s0a", "PUBLISH b m", ":3").map(drop)
}

#[test]
fn long_lists_come_in_pages() -> TestResult {
    let mut stage = Stage::settled()?;
    let names = |step| String::from_iter((0..600).step_by(step).map(|number| format!(" {number:0100}")));
    stage.call("s2a", &format!("SUBSCRIBE{}", names(2)))?;
    stage.call("s2b", &format!("SUBSCRIBE{}", names(3)))?;
    stage.expect("s0b", "PUBSUB CHANNELS", "*400 ")?;
    let asker = stage.call("s0b", &format!("PUBSUB NUMSUB{}", names(1)))?;
    let counts = [":0", ":1", ":2"].map(|count| stage.texts(asker)[0].matches(count).count());
    ensure(counts == [200, 300, 100], counts)
}

#[test]
fn a_new_leader_counts_a_node_that_has_not_found_it_yet() -> TestResult {
    let mut stage = Stage::settled()?;
    stage.call("s2c", "SUBSCRIBE b")?;
    stage.run(10_000)?;
    let leader = stage.cluster.world.leader(0).ok_or("no leader")?;
    stage.cluster.world.pause(leader, 5_000_000);
    let took_us = stage.expect("s1b", "PUBLISH b m", ":1")?;
    ensure(took_us < 400_000, took_us)
}

#[test]
fn a_leader_that_has_just_started_waits_to_hear_who_listens() -> TestResult {
    for phase_us in [0, 60_000, 120_000, 180_000] {
        let mut stage = Stage::settled()?;
        stage.call("s2c", "SUBSCRIBE b")?;
        stage.run(phase_us)?;
        let old = stage.cluster.world.leader(0).ok_or("no leader")?;
        for follower in shard_0().filter(|&node| node != old) {
            stage.cluster.world.crash(follower, 0);
            stage.cluster.world.start(follower);
            stage.run(50_000)?;
        }
        stage.cluster.world.crash(old, 0);
        stage.expect("s1b", "PUBLISH b m", ":1")?;
    }
    Ok(())
}

#[test]
fn a_node_that_has_not_followed_a_move_yet_is_counted() -> TestResult {
    let mut stage = Stage::settled()?;
    stage.call("s2c", "SUBSCRIBE b")?;
    for name in ["s1a", "s1b", "s1c"] {
        stage.cluster.world.cut(node("s2c")?, node(name)?, 2_000_000);
    }
    stage.order_move("b", 0);
    for _ in 0..60 {
        stage.expect("s2a", "PUBLISH b m", ":1")?;
    }
    ensure(stage.cluster.world.move_results().iter().flatten().count() == 1, "it has not moved")
}

#[test]
fn a_silent_node_delays_one_publish_and_counts_again_when_it_is_back() -> TestResult {
    for is_deaf in [false, true] {
        let mut stage = Stage::settled()?;
        let silent = node("s2c")?;
        stage.call("s2c", "SUBSCRIBE b")?;
        stage.call("s2b", "SUBSCRIBE b")?;
        stage.cluster.world.pause(silent, 300_000);
        stage.expect("s1b", "PUBLISH b m", ":2")?;
        match is_deaf {
            true => shard_0().for_each(|replica| stage.cluster.world.cut(replica, silent, 2_500_000)),
            false => stage.cluster.world.pause(silent, 2_500_000),
        }
        let elsewhere_us = stage.expect("s1b", "PUBLISH c m", ":0")?;
        let first_us = stage.expect("s1b", "PUBLISH b m", ":1")?;
        ensure(elsewhere_us < 50_000 && first_us < 550_000, (elsewhere_us, first_us))?;
        for _ in 0..10 {
            stage.run(100_000)?;
            let later_us = stage.expect("s1b", "PUBLISH b m", ":1")?;
            ensure(later_us < 50_000, later_us)?;
        }
        stage.run(1_500_000)?;
        stage.expect("s1b", "PUBLISH b m", ":2")?;
    }
    Ok(())
}

#[test]
fn the_first_subscriber_of_a_restarted_node_counts_at_once() -> TestResult {
    let mut stage = Stage::settled()?;
    stage.call("s2c", "SUBSCRIBE b")?;
    stage.cluster.world.crash(node("s2c")?, 0);
    stage.expect("s0a", "PUBLISH b m", ":0")?;
    stage.cluster.world.start(node("s2c")?);
    stage.run(300_000)?;
    stage.call("s2c", "SUBSCRIBE b")?;
    stage.expect("s0a", "PUBLISH b m", ":1").map(drop)
}

#[test]
fn a_dead_shard_gets_only_the_counts_of_its_channels_refused() -> TestResult {
    let mut stage = Stage::settled()?;
    stage.call("s2c", "SUBSCRIBE c")?;
    stage.call("s2a", "SET c c")?;
    shard_0().for_each(|node| stage.cluster.world.crash(node, 0));
    for commands in ["PUBLISH b m", SCRIPT, "PUBSUB NUMSUB b", "PUBSUB CHANNELS"] {
        let took_us = stage.expect("s2a", commands, "-REFUSED")?;
        ensure(took_us < 700_000, (commands, took_us))?;
    }
    stage.expect("s2a", "PUBLISH b m; PUBLISH c m", ":1")?;
    stage.expect("s2a", "ASYNC 1; PUBLISH b m; ASYNC 2; PUBLISH c m", "*2 :2 :1")?;
    let guesses_b = r#"EVAL "return redis.call('PUBLISH', redis.call('GET', 'c') or 'b', 'm')" 0"#;
    stage.expect("s2a", guesses_b, ":1").map(drop)
}

#[test]
fn a_crowd_of_scripts_gets_the_counts_of_the_channels_that_it_ends_up_with() -> TestResult {
    for prefix in ["{b}", ""] {
        let mut stage = Stage::settled()?;
        stage.call("s2c", &format!("SUBSCRIBE {prefix}7; PSUBSCRIBE {prefix}1?"))?;
        stage.call("s2b", &format!("SUBSCRIBE {prefix}12"))?;
        let script = format!(
            r#"EVAL "local n = redis.call('INCR', 'b') return {{n, redis.call('PUBLISH', '{prefix}' .. n, 'm')}}" 0"#
        );
        let crowd = ["s1b", "s2b", "s0a"].repeat(10).into_iter().map(|at| stage.open(at, &script));
        let crowd = crowd.collect::<TestResult<Vec<_>>>()?;
        // A leader can run the first kind again by itself.
        stage.run(if prefix.is_empty() { 3_000_000 } else { 60_000 })?;
        let replies = Vec::from_iter(crowd.iter().flat_map(|&client| stage.texts(client)));
        for number in 1..=30 {
            let count = u8::from(number == 7) + u8::from(number / 10 == 1) + u8::from(number == 12);
            ensure(replies.contains(&&*format!("*2 :{number} :{count}")), (prefix, number, &replies))?;
        }
    }
    Ok(())
}
