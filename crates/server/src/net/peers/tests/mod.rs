//! One node's links on real sockets, with the test in the place of its replica, its peers and the clock.

mod ahead;
mod lending;

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use skein_config::Config;
use skein_data::{Key, Op, Output, Part, Step, Verdict};
use skein_protocol::{Block, Evidence, GroupMessage, Request, Routing, Vote};
use skein_storage::DataDir;
use tempfile::TempDir;

use super::*;
use crate::membership::Membership;
use crate::net::bulk::{BUDGET_BYTES, REPLY_LIFE_US};
use crate::shutdown::Shutdown;
use crate::worker::Poller;

const SHARDS: u16 = 50;
const MIB: usize = 1 << 20;

struct Rig {
    peers: Peers,
    poll: mio::Poll,
    now_us: u64,
    events: Vec<PeerEvent>,
    /// It never runs, so no dial ends unless the test ends it.
    _runtime: tokio::runtime::Runtime,
    _folder: TempDir,
}

fn node(shard: u16) -> NodeId {
    NodeId { shard, replica: 0 }
}

fn id(sequence: u64) -> TxnId {
    TxnId { delegate: node(0), origin: Default::default(), incarnation: 1, sequence }
}

fn verdict(bytes: usize) -> Verdict {
    Verdict::Yes(vec![(0, Output::String("v".repeat(bytes).into()))])
}

fn reply(sequence: u64, bytes: usize) -> Message {
    Message::ReadReply(id(sequence), verdict(bytes))
}

fn part(sequence: u64, bytes: usize) -> Message {
    let step = Step { position: 0, key: Key::data("k"), op: Op::Set("v".repeat(bytes).into()) };
    let part = Arc::new(Part { steps: [step].into_iter().collect(), ..Part::default() }.into());
    Request::Part { id: id(sequence), destinations: Default::default(), part, origin: None, limit: None }
        .into()
}

fn vote(sequence: u64, counter: u64, bytes: usize) -> Message {
    let (id, timestamp) = (id(sequence), skein_data::Timestamp { counter, shard: 0 });
    let vote = Vote {
        id,
        ballot: Default::default(),
        timestamp,
        verdict: verdict(bytes),
        spans_origins: false,
        is_dated: false,
    };
    Evidence::Vote(vote).into()
}

fn blocks(nonce: u64, bytes: usize) -> Message {
    let blocks = vec![Block { ballot: Default::default(), payload: vec![0; bytes].into() }];
    let (after, tail) = Default::default();
    GroupMessage::Blocks { nonce, after, blocks, tail, commit: 0 }.into()
}

fn frame(message: &Message) -> Vec<u8> {
    let mut framer = Framer::default();
    framer.push(message);
    framer.finish(<[u8]>::to_vec)
}

/// The sequence numbers that these messages name.
fn sequences(messages: &[Message]) -> Vec<u64> {
    let sequence = |message: &Message| match message {
        Message::Request(Request::Part { id, .. })
        | Message::ReadReply(id, _)
        | Message::Evidence(Evidence::Vote(Vote { id, .. })) => Some(id.sequence),
        Message::Group(_, GroupMessage::Blocks { nonce, .. }) => Some(*nonce),
        _ => None,
    };
    messages.iter().filter_map(sequence).collect()
}

/// The far end takes in little unless it is read.
fn connection() -> (Box<Channel>, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    socket2::SockRef::from(&listener).set_recv_buffer_size(128 << 10).unwrap();
    let tcp = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let far = listener.accept().unwrap().0;
    for end in [&tcp, &far] {
        end.set_nonblocking(true).unwrap();
        // Or its port would stay taken for a minute.
        socket2::SockRef::from(end).set_linger(Some(Duration::ZERO)).unwrap();
    }
    (Box::new(Channel { tcp, cipher: None }), far)
}

