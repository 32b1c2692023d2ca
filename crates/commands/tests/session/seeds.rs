//! Every command that makes a hash table gives it a secret seed.

use std::collections::BTreeSet;

use skein_commands::Session;
use skein_data::Level;

use crate::memory::Memory;
use crate::turns::ask;

/// Without a seed, these have the same hash as `alice` in the key `riders`.
const CRAFTED: [&str; 8] =
    ["JG87RYzx", "PMoVUqF6", "4nFykOav", "ObmaHX8q", "bIEEcvuh", "D1rElM2g", "RGRorZrJ", "7r3jQ8Jp"];

/// Ways to make that key, and then to add the name `#` to it.
const WAYS: [(&str, &str); 12] = [
    ("PING", "SADD riders #"),
    ("PING", "HSET riders # 1"),
    ("PING", "HINCRBY riders # 1"),
    ("PING", "HSETEX riders EX 100 FIELDS 1 # 1"),
    ("PING", "ZADD riders 1 #"),
    ("MULTI ; SADD riders x ; EXEC", "SADD riders #"),
    ("EVAL \"redis.call('SADD', 'riders', 'x')\" 0", "SADD riders #"),
    ("SADD other x ; RENAME other riders", "SADD riders #"),
    ("HSET other x 1 ; COPY other riders", "HSET riders # 1"),
    ("SADD other x ; SMOVE other riders x", "SADD riders #"),
    ("SADD other x ; ZUNIONSTORE riders 1 other", "ZADD riders 1 #"),
    ("SADD other x ; EVAL \"redis.call('SUNIONSTORE', 'riders', 'other')\" 0", "SADD riders #"),
];

fn at(level: Level) -> Memory {
    Memory { level: Some(level), ..Memory::default() }
}

#[test]
fn crafted_names_keep_nobody_out_of_a_new_collection() {
    for (make, add) in WAYS {
        for level in [Level::DATABASES, Level::FIXES] {
            let (memory, session) = (&mut at(level), &mut Session::new(1));
            ask(memory, session, make);
            CRAFTED.iter().for_each(|name| assert_eq!(ask(memory, session, &add.replace('#', name)), ":1"));
            let reply = ask(memory, session, &add.replace('#', "alice"));
            assert_eq!(reply == ":1", level == Level::FIXES, "{make} ; {add}: {reply}");
        }
    }
}

fn members() -> String {
    Vec::from_iter((0..500).map(|number| format!("m{number}"))).join(" ")
}

#[test]
fn no_two_nodes_give_a_key_the_same_cursors() {
    let makes = ["SADD s #", "EVAL \"redis.call('SADD', 's', unpack(ARGV))\" 0 #", "SADD t # ; RENAME t s"];
    for make in makes {
        let [one, other] = [0, 1_000].map(|drawn| {
            let (memory, session) =
                (&mut Memory { secrets: drawn.into(), ..Memory::default() }, &mut Session::new(1));
            ask(memory, session, &make.replace('#', &members()));
            ask(memory, session, "SSCAN s 0")
        });
        assert_ne!(one, other, "{make}");
    }
}

#[test]
fn a_scan_misses_no_member_of_a_set_that_is_replaced_meanwhile() {
    let replacements = ["SUNIONSTORE s s", "SADD t # ; RENAME t s", "MULTI ; DEL s ; SADD s # ; EXEC"];
    for (level, replace) in
        [Level::DATABASES, Level::FIXES].into_iter().flat_map(|it| replacements.map(|by| (it, by)))
    {
        let (memory, session) = (&mut at(level), &mut Session::new(1));
        ask(memory, session, &format!("SADD s {}", members()));
        memory.level = None;
        let (mut cursor, mut seen) = (String::from("0"), BTreeSet::new());
        while seen.is_empty() || cursor != "0" {
            let page = ask(memory, session, &format!("SSCAN s {cursor}"));
            cursor = page.split(' ').nth(2).unwrap().into();
            seen.extend(page.split(' ').filter(|word| word.starts_with('m')).map(String::from));
            ask(memory, session, &replace.replace('#', &members()));
        }
        assert_eq!(seen.len(), 500, "{replace}");
    }
}

#[test]
fn a_request_of_the_level_before_finds_and_changes_a_seeded_table() {
    let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
    ask(memory, session, &format!("SADD s {}", members()));
    memory.level = Some(Level::DATABASES);
    assert_eq!(
        ask(memory, session, &format!("SADD s new {0} ; SREM s {0} ; SMEMBERS s", members())),
        ":1 :500 *1 $3 new"
    );
}

#[test]
fn a_script_can_pop_from_a_set_that_it_has_made() {
    let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
    let script =
        "redis.call('DEL', 's') redis.call('SADD', 's', unpack(ARGV)) return #redis.call('SPOP', 's', 9)";
    for _ in 0..2 {
        assert_eq!(ask(memory, session, &format!("EVAL \"{script}\" 0 {}", members())), ":9");
    }
}
