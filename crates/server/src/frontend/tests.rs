//! Frontends on real sockets, with the test in the place of the replica.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use skein_config::Config;
use skein_data::{Answer, Blob, Output, Publication};
use skein_frontend::{Closing, Reply, Settings};
use skein_protocol::{Heard, Refusal, Ticket};
use skein_storage::DataDir;
use skein_trust::Channel;

use super::newcomers::{Arrival, Newcomer};
use super::thread::FrontendHost;
use super::{Frontends, SessionHost};
use crate::key_counts::KeyCounts;
use crate::membership::Membership;
use crate::net::connector::Connector;
use crate::net::tcp_state;
use crate::replica_handle::ReplicaHandle;
use crate::shutdown::Shutdown;
use crate::worker::Poller;

type Clients = skein_frontend::Clients<FrontendHost>;

const SECOND_US: u64 = 1_000_000;
const COMMITTED: Reply = Ok(Answer::Committed(Vec::new()));

/// What the frontends of one node share.
struct Node {
    host: Arc<SessionHost>,
    frontends: Arc<Frontends>,
}

impl Node {
    fn clients(&self, poll: &mio::Poll) -> Clients {
        let registry = poll.registry().try_clone().unwrap();
        let host = FrontendHost::new(0, self.host.clone(), self.frontends.clone(), registry);
        let memory = self.frontends.memory.clone();
        Clients::new(host, Settings { delays: vec![Duration::ZERO], max_unauthenticated: 0, memory })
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
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let (links, _entered) = (Poller::new().unwrap().mailbox().0, runtime.enter());
    let connector = Connector::new(membership.clone(), None, links, Arc::default(), Shutdown::new().0);
    let host = SessionHost {
        key_counts: KeyCounts::new(Arc::new(connector), Arc::default(), store.clone()),
        traffic: Arc::default(),
        runtime: runtime.handle().clone(),
        slots: config.slot_map(),
        membership,
        keys: None,
        stats: Arc::default(),
        replica: Arc::new(ReplicaHandle::new(0, Poller::new().unwrap().mailbox().0)),
        store,
        scripts: Default::default(),
        wide_pipelines: Default::default(),
        subscribers: Default::default(),
    };
    Node {
        host: Arc::new(host),
        frontends: Arc::new(Frontends::new(vec![Poller::new().unwrap().mailbox().0], 0)),
    }
}

/// Both ends of a new connection.
fn dial(node: &Node, now_us: u64) -> (TcpStream, Newcomer) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let tcp = listener.accept().unwrap().0;
    tcp.set_nonblocking(true).unwrap();
    let arrival = Arrival { stream: Channel { tcp, cipher: None }, opened_us: now_us };
    (stream, node.frontends.register(arrival, now_us))
}

/// The requests of one turn that go to the replica.
fn take_up(frontend: &mut Clients, now_us: u64) -> Vec<Ticket> {
    let mut tickets = Vec::new();
    frontend.turn(
        || now_us,
        |requests, _| {
            tickets.extend(requests.into_iter().map(|(ticket, _)| ticket));
            Vec::new()
        },
    );
    tickets
}

/// A new connection, whose `input` has arrived.
fn connect(node: &Node, frontend: &mut Clients, input: &str) -> TcpStream {
    let ((mut stream, newcomer), key) = (dial(node, 0), frontend.vacant_key());
    stream.write_all(input.as_bytes()).unwrap();
    let accepted = frontend.host().accept(newcomer, node.frontends.newcomers.permit(), key).unwrap();
    while tcp_state::unread_bytes(&accepted.socket) < Some(input.len() as u64) {}
    frontend.adopt(accepted, 0);
    stream
}

#[test]
fn a_node_that_stops_or_is_replaced_does_not_reset_a_connection_that_it_has_just_told_of_a_write() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let mut frontend = node.clients(&poll);
    let mut stream = connect(&node, &mut frontend, "SET k v\r\n");
    let write = take_up(&mut frontend, 1)[0];
    frontend.close(Closing::WhenAnswered);
    stream.write_all(b"SET k w\r\n").unwrap();
    frontend.reply(write, COMMITTED, SECOND_US);
    assert!(take_up(&mut frontend, SECOND_US).is_empty() && frontend.traffic().connections == 0);

    // A library that fails to write gives up its connection, and resends all that it has not seen answered.
    stream.write_all(b"SET k x\r\n").unwrap();
    let mut replies = String::new();
    stream.read_to_string(&mut replies).unwrap();
    assert_eq!((replies.lines().count(), node.frontends.connections()), (1, 1));
    take_up(&mut frontend, 2 * SECOND_US);
    assert_eq!(node.frontends.connections(), 0);
}

#[test]
fn a_connection_whose_handshake_ends_while_the_last_answers_are_awaited_starts_no_write() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let mut frontend = node.clients(&poll);
    frontend.close(Closing::WhenAnswered);
    let _late = connect(&node, &mut frontend, "LPOP jobs\r\n");
    assert!(take_up(&mut frontend, 1).is_empty() && node.frontends.connections() == 0);
    frontend.stop_closing();
    let _welcome = connect(&node, &mut frontend, "LPOP jobs\r\n");
    assert_eq!(take_up(&mut frontend, 2).len(), 1);
}

