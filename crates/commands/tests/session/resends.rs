//! What tells a resend from another block, and what a client is told to resend.

use skein_commands::Session;
use skein_data::{Answer, Rejection, StepError};

use crate::memory::Memory;

/// The last line of the replies to `input`.
fn ask(memory: &mut Memory, session: &mut Session, input: &[u8]) -> String {
    session.receive(input);
    memory.serve(session);
    let output = String::from_utf8_lossy(session.output()).into_owned();
    session.consume(session.output().len());
    output.lines().last().unwrap_or_default().to_owned()
}

#[test]
fn values_that_collide_in_a_fast_hash_are_other_blocks() {
    let (mut memory, mut session) = (Memory::default(), Session::new(1));
    // After `SET k`, these eight bytes make XXH3 ignore the next eight.
    let zero = 0x6982_d4bf_4ebc_3866_u64.to_le_bytes();
    let [first, twin] = ["ann", "bob"].map(|name| {
        let head = b"MULTI\r\nONCE t SENT 0\r\n*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$64\r\n";
        ask(
            &mut memory,
            &mut session,
            &[&head[..], &zero, format!("{name:.<56}\r\nEXEC\r\n").as_bytes()].concat(),
        )
    });
    assert_eq!(first, "+OK");
    assert!(twin.starts_with("-ERR this token was used"), "{twin}");
}

#[test]
fn a_watch_that_is_too_expensive_aborts_its_block() {
    let (mut memory, mut session) = (Memory::default(), Session::new(1));
    session.receive(b"WATCH a b\r\n");
    let (id, _) = session.poll_request(&memory).unwrap();
    let failure = Rejection::Failed { position: 1, error: StepError::TooExpensive };
    session.complete(id, Ok::<_, &str>(Answer::Rejected(failure)));
    let reply = ask(&mut memory, &mut session, b"MULTI\r\nSET a 1\r\nEXEC\r\n");
    assert!(reply.starts_with("-EXECABORT") && reply.contains("too expensive"), "{reply}");
    assert!(memory.records.is_empty());
}
