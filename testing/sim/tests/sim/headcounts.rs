//! `PUBLISH` and `PUBSUB` count the subscribers of all nodes.

use skein_data::{Level, slot_of};
use skein_protocol::{MoveOrder, Settings};
use skein_sim::sessions::{Connection, Leaving};
use skein_sim::world::Conditions;

use crate::channels::{Stage, shard_0};
use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

impl Stage {
    fn like(settings: Settings) -> TestResult<Self> {
        Ok(Self { cluster: TestCluster::with_delay(settings, 1_000)?, sessions: Default::default() })
    }

    /// Runs until the connection has had so many replies.
    fn await_replies(&mut self, connection: Connection, count: usize) -> TestResult {
        let until_us = self.cluster.world.now_us() + 5_000_000;
        while self.sessions.replies(connection).len() < count {
            ensure(
                self.cluster.world.now_us() < until_us,
                ("too few replies", self.texts(connection).last()),
            )?;
            self.run(100)?;
        }
        Ok(())
    }

    /// The reply to the last command.
    fn last_reply(&mut self, at: &str, commands: &str) -> TestResult<String> {
        let connection = self.open(at, commands)?;
        self.await_replies(connection, commands.split("; ").count())?;
        Ok(self.texts(connection).last().copied().unwrap_or_default().into())
    }

    fn expect(&mut self, at: &str, commands: &str, expected: &str) -> TestResult {
        let reply = self.last_reply(at, commands)?;
        ensure(reply == expected, (at, commands, reply, expected))
    }

    /// Subscribes one connection to the `channels`, a hundred at a time.
    fn subscribe(&mut self, at: &str, channels: &[String]) -> TestResult<Connection> {
        let commands =
            Vec::from_iter(channels.chunks(100).map(|some| format!("SUBSCRIBE {}", some.join(" "))));
        let connection = self.open(at, &commands.join("; "))?;
        self.await_replies(connection, channels.len()).map(|()| connection)
    }

    fn took_us(&mut self, act: impl FnOnce(&mut Self) -> TestResult) -> TestResult<u64> {
        let began_us = self.cluster.world.now_us();
        act(self).map(|()| self.cluster.world.now_us() - began_us)
    }
}

/// Channels in the slot of `b`, which is on shard 0.
fn beside_b(count: usize) -> Vec<String> {
    (0..count).map(|number| format!("{{b}}:{number:05}")).collect()
}

#[test]
fn every_node_counts_for_all_in_commands_blocks_and_scripts() -> TestResult {
    let mut stage = Stage::like(settings(3))?;
    for (at, command) in [
        ("s0a", "SUBSCRIBE b"),
        ("s1b", "SUBSCRIBE b"),
        ("s1b", "SUBSCRIBE b"),
        ("s2c", "SUBSCRIBE c"),
        ("s2c", "PSUBSCRIBE ?"),
        ("s0b", "PSUBSCRIBE ?"),
        ("s0b", "PSUBSCRIBE c*"),
        ("s2b", "SSUBSCRIBE b"),
    ] {
        stage.last_reply(at, command)?;
    }
    let script = |body: &str| format!("EVAL \"local call = redis.call {body}\" 0");
    for at in ["s0a", "s0c", "s1a", "s2a"] {
        for (commands, expected) in [
            ("PUBLISH b m", ":5"),
            ("PUBLISH a m", ":2"),
            ("SPUBLISH b m", ":1"),
            ("PUBSUB NUMSUB c b a", "*6 $1 c :1 $1 b :3 $1 a :0"),
            ("PUBSUB SHARDNUMSUB c b", "*4 $1 c :0 $1 b :1"),
            ("PUBSUB NUMPAT", ":2"),
            ("PUBSUB CHANNELS", "*2 $1 b $1 c"),
            ("PUBSUB CHANNELS [^b]", "*1 $1 c"),
            ("PUBSUB SHARDCHANNELS", "*1 $1 b"),
            ("MULTI; PUBLISH b m; PUBLISH c m; PUBSUB CHANNELS; EXEC", "*3 :5 :4 *2 $1 b $1 c"),
            (&script("return call('PUBLISH', 'b', 'm')"), ":5"),
            (&script("return {call('PUBLISH', 'c', 'm'), call('SPUBLISH', 'b', 'm')}"), "*2 :4 :1"),
            (&script("return call('PUBLISH', call('PUBLISH', 'b', 'm') == 5 and 'c' or 'a', 'm')"), ":4"),
            (
                &script("return {call('PUBSUB', 'NUMSUB', 'b')[2], call('PUBSUB', 'CHANNELS')}"),
                "*2 :3 *2 $1 b $1 c",
            ),
            // The leader of the key does not know that channel.
            (&script("return call('INCR', '{b}m') * 0 + call('PUBSUB', 'NUMSUB', 'c')[2]"), ":1"),
            // The leader runs this one again, and makes the block's own steps anew.
            ("SET {b}k 7", "+OK"),
            (&format!("MULTI; {}; PUBLISH b m; EXEC", script("return call('INCR', '{b}k')")), "*2 :8 :5"),
            // This one shares a batch with the write before it.
            (
                &format!("SET {{b}}n 7; MULTI; {}; PUBLISH b m; EXEC", script("return call('INCR', '{b}n')")),
                "*2 :8 :5",
            ),
        ] {
            stage.expect(at, commands, expected)?;
        }
    }
    Ok(())
}

