//! `skein restart` and `/safe-to-stop`.

use std::io::Write;
use std::net::TcpStream;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use skein_cluster::Turn;

use super::refusals::{WatchedLoad, refuses_nobody};
use super::*;

fn safe_to_stop(cluster: &Cluster, id: &str) -> bool {
    cluster.get(id, "/safe-to-stop").0 == 200
}

fn all_differ(before: &[u64], after: &[u64]) -> bool {
    before.iter().zip(after).all(|(before, after)| before != after)
}

#[test]
fn a_shard_without_a_replica_to_spare_is_not_safe_to_stop_and_is_skipped() {
    let cluster = Cluster::start(2);
    for (fault, remedy) in
        [(Fault::Cut, Fault::Heal), (Fault::Pause, Fault::Resume), (Fault::Kill, Fault::Kill)]
    {
        eventually("all to be safe", || cluster.ids().iter().all(|id| safe_to_stop(&cluster, id)));
        cluster.fault(fault, "s0c");
        // A node that is cut off still answers, so that takes its leader a moment to see.
        eventually("the cut to show", || {
            fault != Fault::Cut || cluster.get("s0b", "/safe-to-stop").1.contains("s0c")
        });
        assert!(!safe_to_stop(&cluster, "s0a") && !safe_to_stop(&cluster, "s0b"));
        eventually("another shard to be safe", || safe_to_stop(&cluster, "s1a"));
        cluster.fault(remedy, "s0c");
    }
    let pids = || Vec::from_iter(cluster.ids().iter().map(|id| cluster.local.pid(id).map_or(0, u64::from)));
    let before = pids();
    fails_saying(&mut cluster.tool("restart"), "shard 0 has no replica to spare: s0c does not answer");
    assert!(before[..3] == pids()[..3] && all_differ(&before[3..], &pids()[3..]));
}

#[test]
fn a_shard_that_is_leaving_is_left_alone() {
    let cluster = Cluster::start(2);
    succeeds(&mut cluster.tool("move --slots 0-16383 --to 1"));
    cluster.local.remote().clone().resize(&skein_data::RosterChange::Leave(0)).unwrap();
    let before = cluster.of_each(|it| it.started_ms);
    assert!(succeeds(&mut cluster.tool("restart")).contains("Shard 0 was left alone"));
    assert!(all_differ(&before[3..], &cluster.of_each(|it| it.started_ms)[3..]));
    succeeds(&mut cluster.tool("remove-shard 0"));
}

#[cfg(target_os = "linux")]
fn on_one_core() -> Cluster {
    Cluster::start_after(Spec::default(), 3, |local, scratch| {
        let first_core = "$(sed -n 's/^Cpus_allowed_list:.\\([0-9]*\\).*/\\1/p' /proc/self/status)";
        local.with_program(script(&format!("exec taskset -c {first_core} {SKEIN:?} \"$@\""), scratch))
    })
}

#[cfg(target_os = "linux")]
fn restart_by_address(cluster: &Cluster) -> String {
    succeeds(Command::new(SKEIN).args(["restart", "--connect", &cluster.node("s0a").client.to_string()]))
}

#[test]
#[cfg(target_os = "linux")]
#[ignore = "any refusal fails it, so `.ci/run` gives it the machine to itself"]
fn nodes_that_share_few_cores_restart_and_nobody_is_refused() {
    let cluster = on_one_core();
    refuses_nobody(&cluster, || drop(restart_by_address(&cluster)));
}

#[test]
#[cfg(target_os = "linux")]
fn nodes_that_share_few_cores_restart_one_at_a_time() {
    let said = restart_by_address(&on_one_core());
    let mut shards =
        Vec::from_iter(said.lines().filter(|line| line.contains("is back")).map(|line| &line[..2]));
    shards.dedup();
    assert_eq!(shards.len(), 3, "{said}");
}

#[test]
fn a_single_replica_is_restarted_only_by_force() {
    let cluster = Cluster::start_like(Spec { replicas: Some(1), ..Spec::default() }, 1);
    let before = cluster.of_each(|it| it.started_ms);
    assert!(!safe_to_stop(&cluster, "s0a"));
    fails_saying(&mut cluster.tool("restart"), "--force");
    assert_eq!(cluster.of_each(|it| it.started_ms), before);
    succeeds(&mut cluster.tool("restart --force"));
    assert_ne!(cluster.of_each(|it| it.started_ms), before);
}

