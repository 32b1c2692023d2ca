//! Far more bookings than slow disks can read the keys of.

use std::fs::{self, File};
use std::thread;

use rustix::fs::{Advice, fadvise};
use skein_cluster::Spec;
use skein_cluster::resp::Reply;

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

/// Sends all at once, waits for a reply to each, and keeps those that were refused.
fn send_wave(cluster: &Cluster, id: &str, bookings: &mut Vec<Vec<String>>) {
    let mut client = cluster.connect(id);
    let numbered =
        bookings.iter().enumerate().flat_map(|(at, block)| [vec![format!("ASYNC {at}")], block.clone()]);
    client.send(&Vec::from_iter(numbered.flatten())).unwrap();
    let refused = bookings.iter().filter_map(|_| {
        let Reply::Array(pair) = client.receive().expect("every request gets a reply") else {
            panic!("no pair")
        };
        match &pair[..] {
            [_, Reply::Array(_)] => None,
            [Reply::Integer(at), reply] if reply.is_error("REFUSED") => Some(bookings[*at as usize].clone()),
            other => panic!("{other:?}"),
        }
    });
    *bookings = refused.collect();
}

#[test]
fn every_request_is_answered_and_every_booking_commits_once_after_the_overload() {
    let cluster = &Cluster::start_after(Spec::default(), 2, |local, scratch| {
        local.with_program(preloading("hung_disk.c", "HUNG_DISKS", scratch, scratch))
    });
    fill_and_evict(cluster);
    let booking = |_| {
        let mut block = vec!["MULTI".to_owned(), format!("ONCE {}", dated(fastrand::u64(..).to_string()))];
        block.extend((0..4).map(|_| format!("STRLEN page:{}", fastrand::usize(..PAGES))));
        block.extend(["ADD sold 1", "EXEC"].map(String::from));
        block
    };
    let mut left = Vec::from_iter(
        cluster.ids().into_iter().map(|id| (id, Vec::from_iter((0..BOOKINGS_PER_NODE).map(booking)))),
    );
    let mut wave = || {
        thread::scope(|scope| {
            for (id, bookings) in &mut left {
                scope.spawn(|| send_wave(cluster, id, bookings));
            }
        });
        let refused: usize = left.iter().map(|(_, bookings)| bookings.len()).sum();
        eprintln!("{refused} were refused");
        refused == 0
    };
    let cold = cluster.scratch.path().join("cold");
    fs::write(&cold, "").unwrap();
    (0..3).for_each(|_| _ = wave());
    fs::remove_file(cold).unwrap();
    eventually("all bookings to commit", wave);
    assert_eq!(cluster.ask("s0a", &["GET sold"]), text(6 * BOOKINGS_PER_NODE));
    cluster.wait_until(|status| {
        status.is_healthy()
            && status.nodes().flat_map(|node| &node.status).all(|it| it.open_transactions == 0)
    });
}