/// The channel `b`, the counter `c` and the set `a` are on three shards. Each part takes several rounds, or asks for a count.
#[test]
fn a_script_may_count_fetch_and_list_in_any_order() -> TestResult {
    let parts = [
        "call('PUBLISH', 'b', 'm')",
        "call('PUBLISH', call('PUBSUB', 'NUMSUB', 'b')[2] == 1 and 'b' or 'a', 'm')",
        "math.min(call('INCR', 'c'), 1)",
        "#{call('SPOP', 'a')}",
        "math.min(call('SORT', 'a', 'STORE', 'sorted'), 1)",
        "#call('KEYS', '*listed*') / 3",
    ];
    let members = String::from_iter((0..1_000).map(|member| format!(" {member}")));
    for (at, database) in [("s0a", 0), ("s1b", 0), ("s2c", 0), ("s1a", 2)] {
        let mut stage = Stage::like(settings(3))?;
        stage.last_reply("s2b", "SUBSCRIBE b")?;
        let fill =
            format!("SELECT {database}; MSET {{a}}listed 1 {{b}}listed 1 {{c}}listed 1; SADD a{members}");
        stage.expect(at, &fill, ":1000")?;
        for number in 0..parts.len().pow(3) {
            let calls =
                [0, 1, 2].map(|place| parts[number / parts.len().pow(place) % parts.len()]).join(", ");
            let commands =
                format!("SELECT {database}; EVAL \"local call = redis.call return {{{calls}}}\" 0");
            stage.expect(at, &commands, "*3 :1 :1 :1")?;
        }
    }
    Ok(())
}

#[test]
fn a_guessed_count_leads_no_script_to_a_silent_shard() -> TestResult {
    let mut stage = Stage::like(settings(3))?;
    stage.last_reply("s2b", "SUBSCRIBE c")?;
    shard_0().for_each(|node| stage.cluster.world.pause(node, 20_000_000));
    for call in ["'GET', 'b'", "'KEYS', '*'"] {
        let body = format!("return redis.call('PUBLISH', 'c', 'm') > 0 or redis.call({call})");
        stage.expect("s2a", &format!("EVAL \"{body}\" 0"), ":1")?;
    }
    Ok(())
}

#[test]
fn a_token_repeats_the_counts_that_it_has_saved() -> TestResult {
    let mut stage = Stage::like(settings(3))?;
    stage.last_reply("s2b", "SUBSCRIBE b")?;
    let sent_ms = stage.cluster.world.now_us() / 1_000;
    let script = r#"EVAL "return redis.call('PUBLISH', 'b', 'm')" 0"#;
    let block = format!("MULTI; ONCE c SENT {sent_ms}; PUBLISH b m; PUBSUB NUMSUB b; {script}; EXEC");
    for at in ["s2a", "s1c"] {
        stage.expect(at, &block, "*4 +OK :1 *2 $1 b :1 :1")?;
        stage.last_reply("s2c", "SUBSCRIBE b")?;
    }
    stage.expect("s2a", "PUBLISH b m", ":3")
}

