//! Frontends' clients on real sockets, with the test in the place of the replica and of the clock.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::time::Duration;

use skein_config::Config;
use skein_data::script::{Cause, ScriptFailure};
use skein_data::{Answer, KeySource, Op, Output, ValueType, Walk, WalkResult};
use skein_storage::DataDir;
use skein_trust::Channel;

use super::*;
use crate::membership::Membership;
use crate::net::tcp_state;
use crate::replica_handle::ReplicaHandle;
use crate::worker::Poller;

const SECOND_US: u64 = 1_000_000;
const COMMITTED: Reply = Ok(Answer::Committed(Vec::new()));

/// What the frontends of one node share.
struct Node {
    host: Arc<SessionHost>,
    frontends: Arc<Frontends>,
}

impl Node {
    fn clients(&self, frontend: usize, poll: &mio::Poll) -> Clients {
        let (mailbox, registry) = (Poller::new().unwrap().mailbox().0, poll.registry().try_clone().unwrap());
        Clients::new(frontend, self.host.clone(), self.frontends.clone(), mailbox, registry)
    }
}

fn node(folder: &std::path::Path) -> Node {
    let nodes = "nodes = [{ id = 'a', client = 'a:1', peer = 'a:2', http = 'a:3' }]";
    let path = folder.join("cluster.toml");
    std::fs::write(&path, format!("cluster = '9f2c41d07be35a68'\n[[shards]]\n{nodes}")).unwrap();
    let config = Config::load(&path).unwrap();
    let dir = DataDir::open(&folder.join("data"), "c", 0, "a").unwrap();
    let store = dir.load(1 << 26, |_| ()).unwrap().reader;
    let (me, own) = config.find("a").unwrap();
    let membership = Arc::new(Membership::load(me, own.clone(), config.clone(), dir));
    let host = SessionHost {
        membership,
        keys: None,
        stats: Arc::default(),
        replica: Arc::new(ReplicaHandle::new(0, Poller::new().unwrap().mailbox().0)),
        store,
        scripts: Default::default(),
        wide_pipelines: Default::default(),
    };
    Node {
        host: Arc::new(host),
        frontends: Arc::new(Frontends::new(vec![Poller::new().unwrap().mailbox().0], 0)),
    }
}

/// One turn's requests.
fn receive(frontend: &mut Clients, now_us: u64) -> Vec<(Ticket, Attempt)> {
    [Queue::Quiet, Queue::Busy].into_iter().flat_map(|queue| frontend.receive(queue, now_us)).collect()
}

/// Both ends of a new connection.
fn dial(frontend: &Clients, now_us: u64) -> (TcpStream, Newcomer) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let tcp = listener.accept().unwrap().0;
    tcp.set_nonblocking(true).unwrap();
    (stream, frontend.frontends.register(Channel { tcp, cipher: None }, now_us))
}

/// The requests of one turn that go to the replica.
fn take_up(frontend: &mut Clients, now_us: u64) -> Vec<Ticket> {
    let slots = frontend.host.membership.config.slot_map();
    let mut requests = receive(frontend, now_us);
    requests.retain(|(ticket, attempt)| {
        frontend.take_up(*ticket, &mut Prepared::new(attempt.transaction.clone(), &slots), now_us)
    });
    frontend.flush(now_us);
    requests.into_iter().map(|(ticket, _)| ticket).collect()
}

/// A new connection from which `frontend` has read `input` already.
fn connect(frontend: &mut Clients, input: &str) -> TcpStream {
    let ((stream, newcomer), key) = (dial(frontend, 0), frontend.clients.vacant_key());
    frontend.adopt(newcomer, frontend.frontends.newcomers.permit());
    frontend.clients[key].session.receive(input.as_bytes());
    stream
}

#[test]
fn a_flood_queues_apart_after_its_first_turn() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let mut frontend = node(folder.path()).clients(0, &poll);
    let flood = format!("HDEL {}{}\r\n", "k".repeat(1_000), " f".repeat(2_000));
    let _streams = ["GET key\r\n", &flood].map(|input| connect(&mut frontend, input));
    receive(&mut frontend, 1);
    assert_eq!([0, 1].map(|key| frontend.clients[key].is_busy), [false, true]);
}

