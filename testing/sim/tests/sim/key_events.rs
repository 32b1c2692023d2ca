//! Keyspace events, through real frontends. The tags `b`, `c` and `a` lie on shards 0, 1 and 2.

use skein_data::slot_of;
use skein_protocol::MoveOrder;
use skein_sim::sessions::{Connection, Sessions};
use skein_sim::world::Conditions;

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

struct Stage {
    cluster: TestCluster,
    sessions: Sessions,
}

impl Stage {
    fn new() -> TestResult<Self> {
        Ok(Self { cluster: TestCluster::with_delay(settings(3), 4_000)?, sessions: Sessions::locked() })
    }

    /// Also runs for long enough that whatever is due has been removed.
    fn send(&mut self, user: &str, commands: &str) -> TestResult<Connection> {
        self.send_at(("s2c", user), commands, 3_000)
    }

    fn send_at(&mut self, (at, user): (&str, &str), commands: &str, run_ms: u64) -> TestResult<Connection> {
        let connection = self.sessions.connect(&self.cluster.world, node(at)?);
        self.sessions.send(connection, &format!("AUTH {user} x ; {commands} ; ").replace(" ; ", "\r\n"));
        self.sessions.run(&mut self.cluster.world, 1_000 * run_ms)?;
        Ok(connection)
    }

    /// The channel and the text of each message, sorted.
    fn expect(&self, subscriber: Connection, expected: &[&str]) -> TestResult {
        let messages =
            self.sessions.replies(subscriber).iter().filter(|reply| reply.text.contains("message "));
        let mut heard = Vec::from_iter(messages.map(|reply| {
            let words = Vec::from_iter(reply.text.rsplit(' '));
            format!("{} {}", words[2], words[0])
        }));
        heard.sort();
        ensure(heard == expected, heard)
    }
}

#[test]
fn a_subscriber_hears_of_each_shards_keys_once_through_a_failover_and_a_move() -> TestResult {
    let mut stage = Stage::new()?;
    let subscriber =
        stage.send("admin", "SUBSCRIBE __keyevent@0__:expired __keyevent@0__:del __keyevent@3__:expired")?;
    stage.send(
        "admin",
        "SET {a} 1 PX 9 ; SET {b} 1 PX 9 ; SET {c} 1 ; DEL {c} none ; SELECT 3 ; SET k 1 PX 9",
    )?;
    stage.send("admin", "SET {b}stays 1 ; SET {b}later 1 PX 7000")?;
    stage.cluster.world.crash(node("s0a")?, 0);
    stage.send("admin", "PING")?;
    let (slot, leader) = (slot_of(b"b"), stage.cluster.world.leader(0).ok_or("no leader")?);
    stage
        .cluster
        .world
        .move_slots(leader, MoveOrder { first: slot, last: slot, to: 1, bytes_per_s: u64::MAX });
    stage.send("admin", "PING")?;
    stage.send("admin", "PING")?;
    ensure(matches!(stage.cluster.world.move_results(), [Ok(_)]), "no move")?;
    let expected = [
        "__keyevent@0__:del {c}",
        "__keyevent@0__:expired {a}",
        "__keyevent@0__:expired {b}",
        "__keyevent@0__:expired {b}later",
        "__keyevent@3__:expired k",
    ];
    stage.expect(subscriber, &expected)
}

#[test]
fn an_ordinary_channel_in_the_same_command_hides_no_shards_events() -> TestResult {
    let mut stage = Stage::new()?;
    let subscriber = stage.send("admin", "SUBSCRIBE __keyevent@0__:del b")?;
    stage.send("admin", "MSET {a} 1 {b} 1 {c} 1 ; DEL {a} {b} {c}")?;
    stage.expect(subscriber, &["__keyevent@0__:del {a}", "__keyevent@0__:del {b}", "__keyevent@0__:del {c}"])
}

