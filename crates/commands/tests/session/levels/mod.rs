//! A block's answer does not depend on the level of the node that plans it or shows it.

mod releases;

use skein_commands::Session;
use skein_data::Level;

use crate::memory::Memory;

const KEYS: &str = "XADD s 1-1 a b; RPUSH jobs one two; SET owner ann";

fn levels() -> impl Iterator<Item = Level> {
    (Level::FIRST.0..=Level::NEWEST.0).map(Level)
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

/// The first `REQUIRE` at level 2 has the position of the second at level 1, and a token saves nothing else.
#[test]
fn a_saved_rejection_can_fit_two_commands_and_stays_a_rejection() {
    let block = "MULTI; ONCE t SENT 0; XINFO GROUPS s; REQUIRE k EXISTS; REQUIRE k ABSENT; EXEC";
    let cases = [(Level::FIRST, "SET k 1", "-DECLINED 3"), (Level::GROUPS, "DEL k", "-DECLINED 2")];
    let [one, other] = cases.map(|(level, setup, reply)| {
        let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
        assert!(ask(memory, session, level, &format!("{KEYS}; {setup}; {block}")).starts_with(reply));
        assert!(ask(memory, session, Level::NEWEST, block).starts_with("-DECLINED"));
        memory.records[&skein_data::Key::token("t")].clone()
    });
    assert_eq!(one, other, "a resend could tell them apart");
}

#[test]
fn a_saved_rejection_that_fits_two_commands_names_neither() {
    for (commands, reply) in [
        ("REQUIRE s EXISTS; REQUIRE s ABSENT; REQUIRE s EXISTS", "-DECLINED a requirement is not met"),
        (
            "EVAL return(1) 0; EVAL redis.call([[REQUIRE]],[[s]],[[ABSENT]]) 0; EVAL return(1) 0",
            "-DECLINED a requirement is not met",
        ),
        (
            "INCR n; INCR owner; INCR n",
            "-EXECABORT Transaction discarded because of: value is not an integer",
        ),
        ("GET owner; REQUIRE s ABSENT", "-DECLINED 3 "),
    ] {
        for saved_at in levels() {
            let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
            let block = format!("MULTI; ONCE t SENT 0; XINFO GROUPS s; {commands}; EXEC");
            let first = ask(memory, session, saved_at, &format!("{KEYS}; {block}"));
            assert!(first.contains(" 3 "), "{first}");
            memory.left_first_level_ms = Some(0);
            let again = ask(memory, session, Level::NEWEST, &block);
            assert!(again.starts_with(reply), "{commands} from level {saved_at}: {again}");

            memory.window.now_ms = 6_000;
            let later = block.replace("t SENT 0", "u SENT 6000");
            (0..2).for_each(|_| assert_eq!(ask(memory, session, Level::NEWEST, &later), first));
        }
    }
}

/// A restored cluster is founded above level 1, but may have tokens from it. See `journal/bugs/saved-rejection-names-a-neighbour.md`.
#[test]
#[should_panic(expected = "it names a requirement that was met")]
fn a_saved_rejection_names_no_neighbour_if_the_node_does_not_know_when_level_1_ended() {
    let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
    let block = "MULTI; ONCE t SENT 0; XINFO GROUPS s; REQUIRE s EXISTS; REQUIRE s ABSENT; EXEC";
    let first = ask(memory, session, Level::FIRST, &format!("{KEYS}; {block}"));
    assert!(first.starts_with("-DECLINED 3 "), "{first}");
    memory.left_first_level_ms = None;
    let again = ask(memory, session, Level::NEWEST, block);
    assert!(again.starts_with("-DECLINED"), "{again}");
    assert!(!again.starts_with("-DECLINED 2 "), "it names a requirement that was met: {again}");
}

/// Version 0.2.0 runs such a block. Here the level goes back before `EXEC`, which would else be refused.
#[test]
fn an_answer_is_read_right_if_the_level_rose_while_its_block_was_queued() {
    let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
    let (head, tail) = ("MULTI; ONCE t SENT 0; XINFO GROUPS s; LPOP jobs", "XINFO GROUPS s; GET owner");
    ask(memory, session, Level::FIRST, &format!("{KEYS}; {head}"));
    ask(memory, session, Level::NEWEST, tail);
    let first = ask(memory, session, Level::FIRST, "EXEC");
    assert_eq!(first, "*5 +OK *0 $3 one *0 $3 ann ");
    levels()
        .for_each(|level| assert_eq!(ask(memory, session, level, &format!("{head}; {tail}; EXEC")), first));
}

#[test]
fn a_node_that_is_behind_shows_saved_groups_and_no_error_after_a_commit() {
    for info in ["XINFO GROUPS s", "XINFO STREAM s FULL"] {
        let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
        let block = |token| format!("MULTI; ONCE {token} SENT 0; {info}; INCR n; EXEC");
        ask(memory, session, Level::NEWEST, "XGROUP CREATE s mail $ MKSTREAM");
        for (token, levels) in [("a", [Level::NEWEST, Level::FIRST]), ("b", [Level::FIRST, Level::NEWEST])] {
            let [first, again] = levels.map(|level| ask(memory, session, level, &block(token)));
            assert!(first.starts_with("*3") && !first.contains(" -"), "{first}");
            assert_eq!((&again, first.contains("mail")), (&first, token == "a"));
        }
    }
}

#[test]
fn a_lag_leaves_out_trimmed_entries_from_the_third_level_on() {
    for (kept, read) in [(60, 0), (60, 5), (60, 55), (60, 60), (195, 50), (0, 0)] {
        let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
        let mut ask = |level, commands: &str| ask(memory, session, level, commands);
        (1..=200).for_each(|id| _ = ask(Level::GROUPS, &format!("XADD s {id} seat {id:0100}")));
        let take = |count| format!("XREADGROUP GROUP mail w COUNT {count} STREAMS s >");
        ask(Level::GROUPS, &format!("XGROUP CREATE s mail 0; {}; XTRIM s MAXLEN {kept}", take(4)));
        (0..read).for_each(|_| _ = ask(Level::GROUPS, &take(1)));
        for info in ["XINFO GROUPS s", "XINFO STREAM s FULL COUNT 1"] {
            for (level, lag) in [(Level::GROUPS, 196 - read), (Level::THIRD, kept - read)] {
                let reply = ask(level, info);
                assert!(reply.contains(&format!("lag :{lag} ")), "{kept} kept, {read} read: {reply}");
            }
        }
    }
}

#[test]
fn a_node_that_doubts_its_level_refuses_only_what_depends_on_that() {
    let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
    ask(memory, session, Level::NEWEST, "XGROUP CREATE s mail $ MKSTREAM");
    session.receive(b"DUMP s\r\n");
    memory.serve(session);
    let dump = session.output().splitn(2, |&byte| byte == b'\n').last().unwrap();
    let payload = String::from_iter(dump[..dump.len() - 2].iter().map(|byte| format!("\\x{byte:02x}")));
    let commands = [
        "XACK s mail 1",
        "XINFO GROUPS s",
        "XINFO CONSUMERS s mail",
        &format!("RESTORE copy 0 \"{payload}\" REPLACE"),
        "EVAL \"return redis.call('XACK', 's', 'mail', 1)\" 0",
        "EVAL \"return redis.pcall('XACK', 's', 'mail', 1)\" 0",
        "EVAL \"return redis.call('XINFO', 'GROUPS', 's')\" 0",
    ];
    for (token, command) in (1..).zip(commands) {
        memory.doubts_level = true;
        let mut ask = |level, commands: &str| ask(memory, &mut Session::new(1), level, commands);
        let block = format!("MULTI; ONCE {token} SENT 0; INCR n; {command}; EXEC");
        // The last is one pipeline, whose commands could share a transaction.
        for unit in [command, &block, &format!("ASYNC 1; {block}"), &format!("GET n\r\n{command}")] {
            let reply = ask(Level::FIRST, unit);
            assert!(reply.contains("-REFUSED"), "{unit}: {reply}");
        }
        assert!(ask(Level::NEWEST, &block).starts_with(&format!("*3 +OK :{token} ")), "{command}");
        assert!(ask(Level::FIRST, &block).starts_with("-REFUSED"), "{command}");
        assert_eq!(ask(Level::FIRST, "EVAL \"return redis.call('INCR', 'm')\" 0"), format!(":{token} "));
    }
}

#[test]
fn a_block_does_not_run_at_the_level_that_it_was_queued_at() {
    for (command, start) in
        [("XINFO GROUPS s", "-REFUSED"), ("EVAL \"return redis.call('XACK', 's', 'mail', 1)\" 0", "*1 :0")]
    {
        let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
        ask(memory, session, Level::FIRST, &format!("MULTI; {command}"));
        ask(memory, &mut Session::new(2), Level::NEWEST, "XGROUP CREATE s mail $ MKSTREAM");
        let reply = ask(memory, session, Level::NEWEST, "EXEC");
        assert!(reply.starts_with(start), "{reply}");
    }
}