#[test]
fn a_lone_small_script_is_sparse_however_long_it_has_run() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let script =
        |body: &str| format!("EVAL \"for i = 1, 5000 do end redis.call('SET', 'key', {body})\" 0\r\n");
    let cases = [
        (script("1"), true),
        (script("string.rep('x', 20000)"), false),
        (script("1") + &"GET key\r\n".repeat(500), false),
    ];
    for (input, is_sparse) in cases {
        let mut frontend = node.clients(0, &poll);
        let _stream = connect(&mut frontend, &input);
        frontend.clients[0].socket.readable = false;
        let mut turns = std::iter::repeat_with(|| receive(&mut frontend, 1).pop()).take(100);
        let (ticket, attempt) = turns.find_map(|request| request).unwrap();
        let mut request = Prepared::new(attempt.transaction, &node.host.membership.config.slot_map());
        request.set_script_run(attempt.script_run);
        frontend.classify(ticket, &mut request, 1);
        assert_eq!((frontend.clients[0].is_busy, request.is_sparse()), (true, is_sparse), "{input:.80}");
    }
}

#[test]
fn large_answers_are_written_out_over_many_turns_and_a_small_one_passes_them() {
    const SCANS: usize = 20;
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let mut frontend = node(folder.path()).clients(0, &poll);
    let scans = "ASYNC 1\r\nHSCAN hash 0 MATCH *y\r\n".repeat(SCANS);
    let _streams = [&scans, "GET key\r\n"].map(|input| connect(&mut frontend, input));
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
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let mut frontend = node(folder.path()).clients(0, &poll);
    let _stream = connect(&mut frontend, "KEYS seat:*\r\n");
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
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let (mut frontend, (event_loop, inbox)) =
        (node(folder.path()).clients(0, &poll), Poller::new().unwrap().mailbox());
    frontend.event_loop = event_loop;
    let stopped = || -> Vec<_> {
        let cursor = |mail| if let Mail::WalkStopped(rest) = mail { Some(rest.cursor) } else { None };
        inbox.take().into_iter().filter_map(cursor).collect()
    };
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
        let _stream = connect(&mut frontend, "KEYS *\r\n");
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
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let [mut idle, mut active, mut modest] = [0, 1, 2].map(|at| node.clients(at, &poll));
    let mut streams = Vec::new();
    // Each client sends this many megabytes of a request, and never the rest.
    let word = format!("$1000000\r\n{}\r\n", "x".repeat(1_000_000));
    let mut hoard = |frontend: &mut Clients, count, megabytes| {
        for _ in 0..count {
            streams.push(connect(frontend, &format!("*9\r\n{}", word.repeat(megabytes))));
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
    assert!(node.frontends.memory.has_room());
}

#[test]
fn a_node_that_is_not_ready_hangs_up_only_where_no_write_can_be_repeated() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let (bare, once) = ("MULTI\r\nSET k v\r\nEXEC\r\n", "MULTI\r\nONCE t SENT 1\r\nSET k v\r\nEXEC\r\n");
    let cases = [
        ("GET k\r\n".to_owned(), false),
        (once.to_owned(), false),
        (once.to_owned() + once, false),
        ("DECRBY k 1\r\n".to_owned(), true),
        (once.to_owned() + bare, true),
    ];
    for (input, is_kept) in cases {
        let mut frontend = node.clients(0, &poll);
        let _stream = connect(&mut frontend, &input);
        assert_eq!(take_up(&mut frontend, 1).len(), 1);
        frontend.on_not_ready(false, 3_600 * SECOND_US);
        assert_eq!(frontend.clients.contains(0), is_kept, "{input}");
    }
}

#[test]
fn a_write_that_was_answered_keeps_its_connection_until_its_pipeline_ends() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    for (is_pipelined, reply, is_kept) in
        [(true, COMMITTED, true), (false, COMMITTED, false), (true, Err(Refusal::Blocked), false)]
    {
        let mut frontend = node.clients(0, &poll);
        let _stream = connect(&mut frontend, "SET k v\r\n");
        let write = take_up(&mut frontend, 1)[0];
        frontend.reply(write, reply, 2);
        if !is_pipelined {
            frontend.flush(2);
        }
        frontend.clients[0].take_input(b"GET k\r\n");
        assert_eq!(take_up(&mut frontend, 3).len(), 1);
        frontend.on_not_ready(false, 3_600 * SECOND_US);
        assert_eq!(frontend.clients.contains(0), is_kept);
    }
}

