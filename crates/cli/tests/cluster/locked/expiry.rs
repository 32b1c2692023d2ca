//! Certificates that expire are reported, and renewed while the cluster serves. OpenSSL signs and verifies them here.

use std::fs;
use std::process::{Command, Stdio};

use crate::deployment::Deployment;
use crate::harness::{eventually, ok, succeeds, text};
use crate::transactions::{is_installed, skip};

const NODES: [&str; 3] = ["s0a", "s0b", "s0c"];

impl Deployment {
    fn openssl(&self, words: &str) -> Command {
        let mut command = Command::new("openssl");
        command.args(words.split(' ')).current_dir(self.path("prod")).stdin(Stdio::null());
        command
    }

    /// Puts a certificate of the authority that ends in so many days in these files of `prod`.
    fn shorten(&self, days: u32, files: &[&str]) {
        succeeds(
            &mut self
                .openssl(&format!("x509 -in keys/ca.pem -signkey authority.key -days {days} -out short.pem")),
        );
        let read = |name: &str| fs::read_to_string(self.path("prod").join(name)).unwrap();
        let (long, short) = (read("keys/ca.pem"), read("short.pem"));
        files.iter().for_each(|name| {
            fs::write(self.path("prod").join(name), read(name).replace(&long, &short)).unwrap()
        });
    }

    fn is_trusted_by_openssl(&self, id: &str) -> bool {
        let address = self.remote().config.find(id).unwrap().1.client.clone();
        let words = format!("s_client -connect {address} -CAfile keys/ca.pem -verify_return_error");
        self.openssl(&words).output().unwrap().status.success()
    }

    fn printed_status(&self) -> String {
        succeeds(&mut self.skein("status --dir prod"))
    }
}

#[test]
fn an_expired_authority_is_reported_and_renewed_one_node_at_a_time() {
    if !is_installed("openssl", &["version"]) {
        return skip("expiring certificates", "openssl");
    }
    let mut prod = Deployment::new("");
    prod.shorten(0, &["keys/ca.pem", "credentials/admin.toml"]);
    prod.start(&NODES);
    assert_eq!(prod.ask("s0a", "SET seat ada"), ok());
    eventually("the command's warning", || prod.printed_status().contains("in your credentials has expired"));
    assert!(!prod.is_trusted_by_openssl("s0a") && !prod.printed_status().contains("Healthy"));
    eventually("the nodes' warnings", || {
        prod.printed_status().matches("in its ca.pem has expired").count() == 3
    });
    assert!(succeeds(&mut prod.skein("issue-cert --dir prod s0a")).contains("`skein issue-cert --all`"));

    assert!(!succeeds(&mut prod.skein("issue-cert --dir prod --all")).contains("warning"));
    for id in NODES {
        assert!(NODES.iter().all(|id| prod.is_trusted_by_openssl(id)));
        prod.start(&[id]);
        prod.wait_until_healthy();
        assert_eq!(prod.ask(id, "GET seat"), text("ada"));
    }
    eventually("a status without warnings", || prod.printed_status().contains("Healthy"));
}

#[test]
fn nodes_warn_before_a_certificate_expires() {
    if !is_installed("openssl", &["version"]) {
        return skip("expiring certificates", "openssl");
    }
    let mut prod = Deployment::new("--replicas 1 --shards 1");
    prod.shorten(30, &["keys/ca.pem"]);
    prod.start(&["s0a"]);
    eventually("a warning", || prod.printed_status().contains("in its ca.pem expires within 30 days"));
    let (remote, name) = (prod.remote(), "skein_certificate_expiry_seconds");
    let metrics = remote.metrics(&remote.config.shards[0].nodes[0]).unwrap();
    let (_, end_s) = metrics.lines().find_map(|line| line.strip_prefix(name)?.rsplit_once(' ')).unwrap();
    let left_s = end_s.parse::<f64>().unwrap() - skein_check::unix_ms() as f64 / 1e3;
    assert_eq!((left_s / 86_400.0).round(), 30.0);
}