#[test]
fn a_slow_reader_gets_the_replies_that_a_stopped_node_has_left_with_its_kernel() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let mut frontend = node.clients(&poll);
    let mut stream = connect(&node, &mut frontend, "GETDEL k\r\n");
    let write = take_up(&mut frontend, 1)[0];
    frontend.close(Closing::WhenAnswered);
    stream.write_all(b"GETDEL unread\r\n").unwrap();
    // This is more than the client's kernel takes before it reads, and less than the node's does.
    let value = skein_data::Output::String(vec![b'v'; 300_000].into());
    frontend.reply(write, Ok(skein_data::Answer::Committed(vec![(0, value)])), SECOND_US);
    (1..10).for_each(|second| _ = take_up(&mut frontend, second * SECOND_US));
    assert_eq!(node.frontends.connections(), 0);
    assert_eq!(stream.read_to_end(&mut Vec::new()).unwrap(), 300_011);
}

#[test]
fn replies_that_have_been_sent_count_for_as_long_as_their_buffer_is_kept() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let ((mut stream, newcomer), mut buffer) = (dial(&node, 0), vec![0; 64 << 10]);
    let mut client = node.clients(&poll).host().accept(newcomer, Arc::default(), 0).unwrap();
    client.socket.write(&vec![0; 48 << 20]).unwrap();
    let backlog_bytes = client.socket.backlog_bytes();
    while client.socket.backlog_bytes() > backlog_bytes / 2 {
        assert!(stream.read(&mut buffer).unwrap() > 0);
        client.socket.write(&[]).unwrap();
    }
    assert!(client.socket.backlog_bytes() + client.socket.spare_bytes() >= backlog_bytes);
}

/// A frontend with 64 new connections, whose first requests are in flight.
fn crowded(node: &Node, poll: &mio::Poll) -> (Clients, Vec<TcpStream>, Vec<Ticket>) {
    let mut frontend = node.clients(poll);
    let streams = (0..64).map(|_| connect(node, &mut frontend, "GET k\r\n")).collect();
    let tickets = (0..64).flat_map(|_| take_up(&mut frontend, 1)).collect();
    (frontend, streams, tickets)
}

#[test]
fn after_an_overload_new_connections_wait_and_the_newest_open_one_goes_first() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let (newcomers, (mut frontend, _streams, tickets)) = (&node.frontends.newcomers, crowded(&node, &poll));
    let (_first, newcomer) = dial(&node, 1);
    newcomers.park(newcomer);
    let (newcomer, permit) = newcomers.admit(1).expect("nobody waits without an overload");
    frontend.reply(tickets[0], Err(Refusal::Overloaded), 2);

    let [(_old, old), (_new, new), (stream, closed)] = [(); 3].map(|()| dial(&node, 2));
    let serials = [new.serial, old.serial];
    drop(stream);
    while !tcp_state::is_closed(&closed.arrival.stream.tcp) {}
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
    let (_stream, newcomer) = dial(&node, SECOND_US);
    newcomers.overload.note(SECOND_US);
    newcomers.park(newcomer);
    assert!(newcomers.admit(SECOND_US).is_none());
    take_up(&mut frontend, 2 * SECOND_US);
    assert!(newcomers.admit(2 * SECOND_US).is_some());
}

#[test]
fn no_connection_is_parked_for_much_longer_than_a_second() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let (newcomers, (_frontend, _streams, _)) = (&node.frontends.newcomers, crowded(&node, &poll));
    let [(_old, old), (_new, new)] = [1, SECOND_US].map(|now_us| dial(&node, now_us));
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
    let mut frontend = node.clients(&poll);
    let _stream = connect(&node, &mut frontend, "EVAL \"for n = 1, 1e8 do end\" 0\r\n");
    for _ in 0..10 {
        assert!(take_up(&mut frontend, 1).is_empty());
    }
    frontend.reply(0, Err(Refusal::Overloaded), 2);
    assert!(!node.frontends.overload().lasts(2));
}

