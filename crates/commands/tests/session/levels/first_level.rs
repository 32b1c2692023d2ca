//! Blocks with `XINFO` whose answers were saved at level 1, where that had a step less.

use skein_commands::Session;
use skein_data::{Key, Level};

use super::releases::{rows, with_token};
use super::{KEYS, ask, levels};
use crate::memory::Memory;

/// Release 0.3.0 saved them at level 1, after [`KEYS`] and `SET k 1`. In the last, the level rose before the second `XINFO`.
const BLOCKS: &str = include_str!("../../saved/level-1-blocks.tsv");

/// The rejections in these would name another command if they had been saved at a later level.
const AMBIGUOUS: [(&str, &str); 4] = [
    ("REQUIRE k EXISTS; REQUIRE k ABSENT", "-DECLINED a requirement is not met"),
    ("REQUIRE s EXISTS; REQUIRE s ABSENT; REQUIRE s EXISTS", "-DECLINED a requirement is not met"),
    (
        "EVAL return(1) 0; EVAL redis.call([[REQUIRE]],[[s]],[[ABSENT]]) 0; EVAL return(1) 0",
        "-DECLINED a requirement is not met",
    ),
    ("INCR n; INCR owner; INCR n", "-EXECABORT Transaction discarded because of: value is not an integer"),
];

fn send(memory: &mut Memory, level: Level, token: &str, commands: &str) -> String {
    let reply = ask(memory, &mut Session::new(1), level, &format!("MULTI; ONCE {token}; {commands}"));
    reply.trim_end().as_bytes().escape_ascii().to_string()
}

fn saved(commands: &str) -> Memory {
    with_token(rows(BLOCKS).find(|row| row[0] == commands).expect("it was saved")[1])
}

#[test]
fn an_answer_that_fits_one_command_reads_as_it_did() {
    let is_clear = |row: &[&str; 3]| AMBIGUOUS.iter().all(|(commands, _)| !row[0].contains(commands));
    for [commands, hex, first] in rows(BLOCKS).filter(is_clear) {
        for level in levels() {
            assert_eq!(send(&mut with_token(hex), level, "t SENT 0", commands), first, "{commands}");
        }
    }
}

/// The first `REQUIRE` now has the position that the second had at level 1, and a token saves nothing else.
#[test]
fn two_different_rejections_can_have_one_record() {
    let (block, memory) =
        ("XINFO GROUPS s; REQUIRE k EXISTS; REQUIRE k ABSENT; EXEC", &mut Memory::default());
    ask(memory, &mut Session::new(1), Level::OLDEST, KEYS);
    assert!(send(memory, Level::OLDEST, "t SENT 0", block).starts_with("-DECLINED 2 "));
    assert!(rows(BLOCKS).any(|[commands, _, first]| commands == block && first.starts_with("-DECLINED 3 ")));
    assert_eq!(memory.records[&Key::token("t")], saved(block).records[&Key::token("t")]);
}

#[test]
fn a_rejection_that_fits_two_commands_names_neither() {
    for (commands, reply) in AMBIGUOUS.into_iter().chain([("GET owner; REQUIRE s ABSENT", "-DECLINED 3 ")]) {
        let block = format!("XINFO GROUPS s; {commands}; EXEC");
        let memory = &mut saved(&block);
        memory.left_first_level_ms = Some(0);
        let again = send(memory, Level::NEWEST, "t SENT 0", &block);
        assert!(again.starts_with(reply), "{commands}: {again}");

        ask(memory, &mut Session::new(1), Level::NEWEST, &format!("{KEYS}; SET k 1"));
        memory.window.now_ms = 6_000;
        for _ in 0..2 {
            let later = send(memory, Level::NEWEST, "u SENT 6000", &block);
            assert!(later.contains(" 3 "), "{commands}: {later}");
        }
    }
}
