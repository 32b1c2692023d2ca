//! A request that meets a change of level gets no answer that is false at the new level.

use skein_commands::Session;
use skein_data::Level;

use super::{ask, levels, once_for};
use crate::memory::Memory;

#[test]
fn a_node_that_doubts_its_level_refuses_only_what_depends_on_that() {
    let commands = [
        "SELECT 1",
        "MOVE owner 1",
        "COPY owner owner DB 1",
        "FLUSHALL",
        "EVAL \"return redis.call('SELECT', 1)\" 0",
        "EVAL \"return redis.pcall('SELECT', 1)\" 0",
        "EVAL \"return redis.pcall('MOVE', 'owner', 1)\" 0",
        "EVAL \"return redis.call('FLUSHALL')\" 0",
    ];
    for command in commands {
        let memory = &mut Memory { doubts_level: true, ..Memory::default() };
        let mut ask = |level, commands: &str| ask(memory, &mut Session::new(1), level, commands);
        let block = format!("MULTI; {}; INCR n; {command}; EXEC", once_for(command));
        // The last is one pipeline, whose commands could share a transaction.
        for unit in [command, &block, &format!("ASYNC 1; {block}"), &format!("GET n\r\n{command}")] {
            let reply = ask(Level::OLDEST, unit);
            assert!(reply.contains("-REFUSED"), "{unit}: {reply}");
        }
        let committed = ask(Level::DATABASES, &block);
        assert!(committed.starts_with("*3 +OK :1 "), "{command}: {committed}");
        let resent = ask(Level::OLDEST, &block);
        assert!(resent.starts_with("-REFUSED"), "{command}: {resent}");
        assert_eq!(ask(Level::OLDEST, "EVAL \"return redis.call('INCR', 'm')\" 0"), ":1 ");
    }
}

#[test]
fn a_block_does_not_run_at_the_level_that_it_was_queued_at() {
    for (command, start, left) in
        [("FLUSHALL", "-REFUSED", ":1 "), ("EVAL \"return redis.call('FLUSHALL')\" 0", "*1 +OK", ":0 ")]
    {
        let (memory, session, other) = (&mut Memory::default(), &mut Session::new(1), &mut Session::new(2));
        ask(memory, session, Level::OLDEST, &format!("MULTI; {command}"));
        ask(memory, other, Level::DATABASES, "SELECT 1; SET seat ann");
        let reply = ask(memory, session, Level::DATABASES, "EXEC");
        assert!(reply.starts_with(start), "{command}: {reply}");
        assert_eq!(ask(memory, other, Level::DATABASES, "EXISTS seat"), left, "{command}");
    }
}

/// Each moves the hash `h` to `g`.
const WHOLE_READS: [&str; 4] = [
    "RENAME h g",
    "COPY h g",
    "MULTI; RENAME h i; RENAMENX i g; EXEC",
    "EVAL \"redis.call('RESTORE', 'g', 0, redis.call('DUMP', 'h')) return 1\" 0",
];

#[test]
fn a_node_at_any_level_copies_the_deadlines_of_fields_that_another_has_given() {
    for (command, level, fields) in
        WHOLE_READS.iter().flat_map(|it| levels().flat_map(move |level| [2, 500].map(|n| (it, level, n))))
    {
        // With the stale store, the deadline comes between the command's first run and its commit.
        for is_stale in [false, true] {
            let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
            let fields = String::from_iter((0..fields).map(|number| format!(" f{number} held")));
            ask(memory, session, level, &format!("HSET h{fields}"));
            let before = memory.records.clone();
            ask(memory, session, Level::NEWEST, "HEXPIRE h 100 FIELDS 1 f1");
            memory.guesses = Some(if is_stale { before } else { memory.records.clone() });
            let reply = ask(memory, session, level, command);
            let left = ask(memory, session, Level::NEWEST, "HTTL g FIELDS 2 f0 f1");
            let is_refused = command.contains("RESTORE") && reply.contains("needs level 4");
            assert!(is_refused || left == "*2 :-1 :100 ", "{command} at level {level}: {reply}, then {left}");
        }
    }
}