#[test]
fn requests_for_a_shard_that_is_known_to_have_failed_keep_nobody_out() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let (newcomers, (mut frontend, _streams, _)) = (&node.frontends.newcomers, crowded(&node, &poll));
    newcomers.overload.note(1);
    let is_admitted = || {
        newcomers.park(dial(&node, 1).1);
        newcomers.admit(1).is_some()
    };
    let crowd = |frontend: &mut Clients| {
        let _streams: Vec<_> = (0..64).map(|_| connect(&node, frontend, "GET k\r\n")).collect();
        assert_eq!((0..64).flat_map(|_| take_up(frontend, 1)).count(), 64);
    };
    frontend.on_failed(vec![1]);
    assert!(!is_admitted(), "requests for another shard still count");
    frontend.on_failed(vec![0]);
    assert!(is_admitted(), "those from before the failure no longer do");
    crowd(&mut frontend);
    assert!(is_admitted(), "nor do those that come during it");
    frontend.on_failed(Vec::new());
    crowd(&mut frontend);
    assert!(!is_admitted(), "after it they count again");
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
    let (newcomers, (mut frontend, mut streams, tickets)) =
        (&node.frontends.newcomers, crowded(&node, &poll));
    let mut ticket = tickets[0];
    let refused = Err(Refusal::Overloaded);
    let missing = Ok(Answer::Committed(vec![(0, Output::Nil)]));
    for (reply, is_new) in
        [(refused.clone(), true), (refused.clone(), true), (missing, false), (refused, false)]
    {
        frontend.reply(ticket, reply, 2);
        streams[0].write_all(b"GET k\r\n").unwrap();
        frontend.on_ready(0, |socket| {
            while tcp_state::unread_bytes(socket) == Some(0) {}
            socket.readable = true;
        });
        ticket = take_up(&mut frontend, 2)[0];
        newcomers.park(dial(&node, 2).1);
        assert_eq!(newcomers.admit(2).is_none(), is_new);
    }
}

#[test]
fn the_hosts_of_frontends_take_no_permits_from_wide_pipelines() {
    let folder = tempfile::tempdir().unwrap();
    let Node { host, .. } = node(folder.path());
    let copies = [(); 8].map(|()| host.with_slots(&host.slots));
    let permits = |host: &SessionHost| skein_commands::NodeInfo::wide_pipelines(host).unwrap().clone();
    let _held = permits(&copies[0]);
    assert_eq!(Arc::strong_count(&permits(&copies[1])), 3, "the node's own, and those two");
}

/// Gives the replica's two answers to a subscription: that the node gets its messages, and then that the leaders count it.
fn confirm_subscription(frontend: &mut Clients, client: u64) {
    frontend.on_heard(Heard::Joined(client));
    take_up(frontend, 1);
    frontend.on_heard(Heard::Counted { client, has_room: true });
}

#[test]
fn matching_messages_against_many_patterns_is_spread_over_turns() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let mut frontend = node.clients(&poll);
    let patterns = String::from_iter((0..1_000).map(|number| format!(" {number}:*")));
    let mut stream = connect(&node, &mut frontend, &format!("CLIENT ID\r\nPSUBSCRIBE{patterns}\r\n"));
    stream.set_read_timeout(Some(Duration::from_millis(1))).unwrap();
    let mut turns_until = |frontend: &mut Clients, end: &str| {
        let mut output = String::new();
        let turns = (1..5_000).find(|_| {
            take_up(frontend, 1);
            _ = stream.read_to_string(&mut output);
            output.ends_with(end)
        });
        (turns.expect(end), output)
    };
    let (_, id) = turns_until(&mut frontend, "\r\n");
    confirm_subscription(&mut frontend, id[1..].trim().parse().unwrap());
    turns_until(&mut frontend, ":1000\r\n");

    let messages = std::iter::repeat_n(&b"other"[..], 1_000).chain([&b"7:a"[..]]).map(|channel| {
        Publication { channel: Blob::new(channel), is_sharded: false, message: Blob::new(b"hello") }
    });
    frontend.on_heard(Heard::Messages(messages.collect()));
    let (turns, output) = turns_until(&mut frontend, "hello\r\n");
    assert_eq!(output, "*4\r\n$8\r\npmessage\r\n$3\r\n7:*\r\n$3\r\n7:a\r\n$5\r\nhello\r\n");
    assert!(turns > 20, "{turns}");
}

#[test]
fn a_large_message_to_many_subscribers_is_spread_over_turns() {
    let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
    let node = node(folder.path());
    let mut frontend = node.clients(&poll);
    let mut streams =
        Vec::from_iter(["SUBSCRIBE c", "PSUBSCRIBE c*", "PSUBSCRIBE *"].repeat(3).iter().map(|command| {
            let mut stream =
                BufReader::new(connect(&node, &mut frontend, &format!("CLIENT ID\r\n{command}\r\n")));
            stream.get_ref().set_read_timeout(Some(Duration::from_secs(30))).unwrap();
            take_up(&mut frontend, 1);
            let mut lines = stream.by_ref().lines().map(Result::unwrap);
            confirm_subscription(&mut frontend, lines.next().unwrap()[1..].parse().unwrap());
            take_up(&mut frontend, 1);
            assert!(lines.any(|line| line == ":1"));
            stream
        }));
    let message =
        Publication { channel: Blob::new(b"c"), is_sharded: false, message: vec![0; 1 << 20].into() };
    frontend.on_heard(Heard::Messages([message].into()));
    let turns = (1..100).find(|_| {
        take_up(&mut frontend, 1);
        frontend.traffic().output_bytes >> 20 == streams.len() as u64
    });
    assert_eq!(turns, Some(streams.len()));
    assert!(streams.iter_mut().all(|stream| stream.lines().nth(2).unwrap().unwrap().ends_with("message")));
}