#[test]
fn a_connection_that_the_node_has_stopped_reading_starts_no_write_without_a_token() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let mut frontend = node(folder.path()).clients(0, &poll);
    let _stream = connect(&mut frontend, "GET k\r\n");
    let read = take_up(&mut frontend, 1)[0];
    frontend.clients[0].take_input(b"SET k v\r\n");
    frontend.clients[0].close_by_us = Some(2);
    frontend.reply(read, Err(Refusal::Blocked), 2);
    frontend.on_not_ready(false, 3);
    assert!(frontend.clients[0].input_ended && take_up(&mut frontend, 4).is_empty());
}

#[test]
fn a_connection_is_read_on_while_it_has_a_write_without_a_token() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let mut frontend = node(folder.path()).clients(0, &poll);
    let _stream = connect(&mut frontend, "ASYNC 1\r\nGET k\r\nASYNC 2\r\nSET k v\r\n");
    let read = take_up(&mut frontend, 1)[0];
    frontend.clients[0].close_by_us = Some(2);
    frontend.reply(read, Err(Refusal::Blocked), 2);
    frontend.on_not_ready(false, 3);
    assert!(!frontend.clients[0].input_ended);
}

#[test]
fn a_node_that_stops_or_is_replaced_does_not_reset_a_connection_that_it_has_just_told_of_a_write() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    for is_replaced in [false, true] {
        let mut frontend = node.clients(0, &poll);
        let mut stream = connect(&mut frontend, "SET k v\r\n");
        let write = take_up(&mut frontend, 1)[0];
        match is_replaced {
            true => [1, SECOND_US].into_iter().for_each(|now_us| frontend.on_not_ready(true, now_us)),
            false => frontend.close(Closing::WhenAnswered),
        }
        stream.write_all(b"SET k w\r\n").unwrap();
        frontend.reply(write, COMMITTED, SECOND_US);
        assert!(take_up(&mut frontend, SECOND_US).is_empty() && frontend.clients.is_empty());

        // A library that fails to write gives up its connection, and resends all that it has not seen answered.
        stream.write_all(b"SET k x\r\n").unwrap();
        let mut replies = String::new();
        stream.read_to_string(&mut replies).unwrap();
        assert_eq!((replies.lines().count(), node.frontends.connections()), (1, 1));
        frontend.flush(2 * SECOND_US);
        assert_eq!(node.frontends.connections(), 0);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_late_reply_does_not_hide_that_its_connection_was_abandoned() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let mut frontend = node(folder.path()).clients(0, &poll);
    let stream = connect(&mut frontend, "GET k\r\n");
    let read = take_up(&mut frontend, 1)[0];
    frontend.clients[0].take_input(b"SET k v\r\n");
    stream.shutdown(Shutdown::Write).unwrap();
    std::thread::sleep(Duration::from_millis(1_200));
    frontend.reply(read, Err(Refusal::Blocked), SECOND_US);
    frontend.flush(SECOND_US);
    assert!(take_up(&mut frontend, 2 * SECOND_US).is_empty());
}

#[test]
#[cfg(target_os = "linux")]
fn the_writes_of_a_closed_and_silent_connection_are_refused_unless_they_have_tokens() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let cases = [
        ("SET k 1\r\nSET k 2\r\n", true, 0),
        ("SET k 1\r\n", false, 1),
        ("GET k\r\n", true, 1),
        ("MULTI\r\nONCE t SENT 1\r\nSET k v\r\nEXEC\r\n", true, 1),
    ];
    let mut waiting = cases.map(|(input, is_closed, requests)| {
        let mut frontend = node.clients(0, &poll);
        let mut stream = connect(&mut frontend, "");
        stream.write_all(input.as_bytes()).unwrap();
        if is_closed {
            stream.shutdown(Shutdown::Write).unwrap();
        }
        (frontend, stream, requests)
    });
    std::thread::sleep(Duration::from_millis(1_200));
    for (frontend, _, requests) in &mut waiting {
        // The first refusal ends the silence, which must not let the second write through.
        assert_eq!((1..10).flat_map(|turn| take_up(frontend, turn * SECOND_US)).count(), *requests);
    }
    let [(frontend, mut stream, _), ..] = waiting;
    drop(frontend);
    let mut replies = String::new();
    stream.read_to_string(&mut replies).unwrap();
    assert_eq!(replies.matches("-REFUSED a write without a token").count(), 2, "{replies}");
}

