//! A command reads and changes the state of its connection and its node when it runs, however early it has arrived.

use skein_commands::{Request, RequestId, Session};
use skein_data::{Blob, Publication, Rights};

use crate::memory::Memory;

pub fn send(session: &mut Session, pipeline: &str) {
    session.receive((pipeline.replace(" ; ", "\r\n") + "\r\n").as_bytes());
}

fn replies(session: &mut Session) -> String {
    let text = String::from_utf8_lossy(session.output()).replace("\r\n", " ");
    session.consume(session.output().len());
    text.trim_end().into()
}

pub fn ask(memory: &mut Memory, session: &mut Session, pipeline: &str) -> String {
    send(session, pipeline);
    memory.serve(session);
    replies(session)
}

/// Sends a pipeline, and leaves its first request unanswered.
fn start(memory: &Memory, session: &mut Session, pipeline: &str) -> (RequestId, Request) {
    send(session, pipeline);
    let request = session.poll_request(memory).expect("it needs the node");
    assert_eq!(session.poll_request(memory), None);
    request
}

fn finish(memory: &mut Memory, session: &mut Session, (id, request): (RequestId, Request)) -> String {
    memory.answer(session, id, request);
    memory.serve(session);
    replies(session)
}

const OTHER_LOGINS: [&str; 2] = ["AUTH monitor secret", "HELLO 3 AUTH monitor secret"];

#[test]
fn a_login_lasts_as_long_as_the_work_that_it_has_admitted() {
    for work in
        ["GET a", "BLPOP jobs 0 ; SET a 1", "MULTI ; SET a 1 ; EXEC", "ASYNC 1 ; SET a 1", "SUBSCRIBE c"]
    {
        for change in OTHER_LOGINS.into_iter().chain(["RESET", "MULTI ; RESET"]) {
            let (mut memory, mut session) = (Memory::default(), Session::locked(1));
            start(&memory, &mut session, &format!("HELLO 3 AUTH read-write secret ; {work} ; {change}"));
            assert!(!session.has_stale_login(&memory));
            memory.removed = Some(Rights::ReadWrite);
            assert!(session.has_stale_login(&memory), "{work} ; {change}");
        }
    }
}

#[test]
fn a_login_lasts_as_long_as_its_subscriptions() {
    for (kind, change) in ["", "P", "S"].into_iter().flat_map(|kind| OTHER_LOGINS.map(|it| (kind, it))) {
        let (memory, session) = (&mut Memory::default(), &mut Session::locked(1));
        ask(memory, session, &format!("HELLO 3 AUTH read-write secret ; {kind}SUBSCRIBE c"));
        assert!(ask(memory, session, change).starts_with("-ERR this connection has subscriptions"));
        assert_eq!(ask(memory, session, "ACL WHOAMI"), "$10 read-write");
        memory.removed = Some(Rights::ReadWrite);
        assert!(session.has_stale_login(memory), "{kind}SUBSCRIBE ; {change}");
        ask(memory, session, &format!("{kind}UNSUBSCRIBE ; AUTH admin secret"));
        assert!(!session.has_stale_login(memory));
    }
}

#[test]
fn a_message_is_a_push_until_the_change_of_protocol_is_answered() {
    for (work, change) in
        ["GET a", "ASYNC 1 ; GET a"].into_iter().flat_map(|it| [(it, "RESET"), (it, "HELLO 2")])
    {
        let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
        ask(memory, session, "HELLO 3 ; SUBSCRIBE c");
        start(memory, session, &format!("{work} ; {change}"));
        session.deliver(
            &Publication { channel: Blob::new(b"c"), is_sharded: false, message: Blob::new(b"m") },
            None,
        );
        assert_eq!(replies(session), ">3 $7 message $1 c $1 m", "{work} ; {change}");
    }
}

#[test]
fn reset_ends_the_subscriptions_in_the_same_step_as_the_login() {
    let (memory, session) = (&mut Memory::default(), &mut Session::locked(1));
    ask(memory, session, "HELLO 3 AUTH admin secret ; SUBSCRIBE c");
    send(session, "RESET");
    assert_eq!(session.poll_request_within(memory, &mut 1), None);
    assert!(session.awaits_login() && memory.subscribers.is_empty());
}

