//! Merging must be invisible: a pipeline gets the replies that its commands would get one at a time.

use proptest::prelude::*;
use proptest::sample::select;
use skein_commands::Session;

use crate::memory::{Memory, assert_arrival_does_not_matter};

/// `K` stands for a key and `V` for a value.
const TEMPLATES: &str = "GET K, SET K V, SET K V NX GET, SET K V IFEQ V, DEL K K, INCR K, INCRBY K V, ADD K V, \
    APPEND K V, MGET K K, MSET K V K V, MSETNX K V K V, GETDEL K, EXISTS K K, WATCH K, WATCH K K, UNWATCH, \
    MULTI; EXEC, MULTI; INCR K; GET K; EXEC, MULTI; ONCE K; REQUIRE K GE V; ADD K V; EXEC XX K, MULTI, EXEC, \
    HSET K V V, HGETALL K, SETEX K V V, PERSIST K, DBSIZE, FLUSHALL, \
    DISCARD, OUTCOME K, PING, NONSENSE, HELLO 3, RESET, CLUSTER SLOTS";

fn command() -> impl Strategy<Value = Vec<u8>> {
    let keys = prop::collection::vec(select(&["a", "b", "c"]), 8);
    let values = prop::collection::vec(select(&["1", "-2", "x", "9223372036854775807"]), 8);
    let templates = select(TEMPLATES.split(", ").collect::<Vec<_>>());
    (templates, keys, values, any::<bool>()).prop_map(|(template, mut keys, mut values, inline)| {
        let mut fill = |word| match word {
            "K" => keys.remove(0),
            "V" => values.remove(0),
            word => word,
        };
        let lines = template.split("; ").map(|line| line.split(' ').map(&mut fill).collect::<Vec<_>>());
        lines
            .flat_map(|words| if inline { (words.join(" ") + "\n").into() } else { encode(&words) })
            .collect()
    })
}

/// One request, as client libraries send it.
pub fn encode(words: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut bytes = format!("*{}\r\n", words.len()).into_bytes();
    for word in words.iter().map(AsRef::as_ref) {
        bytes.extend([format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat());
    }
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn a_pipeline_means_what_its_commands_mean_one_at_a_time(
        commands in prop::collection::vec(command(), 1..40),
        chunk_bytes in prop_oneof![2..200_usize, Just(usize::MAX)],
        down in prop::option::weighted(0.2, 0..3_u16),
    ) {
        assert_arrival_does_not_matter(&commands.concat(), chunk_bytes, down);
    }
}

#[test]
fn acknowledgments_wait_for_the_answer_but_answers_wait_for_nothing() {
    let (mut memory, mut session) = (Memory::default(), Session::new(1));
    session.receive(b"MULTI\nINCR a\n");
    assert!(session.poll_request(&memory).is_none() && !session.output_can_wait());
    session.receive(b"EXEC\nMULTI\nINCR a\nEXEC\n");
    let (id, request) = session.poll_request(&memory).unwrap();
    assert!(session.output_can_wait());
    memory.answer(&mut session, id, request);
    assert!(session.poll_request(&memory).is_some() && !session.output_can_wait());
}

#[test]
fn a_local_answer_does_not_wait_for_a_shard() {
    for input in ["PING\nSET a 1\n", "MULTI\nINCR a\nEXEC\nASYNC 1\nPING\n"] {
        let (memory, mut session) = (Memory::default(), Session::new(1));
        session.receive(input.as_bytes());
        while session.poll_request(&memory).is_some() {}
        assert!(session.output().ends_with(b"+PONG\r\n") && !session.output_can_wait(), "{input}");
    }
}
