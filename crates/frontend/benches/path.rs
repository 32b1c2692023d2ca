//! What each stage from the parser to the store costs: `cargo bench -p skein-frontend [-- NAME]`. The data is canned, and
//! caches are warmer than in a node.

use std::collections::VecDeque;
use std::hint::black_box;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use skein_commands::script::{ScriptCache, ScriptHost};
use skein_commands::{Member, NodeInfo, Request, RequestId, Session};
use skein_data::{Answer, Key, Op, Output, Record, ShardId, SlotMap, Space, Timestamp, TokenWindow};
use skein_data::{Value, Version, View, replay};
use skein_protocol::Prepared;

/// The allocator that nodes run with.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROUNDS: usize = 15;
const BOOKINGS_PER_READ: usize = 20;
const IN_FLIGHT: usize = 400;
const PACKET_BYTES: usize = 1_460;

struct Nobody;

static SCRIPTS: LazyLock<ScriptCache> = LazyLock::new(ScriptCache::default);

static SLOTS: LazyLock<SlotMap> = LazyLock::new(|| SlotMap::even(1));

/// Seats and tokens are free, and every other key has 120.
impl View for Nobody {
    fn get(&self, key: &Key) -> Option<Record> {
        (key.space == Space::Data && !key.name.starts_with(b"seat")).then(|| Record {
            value: Value::String("120".into()),
            version: Version::default(),
            deadline_ms: None,
        })
    }
}

impl ScriptHost for Nobody {
    fn slot_map(&self) -> &SlotMap {
        &SLOTS
    }

    fn stored(&self, key: &Key) -> Option<Option<Record>> {
        Some(self.get(key))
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

/// A command, as client libraries send it.
fn command<'a>(words: impl Iterator<Item = &'a str> + Clone) -> String {
    let header = format!("*{}\r\n", words.clone().count());
    words.fold(header, |text, word| text + &format!("${}\r\n{word}\r\n", word.len()))
}

/// Commands, one to a line.
fn encode(lines: &str) -> Vec<u8> {
    lines.lines().map(|line| command(line.split_whitespace())).collect::<String>().into()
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

fn script_booking() -> Vec<u8> {
    let source = include_str!("../../../testing/kestrel/src/drive/booking.lua");
    let mut session = Session::new(0);
    session.receive(command(["SCRIPT", "LOAD", source].into_iter()).as_bytes());
    assert!(session.poll_request(&Nobody).is_none());
    encode(&format!(
        "ASYNC 1000002
        MULTI
        ONCE {{t4711}}:9f2c41d07be35a68 SENT 1800000000000
        EVALSHA {} 4 fare:{{t4711}} seat:{{t4711}}:3:512 sold:{{t4711}}:3 booking:{{t4711}}:9f2c41d07be35a68 \
            wallet:{{w31415926}} points:{{p31415926}} 9f2c41d07be35a68 {}
        EXEC",
        String::from_utf8_lossy(session.output()).lines().nth(1).expect("the reply is its SHA-1"),
        "x".repeat(200)
    ))
}

/// A session, and the requests that it has made.
struct Client {
    session: Session,
    in_flight: VecDeque<(RequestId, Prepared)>,
}

impl Client {
    /// Feeds `input` to the session, and answers all but the last `waiting` requests. Returns how many it has made.
    fn serve(&mut self, input: &[u8], waiting: usize) -> usize {
        self.session.receive(input);
        let before = self.in_flight.len();
        while let Some((id, Request::Run(attempt))) = self.session.poll_request(&Nobody) {
            let mut request = Prepared::new(attempt.transaction, &SLOTS);
            attempt.program.into_iter().for_each(|program| request.attach_program(program));
            request.encode();
            self.in_flight.push_back((id, request));
        }
        let requests = self.in_flight.len() - before;
        for (id, request) in self.in_flight.drain(..self.in_flight.len().saturating_sub(waiting)) {
            let steps = request.part(0).into_iter().flat_map(|part| &part.steps);
            let reads = steps.filter(|step| matches!(step.op, Op::GetIfString | Op::Return(_)));
            let outputs = reads.map(|step| (step.position, Output::String(":120\r\n".into())));
            self.session.complete(id, Ok::<_, &str>(Answer::Committed(outputs.collect())));
        }
        self.session.consume(black_box(self.session.output()).len());
        requests
    }
}

/// Prints the time that one of `count` things takes, when `round` does all of them.
fn measure(name: &str, count: usize, mut round: impl FnMut(&mut Client)) {
    if std::env::args().skip(1).any(|wanted| !wanted.starts_with('-') && !name.contains(&wanted)) {
        return;
    }
    let mut client = Client { session: Session::new(1), in_flight: VecDeque::new() };
    let mut times: [Duration; ROUNDS] = std::array::from_fn(|_| {
        let start = Instant::now();
        round(&mut client);
        start.elapsed() / count as u32
    });
    times.sort();
    println!("{name}: median {:.2?}, from {:.2?} to {:.2?}", times[ROUNDS / 2], times[0], times[ROUNDS - 1]);
}

/// Measures a booking at a frontend, and its part at a replica.
fn measure_booking(style: &str, input: &[u8], requests: usize) {
    let bookings = input.repeat(BOOKINGS_PER_READ);
    measure(&format!("{style}, at a frontend"), 100 * BOOKINGS_PER_READ, |client| {
        (0..100).for_each(|_| assert_eq!(client.serve(&bookings, IN_FLIGHT), requests * BOOKINGS_PER_READ));
    });
    let mut client = Client { session: Session::new(1), in_flight: VecDeque::new() };
    client.serve(input, requests);
    let (_, request) = client.in_flight.pop_back().expect("the last request commits");
    let part = request.part(0).expect("there is one shard");
    measure(&format!("{style}, decoding"), 2_000, |_| {
        (0..2_000).for_each(|_| drop(black_box(part.packed().unpack())));
    });
    let window = TokenWindow::default();
    let verdicts = [skein_data::certify(part, window, &Nobody)];
    assert!(matches!(Answer::of(&verdicts), Answer::Committed(_)));
    measure(&format!("{style}, replaying"), 2_000, |_| {
        for _ in 0..2_000 {
            let applied =
                replay(u64::MAX, &verdicts[0], black_box(part), window, Timestamp::default(), &Nobody);
            black_box(applied.map(|mut applied| (applied.settle(part, window, &verdicts), applied.writes)));
        }
    });
}

fn main() {
    measure_booking("a booking", &booking(), 2);
    measure_booking("a script", &script_booking(), 1);
    let pipeline = encode(&"SET key:000000123456 xxx\n".repeat(16));
    measure("a SET in a pipeline of 16", 16_000, |client| {
        (0..1_000).for_each(|_| assert_eq!(client.serve(&pipeline, 0), 1));
    });
    let large = encode(&format!("MSET{}", format!(" key {}", "x".repeat(200)).repeat(10_000)));
    measure("an MSET of 10,000 keys, a packet at a time", 1, |client| {
        assert_eq!(large.chunks(PACKET_BYTES).map(|packet| client.serve(packet, 0)).sum::<usize>(), 1);
    });
}
