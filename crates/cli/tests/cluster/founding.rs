//! A shard starts only on the folders that its config names, and each of those founds it once.

use std::fs;

use skein_check::disk;
use skein_cluster::{ClusterStatus, Fault, FolderId, LocalCluster, Spec};
use tempfile::TempDir;

use crate::deployment::{Deployment, skein_in};
use crate::harness::{Cluster, SKEIN, as_root, commit_on, eventually, fails_saying, ok, succeeds, text};

const FIRST: [&str; 3] = ["s0a", "s0b", "s0c"];
const SECOND: [&str; 3] = ["s1a", "s1b", "s1c"];
const BOTH: [&str; 6] = ["s0a", "s0b", "s0c", "s1a", "s1b", "s1c"];

/// At this setting any majority of complete disks serves, so a folder that founds wrongly shows at once.
const TRUSTING: &str = "--rollback-tolerance 0";
const ALL_EMPTY: &str = "all of this shard's data folders are empty";

/// The suffix of the folders under the mount points.
const UNDER: &str = ".under";

impl Deployment {
    fn format(&self, folder: &str) -> FolderId {
        succeeds(self.skein("format").arg(folder)).trim_end().parse().unwrap()
    }

    fn format_under(&self, ids: &[&str]) {
        ids.iter().for_each(|id| _ = self.format(&format!("{id}{UNDER}")));
    }

    /// Checks that the nodes serve under the origins in the config.
    #[track_caller]
    fn assert_founded(&self) {
        self.wait_until_healthy();
        let config = self.remote().config;
        for (place, node) in config.nodes() {
            let origin = config.shards[usize::from(place.shard)].origin;
            assert_eq!(self.started(&node.id).status.unwrap().origin, origin);
        }
    }
}

#[test]
fn a_deployment_serves_once_its_founders_run() {
    let mut prod = Deployment::new("--shards 2");
    prod.start(&["s1c", "s0b", "s1a", "s0a", "s1b"]);
    assert_eq!(prod.ask("s1a", "SET seat{a} ada"), ok());
    prod.assert_waiting(&["s0a", "s0b"], "waiting for s0c");
    // One shard has served and restarts, before the other has begun.
    prod.start(&SECOND);
    prod.start(&["s0c"]);
    prod.assert_founded();
    assert_eq!(prod.ask("s0c", "GET seat{a}"), text("ada"));
}

#[test]
fn a_restore_fills_a_deployment_once_its_nodes_run() {
    let (mut old, mut new) = (Deployment::new("--replicas 1 --shards 1"), Deployment::new("--shards 2"));
    old.start(&["s0a"]);
    assert_eq!(old.ask("s0a", "MSET seat{a} ada seat{b} bob"), ok());
    succeeds(&mut old.skein("backup --dir prod --to backups"));
    let restore = format!("restore --dir prod --from {}", old.path("backups").display());
    fails_saying(&mut new.skein(&restore), "start the new cluster's nodes first");
    new.start(&BOTH);
    succeeds(&mut new.skein(&restore));
    assert_eq!(
        ["a", "b"].map(|tag| new.ask("s1a", &format!("GET seat{{{tag}}}"))),
        [text("ada"), text("bob")]
    );
}

#[test]
fn whoever_follows_the_former_steps_is_told_what_to_do() {
    let prod = Deployment::new("");
    for words in ["", "--dir prod", "--dir prod --wait 120s", "--dir prod --accept-data-loss"] {
        fails_saying(&mut prod.skein(&format!("bootstrap {words}")), "run `skein format`");
    }
    fails_saying(&mut prod.skein("init --hosts hosts --out other"), "skein format /var/lib");
    let mut larger = prod.skein("init --hosts hosts --founders founders --out other --shards 2");
    fails_saying(&mut larger, "no folder id for s1a on 127.0.0.");
    assert!(!prod.path("other").exists());
}

