//! Pub/sub, on real processes.

use skein_cluster::Fault;
use skein_cluster::resp::Reply;

use crate::harness::{Cluster, eventually, skein, succeeds, text};

#[test]
fn a_subscriber_misses_nothing_beside_a_slow_one_while_its_channel_moves_and_its_leader_dies() {
    let cluster = Cluster::start(2);
    let [mut quick, mut slow] = ["s1b"; 2].map(|id| cluster.connect(id));
    for subscriber in [&mut quick, &mut slow] {
        assert_eq!(
            subscriber.call("SUBSCRIBE b").unwrap(),
            Reply::Array(vec![text("subscribe"), text("b"), Reply::Integer(1)])
        );
    }
    for number in 0..1_000 {
        match number {
            300 => cluster.fault(Fault::Kill, &cluster.replicas(0)[0]),
            600 => _ = succeeds(&mut skein(cluster.local.dir(), "move --slots 3000-3999 --to 1")),
            _ => {}
        }
        let message = format!("{number:060000}");
        assert!(matches!(cluster.ask("s1c", &[format!("PUBLISH b {message}")]), Reply::Integer(0)));
        assert!(
            quick.receive().unwrap() == Reply::Array(vec![text("message"), text("b"), text(message)]),
            "{number}"
        );
    }
    eventually("the slow one to be disconnected", || {
        cluster.ask("s1b", &["PUBSUB NUMSUB b"]) == Reply::Array(vec![text("b"), Reply::Integer(1)])
    });
}
