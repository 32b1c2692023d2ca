//! Sites on one machine, their faults, and where their leaders go.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use skein_cluster::{ClusterStatus, Fault, Spec};

use crate::harness::{Cluster, commit_on, eventually, fails_saying, skein, succeeds};

const FAR: Duration = Duration::from_millis(15);

fn three_sites() -> Spec {
    let sites = ["a", "b", "c"].map(|name| name.parse().unwrap()).into();
    Spec { sites, site_delays: vec![("a-b".into(), FAR / 3), ("a-c".into(), FAR)], ..Spec::default() }
}

fn run(cluster: &Cluster, words: &str) -> String {
    succeeds(&mut skein(cluster.local.dir(), words))
}

/// The zone of each shard's leader, or a dash.
fn leaders(status: &ClusterStatus) -> String {
    let zone = |id| status.leader(id).and_then(|it| it.zone.as_ref()).map_or("-".into(), ToString::to_string);
    status.shards.iter().map(|shard| zone(shard.id)).collect()
}

/// Sends `PING` to a node from a client at `site`.
fn ping(cluster: &Cluster, site: &str, id: &str) -> TcpStream {
    let (sites, socket) = (&cluster.local.config().sites, tokio::net::TcpSocket::new_v4().unwrap());
    socket.bind((sites.client_address(sites.find(site).unwrap()), 0).into()).unwrap();
    let connect =
        async { socket.connect(cluster.node(id).client.to_string().parse().unwrap()).await?.into_std() };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
    let mut stream = runtime.block_on(connect).unwrap();
    stream.set_nonblocking(false).unwrap();
    stream.write_all(b"PING\r\n").unwrap();
    stream
}

#[test]
fn a_far_client_waits_for_its_link_and_hears_nothing_while_that_is_cut() {
    let cluster = Cluster::start_like(three_sites(), 1);
    assert!(!cluster.local.config().one_machine, "it would turn off transfers from slow machines");
    let started = Instant::now();
    ping(&cluster, "c", "s0a").read_exact(&mut [0]).unwrap();
    assert!(started.elapsed() >= 2 * FAR);

    run(&cluster, "fault cut-link c-a");
    let mut held = ping(&cluster, "c", "s0a");
    held.set_read_timeout(Some(20 * FAR)).unwrap();
    assert!(held.read_exact(&mut [0]).is_err());
    ping(&cluster, "b", "s0a").read_exact(&mut [0]).unwrap();
    run(&cluster, "fault heal-sites");
    held.set_read_timeout(None).unwrap();
    held.read_exact(&mut [0]).unwrap();

    for (words, advice) in
        [("cut-site d", "its sites are a,b,c"), ("cut-link a-a", "no link"), ("power-off", "needs a site")]
    {
        fails_saying(&mut skein(cluster.local.dir(), &format!("fault {words}")), advice);
    }
    fails_saying(&mut skein(cluster.local.dir(), "up --detach --sites a,b"), "made with --sites a,b,c");
}

#[test]
fn losing_any_one_site_loses_nothing() {
    let cluster = Cluster::start_like(three_sites(), 2);
    let load = cluster.load();
    for (site, fault, remedy) in
        [("a", "power-off", "power-on a"), ("b", "cut-site", "heal-sites"), ("c", "power-off", "power-on c")]
    {
        run(&cluster, &format!("fault {fault} {site}"));
        cluster.wait_until(|status| !leaders(status).contains(site) && !leaders(status).contains('-'));
        commit_on(&load);
        run(&cluster, &format!("fault {remedy}"));
        cluster.wait_until(ClusterStatus::is_healthy);
    }
    cluster.audit(load);
}

#[test]
fn leaders_follow_the_operators_choice_even_through_nodes_that_missed_it() {
    let lead_zones = vec!["a".parse().unwrap(), "b".parse().unwrap()];
    let cluster = Cluster::start_like(Spec { lead_zones, ..three_sites() }, 2);
    let wait_for = |wanted: &str| _ = cluster.wait_until(|status| leaders(status) == wanted);
    wait_for("aa");
    let lead = |words: &str| skein(cluster.local.dir(), &format!("lead {words}"));
    for (words, advice) in [
        ("--zones b,d", "its zones are a,b,c"),
        ("--zones b,b", "only once"),
        ("--avoid db9", "no host or node"),
        ("--avoid 127.0.0.1", "every node of shard 0"),
        ("--zones b --shard 2", "no such shard"),
    ] {
        fails_saying(&mut lead(words), advice);
    }
    assert_eq!(run(&cluster, "lead").matches("a,b").count(), 2);

    run(&cluster, "fault power-off a");
    cluster.wait_until(ClusterStatus::is_serving);
    run(&cluster, "lead --zones c,a --timeout 10m");
    run(&cluster, "lead --avoid s0c --timeout 10m");
    run(&cluster, "fault power-on a");
    wait_for("ac");
    run(&cluster, "lead --allow s0c --timeout 10m");
    cluster.local.stop().unwrap();
    cluster.local.start().unwrap();
    wait_for("cc");
}

#[test]
fn the_nodes_of_an_idle_cluster_link_up_and_again_after_a_restart() {
    let cluster = Cluster::start_like(three_sites(), 3);
    for _ in 0..2 {
        for id in cluster.ids() {
            // One of its own shard's two may have had nothing to tell it.
            eventually("a link to every node", || {
                cluster.metric(id, "skein_peer_connections", |_| true) >= 7
            });
        }
        cluster.fault(Fault::Restart, "s1c");
        cluster.wait_until(ClusterStatus::is_healthy);
    }
}
