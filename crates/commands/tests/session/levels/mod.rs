//! A block's answer does not depend on the level of the node that plans it or shows it.

mod first_level;
mod passed_deadlines;
mod releases;
mod rising;

use skein_commands::Session;
use skein_data::Level;

use crate::memory::Memory;

const KEYS: &str = "XADD s 1-1 a b; RPUSH jobs one two; SET owner ann";

fn levels() -> impl Iterator<Item = Level> {
    (Level::OLDEST.0..=Level::NEWEST.0).map(Level)
}

/// Sends the commands to a node at `level`, and returns the last one's reply.
fn ask(memory: &mut Memory, session: &mut Session, level: Level, commands: &str) -> String {
    memory.level = Some(level);
    let mut reply = String::new();
    for command in commands.split("; ") {
        session.receive(format!("{command}\r\n").as_bytes());
        memory.serve(session);
        reply = String::from_utf8_lossy(session.output()).replace("\r\n", " ");
        session.consume(session.output().len());
    }
    reply
}

fn assert_resend_reads_the_same(commands: &str, start: &str) {
    let block = format!("MULTI; ONCE t SENT 0; {commands}");
    for (saved_at, resent_at) in levels().flat_map(|one| levels().map(move |other| (one, other))) {
        let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
        ask(memory, session, saved_at, KEYS);
        let first = ask(memory, session, saved_at, &block);
        assert!(first.starts_with(start), "{commands}: {first}");
        let again = ask(memory, session, resent_at, &block);
        assert_eq!(again, first, "the resend differs: {commands}, from level {saved_at} to {resent_at}");
    }
}

#[test]
fn a_saved_answer_reads_the_same_at_every_level() {
    for info in ["XINFO GROUPS s", "XINFO STREAM s FULL", "XINFO GROUPS s; SET a 1; XINFO STREAM s FULL"] {
        for (rest, start) in [
            ("LPOP jobs; GET owner; INCRBY balance 70; EXEC", "*"),
            ("LRANGE none 0 -1; SET b 1; PING; ADD n 1; MGET b n owner; EXEC", "*"),
            ("SET b 1 EX 100; MSETNX c 1 d 2; EVAL return(7) 0; GET owner; EXEC", "*"),
            ("GET owner; REQUIRE owner ABSENT; LPOP jobs; EXEC", "-DECLINED"),
            ("INCR owner; EXEC", "-EXECABORT"),
            ("GET owner; EVAL error() 0; LPOP jobs; EXEC", "-EXECABORT"),
            ("PTTL a; MGET a b; PTTL b; EXEC", "-EXECABORT"),
            ("LPOP jobs; EXEC NX owner", "*-1"),
        ] {
            assert_resend_reads_the_same(&format!("{info}; {rest}"), start);
        }
    }
}

#[test]
fn a_lag_leaves_out_trimmed_entries() {
    for (kept, read) in [(60, 0), (60, 5), (60, 55), (60, 60), (195, 50), (0, 0)] {
        let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
        let mut ask = |commands: &str| ask(memory, session, Level::OLDEST, commands);
        (1..=200).for_each(|id| _ = ask(&format!("XADD s {id} seat {id:0100}")));
        let take = |count| format!("XREADGROUP GROUP mail w COUNT {count} STREAMS s >");
        ask(&format!("XGROUP CREATE s mail 0; {}; XTRIM s MAXLEN {kept}", take(4)));
        (0..read).for_each(|_| _ = ask(&take(1)));
        for info in ["XINFO GROUPS s", "XINFO STREAM s FULL COUNT 1"] {
            let reply = ask(info);
            assert!(reply.contains(&format!("lag :{} ", kept - read)), "{kept} kept, {read} read: {reply}");
        }
    }
}

/// `ONCE`, or another command that answers `OK` if no block with a token may have `command`.
fn once_for(command: &str) -> &'static str {
    if command == "SELECT 1" { "SELECT 0" } else { "ONCE t SENT 0" }
}

const USES_OF_DATABASES: [&str; 4] =
    ["SELECT 1", "MOVE owner 1", "COPY owner owner DB 1", "EVAL return(redis.call(ARGV[1],1)) 0 SELECT"];

#[test]
fn databases_wait_for_their_level() {
    for commands in USES_OF_DATABASES.into_iter().chain(["ASYNC 1 DB 1; GET owner"]) {
        let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
        let reply = ask(memory, session, Level(3), &format!("{KEYS}; {commands}"));
        assert!(reply.contains("-ERR") && reply.contains("level 4"), "{commands}: {reply}");
        assert_eq!(ask(memory, session, Level(3), "SELECT 0; FLUSHDB; EXISTS owner"), ":0 ");
    }
}

#[test]
fn a_node_that_may_have_missed_their_level_refuses_what_concerns_databases() {
    let alone = USES_OF_DATABASES.into_iter().chain(["FLUSHDB", "FLUSHALL"]);
    let in_blocks = alone.clone().map(|command| format!("MULTI; {}; {command}; EXEC", once_for(command)));
    for commands in alone.chain(["ASYNC 1 DB 1; GET owner"]).map(String::from).chain(in_blocks) {
        let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
        ask(memory, session, Level(3), KEYS);
        memory.doubts_level = true;
        let reply = ask(memory, session, Level(3), &commands);
        assert!(reply.contains("-REFUSED"), "{commands}: {reply}");
        assert_eq!(ask(memory, session, Level(3), "SELECT 0; EXISTS owner"), ":1 ");
    }
}
