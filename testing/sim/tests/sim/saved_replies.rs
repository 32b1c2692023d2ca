//! Named declines, and `OUTCOME … WITHREPLY`. The keys `b`, `c` and `a` lie on shards 0, 1 and 2.

use skein_data::Level;
use skein_protocol::Settings;
use skein_sim::sessions::{Connection, Sessions};

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

const LINK_US: u64 = 4_000;

struct Stage {
    cluster: TestCluster,
    sessions: Sessions,
}

impl Stage {
    fn at(level: Level) -> TestResult<Self> {
        let cluster = TestCluster::with_delay(Settings { level, ..settings(3) }, LINK_US)?;
        Ok(Self { cluster, sessions: Sessions::default() })
    }

    fn send(&mut self, to: &str, commands: &str) -> TestResult<Connection> {
        let connection = self.sessions.connect(&self.cluster.world, node(to)?);
        self.sessions.send(connection, &(commands.replace(" ; ", "\r\n") + "\r\n"));
        Ok(connection)
    }

    fn run(&mut self, delays: u64) -> TestResult {
        Ok(self.sessions.run(&mut self.cluster.world, delays * LINK_US)?)
    }

    /// The last reply.
    fn ask(&mut self, to: &str, commands: &str) -> TestResult<String> {
        let connection = self.send(to, commands)?;
        self.run(300)?;
        Ok(self.sessions.replies(connection).last().map(|reply| reply.text.clone()).unwrap_or_default())
    }
}

const SALE: &str = "MULTI ; ONCE {a}t SENT 1000 ; INCR c ; EVAL \"local seat = redis.call('INCR', 'a') \
    redis.call('REQUIRE', 'b', 'GE', 1, 'ELSE', 'no-funds') return seat\" 0 ; EXEC";
const OUTCOME: &str = "OUTCOME {a}t SENT 1000 WITHREPLY";

/// The sale's node leads its token's shard.
#[test]
fn the_reply_outlives_the_death_of_its_node_at_any_moment() -> TestResult {
    for (funds, told, drawn) in
        [(1, "*2 +COMMITTED *3 +OK :1 :1", ":1"), (0, "*2 +ABORTED -DECLINED 2 no-funds ", ":0")]
    {
        let mut was_told = false;
        for delays in 0..16 {
            let mut stage = Stage::at(Level::NEWEST)?;
            stage.ask("s1b", &format!("SET b {funds}"))?;
            stage.send("s2a", SALE)?;
            stage.run(delays)?;
            stage.cluster.world.crash(node("s2a")?, 0);
            stage.run(300)?;
            let (outcome, count) = (stage.ask("s1b", OUTCOME)?, stage.ask("s1b", "INCRBY a 0")?);
            let is_told = outcome.starts_with(told) && count == drawn;
            ensure(is_told || (outcome == "*2 +ABORTED *-1" && count == ":0"), (delays, outcome, count))?;
            was_told |= is_told;
        }
        ensure(was_told, funds)?;
    }
    Ok(())
}

#[test]
fn a_resend_gets_the_same_name() -> TestResult {
    let mut stage = Stage::at(Level::NEWEST)?;
    let first = stage.ask("s1b", SALE)?;
    stage.ask("s1b", "SET b 1")?;
    let second = stage.ask("s0c", SALE)?;
    ensure(first.starts_with("-DECLINED 2 no-funds ") && first == second, (first, second))
}

#[test]
fn the_first_false_requirement_is_named_on_whatever_shard() -> TestResult {
    let mut stage = Stage::at(Level::NEWEST)?;
    for ([first, second], later) in
        [["a", "b"], ["b", "a"]].into_iter().flat_map(|keys| [(keys, ""), (keys, ", 'ELSE', 'second'")])
    {
        let calls = format!(
            "redis.call('REQUIRE', '{first}', 'EXISTS', 'ELSE', 'first') redis.call('REQUIRE', '{second}', 'EXISTS'{later})"
        );
        let reply = stage.ask("s1b", &format!("EVAL \"{calls}\" 0"))?;
        ensure(reply.starts_with("-DECLINED 0 first "), (calls, reply))?;
    }
    Ok(())
}

#[test]
fn nodes_of_level_3_are_sent_no_layout_and_no_name() -> TestResult {
    let mut stage = Stage::at(Level::OLDEST)?;
    stage.ask("s1b", "MULTI ; ONCE {a}t SENT 1000 ; INCR c ; EXEC")?;
    let outcome = stage.ask("s1b", OUTCOME)?;
    let named = stage.ask("s1b", "EVAL \"redis.call('REQUIRE', 'b', 'EXISTS', 'ELSE', 'x')\" 0")?;
    ensure(
        outcome.starts_with("*2 +COMMITTED -ERR the reply was not saved") && named.contains("level"),
        (outcome, named),
    )
}
