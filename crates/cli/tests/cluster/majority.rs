//! The manual's table of when a majority serves. Each test is a row, and reads from the manual what must happen.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread::{scope, sleep};
use std::time::Duration;

use skein_check::disk;
use skein_cluster::{ClusterStatus, Fault, NodeReport, Spec};

use crate::harness::{Cluster, SKEIN, fails_saying, ok, script, skein, succeeds, text};

const MANUAL: &str = include_str!("../../../../docs/operations.md");

/// The table's columns: the number of replicas, and the rollback tolerance. `None` is the default.
const COLUMNS: [(u8, Option<u8>); 5] = [(3, Some(0)), (3, None), (5, Some(0)), (5, Some(1)), (5, None)];

/// Longer than any timer after which a shard might stop counting on a replica.
const LONG: Duration = Duration::from_secs(10);

/// Shard 0 of a cluster, in one cell of the table.
struct Cell {
    cluster: Cluster,
    ids: Vec<String>,
    key: String,
}

impl Cell {
    /// The largest minority, which includes the first leader.
    fn minority(&self) -> &[String] {
        &self.ids[..self.ids.len() / 2]
    }

    /// A replica that is needed for a majority without those.
    fn middle(&self) -> &str {
        &self.ids[self.ids.len() / 2]
    }

    fn last(&self) -> &str {
        self.ids.last().unwrap()
    }

    fn fault(&self, fault: Fault, ids: &[String]) {
        ids.iter().for_each(|id| self.cluster.fault(fault, id));
    }

    /// Commits the value that must survive.
    fn write(&self) {
        assert_eq!(self.cluster.ask(&self.ids[0], &[format!("SET {} kept", self.key)]), ok());
    }

    fn run(&self, words: &str) -> std::process::Command {
        skein(self.cluster.local.dir(), words)
    }

    /// Checks that the shard stays down, and that the status and the metrics name one of `awaited` together with `command`.
    fn assert_waits_for(&self, awaited: &[String], command: &str) {
        self.cluster.wait_until_asked(&awaited[0], command);
        // Longer than any timer after which a replica might go on.
        sleep(Duration::from_secs(2));
        assert!(!self.cluster.local.status().unwrap().shards[0].is_serving());
        let answer = self.cluster.connect(self.last()).call(&format!("GET {}", self.key)).unwrap();
        assert!(answer.is_error("REFUSED"), "{answer:?}");
    }

    /// Restarts these nodes, on their volumes if those were not mounted. Their disks may be copies too, so beside a lost disk the shard may need a confirmation after all.
    fn bring_back(&self, ids: &[String]) {
        for id in ids {
            if self.cluster.aside(id).exists() {
                self.cluster.mount(id)
            } else {
                self.cluster.fault(Fault::Reboot, id)
            }
        }
        let lost = |status: &ClusterStatus| {
            let asker = status.shards[0].awaiting_confirmation()?.status.as_ref()?;
            let is_lost = |node: &&NodeReport| node.has_lost_disk() && !ids.contains(&node.id);
            status
                .nodes()
                .filter(is_lost)
                .map(|node| node.id.clone())
                .find(|id| asker.confirmable == [id.clone()])
        };
        let status = self.cluster.wait_until(|status| status.is_serving() || lost(status).is_some());
        if lost(&status).is_some() {
            succeeds(&mut self.run("confirm-not-restored 0"));
        }
    }

    fn assert_serves(&self, old: &str, new: &str) {
        self.cluster.wait_until(ClusterStatus::is_serving);
        assert_eq!(self.cluster.ask(self.last(), &[format!("GETSET {} {new}", self.key)]), text(old));
    }
}

/// Runs all cells of the row that begins with `case`. `cause` returns the nodes that are then down or out of reach.
fn check_row(case: &str, cause: impl Fn(&Cell) -> Vec<String> + Sync) {
    check_row_of(|_| SKEIN.into(), case, cause);
}

/// The same with the nodes' program, which `program` may make in the scratch folder.
fn check_row_of(program: fn(&Path) -> PathBuf, case: &str, cause: impl Fn(&Cell) -> Vec<String> + Sync) {
    let row =
        MANUAL.lines().find(|line| line.starts_with(&format!("| {case}"))).expect("the manual has the row");
    let outcomes: Vec<_> = row.split('|').map(str::trim).skip(2).take(COLUMNS.len()).collect();
    assert_eq!(outcomes.len(), COLUMNS.len());
    scope(|scope| {
        for (column, outcome) in
            COLUMNS.into_iter().zip(outcomes).filter(|(_, outcome)| *outcome != "no majority")
        {
            let thread = std::thread::Builder::new().name(format!("{case} at {column:?}"));
            let cause = &cause;
            thread.spawn_scoped(scope, move || check_cell(program, column, outcome, cause)).unwrap();
        }
    });
}

