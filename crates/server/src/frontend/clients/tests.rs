//! Frontends' clients on real sockets, with the test in the place of the replica and of the clock.

use std::net::{TcpListener, TcpStream};

use skein_data::{Answer, Output};
use skein_storage::DataDir;

use super::*;
use crate::config::Config;
use crate::membership::Membership;
use crate::worker::Poller;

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
    let membership = Arc::new(Membership::load(config.find("a").unwrap().0, config, dir));
    let host =
        SessionHost { membership, keys: None, stats: Arc::default(), store, scripts: Default::default() };
    Node {
        host: Arc::new(host),
        frontends: Arc::new(Frontends::new(vec![Poller::new().unwrap().mailbox().0], 0)),
    }
}

/// A new connection from which `frontend` has read `input` already.
fn connect(frontend: &mut Clients, input: &str) -> TcpStream {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (tcp, key) = (listener.accept().unwrap().0, frontend.clients.vacant_key());
    tcp.set_nonblocking(true).unwrap();
    frontend.adopt(Channel { tcp, cipher: None }, key as u64);
    frontend.clients[key].take_input(input.as_bytes());
    stream
}

#[test]
fn a_flood_queues_apart_after_its_first_turn() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let mut frontend = node(folder.path()).clients(0, &poll);
    let flood = format!("HDEL {}{}\r\n", "k".repeat(1_000), " f".repeat(2_000));
    let _streams = ["GET key\r\n", &flood].map(|input| connect(&mut frontend, input));
    frontend.receive(1);
    assert_eq!([0, 1].map(|key| frontend.clients[key].is_busy), [false, true]);
}

#[test]
fn large_answers_are_written_out_over_many_turns_and_a_small_one_passes_them() {
    const SCANS: usize = 20;
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let mut frontend = node(folder.path()).clients(0, &poll);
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
        assert!(frontend.clients[0].is_busy);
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