/// Sends writes until neither kernel takes any more, so that a close cannot reach the other end.
#[cfg(target_os = "linux")]
fn fill_with_writes(stream: &mut TcpStream) {
    let writes = format!("SET k {}\r\n", "v".repeat(100)).repeat(1_000);
    stream.set_nonblocking(true).unwrap();
    while stream.write_all(writes.as_bytes()).is_ok() {}
    stream.set_nonblocking(false).unwrap();
}

#[test]
#[cfg(target_os = "linux")]
fn a_close_that_waits_behind_unread_input_lets_no_write_through() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    // The node is paused, or waits for the answer to an earlier request.
    let mut waiting = ["", "GET k\r\n"].map(|earlier| {
        let mut frontend = node.clients(0, &poll);
        let mut stream = connect(&mut frontend, earlier);
        let tickets = take_up(&mut frontend, 1);
        fill_with_writes(&mut stream);
        (frontend, tickets)
    });
    for (frontend, tickets) in &mut waiting {
        wait_for_silence(frontend);
        assert!(!tcp_state::is_closed(&frontend.clients[0].socket));
        frontend.clients[0].socket.readable = true;
        frontend.poll_soon(0);
        tickets.iter().for_each(|&ticket| frontend.reply(ticket, Err(Refusal::Blocked), SECOND_US));
        assert_eq!((0..100).flat_map(|turn| take_up(frontend, SECOND_US + turn)).count(), 0);
        while frontend.clients.get(0).is_some_and(|client| !tcp_state::is_closed(&client.socket)) {
            std::thread::yield_now();
        }
        assert_eq!((2..100).flat_map(|turn| take_up(frontend, turn * SECOND_US)).count(), 0);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_silent_connection_that_is_still_open_goes_on_after_a_probe() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let waiting = [("", 1), ("GET k\r\n", 0)].map(|(earlier, refusals)| {
        let mut frontend = node.clients(0, &poll);
        let mut stream = connect(&mut frontend, earlier);
        let tickets = take_up(&mut frontend, 1);
        fill_with_writes(&mut stream);
        (frontend, stream, tickets, refusals)
    });
    let now_us = 2 * SECOND_US;
    for (mut frontend, mut stream, tickets, refusals) in waiting {
        wait_for_silence(&frontend);
        frontend.clients[0].socket.readable = true;
        frontend.poll_soon(0);
        tickets.iter().for_each(|&ticket| frontend.reply(ticket, Err(Refusal::Blocked), now_us));
        assert_eq!((0..100).flat_map(|_| take_up(&mut frontend, now_us)).count(), 0);
        let due_us = now_us + PROBE.as_micros() as u64;
        assert_eq!(frontend.flush(now_us), due_us);
        assert_eq!((0..100).flat_map(|_| take_up(&mut frontend, due_us)).count(), 1);
        let mut replies = [0; 4_096];
        let count = stream.read(&mut replies).unwrap();
        let replies = String::from_utf8_lossy(&replies[..count]);
        assert_eq!(replies.matches("-REFUSED a write without a token").count(), refusals, "{replies}");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_pause_just_before_a_read_does_not_hide_a_close_behind_the_input() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let mut frontend = node(folder.path()).clients(0, &poll);
    fill_with_writes(&mut connect(&mut frontend, ""));
    // These count from the turn's beginning, so the replica refuses them.
    let requests = frontend.receive(Queue::Quiet, 1);
    frontend.flush(5 * SECOND_US);
    requests.iter().for_each(|(ticket, _)| frontend.reply(*ticket, Err(Refusal::Late), 5 * SECOND_US));
    assert_eq!((0..100).flat_map(|_| take_up(&mut frontend, 5 * SECOND_US)).count(), 0);
}

/// Makes a socket drop all packets, by asking for a higher TTL than any has. Unlike a filter, that needs no privilege.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe wrapper has IP_MINTTL")]
fn set_deaf(socket: &impl std::os::fd::AsRawFd, is_deaf: bool) {
    let ttl: libc::c_int = if is_deaf { 255 } else { 0 };
    let (fd, length) = (socket.as_raw_fd(), size_of_val(&ttl) as libc::socklen_t);
    // SAFETY: the kernel only reads `length` bytes of `ttl`.
    let status =
        unsafe { libc::setsockopt(fd, libc::IPPROTO_IP, libc::IP_MINTTL, (&raw const ttl).cast(), length) };
    assert_eq!(status, 0);
}

#[test]
#[cfg(target_os = "linux")]
fn an_unheard_client_must_acknowledge_a_reply_before_its_next_write_starts() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let waiting = [false, true].map(|is_open| {
        let mut frontend = node.clients(0, &poll);
        let stream = socket2::Socket::from(connect(&mut frontend, "GET k\r\n"));
        let read = take_up(&mut frontend, 1)[0];
        frontend.clients[0].take_input(b"SET k v\r\n");
        set_deaf(&stream, true);
        (frontend, stream, read, is_open)
    });
    for (mut frontend, stream, read, is_open) in waiting {
        wait_for_silence(&frontend);
        frontend.reply(read, Err(Refusal::Blocked), SECOND_US);
        assert_eq!((1..10).flat_map(|turn| take_up(&mut frontend, turn * SECOND_US)).count(), 0);

        // The link heals, and the reply gets an acknowledgment or a reset.
        stream.set_linger(Some(Duration::ZERO)).unwrap();
        let _stream = is_open.then_some(stream).inspect(|stream| set_deaf(stream, false));
        while tcp_state::ages(&frontend.clients[0].socket).unwrap().awaits_ack {
            std::thread::sleep(Duration::from_millis(10));
        }
        let writes = (10..20).flat_map(|turn| take_up(&mut frontend, turn * SECOND_US)).count();
        assert_eq!(writes, usize::from(is_open));
    }
}