#[test]
fn at_level_3_subscribers_are_counted_when_the_command_runs() {
    let (memory, listener, session) = (
        &mut Memory { level: Some(skein_data::Level::OLDEST), ..Memory::default() },
        &mut Session::new(1),
        &mut Session::new(2),
    );
    for (command, counted) in
        [("PUBLISH c m", ":0"), ("SPUBLISH c m", ":0"), ("PUBSUB NUMSUB c", "*2 $1 c :0")]
    {
        ask(memory, listener, "SUBSCRIBE c ; SSUBSCRIBE c ; PSUBSCRIBE *");
        ask(memory, session, &format!("MULTI ; {command}"));
        ask(memory, listener, "RESET");
        assert_eq!(ask(memory, session, "EXEC"), format!("*1 {counted}"));

        for (pipeline, end) in
            [(command.into(), ""), (format!("MULTI ; {command} ; EXEC"), "+OK +QUEUED *1 ")]
        {
            ask(memory, listener, "SUBSCRIBE c ; SSUBSCRIBE c ; PSUBSCRIBE *");
            let first = start(memory, session, &format!("DBSIZE ; {pipeline}"));
            ask(memory, listener, "RESET");
            assert_eq!(finish(memory, session, first), format!(":0 {end}{counted}"));
        }
    }
    let own = ask(memory, listener, "HELLO 3 ; SUBSCRIBE c ; PUBSUB NUMSUB c ; PSUBSCRIBE * ; PUBLISH c m");
    assert!(own.ends_with("*2 $1 c :1 >3 $10 psubscribe $1 * :2 :2"), "{own}");

    let once = "MULTI ; ONCE t SENT 0 ; PUBLISH c m ; EXEC";
    assert!(ask(memory, session, once).ends_with("*2 +OK :2"));
    ask(memory, listener, "RESET");
    assert!(ask(memory, session, once).ends_with("*2 +OK :2"));
}

#[test]
fn a_block_uses_the_nodes_state_at_exec_and_in_order() {
    const SHA1: &str = "e0e1f9fabfc9d4800c877a703b823ac0578ff8db";
    let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
    for end in ["DISCARD", "RESET", "NOSUCH ; EXEC"] {
        let pipeline = format!("SCRIPT FLUSH ; MULTI ; SCRIPT LOAD \"return 1\" ; {end} ; EVALSHA {SHA1} 0");
        assert!(ask(memory, session, &pipeline).ends_with(" :1"), "only scripts are loaded at once");
    }
    let block = format!(
        "INCR a ; SCRIPT FLUSH ; SCRIPT EXISTS {SHA1} ; SCRIPT LOAD \"return 1\" ; EVALSHA {SHA1} 0 ; PING ; INCR a"
    );
    let expected = |first: u8| format!("*7 :{first} +OK *1 :0 $40 {SHA1} :1 +PONG :{}", first + 1);
    assert!(ask(memory, session, &format!("MULTI ; {block} ; EXEC")).ends_with(&expected(1)));
    assert_eq!(
        ask(memory, session, &format!("ASYNC 9 ; MULTI ; {block} ; EXEC")),
        format!("*2 :9 {}", expected(3))
    );
    assert!(ask(memory, session, "MULTI ; INFO ; ONCE t SENT 0 ; EXEC").contains("must be the first"));
    let long = format!("MULTI ; INFO ; {}EXEC", "PING ; ".repeat(10_000));
    assert!(ask(memory, session, &long).contains("too large"));
}

#[test]
fn a_connection_is_listed_as_it_is_and_not_as_it_will_be() {
    let (memory, session) = (&mut Memory::default(), &mut Session::locked(1));
    for later in ["HELLO 3 AUTH monitor secret", "CLIENT SETNAME later", "SUBSCRIBE c", "MULTI ; GET a"] {
        let row = ask(memory, session, &format!("RESET ; AUTH admin secret ; CLIENT INFO ; {later}"));
        for field in ["name= ", "flags=N", " sub=0", "multi=-1", "cmd=client", "user=admin", "resp=2"] {
            assert!(row.contains(field), "{later}: {row}");
        }
    }
}

#[test]
fn a_local_command_that_waits_holds_up_no_async_unit() {
    for local in ["SCRIPT LOAD \"return 1\"", "CLIENT ID", "CLIENT LIST", "INFO server", "PUBSUB CHANNELS"] {
        let (memory, session) = (&Memory::default(), &mut Session::new(1));
        start(memory, session, "BLPOP jobs 0");
        send(session, &format!("{local} ; ASYNC 7 ; RPUSH jobs x"));
        assert!(session.poll_request(memory).is_some(), "{local}");
    }
}

#[test]
fn loading_scripts_does_not_split_a_pipelines_transaction() {
    let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
    ask(memory, session, &["SCRIPT LOAD \"return 1\" ; INCR a"; 20].join(" ; "));
    assert_eq!(memory.transactions, 1);
}

#[test]
fn subscriptions_move_to_their_users_new_password() {
    let (memory, session) = (&mut Memory::default(), &mut Session::locked(1));
    ask(memory, session, "HELLO 3 AUTH admin secret ; SUBSCRIBE c");
    memory.password = Some(b"new");
    ask(memory, session, "AUTH admin new");
    assert!(!session.has_stale_login(memory));
}
