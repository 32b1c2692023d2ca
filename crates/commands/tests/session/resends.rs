//! What tells a resend from another block, and what a client is told to resend.

use skein_commands::Session;
use skein_data::{Answer, KEPT_PERIODS, Rejection, StepError};

use crate::memory::Memory;

/// The last line of the replies to `input`.
pub fn ask(memory: &mut Memory, session: &mut Session, input: &[u8]) -> String {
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

/// A restore takes the shard back to an earlier period. It then cannot tell that the watch has outlived the deletion's record.
#[test]
fn a_long_watch_on_a_missing_key_does_not_pass_after_a_restore() {
    let (mut memory, mut session, mut other) = (Memory::default(), Session::new(1), Session::new(2));
    memory.window.period = 1_000;
    ask(&mut memory, &mut session, b"WATCH a\r\n");
    memory.window.period = 5;
    ask(&mut memory, &mut other, b"SET a 1\r\nDEL a\r\n");
    (memory.window.period, memory.window.now_ms) = (6 + KEPT_PERIODS, 320_000);
    let reply = ask(&mut memory, &mut session, b"WATCH b\r\nMULTI\r\nSET b 1\r\nEXEC\r\n");
    assert!(reply.starts_with("-EXECABORT") && reply.contains("too long"), "{reply}");
}

/// The key moves to a shard that has run for hours longer.
#[test]
fn a_young_watch_on_a_missing_key_does_not_depend_on_its_shards_period() {
    for (meanwhile, reply) in [("GET a\r\n", "+OK"), ("SET a 1\r\nDEL a\r\n", "*-1")] {
        let (mut memory, mut session, mut other) = (Memory::default(), Session::new(1), Session::new(2));
        ask(&mut memory, &mut session, b"WATCH a\r\n");
        memory.window.period = 1_000;
        ask(&mut memory, &mut other, meanwhile.as_bytes());
        assert_eq!(ask(&mut memory, &mut session, b"MULTI\r\nSET a 1\r\nEXEC\r\n"), reply);
    }
}

#[test]
fn a_missing_key_can_be_watched_for_five_minutes_and_one_that_exists_for_longer() {
    let (mut memory, mut session) = (Memory::default(), Session::new(1));
    for for_ms in [300_000, 3_600_000, 1] {
        ask(&mut memory, &mut session, if for_ms == 1 { b"WATCH b\r\n" } else { b"WATCH a\r\n" });
        memory.window.now_ms += for_ms;
        assert_eq!(ask(&mut memory, &mut session, b"MULTI\r\nSET a 1\r\nEXEC\r\n"), "+OK");
    }
}

/// An abort would tell the client that its first attempt has failed too.
#[test]
fn a_resend_gets_its_tokens_answer_however_old_its_watch_is() {
    let (mut memory, mut session, mut other) = (Memory::default(), Session::new(1), Session::new(2));
    let block = |token| format!("MULTI\r\nONCE {token} SENT 0\r\nINCR n\r\nEXEC\r\n").into_bytes();
    assert_eq!(ask(&mut memory, &mut other, &block("used")), ":1");
    for (token, reply) in [("used", ":1"), ("new", "*-1")] {
        ask(&mut memory, &mut session, b"WATCH a\r\n");
        memory.window.now_ms += 320_000;
        session.receive(&block(token));
        let (id, _) = session.poll_request(&memory).expect("the node cannot know the answer");
        assert_eq!(session.guards_lapse_us(id), None);
        session.complete(id, Err::<Answer, _>("the shard is down"));
        assert_eq!(ask(&mut memory, &mut session, &block(token)), reply);
        assert_eq!(ask(&mut memory, &mut other, &block(token)), reply);
    }
    assert_eq!(ask(&mut memory, &mut other, b"GET n\r\n"), "1");
}

/// Each node has a cache of its own, so the two need never meet in one.
#[test]
fn scripts_that_were_made_to_share_a_sha1_are_never_taken_for_each_other() {
    // The start of the two files of the SHAttered attack.
    const COMMON: &str = "\
        255044462d312e330a25e2e3cfd30a0a0a312030206f626a0a3c3c2f57696474682032203020522f4865696768742033\
        203020522f547970652034203020522f537562747970652035203020522f46696c7465722036203020522f436f6c6f72\
        53706163652037203020522f4c656e6774682038203020522f42697473506572436f6d706f6e656e7420383e3e0a7374\
        7265616d0affd8fffe00245348412d3120697320646561642121212121852fec092339759c39b1a1c63c4c97e1fffe01";
    const FIRST: &str = "\
        7346dc9166b67e118f029ab621b2560ff9ca67cca8c7f85ba84c79030c2b3de218f86db3a90901d5df45c14f26fedfb3\
        dc38e96ac22fe7bd728f0e45bce046d23c570feb141398bb552ef5a0a82be331fea48037b8b5d71f0e332edf93ac3500\
        eb4ddc0decc1a864790c782c76215660dd309791d06bd0af3f98cda4bc4629b1";
    const TWIN: &str = "\
        7f46dc93a6b67e013b029aaa1db2560b45ca67d688c7f84b8c4c791fe02b3df614f86db1690901c56b45c1530afedfb7\
        6038e972722fe7ad728f0e4904e046c230570fe9d41398abe12ef5bc942be33542a4802d98b5d70f2a332ec37fac3514\
        e74ddc0f2cc1a874cd0c78305a21566461309789606bd0bf3f98cda8044629a1";
    let sources = [FIRST, TWIN].map(|rest| {
        let hex = [COMMON, rest].concat();
        Vec::from_iter((0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap()))
    });
    assert_eq!(skein_lua::sha1(&sources[0]), skein_lua::sha1(&sources[1]));
    let (mut memory, mut session) = (Memory::default(), Session::new(1));
    for source in sources {
        let head = b"SCRIPT FLUSH\r\nMULTI\r\nONCE t SENT 0\r\n*3\r\n$4\r\nEVAL\r\n$320\r\n";
        let reply =
            ask(&mut memory, &mut session, &[&head[..], &source, b"\r\n$1\r\n0\r\nEXEC\r\n"].concat());
        assert!(reply.starts_with("-EXECABORT") && reply.contains("the same SHA-1"), "{reply}");
    }
    assert!(memory.records.is_empty());
}
