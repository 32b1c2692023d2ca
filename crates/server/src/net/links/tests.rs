//! Links that keep changing hands, with a peer that sends back whatever it gets.

use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use skein_disk::Disk;
use skein_protocol::{Ballot, Message};
use skein_storage::{DataDir, Loaded};
use skein_trust::Channel;

use super::*;
use crate::config::Config;
use crate::disk_host::DiskHost;
use crate::frontend::Frontends;
use crate::membership::Membership;
use crate::replica_handle::ReplicaHandle;
use crate::shutdown::Shutdown;
use crate::worker::BatchingDelay;

const MESSAGES: u32 = 5_000;

fn links(folder: &std::path::Path, delay: &str, poll: &mio::Poll) -> Links {
    let shard = |id| {
        format!(
            "[[shards]]\nnodes = [{{ id = '{id}', client = '{id}:1', peer = '{id}:2', http = '{id}:3' }}]\n"
        )
    };
    let path = folder.join("cluster.toml");
    std::fs::write(
        &path,
        format!("cluster = '9f2c41d07be35a68'\ndelay = '{delay}'\n{}{}", shard("a"), shard("b")),
    )
    .unwrap();
    let (config, dir) =
        (Config::load(&path).unwrap(), DataDir::open(&folder.join("data"), "c", 0, "a").unwrap());
    let (me, poller, shutdown) = (config.find("a").unwrap().0, Poller::new().unwrap(), Shutdown::new().0);
    let (membership, (mailbox, inbox)) =
        (Arc::new(Membership::load(me, config, dir.clone())), poller.mailbox());
    let connector = Arc::new(Connector::new(membership, None, mailbox, shutdown.clone()));
    let host = Arc::new(DiskHost {
        connector: connector.clone(),
        replica: Arc::new(ReplicaHandle::new(0, poller.mailbox().0)),
        frontends: Arc::new(Frontends::new(0)),
        stats: Arc::default(),
        state: Arc::default(),
        shutdown: shutdown.clone(),
    });
    let spawner = Spawner { batching_delay: Arc::new(BatchingDelay::new(false)), shutdown };
    let Loaded { log, reader, writer, .. } = dir.load(1 << 26, |_| ()).unwrap();
    let prefetcher = Disk::start(&(host as _), &dir, log, reader, writer, dir.reserve(0), Default::default())
        .unwrap()
        .start_prefetcher()
        .unwrap();
    Links::new(connector, inbox, prefetcher, Some(spawner), poll.registry().try_clone().unwrap()).unwrap()
}

fn echo() -> Box<Channel> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let peer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    std::thread::spawn(move || io::copy(&mut &peer, &mut &peer));
    let tcp = listener.accept().unwrap().0;
    tcp.set_nonblocking(true).unwrap();
    Box::new(Channel { tcp, cipher: None })
}

#[tokio::test]
async fn no_message_is_lost_or_overtaken_when_the_links_change_hands() {
    for delay in ["0ms", "1ms"] {
        let (folder, mut poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
        let (mut links, peer) = (links(folder.path(), delay, &poll), NodeId { shard: 1, replica: 0 });
        let began = Instant::now();
        let message = |round| Message::Leading(Ballot { round, ..Ballot::default() }, Default::default());
        links.run(LinkTask::Accepted(peer, echo()), 0);

        let (mut events, mut heard, mut turns_lent) = (mio::Events::with_capacity(8), 0, 0);
        for turn in 0.. {
            links.receive(&events, |_, news| {
                assert!(matches!(news, PeerEvent::Message(echoed) if echoed == message(heard)), "at {heard}");
                heard += 1;
            });
            if heard == MESSAGES {
                break;
            } else if turn < MESSAGES {
                links.run(LinkTask::Send(peer, message(turn)), clock::monotonic_us());
            }
            links.flush(if turn % 37 < 20 { 100 } else { 0 }, clock::monotonic_us());
            turns_lent += u32::from(links.peers.is_none());
            poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
            assert!(began.elapsed() < Duration::from_secs(120), "message {heard} never came back");
        }
        assert!(turns_lent > MESSAGES / 2);
    }
}

#[tokio::test]
async fn what_waits_in_a_socket_when_the_links_are_lent_is_read() {
    for others in [0, 20, 180] {
        let (folder, mut poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
        let (mut links, peer) = (links(folder.path(), "0ms", &poll), NodeId { shard: 1, replica: 0 });
        let (none, mut events) = (mio::Events::with_capacity(1), mio::Events::with_capacity(256));
        links.run(LinkTask::Accepted(peer, echo()), 0);
        (0..others).for_each(|_| links.run(LinkTask::Accepted(NodeId { replica: 1, ..peer }, echo()), 0));
        for round in 0..20 {
            links.flush(0, 0);
            poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
            links.receive(&events, |_, _| ());
            links.run(
                LinkTask::Send(
                    peer,
                    Message::Leading(Ballot { round, ..Ballot::default() }, Default::default()),
                ),
                0,
            );
            links.flush(0, 0);
            std::thread::sleep(Duration::from_millis(20));
            links.flush(100, 0);
            let (mut heard, began) = (false, Instant::now());
            while !heard && began.elapsed() < Duration::from_secs(60) {
                std::thread::sleep(Duration::from_millis(1));
                links.receive(&none, |_, _| heard = true);
            }
            assert!(heard, "it was missed in round {round}, beside {others} other connections");
        }
    }
}
