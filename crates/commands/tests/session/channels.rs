//! However many subscriptions a node has, a session does only its budget's worth of work on them at a time.
//!
//! It counts them itself at level 3. The simulator has the tests of leaders that count.

use skein_commands::script::{Execution, Next, ScriptHost, rerun};
use skein_commands::{Request, Session};
use skein_data::script::Source;
use skein_data::{Key, Level, Op, Record, ShardTime, SlotMap};

use crate::memory::Memory;
use crate::turns::{ask, send};

const BUDGET_BYTES: isize = 128 << 10;

fn at_level_3() -> Memory {
    Memory { level: Some(Level::OLDEST), ..Memory::default() }
}

fn subscriber(memory: &mut Memory, command: &str, names: impl Iterator<Item = String>) -> Session {
    let mut session = Session::new(1);
    names.for_each(|name| _ = ask(memory, &mut session, &format!("{command} {name}")));
    session
}

/// Returns the replies, how many budgets they took, and whether a background thread was needed.
fn measure(memory: &mut Memory, pipeline: &str) -> (String, usize, bool) {
    let (mut session, mut turns, mut was_slow, mut budget_bytes) = (Session::new(2), 0, false, 0);
    send(&mut session, pipeline);
    while budget_bytes <= 0 {
        (budget_bytes, turns) = (BUDGET_BYTES, turns + 1);
        while let Some((id, request)) = session.poll_request_within(memory, &mut budget_bytes) {
            was_slow |= matches!(request, Request::RunSlow(_));
            memory.answer(&mut session, id, request);
        }
    }
    (String::from_utf8_lossy(session.output()).replace("\r\n", " "), turns, was_slow)
}

fn patterns() -> impl Iterator<Item = String> {
    (0..1_000).map(|number| format!("{number}*"))
}

#[test]
fn counting_the_receivers_of_a_block_is_spread_over_turns() {
    let memory = &mut at_level_3();
    let _subscriber = subscriber(memory, "PSUBSCRIBE", patterns());
    let (replies, turns, _) = measure(memory, &format!("MULTI ; {}EXEC", "PUBLISH 999 m ; ".repeat(200)));
    assert!(replies.ends_with(&":3 ".repeat(200)) && turns > 20, "{turns}");
    let (replies, turns, _) = measure(memory, &format!("PUBLISH {} m", "5".repeat(4_000)));
    assert!(replies == ":3 " && turns > 20, "{turns}");
}

#[test]
fn a_script_that_counts_many_receivers_runs_in_the_background() {
    let memory = &mut at_level_3();
    let _subscriber = subscriber(memory, "PSUBSCRIBE", patterns());
    let script = |sum: &str| {
        format!(
            "EVAL \"local n = 0 for i = 1, 100 do {sum} redis.call('PUBLISH', '999:' .. i, 'm') end return n\" 0"
        )
    };
    assert!(matches!(measure(memory, &script("n = n +")), (sum, _, true) if sum == ":300 "));
    assert!(matches!(measure(memory, &script("")), (_, _, false)), "a reply that is dropped needs no count");
}

#[test]
fn listing_channels_is_spread_over_turns_and_has_a_limit() {
    let memory = &mut at_level_3();
    let name = |number: u32| format!("{number:04000}");
    let _subscriber = subscriber(memory, "SUBSCRIBE", (0..9_000).map(name));
    for pipeline in
        ["PUBSUB CHANNELS *[12]234", "MULTI ; PUBSUB CHANNELS x ; PUBSUB CHANNELS *[12]234 ; EXEC"]
    {
        let (replies, turns, _) = measure(memory, pipeline);
        assert!(
            replies.ends_with(&format!("*2 $4000 {} $4000 {} ", name(1234), name(2234))) && turns > 20,
            "{turns}"
        );
    }
    assert!(
        measure(memory, "MULTI ; ONCE t SENT 0 ; PUBSUB CHANNELS x ; EXEC ; PUBSUB NUMPAT")
            .0
            .ends_with(" :0 ")
    );
    let session = &mut Session::new(3);
    send(session, "PUBSUB CHANNELS x");
    assert_eq!(session.poll_request_within(memory, &mut { BUDGET_BYTES }), None);
    assert_eq!(ask(memory, session, "ASYNC 1 ; PUBSUB NUMPAT"), "*2 :1 :0 *0");
    assert!(measure(memory, "PUBSUB CHANNELS").0.contains("the limit is 32 MiB"));
    assert!(
        measure(memory, "SELECT 1 ; PUBSUB CHANNELS *1234 ; SELECT 0 ; PUBSUB NUMPAT").0.ends_with("+OK :0 ")
    );
}