fn check_cell(
    program: fn(&Path) -> PathBuf,
    (replicas, rollback_tolerance): (u8, Option<u8>),
    outcome: &str,
    cause: impl Fn(&Cell) -> Vec<String>,
) {
    // The default setting of three replicas also runs under audited load, with transactions that span shards.
    let is_loaded = (replicas, rollback_tolerance) == (3, None);
    let spec = Spec { replicas: Some(replicas), rollback_tolerance, ..Spec::default() };
    let cluster = Cluster::start_after(spec, 1 + u16::from(is_loaded), |local, scratch| {
        // A node that has a config of its own in the scratch folder uses that.
        let own = format!("own={scratch:?}/\"$5\".toml");
        let choose = "if [ -e \"$own\" ]; then shift 3; set -- node --config \"$own\" \"$@\"; fi";
        let program = program(scratch);
        local.with_program(script(&format!("{own}\n{choose}\nexec {program:?} \"$@\""), scratch))
    });
    let load = is_loaded.then(|| cluster.load());
    let ids = cluster.ids()[..replicas.into()].iter().map(|&id| id.to_owned()).collect();
    let cell = Cell { key: cluster.key(0, "precious"), cluster, ids };

    let absent = cause(&cell);
    match outcome {
        "serves" => {}
        "confirm" => {
            cell.assert_waits_for(&absent, "confirm-not-restored 0");
            succeeds(&mut cell.run("confirm-not-restored 0"));
        }
        "waits" => {
            cell.assert_waits_for(&absent, "unsafe-recover");
            fails_saying(&mut cell.run("confirm-not-restored --all"), "could not be confirmed");
            cell.bring_back(&absent);
        }
        "stop, confirm" => {
            cell.assert_waits_for(&absent, "confirm-not-restored 0");
            fails_saying(
                &mut cell.run("confirm-not-restored 0"),
                &format!("without {}, stop it", cell.middle()),
            );
            cell.cluster.fault(Fault::Kill, cell.middle());
            succeeds(&mut cell.run("confirm-not-restored 0"));
            cell.cluster.fault(Fault::Reboot, cell.middle());
        }
        other => panic!("`{other}` is no outcome"),
    }
    cell.assert_serves("kept", "later");
    // Another restart beside a replica that is still catching up would be another case.
    cell.cluster
        .wait_until(|status| status.nodes().all(|node| node.is_active() || absent.contains(&node.id)));

    for id in &absent {
        _ = fs::remove_file(cell.cluster.scratch.path().join(format!("{id}.toml")));
    }
    cell.fault(Fault::Reboot, &absent);
    cell.cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(cell.cluster.ask(&absent[0], &[format!("GET {}", cell.key)]), text("later"));
    load.into_iter().for_each(|load| cell.cluster.audit(load));
}

fn cut_the_power(cell: &Cell, staying_down: usize) -> Vec<String> {
    cell.write();
    cell.fault(Fault::Kill, &cell.ids);
    cell.fault(Fault::Reboot, &cell.ids[staying_down..]);
    cell.ids[..staying_down].to_vec()
}

#[test]
fn one_replica_stays_down_after_a_power_cut() {
    check_row("After a power cut one replica", |cell| cut_the_power(cell, 1));
}

#[test]
fn two_replicas_stay_down_after_a_power_cut() {
    check_row("After a power cut two", |cell| cut_the_power(cell, 2));
}

#[test]
fn a_node_restarts_just_after_a_peer_has_died() {
    check_row("A machine reboots just after", |cell| {
        restart_beside_a_dead_peer(cell, Duration::ZERO, Fault::Reboot)
    });
}

#[test]
fn a_node_restarts_long_after_a_peer_has_died() {
    check_row("A machine reboots long after", |cell| restart_beside_a_dead_peer(cell, LONG, Fault::Reboot));
}

#[test]
#[cfg(target_os = "linux")]
fn a_process_restarts_beside_a_dead_peer() {
    check_row("A process restarts", |cell| {
        cell.cluster.wait_until_sealed(&[cell.last()]);
        restart_beside_a_dead_peer(cell, Duration::ZERO, Fault::Restart)
    });
}

fn restart_beside_a_dead_peer(cell: &Cell, after: Duration, restart: Fault) -> Vec<String> {
    cell.write();
    cell.cluster.fault(Fault::Kill, &cell.ids[0]);
    sleep(after);
    cell.cluster.fault(restart, cell.last());
    cell.ids[..1].to_vec()
}

#[test]
fn one_disk_is_empty_after_a_power_cut() {
    check_row("After a power cut one disk is empty |", |cell| {
        cell.write();
        cell.fault(Fault::Kill, &cell.ids);
        cell.cluster.fault(Fault::Wipe, &cell.ids[0]);
        cell.fault(Fault::Reboot, &cell.ids);
        cell.ids[..1].to_vec()
    });
}

