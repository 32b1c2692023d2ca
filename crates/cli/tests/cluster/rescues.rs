//! A shard that a bug of an earlier release has stopped serves again, without an operator.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use skein_cluster::{LocalCluster, Spec};
use skein_upgrade::{Expected, archives, strings, unpack};

use crate::harness::{Cluster, SKEIN, text};
use crate::limits::restart_all;

#[test]
fn a_shard_that_stopped_at_a_lost_count_of_subscribers_has_every_acknowledged_sale() {
    let mut expected = Expected::default();
    let cluster = Cluster::start_after(Spec::default(), 3, |fresh, _| {
        let port = Some(fresh.config().shards[0].nodes[0].client.port);
        fs::remove_dir_all(fresh.dir()).unwrap();
        expected = unpack(&archives("mismatched").unwrap()[0], fresh.dir()).unwrap();
        LocalCluster::create(fresh.dir(), &Spec { port, delay: Some(Duration::ZERO), ..Spec::default() })
            .unwrap()
            .with_program(SKEIN)
    });
    let ask = |command: String| cluster.ask("s2a", &[command]);
    for _ in 0..2 {
        for (ticket, seat) in &expected.keys {
            assert_eq!(ask(format!("GET {ticket}")), text(&seat.value[0]));
        }
        // The sales that were under way are whole or absent.
        let [tickets, counter] =
            ["*:ticket:*", "*:sold"].map(|it| strings(ask(format!("KEYS {it}"))).unwrap());
        let seats = strings(ask(format!("MGET {}", tickets.join(" ")))).unwrap();
        assert_eq!(BTreeSet::from_iter(seats), (1..=tickets.len()).map(|seat| seat.to_string()).collect());
        assert_eq!(ask(format!("GET {}", counter[0])), text(tickets.len()));
        restart_all(&cluster);
    }
    assert!(cluster.ids().iter().all(|id| !cluster.log(id).contains("verdict")));
}
