//! Frontends with the test in the place of the sockets, the replica and the clock. The simulator runs them in a cluster.

mod lead;

use skein_commands::script::ScriptCache;
use skein_commands::{Member, NodeInfo, Session, SlowScript};
use skein_data::{Answer, KeySource, Op, Output, SlotMap, ValueType, WalkResult};

use super::*;
use crate::socket::Progress;

const SECOND_US: u64 = 1_000_000;
const COMMITTED: Reply = Ok(Answer::Committed(Vec::new()));

/// Takes all output.
#[derive(Default)]
struct Sink {
    input: VecDeque<u8>,
    is_closed: bool,
    /// The output, if it is kept. Only then does the kernel tell how much has been acknowledged.
    output: Option<Vec<u8>>,
    is_deaf: bool,
}

impl Socket for Sink {
    fn is_readable(&self) -> bool {
        self.is_closed || !self.input.is_empty()
    }

    fn has_hung_up(&self) -> bool {
        self.is_closed
    }

    fn read_up_to<'a>(&mut self, most: usize, buffer: &'a mut [u8]) -> io::Result<Option<&'a [u8]>> {
        let count = io::Read::read(&mut self.input, &mut buffer[..most])?;
        Ok((count > 0 || !self.is_closed).then_some(&buffer[..count]))
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.output.iter_mut().for_each(|output| output.extend(bytes));
        Ok(())
    }

    fn received_bytes(&self) -> u64 {
        0
    }

    fn sent_bytes(&self) -> u64 {
        0
    }

    fn backlog_bytes(&self) -> usize {
        0
    }

    fn spare_bytes(&self) -> usize {
        0
    }

    fn set_probing(&mut self, _: bool) {}

    fn silent_us(&self) -> Option<u64> {
        None
    }

    fn progress(&self) -> Option<Progress> {
        let written = self.output.as_ref()?.len() as u64;
        Some(Progress {
            arrived: 0,
            written,
            transmitted: written,
            acked: if self.is_deaf { 0 } else { written },
        })
    }
}

#[derive(Default)]
struct Node {
    scripts: ScriptCache,
    passed_us: u64,
    has_given_way: bool,
}

impl ScriptHost for Node {
    fn slot_map(&self) -> &SlotMap {
        static SLOTS: std::sync::LazyLock<SlotMap> = std::sync::LazyLock::new(|| SlotMap::even(1));
        &SLOTS
    }

    fn unix_us(&self) -> u64 {
        1_000
    }

    fn monotonic_us(&self) -> u64 {
        1 + self.passed_us
    }
}

impl NodeInfo for Node {
    fn id(&self) -> &str {
        "a"
    }

    fn role(&self) -> &str {
        if self.has_given_way { "follower" } else { "leader" }
    }

    fn ballot(&self) -> u64 {
        1
    }

    fn http_address(&self) -> String {
        String::new()
    }

    fn scripts(&self) -> &ScriptCache {
        &self.scripts
    }

    fn members(&self, _: ShardId) -> Vec<Member> {
        Vec::new()
    }
}

impl Host for Node {
    type Socket = Sink;

    fn node(&self) -> &impl NodeInfo {
        self
    }

    fn connections(&self) -> usize {
        1
    }

    fn permit(&self) -> Permit {
        Permit::default()
    }

    fn note_overload(&mut self, _: u64) {}

    fn observe(&mut self, _: Ticket, _: &Attempt, _: u64) {}

    fn run_slow(&mut self, _: Ticket, _: Box<SlowScript>) {}

    fn find_leaders(&mut self) {}

    fn check_shards(&mut self) {}

    fn stop_walk(&mut self, _: Walk) {}

    fn survey(&mut self, _: Ticket, _: skein_commands::Survey) {}

    fn wait(&mut self, _: Vec<crate::WaitChange>) {}

    fn listen(&mut self, _: u64, _: Vec<std::ops::RangeInclusive<u16>>) {}

    fn count_subscribers(&mut self, _: Option<(u64, Vec<std::ops::RangeInclusive<u16>>)>) {}

    fn shut_down(&mut self, _: &mut Sink) -> io::Result<()> {
        Ok(())
    }
}

