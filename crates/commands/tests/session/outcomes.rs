//! `OUTCOME … WITHREPLY` says what `EXEC` has said.

use proptest::prelude::*;
use proptest::sample::select;
use skein_commands::{Request, Session};
use skein_data::{Level, TokenUse};

use crate::memory::Memory;
use crate::turns::{ask, send};

/// One of each shape that a token can save, and some that decline or fail.
const COMMANDS: &[&str] = &[
    "REQUIRE s EXISTS ELSE gone",
    "HGETALL h",
    "HSCAN h 0 MATCH f*",
    "ECHO hello",
    "PUBSUB NUMSUB x y",
    "XREAD STREAMS x 0",
    "XREADGROUP GROUP g w STREAMS x >",
    "SET s 1",
    "GET s",
    "SET s 2 NX",
    "MGET s n",
    "DEL n s",
    "TYPE h",
    "LPOP l",
    "SMEMBERS none",
    "ZRANGE z 0 -1 WITHSCORES",
    "LPOP none 2",
    "ZMPOP 1 z MIN",
    "MSETNX n 1 m 2",
    "EVAL \"return {redis.call('INCR', 'n'), redis.call('GET', 's')}\" 0",
    "PUBSUB CHANNELS",
    "MSET n 1 m 2",
    "TTL h",
    "HKEYS h",
    "XINFO GROUPS x",
    "XINFO STREAM x FULL",
    "RENAME n m",
    "LMOVE l r LEFT LEFT",
    "SELECT 0",
    "REQUIRE n LE 1",
    "XGROUP SETID x nobody 0",
    "EVAL \"redis.call('REQUIRE', 'n', 'ABSENT', 'ELSE', 'counted')\" 0",
    "EVAL \"redis.call('ADD', 'h', 1)\" 0",
];

const SETUP: &str =
    "SET s 0 ; HSET h f 1 g 2 ; RPUSH l 1 2 ; ZADD z 1 a 2 b ; XADD x 1 f v ; XGROUP CREATE x g 0";

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn the_saved_reply_is_that_of_exec(
        commands in prop::collection::vec(select(COMMANDS), 0..6),
        protocol in 2..=3,
    ) {
        let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
        let block = String::from_iter(commands.iter().map(|command| format!(" ; {command}")));
        ask(memory, session, &format!("{SETUP} ; HELLO {protocol} ; MULTI ; ONCE t SENT 0{block}"));
        let reply = ask(memory, session, "EXEC");
        let outcome = if reply.starts_with('*') { "COMMITTED" } else { "ABORTED" };
        prop_assert_eq!(ask(memory, session, "OUTCOME t SENT 0 WITHREPLY"), format!("*2 +{outcome} {reply}"));
    }
}

#[test]
fn layouts_keep_their_encoding() {
    let layout = |commands: &[&str]| {
        let (memory, session) = (&Memory::default(), &mut Session::new(1));
        send(session, &format!("MULTI ; ONCE t SENT 0 ; {} ; EXEC", commands.join(" ; ")));
        let Some((_, Request::Run(attempt))) = session.poll_request(memory) else { panic!() };
        let TokenUse::OnceWithLayout { layout, .. } = attempt.transaction.token.unwrap().purpose else {
            panic!()
        };
        String::from_iter(layout.iter().map(|byte| format!("{byte:02x}")))
    };
    assert_eq!(layout(&["REQUIRE a GE 1", "ADD a -1", "SET b 1"]), "00070103");
    // A block whose scripts guess would go out as a fetch, without its token.
    let all = COMMANDS
        .iter()
        .copied()
        .filter(|it| !["EVAL", "ZMPOP", "MSETNX", "RENAME", "LMOVE"].iter().any(|name| it.starts_with(name)));
    assert_eq!(
        layout(&Vec::from_iter(all)),
        "000004676f6e6501010102010102010102662a000101030b24350d0a68656c6c6f0d0a00010402017801790201050001\
        01780101060101670101780001010701010801010901010a02010b02010c01010e01010f010110010111010115010107\
        02010d01010100010105030201050203010700010701010600066e6f626f6479010178000101"
    );
    assert_eq!(
        layout(&["EVAL \"return 1\" 0", "ZMPOP 1 {t} MIN", "MSETNX {t} 1 {t}2 1", "LMOVE {t} {t} LEFT LEFT"]),
        "011401011201010804010e0101"
    );
}

#[test]
fn a_token_of_level_3_answers_a_resend_at_level_4_and_has_no_reply() {
    let (memory, session) =
        (&mut Memory { level: Some(Level::OLDEST), ..Memory::default() }, &mut Session::new(1));
    let block = "MULTI ; ONCE t SENT 0 ; INCR n ; EXEC";
    let first = ask(memory, session, block);
    assert!(
        ask(memory, session, "EVAL \"redis.call('REQUIRE', 'n', 'ABSENT', 'ELSE', 'x')\" 0")
            .contains("level")
    );
    memory.level = None;
    assert_eq!(ask(memory, session, block), first);
    assert!(
        ask(memory, session, "OUTCOME t SENT 0 WITHREPLY")
            .starts_with("*2 +COMMITTED -ERR the reply was not saved")
    );
}

/// Nodes activate a level at different moments.
#[test]
fn a_token_of_level_4_answers_a_resend_at_level_3() {
    let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
    let block = "MULTI ; ONCE t SENT 0 ; INCR n ; EXEC";
    let first = ask(memory, session, block);
    memory.level = Some(Level::OLDEST);
    assert_eq!(ask(memory, session, block), first);
}
