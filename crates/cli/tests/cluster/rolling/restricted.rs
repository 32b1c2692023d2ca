//! A user is restricted in the midst of an upgrade.

use skein_cluster::resp::Connection;
use skein_cluster::{Authority, Credentials};

use super::*;

#[test]
fn no_node_of_either_release_grants_more_than_is_configured() {
    let (cluster, old) = of_release(Level::OLDEST, Spec { locked: true, ..Spec::default() }, 1);
    let app = Credentials::load(Authority::at(cluster.local.dir()).credentials_path("app")).unwrap();
    let log_in = |id: &str| Connection::open_as(&cluster.node(id).client, Some(&app), TIMEOUT);
    cluster.fault(Fault::Kill, "s0c");
    cluster.fault(Fault::Restart, "s0c");
    cluster.wait_until(ClusterStatus::is_healthy);
    let open = ["s0a", "s0c"].map(|id| log_in(id).unwrap());

    succeeds(&mut cluster.tool("user app --keys shop:*"));
    for (id, mut connection) in ["s0a", "s0c"].into_iter().zip(open) {
        succeeds(Command::new("sh").args(["-c", &format!("kill -HUP {}", cluster.local.pid(id).unwrap())]));
        eventually("the connection to close", || connection.call("PING").is_err());
        assert!(log_in(id).is_err());
    }
    cluster.fault(Fault::Kill, "s0b");
    cluster.local.clone().with_program(&old).fault(Fault::Restart, "s0b").unwrap();
    cluster.wait_until(ClusterStatus::is_healthy);
    assert!(log_in("s0b").is_err());

    succeeds(&mut cluster.tool("restart"));
    succeeds(&mut cluster.tool("upgrade --finalize"));
    let mut connection = log_in("s0b").unwrap();
    assert!(connection.call("GET wallet").unwrap().is_error("NOPERM"));
    eventually("a write", || connection.call("SET shop:a 1").unwrap() == ok());
}
