//! The links on a real link thread, with the test in the place of the event loop.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;

use super::*;
use crate::net::peers::lending::UNHEARD_TURNS;
use crate::worker::Spawner;

struct Lender {
    links: Links,
    /// Its own links are not used.
    rig: Rig,
    /// How many messages the link thread has decoded.
    decoded: Arc<AtomicUsize>,
    heard: Vec<Message>,
    losses: usize,
}

impl Lender {
    /// Also returns the far end of its link with shard 1.
    fn new() -> (Self, TcpStream) {
        Self::with(node(1), 0)
    }

    fn with(peer: NodeId, batching_delay_us: u64) -> (Self, TcpStream) {
        let (rig, decoded) = (Rig::new(), Arc::<AtomicUsize>::default());
        let peers = Peers::new(rig.peers.connector.clone(), rig.poll.registry().try_clone().unwrap());
        let count = decoded.clone();
        let prefetch = move |_, message, _: &mut _| {
            count.fetch_add((thread::current().name() == Some("links")).into(), Relaxed);
            Some(message)
        };
        let spawner = Spawner { batching_delay: Arc::default(), shutdown: Shutdown::new().0 };
        spawner.batching_delay.set(batching_delay_us);
        let mut links = Links::new(peers, Arc::new(prefetch), &Poller::new().unwrap(), spawner);
        let (near, far) = connection();
        far.set_nodelay(true).unwrap();
        links.run(LinkTask::Accepted(peer, near), 0);
        (Self { links, rig, decoded, heard: Vec::new(), losses: 0 }, far)
    }

    fn turn(&mut self) {
        let mut events = mio::Events::with_capacity(16);
        self.rig.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        self.links.receive(&events, clock::monotonic_us(), |_, event| match event {
            PeerEvent::Message(message) => self.heard.push(message),
            PeerEvent::Lost | PeerEvent::Unsent(_) => self.losses += 1,
            PeerEvent::Arriving(_) => {}
        });
        self.links.flush(clock::monotonic_us());
    }

    fn run_until(&mut self, mut is_done: impl FnMut(&Self) -> bool) {
        wait_until(|| {
            self.turn();
            is_done(self)
        });
    }
}

fn wait_until(mut is_done: impl FnMut() -> bool) {
    let started = Instant::now();
    while !is_done() {
        assert!(started.elapsed() < Duration::from_secs(120), "gave up waiting");
        thread::sleep(Duration::from_micros(50));
    }
}

#[test]
fn no_message_is_lost_or_reordered_while_the_links_go_back_and_forth() {
    const MESSAGES: u64 = 1_000;
    let (mut lender, mut far) = Lender::new();
    for sequence in 0..MESSAGES {
        far.write_all(&frame(&reply(sequence, 1))).unwrap();
        lender.links.run(LinkTask::Send(node(1), reply(sequence, 1)), 0);
        lender.links.set_lent(sequence % 7 < 4);
        lender.run_until(|lender| sequence % 3 > 0 || lender.heard.len() as u64 > sequence);
    }
    let (mut deframer, mut sent, mut buffer) = (Deframer::default(), Vec::new(), vec![0; MIB]);
    lender.run_until(|lender| {
        let count = far.read(&mut buffer).unwrap_or(0);
        deframer.receive(&buffer[..count], |message| sent.push(message)).unwrap();
        sent.len().min(lender.heard.len()) as u64 >= MESSAGES
    });
    let all = Vec::from_iter(0..MESSAGES);
    assert_eq!((&sequences(&sent), &sequences(&lender.heard), lender.losses), (&all, &all, 0));
    assert!((1..all.len()).contains(&lender.decoded.load(Relaxed)));
}

#[test]
fn the_link_thread_does_not_read_far_ahead_of_a_loop_that_stands_still() {
    const MESSAGES: usize = 100;
    let (mut lender, mut far) = Lender::new();
    lender.links.set_lent(true);
    for sequence in 0..MESSAGES {
        far.write_all(&frame(&reply(sequence as u64, 1))).unwrap();
        wait_until(|| lender.decoded.load(Relaxed) >= (sequence + 1).min(UNHEARD_TURNS));
    }
    thread::sleep(Duration::from_millis(50));
    assert_eq!(lender.decoded.load(Relaxed), UNHEARD_TURNS);
    lender.run_until(|lender| lender.heard.len() == MESSAGES);
}

#[test]
fn a_replaced_server_is_not_heard_although_the_link_thread_has_read_its_message() {
    let (mut lender, mut far) = Lender::new();
    lender.links.set_lent(true);
    far.write_all(&frame(&reply(0, 1))).unwrap();
    wait_until(|| lender.decoded.load(Relaxed) == 1);
    lender.links.run(LinkTask::Replaced(node(1)), 0);
    lender.run_until(|lender| lender.losses == 1);
    assert!(lender.heard.is_empty() && lender.links.traffic().connections == 0);
}

#[test]
#[cfg(target_os = "linux")]
fn the_link_thread_naps_neither_on_the_loops_messages_nor_on_those_of_its_own_shard() {
    let (mut lender, mut far) = Lender::with(node(0), 3_600_000_000);
    lender.links.set_lent(true);
    for sequence in 0..10 {
        lender.links.run(LinkTask::Send(node(0), reply(sequence, 1)), 0);
        lender.run_until(|_| far.read(&mut [0; 1024]).is_ok());
        far.write_all(&frame(&reply(sequence, 1))).unwrap();
        lender.run_until(|lender| lender.heard.len() as u64 > sequence);
    }
}
