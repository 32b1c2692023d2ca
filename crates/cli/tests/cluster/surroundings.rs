//! A shard does not depend on what its machines provide besides disks and the network.

use std::fs::{self, File};
use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::process::Command;

use skein_check::unix_ms;
use skein_cluster::resp::Connection;
use skein_cluster::{ClusterStatus, Fault, LocalCluster, RemoteCluster, Spec};

use crate::deployment::Deployment;
use crate::harness::{Cluster, SKEIN, eventually, ok, preloading, script, succeeds, text};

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

#[test]
fn a_shard_fails_over_and_a_node_stops_while_nobody_reads_their_logs() {
    let mut pipe = None;
    let cluster = Cluster::start_after(Spec::default(), 1, |local, scratch| {
        let path = scratch.join("collector");
        succeeds(Command::new("mkfifo").arg(&path));
        let flags = rustix::fs::OFlags::NONBLOCK.bits().cast_signed();
        pipe = Some(File::options().read(true).write(true).custom_flags(flags).open(&path).unwrap());
        local.with_program(script(&format!("exec {SKEIN:?} \"$@\" 2>{path:?}"), scratch))
    });
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    let [leader, one, _] = cluster.replicas(0);
    while pipe.as_ref().unwrap().write(b"\n").is_ok() {}
    cluster.fault(Fault::Kill, &leader);
    cluster.wait_until(ClusterStatus::is_serving);
    assert_eq!(cluster.ask(&one, &["GETSET seat bob"]), text("ada"));
    let pid = rustix::process::Pid::from_raw(cluster.local.pid(&one).unwrap() as i32).unwrap();
    rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
    eventually("the node to stop", || cluster.local.pid(&one).is_none());
}

#[test]
fn locked_nodes_accept_each_other_whatever_their_clocks_say() {
    let cluster = Cluster::start_after(Spec { locked: true, ..Spec::default() }, 1, |local, scratch| {
        fs::write(scratch.join("offset"), 0_i64.to_ne_bytes()).unwrap();
        local.with_program(preloading("wrong_clock.c", "CLOCK_OFFSET_FILE", &scratch.join("offset"), scratch))
    });
    let offset = File::options().write(true).open(cluster.scratch.path().join("offset")).unwrap();
    let now_s = (unix_ms() / 1_000) as i64;
    for offset_s in [3_600 - now_s, 80 * 365 * 86_400] {
        cluster.ids().into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
        offset.write_all_at(&offset_s.to_ne_bytes(), 0).unwrap();
        cluster.local.start().unwrap();
        cluster.wait_until(ClusterStatus::is_healthy);
    }
}

/// Runs two shards on the host `name`, which leads only to `ip`, and uses all their ports.
fn serve_by_name(name: &str, ip: &str, has_ipv6: bool) {
    let mut prod = Deployment::on(name, "--replicas 1 --shards 2");
    let program = preloading("ip_versions.c", "NAMES_LEAD_TO", ip.as_ref(), &prod.path(""));
    let dir = prod.path("");
    let preloaded = |plain: Command| {
        let mut command = Command::new(&program);
        command.env("SKEIN_SEALS", "off");
        command.args(plain.get_args()).current_dir(&dir).envs((!has_ipv6).then_some(("NO_IPV6", "1")));
        command
    };
    ["s0a", "s1a"].into_iter().for_each(|id| prod.spawn(id, preloaded(prod.node(id, id))));
    let mut status = preloaded(prod.skein("status --dir prod"));
    eventually("a healthy status", || succeeds(&mut status).contains("Healthy"));

    let RemoteCluster { config, credentials } = prod.remote();
    let (node, user) = (config.find("s0a").unwrap().1, credentials.unwrap());
    for port in [node.client.port, node.cluster_port.unwrap()] {
        eventually("a commit on both shards", || {
            let tcp = TcpStream::connect((ip, port)).unwrap();
            let mut client = Connection::over(user.secure_blocking(name, tcp).unwrap());
            assert_eq!(client.call(&format!("AUTH admin {}", user.password())).unwrap(), ok());
            client.call("MSET seat{a} ada seat{b} bob").unwrap() == ok()
        });
    }
}

#[test]
fn names_that_lead_to_ipv4_work_whether_or_not_the_kernel_has_ipv6() {
    [true, false].into_iter().for_each(|has_ipv6| serve_by_name("db1.test", "127.0.0.1", has_ipv6));
}

#[test]
fn names_that_lead_only_to_ipv6_work() {
    if TcpListener::bind("[::1]:0").is_err() {
        return eprintln!("\nSKIPPED: a test of IPv6, which this machine lacks\n");
    }
    ["db1.test", "localhost"].into_iter().for_each(|name| serve_by_name(name, "::1", true));
}

#[test]
#[cfg(target_os = "linux")]
fn only_where_shards_outnumber_cores_do_nodes_take_turns_and_connect_ahead_of_a_load() {
    const SCHED_BATCH: &str = "3";
    for (shards, is_oversubscribed) in [(2, false), (12, true)] {
        let spec = Spec { replicas: Some(1), ..Spec::default() };
        let cluster = Cluster::start_after(spec, shards, |local, scratch| {
            let first_core = "$(sed -n 's/^Cpus_allowed_list:.\\([0-9]*\\).*/\\1/p' /proc/self/status)";
            local.with_program(script(&format!("exec taskset -c {first_core} {SKEIN:?} \"$@\""), scratch))
        });
        cluster.fault(Fault::Restart, "s0a");
        cluster.wait_until(ClusterStatus::is_healthy);
        let process = format!("/proc/{}", cluster.local.pid("s0a").unwrap());
        let threads = fs::read_dir(format!("{process}/task")).unwrap();
        let mut stats =
            threads.filter_map(|thread| fs::read_to_string(thread.ok()?.path().join("stat")).ok());
        let event_loop = stats.find(|stat| stat.contains("(event-loop)")).unwrap();
        assert_eq!(event_loop.split(' ').nth(40) == Some(SCHED_BATCH), is_oversubscribed);
        if is_oversubscribed {
            assert!(fs::read_to_string(format!("{process}/status")).unwrap().contains("THP_enabled:\t0"));
            eventually("a link to each shard", || {
                cluster.metric("s0a", "skein_peer_connections", |_| true) >= 11
            });
            // Having restarted, it has asked a few shards for its own shard's time. The links bring it nothing else.
            let is_other = |labels: &str| !labels.contains(r#"kind="time""#);
            assert_eq!(cluster.metric("s0a", "skein_peer_messages_received_total", is_other), 0);
        }
    }
}