impl Rig {
    fn new() -> Self {
        let shard = |n| {
            format!(
                "[[shards]]\nnodes = [{{ id = 'n{n}', client = 'n{n}:1', peer = 'n{n}:2', http = 'n{n}:3' }}]\n"
            )
        };
        let shards = String::from_iter((0..SHARDS).map(shard));
        let config = Config::parse(&format!("cluster = '9f2c41d07be35a68'\ndelay = '0s'\n{shards}")).unwrap();
        let folder = TempDir::new().unwrap();
        let dir = DataDir::open(folder.path(), "c", 0, "n0").unwrap();
        let membership = Arc::new(Membership::load(node(0), config.node(node(0)).clone(), config, dir));
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let links = Poller::new().unwrap().mailbox().0;
        let connector = runtime
            .block_on(async { Connector::new(membership, None, links, Arc::default(), Shutdown::new().0) });
        let poll = mio::Poll::new().unwrap();
        let peers = Peers::new(Arc::new(connector), poll.registry().try_clone().unwrap());
        Self { peers, poll, now_us: 0, events: Vec::new(), _runtime: runtime, _folder: folder }
    }

    /// Gives the node a connection, and returns its other end.
    fn connect(&mut self, task: impl FnOnce(Box<Channel>) -> LinkTask) -> TcpStream {
        let (near, far) = connection();
        self.peers.run(task(near), self.now_us);
        far
    }

    fn main_link(&mut self, shard: u16) -> TcpStream {
        self.connect(|channel| LinkTask::Accepted(node(shard), channel))
    }

    fn bulk_link(&mut self, shard: u16) -> TcpStream {
        self.connect(|channel| LinkTask::BulkDialled(node(shard), Some(channel)))
    }

    fn send(&mut self, shard: u16, message: Message) {
        self.peers.run(LinkTask::Send(node(shard), message), self.now_us);
        self.turn();
    }

    fn turn(&mut self) {
        let mut events = mio::Events::with_capacity(256);
        self.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        self.peers.on_ready(&events);
        self.peers.receive(|_, event| self.events.push(event));
        self.peers.flush(self.now_us);
    }

    fn run_until(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) {
        let started = Instant::now();
        while !is_done(self) {
            assert!(started.elapsed() < Duration::from_secs(120), "gave up waiting");
            self.turn();
        }
    }

    /// Reads from `far` up to the first message that `is_last`.
    fn read(&mut self, mut far: &TcpStream, is_last: impl Fn(&Message) -> bool) -> Vec<Message> {
        let (mut deframer, mut messages, mut buffer) = (Deframer::default(), Vec::new(), vec![0; MIB]);
        self.run_until(|_| {
            let count = far.read(&mut buffer).unwrap_or(0);
            deframer.receive(&buffer[..count], |message| messages.push(message)).unwrap();
            messages.iter().any(&is_last)
        });
        messages
    }

    /// The sequence numbers of all that is on its way over a bulk link.
    fn drain_bulk(&mut self, shard: u16, far: &TcpStream) -> Vec<u64> {
        self.send(shard, vote(u64::MAX, 0, 10_000));
        let mut all = sequences(&self.read(far, |it| sequences(std::slice::from_ref(it)) == [u64::MAX]));
        all.pop();
        all
    }

    /// The same for a main link.
    fn drain_main(&mut self, shard: u16, far: &TcpStream) -> Vec<u64> {
        self.send(shard, Message::Routing(Routing::WhoLeads));
        sequences(&self.read(far, |it| *it == Message::Routing(Routing::WhoLeads)))
    }

    fn write(&mut self, mut far: &TcpStream, mut bytes: &[u8]) {
        self.run_until(|_| {
            bytes = &bytes[far.write(bytes).unwrap_or(0)..];
            bytes.is_empty()
        });
    }

    fn received(&self) -> Vec<u64> {
        let message =
            |event: &PeerEvent| if let PeerEvent::Message(it) = event { Some(it.clone()) } else { None };
        sequences(&Vec::from_iter(self.events.iter().filter_map(message)))
    }
}