fn sharing(memory: &Arc<ClientMemory>) -> Clients<Node> {
    Clients::new(
        Node::default(),
        Settings { delays: vec![Duration::ZERO], max_unauthenticated: 0, memory: memory.clone() },
    )
}

fn clients() -> Clients<Node> {
    sharing(&ClientMemory::new(0))
}

/// One turn's requests.
fn receive(frontend: &mut Clients<Node>, now_us: u64) -> Vec<(Ticket, Attempt)> {
    [Queue::Quiet, Queue::Busy].into_iter().flat_map(|queue| frontend.receive(queue, now_us)).collect()
}

/// The requests of one turn that go to the replica.
fn take_up(frontend: &mut Clients<Node>, now_us: u64) -> Vec<Ticket> {
    let mut requests = receive(frontend, now_us);
    requests.retain(|(ticket, attempt)| frontend.prepare(*ticket, attempt.clone(), now_us).is_some());
    frontend.flush(now_us);
    requests.into_iter().map(|(ticket, _)| ticket).collect()
}

/// Adds a connection from which `frontend` has read `input` already.
fn connect(frontend: &mut Clients<Node>, input: &str) {
    let (mut session, (permit, counted)) = (Session::new(1), Default::default());
    session.receive(input.as_bytes());
    let serial = frontend.traffic.connections_opened;
    frontend.adopt(
        Accepted {
            socket: Sink::default(),
            session,
            serial,
            opened_us: 0,
            is_behind_proxy: false,
            permit,
            counted,
        },
        0,
    );
}

#[test]
fn a_flood_queues_apart_after_its_first_turn() {
    let mut frontend = clients();
    let flood = format!("HDEL {}{}\r\n", "k".repeat(1_000), " f".repeat(2_000));
    ["GET key\r\n", &flood].into_iter().for_each(|input| connect(&mut frontend, input));
    receive(&mut frontend, 1);
    assert_eq!([0, 1].map(|key| frontend.clients[key].is_busy), [false, true]);
}

#[test]
fn a_lone_small_script_is_sparse_however_long_it_has_run() {
    let script =
        |body: &str| format!("EVAL \"for i = 1, 5000 do end redis.call('SET', 'key', {body})\" 0\r\n");
    let cases = [
        (script("1"), true),
        (script("string.rep('x', 20000)"), false),
        (script("1") + &"GET key\r\n".repeat(500), false),
    ];
    for (input, is_sparse) in cases {
        let mut frontend = clients();
        connect(&mut frontend, &input);
        let mut turns = std::iter::repeat_with(|| receive(&mut frontend, 1).pop()).take(100);
        let (ticket, attempt) = turns.find_map(|request| request).unwrap();
        let request = frontend.prepare(ticket, attempt, 1).unwrap();
        assert_eq!((frontend.clients[0].is_busy, request.is_sparse()), (true, is_sparse), "{input:.80}");
    }
}

#[test]
fn large_answers_are_written_out_over_many_turns_and_a_small_one_passes_them() {
    const SCANS: usize = 20;
    let mut frontend = clients();
    let scans = "ASYNC 1\r\nHSCAN hash 0 MATCH *y\r\n".repeat(SCANS);
    [&scans, "GET key\r\n"].into_iter().for_each(|input| connect(&mut frontend, input));
    let requests = receive(&mut frontend, 1);
    assert_eq!(requests.len(), SCANS + 1);

    let fields = vec![(vec![b'x'; 1 << 20].into(), "1".into())];
    for (ticket, attempt) in requests {
        let is_scan = attempt.transaction.steps[0].op != skein_data::Op::Get;
        let output = if is_scan { Output::Fields { next: 0, fields: fields.clone() } } else { Output::Nil };
        frontend.reply(ticket, Ok(Answer::Committed(vec![(0, output)])), 2);
    }
    assert_eq!(frontend.clients[1].session.output(), b"$-1\r\n");
    for (now_us, left) in (3..).zip((0..SCANS).rev()) {
        receive(&mut frontend, now_us);
        assert_eq!(frontend.clients[0].session.requests(), left);
        assert!(frontend.clients[0].is_busy);
    }
}