/// The subscriber's node is far from the leader, and the publisher is at the leader.
#[test]
fn a_change_of_subscriptions_is_confirmed_only_once_it_counts() -> TestResult {
    let mut stage = Stage::like(settings(3))?;
    stage.cluster.world.lengthen(node("s2b")?, node("s0a")?, 20_000);
    let subscriber = stage.open("s2b", "SUBSCRIBE c")?;
    let changes =
        [("SUBSCRIBE b", ":1"), ("PSUBSCRIBE b*", ":2"), ("UNSUBSCRIBE b", ":1"), ("PUNSUBSCRIBE", ":0")];
    stage.await_replies(subscriber, 1)?;
    for (change, count) in changes {
        let replies = stage.texts(subscriber).len();
        stage.sessions.send(subscriber, &format!("{change}\r\n"));
        let took_us = stage.took_us(|stage| stage.await_replies(subscriber, replies + 1))?;
        ensure(took_us < 100_000, (change, took_us))?;
        stage.expect("s0a", "PUBLISH b m", count)?;
        stage.run(100_000)?;
    }
    Ok(())
}

#[test]
fn a_subscriber_gets_every_message_that_has_counted_it_and_none_before_its_reply() -> TestResult {
    let mut stage = Stage::like(settings(3))?;
    stage.cluster.world.lengthen(node("s1a")?, node("s2b")?, 20_000);
    let (subscriber, publisher) = (stage.open("s2b", "PSUBSCRIBE ?")?, stage.open("s0a", "PUBLISH b 0")?);
    for number in 1..50 {
        stage.await_replies(publisher, number)?;
        stage.sessions.send(publisher, &format!("PUBLISH b {number}\r\n"));
    }
    stage.run(100_000)?;
    let counted = (0..).zip(stage.texts(publisher)).filter(|(_, reply)| *reply == ":1");
    let counted = Vec::from_iter(counted.map(|(number, _): (u32, _)| number.to_string()));
    let heard = Vec::from_iter(stage.messages(subscriber, "b").into_iter().map(String::from));
    ensure((20..50).contains(&counted.len()) && heard.ends_with(&counted), (&counted, &heard))?;
    ensure(stage.texts(subscriber)[0].contains("psubscribe"), stage.texts(subscriber))
}

#[test]
fn no_count_is_wrong_through_failovers_restarts_and_moves() -> TestResult {
    let mut moves = 0;
    for seed in 0..10 {
        let (mut stage, mut rng) = (Stage::like(settings(3))?, fastrand::Rng::with_seed(seed));
        let channels = beside_b(if seed == 0 { 10_000 } else { 100 });
        stage.subscribe("s2b", &channels)?;
        stage.last_reply("s2c", "PSUBSCRIBE *9")?;
        let last = &channels[channels.len() - 1];
        let publishers = [stage.open("s2a", "PING")?, stage.open("s2a", "PING")?];
        let mut dead = None;
        for number in 0..600 {
            stage.sessions.send(publishers[0], &format!("PUBLISH {last} m\r\n"));
            stage.sessions.send(publishers[1], &format!("PUBSUB NUMSUB {last}\r\n"));
            let world = &mut stage.cluster.world;
            let owner = world.latest_map().shard_of(b"b");
            match number % 200 {
                20 => dead = world.leader(owner).inspect(|&leader| world.crash(leader, 0)),
                100 => dead.take().into_iter().for_each(|node| world.start(node)),
                150 | 170 => world.leader(owner).into_iter().for_each(|it| world.transfer_leadership(it)),
                _ if rng.u8(..30) == 0 => stage.order_move("b", owner),
                _ => {}
            }
            stage.run(rng.u64(1..8_000))?;
        }
        stage.run(2_000_000)?;
        for (publisher, right) in publishers.into_iter().zip([" :2", " :1"]) {
            let replies = stage.texts(publisher);
            let answered = Vec::from_iter(replies[1..].iter().filter(|it| !it.starts_with("-REFUSED")));
            let wrong = answered.iter().position(|reply| !reply.ends_with(right.trim()));
            ensure(answered.len() > 500 && wrong.is_none(), (seed, answered.len(), wrong))?;
        }
        moves += stage.cluster.world.move_results().iter().flatten().count();
    }
    ensure(moves > 30, moves)
}