/// The kernel would take all of these, if it were let.
fn is_not_sent_again_while_it_is_queued(message: fn(u64, usize) -> Message) {
    let mut rig = Rig::new();
    let (_main, bulk) = (rig.main_link(1), rig.bulk_link(1));
    [1, 2, 1, 2, 1].into_iter().for_each(|sequence| rig.send(1, message(sequence, MIB)));
    assert_eq!(rig.drain_bulk(1, &bulk), [1, 2]);
    assert!(rig.events.is_empty(), "a message that is reported as unsent gets its peer suspected");
    // The first may have been lost with a leader.
    rig.send(1, message(1, MIB));
    assert_eq!(rig.drain_bulk(1, &bulk), [1]);
}

#[cfg(target_os = "linux")]
#[test]
fn a_part_is_not_sent_again_while_it_is_queued() {
    is_not_sent_again_while_it_is_queued(part);
}

#[cfg(target_os = "linux")]
#[test]
fn a_reply_is_not_sent_again_while_it_is_queued() {
    is_not_sent_again_while_it_is_queued(reply);
}

#[cfg(target_os = "linux")]
#[test]
fn the_blocks_for_a_recovering_replica_are_not_sent_again_while_they_are_queued() {
    is_not_sent_again_while_it_is_queued(blocks);
}

#[test]
fn a_vote_for_another_timestamp_is_no_copy() {
    let mut rig = Rig::new();
    let _main = rig.main_link(1);
    [1, 1, 2].into_iter().for_each(|counter| rig.send(1, vote(7, counter, 10_000)));
    let bulk = rig.bulk_link(1);
    assert_eq!(rig.drain_bulk(1, &bulk), [7, 7]);
}

#[test]
fn a_reply_that_nobody_waits_for_is_dropped_unless_it_has_begun() {
    let mut rig = Rig::new();
    let (_main, bulk) = (rig.main_link(1), rig.bulk_link(1));
    for message in [reply(1, 8 * MIB), reply(2, MIB), part(3, MIB), reply(4, MIB)] {
        rig.send(1, message);
    }
    rig.now_us += REPLY_LIFE_US + 1;
    rig.send(1, reply(5, MIB));
    assert_eq!(rig.drain_bulk(1, &bulk), [1, 3, 5]);
}

#[test]
fn stalled_links_share_one_budget_and_hold_up_nothing_else() {
    const READS: u64 = 16;
    let mut rig = Rig::new();
    let mains = Vec::from_iter((1..SHARDS).map(|shard| rig.main_link(shard)));
    let values = verdict(MIB);
    for sequence in 0..READS {
        (2..SHARDS).for_each(|shard| rig.send(shard, Message::ReadReply(id(sequence), values.clone())));
    }
    let queued = u64::from(SHARDS - 2) * READS - rig.peers.traffic().dropped;
    assert!(queued as usize * MIB <= BUDGET_BYTES[0], "{queued} MiB are queued");

    // A stalled link still takes small messages and writes, and another link the largest reply.
    assert!(rig.drain_main(2, &mains[1]).is_empty());
    let bulk = rig.bulk_link(2);
    rig.send(2, part(99, MIB));
    assert_eq!(rig.drain_bulk(2, &bulk).last(), Some(&99));
    let bulk = rig.bulk_link(1);
    rig.send(1, reply(1, 8 * MIB));
    assert_eq!(rig.drain_bulk(1, &bulk), [1]);
    assert!(rig.events.is_empty());

    // Links that close give their shares back.
    drop(mains);
    rig.run_until(|rig| rig.events.len() == usize::from(SHARDS - 1));
    let (_main, bulk) = (rig.main_link(1), rig.bulk_link(1));
    (1..=3).for_each(|sequence| rig.send(1, reply(sequence, 8 * MIB)));
    assert_eq!(rig.drain_bulk(1, &bulk), [1, 2, 3]);
}