/// A connection whose client has lost its link, and whose `SET` waits behind the returned read.
#[cfg(target_os = "linux")]
fn connect_and_lose_link(frontend: &mut Clients) -> (TcpStream, Ticket) {
    let stream = connect(frontend, "GET k\r\n");
    let read = take_up(frontend, 1)[0];
    frontend.clients[0].take_input(b"SET k v\r\n");
    frontend.poll_soon(0);
    assert!(take_up(frontend, 1).is_empty());
    set_deaf(&stream, true);
    (stream, read)
}

/// Makes the client look as if it had just been heard.
#[cfg(target_os = "linux")]
fn send_more(frontend: &Clients, stream: &mut TcpStream) {
    let unread_bytes = tcp_state::unread_bytes(&frontend.clients[0].socket);
    stream.write_all(b"PING\r\n").unwrap();
    while tcp_state::unread_bytes(&frontend.clients[0].socket) == unread_bytes {
        std::thread::yield_now();
    }
}

#[test]
#[cfg(target_os = "linux")]
fn later_input_does_not_hide_how_long_a_write_has_waited() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    for closes in [false, true] {
        let mut frontend = node.clients(0, &poll);
        let mut stream = connect(&mut frontend, "");
        frontend.note_time(1);
        stream.write_all(b"SET k v\r\n").unwrap();
        wait_for_silence(&frontend);
        // The network has held these back, and the node wakes just after them.
        send_more(&frontend, &mut stream);
        if closes {
            stream.shutdown(Shutdown::Write).unwrap();
            while !tcp_state::is_closed(&frontend.clients[0].socket) {
                std::thread::yield_now();
            }
        }
        frontend.note_time(10 * SECOND_US);
        assert_eq!((10..20).flat_map(|turn| take_up(&mut frontend, turn * SECOND_US)).count(), 0);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_write_behind_a_stuck_request_waits_for_an_acknowledgment_however_new_the_last_input() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let mut frontend = node(folder.path()).clients(0, &poll);
    let (mut stream, read) = connect_and_lose_link(&mut frontend);
    send_more(&frontend, &mut stream);
    frontend.reply(read, Err(Refusal::Blocked), 5 * SECOND_US);
    assert_eq!((5..10).flat_map(|turn| take_up(&mut frontend, turn * SECOND_US)).count(), 0);

    set_deaf(&stream, false);
    while tcp_state::ages(&frontend.clients[0].socket).unwrap().awaits_ack {
        std::thread::sleep(Duration::from_millis(10));
    }
    assert_eq!((10..20).flat_map(|turn| take_up(&mut frontend, turn * SECOND_US)).count(), 1);
}

#[test]
#[cfg(target_os = "linux")]
fn input_does_not_answer_a_probe() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let mut frontend = node(folder.path()).clients(0, &poll);
    let (mut stream, read) = connect_and_lose_link(&mut frontend);
    wait_for_silence(&frontend);
    frontend.reply(read, Err(Refusal::Blocked), SECOND_US);
    assert!(take_up(&mut frontend, SECOND_US).is_empty());
    send_more(&frontend, &mut stream);
    assert_eq!((2..10).flat_map(|turn| take_up(&mut frontend, turn * SECOND_US)).count(), 0);
}

