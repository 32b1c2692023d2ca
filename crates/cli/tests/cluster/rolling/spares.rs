//! Spares that have waited since before an upgrade, and whose claims are withdrawn.

use std::fs;
use std::process::Command;

use skein_cluster::{Error, NodeConfig, NodeId};

use crate::deployment::{Deployment, Server};
use crate::harness::{SKEIN, TIMEOUT, eventually, ok, succeeds};
use crate::healing::spares::{S0B, S0C, start};

impl Deployment {
    /// Has the spare on host 5 accept a place, without starting its node.
    fn accept(&mut self, place: NodeId) -> NodeConfig {
        let server = self.claim(5, place).unwrap();
        let mut spare = Command::new(SKEIN);
        spare.args(["spare", "--listen", &server.client.to_string(), "--dir"]).arg(self.path("etc5"));
        self.spawn("spare", spare);
        eventually("it to listen", || {
            self.remote().probe_spares(std::slice::from_ref(&server.client)).unwrap()[0].is_ok()
        });
        eventually("it to accept", || match self.remote().assign_spare(place, &server, None) {
            Err(Error::Refused { reason, .. }) if reason.contains("knows no node") => false,
            Err(error @ Error::Refused { .. }) => panic!("{error}"),
            result => result.is_ok() || self.path(&format!("etc5/spare-{}.id", server.client.port)).exists(),
        });
        assert!(self.servers.get_mut("spare").unwrap().0.wait().unwrap().success());
        server
    }

    /// The same for a spare of 0.2.0, which lists itself as a member.
    fn accept_as_member(&mut self, place: NodeId) -> NodeConfig {
        let server = self.accept(place);
        self.list_as_member(place, &server);
        server
    }

    /// Leaves the files of host 5 as that one does.
    fn list_as_member(&self, place: NodeId, server: &NodeConfig) {
        let mut config = self.remote().config;
        config.learn_successor(place, server);
        fs::write(self.path("etc5/cluster.toml"), toml::to_string(&config).unwrap()).unwrap();
    }
}

#[test]
fn a_withdrawn_spare_takes_no_place_though_it_has_listed_itself_as_a_member() {
    let mut prod = start("--insecure --shards 2");
    let server = prod.accept_as_member(S0C);
    succeeds(&mut prod.skein("replace --dir prod s0c --cancel"));

    // This node shares the spare's config.
    prod.kill(&["s1c"]);
    prod.spawn("s1c", prod.skein("node --config etc5/cluster.toml --id s1c --data s1c --insecure"));
    let mut late = prod.skein(&format!("spare --listen {} --dir etc5 --data data5", server.client));
    let _late = Server(late.stderr(fs::File::create(prod.path("late.log")).unwrap()).spawn().unwrap());
    eventually("it to ask", || fs::read_to_string(prod.path("late.log")).unwrap().contains("knows no node"));
    prod.wait_until_healthy();
    assert_eq!(prod.ask("s0c", "MSET a 1 b 2"), ok());
    for (_, node) in prod.remote().config.nodes().filter(|(_, node)| node.id != "s1c") {
        assert_eq!(prod.remote().config_of(node, TIMEOUT).unwrap().node(S0C).id, "s0c");
    }
}

#[test]
fn a_withdrawn_spare_that_is_reset_can_take_another_place() {
    let mut prod = start("--insecure --shards 1");
    for (place, old, is_listed_as_member) in [(S0C, "s0c", false), (S0B, "s0b", true), (S0C, "s0c", false)] {
        let server = prod.accept(place);
        if is_listed_as_member {
            prod.list_as_member(place, &server);
        }
        succeeds(&mut prod.skein(&format!("replace --dir prod {old} --cancel")));
        fs::remove_file(prod.path(&format!("etc5/spare-{}.id", server.client.port))).unwrap();
    }
}