#[test]
fn a_program_that_cannot_start_costs_one_replica_and_the_next_restart_brings_that_back() {
    let cluster = Cluster::start(3);
    let before = cluster.of_each(|it| it.started_ms);
    fails_saying(&mut cluster.tool("restart --binary /no/such/skein"), "cannot run");
    fails_saying(&mut cluster.tool("restart --binary /bin/echo"), "is not a version of skein");
    assert_eq!(cluster.of_each(|it| it.started_ms), before);

    let lines = format!("[ $1 = node ] && echo it is broken >&2 && exit 1\nexec {SKEIN:?} \"$@\"");
    let broken = program_in(&cluster.scratch.path().join("broken"), &lines);
    fails_saying(cluster.tool("restart").arg("--binary").arg(broken), "it is broken");
    assert_eq!(cluster.ids().iter().filter(|id| cluster.local.pid(id).is_none()).count(), 1);
    succeeds(&mut cluster.tool("restart"));
    assert!(all_differ(&before, &cluster.of_each(|it| it.started_ms)));
}

#[test]
fn nodes_without_a_supervisor_restart_themselves_for_two_commands_at_once() {
    [true, false].into_iter().for_each(restart_twice_at_once);
}

fn restart_twice_at_once(is_patient: bool) {
    let cluster = Cluster::start(2);
    let (before, pid, load) = (
        cluster.of_each(|it| it.started_ms),
        cluster.local.pid("s0a"),
        WatchedLoad::start(&cluster, is_patient),
    );
    let commands = ["s1a", "s1b"].map(|id| {
        let address = cluster.node(id).client.to_string();
        let mut command = Command::new(SKEIN);
        command
            .args(["restart", "--connect", &address])
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    });
    for output in commands.map(|command| command.wait_with_output().unwrap()) {
        assert!(output.status.success(), "{}", crate::harness::printed(&output));
    }
    assert!(all_differ(&before, &cluster.of_each(|it| it.started_ms)) && cluster.local.pid("s0a") == pid);
    load.audit();
}

#[test]
fn a_command_keeps_its_turn_although_another_is_the_first_to_ask_a_restarted_node() {
    let cluster = Cluster::start(1);
    let place = cluster.local.config().find("s0a").unwrap().0;
    let [first, second] = [(); 2].map(|()| Turn::new(cluster.local.remote(), place));
    assert!(first.try_take());
    cluster.fault(Fault::Restart, "s0a");
    assert!(first.keep() && !second.try_take());
    assert!(first.try_take());
}

