//! The user `shop` may write the keys `s:*` and read `f:*`, in database 0. The tags `b`, `c` and `a` lie on shards 0, 1 and 2.

use skein_data::Level;
use skein_protocol::{Mark, Settings};
use skein_sim::sessions::{Connection, Sessions};

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

struct Stage {
    cluster: TestCluster,
    sessions: Sessions,
}

impl Stage {
    fn at(level: Level) -> TestResult<Self> {
        let cluster = TestCluster::with_delay(Settings { level, ..settings(3) }, 4_000)?;
        Ok(Self { cluster, sessions: Sessions::locked() })
    }

    fn send(&mut self, to: &str, user: &str, commands: &str) -> TestResult<Connection> {
        let connection = self.sessions.connect(&self.cluster.world, node(to)?);
        self.sessions.send(connection, &format!("AUTH {user} x ; {commands} ; ").replace(" ; ", "\r\n"));
        Ok(connection)
    }

    fn replies(&mut self, connection: Connection, count: usize) -> TestResult<Vec<String>> {
        for _ in 0..10_000 {
            if self.sessions.replies(connection).len() >= count {
                break;
            }
            self.sessions.run(&mut self.cluster.world, 4_000)?;
        }
        Ok(self.sessions.replies(connection).iter().map(|reply| reply.text.clone()).collect())
    }

    /// The reply to the last command.
    fn ask(&mut self, user: &str, commands: &str) -> TestResult<String> {
        let connection = self.send("s1c", user, commands)?;
        Ok(self.replies(connection, 1 + commands.split(" ; ").count())?.pop().unwrap_or_default())
    }
}

const DATA: &str = "MSET s:a 1 f:a 2 w:a 3 ; RPUSH s:list a ; RPUSH f:list a";

fn are_denied(all: &[&str]) -> TestResult {
    let mut stage = Stage::at(Level::NEWEST)?;
    stage.ask("admin", DATA)?;
    for commands in all {
        let reply = stage.ask("shop", commands)?;
        ensure(reply.starts_with("-NOPERM"), (commands, reply))?;
    }
    Ok(())
}

#[test]
fn what_a_command_only_names_is_checked() -> TestResult {
    are_denied(&[
        "BLPOP f:list 1",
        "SUBSCRIBE news",
        "PSUBSCRIBE *",
        "SELECT 1",
        "EVAL \"return redis.call('PUBSUB', 'CHANNELS')\" 0",
    ])
}

#[test]
fn steps_and_tokens_that_no_command_names_are_checked() -> TestResult {
    are_denied(&[
        "MULTI ; GET s:a ; EXEC IFEQ w:a 3",
        "SORT s:list ALPHA GET w:*",
        "SORT s:list ALPHA STORE f:a",
        "MOVE s:a 1",
    ])?;
    let mut stage = Stage::at(Level::NEWEST)?;
    for command in ["OUTCOME s:t SENT 1000", "GET s:a", "KEYS *"] {
        let reply = stage
            .send("s1c", "shop", &format!("ASYNC 1 DB 1 ; {command}"))
            .and_then(|it| stage.replies(it, 2))?;
        ensure(reply[1].contains("-NOPERM"), (command, reply))?;
    }
    Ok(())
}

#[test]
fn a_scripts_undeclared_keys_are_checked() -> TestResult {
    are_denied(&[
        "EVAL \"return redis.call('GET', 'w:a')\" 0",
        "EVAL \"return redis.call('SORT', 's:list', 'ALPHA', 'GET', 'w:*')\" 0",
        "EVAL \"redis.pcall('MOVE', 's:a', 1) return 1\" 0",
    ])?;
    let mut stage = Stage::at(Level::NEWEST)?;
    for call in ["'GET', 's:a'", "'KEYS', '*'"] {
        let input = format!("ASYNC 1 DB 1 ; EVAL \"return redis.call({call})\" 0");
        let replies = stage.send("s1c", "shop", &input).and_then(|it| stage.replies(it, 2))?;
        ensure(replies[1].contains("-NOPERM"), (call, replies))?;
    }
    Ok(())
}

#[test]
fn scans_show_only_what_their_user_may_read() -> TestResult {
    let mut stage = Stage::at(Level::NEWEST)?;
    stage.ask("admin", DATA)?;
    for command in ["KEYS *", "SCAN 0", "EVAL \"return redis.call('KEYS', '*')\" 0"] {
        let reply = stage.ask("shop", command)?;
        ensure(reply.contains("s:a") && reply.contains("f:a") && !reply.contains("w:a"), (command, reply))?;
    }
    let count = stage.ask("shop", "DBSIZE")?;
    ensure(count == ":4", count)
}

#[test]
fn nobody_is_restricted_beside_nodes_that_cannot_read_a_list() -> TestResult {
    let reply = Stage::at(Level::OLDEST)?.ask("shop", "GET s:a")?;
    ensure(reply.starts_with("-NOAUTH"), reply)
}

/// Buyers on six nodes draw seats. Each sale then tries a key that is not its user's, and runs `line`.
fn sales_stay_within_their_keys(line: &str, is_pipelined: bool, mark: Mark) -> TestResult {
    const SALES: usize = 40;
    let mut stage = Stage::at(Level::NEWEST)?;
    let script = format!(
        "local seat = redis.call('INCR', KEYS[1]) {line} \
         return redis.pcall('SET', 'w:{{b}}' .. seat, 1).err and 'denied' or 'allowed'"
    );
    let mut buyers = Vec::new();
    for (number, to) in ["s0b", "s0c", "s1b", "s1c", "s2b", "s2c"].repeat(3).into_iter().enumerate() {
        let sale = |order| {
            let (once, pause) = (
                format!("ONCE s:{{b}}{number}-{order} SENT 1000"),
                if is_pipelined { "" } else { " ; HELLO 2" },
            );
            format!("MULTI ; {once} ; EVAL \"{script}\" 2 s:{{b}}train s:{{c}}{number} ; EXEC{pause}")
        };
        let input = Vec::from_iter((0..SALES).map(sale)).join(" ; ");
        buyers.push((stage.send(to, "shop", &input)?, 1 + input.split(" ; ").count()));
    }
    let mut sold = 0;
    for (buyer, count) in buyers {
        let replies = stage.replies(buyer, count)?;
        ensure(!replies.iter().any(|reply| reply.contains("allowed")), "a sale was allowed a foreign key")?;
        sold += replies.iter().filter(|reply| reply.contains("denied")).count();
    }
    let (train, foreign) = (stage.ask("admin", "INCRBY s:{b}train 0")?, stage.ask("admin", "KEYS w:*")?);
    ensure(sold > SALES && train == format!(":{sold}") && foreign == "*0", (sold, train, foreign))?;
    let text = format!("({mark:?})");
    ensure(stage.cluster.world.take_trace().iter().any(|line| line.text == text), (line, mark))
}

#[test]
fn a_leaders_new_run_is_as_restricted_as_the_first() -> TestResult {
    sales_stay_within_their_keys("", false, Mark::ScriptRanAtLeader)
}

#[test]
fn so_are_revised_parts_loans_and_batches() -> TestResult {
    sales_stay_within_their_keys("redis.call('RPUSH', KEYS[2], seat)", false, Mark::PartRevised)?;
    sales_stay_within_their_keys("seat = seat + redis.call('INCR', 's:{c}leg')", false, Mark::Lent)?;
    sales_stay_within_their_keys("redis.call('ADD', KEYS[2], 1)", true, Mark::DecidedLast)
}