#[test]
fn formatting_twice_gives_one_id_and_erases_nothing() {
    let mut prod = Deployment::new("--replicas 1 --shards 1");
    assert_eq!([prod.format("s0a")], *prod.remote().config.shards[0].founders);
    fails_saying(&mut prod.skein("format prod"), "only an empty folder");
    fs::create_dir_all(prod.path("volume/lost+found")).unwrap();
    assert_ne!(prod.format("volume"), prod.format("s0a"));

    prod.start(&["s0a"]);
    assert_eq!(prod.ask("s0a", "SET seat ada"), ok());
    fails_saying(&mut prod.skein("format s0a"), "another process is using it");
    prod.kill(&["s0a"]);
    fails_saying(&mut prod.skein("format s0a"), "node s0a of cluster");
    prod.start(&["s0a"]);
    assert_eq!(prod.ask("s0a", "GET seat"), text("ada"));
}

/// The operator has formatted each folder both before and after mounting its volume.
#[test]
fn folders_that_were_formatted_under_the_mount_points_are_empty_disks() {
    let mut prod = Deployment::new(&format!("--shards 2 {TRUSTING}"));
    prod.format_under(&BOTH);
    prod.start(&BOTH);
    assert_eq!(prod.ask("s0a", "MSET seat{a} ada seat{b} bob"), ok());
    for missing in [&SECOND[..], &BOTH] {
        prod.start_on(missing, UNDER);
        fails_saying(&mut prod.skein("bootstrap --dir prod --accept-data-loss"), "nothing was done");
        prod.assert_waiting(missing, ALL_EMPTY);
    }
    prod.start(&BOTH);
    assert_eq!(prod.ask("s0a", "GET seat{a}"), text("ada"));
    assert_eq!(prod.ask("s0a", "GET seat{b}"), text("bob"));
}

#[test]
fn a_second_formatted_folder_of_a_node_makes_no_majority_with_an_unused_founder() {
    let mut prod = Deployment::new(TRUSTING);
    prod.format_under(&["s0b"]);
    prod.start(&["s0a", "s0b"]);
    assert_eq!(prod.ask("s0a", "SET seat ada"), ok());

    // Neither of the folders that run now has the write.
    prod.kill(&["s0a"]);
    prod.start_on(&["s0b"], UNDER);
    prod.start(&["s0c"]);
    prod.assert_waiting(&["s0b", "s0c"], "waiting for s0a");
    fails_saying(&mut prod.skein("confirm-not-restored 0 --dir prod"), "no majority of intact disks");
    prod.start(&["s0a", "s0b"]);
    assert_eq!(prod.ask("s0c", "GET seat"), text("ada"));
}

/// The first attempt got as far as starting `s0a`, on the folders under the mount points.
#[test]
fn an_earlier_attempt_does_not_replace_a_live_shard_even_if_all_volumes_are_missing() {
    let options = format!("--shards 2 {TRUSTING}");
    let mut prod = Deployment::new(&options);
    prod.start(&["s0a"]);
    prod.kill(&["s0a"]);
    for name in BOTH.into_iter().chain(["prod"]) {
        fs::rename(prod.path(name), prod.path(&format!("{name}{UNDER}"))).unwrap();
    }
    prod.init(&options);
    prod.start(&BOTH);
    assert_eq!(prod.ask("s0a", "SET seat{a} ada"), ok());

    prod.start_on(&SECOND, UNDER);
    prod.assert_waiting(&SECOND, ALL_EMPTY);
    prod.kill(&BOTH);
    fails_saying(&mut prod.node("s0a", "s0a.under"), "it belongs to cluster");
    prod.start_on(&BOTH[1..], UNDER);
    prod.assert_waiting(&["s0b", "s0c"], "waiting for s0a");
    prod.assert_waiting(&SECOND, ALL_EMPTY);
    prod.start(&BOTH);
    assert_eq!(prod.ask("s0a", "GET seat{a}"), text("ada"));
}