#[test]
fn a_late_round_of_a_script_gets_no_new_time_limit() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let mut frontend = node(folder.path()).clients(0, &poll);
    let _stream = connect(&mut frontend, "EVAL \"redis.call('SET', 'k', 'v')\" 0\r\n");
    // The script reads the real clock, so by this one its first run is an hour old.
    let now_us = clock::monotonic_us() + 3_600 * SECOND_US;
    let ticket = (0..10).flat_map(|_| take_up(&mut frontend, now_us)).next().unwrap();
    let write = frontend.tickets[frontends::split_ticket(ticket).1].transaction.as_ref().unwrap();
    assert!(write.taken_up_us().unwrap() <= clock::monotonic_us() + SECOND_US);
}

#[test]
fn a_late_script_gets_its_error_unless_a_leader_could_still_make_it_write() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let now_us = clock::monotonic_us() + 3_600 * SECOND_US;
    // A leader may run a script again that has read its shard.
    let is_late = ["", "redis.call('GET', 'k')"].map(|read| {
        let mut frontend = node.clients(0, &poll);
        let script = format!("EVAL \"{read} redis.call('SET', 'k', 'v') error()\" 0\r\n");
        let _stream = connect(&mut frontend, &script);
        let ticket = (0..10).flat_map(|_| take_up(&mut frontend, now_us)).next().unwrap();
        let write = frontend.tickets[frontends::split_ticket(ticket).1].transaction.as_ref().unwrap();
        write.taken_up_us().unwrap() < now_us
    });
    assert_eq!(is_late, [false, true]);
}

#[test]
fn merged_scripts_that_were_slow_together_do_not_start_again_without_a_probe() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let mut frontend = node(folder.path()).clients(0, &poll);
    let scripts = "EVAL \"redis.call('SET', 'k', 'old')\" 0\r\nEVAL \"error()\" 0\r\n";
    let _stream = connect(&mut frontend, scripts);
    let now_us = clock::monotonic_us() + 3_600 * SECOND_US;
    let merged = (0..10).find_map(|_| take_up(&mut frontend, now_us).pop()).unwrap();
    let failure = ScriptFailure { position: 0, cause: Cause::Error("ERR".into()) };
    frontend.reply(merged, Ok(Answer::ScriptFailed(Box::new(failure))), now_us);
    assert_eq!((0..10).flat_map(|_| take_up(&mut frontend, now_us)).count(), 0);
}

/// See `journal/bugs/lost-close-lets-a-write-land-late.md`.
#[test]
#[cfg(target_os = "linux")]
#[should_panic(expected = "the write has started")]
fn a_client_that_has_no_room_for_a_probe_does_not_pass_for_a_live_one() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let mut frontend = node(folder.path()).clients(0, &poll);
    let (stream, read) = connect_and_lose_link(&mut frontend);
    // Earlier replies have filled the client's receive buffer.
    set_deaf(&stream, false);
    let socket = &mut frontend.clients[0].socket;
    while socket.backlog_bytes() == 0 || tcp_state::ages(socket).unwrap().awaits_ack {
        socket.write(&vec![0; if socket.backlog_bytes() == 0 { 1 << 16 } else { 0 }]).unwrap();
        std::thread::sleep(Duration::from_millis(1));
    }
    wait_for_silence(&frontend);
    set_deaf(&stream, true);
    frontend.reply(read, Err(Refusal::Blocked), 5 * SECOND_US);
    let writes = (5..20).flat_map(|turn| take_up(&mut frontend, turn * SECOND_US)).count();
    assert_eq!(writes, 0, "the write has started");
}

