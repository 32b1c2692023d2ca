//! A run of plain parts agrees with replaying them one by one, whatever the data.

use proptest::prelude::*;
use proptest::sample::select;
use skein_data::script::Expected;
use skein_data::{Condition, Decided, Key, MapStore, Op, Output, Part, PlainRun, Rejection, Step, Timestamp};
use skein_data::{Token, TokenUse, TokenWindow, Verdict, Write, certify, replay};

use crate::{Database, any_database, any_op, set, transaction};

/// A part with its encoding, and with its own verdict first.
struct Logged {
    part: Part,
    bytes: Vec<u8>,
    verdicts: Vec<Verdict>,
    timestamp: Timestamp,
}

impl Logged {
    fn replay(&self, database: &mut Database) -> Option<Vec<Write>> {
        let (Self { part, verdicts, timestamp, .. }, window) = (self, database.window);
        let mut applied = replay(u64::MAX, &verdicts[0], part, window, *timestamp, &database.records)?;
        applied.settle(part, window, verdicts);
        database.records.write(applied.writes.clone());
        (applied.verdict == verdicts[0]).then_some(applied.writes)
    }
}

/// Votes on each part after the earlier ones. With each comes the verdict of another shard.
fn log(mut database: Database, parts: Vec<(Part, Verdict)>) -> Vec<Logged> {
    let deliver = |((part, other), counter): ((Part, Verdict), u64)| {
        let verdicts = vec![certify(&part, database.window, &database.records), other];
        let (bytes, timestamp) =
            (postcard::to_stdvec(&part).expect("it can be encoded"), Timestamp { counter, shard: 1 });
        let logged = Logged { part, bytes, verdicts, timestamp };
        logged.replay(&mut database).expect("the vote stands");
        logged
    };
    parts.into_iter().zip(100..).map(deliver).collect()
}

fn run_of<'a>(log: &'a [Logged], window: &'a TokenWindow, is_certified: bool) -> PlainRun<'a> {
    let mut run = PlainRun::with_capacity(0);
    _ = log.iter().all(|Logged { bytes, verdicts, timestamp, .. }| {
        run.push(
            bytes,
            Decided { voted: &verdicts[0], verdicts, window, timestamp: *timestamp, is_certified },
        )
    });
    run
}

fn any_part() -> impl Strategy<Value = (Part, Verdict)> {
    let seen = || select(vec![Output::Nil, Output::String("1".into()), Output::Integer(1)]);
    let expect =
        || prop_oneof![Just(Expected::Success), seen().prop_map(Expected::Output)].prop_map(Op::Expect);
    let is_plain = |op: &Op| matches!(op, Op::Require(_) | Op::Set(_) | Op::Add(_));
    let ops = prop_oneof![
        20 => any_op().prop_filter("plain", is_plain).prop_map(|op| vec![op]),
        3 => expect().prop_map(|expect| vec![Op::Get, expect]),
        2 => seen().prop_map(|output| vec![Op::Return(output)]),
        1 => (any_op(), expect()).prop_map(|(op, expect)| vec![op, expect]),
        1 => any_op().prop_map(|op| vec![op]),
    ];
    let names = select(&[
        "a",
        "b",
        "c",
        "a key that is so long that a step after another with the same one leaves it out",
    ]);
    let purpose =
        select(&[TokenUse::Once { fingerprint: 1 }, TokenUse::Once { fingerprint: 2 }, TokenUse::Outcome]);
    let token = (select(&["a", "b", "c"]), purpose).prop_map(|(name, purpose)| Token {
        key: Key::token(name),
        sent_ms: None,
        purpose,
    });
    let other = select(vec![
        Verdict::Yes(vec![]),
        Verdict::Yes(vec![]),
        Verdict::No(Rejection::Conflict),
        Verdict::Moved,
    ]);
    (prop::collection::vec((names, ops), 0..4), prop::option::of(token), other).prop_map(
        |(steps, token, other)| {
            let steps = steps.into_iter().flat_map(|(name, ops)| ops.into_iter().map(move |op| (name, op)));
            (Part { token, ..transaction(steps).into() }, other)
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3_000))]

    #[test]
    fn a_run_gets_through_all_its_parts_with_the_writes_of_a_replay(
        mut database in any_database(),
        parts in prop::collection::vec(any_part(), 1..8),
        is_certified: bool,
    ) {
        let log = log(database.clone(), parts);
        let run = run_of(&log, &database.window, is_certified);
        let (parts, by_run) = (run.parts(), run.replay_on(&database.records));
        prop_assert_eq!(Some(by_run), log[..parts].iter().map(|it| it.replay(&mut database)).collect());
    }

    #[test]
    fn on_other_data_a_run_gets_no_further_than_a_replay(
        voted_on in any_database(),
        mut database in any_database(),
        parts in prop::collection::vec(any_part(), 1..8),
    ) {
        let log = log(voted_on, parts);
        let by_run = run_of(&log, &database.window, false).replay_on(&database.records);
        let replayed = log[..by_run.len()].iter().map(|it| it.replay(&mut database)).collect();
        prop_assert_eq!(Some(by_run), replayed);
    }
}

#[test]
fn a_booking_is_plain_also_as_a_script_and_reads_each_key_once_in_a_run() {
    let token =
        |name: u32| Token { key: Key::token(name.to_string()), sent_ms: Some(7), purpose: TokenUse::Outcome };
    let booking = |number: u32, seat| {
        let mut part = Part::from(transaction([
            ("fare", Op::Get),
            ("fare", Op::Expect(Expected::Output(Output::Nil))),
            (seat, Op::Require(Condition::Absent)),
            (seat, set(number)),
            ("sold", Op::Add(1)),
            ("record", set("x".repeat(200))),
        ]));
        part.steps.push(Step { position: 9, key: Key::data("record"), op: Op::Return(Output::Integer(1)) });
        part.token = Some(Token { purpose: TokenUse::Once { fingerprint: u128::MAX }, ..token(number) });
        (part, Verdict::Yes(Vec::new()))
    };
    let database = Database::default();
    let log = log(database.clone(), vec![booking(1, "1A"), booking(2, "1B")]);
    for (is_certified, read) in [(false, &["fare", "1A", "sold", "1", "1B", "2"][..]), (true, &["sold"])] {
        let mut run = run_of(&log, &database.window, is_certified);
        run.give(|keys, wanted| {
            let names = (0..keys.len()).filter(|&at| wanted.contains(at)).map(|at| &keys[at].name[..]);
            assert!(names.eq(read.iter().map(|name| name.as_bytes())));
        });
        assert_eq!((run.parts(), run.replay()), (2, 0), "it was given no record");
    }
}