#[test]
fn each_page_of_keys_tells_the_delegate_its_pattern() {
    let mut frontend = clients();
    connect(&mut frontend, "KEYS seat:*\r\n");
    for next in [1, 2] {
        let (ticket, attempt) = receive(&mut frontend, 1).remove(0);
        let Op::Walk(walk) = &attempt.transaction.steps[0].op else { panic!("it is no walk") };
        assert_eq!(walk.pattern, Some("seat:*".into()));
        let page = WalkResult { next, source: KeySource::Snapshot(7), ..WalkResult::default() };
        frontend.reply(ticket, Ok(Answer::Committed(vec![(0, Output::Walked(Box::new(page)))])), 1);
    }
}

#[test]
fn the_replica_learns_of_each_walk_that_stops_before_its_end() {
    let (mut frontend, (sender, receiver)) = (clients(), mpsc::channel());
    frontend.stopped_walks.0 = sender;
    let stopped = || Vec::from_iter(receiver.try_iter().map(|rest| rest.cursor));
    let page = |next, names| {
        let keys = vec![(vec![b'x'; 4_000].into(), ValueType::String); names];
        let page = WalkResult { next, keys, source: KeySource::Snapshot(7), ..WalkResult::default() };
        Ok(Answer::Committed(vec![(0, Output::Walked(Box::new(page)))]))
    };
    // Its reply is too large, its client leaves during a page or between two, or it comes to its end.
    for (next, names, leaves, expected) in [
        (3, 3_000, [false, false], &[3][..]),
        (3, 1, [true, false], &[3]),
        (3, 1, [false, true], &[3]),
        (Walk::all(None).end, 1, [false, false], &[]),
    ] {
        connect(&mut frontend, "KEYS *\r\n");
        let mut ticket = receive(&mut frontend, 1)[0].0;
        for (next, names) in [(1, 0), (2, 1)] {
            frontend.reply(ticket, page(next, names), 1);
            ticket = receive(&mut frontend, 1)[0].0;
        }
        assert!(stopped().is_empty());
        frontend.clients.retain(|_, _| !leaves[0]);
        frontend.reply(ticket, page(next, names), 1);
        frontend.clients.retain(|_, _| !leaves[1]);
        assert!(receive(&mut frontend, 1).is_empty());
        assert_eq!(stopped(), expected);
        frontend.clients.clear();
    }
}

#[test]
fn the_frontend_whose_client_overruns_the_budget_acts_without_waiting_for_the_others() {
    let memory = ClientMemory::new(0);
    let [mut idle, mut active, mut modest] = [(); 3].map(|()| sharing(&memory));
    // Each client sends this many megabytes of a request, and never the rest.
    let word = format!("$1000000\r\n{}\r\n", "x".repeat(1_000_000));
    let hoard = |frontend: &mut Clients<Node>, count, megabytes| {
        for _ in 0..count {
            connect(frontend, &format!("*9\r\n{}", word.repeat(megabytes)));
            receive(frontend, 1);
            frontend.flush(1);
        }
    };
    hoard(&mut idle, 30, 7);
    hoard(&mut active, 15, 7);
    assert_eq!(idle.clients.len(), 30);
    assert!((3..=8).contains(&active.clients.len()), "{} are left", active.clients.len());

    // Small holders are not dropped for the sake of large ones elsewhere.
    hoard(&mut modest, 40, 1);
    assert!(modest.clients.len() == 40 && modest.take_needs_other_frontends());
    idle.evict_largest();
    assert!(memory.has_room());
}

#[test]
fn a_node_that_is_not_ready_hangs_up_only_where_no_write_can_be_repeated() {
    let (bare, once) = ("MULTI\r\nSET k v\r\nEXEC\r\n", "MULTI\r\nONCE t SENT 1\r\nSET k v\r\nEXEC\r\n");
    let cases = [
        ("GET k\r\n".to_owned(), false),
        (once.to_owned(), false),
        (once.to_owned() + once, false),
        ("DECRBY k 1\r\n".to_owned(), true),
        (once.to_owned() + bare, true),
    ];
    for (input, is_kept) in cases {
        let mut frontend = clients();
        connect(&mut frontend, &input);
        assert_eq!(take_up(&mut frontend, 1).len(), 1);
        frontend.on_not_ready(3_600 * SECOND_US);
        assert_eq!(frontend.clients.contains(0), is_kept, "{input}");
    }
}