#[test]
fn smaller_replies_do_not_pile_up_on_the_main_link() {
    let mut rig = Rig::new();
    let main = rig.main_link(1);
    (0..3_000).for_each(|sequence| rig.send(1, reply(sequence, 4_000)));
    let bulk = rig.bulk_link(1);
    let (on_main, on_bulk) = (rig.drain_main(1, &main), rig.drain_bulk(1, &bulk));
    assert!(!on_main.is_empty() && on_main.len() < on_bulk.len());
    assert_eq!(on_main.len() + on_bulk.len(), 3_000);
}

#[test]
fn frames_that_arrive_at_once_share_one_budget() {
    let mut rig = Rig::new();
    let bulks = Vec::from_iter(
        (1..SHARDS).map(|shard| rig.connect(|channel| LinkTask::BulkAccepted(node(shard), channel))),
    );
    let (large, next) = (frame(&reply(1, 8 * MIB)), frame(&reply(2, 10_000)));
    for (far, count) in bulks.iter().zip(1..) {
        rig.write(far, &large[..100]);
        rig.run_until(|rig| rig.events.len() >= count);
    }
    let fitting = ARRIVING_BYTES / large.len();
    assert_eq!(rig.peers.traffic().dropped as usize, bulks.len() - fitting);
    // A link goes on after a frame that was dropped.
    for (far, expected) in [(&bulks[fitting], &[2][..]), (&bulks[0], &[1, 2]), (&bulks[1], &[1, 2])] {
        rig.events.clear();
        rig.write(far, &[&large[100..], &next].concat());
        rig.run_until(|rig| rig.received().contains(&2));
        assert_eq!(rig.received(), expected);
    }
    drop(bulks);
    rig.run_until(|rig| rig.peers.traffic().connections == 0);
    assert_eq!(rig.peers.arriving_bytes, 0);
}

#[test]
fn a_large_message_waits_for_the_bulk_link_unless_that_cannot_be_dialled() {
    let mut rig = Rig::new();
    rig.send(1, part(1, 10_000));
    let main = rig.main_link(1);
    rig.send(1, part(2, 10_000));
    assert!(rig.drain_main(1, &main).is_empty());
    rig.peers.run(LinkTask::BulkDialled(node(1), None), rig.now_us);
    rig.turn();
    assert_eq!(rig.drain_main(1, &main), [1, 2]);
    rig.now_us += REDIAL_US;
    rig.send(1, part(3, 10_000));
    assert_eq!(rig.drain_main(1, &main), [3]);
}

#[test]
fn part_of_a_large_frame_is_reported_with_the_read_that_it_answers() {
    for (message, read) in [(part(1, MIB), None), (reply(1, MIB), Some(id(1)))] {
        let mut rig = Rig::new();
        let main = rig.main_link(1);
        rig.write(&main, &frame(&message)[..1_000]);
        rig.run_until(|rig| !rig.events.is_empty());
        assert!(matches!(rig.events[..], [PeerEvent::Arriving(named)] if named == read));
    }
}

/// The rig's dials never end, like those of a node behind an outbound firewall.
#[test]
fn a_link_falls_back_on_the_connection_that_the_peer_has_opened() {
    let mut rig = Rig::new();
    let dialled = rig.connect(|channel| LinkTask::Dialled(node(1), Some(channel)));
    let accepted = rig.main_link(1);
    let _bulk = rig.connect(|channel| LinkTask::BulkAccepted(node(1), channel));
    drop(dialled);
    rig.run_until(|rig| rig.events.iter().any(|event| matches!(event, PeerEvent::Lost)));
    assert!(matches!(rig.peers.links.get(&node(1)), Some(Link::Up(_))));
    rig.send(1, reply(1, 10));
    assert_eq!(rig.drain_main(1, &accepted), [1]);
}
