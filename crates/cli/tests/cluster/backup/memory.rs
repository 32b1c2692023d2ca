//! One slot can hold more than the machine that restores or exports it has memory.

use std::io::{self, Read};
use std::process::{Command, Stdio};
use std::time::Duration;

use skein_cluster::Spec;
use skein_cluster::resp::Reply;

use super::Place;
use crate::harness::{Cluster, skein, succeeds};

const SLOT_MIB: u64 = 400;

/// How many MiB a command has printed, and the most that it has had in memory.
fn measure(command: &mut Command) -> [u64; 2] {
    // The allocator would keep what has been freed for a while.
    let mut child = command.env("MIMALLOC_PURGE_DELAY", "0").stdout(Stdio::piped()).spawn().unwrap();
    let mut output = child.stdout.take().unwrap();
    let printed = std::thread::spawn(move || io::copy(output.by_ref(), &mut io::sink()).unwrap());
    let mut peak_kib = 0;
    while child.try_wait().unwrap().is_none() {
        let status = std::fs::read_to_string(format!("/proc/{}/status", child.id())).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
        peak_kib = peak.map_or(peak_kib, |kib| kib.parse().unwrap());
        std::thread::sleep(Duration::from_millis(5));
    }
    assert!(child.wait().unwrap().success());
    [printed.join().unwrap() >> 20, peak_kib >> 10]
}

#[test]
fn neither_a_slots_changes_nor_a_collection_need_fit_in_memory() {
    let (cluster, place) =
        (Cluster::start_like(Spec { replicas: Some(1), ..Spec::default() }, 1), Place::folder());
    succeeds(&mut place.backup(&cluster, ""));
    let push = format!("RPUSH list {}", "x".repeat(1 << 20));
    (1..=SLOT_MIB).for_each(|length| assert_eq!(cluster.ask("s0a", &[&push]), Reply::Integer(length as i64)));
    assert!(!succeeds(&mut place.backup(&cluster, "")).contains("cannot be incremental"));

    let [_, replay_mib] = measure(&mut place.command("verify-backup --from"));
    let [printed_mib, export_mib] = measure(&mut skein(cluster.local.dir(), "export"));
    assert_eq!(printed_mib, SLOT_MIB);
    assert!(replay_mib.max(export_mib) < SLOT_MIB, "{replay_mib} MiB to replay, {export_mib} MiB to export");
}