#[test]
fn a_write_that_was_answered_keeps_its_connection_until_its_pipeline_ends() {
    for (is_pipelined, reply, is_kept) in
        [(true, COMMITTED, true), (false, COMMITTED, false), (true, Err(Refusal::Blocked), false)]
    {
        let mut frontend = clients();
        connect(&mut frontend, "SET k v\r\n");
        let write = take_up(&mut frontend, 1)[0];
        frontend.reply(write, reply, 2);
        if !is_pipelined {
            frontend.flush(2);
        }
        frontend.clients[0].session.receive(b"GET k\r\n");
        assert_eq!(take_up(&mut frontend, 3).len(), 1);
        frontend.on_not_ready(3_600 * SECOND_US);
        assert_eq!(frontend.clients.contains(0), is_kept);
    }
}

#[test]
fn a_connection_that_the_node_has_stopped_reading_starts_no_write_without_a_token() {
    let mut frontend = clients();
    connect(&mut frontend, "GET k\r\n");
    let read = take_up(&mut frontend, 1)[0];
    frontend.clients[0].session.receive(b"SET k v\r\n");
    frontend.clients[0].close_by_us = Some(2);
    frontend.reply(read, Err(Refusal::Blocked), 2);
    frontend.on_not_ready(3);
    assert!(frontend.clients[0].input_ended && take_up(&mut frontend, 4).is_empty());
}

#[test]
fn a_connection_is_read_on_while_it_has_a_write_without_a_token() {
    let mut frontend = clients();
    connect(&mut frontend, "ASYNC 1\r\nGET k\r\nASYNC 2\r\nSET k v\r\n");
    let read = take_up(&mut frontend, 1)[0];
    frontend.clients[0].close_by_us = Some(2);
    frontend.reply(read, Err(Refusal::Blocked), 2);
    frontend.on_not_ready(3);
    assert!(!frontend.clients[0].input_ended);
}

#[test]
fn the_room_in_a_clients_buffers_counts_against_the_budget() {
    let mut frontend = clients();
    let large = format!("*3\r\n$6\r\nSCRIPT\r\n$6\r\nEXISTS\r\n$600000\r\n{}\r\n", "a".repeat(600_000));
    let begun = |bytes| format!("{large}*2\r\n$3\r\nGET\r\n$500000\r\n{}", "k".repeat(bytes));
    let long_line = format!("SCRIPT EXISTS {}\r\n", "a".repeat(60_000));
    [begun(300_000), begun(50_000), long_line].into_iter().for_each(|input| connect(&mut frontend, &input));
    (1..10).for_each(|now_us| _ = take_up(&mut frontend, now_us));
    let [kept, shrunk, idle] = [0, 1, 2].map(|key| frontend.clients[key].reservation.bytes());
    assert!(kept > 850_000 && shrunk < 60_000 && idle == 0, "{kept} {shrunk} {idle}");
}

#[test]
fn every_request_of_a_block_tells_the_replica_when_its_watch_on_a_missing_key_lapses() {
    for command in ["SET key 1", "GET key", "EVAL \"redis.call('SET', 'key', 1)\" 0"] {
        let mut frontend = clients();
        connect(&mut frontend, "WATCH key\r\n");
        let [watch] = take_up(&mut frontend, 1)[..] else { panic!("no WATCH") };
        let missing = Output::Version(skein_data::Watched::Missing { deleted: None, period: 0 });
        frontend.clients[0].session.receive(format!("MULTI\r\n{command}\r\nEXEC\r\n").as_bytes());
        frontend.reply(watch, Ok(Answer::Committed(vec![(0, missing)])), 2);

        let mut turns = std::iter::repeat_with(|| receive(&mut frontend, 3).pop()).take(100);
        let (ticket, attempt) = turns.find_map(|request| request).unwrap();
        let request = frontend.prepare(ticket, attempt, 3).unwrap();
        assert_eq!(request.guards_lapse_us(), Some(1 + 308 * SECOND_US), "{command}");
    }
}

