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

/// See `journal/bugs/blocking-pops-split-a-pipeline.md`.
#[test]
#[should_panic(expected = "each read takes its own rounds")]
fn blocking_reads_of_a_full_stream_share_transactions() {
    let [adds, reads] =
        ["XADD s * f v ; ", "XREADGROUP GROUP g w COUNT 1 BLOCK 0 STREAMS s > ; "].map(|it| it.repeat(100));
    let (replies, transactions) = run(500, &format!("{adds}XGROUP CREATE s g 0 ; {reads}INCR n"));
    assert!(replies.ends_with(" :1"));
    assert!(transactions < 40, "each read takes its own rounds");
}

proptest! {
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