#[test]
fn a_key_that_is_deleted_while_its_slot_is_copied_is_announced_once() -> TestResult {
    let mut stage = Stage::new()?;
    let subscriber = stage.send("admin", "SUBSCRIBE __keyevent@0__:del")?;
    let value = "v".repeat(1_000);
    stage.send(
        "admin",
        &format!("MSET{}", String::from_iter((0..50).map(|n| format!(" {{b}}{n} {value}")))),
    )?;
    let (slot, leader) = (slot_of(b"b"), stage.cluster.world.leader(0).ok_or("no leader")?);
    stage.cluster.world.move_slots(leader, MoveOrder { first: slot, last: slot, to: 1, bytes_per_s: 50_000 });
    stage.sessions.run(&mut stage.cluster.world, 50_000)?;
    stage.send("admin", "DEL {b}0")?;
    stage.send("admin", "PING")?;
    ensure(matches!(stage.cluster.world.move_results(), [Ok(_)]), "no move")?;
    stage.expect(subscriber, &["__keyevent@0__:del {b}0"])
}

/// Nobody would hear those, since a shard is listened to only for its own slots. But they would crowd real messages out of its backlog.
#[test]
fn no_events_are_logged_for_the_rows_that_a_move_leaves_behind() -> TestResult {
    let most_log_bytes = |subscription| -> TestResult<u64> {
        let (mut stage, name, mut most) = (Stage::new()?, "k".repeat(2_000), 0);
        stage.send("admin", subscription)?;
        stage.send(
            "admin",
            &format!("MSET{}", String::from_iter((0..25).map(|n| format!(" {{b}}{name}{n} 1")))),
        )?;
        let (slot, leader) = (slot_of(b"b"), node("s0a")?);
        stage
            .cluster
            .world
            .move_slots(leader, MoveOrder { first: slot, last: slot, to: 1, bytes_per_s: u64::MAX });
        for _ in 0..1_000 {
            stage.sessions.run(&mut stage.cluster.world, 10_000)?;
            most = most.max(stage.cluster.world.status(leader).ok_or("it is down")?.log_bytes);
        }
        ensure(matches!(stage.cluster.world.move_results(), [Ok(_)]), "no move").map(|()| most)
    };
    let [unheard, heard] = [most_log_bytes("PING")?, most_log_bytes("SUBSCRIBE __keyevent@0__:del")?];
    ensure(heard < unheard + 10_000, (unheard, heard))
}

#[test]
fn fields_that_end_are_announced_and_so_is_the_hash_that_they_empty() -> TestResult {
    let mut stage = Stage::new()?;
    let subscriber = stage.send("admin", "PSUBSCRIBE __keyspace@0__:*")?;
    stage.send("admin", "HSETEX h PX 100 FIELDS 1 a 1 ; HSETEX h PX 4000 FIELDS 1 b 1")?;
    stage.expect(subscriber, &["__keyspace@0__:h hexpired"])?;
    stage.send("admin", "PING")?;
    stage.expect(
        subscriber,
        &["__keyspace@0__:h del", "__keyspace@0__:h hexpired", "__keyspace@0__:h hexpired"],
    )
}

#[test]
fn an_idle_shard_announces_an_expiry_within_a_tenth_of_a_second() -> TestResult {
    let mut stage = Stage::new()?;
    let subscriber = stage.send("admin", "SUBSCRIBE __keyevent@0__:expired")?;
    for lifetime_ms in [1_000, 1_130, 1_260, 1_390] {
        let setter = stage.send("admin", &format!("SET {{b}} 1 PX {lifetime_ms}"))?;
        let [set_us, heard_us] =
            [setter, subscriber].map(|it| stage.sessions.replies(it).last().map_or(0, |it| it.at_us));
        ensure((set_us..set_us + 1_000 * (lifetime_ms + 100)).contains(&heard_us), (set_us, heard_us))?;
    }
    Ok(())
}

#[test]
fn nothing_is_logged_unless_somebody_asks_for_it() -> TestResult {
    let mut stage = Stage::new()?;
    let subscriber = stage.send("admin", "PSUBSCRIBE *")?;
    stage.send("admin", "SUBSCRIBE __keyevent@0__:del ; UNSUBSCRIBE ; SET a 1 ; DEL a")?;
    stage.expect(subscriber, &[])
}