/// Two operators have run `skein init` on the same ids, and `s0c` has got the other one's files first.
#[test]
fn a_folder_founds_only_the_first_cluster_that_uses_it() {
    let mut prod = Deployment::new(TRUSTING);
    let swap = |prod: &Deployment| {
        for (from, to) in [("prod", "moving"), ("other", "prod"), ("moving", "other")] {
            fs::rename(prod.path(from), prod.path(to)).unwrap();
        }
    };
    fs::rename(prod.path("prod"), prod.path("other")).unwrap();
    prod.init(TRUSTING);
    prod.start(&["s0c"]);
    swap(&prod);
    prod.start(&["s0a"]);
    prod.assert_waiting(&["s0a"], "waiting for s0b and s0c");
    prod.start(&["s0b"]);
    assert_eq!(prod.ask("s0a", "SET seat ada"), ok());

    prod.kill(&["s0b"]);
    swap(&prod);
    fails_saying(&mut prod.node("s0b", "s0b"), "it belongs to cluster");
    prod.assert_waiting(&["s0c"], "waiting for s0a and s0b");
}

#[test]
fn a_node_leaves_the_formatted_folder_of_another_alone() {
    let mut prod = Deployment::new("--shards 2");
    fails_saying(&mut prod.node("s0a", "s0b"), "formatted for s0b, not s0a");
    fails_saying(&mut prod.node("s0a", "s1a"), "formatted for s1a, not s0a");
    prod.start(&BOTH);
    prod.assert_founded();
}

#[test]
fn a_node_leaves_a_formatted_folder_with_unknown_files_alone() {
    let mut prod = Deployment::new("--replicas 1 --shards 1");
    fs::write(prod.path("s0a/backup.tar"), "").unwrap();
    prod.spawn("s0a", prod.node("s0a", "s0a"));
    eventually("a refusal", || fs::read_to_string(prod.path("s0a.log")).unwrap().contains("backup.tar"));
    fs::remove_file(prod.path("s0a/backup.tar")).unwrap();
    prod.start(&["s0a"]);
    prod.assert_founded();
}

#[test]
fn an_edited_id_cannot_give_a_node_a_second_founder() {
    let mut prod = Deployment::new(TRUSTING);
    prod.start(&["s0a", "s0b"]);
    assert_eq!(prod.ask("s0a", "SET seat ada"), ok());
    prod.kill(&FIRST);
    prod.start(&["s0c"]);

    let (path, mut config) = (prod.path("prod/cluster.toml"), prod.remote().config);
    let (written, mut founders) = (fs::read_to_string(&path).unwrap(), config.shards[0].founders.clone());
    let old = std::mem::replace(&mut founders[1], prod.format("s0b.under"));
    fs::write(&path, written.replace(&old.to_string(), &founders[1].to_string())).unwrap();
    fails_saying(&mut prod.node("s0b", "s0b.under"), "`founders` and `origin` of shard 0");

    // With a hash to match, it founds another history, which does not count in this one.
    config.name_founders(0, &founders);
    fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
    prod.start_on(&["s0b"], UNDER);
    prod.assert_waiting(&["s0b", "s0c"], "waiting for s0a");
    prod.start(&["s0a"]);
    assert_eq!(prod.ask("s0c", "GET seat"), text("ada"));
}

#[test]
fn a_founder_whose_log_is_in_quarantine_or_deleted_does_not_found_again() {
    let mut prod = Deployment::new(TRUSTING);
    prod.start(&FIRST);
    assert_eq!(prod.ask("s0a", "SET seat ada"), ok());
    eventually("the notes of the origin", || {
        FIRST.iter().all(|id| prod.path(id).join("origin.note").exists())
    });
    prod.kill(&FIRST);
    FIRST.iter().for_each(|id| fs::write(prod.path(id).join("rebuild"), "").unwrap());
    prod.start(&FIRST);
    prod.assert_waiting(&FIRST, ALL_EMPTY);

    prod.kill(&FIRST);
    for id in FIRST {
        ["log", "store"].iter().for_each(|part| fs::remove_dir_all(prod.path(id).join(part)).unwrap());
        fails_saying(prod.skein("format").arg(id), "has used it");
    }
    prod.start(&FIRST);
    prod.assert_waiting(&FIRST, ALL_EMPTY);

    prod.kill(&FIRST);
    for data in FIRST.map(|id| prod.path(id)) {
        fs::rename(data.join("quarantine/1"), data.join("restore")).unwrap();
    }
    prod.start(&FIRST);
    assert_eq!(prod.ask("s0a", "GET seat"), text("ada"));
}

