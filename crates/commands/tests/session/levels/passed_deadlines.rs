//! A `SET` whose deadline has passed changes nothing if its key is missing.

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
