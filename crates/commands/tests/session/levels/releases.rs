//! Every command's answer, as each release has saved it under a token, still gets the reply that it got then.
//!
//! A line in `tests/saved` has commands, their token's record and the reply. Never change one. For a new release, add a
//! file with the output of [`print_saved_answers`].

use skein_commands::Session;
use skein_data::{Key, Level};

use super::{ask, levels};
use crate::memory::Memory;

/// The newest comes first. Release 0.3.0 saves what 0.2.0 does, byte for byte.
const SAVED: [&str; 4] = [
    include_str!("../../saved/0.4.0.tsv"),
    include_str!("../../saved/0.2.0.tsv"),
    include_str!("../../saved/0.2.0-level-1.tsv"),
    include_str!("../../saved/0.1.0.tsv"),
];

const KEYS: &str = "SET s text EX 100; SET n 5; HSET h f 1; RPUSH l 1 2; SADD e a; ZADD z 1 a; XADD y 1-1 f v; \
    XADD x 1-1 f v; XADD x 2-1 f v; XGROUP CREATE x g 0; XREADGROUP GROUP g c COUNT 1 STREAMS x >; SCRIPT LOAD return(7)";

/// These steer a block, or cannot be in one that has a token.
const NEVER_SAVED: &str = "acl multi exec discard watch once outcome async witness reset quit auth hello client info slowlog \
    latency time config command cluster readonly readwrite script pubsub subscribe psubscribe ssubscribe unsubscribe \
    punsubscribe sunsubscribe keys randomkey scan dbsize";

/// The commands at its end show any shift of the positions.
fn block(commands: &str) -> String {
    format!("MULTI; ONCE t SENT 0; {commands}; INCRBY last 70; INCRBY last 7; EXEC")
}

pub(super) fn rows(file: &str) -> impl Iterator<Item = [&str; 3]> {
    file.lines().map(|line| Vec::from_iter(line.split('\t')).try_into().expect("a line has three fields"))
}

/// A store in which the token `t` has this record.
pub(super) fn with_token(hex: &str) -> Memory {
    let bytes =
        (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).expect("it is hex"));
    let mut memory = Memory::default();
    memory
        .records
        .insert(Key::token("t"), postcard::from_bytes(&Vec::from_iter(bytes)).expect("it is a record"));
    memory
}

#[test]
fn the_saved_answers_of_all_releases_read_the_same_at_every_level() {
    for [commands, hex, first] in SAVED.into_iter().flat_map(rows) {
        let memory = &mut with_token(hex);
        for level in levels() {
            if !ask(memory, &mut Session::new(1), level, commands).contains("needs level") {
                let again = ask(memory, &mut Session::new(1), level, &block(commands));
                assert_eq!(
                    again.trim_end().as_bytes().escape_ascii().to_string(),
                    first,
                    "{commands} at level {level}"
                );
            }
        }
    }
}

#[test]
fn every_command_has_a_saved_answer() {
    let list = ask(&mut Memory::default(), &mut Session::new(1), Level::NEWEST, "COMMAND LIST");
    let is_saved =
        |name| rows(SAVED[0]).any(|[words, ..]| words.to_lowercase().split(' ').next() == Some(name));
    let names = list.split_whitespace().filter(|word| !word.contains(['*', '$', '|']));
    let missing = names.filter(|&name| !is_saved(name) && !NEVER_SAVED.split(' ').any(|it| it == name));
    assert_eq!(Vec::from_iter(missing), [""; 0]);
}

#[test]
#[ignore = "it only prints"]
fn print_saved_answers() {
    for [commands, ..] in rows(SAVED[0]) {
        let memory = &mut Memory::default();
        let reply = ask(memory, &mut Session::new(1), Level::NEWEST, &format!("{KEYS}; {}", block(commands)));
        if let Some(record) = memory.records.get(&Key::token("t")) {
            let bytes = postcard::to_stdvec(record).unwrap();
            let hex = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
            println!("{commands}\t{hex}\t{}", reply.trim_end().as_bytes().escape_ascii());
        }
    }
}
