//! Nodes that die, sleep or are cut off, with their disks intact.

use std::thread;

use skein_cluster::Fault;

use crate::harness::{Cluster, commit_on, ok, text};

#[test]
fn killing_every_process_under_load_loses_and_doubles_nothing() {
    let cluster = &Cluster::start(3);
    let load = cluster.load();
    for _ in 0..3 {
        thread::scope(|scope| {
            for id in cluster.ids() {
                scope.spawn(move || cluster.fault(Fault::Kill, id));
            }
        });
        assert!(!cluster.local.is_running());
        cluster.local.start().unwrap();
        commit_on(&load);
    }
    cluster.audit(load);
}

/// Deposes a leader behind its back, and asks it for a key that its successor has since overwritten.
fn a_deposed_leader_gives_no_stale_read(harm: Fault, remedy: Fault) {
    let cluster = Cluster::start(2);
    let (key, elsewhere) = (cluster.key(0, "fare"), cluster.key(1, "fare"));
    let reads = [format!("GET {key}"), format!("MGET {key}"), format!("MGET {key} {elsewhere}")];
    for fare in 1..=3 {
        let [leader, follower, _] = cluster.replicas(0);
        assert_eq!(cluster.ask(&leader, &[format!("SET {key} old")]), ok());
        let mut clients = reads.each_ref().map(|read| {
            let mut client = cluster.connect(&leader);
            client.call(read).unwrap();
            (client, read)
        });

        cluster.fault(harm, &leader);
        assert_eq!(cluster.ask(&follower, &[format!("SET {key} {fare}")]), ok());
        clients.iter_mut().for_each(|(client, read)| client.send(&[read]).unwrap());
        // A node that is only cut off is awake, and gets its chance to answer from what it has.
        thread::sleep(std::time::Duration::from_millis(300));
        cluster.fault(remedy, &leader);

        for (client, read) in &mut clients {
            let answer = match client.receive().unwrap() {
                skein_cluster::resp::Reply::Array(mut values) => values.swap_remove(0),
                answer => answer,
            };
            assert!(answer == text(fare) || answer.is_error("TRYAGAIN"), "{read}: {answer:?}");
        }
    }
}

#[test]
fn a_leader_that_was_paused_gives_no_stale_read() {
    a_deposed_leader_gives_no_stale_read(Fault::Pause, Fault::Resume);
}

#[test]
fn a_leader_that_is_cut_off_gives_no_stale_read() {
    a_deposed_leader_gives_no_stale_read(Fault::Cut, Fault::Heal);
}

#[test]
fn a_leader_that_only_other_shards_cannot_reach_gives_way() {
    let cluster = Cluster::start(3);
    let load = cluster.load();
    let ([secluded, ..], [delegate, ..]) = (cluster.replicas(1), cluster.replicas(0));
    let write = [format!("MSET {} 1 {} 1", cluster.key(0, "seat"), cluster.key(1, "wallet"))];
    cluster.fault(Fault::Seclude, &secluded);
    assert_eq!(cluster.ask(&delegate, &write), ok());
    assert_ne!(cluster.replicas(1)[0], secluded);
    cluster.fault(Fault::Heal, &secluded);
    commit_on(&load);
    cluster.audit(load);
}
