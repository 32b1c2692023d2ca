//! Blocking commands.

use skein_commands::{Request, Session};
use skein_data::Level;

use crate::memory::Memory;
use crate::turns::{ask, send};

#[test]
fn a_blocked_consumer_sends_no_write_until_it_has_seen_an_entry() {
    for level in [Level::OLDEST, Level::NEWEST] {
        let (memory, other) = (&mut Memory { level: Some(level), ..Memory::default() }, &mut Session::new(2));
        ask(
            memory,
            other,
            "XADD s 1 f v ; XGROUP CREATE s a 0 ; XGROUP CREATE s g $ ; XGROUP CREATE t g $ MKSTREAM",
        );
        ask(memory, other, "XADD s 2 f v ; XDEL s 2");
        let (session, read) = (&mut Session::new(1), "XREADGROUP GROUP g w NOACK BLOCK 0 STREAMS");
        send(session, &format!("{read} s t > >"));
        let Some((id, Request::Run(look))) = session.poll_request(memory) else { panic!() };
        assert!(!look.transaction.writes(), "level {level}");
        memory.answer(session, id, Request::Run(look));
        let Some((id, Request::Wait { keys, .. })) = session.poll_request(memory) else { panic!() };
        assert_eq!(keys.len(), 2);
        ask(memory, other, "XADD t 3 f v");
        session.end_wait(id, 0);
        assert_eq!(ask(memory, session, "PING"), "*1 *2 $1 t *1 *2 $3 3-0 *2 $1 f $1 v +PONG");
        assert!(ask(memory, session, &format!("{read} s u > >")).starts_with("-NOGROUP No such key 'u'"));
    }
}

#[test]
fn a_long_pipeline_of_pops_is_answered_in_order_however_long_it_has_waited() {
    let memory = &mut Memory::default();
    memory.window.now_ms = 500;
    let elements = String::from_iter((1..=30).map(|n| format!(" e{n:02}")));
    let pops = ["BLPOP none q 0 ; CLIENT GETNAME ; INCR n"; 30].join(" ; ");
    let expected = String::from_iter((1..=30).map(|n| format!(" *2 $1 q $3 e{n:02} $-1 :{n}")));
    assert_eq!(
        ask(memory, &mut Session::new(1), &format!("RPUSH q{elements} ; {pops}")),
        format!(":30{expected}")
    );
}
