//! What a session costs: `cargo bench -p skein-commands`. Answers are canned, so no shard's work is counted.

use std::hint::black_box;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use skein_commands::script::{Attempt, ScriptCache, ScriptHost};
use skein_commands::{Member, NodeInfo, Request, Session};
use skein_data::{Answer, Op, Output, ShardId, SlotMap};

/// The allocator that nodes run with.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROUNDS: usize = 15;
const BOOKINGS_PER_READ: usize = 20;
const PACKET_BYTES: usize = 1_460;

struct Nobody;

static SCRIPTS: LazyLock<ScriptCache> = LazyLock::new(ScriptCache::default);

impl ScriptHost for Nobody {
    fn slot_map(&self) -> &SlotMap {
        static SLOTS: std::sync::LazyLock<SlotMap> = std::sync::LazyLock::new(|| SlotMap::even(1));
        &SLOTS
    }

    fn monotonic_us(&self) -> u64 {
        0
    }

    fn unix_us(&self) -> u64 {
        0
    }
}

impl NodeInfo for Nobody {
    fn id(&self) -> &str {
        "s0a"
    }

    fn role(&self) -> &str {
        "leader"
    }

    fn ballot(&self) -> u64 {
        0
    }

    fn http_address(&self) -> String {
        String::new()
    }

    fn scripts(&self) -> &ScriptCache {
        &SCRIPTS
    }

    fn members(&self, _: ShardId) -> Vec<Member> {
        Vec::new()
    }
}

/// Commands, one to a line, as client libraries send them.
fn encode(lines: &str) -> Vec<u8> {
    let command = |line: &str| {
        let words = line.split_whitespace();
        let header = format!("*{}\r\n", words.clone().count());
        words.fold(header, |text, word| text + &format!("${}\r\n{word}\r\n", word.len()))
    };
    lines.lines().map(command).collect::<String>().into()
}

fn booking() -> Vec<u8> {
    encode(&format!(
        "ASYNC 1000001
        MGET fare:{{t4711}} seat:{{t4711}}:3:512
        ASYNC 1000002
        MULTI
        ONCE {{t4711}}:9f2c41d07be35a68 SENT 1800000000000
        REQUIRE fare:{{t4711}} EQ 120
        REQUIRE seat:{{t4711}}:3:512 ABSENT
        REQUIRE wallet:{{w31415926}} GE 120
        SET seat:{{t4711}}:3:512 9f2c41d07be35a68
        ADD sold:{{t4711}}:3 1
        ADD wallet:{{w31415926}} -120
        ADD points:{{p31415926}} 12
        SET booking:{{t4711}}:9f2c41d07be35a68 {}
        EXEC",
        "x".repeat(200)
    ))
}

/// Feeds `input` to the session and answers its requests. Returns how many there were.
fn serve(session: &mut Session, input: &[u8]) -> usize {
    session.receive(input);
    let mut requests = 0;
    while let Some((id, Request::Run(Attempt { transaction, .. }))) = session.poll_request(&Nobody) {
        let reads = transaction.steps.iter().filter(|step| step.op == Op::Get);
        let outputs = reads.map(|step| (step.position, Output::String("120".into())));
        session.complete(id, Ok::<_, &str>(Answer::Committed(outputs.collect())));
        requests += 1;
    }
    session.consume(black_box(session.output()).len());
    requests
}

/// Prints the time that one of `count` things takes, when `round` does all of them.
fn measure(name: &str, count: usize, mut round: impl FnMut(&mut Session)) {
    let mut session = Session::new(1);
    let mut times: [Duration; ROUNDS] = std::array::from_fn(|_| {
        let start = Instant::now();
        round(&mut session);
        start.elapsed() / count as u32
    });
    times.sort();
    println!("{name}: median {:.2?}, from {:.2?} to {:.2?}", times[ROUNDS / 2], times[0], times[ROUNDS - 1]);
}

fn main() {
    let bookings = booking().repeat(BOOKINGS_PER_READ);
    measure("a booking", 1_000 * BOOKINGS_PER_READ, |session| {
        (0..1_000).for_each(|_| assert_eq!(serve(session, &bookings), 2 * BOOKINGS_PER_READ));
    });
    let pipeline = encode(&"SET key:000000123456 xxx\n".repeat(16));
    measure("a SET in a pipeline of 16", 16_000, |session| {
        (0..1_000).for_each(|_| assert_eq!(serve(session, &pipeline), 1));
    });
    let large = encode(&format!("MSET{}", format!(" key {}", "x".repeat(200)).repeat(10_000)));
    measure("an MSET of 10,000 keys, a packet at a time", 1, |session| {
        assert_eq!(large.chunks(PACKET_BYTES).map(|packet| serve(session, packet)).sum::<usize>(), 1);
    });
}
