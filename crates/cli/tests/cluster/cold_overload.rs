//! Far more bookings than slow disks can read the keys of, and a disk that cannot be read at all.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::process::Command;
use std::thread;

use rustix::fs::{Advice, fadvise};
use skein_cluster::resp::Reply;
use skein_cluster::{ClusterStatus, Fault, Spec};

use crate::harness::{Cluster, dated, eventually, ok, preloading, text};
use crate::limits::restart_all;

const PAGES: usize = 30_000;
const BOOKINGS_PER_NODE: usize = 1_000;

fn fill_and_evict(cluster: &Cluster) {
    let page = |at| format!(" page:{at} {}", String::from_iter((0..600).map(|_| fastrand::alphanumeric())));
    for first in (0..PAGES).step_by(300) {
        assert_eq!(
            cluster.ask("s0a", &[format!("MSET{}", String::from_iter((first..first + 300).map(page)))]),
            ok()
        );
    }
    restart_all(cluster);
    for id in cluster.ids() {
        let entries = fs::read_dir(cluster.local.data_dir(id).join("store")).unwrap().flatten();
        entries
            .flat_map(|it| File::open(it.path()))
            .for_each(|file| _ = fadvise(file, 0, None, Advice::DontNeed));
    }
}

type Bookings = BTreeMap<i64, Vec<String>>;

/// A cluster whose reads are cold and slow.
fn start() -> Cluster {
    let cluster = Cluster::start_after(Spec::default(), 2, |local, scratch| {
        local.with_program(preloading("hung_disk.c", "HUNG_DISKS", scratch, scratch))
    });
    fill_and_evict(&cluster);
    fs::write(cluster.scratch.path().join("cold"), "").unwrap();
    cluster
}

fn bookings_for_each_node(cluster: &Cluster) -> Vec<Bookings> {
    let booking = |number: usize| {
        let once = format!("ONCE {}", dated(fastrand::u64(..).to_string()));
        let mut block = vec![format!("ASYNC {number}"), "MULTI".to_owned(), once];
        block.extend((0..4).map(|_| format!("STRLEN page:{}", fastrand::usize(..PAGES))));
        block.extend(["ADD sold 1", "EXEC"].map(String::from));
        (number as i64, block)
    };
    cluster.ids().iter().map(|_| (0..BOOKINGS_PER_NODE).map(booking).collect()).collect()
}

/// Sends all at once, waits for a reply to each, and takes out those that have committed.
fn send_all(cluster: &Cluster, id: &str, bookings: &mut Bookings) -> io::Result<()> {
    let mut client = cluster.connect(id);
    client.send(&Vec::from_iter(bookings.values().flatten()))?;
    for _ in 0..bookings.len() {
        let Reply::Array(pair) = client.receive()? else { panic!("no pair") };
        match &pair[..] {
            [Reply::Integer(number), Reply::Array(_)] => drop(bookings.remove(number)),
            [_, reply] if reply.is_error("REFUSED") => {}
            other => panic!("{other:?}"),
        }
    }
    Ok(())
}

/// Returns whether all have committed.
fn wave(cluster: &Cluster, left: &mut [Bookings], allowed_ends: &[ErrorKind]) -> bool {
    thread::scope(|scope| {
        for (id, bookings) in cluster.ids().into_iter().zip(&mut *left) {
            scope.spawn(move || {
                let Err(end) = send_all(cluster, id, bookings) else { return };
                assert!(
                    allowed_ends.contains(&end.kind()),
                    "{id} has left a request without its reply: {end}"
                );
            });
        }
    });
    left.iter().all(Bookings::is_empty)
}

#[test]
#[ignore = "on a swamped machine leaders change and nodes hang up, so `.ci/run` runs it alone"]
fn every_request_is_answered_and_every_booking_commits_once_after_the_overload() {
    let cluster = &start();
    let mut left = bookings_for_each_node(cluster);
    (0..3).for_each(|_| _ = wave(cluster, &mut left, &[]));
    fs::remove_file(cluster.scratch.path().join("cold")).unwrap();
    eventually("all bookings to commit", || wave(cluster, &mut left, &[]));
    assert_eq!(cluster.ask("s0a", &["GET sold"]), text(6 * BOOKINGS_PER_NODE));
    cluster.wait_until(|status| {
        status.is_healthy()
            && status.nodes().flat_map(|node| &node.status).all(|it| it.open_transactions == 0)
    });
}

#[test]
fn cold_reads_never_stall_an_event_loop() {
    let cluster = &start();
    for _ in 0..5 {
        let closes = [ErrorKind::UnexpectedEof, ErrorKind::ConnectionReset, ErrorKind::BrokenPipe];
        wave(cluster, &mut bookings_for_each_node(cluster), &closes);
        assert!(
            !cluster.scratch.path().join("cold.event-loop").exists(),
            "an event loop has waited for the disk"
        );
    }
}

#[test]
fn a_node_whose_disk_hangs_at_its_start_says_so() {
    let cluster = &Cluster::start(1);
    assert_eq!(cluster.ask("s0a", &["SET seat ann"]), ok());
    cluster.fault(Fault::Kill, "s0c");
    // It reads this file last, and waits for a writer.
    let pipe = cluster.local.data_dir("s0c").join("force-apply");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    cluster.fault(Fault::Restart, "s0c");
    cluster.wait_until(|status| {
        status.nodes().flat_map(|node| &node.problem).any(|it| it.contains("still opening"))
    });
    let reply = cluster.connect("s0c").pipeline(&["SET seat bob"]).unwrap();
    assert!(reply[0].is_error("REFUSED"), "{reply:?}");
    fs::write(&pipe, "").unwrap();
    cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(cluster.ask("s0c", &["GET seat"]), text("ann"));
}