/// The volume of `s0b` is first mounted after its node has filled the folder beneath.
#[test]
fn a_late_founder_counts_as_lost_if_its_node_has_filled_another_folder() {
    let mut prod = Deployment::new(TRUSTING);
    prod.start(&["s0a", "s0c"]);
    prod.start_on(&["s0b"], UNDER);
    prod.wait_until_healthy();
    prod.kill(&["s0c"]);
    assert_eq!(prod.ask("s0a", "SET seat ada"), ok());

    prod.kill(&["s0a"]);
    prod.start(&["s0b", "s0c"]);
    prod.assert_waiting(&["s0b", "s0c"], "waiting for s0a");
    fails_saying(&mut prod.skein("confirm-not-restored 0 --dir prod"), "no majority of intact disks");
    prod.start(&["s0a"]);
    prod.assert_founded();
    assert_eq!(prod.ask("s0b", "GET seat"), text("ada"));
}

#[test]
fn a_copy_of_a_formatted_folder_is_an_old_disk() {
    let cluster = Cluster::start_after(Spec::default(), 2, |local, scratch| {
        disk::copy(local.dir(), &scratch.join("image")).unwrap();
        local
    });
    let load = cluster.load();
    for id in ["s0a", "s1b", "s0c"] {
        cluster.fault(Fault::Kill, id);
        fs::rename(cluster.scratch.path().join("image").join(id), cluster.aside(id)).unwrap();
        cluster.mount(id);
        cluster.wait_until_logged(id, &["a disk that was rolled back"]);
        cluster.wait_until(ClusterStatus::is_healthy);
        commit_on(&load);
    }
    cluster.audit(load);
}

/// Not even on the folder that was formatted for the server that it replaces.
#[test]
fn a_successor_founds_nothing() {
    let mut prod = Deployment::new(TRUSTING);
    let before = prod.remote().config.shards.remove(0);
    succeeds(&mut prod.skein("replace --dir prod s0b --host 127.0.0.5 --force"));
    let after = prod.remote().config.shards.remove(0);
    assert_eq!((after.origin, after.founders), (before.origin, before.founders));
    let successor = after.nodes[1].id.as_str();
    fs::rename(prod.path("s0b"), prod.path(successor)).unwrap();
    prod.start(&["s0a", successor]);
    prod.assert_waiting(&["s0a", successor], "waiting for s0c");
    prod.start(&["s0c"]);
    prod.assert_founded();
}

#[test]
fn a_cluster_that_has_served_needs_no_founders_in_its_config() {
    let mut prod = Deployment::new("");
    prod.start(&FIRST);
    assert_eq!(prod.ask("s0a", "SET seat ada"), ok());
    let path = prod.path("prod/cluster.toml");
    let is_kept = |line: &&str| !line.starts_with("founders") && !line.starts_with("origin");
    let config = String::from_iter(fs::read_to_string(&path).unwrap().split_inclusive('\n').filter(is_kept));
    fs::write(path, config).unwrap();
    assert_eq!(prod.remote().config.shards[0].founders, []);

    prod.format_under(&FIRST);
    prod.start_on(&FIRST, UNDER);
    prod.assert_waiting(&FIRST, ALL_EMPTY);
    prod.start(&FIRST);
    assert_eq!(prod.ask("s0a", "GET seat"), text("ada"));
}

