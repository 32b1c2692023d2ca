//! A node renews its watches on missing keys before the shards forget a deletion.

use skein_commands::{Request, RequestId, Session};

use crate::memory::Memory;
use crate::resends::ask;

const BLOCK: &[u8] = b"MULTI\r\nSET a 1\r\nEXEC\r\n";

fn watching(keys: &str) -> (Memory, Session) {
    let (mut memory, mut session) = (Memory::default(), Session::new(1));
    ask(&mut memory, &mut session, format!("SET b 1\r\nDEL b\r\nWATCH {keys}\r\n").as_bytes());
    (memory, session)
}

/// The node does nothing meanwhile.
fn skip(memory: &mut Memory, seconds: u64) {
    memory.window.now_ms += seconds * 1_000;
    memory.window.period = memory.window.now_ms / 10_000;
}

fn wait(memory: &mut Memory, session: &mut Session, seconds: u64) {
    for _ in 0..seconds {
        skip(memory, 1);
        if session.renew_watches(memory.window.now_ms * 1_000) {
            memory.serve(session);
        }
    }
    assert_eq!(session.output(), b"");
}

fn renewal(memory: &Memory, session: &mut Session) -> (RequestId, Request) {
    assert!(session.renew_watches(memory.window.now_ms * 1_000));
    session.poll_request(memory).expect("a renewal is due")
}

fn come_and_go(memory: &mut Memory, key: &str) {
    ask(memory, &mut Session::new(2), format!("SET {key} 1\r\nDEL {key}\r\n").as_bytes());
}

#[test]
fn a_missing_key_can_be_watched_for_an_hour() {
    let (mut memory, mut session) = watching("a b");
    let before = memory.transactions;
    wait(&mut memory, &mut session, 3_600);
    assert_eq!(memory.transactions - before, 60);
    assert_eq!(ask(&mut memory, &mut session, BLOCK), "+OK");
}

#[test]
fn a_key_that_came_and_went_at_any_time_of_that_hour_is_a_conflict() {
    for at_s in (0..3_600).step_by(59) {
        let (mut memory, mut session) = watching("a b");
        wait(&mut memory, &mut session, at_s);
        come_and_go(&mut memory, ["a", "b"][at_s as usize % 2]);
        wait(&mut memory, &mut session, 3_600 - at_s);
        assert_eq!(ask(&mut memory, &mut session, BLOCK), "*-1", "{at_s}");
    }
}

#[test]
fn a_refused_renewal_is_repeated_but_renews_nothing() {
    for (down_s, reply) in [(280, "+OK"), (400, "-EXECABORT")] {
        let (mut memory, mut session) = watching("a");
        memory.down = [2].into();
        wait(&mut memory, &mut session, down_s);
        memory.down.clear();
        wait(&mut memory, &mut session, 600);
        assert!(ask(&mut memory, &mut session, BLOCK).starts_with(reply), "{down_s}");
    }
}

#[test]
fn a_renewal_lapses_with_its_watch_and_counts_from_when_it_was_sent() {
    let (mut memory, mut session) = watching("a");
    skip(&mut memory, 100);
    let (id, request) = renewal(&memory, &mut session);
    assert_eq!(session.guards_lapse_us(id), Some(308_000_000));
    wait(&mut memory, &mut session, 100);
    memory.answer(&mut session, id, request);
    session.receive(BLOCK);
    let (id, _) = session.poll_request(&memory).unwrap();
    assert_eq!(session.guards_lapse_us(id), Some(408_000_000));
}

#[test]
fn a_renewal_does_not_cover_a_watch_that_it_has_overtaken() {
    for is_answered_first in [false, true] {
        let (mut memory, mut session) = watching("a");
        skip(&mut memory, 10);
        session.receive(b"WATCH c\r\n");
        let watch = session.poll_request(&memory).unwrap();
        skip(&mut memory, 100);
        let mut requests = [watch, renewal(&memory, &mut session)];
        requests.rotate_left(is_answered_first.into());
        requests.into_iter().for_each(|(id, request)| memory.answer(&mut session, id, request));
        session.receive(BLOCK);
        let (id, _) = session.poll_request(&memory).unwrap();
        assert_eq!(session.guards_lapse_us(id), Some(318_000_000));
    }
}

#[test]
fn a_renewal_delays_no_command_and_does_not_count_for_later_watches() {
    let (mut memory, mut session) = watching("c");
    skip(&mut memory, 100);
    let (id, request) = renewal(&memory, &mut session);
    assert_eq!(ask(&mut memory, &mut session, b"UNWATCH\r\nSET c 1\r\nWATCH a\r\n"), "+OK");
    memory.answer(&mut session, id, request);
    wait(&mut memory, &mut session, 600);
    assert_eq!(ask(&mut memory, &mut session, BLOCK), "+OK");
}
