//! A `SET` whose deadline has passed changes nothing if its key is missing, and a Unix deadline stays one.

use super::*;

/// Whether a watch of `k` holds beside `command`, which must get `reply`.
fn watch_holds(level: Level, before: &str, command: &str, reply: &str) -> bool {
    let (memory, watcher, other) = (&mut Memory::default(), &mut Session::new(1), &mut Session::new(2));
    memory.window.now_ms = 5_000;
    ask(memory, watcher, level, &format!("{before}; WATCH k"));
    assert_eq!(ask(memory, other, level, command), reply, "{command}");
    ask(memory, watcher, level, "MULTI; PING; EXEC") != "*-1 "
}

#[test]
fn it_fails_no_watch_of_a_missing_key() {
    for command in
        ["SET k v PXAT 1", "SET k v NX EXAT 5", r#"EVAL "return redis.call('SET', 'k', 'v', 'PXAT', 1)" 0"#]
    {
        assert!(watch_holds(Level::FIXES, "PING", command, "+OK "), "{command}");
        // Replicas of release 0.4.0 record a deletion.
        assert!(!watch_holds(Level::DATABASES, "PING", command, "+OK "), "{command}");
    }
}

#[test]
fn it_still_fails_one_if_it_creates_or_deletes_the_key() {
    for level in levels() {
        assert!(!watch_holds(level, "PING", "SET k v PXAT 5001; PTTL k", ":1 "));
        assert!(!watch_holds(level, "SET k old", "SET k v PXAT 1; EXISTS k", ":0 "));
        let script =
            r#"EVAL "redis.call('SET', 'k', 'v', 'PXAT', 9000) return redis.call('PEXPIRETIME', 'k')" 0"#;
        assert!(!watch_holds(level, "PING", script, ":9000 "));
    }
}

#[test]
fn nor_does_a_restore_with_such_a_deadline() {
    let restore = |options: &str| {
        format!(r#"EVAL "return redis.call('RESTORE', 'k', {options}, 'ABSTTL', 'REPLACE')" 0"#)
            .replace("PAYLOAD", "redis.call('DUMP', 'source')")
    };
    for source in ["SET source v", "HSET source f v"] {
        let [passed, coming] = ["1, PAYLOAD", "9000, PAYLOAD"].map(restore);
        assert!(watch_holds(Level::FIXES, source, &format!("{passed}; EXISTS k"), ":0 "));
        assert!(!watch_holds(
            Level::FIXES,
            &format!("{source}; SET k old"),
            &format!("{passed}; EXISTS k"),
            ":0 "
        ));
        assert!(!watch_holds(Level::FIXES, source, &format!("{coming}; PEXPIRETIME k"), ":9000 "));
    }
}

/// What `question` gets once the shard's time has stood still for 3 s, after `commands` at the Unix time 5,000.
fn after_an_outage(commands: &str, question: &str) -> String {
    let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
    memory.window.now_ms = 5_000;
    ask(memory, session, Level::FIXES, commands);
    memory.window.offset_ms = -3_000;
    ask(memory, session, Level::FIXES, question)
}

#[test]
fn a_unix_deadline_stays_one_whatever_gives_or_carries_it() {
    for commands in [
        "SET k v PXAT 9000",
        "SET k v; EXPIREAT k 9",
        "SET k v; GETEX k PXAT 9000",
        "SET k 1 PXAT 9000; INCR k; APPEND k 0; SET k w KEEPTTL",
        "HSET k f v; EXPIREAT k 9; HSET k g v; HDEL k f; HTTL k FIELDS 1 g",
        "SET other v PXAT 9000; RENAME other k",
        "RPUSH other a; EXPIREAT other 9; COPY other k",
        r#"SET other v; EVAL "redis.call('RESTORE', 'k', 9000, redis.call('DUMP', 'other'), 'ABSTTL')" 0"#,
        r#"EVAL "redis.call('SET', 'other', 'v', 'PXAT', 9000) redis.call('RENAME', 'other', 'k')" 0"#,
    ] {
        assert_eq!(after_an_outage(commands, "PEXPIRETIME k"), ":9000 ", "{commands}");
        assert_eq!(after_an_outage(commands, "PTTL k"), ":1000 ", "{commands}");
        assert_eq!(after_an_outage(commands, "PEXPIRE k 1001 GT"), ":1 ", "{commands}");
    }
    assert_eq!(after_an_outage("SET k v PXAT 8000", "GET k"), "$-1 ");
    assert_eq!(after_an_outage("SET k v PX 3000", "PTTL k"), ":3000 ");
}

/// See `journal/bugs/field-outlives-its-deadline-after-a-power-cut.md`.
#[test]
#[should_panic(expected = "the field has outlived")]
fn and_so_does_that_of_a_field() {
    let exists = after_an_outage("HSET k f v g v; HPEXPIREAT k 8000 FIELDS 1 f", "HEXISTS k f");
    assert_eq!(exists, ":0 ", "the field has outlived its deadline");
}