/// The nodes `unmounted` first start without their formatted folders, and an operator forces the shard to serve by `command`.
fn unused_founders_turn_up_after(command: &str, unmounted: &[&str]) {
    let mut prod = Deployment::new(&format!("--shards 2 {TRUSTING}"));
    let (config, founded) = (prod.path("prod/cluster.toml"), prod.remote().config.shards.remove(1));
    let start = |prod: &mut Deployment, id: &str, suffix: &str| {
        let words = format!("node --config {id}.toml --keys prod/keys --id {id} --data {id}{suffix}");
        prod.spawn(id, prod.skein(&words));
        prod.started(id);
    };
    let install = |prod: &mut Deployment, id: &str| {
        fs::copy(&config, prod.path(&format!("{id}.toml"))).unwrap();
        start(prod, id, if unmounted.contains(&id) { UNDER } else { "" });
    };
    BOTH.into_iter().for_each(|id| install(&mut prod, id));
    eventually("shard 1 to serve", || prod.status().shards[1].is_serving());
    let mut force = prod.skein(&format!("{command} --dir prod --accept-data-loss"));
    for id in FIRST {
        fails_saying(&mut force, &format!("still in the config of {id}"));
        install(&mut prod, id);
    }
    succeeds(&mut force);
    assert_eq!(prod.ask("s0a", "SET seat{b} ada"), ok());
    assert_eq!(prod.remote().config.shards[1], founded);

    prod.kill(&FIRST);
    FIRST.into_iter().for_each(|id| start(&mut prod, id, ""));
    prod.assert_waiting(&FIRST, if unmounted == FIRST { ALL_EMPTY } else { "disks were lost" });
    FIRST.into_iter().for_each(|id| install(&mut prod, id));
    assert_eq!(prod.ask("s0b", "GET seat{b}"), text("ada"));
}

#[test]
fn unused_founders_do_not_replace_a_shard_that_was_taken_for_lost() {
    unused_founders_turn_up_after("bootstrap --lost-shard 0", &FIRST);
}

#[test]
fn unused_founders_do_not_replace_a_shard_that_was_recovered_without_them() {
    unused_founders_turn_up_after("unsafe-recover s0a", &["s0b", "s0c"]);
}

/// A shard is forced to start, and takes a write. Then the nodes `reverted` get back their first config and their unused folders.
fn revert_to_unused_founders(options: &str, reverted: &[&str]) -> Deployment {
    let mut prod = Deployment::new(&format!("--shards 1 {options}"));
    fs::copy(prod.path("prod/cluster.toml"), prod.path("first.toml")).unwrap();
    prod.start_on(&FIRST, UNDER);
    let mut force = prod.skein("bootstrap --lost-shard 0 --dir prod --accept-data-loss");
    fails_saying(&mut force, "still in the config");
    prod.start_on(&FIRST, UNDER);
    succeeds(&mut force);
    assert_eq!(prod.ask("s0a", "SET seat ada"), ok());
    prod.wait_until_healthy();
    prod.kill(reverted);
    for id in reverted {
        prod.spawn(
            id,
            prod.skein(&format!("node --config first.toml --keys prod/keys --id {id} --data {id}")),
        );
        prod.started(id);
    }
    prod
}

#[test]
fn unused_founders_with_their_first_config_do_not_start_beside_a_forced_shard() {
    for options in [TRUSTING, ""] {
        let mut prod = revert_to_unused_founders(options, &FIRST[..2]);
        prod.assert_waiting(&FIRST[..2], "comes from another initialization");
        // The statement is true, and must change nothing.
        prod.skein("confirm-not-restored 0 --dir prod").output().unwrap();
        prod.assert_waiting(&FIRST[..2], "comes from another initialization");
        prod.start_on(&FIRST[..2], UNDER);
        assert_eq!(prod.ask("s0a", "GET seat"), text("ada"));
    }
}

/// This is the limit of the promise: the nodes have every byte that they had before their first start.
#[test]
fn if_all_go_back_to_unused_founders_and_their_first_config_the_shard_is_new_until_its_folders_return() {
    let mut prod = revert_to_unused_founders("", &FIRST);
    assert_eq!(prod.ask("s0a", "GET seat"), skein_cluster::resp::Reply::Null);
    let warns =
        |prod: &Deployment| succeeds(&mut prod.skein("status --dir prod")).contains("from its first folders");
    eventually("a warning", || warns(&prod));
    prod.start_on(&FIRST, UNDER);
    assert_eq!(prod.ask("s0a", "GET seat"), text("ada"));
    assert!(!warns(&prod));
}