#[test]
fn a_restricted_user_hears_only_of_the_keys_that_it_may_read() -> TestResult {
    let mut stage = Stage::new()?;
    let subscriber = stage.send("shop", "PSUBSCRIBE __key*")?;
    stage.send("admin", "MSET f:a 1 w:a 1 ; DEL f:a w:a ; SELECT 1 ; SET f:b 1 ; DEL f:b")?;
    stage.expect(subscriber, &["__keyevent@0__:del f:a", "__keyspace@0__:f:a del"])
}

const WRITER: (&str, &str) = ("s1b", "admin");

/// A key is deleted while `blind` keeps its leader from knowing of a subscriber. Only that subscriber is disconnected.
fn check_gap_disconnects(blind: impl Fn(&mut Stage) -> TestResult) -> TestResult {
    let mut stage = Stage::new()?;
    let subscriber = stage.send("admin", "SET {b} 1 ; SUBSCRIBE __keyevent@0__:del")?;
    let other = stage.send("admin", "SUBSCRIBE b")?;
    blind(&mut stage)?;
    let deleter = stage.send_at(WRITER, "DEL {b} ; PUBLISH b news", 5_000)?;
    ensure(stage.sessions.replies(deleter)[1].text == ":1", stage.sessions.replies(deleter))?;
    stage.expect(subscriber, &[])?;
    stage.expect(other, &["b news"])?;
    let ended = [subscriber, other].map(|it| stage.sessions.has_ended(it));
    ensure(ended == [true, false], ended)
}

#[test]
fn a_subscriber_whose_paused_node_was_forgotten_is_disconnected() -> TestResult {
    check_gap_disconnects(|stage| {
        stage.cluster.world.pause(node("s2c")?, 7_000_000);
        stage.send_at(WRITER, "PING", 6_000).map(drop)
    })
}

#[test]
fn so_is_one_of_whom_a_new_leader_has_not_heard() -> TestResult {
    check_gap_disconnects(|stage| {
        for follower in ["s0b", "s0c"] {
            stage.cluster.world.cut(node("s2c")?, node(follower)?, 7_000_000);
        }
        stage.send_at(WRITER, "PING", 6_000)?;
        stage.cluster.world.crash(node("s0a")?, 0);
        stage.send_at(WRITER, "GET {b}", 500).map(drop)
    })
}

#[test]
fn a_long_reply_to_a_subscription_also_waits_until_the_gap_is_passed() -> TestResult {
    let channels = String::from_iter((0..1_000).map(|it| format!(" __keyspace@0__:{it:040}")));
    // Another shard stalls at each moment of the subscription, and so tells of its gap after the first event.
    for stall_at in 0..12 {
        let mut stage = Stage::new()?;
        stage.send_at(WRITER, "MSET {a} 1 {b} 1 {c} 1", 100)?;
        let subscribe = format!("SUBSCRIBE __keyspace@0__:{{b}}{channels}");
        let subscriber = stage.send_at(("s0a", "admin"), &subscribe, 0)?;
        for write in 0..30 {
            if write == stall_at {
                stage.cluster.world.pause(node("s1a")?, 15_000);
            }
            stage.send_at(("s0a", "admin"), "SET {b} 1 ; DEL {b}", 0)?;
            stage.send_at(WRITER, &format!("SET {{c}}{write} 1"), 1)?;
        }
        stage.send_at(WRITER, "PING", 1_000)?;
        let replies = stage.sessions.replies(subscriber);
        ensure(!stage.sessions.has_ended(subscriber), ("it was disconnected", stall_at))?;
        ensure(replies.last().is_some_and(|last| last.text.ends_with(" del")), replies.last())?;
    }
    Ok(())
}