#[test]
fn an_idle_connections_watch_on_a_missing_key_is_renewed() {
    let mut frontend = clients();
    connect(&mut frontend, "WATCH key\r\n");
    let [watch] = take_up(&mut frontend, 1)[..] else { panic!("no WATCH") };
    let missing = Output::Version(skein_data::Watched::NEVER_WRITTEN);
    frontend.reply(watch, Ok(Answer::Committed(vec![(0, missing)])), 2);
    let mut renewed_s = Vec::new();
    for now_s in 0..150 {
        frontend.host.passed_us = now_s * SECOND_US;
        for ticket in take_up(&mut frontend, 1 + now_s * SECOND_US) {
            frontend.reply(ticket, COMMITTED, 1 + now_s * SECOND_US);
            renewed_s.push(now_s);
        }
    }
    assert_eq!(renewed_s, [61, 122]);

    // One that is slow and refused does not cost it its connection.
    frontend.host.passed_us = 200 * SECOND_US;
    let ticket = (200..202).find_map(|now_s| take_up(&mut frontend, now_s * SECOND_US).pop()).unwrap();
    frontend.on_not_ready(205 * SECOND_US);
    frontend.reply(ticket, Err(Refusal::Blocked), 205 * SECOND_US);
    frontend.on_not_ready(205 * SECOND_US);
    assert_eq!(frontend.clients[0].close_by_us, None);
}

#[test]
fn a_script_tells_the_replica_when_its_time_lapses_and_runs_again_only_if_refused_after_that() {
    for (refused_us, expected_attempts) in [(SECOND_US / 2, 1), (3 * SECOND_US / 2, 3)] {
        let (mut frontend, mut attempts, mut now_us) = (clients(), 0, 1);
        connect(&mut frontend, "EVAL \"redis.call('SET', 'key', redis.call('TIME')[1])\" 0\r\n");
        while let Some((ticket, attempt)) = (0..100).find_map(|_| receive(&mut frontend, now_us).pop()) {
            let lapse_us = frontend.prepare(ticket, attempt, now_us).unwrap().guards_lapse_us().unwrap();
            assert!(lapse_us.abs_diff(SECOND_US) < 10_000, "{lapse_us}");
            (attempts, now_us) = (attempts + 1, refused_us);
            frontend.reply(ticket, Err(Refusal::Blocked), now_us);
        }
        assert_eq!(attempts, expected_attempts);
    }
}

/// How many of its requests start, if the node gets to `input` an hour late.
fn started_late(input: &str) -> usize {
    let mut frontend = clients();
    connect(&mut frontend, input);
    (0..10).flat_map(|_| take_up(&mut frontend, 3_600 * SECOND_US)).count()
}

#[test]
fn only_a_write_without_a_token_is_refused_for_its_age() {
    let inputs = ["SET k 1\r\nSET k 2\r\n", "GET k\r\n", "MULTI\r\nONCE t SENT 1\r\nSET k v\r\nEXEC\r\n"];
    assert_eq!(inputs.map(started_late), [0, 1, 1]);
}

#[test]
fn a_second_after_a_close_only_writes_without_a_token_are_refused() {
    let once = "MULTI\r\nONCE t SENT 1\r\nSET k v\r\nEXEC\r\n";
    // The first refusal is acknowledged, which must not let the second write through.
    let two = "SET k 1\r\nUNWATCH\r\nSET k 2\r\n";
    for (input, is_closed, expected) in
        [(two, true, 0), ("SET k 1\r\n", false, 1), ("GET k\r\n", true, 1), (once, true, 1)]
    {
        let mut frontend = clients();
        connect(&mut frontend, input);
        frontend.clients[0].socket =
            Sink { is_closed, output: Some(Vec::new()), is_deaf: false, ..Sink::default() };
        let started = (0..10).flat_map(|turn| {
            frontend.on_polled(1_100_000 + turn);
            take_up(&mut frontend, 1_100_000 + turn)
        });
        assert_eq!(started.count(), expected, "{input}");
    }
}

/// A read gets a reply at 1.5 s and another at `later_us`, and then the write behind them has its turn.
#[test]
fn a_write_behind_late_replies_starts_only_if_its_client_has_stayed_to_acknowledge_them() {
    for (is_closed, is_deaf, later_us, expected) in [
        (false, false, 3_000_000, 1),
        (false, true, 3_000_000, 0),
        (true, false, 3_000_000, 0),
        (true, false, 1_600_000, 0),
    ] {
        let mut frontend = clients();
        connect(&mut frontend, "GET k\r\nUNWATCH\r\nGET k\r\nUNWATCH\r\nSET k v\r\n");
        frontend.clients[0].socket = Sink { is_closed, output: Some(Vec::new()), is_deaf, ..Sink::default() };
        let mut started = take_up(&mut frontend, 1);
        for now_us in [1_500_000, later_us] {
            frontend.on_polled(now_us);
            frontend.reply(started[0], Err(Refusal::Blocked), now_us);
            started = Vec::from_iter((0..5).flat_map(|_| take_up(&mut frontend, now_us)));
        }
        assert_eq!(started.len(), expected, "{is_closed} {is_deaf} {later_us}");
    }
}

