//! The config remembers each node's zone, so that replacements do not put a shard's majority in one unnoticed.

use std::fs;

use skein_cluster::{Config, LocalCluster};

use crate::deployment::Deployment;
use crate::harness::{Cluster, eventually, fails_saying, ok, skein, succeeds, text};

const HOSTS: &str = "Host,Zone\r\n127.0.0.2,East\r\n127.0.0.3,west\r\n127.0.0.4,north\r\n";

fn zones(config: &Config) -> String {
    let zones = config.servers().map(|(_, node)| node.zone.as_ref().map_or("-".into(), ToString::to_string));
    Vec::from_iter(zones).join(" ")
}

#[test]
fn a_replacement_needs_a_zone_that_gets_no_majority_and_the_status_warns_if_it_was_forced() {
    let mut prod = Deployment::on(HOSTS, "");
    prod.start(&["s0a", "s0b", "s0c"]);
    prod.wait_until_healthy();
    assert_eq!(prod.ask("s0a", "SET seat ada"), ok());
    for (options, advice) in [
        ("", "give the zone of 127.0.0.5 as --zone; s0b is in west"),
        ("--force", "--zone"),
        ("--zone=", "one word"),
        ("--zone EAST", "zone east has s0a of the same shard"),
    ] {
        fails_saying(&mut prod.skein(&format!("replace --dir prod s0b --host 127.0.0.5 {options}")), advice);
    }
    assert_eq!(zones(&prod.remote().config), "east west north");

    // A node that has not seen the new config knows the successor's zone too.
    let address = prod.remote().config.shards[0].nodes[0].client.clone();
    let targets =
        ["--dir prod".into(), format!("--connect {address} --credentials prod/credentials/monitor.toml")];
    for (options, zone, words) in [
        ("127.0.0.5 --zone east --force", "east", "! zone east has the majority of shard 0,"),
        ("127.0.0.6 --zone south", "south", "Healthy"),
    ] {
        let old = prod.remote().config.shards[0].nodes[1].id.clone();
        succeeds(&mut prod.skein(&format!("replace --dir prod {old} --host {options}")));
        prod.start(&[&prod.remote().config.learners[0].node.id]);
        succeeds(&mut prod.skein(&format!("replace --dir prod {old}")));
        for target in &targets {
            let mut status = prod.skein(&format!("status {target}"));
            eventually(words, || succeeds(&mut status).contains(words));
            let json: serde_json::Value =
                serde_json::from_slice(&status.arg("--json").output().unwrap().stdout).unwrap();
            assert_eq!(json["shards"][0]["nodes"][1]["zone"], zone);
        }
        prod.wait_until_healthy();
    }
    assert_eq!(prod.ask("s0a", "GET seat"), text("ada"));
}

#[test]
fn a_host_that_the_config_has_keeps_its_zone() {
    let prod = Deployment::on(&format!("{HOSTS}127.0.0.5,east\n127.0.0.6,west\n127.0.0.7,north"), "");
    let replace = |options: &str| prod.skein(&format!("replace --dir prod --force {options}"));
    fails_saying(&mut replace("s0b --host 127.0.0.6 --zone south"), "in zone west, not south");
    succeeds(&mut replace("s0b --host 127.0.0.5"));
    succeeds(&mut replace("s0c --host 127.0.0.4"));
    assert!(zones(&prod.remote().config).starts_with("east east north "));
}

#[test]
fn zones_can_be_added_to_a_config_that_has_none_while_it_serves() {
    let mut cluster = Cluster::start(1);
    let (load, dir, path) = (cluster.load(), cluster.local.dir().to_owned(), cluster.local.config_path());
    assert_eq!(zones(cluster.local.config()), "- - -");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("\nclient =", "\nzone = 'a'\nclient ="))
        .unwrap();
    let replace = |words: &str| {
        succeeds(&mut skein(&dir, &format!("replace {words}")));
        load.follow(&Config::load(&path).unwrap());
    };
    // It has the majority already, so staying there makes nothing worse.
    replace("s0a");
    replace("s0b --zone b --no-promote");
    fails_saying(&mut skein(&dir, "replace s0c --zone b"), "zone b has s0b-");
    replace("s0b");
    assert!(succeeds(&mut skein(&dir, "status")).contains("! zone a has the majority of shard 0"));
    replace("s0c --zone c");
    assert!(!succeeds(&mut skein(&dir, "status")).contains("! zone"));
    cluster.local = LocalCluster::open(&dir).unwrap();
    assert_eq!(zones(cluster.local.config()), "a b c");
    cluster.audit(load);
}
