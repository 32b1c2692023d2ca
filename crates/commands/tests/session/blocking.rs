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

/// The replies to a pipeline that has waited for `waited_ms`, after `setup`. Also how many transactions it has taken.
fn run(setup: &str, pipeline: &str, waited_ms: u64) -> (String, u64) {
    let memory = &mut Memory::default();
    ask(memory, &mut Session::new(2), setup);
    (memory.window.now_ms, memory.transactions) = (waited_ms, 0);
    (ask(memory, &mut Session::new(1), pipeline), memory.transactions)
}

#[test]
fn equal_pops_of_a_full_queue_share_their_rounds() {
    let fill = |each: &dyn Fn(u32) -> String| String::from_iter((1..=1_200).map(each));
    let setup = format!("RPUSH q{} ; ZADD z{}", fill(&|n| format!(" e{n}")), fill(&|n| format!(" {n} e{n}")));
    for pop in [
        "BLPOP q 0",
        "BRPOP none q 1",
        "BLMPOP 0 1 q LEFT COUNT 2",
        "BZPOPMIN z 0",
        "BZMPOP 0 1 z MAX COUNT 2",
    ] {
        let (replies, transactions) = run(&setup, &[pop; 600].join(" ; "), 0);
        // A `PING` keeps them apart.
        let singly = run(&setup, &[pop; 600].join(" ; PING ; "), 0).0.replace(" +PONG", "");
        assert!(replies == singly && transactions == 9, "{pop} takes {transactions}");
    }
}

#[test]
fn pops_take_no_more_than_they_have_counted_and_the_next_one_blocks() {
    let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
    ask(memory, &mut Session::new(2), "RPUSH q 1 2 3");
    send(session, &format!("{} ; INCR n", ["BLPOP q 0"; 5].join(" ; ")));
    for (steps, meanwhile) in [(1, "PING"), (1, "PING"), (3, "LPOP q"), (1, "PING")] {
        let Some((id, Request::Run(attempt))) = session.poll_request(memory) else { panic!() };
        assert_eq!(attempt.transaction.steps.len(), steps);
        ask(memory, &mut Session::new(2), meanwhile);
        memory.answer(session, id, Request::Run(attempt));
    }
    assert!(matches!(session.poll_request(memory), Some((_, Request::Wait { .. }))));
    assert_eq!(session.output(), b"*2\r\n$1\r\nq\r\n$1\r\n2\r\n*2\r\n$1\r\nq\r\n$1\r\n3\r\n");
}

#[test]
fn pops_whose_replies_are_too_large_together_run_singly() {
    let memory = &mut Memory::default();
    (0..9).for_each(|_| _ = crate::fetching::ask(memory, &["RPUSH", "q", &"x".repeat(1_000_000)]));
    let replies = ask(memory, &mut Session::new(1), &["BLPOP q 0"; 9].join(" ; "));
    assert_eq!(replies.matches("*2 $1 q $1000000 x").count(), 9);
}

#[test]
fn commands_about_the_node_cost_a_long_pipeline_no_rounds() {
    for command in ["CLIENT ID", "CLIENT SETNAME a ; CLIENT GETNAME", "INFO skein", "CLIENT LIST ID 9"] {
        for write in ["INCR n", "MULTI ; REQUIRE q EXISTS ; INCR n ; EXEC"] {
            let pipeline = vec![format!("{write} ; {command}"); 100].join(" ; ");
            let [fresh, behind] = [0, 500].map(|waited_ms| run("SET q 1", &pipeline, waited_ms));
            assert!(fresh.0 == behind.0 && fresh.1 == 100 && behind.1 == 1, "{command}: {}", behind.1);
        }
    }
}

#[test]
fn no_write_passes_a_command_that_acts_on_other_clients() {
    for command in ["CLIENT KILL ID 9", "CLIENT UNBLOCK 9"] {
        assert_eq!(run("PING", &vec![format!("INCR n ; {command}"); 100].join(" ; "), 500).1, 100);
    }
}
