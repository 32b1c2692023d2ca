//! However many subscriptions a node has, a session does only its budget's worth of work on them at a time.

use skein_commands::script::{Execution, Next, ScriptHost, rerun};
use skein_commands::{Request, Session};
use skein_data::script::Source;
use skein_data::{Key, Record, ShardTime, SlotMap};

use crate::memory::Memory;
use crate::turns::{ask, send};

const BUDGET_BYTES: isize = 128 << 10;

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
    let memory = &mut Memory::default();
    let _subscriber = subscriber(memory, "PSUBSCRIBE", patterns());
    let (replies, turns, _) = measure(memory, &format!("MULTI ; {}EXEC", "PUBLISH 999 m ; ".repeat(200)));
    assert!(replies.ends_with(&":3 ".repeat(200)) && turns > 20, "{turns}");
    let (replies, turns, _) = measure(memory, &format!("PUBLISH {} m", "5".repeat(4_000)));
    assert!(replies == ":3 " && turns > 20, "{turns}");
}

#[test]
fn a_script_that_counts_many_receivers_runs_in_the_background() {
    let memory = &mut Memory::default();
    let _subscriber = subscriber(memory, "PSUBSCRIBE", patterns());
    let script = |sum: &str| {
        format!(
            "EVAL \"local n = 0 for i = 1, 100 do {sum} redis.call('PUBLISH', '999', 'm') end return n\" 0"
        )
    };
    assert!(matches!(measure(memory, &script("n = n +")), (sum, _, true) if sum == ":300 "));
    assert!(matches!(measure(memory, &script("")), (_, _, false)), "a reply that is dropped needs no count");
}

#[test]
fn listing_channels_is_spread_over_turns_and_has_a_limit() {
    let memory = &mut Memory::default();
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
fn only_the_clients_node_runs_a_script_that_uses_a_count() {
    let (mut memory, mut session) = (Memory::default(), Session::new(1));
    ask(&mut memory, &mut session, "SET a 5");
    memory.guesses = Some(memory.records.clone());
    send(&mut session, "EVAL \"return redis.call('INCR', 'a') == 1 and redis.call('PUBLISH', 'a', 'm')\" 0");
    let Some((_, Request::Run(attempt))) = session.poll_request(&memory) else { panic!() };
    let program = attempt.program.expect("on this guess it counts nothing");
    assert!(rerun(&program, &Leader(Memory::default()), 0, u64::MAX).steps.is_none());

    memory.guesses = Some(Default::default());
    let next = Execution::new((*program).clone(), &memory).run(&memory, &mut 0);
    assert!(matches!(next, Next::Commit(attempt) if attempt.program.is_none()));
}
