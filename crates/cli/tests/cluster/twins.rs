//! One node runs twice, at different addresses.

use std::fs;
use std::path::PathBuf;

use skein_cluster::{ClusterStatus, Fault, LocalCluster, Ports};

use crate::harness::{Cluster, SKEIN, eventually, ok, text};

impl Cluster {
    /// Makes a folder whose config puts `s0a` on these ports.
    pub fn with_s0a_at(&self, ports: &Ports, elsewhere: PathBuf) -> LocalCluster {
        let first = self.node("s0a");
        let mut config = fs::read_to_string(self.local.config_path()).unwrap();
        for (address, port) in [&first.client, &first.peer, &first.http].into_iter().zip(ports.first()..) {
            config = config.replace(&address.to_string(), &format!("{}:{port}", address.host));
        }
        let setting = |port| format!("cluster_port = {port}");
        config = config.replace(&setting(first.cluster_port.unwrap()), &setting(ports.first() + 3));
        fs::create_dir(&elsewhere).unwrap();
        fs::write(elsewhere.join("cluster.toml"), config).unwrap();
        LocalCluster::open(elsewhere).unwrap()
    }
}

#[test]
fn a_process_that_wakes_after_its_twin_has_acked_a_write_stops_and_loses_nothing() {
    let cluster = Cluster::start(1);
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    cluster.fault(Fault::Pause, "s0a");

    // Another host, with an empty folder and a config that puts s0a there.
    let (ports, elsewhere) = (Ports::reserve(1).unwrap(), cluster.scratch.path().join("elsewhere"));
    let twin = cluster.with_s0a_at(&ports, elsewhere).with_program(SKEIN);
    let _guard = twin.guard().unwrap();
    twin.fault(Fault::Restart, "s0a").unwrap();
    eventually("the twin to recover", || twin.log_tail("s0a").contains("caught up with its peers"));

    // Only the twin and s0c get this write.
    cluster.fault(Fault::Cut, "s0b");
    assert_eq!(cluster.ask("s0c", &["SET seat bob"]), ok());
    twin.fault(Fault::Kill, "s0a").unwrap();
    cluster.fault(Fault::Kill, "s0c");
    cluster.fault(Fault::Heal, "s0b");
    cluster.fault(Fault::Resume, "s0a");
    eventually("the first process to stop", || {
        let reply = cluster.connect("s0b").pipeline(&["GET seat"]).unwrap().pop().unwrap();
        assert!(reply.is_error("REFUSED"), "s0a and s0b served without the write: {reply:?}");
        cluster.local.pid("s0a").is_none()
    });
    assert!(cluster.log("s0a").contains("another process has started as s0a"));

    // The twin has filled another disk since the first process used its own.
    cluster.start_and_confirm_without("s0a");
    cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(cluster.ask("s0a", &["GET seat"]), text("bob"));
}