/// A leader, which has the data and knows nothing of the subscribers of the client's node.
struct Leader(Memory);

impl Source for Leader {
    fn lookup(&self, _: &Key) -> Option<Option<Record>> {
        Some(None)
    }

    fn time(&self, _: &Key) -> Option<ShardTime> {
        None
    }

    fn slots(&self) -> &SlotMap {
        self.0.slot_map()
    }
}

#[test]
fn a_leader_uses_the_counts_of_the_clients_node_or_gives_up() {
    let (mut memory, mut session) = (at_level_3(), Session::new(1));
    ask(&mut memory, &mut session, "SET a 5");
    memory.guesses = Some(memory.records.clone());
    send(&mut session, "EVAL \"return redis.call('INCR', 'a') == 1 and redis.call('PUBLISH', 'a', 'm')\" 0");
    let Some((_, Request::Run(attempt))) = session.poll_request(&memory) else { panic!() };
    let program = attempt.program.expect("on this guess it counts nothing");
    assert!(rerun(&program, &Leader(Memory::default()), 0, u64::MAX).steps.is_none());

    memory.guesses = Some(Default::default());
    let _subscriber = subscriber(&mut memory, "SUBSCRIBE", ["a".to_owned()].into_iter());
    let next = Execution::new((*program).clone(), &memory).run(&memory, &mut 0);
    let Next::Commit(attempt) = next else { panic!() };
    let steps = rerun(&attempt.program.unwrap(), &Leader(Memory::default()), 0, u64::MAX).steps.unwrap();
    let counts = steps
        .iter()
        .filter_map(|step| if let Op::Publish(it) = &step.op { Some(it.receivers) } else { None });
    assert!(counts.eq([1]));
}

/// The counts that a leader gives a script whose first run took `n` to be 6 instead of 1.
fn leaders_counts(memory: &mut Memory, channels: &str) -> Option<Vec<u32>> {
    let session = &mut Session::new(9);
    ask(memory, session, "SET {a} 5");
    memory.guesses = Some(memory.records.clone());
    let publish = "sum = sum + redis.call('PUBLISH', '{a}' .. name, 'm')";
    let body = format!("for _, name in ipairs({{{channels}}}) do {publish} end");
    send(session, &format!("EVAL \"local n, sum = redis.call('INCR', '{{a}}'), 0 {body} return sum\" 0"));
    let Some((_, Request::Run(attempt))) = session.poll_request(memory) else { panic!() };
    let steps = rerun(&*attempt.program?, &Leader(Memory::default()), 0, u64::MAX).steps?;
    Some(
        steps
            .iter()
            .filter_map(|step| if let Op::Publish(it) = &step.op { Some(it.receivers) } else { None })
            .collect(),
    )
}

#[test]
fn a_leader_counts_for_many_channels_and_for_those_that_depend_on_the_data() {
    let memory = &mut at_level_3();
    assert_eq!(leaders_counts(memory, "'order:' .. n"), Some(vec![0]));

    let users = (0..1_000).map(|number| format!("{{a}}user:{number}"));
    let mut listener = subscriber(memory, "SUBSCRIBE", users);
    ask(
        memory,
        &mut listener,
        "SUBSCRIBE {a}order:1 ; PSUBSCRIBE *r:1 {a}order:[12] {a}order:1* {a}order:6* x*",
    );
    assert_eq!(leaders_counts(memory, "'order:' .. n, 'cart:' .. n"), Some(vec![4, 0]));
    let many = String::from_iter((20..60).map(|number| format!("'user:{number}',")));
    assert_eq!(leaders_counts(memory, &many), Some(vec![1; 40]));
    assert_eq!(leaders_counts(memory, "'user:' .. n"), None, "too many subscriptions are near");
}