#[test]
fn one_disk_is_empty_and_one_is_old_after_a_power_cut() {
    check_row("After a power cut one disk is empty, and", |cell| {
        let (cluster, empty) = (&cell.cluster, &cell.ids[0]);
        let copy = cluster.back_up(cell.middle());
        cluster.write_to_every_replica(0);
        cell.write();
        cell.fault(Fault::Kill, &cell.ids);
        fs::rename(cluster.local.data_dir(empty), cluster.aside(empty)).unwrap();
        disk::copy(&copy, &cluster.local.data_dir(cell.middle())).unwrap();
        cell.fault(Fault::Reboot, &cell.ids);
        vec![empty.clone()]
    });
}

#[test]
#[cfg(target_os = "linux")]
fn a_node_restarts_while_a_peers_disk_hangs() {
    let program = |scratch: &Path| {
        let program = scratch.join("hanging");
        fs::rename(crate::harness::preloading("hung_disk.c", "HUNG_DISKS", scratch, scratch), &program)
            .unwrap();
        program
    };
    check_row_of(program, "A machine reboots while", |cell| {
        cell.write();
        // It lasts as long as that process.
        std::mem::forget(crate::stalls::Hang::new(&cell.cluster, &cell.ids[0], ""));
        cell.cluster.wait_until_stalled(&cell.ids[0], "its log has stalled");
        cell.cluster.fault(Fault::Reboot, cell.last());
        cell.ids[..1].to_vec()
    });
}

#[test]
fn a_node_starts_empty_long_after_a_peer_has_died() {
    check_row("A node starts empty", |cell| {
        cell.write();
        cell.cluster.fault(Fault::Kill, &cell.ids[0]);
        sleep(LONG);
        [Fault::Kill, Fault::Wipe, Fault::Reboot]
            .into_iter()
            .for_each(|it| cell.cluster.fault(it, cell.last()));
        cell.ids[..1].to_vec()
    });
}

#[test]
fn a_replica_returns_from_a_long_absence_after_others_have_died() {
    check_row("A replica that was cut off for long", |cell| {
        // It does not restart, so it need not recover.
        cell.cluster.fault(Fault::Cut, cell.last());
        sleep(LONG);
        cell.write();
        cell.fault(Fault::Kill, cell.minority());
        cell.cluster.fault(Fault::Heal, cell.last());
        cell.minority().to_vec()
    });
}

#[test]
fn two_nodes_restart_with_the_link_between_them_broken() {
    check_row("Two machines reboot", |cell| {
        cell.write();
        let (pair, config) = (&cell.ids[..2], fs::read_to_string(cell.cluster.local.config_path()).unwrap());
        for (id, other) in pair.iter().zip(pair.iter().rev()) {
            // Nothing listens on port 1.
            let broken = config.replace(&format!("\"{}\"", cell.cluster.node(other).peer), "\"127.0.0.1:1\"");
            assert_ne!(broken, config);
            fs::write(cell.cluster.scratch.path().join(format!("{id}.toml")), broken).unwrap();
        }
        cell.fault(Fault::Kill, pair);
        cell.fault(Fault::Reboot, pair);
        pair.to_vec()
    });
}

/// A minority dies, and one of the rest restarts with a disk that `spoil` has changed.
fn lose_a_disk(cell: &Cell, spoil: impl Fn(&Path)) -> Vec<String> {
    cell.write();
    cell.fault(Fault::Kill, cell.minority());
    cell.cluster.fault(Fault::Kill, cell.middle());
    spoil(&cell.cluster.local.data_dir(cell.middle()));
    cell.cluster.fault(Fault::Reboot, cell.middle());
    cell.minority().to_vec()
}

#[test]
fn a_bare_majority_includes_an_empty_disk() {
    check_row("A bare majority includes an empty", |cell| {
        lose_a_disk(cell, |_| cell.cluster.fault(Fault::Wipe, cell.middle()))
    });
}

#[test]
fn a_bare_majority_includes_a_damaged_log() {
    check_row("A bare majority includes a damaged", |cell| {
        lose_a_disk(cell, |folder| {
            for file in disk::files(&folder.join("log")).unwrap() {
                // Some are too short.
                _ = disk::flip_bit_at(&file, 10, 0);
            }
        })
    });
}

#[test]
fn a_bare_majority_includes_a_foreign_disk() {
    check_row("A bare majority includes another node's", |cell| {
        let other = cell.cluster.local.data_dir(&cell.ids[0]);
        lose_a_disk(cell, |folder| {
            ["log", "store"]
                .iter()
                .for_each(|part| disk::copy(&other.join(part), &folder.join(part)).unwrap())
        })
    });
}

#[test]
fn a_bare_majority_includes_a_disk_that_a_peer_knows_to_be_old() {
    check_row("A bare majority includes an old", |cell| {
        let copy = cell.cluster.back_up(cell.middle());
        cell.cluster.write_to_every_replica(0);
        lose_a_disk(cell, |folder| disk::copy(&copy, folder).unwrap())
    });
}