/// The new shard's leader is far from the subscriber's node, so the slot would get there before its counts.
#[test]
fn a_move_waits_until_its_target_has_the_counts_but_not_for_a_silent_node() -> TestResult {
    let mut stage = Stage::like(settings(3))?;
    stage.last_reply("s2b", "SUBSCRIBE b")?;
    stage.cluster.world.lengthen(node("s2b")?, node("s1a")?, 200_000);
    let move_b = |stage: &mut Stage, from| {
        stage.order_move("b", from);
        let until_us = stage.cluster.world.now_us() + 700_000;
        while stage.cluster.world.latest_map().shard_of(b"b") == from {
            ensure(stage.cluster.world.now_us() < until_us, "the move is late")?;
            stage.run(1_000)?;
        }
        Ok(())
    };
    ensure(stage.took_us(|stage| move_b(stage, 0))? < 300_000, "the move has waited in vain")?;
    stage.expect("s1a", "PUBLISH b m", ":1")?;
    stage.expect("s1a", "PUBSUB CHANNELS", "*1 $1 b")?;
    stage.run(6_000_000)?;
    stage.cluster.world.pause(node("s2b")?, 10_000_000);
    move_b(&mut stage, 1)
}

#[test]
fn a_replica_that_leads_just_after_its_restart_has_the_counts() -> TestResult {
    let mut stage = Stage::like(settings(3))?;
    stage.subscribe("s2b", &beside_b(2_000))?;
    restart_and_lead(stage)
}

/// A leader tells of its new ballot only the nodes whose polls it holds.
#[test]
fn a_restarted_replica_gets_the_counts_of_a_node_whose_poll_is_on_its_way() -> TestResult {
    let mut stage = Stage::like(settings(3))?;
    stage.subscribe("s2b", &beside_b(2_000))?;
    // This restart makes the leader drop the poll, and the next one arrives late.
    stage.cluster.world.hold(node("s2b")?, node("s0a")?, 80_000);
    stage.cluster.world.crash(node("s0c")?, 0);
    stage.cluster.world.start(node("s0c")?);
    stage.run(40_000)?;
    restart_and_lead(stage)
}

/// Restarts `s0b` and soon makes it the leader. It must count the subscriber on `s2b`.
fn restart_and_lead(mut stage: Stage) -> TestResult {
    stage.cluster.world.crash(node("s0b")?, 0);
    stage.cluster.world.start(node("s0b")?);
    stage.run(150_000)?;
    // Now it could not learn them in time.
    stage.cluster.world.pause(node("s2b")?, 2_000_000);
    stage.cluster.world.cut(node("s0a")?, node("s0c")?, 100_000);
    stage.last_reply("s0a", "SET b newer")?;
    stage.cluster.world.crash(node("s0a")?, 0);
    stage.run(500_000)?;
    ensure(stage.cluster.world.leader(0) == Some(node("s0b")?), stage.cluster.world.leader(0))?;
    stage.expect("s0b", "PUBLISH {b}:01999 m", ":1")
}

#[test]
fn a_silent_node_delays_nobody_and_is_counted_for_five_seconds() -> TestResult {
    let mut stage = Stage::like(settings(3))?;
    stage.last_reply("s2b", "SUBSCRIBE b")?;
    let script = r#"EVAL "return redis.call('PUBLISH', 'b', redis.call('INCR', 'c'))" 0"#;
    let count = |stage: &mut Stage, count: &str| {
        stage.expect("s2a", "PUBLISH b m", count)?;
        stage.expect("s2a", script, count)
    };
    count(&mut stage, ":1")?;
    let usual_us = stage.took_us(|stage| count(stage, ":1"))?;
    stage.cluster.world.pause(node("s2b")?, 6_000_000);
    for (wait_us, expected) in [(0, ":1"), (4_000_000, ":1"), (1_200_000, ":0"), (1_500_000, ":1")] {
        stage.run(wait_us)?;
        let took_us = stage.took_us(|stage| count(stage, expected))?;
        ensure(took_us < 2 * usual_us, (took_us, usual_us))?;
    }
    Ok(())
}