#[test]
fn a_later_round_of_a_script_gets_no_new_time_limit() {
    for (later_us, expected) in [(SECOND_US, 1), (3 * SECOND_US, 0)] {
        let mut frontend = clients();
        connect(&mut frontend, "EVAL \"redis.call('INCR', 'k')\" 0\r\n");
        let first = (0..100).find_map(|_| take_up(&mut frontend, 1).pop()).unwrap();
        frontend.on_polled(later_us);
        frontend.reply(first, Ok(Answer::Stale(Box::default())), later_us);
        assert_eq!((0..100).flat_map(|_| take_up(&mut frontend, later_us)).count(), expected);
    }
}

#[test]
fn a_late_script_gets_its_error_unless_a_leader_could_still_make_it_write() {
    // A leader may run a script again that has read its shard.
    let scripts = [("", ""), ("", "error()"), ("redis.call('GET', 'k')", "error()")];
    let inputs =
        scripts.map(|(read, end)| format!("EVAL \"{read} redis.call('SET', 'k', 'v') {end}\" 0\r\n"));
    assert_eq!(inputs.map(|input| started_late(&input)), [0, 1, 0]);
}

#[test]
fn the_time_that_a_write_has_waited_counts_against_its_limit() {
    for now_us in [SECOND_US / 2, 3 * SECOND_US / 2] {
        let mut frontend = clients();
        connect(&mut frontend, "SET k v\r\n");
        let (ticket, attempt) = receive(&mut frontend, now_us).remove(0);
        let deadline = frontend.prepare(ticket, attempt, now_us).unwrap().write_deadline();
        assert_eq!(deadline.unwrap().left_us(now_us), 2 * SECOND_US - now_us);
    }
}

/// Serves the only connection for as long as it lasts, and returns what it was sent.
fn serve(frontend: &mut Clients<Node>, answer: &Reply) -> String {
    let mut output = Vec::new();
    for _ in 0..100_000 {
        for (ticket, attempt) in receive(frontend, 1) {
            if frontend.prepare(ticket, attempt, 1).is_some() {
                frontend.reply(ticket, answer.clone(), 1);
            }
        }
        let Some(Client { session, .. }) = frontend.clients.get_mut(0) else {
            return String::from_utf8(output).unwrap();
        };
        output.extend(session.output());
        session.consume(session.output().len());
        frontend.flush(1);
    }
    panic!("it stays open")
}

#[test]
fn a_client_that_half_closes_behind_a_pop_is_told_that_it_has_taken_nothing() {
    let mut frontend = clients();
    connect(&mut frontend, "BLPOP jobs 1\r\nPING\r\n");
    frontend.clients[0].socket.is_closed = true;
    let replies = serve(&mut frontend, &Ok(Answer::Committed(vec![(0, Output::Type(ValueType::List))])));
    assert!(replies.starts_with("-REFUSED") && replies.ends_with("+PONG\r\n"), "{replies}");
}

#[test]
fn a_pipeline_that_outlasts_a_stop_is_answered_to_its_end() {
    let mut frontend = clients();
    connect(&mut frontend, "");
    frontend.clients[0].socket.input = "SET k v\r\n".repeat(100_000).into_bytes().into();
    let first = (0..10).flat_map(|_| take_up(&mut frontend, 1)).last().unwrap();
    frontend.close(Closing::WhenAnswered);
    frontend.reply(first, COMMITTED, 1);
    let replies = serve(&mut frontend, &COMMITTED);
    assert_eq!((replies.lines().count(), replies.contains("REFUSED")), (100_000, true));
    assert!(
        replies
            .lines()
            .skip_while(|&line| line == "+OK")
            .all(|line| line == "-REFUSED this node is stopping")
    );
}
