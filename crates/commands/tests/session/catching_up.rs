//! A pipeline that has fallen behind takes few rounds, and gets the replies that it would have got anyway.

use proptest::prelude::*;
use proptest::sample::select;
use skein_commands::{Request, Session};
use skein_data::Level;

use crate::memory::Memory;
use crate::turns::{ask, send};

/// Returns the replies to a pipeline that has waited so long, and how many transactions it takes.
fn run(waited_ms: u64, pipeline: &str) -> (String, u64) {
    let memory = &mut Memory::default();
    memory.window.now_ms = waited_ms;
    (ask(memory, &mut Session::new(1), pipeline), memory.transactions)
}

fn assert_catches_up(commands: &str) {
    let numbers = String::from_iter((0..300).map(|number| format!(" {number} {number}")));
    let pipeline = format!("RPUSH q {numbers} ; ZADD z {numbers} ; {} ; INCR n", [commands; 300].join(" ; "));
    let (replies, transactions) = run(500, &pipeline);
    assert_eq!(replies, run(0, &pipeline).0);
    assert!(transactions < 40, "{commands}: {transactions}");
}

#[test]
fn commands_about_the_node_cost_a_long_pipeline_no_rounds() {
    for command in ["PUBSUB NUMPAT", "CLIENT SETNAME a ; CLIENT GETNAME", "INFO keyspace", "CLIENT LIST ID 9"]
    {
        assert_catches_up(&format!("{command} ; INCR n"));
        assert_catches_up(&format!("{command} ; MULTI ; REQUIRE q EXISTS ; INCR n ; EXEC"));
    }
}

#[test]
fn blocking_pops_of_full_queues_share_transactions() {
    let pops = ["BLPOP q 0", "BRPOP none q 0 ; INCR n", "BLMPOP 0 1 q LEFT COUNT 2", "BZPOPMIN z 0"];
    let others = ["BZMPOP 0 1 z MAX", "BLMOVE q r LEFT LEFT 0", "RPUSH r x ; BLPOP r 0"];
    pops.into_iter().chain(others).for_each(assert_catches_up);
}

fn with_stream(entries: usize, commands: &str) -> String {
    let adds = String::from_iter((1..=entries).map(|id| format!("XADD s {id} f v ; ")));
    format!("{adds}XGROUP CREATE s g 0 ; XGROUP CREATE t g 0 MKSTREAM ; {commands} ; INCR n")
}

#[test]
fn blocking_reads_of_a_full_stream_share_transactions() {
    let own = ["COUNT 1 BLOCK 0 STREAMS s >", "COUNT 2 BLOCK 0 STREAMS t s > >"];
    let own = own.map(|rest| format!("XREADGROUP GROUP g w {rest}"));
    for read in [&own[0][..], &own[1], "XREAD COUNT 1 BLOCK 0 STREAMS t s $ 7"] {
        // A deletion makes the lag unknown.
        for first in ["PING", "XDEL s 50"] {
            let pipeline = with_stream(201, &format!("{first} ; {}", [read; 100].join(" ; ")));
            let (replies, transactions) = run(500, &pipeline);
            assert!(replies.ends_with(" :1") && replies == run(0, &pipeline).0);
            assert!(transactions < 40, "each read takes its own rounds: {read}");
        }
    }
}

proptest! {
    #[test]
    fn catching_up_changes_no_reply_about_streams(commands in prop::collection::vec(select(&[
        "XREADGROUP GROUP g w COUNT 1 BLOCK 0 STREAMS s >", "XREADGROUP GROUP g v COUNT 3 BLOCK 0 STREAMS s >",
        "XREADGROUP GROUP g w COUNT 1 BLOCK 0 STREAMS t s > >", "XREADGROUP GROUP g w BLOCK 0 STREAMS s u > >",
        "XREAD COUNT 1 BLOCK 0 STREAMS s 8", "XREAD COUNT 2 BLOCK 0 STREAMS s n 8 0", "XDEL s 9", "XTRIM s MAXLEN 6",
        "XADD t 1-* f v", "XGROUP SETID s g 17", "INCR n", "RPUSH a 1 ; BLPOP a 0",
    ][..]), 20..60)) {
        let pipeline = with_stream(20, &commands.join(" ; "));
        assert_eq!(run(500, &pipeline).0, run(0, &pipeline).0);
    }

    #[test]
    fn catching_up_changes_no_reply(commands in prop::collection::vec(select(&[
        "RPUSH a 1 2 3", "RPUSH b 4 5 6 7", "LPUSH a 8", "BLPOP a b 0", "BRPOP b a 0", "BLMPOP 0 2 a b LEFT COUNT 2", "LPOP a",
        "BLMOVE b a LEFT LEFT 0", "BRPOPLPUSH b n 0", "DEL a", "INCR n", "INCR b", "BLPOP n b 0", "CLIENT ID", "PING",
        "MULTI ; REQUIRE a EXISTS ; LPOP a ; EXEC", "WATCH a",
    ][..]), 20..60)) {
        let pipeline = format!("RPUSH b 1 2 3 4 5 6 7 8 9 ; {}", commands.join(" ; "));
        assert_eq!(run(500, &pipeline).0, run(0, &pipeline).0);
    }
}

#[test]
fn a_blocked_consumer_sends_no_write_until_it_has_seen_an_entry() {
    for level in [Level::GROUPS, Level::THIRD] {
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
fn the_count_for_a_pop_that_is_refused_meanwhile_takes_no_other_answer() {
    let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
    ask(memory, &mut Session::new(2), "RPUSH q a b c ; SET n 7");
    memory.window.now_ms = 500;
    send(session, &["BLPOP q 0 ; GET n"; 10].join(" ; "));
    let Some((id, count)) = session.poll_request(memory) else { panic!() };
    session.refuse_writes("it stops");
    memory.answer(session, id, count);
    assert_eq!(ask(memory, session, "PING"), format!("{}+PONG", "-REFUSED it stops $1 7 ".repeat(10)));
}