#[test]
fn a_restarted_node_takes_no_client_until_it_has_loaded_and_caught_up() {
    let cluster = Cluster::start(1);
    let (data, node) = (cluster.local.data_dir("s0c"), cluster.node("s0c"));
    let ports = [node.client.clone(), node.cluster_client().unwrap()];
    let are_open = || ports.each_ref().map(|port| TcpStream::connect(port.to_connect()).is_ok());
    let started_ms = cluster.of_each(|it| it.started_ms)[2];
    // Loading ends with a read of this file, which waits for a writer. Catching up waits for the peers.
    let pipe = data.join("force-apply");
    succeeds(Command::new("mkfifo").arg(&pipe));
    let mut http = TcpStream::connect(node.http.to_connect()).unwrap();
    write!(http, "POST /restart/{started_ms} HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
    let writer = fs::File::create(&pipe).unwrap();
    assert_eq!((cluster.get("s0c", "/live").0, are_open()), (200, [false; 2]));

    ["s0a", "s0b"].into_iter().for_each(|id| cluster.fault(Fault::Pause, id));
    drop(writer);
    assert_eq!((cluster.get("s0c", "/status").0, are_open()), (200, [false; 2]));
    eventually("the port of a node that stays behind to open", || are_open()[0]);
    assert!(cluster.connect("s0c").call("GET key").unwrap().is_error("REFUSED"));
    ["s0a", "s0b"].into_iter().for_each(|id| cluster.fault(Fault::Resume, id));
    assert_eq!(cluster.ask("s0c", &["SET key 1"]), ok());
}

#[test]
fn a_locked_cluster_under_a_supervisor_is_upgraded_by_its_admin_from_afar() {
    let (installed, is_over) = (|scratch: &Path| scratch.join("installed"), AtomicBool::new(false));
    let spec = Spec { level: Some(PREVIOUS), locked: true, ..Spec::default() };
    let cluster = Cluster::start_after(spec, 2, |local, scratch| {
        std::os::unix::fs::symlink(earlier_program(PREVIOUS, scratch), installed(scratch)).unwrap();
        let others = format!("[ $1 = node ] || exec {SKEIN:?} \"$@\"");
        let node = format!("exec {:?} \"$@\" --supervised", installed(scratch));
        local.with_program(script(&format!("{others}\n{node}"), scratch))
    });
    fs::remove_file(installed(cluster.scratch.path())).unwrap();
    std::os::unix::fs::symlink(SKEIN, installed(cluster.scratch.path())).unwrap();
    let run_as = |user: &str, words: &str| {
        let mut command = Command::new(SKEIN);
        command.args(words.split(' ')).args(["--connect", &cluster.node("s0a").client.to_string()]);
        command.arg("--credentials").arg(cluster.local.dir().join(format!("credentials/{user}.toml")));
        command
    };
    let before = cluster.of_each(|it| it.started_ms);
    fails_saying(&mut run_as("monitor", "restart"), "admin role");
    fails_saying(&mut run_as("admin", "restart --binary skein"), "install the program");
    assert_eq!(cluster.of_each(|it| it.started_ms), before);

    let restart = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                let down = cluster.ids().into_iter().filter(|id| cluster.local.pid(id).is_none());
                down.for_each(|id| cluster.fault(Fault::Restart, id));
                std::thread::sleep(Duration::from_millis(100));
            }
        });
        let output = run_as("admin", "restart").output();
        is_over.store(true, Relaxed);
        output.unwrap()
    });
    assert!(restart.status.success(), "{}", crate::harness::printed(&restart));
    fails_saying(&mut run_as("monitor", "upgrade --finalize"), "admin role");
    succeeds(&mut run_as("admin", "upgrade --finalize"));
    assert_eq!(cluster.of_each(|it| it.levels.active), [Level::NEWEST; 6]);
}

#[test]
fn differing_settings_are_warned_of_until_every_node_has_restarted() {
    let cluster = Cluster::start(1);
    let config = fs::read_to_string(cluster.local.config_path()).unwrap();
    fs::write(cluster.local.config_path(), format!("keep_changes = \"1h\"\n{config}")).unwrap();
    cluster.fault(Fault::Restart, "s0b");
    let warning = "differ in `keep_changes`: s0b has \"1h\", and s0a, s0c have the default";
    eventually("a warning", || succeeds(&mut cluster.tool("status")).contains(warning));
    let digest = |id| cluster.get(id, "/metrics").1.split_once("settings=").unwrap().1[..10].to_owned();
    assert!(digest("s0a") == digest("s0c") && digest("s0a") != digest("s0b"));
    succeeds(&mut cluster.tool("restart"));
    assert!(!succeeds(&mut cluster.tool("status")).contains("differ") && digest("s0a") == digest("s0b"));
}

#[test]
fn differing_users_are_warned_of_and_no_hash_of_a_password_shows() {
    let cluster = Cluster::start_like(Spec { locked: true, ..Spec::default() }, 1);
    let path = cluster.local.dir().join("keys/users.toml");
    let users = fs::read_to_string(&path).unwrap();
    fs::write(&path, users.replace("[app]", "[shop]")).unwrap();
    cluster.fault(Fault::Restart, "s0b");
    eventually("a warning", || {
        succeeds(&mut cluster.tool("status")).contains("differ in users or authorities: s0b has")
    });
    assert!(cluster.of_each(|it| it.users.clone().unwrap()).iter().all(|digest| !users.contains(digest)));
}
