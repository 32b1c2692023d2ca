//! Two frontends' clients on real sockets, with the test in the place of the replica and of the clock.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use skein_data::{Answer, Output};
use skein_storage::DataDir;

use super::*;
use crate::config::Config;
use crate::membership::Membership;
use crate::worker::Poller;

/// One is sent in each turn. The socket has room for all of their replies.
const COMMANDS: usize = 500;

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

fn node(folder: &std::path::Path, delay: &str) -> Node {
    let nodes = "nodes = [{ id = 'a', client = 'a:1', peer = 'a:2', http = 'a:3' }]";
    let path = folder.join("cluster.toml");
    std::fs::write(&path, format!("cluster = '9f2c41d07be35a68'\ndelay = '{delay}'\n[[shards]]\n{nodes}"))
        .unwrap();
    let config = Config::load(&path).unwrap();
    let dir = DataDir::open(&folder.join("data"), "c", 0, "a").unwrap();
    let store = dir.load(1 << 26, |_| ()).unwrap().reader;
    let membership = Arc::new(Membership::load(config.find("a").unwrap().0, config, dir));
    let host =
        SessionHost { membership, keys: None, stats: Arc::default(), store, scripts: Default::default() };
    Node { host: Arc::new(host), frontends: Arc::new(Frontends::new(0)) }
}

/// A new connection from which `frontend` has read `input` already.
fn connect(frontend: &mut Clients, input: &str) -> TcpStream {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (tcp, key) = (listener.accept().unwrap().0, frontend.clients.vacant_key());
    tcp.set_nonblocking(true).unwrap();
    frontend.adopt(Channel { tcp, cipher: None });
    frontend.clients[key].take_input(input.as_bytes());
    stream
}

#[test]
fn a_connection_that_keeps_moving_gets_each_reply_once() {
    for delay in ["0ms", "1ms"] {
        let folder = tempfile::tempdir().unwrap();
        let node = node(folder.path(), delay);
        let mut polls = [(); 2].map(|()| mio::Poll::new().unwrap());
        let mut frontends = [0, 1].map(|at| node.clients(at, &polls[at]));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let tcp = listener.accept().unwrap().0;
        tcp.set_nonblocking(true).unwrap();
        frontends[0].adopt(Channel { tcp, cipher: None });
        stream.set_nodelay(true).unwrap();

        let (mut under_way, mut events, mut forwarded) = (Vec::new(), mio::Events::with_capacity(8), 0);
        for turn in 0.. {
            let (at, now_us) = (turn % 2, turn as u64 * 100);
            if turn < COMMANDS {
                stream.write_all(format!("ASYNC {turn}\r\nINCRBY key {turn}\r\n").as_bytes()).unwrap();
            } else if turn == COMMANDS {
                stream.shutdown(std::net::Shutdown::Write).unwrap();
            }
            polls[at].poll(&mut events, Some(Duration::ZERO)).unwrap();
            for event in &events {
                let Token::Client(key) = event.token().into() else { panic!("{event:?}") };
                frontends[at].on_ready(key, event);
            }
            under_way.extend(frontends[at].receive(now_us).into_iter().map(|request| (turn, request)));
            for (_, (ticket, Attempt { transaction, .. })) in
                under_way.extract_if(.., |(came, _)| *came + 6 == turn)
            {
                let skein_data::Op::Increment(amount) = transaction.steps[0].op else {
                    panic!("{transaction:?}")
                };
                frontends[at].reply(
                    ticket,
                    Ok(Answer::Committed(vec![(0, Output::Integer(amount))])),
                    now_us,
                );
            }
            for (to, replies) in frontends[at].take_forwarded().collect::<Vec<_>>() {
                forwarded += replies.len();
                replies.into_iter().for_each(|reply| frontends[to].on_forwarded(reply));
            }
            frontends[at].flush(now_us);
            if turn % 17 == 0 {
                let movers = frontends[at].hand_over(&frontends[at].pick(100), 1 - at);
                movers.into_iter().for_each(|mover| frontends[1 - at].take_in(mover, now_us));
            }
            if node.frontends.connections() == 0 {
                break;
            }
        }
        let mut replies = String::new();
        stream.read_to_string(&mut replies).unwrap();
        let mut replies: Vec<_> = replies.split("*2\r\n").skip(1).collect();
        replies.sort_by_key(|reply| (reply.len(), *reply));
        assert!(replies.into_iter().eq((0..COMMANDS).map(|n| format!(":{n}\r\n:{n}\r\n"))));
        assert!(forwarded > 0);
        assert!(
            frontends.iter().all(|frontend| frontend.newcomers.is_empty() && frontend.tickets.is_empty())
        );
    }
}