#[test]
fn nobody_waits_long_to_unsubscribe_from_a_silent_shard() -> TestResult {
    let mut stage = Stage::like(settings(3))?;
    let subscriber = stage.open("s2b", "SUBSCRIBE b")?;
    stage.await_replies(subscriber, 1)?;
    shard_0().for_each(|node| stage.cluster.world.pause(node, 10_000_000));
    stage.sessions.send(subscriber, "UNSUBSCRIBE b\r\n");
    let took_us = stage.took_us(|stage| stage.await_replies(subscriber, 2))?;
    ensure(took_us < 250_000, took_us)
}

#[test]
fn subscribers_that_close_or_whose_node_dies_stop_counting_and_then_nothing_is_sent() -> TestResult {
    let mut stage = Stage::like(settings(3))?;
    let closing = stage.open("s2b", "SUBSCRIBE b; PSUBSCRIBE *")?;
    stage.await_replies(closing, 2)?;
    stage.last_reply("s2c", "SUBSCRIBE b")?;
    stage.sessions.leave(closing, Leaving::Closes);
    stage.run(20_000)?;
    stage.expect("s2a", "PUBLISH b m", ":1")?;
    stage.cluster.world.crash(node("s2c")?, 0);
    for replica in shard_0() {
        stage.cluster.world.hint_lost(replica, node("s2c")?, 0);
    }
    stage.run(1_400_000)?;
    stage.expect("s2a", "PUBLISH b m", ":0")?;
    // From here on the simulator objects to any message about channels.
    stage.cluster.world.forget_listeners();
    stage.expect("s2b", "PUBLISH b m", ":0")?;
    stage.run(10_000_000)
}

#[test]
fn lost_reports_are_made_up_for() -> TestResult {
    let mut stage = Stage::like(settings(3))?;
    let channels = beside_b(4_000);
    let leaving = stage.subscribe("s2b", &channels[..3_000])?;
    stage.subscribe("s2b", &channels[2_500..])?;
    stage.cut(&["s2b"], 300_000)?;
    stage.sessions.leave(leaving, Leaving::Closes);
    stage.run(1_000_000)?;
    let numbers = "*6 $9 {b}:02499 :0 $9 {b}:02999 :1 $9 {b}:03999 :1";
    stage.expect("s2a", "PUBSUB NUMSUB {b}:02499 {b}:02999 {b}:03999", numbers)?;
    ensure(stage.last_reply("s2a", "PUBSUB CHANNELS")?.starts_with("*1500 "), "some are left")
}

#[test]
fn a_shard_without_room_refuses_further_subscriptions() -> TestResult {
    let mut settings = settings(3);
    settings.limits.subscription_bytes = 50_000;
    let mut stage = Stage::like(settings)?;
    let channels = beside_b(400);
    stage.subscribe("s2b", &channels[..200])?;
    let refusal = stage.last_reply("s2c", &format!("SUBSCRIBE {}", channels[200..].join(" ")))?;
    ensure(refusal.starts_with("-REFUSED"), refusal)?;
    stage.run(100_000)?;
    ensure(stage.last_reply("s2a", "PUBSUB CHANNELS")?.starts_with("*200 "), "the refused are counted")?;
    stage.expect("s2c", "SUBSCRIBE b", "*3 $9 subscribe $1 b :1")?;
    stage.expect("s2a", "PUBLISH b m", ":1")
}

fn check_long_count_lets_pass(short: &str) -> TestResult {
    let cluster = TestCluster::under(settings(3), Conditions::exact(100).with_real_processors())?;
    let mut stage = Stage { cluster, sessions: Default::default() };
    let patterns = String::from_iter((0..1_000).map(|number| format!(" *:{number}")));
    let subscriber = stage.open("s2b", &format!("PSUBSCRIBE{patterns}"))?;
    stage.await_replies(subscriber, 1_000)?;
    let publish = format!("PUBLISH {{b}}{}:7 m; ", "x".repeat(1_000));
    let (long, mut waits_us) =
        (stage.open("s0a", &format!("MULTI; {}EXEC", publish.repeat(100)))?, Vec::new());
    while stage.texts(long).len() < 102 && waits_us.len() < 1_000 {
        waits_us.push(stage.took_us(|stage| stage.last_reply("s0a", short).map(drop))?);
    }
    let total_us: u64 = waits_us.iter().sum();
    ensure(waits_us.iter().all(|wait_us| 4 * wait_us < total_us), &waits_us)?;
    ensure(
        stage.texts(long).last() == Some(&&*format!("*100{}", " :1".repeat(100))),
        stage.texts(long).last(),
    )
}