#[cfg(target_os = "linux")]
fn wait_for_silence(frontend: &Clients) {
    while tcp_state::ages(&frontend.clients[0].socket).unwrap().silence < Duration::from_millis(1_100) {
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn the_room_in_a_clients_buffers_counts_against_the_budget() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let mut frontend = node(folder.path()).clients(0, &poll);
    let large = format!("*3\r\n$6\r\nSCRIPT\r\n$6\r\nEXISTS\r\n$600000\r\n{}\r\n", "a".repeat(600_000));
    let begun = |bytes| format!("{large}*2\r\n$3\r\nGET\r\n$500000\r\n{}", "k".repeat(bytes));
    let long_line = format!("SCRIPT EXISTS {}\r\n", "a".repeat(60_000));
    let _streams = [begun(300_000), begun(50_000), long_line].map(|input| connect(&mut frontend, &input));
    (1..10).for_each(|now_us| _ = take_up(&mut frontend, now_us));
    let [kept, shrunk, idle] = [0, 1, 2].map(|key| frontend.clients[key].reservation.bytes());
    assert!(kept > 850_000 && shrunk < 60_000 && idle == 0, "{kept} {shrunk} {idle}");
}

#[test]
fn replies_that_have_been_sent_count_for_as_long_as_their_buffer_is_kept() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let mut frontend = node(folder.path()).clients(0, &poll);
    let mut stream = connect(&mut frontend, "");
    let (client, mut buffer) = (&mut frontend.clients[0], vec![0; 64 << 10]);
    client.socket.write(&vec![0; 48 << 20]).unwrap();
    let backlog_bytes = client.socket.backlog_bytes();
    while client.socket.backlog_bytes() > backlog_bytes / 2 {
        assert!(stream.read(&mut buffer).unwrap() > 0);
        client.socket.write(&[]).unwrap();
    }
    assert!(client.memory_bytes() >= backlog_bytes);
}

/// A frontend with 64 new connections, whose first requests are in flight.
fn crowded(node: &Node, poll: &mio::Poll) -> (Clients, Vec<TcpStream>, Vec<Ticket>) {
    let mut frontend = node.clients(0, poll);
    let streams = (0..64).map(|_| connect(&mut frontend, "GET k\r\n")).collect();
    let tickets = (0..64).flat_map(|_| take_up(&mut frontend, 1)).collect();
    (frontend, streams, tickets)
}

#[test]
fn after_an_overload_new_connections_wait_and_the_newest_open_one_goes_first() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let (newcomers, (mut frontend, _streams, tickets)) = (&node.frontends.newcomers, crowded(&node, &poll));
    let (_first, newcomer) = dial(&frontend, 1);
    newcomers.park(newcomer);
    let (newcomer, permit) = newcomers.admit(1).expect("nobody waits without an overload");
    frontend.reply(tickets[0], Err(Refusal::Overloaded), 2);

    let [(_old, old), (_new, new), (stream, closed)] = [(); 3].map(|()| dial(&frontend, 2));
    let serials = [new.serial, old.serial];
    drop(stream);
    while !tcp_state::is_closed(&closed.stream.tcp) {}
    [old, new, closed].into_iter().for_each(|newcomer| newcomers.park(newcomer));
    assert!(newcomers.admit(3).is_none() && newcomers.overload.has_parked());
    drop((newcomer, permit));
    let admitted = std::iter::from_fn(|| newcomers.admit(SECOND_US)).map(|(newcomer, _)| newcomer.serial);
    assert!(admitted.eq(serials) && !newcomers.overload.has_parked());
}

#[test]
fn requests_that_wait_for_a_failed_shard_do_not_keep_new_connections_out() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let (newcomers, (mut frontend, _streams, _)) = (&node.frontends.newcomers, crowded(&node, &poll));
    let (_stream, newcomer) = dial(&frontend, SECOND_US);
    newcomers.overload.note(SECOND_US);
    newcomers.park(newcomer);
    assert!(newcomers.admit(SECOND_US).is_none());
    frontend.flush(2 * SECOND_US);
    assert!(newcomers.admit(2 * SECOND_US).is_some());
}

#[test]
fn no_connection_is_parked_for_much_longer_than_a_second() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let (newcomers, (frontend, _streams, _)) = (&node.frontends.newcomers, crowded(&node, &poll));
    let [(_old, old), (_new, new)] = [1, SECOND_US].map(|now_us| dial(&frontend, now_us));
    let serials = [old.serial, new.serial];
    [old, new].into_iter().for_each(|newcomer| newcomers.park(newcomer));
    for (now_us, serial) in [SECOND_US + 2, 2 * SECOND_US + 1].into_iter().zip(serials) {
        newcomers.overload.note(now_us);
        let admitted = std::iter::from_fn(|| newcomers.admit(now_us)).map(|(newcomer, _)| newcomer.serial);
        assert!(admitted.eq([serial]));
        assert_eq!(newcomers.overload.has_parked(), serial == serials[0]);
    }
}

