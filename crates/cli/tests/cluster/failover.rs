//! Nodes that die, sleep or are cut off, with their disks intact.

use std::thread;

use skein_cluster::Fault;
use skein_cluster::resp::Reply;

use crate::harness::{Cluster, commit_on, eventually, ok, text};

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
                Reply::Array(mut values) => values.swap_remove(0),
                answer => answer,
            };
            assert!(answer == text(fare) || answer.is_error("REFUSED"), "{read}: {answer:?}");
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

/// To the node, a connection whose close was lost looks like this one.
#[test]
#[cfg(target_os = "linux")]
fn a_write_that_has_waited_at_a_paused_node_overwrites_no_later_one() {
    let cluster = Cluster::start(1);
    let [leader, follower, _] = cluster.replicas(0);
    let mut client = cluster.connect(&follower);
    client.call("PING").unwrap();
    cluster.fault(Fault::Pause, &follower);
    client.send(&["SET fare old"]).unwrap();
    thread::sleep(std::time::Duration::from_secs(4));
    assert_eq!(cluster.ask(&leader, &["SET fare new"]), ok());
    cluster.fault(Fault::Resume, &follower);
    let answer = client.receive().unwrap();
    assert!(answer.is_error("REFUSED"), "{answer:?}");
    assert_eq!(cluster.ask(&leader, &["GET fare"]), text("new"));
}

/// The kernel tells only the age of a connection's newest input.
#[test]
#[cfg(target_os = "linux")]
fn input_at_the_end_of_a_pause_does_not_let_an_older_write_through() {
    let cluster = Cluster::start(1);
    let [leader, follower, _] = cluster.replicas(0);
    let mut accepted = cluster.connect(&follower);
    accepted.call("PING").unwrap();
    cluster.fault(Fault::Pause, &follower);
    let mut clients = [accepted, cluster.connect(&follower)];
    clients.iter_mut().for_each(|client| client.send(&["SET fare old"]).unwrap());
    thread::sleep(std::time::Duration::from_secs(4));
    assert_eq!(cluster.ask(&leader, &["SET fare new"]), ok());
    clients.iter_mut().for_each(|client| client.send(&["PING"]).unwrap());
    cluster.fault(Fault::Resume, &follower);
    let answers = clients.map(|mut client| client.receive().unwrap());
    assert!(answers.iter().all(|answer| answer.is_error("REFUSED")), "{answers:?}");
    assert_eq!(cluster.ask(&leader, &["GET fare"]), text("new"));
}

#[test]
fn a_leader_that_only_other_shards_cannot_reach_gives_way() {
    let cluster = Cluster::start(3);
    let load = cluster.load();
    let ([isolated, ..], [delegate, ..]) = (cluster.replicas(1), cluster.replicas(0));
    let write = [format!("MSET {} 1 {} 1", cluster.key(0, "seat"), cluster.key(1, "wallet"))];
    cluster.fault(Fault::CutCrossShard, &isolated);
    assert_eq!(cluster.ask(&delegate, &write), ok());
    assert_ne!(cluster.replicas(1)[0], isolated);
    cluster.fault(Fault::Heal, &isolated);
    commit_on(&load);
    cluster.audit(load);
}

#[test]
fn the_log_and_the_metrics_give_the_reason_for_a_transfer() {
    let cluster = Cluster::start(2);
    let [isolated, ..] = cluster.replicas(1);
    cluster.fault(Fault::CutCrossShard, &isolated);
    assert_eq!(cluster.ask("s0a", &[format!("SET {} 1", cluster.key(1, "seat"))]), ok());
    cluster.wait_until_logged(&isolated, &["transferring leadership", "Unreachable"]);
    eventually("a count of the transfer", || {
        cluster.metric(&isolated, "skein_leadership_transfers_total", |kind| kind.contains("Unreachable")) > 0
    });
}

#[test]
fn the_first_write_to_a_shard_that_has_long_had_no_majority_is_refused() {
    let cluster = Cluster::start(4);
    let keys = [0, 1, 2].map(|shard| cluster.key(shard, "seat"));
    // s3c has never dealt with these shards, and the others think that they know the leaders.
    for (id, key) in ["s3a", "s3b"].into_iter().flat_map(|id| keys.iter().map(move |key| (id, key))) {
        assert_eq!(cluster.ask(id, &[format!("SET {key} ann")]), ok());
    }
    let [[a0, b0, c0], [a1, b1, c1], [a2, b2, c2]] = [0, 1, 2].map(|shard| cluster.replicas(shard));
    // The survivor is the leader, a follower, and a follower whose peers' connections stay open.
    [&b0, &c0, &a1, &b1].into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    [&a2, &b2].into_iter().for_each(|id| cluster.fault(Fault::Pause, id));
    cluster.wait_until(|status| (0..3).all(|shard| status.leader(shard).is_none()));
    thread::sleep(std::time::Duration::from_secs(3));

    thread::scope(|scope| {
        for id in [&a0, &c1, &c2, "s3a", "s3b", "s3c"] {
            for key in &keys {
                let mut client = cluster.connect(id);
                scope.spawn(move || {
                    let answer = client.call(&format!("SET {key} bob"));
                    assert!(matches!(&answer, Ok(reply) if reply.is_error("REFUSED")), "{id}: {answer:?}");
                });
            }
        }
    });
    [&a2, &b2].into_iter().for_each(|id| cluster.fault(Fault::Resume, id));
    [&b0, &c0, &a1, &b1].into_iter().for_each(|id| cluster.fault(Fault::Restart, id));
    for key in keys {
        assert_eq!(cluster.ask("s3c", &[format!("GETSET {key} cy")]), text("ann"));
    }
}

#[test]
fn a_leader_tells_a_client_that_has_asked_when_it_ceases_to_lead_and_then_names_its_successor() {
    let cluster = Cluster::start(1);
    let has = |info: &Reply, line: &str| format!("{info:?}").contains(line);
    let mut following = None;
    eventually("a leader to be followed", || {
        let [leader, ..] = cluster.replicas(0);
        let (client, _) = following.insert((cluster.connect(&leader), leader));
        has(&client.call("INFO skein FOLLOW").unwrap(), "skein_role:leader")
    });
    let (mut client, former) = following.unwrap();
    cluster.fault(Fault::Cut, &former);
    let Reply::Array(news) = client.receive().unwrap() else { panic!("the news is no pair") };
    assert!(news[0] == Reply::Integer(-1) && has(&news[1], "skein_role:follower"), "{news:?}");
    cluster.fault(Fault::Heal, &former);
    eventually("it to name the leader", || {
        let [leader, ..] = cluster.replicas(0);
        has(&cluster.ask(&former, &["INFO skein"]), &format!("skein_leader:{}", cluster.node(&leader).client))
    });
}