/// Two of five have filled other folders, and a third founder has missed the write.
#[test]
fn late_founders_make_no_majority_among_five() {
    const FIVE: [&str; 5] = ["s0a", "s0b", "s0c", "s0d", "s0e"];
    let hosts = String::from_iter((2..7).map(|host| format!("127.0.0.{host}\n")));
    let mut prod = Deployment::on(&hosts, &format!("--replicas 5 {TRUSTING}"));
    prod.start(&FIVE[..3]);
    prod.start_on(&FIVE[3..], UNDER);
    prod.wait_until_healthy();
    prod.kill(&["s0c"]);
    assert_eq!(prod.ask("s0a", "SET seat ada"), ok());

    prod.kill(&FIVE);
    prod.start(&FIVE[2..]);
    prod.assert_waiting(&FIVE[2..], "waiting for s0a and s0b");
    prod.start(&FIVE[..2]);
    prod.assert_founded();
    assert_eq!(prod.ask("s0e", "GET seat"), text("ada"));
}

/// The volume belongs to the node's user, and root formats it.
#[test]
fn a_folder_that_root_has_formatted_can_be_read_by_its_owner() {
    let scratch = TempDir::new().unwrap();
    if !as_root("true").output().is_ok_and(|output| output.status.success()) {
        return eprintln!("\nSKIPPED: a test that needs root\n");
    }
    succeeds(as_root("chown").arg("65534:65533").arg(scratch.path()));
    succeeds(as_root(SKEIN).arg("format").arg(scratch.path()));
    let owned = succeeds(as_root("find").arg(scratch.path()).args(["-user", "65534", "-group", "65533"]));
    succeeds(as_root("rm").arg("-r").arg(scratch.path()));
    assert!(owned.contains("identity"));
}

#[test]
fn a_local_cluster_that_was_interrupted_while_formatting_can_be_made() {
    let scratch = TempDir::new().unwrap();
    let id = succeeds(&mut skein_in(scratch.path(), "format cluster/s0a"));
    let local = LocalCluster::create(scratch.path().join("cluster"), &Spec::default()).unwrap();
    assert_eq!(local.config().shards[0].founders[0].to_string(), id.trim_end());
}

#[cfg(target_os = "linux")]
mod kills {
    use std::os::unix::process::ExitStatusExt;
    use std::path::Path;
    use std::process::Command;

    use super::*;
    use crate::harness::{preloading, printed};

    /// Has `command` killed before its `nth` change to a file. The library is in `scratch`.
    fn killed_at(nth: u32, mut command: Command, scratch: &TempDir) -> Command {
        command.env("LD_PRELOAD", scratch.path().join("preloaded.so")).env("KILLED_AT", nth.to_string());
        command
    }

    fn library() -> TempDir {
        let scratch = TempDir::new().unwrap();
        preloading("killed.c", "KILLED_AT", Path::new("0"), scratch.path());
        scratch
    }

    #[test]
    fn a_format_that_is_killed_at_any_save_prints_nothing_and_can_be_repeated() {
        let scratch = library();
        let ends = |&nth: &u32| {
            let format = || skein_in(scratch.path(), &format!("format {nth}"));
            let first = killed_at(nth, format(), &scratch).output().unwrap();
            let id = succeeds(&mut format());
            assert_eq!(succeeds(&mut format()), id);
            assert_eq!(printed(&first), if first.status.success() { &id } else { "" });
            first.status.success()
        };
        assert!((1..).find(ends) > Some(4));
    }

    /// At the default tolerance, the shard would wait for an operator if the folder had become an empty disk.
    #[test]
    fn a_founder_that_is_killed_at_any_save_still_founds_its_shard() {
        let scratch = library();
        let serves_first = |&nth: &u32| {
            let mut prod = Deployment::new("");
            prod.start(&["s0a", "s0c"]);
            prod.spawn("s0b", killed_at(nth, prod.node("s0b", "s0b"), &scratch));
            let mut end = None;
            eventually("a kill or a healthy shard", || {
                end = prod.servers.get_mut("s0b").unwrap().0.try_wait().unwrap();
                end.is_some() || prod.status().is_healthy()
            });
            assert!(end.is_none_or(|end| end.signal() == Some(9)), "{end:?}");
            prod.start(&FIRST);
            prod.assert_founded();
            assert_eq!(prod.ask("s0b", "SET seat ada"), ok());
            end.is_none()
        };
        assert!((1..).find(serves_first) > Some(20));
    }
}