#[test]
fn a_flood_is_noticed_in_its_first_turn_and_only_its_connections_are_picked() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let mut frontend = node(folder.path(), "0ms").clients(0, &poll);
    let flood = format!("HDEL {}{}\r\n", "k".repeat(1_000), " f".repeat(2_000));
    let mut streams = Vec::new();
    for (now_us, input, is_flood) in [(1, "GET key\r\n", false), (2, &flood, true)] {
        streams.push(connect(&mut frontend, input));
        frontend.receive(now_us);
        assert_eq!(frontend.is_flooded_since(now_us), is_flood);
    }
    assert_eq!((frontend.pick_sparse(), frontend.pick_busy()), (vec![0], vec![1]));
    assert!(!frontend.is_flooded_since(3));
}

#[test]
fn large_answers_are_written_out_over_many_turns_and_a_small_one_passes_them() {
    const SCANS: usize = 20;
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let mut frontend = node(folder.path(), "0ms").clients(0, &poll);
    let scans = "ASYNC 1\r\nHSCAN hash 0 MATCH *y\r\n".repeat(SCANS);
    let _streams = [&scans, "GET key\r\n"].map(|input| connect(&mut frontend, input));
    let requests = frontend.receive(1);
    assert_eq!(requests.len(), SCANS + 1);

    let fields = vec![(vec![b'x'; 1 << 20].into(), "1".into())];
    for (ticket, attempt) in requests {
        let is_scan = attempt.transaction.steps[0].op != skein_data::Op::Get;
        let output = if is_scan { Output::Fields { next: 0, fields: fields.clone() } } else { Output::Nil };
        frontend.reply(ticket, Ok(Answer::Committed(vec![(0, output)])), 2);
    }
    assert_eq!(frontend.clients[1].session.output(), b"$-1\r\n");
    for (now_us, left) in (3..).zip((0..SCANS).rev()) {
        frontend.receive(now_us);
        assert_eq!(frontend.clients[0].session.requests(), left);
        assert!(frontend.is_flooded_since(now_us));
    }
}

#[test]
fn the_frontend_whose_client_overruns_the_budget_acts_without_waiting_for_the_others() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path(), "0ms");
    let [mut idle, mut active, mut modest] = [0, 1, 2].map(|at| node.clients(at, &poll));
    let mut streams = Vec::new();
    // Each client sends this many megabytes of a request, and never the rest.
    let word = format!("$1000000\r\n{}\r\n", "x".repeat(1_000_000));
    let mut hoard = |frontend: &mut Clients, count, megabytes| {
        for _ in 0..count {
            streams.push(connect(frontend, &format!("*9\r\n{}", word.repeat(megabytes))));
            frontend.receive(1);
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
fn a_connection_that_waits_for_the_map_can_move_and_is_answered_by_its_next_frontend() {
    let (folder, polls) = (tempfile::tempdir().unwrap(), [(); 2].map(|()| mio::Poll::new().unwrap()));
    let node = node(folder.path(), "0ms");
    let [mut old, mut new] = [0, 1].map(|at| node.clients(at, &polls[at]));
    let _stream = connect(&mut old, &"ASYNC 1\r\nCLUSTER SLOTS\r\n".repeat(3));
    old.receive(1);
    old.on_leaders_found();
    old.hand_over(&old.pick(100), 1).into_iter().for_each(|mover| new.take_in(mover, 2));
    old.receive(3);
    assert_eq!((old.clients.len(), new.clients[0].session.requests()), (0, 3));
    new.on_leaders_found();
    new.receive(4);
    assert_eq!(new.clients[0].session.requests(), 0);
}