#[test]
fn a_request_that_takes_long_to_count_lets_others_pass() -> TestResult {
    check_long_count_lets_pass("INCR b")
}

#[test]
fn so_it_does_a_shorter_one_that_is_set_aside_too() -> TestResult {
    check_long_count_lets_pass("PUBLISH {b}:7 m")
}

/// Each script's channel is named after a counter that all of them raise.
#[test]
fn a_crowd_of_scripts_gets_the_counts_of_channels_that_depend_on_a_hot_key() -> TestResult {
    for (tag, crowd) in [("{b}", 60), ("", 12)] {
        let mut stage = Stage::like(settings(3))?;
        stage.last_reply("s2b", "PSUBSCRIBE *[05]")?;
        let body = format!(
            "local n = redis.call('INCR', 'b') return {{n, redis.call('PUBLISH', '{tag}' .. n, 'm')}}"
        );
        let open = |at| stage.open(at, &format!("EVAL \"{body}\" 0"));
        let clients =
            ["s0b", "s1a", "s2a"].repeat(crowd / 3).into_iter().map(open).collect::<TestResult<Vec<_>>>()?;
        clients.iter().try_for_each(|&client| stage.await_replies(client, 1))?;
        let replies = Vec::from_iter(clients.iter().map(|&client| stage.texts(client)[0]));
        let is_given = |n: usize| replies.contains(&&*format!("*2 :{n} :{}", u8::from(n.is_multiple_of(5))));
        ensure((1..=crowd).all(is_given), &replies)?;
    }
    Ok(())
}

#[test]
fn subscriptions_from_level_3_are_counted_once_level_4_is_active() -> TestResult {
    let mut stage = Stage::like(Settings { level: Level::OLDEST, ..settings(3) })?;
    stage.last_reply("s2b", "SUBSCRIBE b")?;
    stage.expect("s2b", "PUBLISH b m", ":1")?;
    stage.expect("s2a", "PUBLISH b m", ":0")?;
    stage.cluster.world.activate(node("s0a")?, Level::DATABASES);
    stage.last_reply("s0a", "SUBSCRIBE f")?;
    stage.expect("s2b", "PUBLISH b m", ":1")?;
    stage.cluster.world.nodes().for_each(|node| stage.cluster.world.activate(node, Level::DATABASES));
    stage.run(5_000)?;
    stage.expect("s2a", "PUBLISH b m", ":1")?;
    stage.expect("s2b", "PUBLISH b m", ":1")
}

#[test]
fn they_count_at_the_first_node_that_activates_it() -> TestResult {
    let mut stage = Stage::like(Settings { level: Level::OLDEST, ..settings(3) })?;
    stage.last_reply("s2b", "SUBSCRIBE b")?;
    stage.cluster.world.nodes().for_each(|node| stage.cluster.world.bind(node));
    // On a server, the binding itself gives the replica a turn.
    stage.last_reply("s2b", "GET c")?;
    stage.cluster.world.activate(node("s1a")?, Level::DATABASES);
    stage.expect("s1a", "PUBLISH b m", ":1")
}

#[test]
fn listing_channels_covers_a_slot_that_moves_meanwhile_once() -> TestResult {
    let mut stage = Stage::like(settings(3))?;
    stage.last_reply("s2b", "SUBSCRIBE b")?;
    let (slot, leader) = (slot_of(b"b"), node("s0a")?);
    stage
        .cluster
        .world
        .move_slots(leader, MoveOrder { first: slot, last: slot, to: 1, bytes_per_s: u64::MAX });
    for _ in 0..20 {
        stage.expect("s2a", "MULTI; PUBSUB NUMSUB b; PUBSUB CHANNELS; EXEC", "*2 *2 $1 b :1 *1 $1 b")?;
    }
    ensure(stage.cluster.world.latest_map().shard_of(b"b") == 1, "it has not moved")
}
