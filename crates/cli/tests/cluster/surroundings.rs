//! A shard does not depend on what its machines provide besides disks and the network.

use std::fs;

use skein_cluster::{ClusterStatus, Fault, LocalCluster, Spec};

use crate::harness::{Cluster, ok, preloading, text};

#[test]
fn nodes_restart_while_name_lookups_are_slow() {
    let cluster = Cluster::start_after(Spec::default(), 1, |local, scratch| {
        let config = fs::read_to_string(local.config_path()).unwrap();
        assert!(config.contains("peer = \"127.0.0.1:"));
        fs::write(local.config_path(), config.replace("peer = \"127.0.0.1:", "peer = \"localhost:")).unwrap();
        let program = preloading("slow_names.c", "SLOW_NAMES", &scratch.join("slow"), scratch);
        LocalCluster::open(local.dir()).unwrap().with_program(program)
    });
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    fs::write(cluster.scratch.path().join("slow"), "").unwrap();
    cluster.ids().into_iter().for_each(|id| cluster.fault(Fault::Restart, id));
    cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(cluster.ask("s0b", &["GET seat"]), text("ada"));
}