#[test]
fn the_gap_before_its_subscription_disconnects_nobody() -> TestResult {
    // The writes stop at each moment of the subscription, so that the last of them commits late.
    for writes in 1..60 {
        let mut stage = Stage::new()?;
        stage.send_at(WRITER, "SET {b} 1", 100)?;
        let subscriber = stage.send_at(("s0a", "admin"), "SUBSCRIBE __keyevent@0__:del", 0)?;
        for write in 0..writes {
            stage.send_at(WRITER, &format!("MSET {{b}}{write} 1 {{c}}{write} 1"), 1)?;
        }
        stage.send_at(WRITER, "PING", 200)?;
        stage.send_at(WRITER, "DEL {b}", 1_000)?;
        ensure(!stage.sessions.has_ended(subscriber), writes)?;
        stage.expect(subscriber, &["__keyevent@0__:del {b}"])?;
    }
    Ok(())
}

#[test]
fn a_key_that_is_overwritten_just_after_its_end_has_expired() -> TestResult {
    let writes = [
        "SET {b} 2",
        "SET {b} 2 EX 900",
        "MSET {a} 2 {b} 2",
        "SUNIONSTORE {b} {c}set",
        "EVAL \"redis.call('SET', '{b}', redis.call('INCR', '{a}n'))\" 0",
    ];
    for (write, is_cold) in writes.into_iter().flat_map(|write| [(write, false), (write, true)]) {
        let conditions = Conditions::exact(500);
        let conditions = if is_cold { conditions.with_cold_stores() } else { conditions };
        let mut stage =
            Stage { cluster: TestCluster::under(settings(3), conditions)?, sessions: Sessions::locked() };
        let subscriber = stage.send("admin", "SADD {c}set m ; PSUBSCRIBE __keyevent@0__:*")?;
        // The search for due keys comes first in some rounds.
        for round in 0..5 {
            stage.send_at(WRITER, "SET {b} 1 PX 300", 20)?;
            (0..10).try_for_each(|_| stage.send_at(WRITER, "SET {b}other 1", 29).map(drop))?;
            stage.send_at(WRITER, write, 200 + round)?;
        }
        ensure(!stage.sessions.has_ended(subscriber), (write, is_cold))?;
        stage.expect(subscriber, &["__keyevent@0__:expired {b}"; 5])?;
    }
    Ok(())
}

#[test]
fn a_key_that_its_transaction_writes_again_was_still_deleted() -> TestResult {
    let mut stage = Stage::new()?;
    let subscriber = stage.send("admin", "SUBSCRIBE __keyevent@0__:del")?;
    stage.send("admin", "SET a 1 ; DEL a ; SET a 2 ; MULTI ; RPUSH b 1 ; LPOP b ; RPUSH b 2 ; EXEC")?;
    stage.send("admin", "SET c 1 ; RENAME c a")?;
    stage.expect(subscriber, &["__keyevent@0__:del a", "__keyevent@0__:del b", "__keyevent@0__:del c"])
}

#[test]
fn a_set_that_a_later_block_of_a_batch_makes_anew_has_its_true_events() -> TestResult {
    let mut stage = Stage::new()?;
    let subscriber = stage.send("admin", "SUBSCRIBE __keyevent@0__:del")?;
    let mut events = Vec::new();
    for key in (0..20).map(|it| format!("{{b}}{it}")) {
        stage.send_at(WRITER, &format!("SADD {key} old"), 50)?;
        let sent_ms = stage.cluster.world.now_us() / 1_000;
        let [deletion, refill] = [0, 1].map(|it| format!("MULTI ; ONCE {key}:{it} SENT {sent_ms}"));
        let blocks = format!(
            "{deletion} ; DEL {key} ; EXEC ; {refill} ; SADD {key} a b ; SPOP {key} ; SREM {key} a ; EXEC"
        );
        stage.send_at(WRITER, &blocks, 50)?;
        let reader = stage.send_at(WRITER, &format!("EXISTS {key}"), 50)?;
        let deletions = if stage.sessions.replies(reader)[1].text == ":1" { 1 } else { 2 };
        events.extend(vec![format!("__keyevent@0__:del {key}"); deletions]);
    }
    events.sort();
    stage.expect(subscriber, &Vec::from_iter(events.iter().map(String::as_str)))
}