#[test]
fn a_slow_script_that_finds_no_thread_is_no_overload() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let mut frontend = node.clients(0, &poll);
    let _stream = connect(&mut frontend, "EVAL \"for n = 1, 1e8 do end\" 0\r\n");
    while frontend.tickets.is_empty() {
        assert!(take_up(&mut frontend, 1).is_empty());
    }
    frontend.reply(frontends::ticket(0, 0), Err(Refusal::Overloaded), 2);
    assert!(!node.frontends.overload().lasts(2));
}

#[test]
fn requests_for_a_shard_that_is_known_to_have_failed_keep_nobody_out() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let (newcomers, (mut frontend, _streams, _)) = (&node.frontends.newcomers, crowded(&node, &poll));
    newcomers.overload.note(1);
    let is_admitted = |frontend: &Clients| {
        newcomers.park(dial(frontend, 1).1);
        newcomers.admit(1).is_some()
    };
    let crowd = |frontend: &mut Clients| {
        let _streams: Vec<_> = (0..64).map(|_| connect(frontend, "GET k\r\n")).collect();
        assert_eq!((0..64).flat_map(|_| take_up(frontend, 1)).count(), 64);
    };
    frontend.on_failed(vec![1]);
    assert!(!is_admitted(&frontend), "requests for another shard still count");
    frontend.on_failed(vec![0]);
    assert!(is_admitted(&frontend), "those from before the failure no longer do");
    crowd(&mut frontend);
    assert!(is_admitted(&frontend), "nor do those that come during it");
    frontend.on_failed(Vec::new());
    crowd(&mut frontend);
    assert!(!is_admitted(&frontend), "after it they count again");
}

#[test]
fn a_failed_shards_full_quota_is_no_overload() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let (mut frontend, _streams, tickets) = crowded(&node, &poll);
    for (failed, ticket) in [0, 1].into_iter().zip(tickets) {
        frontend.on_failed(vec![failed]);
        frontend.reply(ticket, Err(Refusal::Overloaded), 2);
        assert_eq!(node.frontends.overload().lasts(2), failed == 1);
    }
}

#[test]
fn a_connection_is_new_until_it_gets_more_than_a_refusal_for_overload() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let (newcomers, (mut frontend, _streams, tickets)) = (&node.frontends.newcomers, crowded(&node, &poll));
    let mut ticket = tickets[0];
    let refused = Err(Refusal::Overloaded);
    let missing = Ok(Answer::Committed(vec![(0, Output::Nil)]));
    for (reply, is_new) in
        [(refused.clone(), true), (refused.clone(), true), (missing, false), (refused, false)]
    {
        frontend.reply(ticket, reply, 2);
        frontend.clients[0].session.receive(b"GET k\r\n");
        ticket = take_up(&mut frontend, 2)[0];
        newcomers.park(dial(&frontend, 2).1);
        assert_eq!(newcomers.admit(2).is_none(), is_new);
    }
}

#[test]
fn every_request_of_a_block_tells_the_replica_when_its_watch_on_a_missing_key_lapses() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let slots = node.host.membership.config.slot_map();
    for command in ["SET key 1", "GET key", "EVAL \"redis.call('SET', 'key', 1)\" 0"] {
        let mut frontend = node.clients(0, &poll);
        let _stream = connect(&mut frontend, "WATCH key\r\n");
        let before_us = clock::monotonic_us();
        let [watch] = take_up(&mut frontend, 1)[..] else { panic!("no WATCH") };
        let lapses_us = before_us + 308 * SECOND_US..=clock::monotonic_us() + 308 * SECOND_US;
        let missing = Output::Version(skein_data::Watched::Missing { deleted: None, period: 0 });
        frontend.clients[0].session.receive(format!("MULTI\r\n{command}\r\nEXEC\r\n").as_bytes());
        frontend.reply(watch, Ok(Answer::Committed(vec![(0, missing)])), 2);

        let mut turns = std::iter::repeat_with(|| receive(&mut frontend, 3).pop()).take(100);
        let (ticket, attempt) = turns.find_map(|request| request).unwrap();
        let mut request = Prepared::new(attempt.transaction, &slots);
        assert!(frontend.take_up(ticket, &mut request, 3));
        assert!(request.guards_lapse_us().is_some_and(|at_us| lapses_us.contains(&at_us)), "{command}");
    }
}
