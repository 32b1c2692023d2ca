//! Ways past a node's doors that are open to other programs and accounts on its machine.

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use skein_cluster::{Fault, Spec};
use tempfile::TempDir;

use crate::deployment::init;
use crate::harness::{Cluster, SKEIN, eventually, fails_saying, ok, script, skein, succeeds, text};

fn sole_replica(locked: bool) -> Spec {
    Spec { replicas: Some(1), locked, ..Spec::default() }
}

#[test]
fn an_unlocked_node_refuses_a_web_page_whose_name_resolves_to_loopback() {
    let cluster = Cluster::start_like(sole_replica(false), 1);
    let address = &cluster.node("s0a").http;
    let code = |line: &str, host: &str| {
        let (mut http, mut response) = (TcpStream::connect(address.to_connect()).unwrap(), String::new());
        let site = format!("{host}:{}", address.port);
        let headers = if host.is_empty() {
            String::new()
        } else {
            format!("Host: {site}\r\nOrigin: http://{site}\r\n")
        };
        http.write_all(format!("{line} HTTP/1.0\r\n{headers}\r\n").as_bytes()).unwrap();
        http.read_to_string(&mut response).unwrap();
        response[9..12].to_owned()
    };
    for line in ["GET /", "GET /hot", "POST /fault/heal"] {
        // A load balancer's check may name no host.
        assert_eq!(["localhost", "127.0.0.1", "[::1]", ""].map(|host| code(line, host)), ["200"; 4]);
        for host in ["rebound.example", "localhost.example", "127.0.0.1.example"] {
            assert_eq!(code(line, host), "403", "{line} from {host}");
        }
    }
}

/// Runs these lines of bash as the user `nobody`, if this test may.
#[cfg(target_os = "linux")]
fn as_nobody(lines: &str) -> Option<Command> {
    let command = |lines: &str| {
        let mut command = crate::harness::as_root("setpriv");
        command
            .args(["--reuid=65534", "--regid=65534", "--clear-groups", "bash", "-c", lines])
            .current_dir("/");
        command
    };
    command("true").output().is_ok_and(|output| output.status.success()).then(|| command(lines))
}

#[test]
#[cfg(target_os = "linux")]
fn an_unlocked_node_admits_other_users_only_if_asked_to() {
    let cluster = Cluster::start_like(sole_replica(false), 1);
    let node = cluster.node("s0a");
    let send = |port: u16, text: &str| format!("exec 3<>/dev/tcp/127.0.0.1/{port}; printf '{text}' >&3");
    let Some(mut write_and_close) = as_nobody(&send(node.client.port, "SET seat eve\r\n")) else {
        return crate::transactions::skip("other users", "root");
    };
    // The kernel says that root owns what is left of a closed socket.
    cluster.fault(Fault::Pause, "s0a");
    succeeds(&mut write_and_close);
    std::thread::sleep(std::time::Duration::from_millis(100));
    cluster.fault(Fault::Resume, "s0a");
    succeeds(&mut write_and_close);

    let requests = [
        (node.client.port, "QUIT\r\n", "+OK"),
        (node.cluster_port.unwrap(), "QUIT\r\n", "+OK"),
        (node.http.port, "GET /config HTTP/1.0\r\n\r\n", "s0a"),
        (node.peer.port, "config", "s0a"),
    ];
    let ask = |port, text| {
        crate::harness::printed(&as_nobody(&(send(port, text) + "; cat <&3")).unwrap().output().unwrap())
    };
    for (port, text, answer) in requests {
        eventually("a refusal", || {
            let said = ask(port, text);
            assert!(!said.contains(answer), "{said}");
            said.contains("--all-local-users")
        });
    }
    assert_eq!(cluster.ask("s0a", &["SET seat ann NX"]), ok());

    cluster.local.stop().unwrap();
    succeeds(&mut skein(cluster.local.dir(), "up --detach --all-local-users"));
    let _guard = cluster.local.guard().unwrap();
    assert!(!cluster.get("s0a", "/config").1.contains("all_local_users"), "earlier releases reject that");
    for (port, text, answer) in requests {
        eventually("an answer", || ask(port, text).contains(answer));
    }
}

#[test]
#[cfg(target_os = "linux")]
fn an_unlocked_node_tells_nothing_to_another_user_on_a_peers_port() {
    let cluster = Cluster::start(1);
    cluster.fault(Fault::Kill, "s0c");
    cluster.fault(Fault::Kill, "s0b");
    cluster.fault(Fault::Pause, "s0a");
    let listener = std::net::TcpListener::bind(cluster.node("s0c").peer.listen_on()).unwrap();
    let mut give_away = crate::harness::as_root("chown");
    give_away
        .args(["65534", "/proc/self/fd/0"])
        .stdin(std::os::fd::OwnedFd::from(listener.try_clone().unwrap()));
    if !give_away.output().is_ok_and(|output| output.status.success()) {
        return crate::transactions::skip("other users", "root");
    }
    cluster.fault(Fault::Resume, "s0a");
    let (mut dialled, _) = listener.accept().unwrap();
    assert_eq!(dialled.read(&mut [0]).unwrap_or(0), 0);
}

#[test]
#[cfg(target_os = "linux")]
fn an_unlocked_node_that_cannot_tell_users_apart_starts_only_if_all_are_allowed() {
    let cluster = Cluster::start_like(sole_replica(false), 1);
    assert_eq!(cluster.ask("s0a", &["SET seat ann"]), ok());
    cluster.local.stop().unwrap();
    let (dir, scratch) = (cluster.local.dir(), cluster.scratch.path());
    let program = crate::harness::preloading("no_socket_diag.c", "NO_SOCKET_DIAG", scratch, scratch);
    let up = |options: &[&str]| {
        let mut command = Command::new(&program);
        command.args(["up", "--detach", "--dir"]).arg(dir).args(options);
        command
    };
    let _guard = cluster.local.guard().unwrap();
    fails_saying(&mut up(&[]), "CONFIG_INET_DIAG");
    succeeds(&mut up(&["--all-local-users"]));
    assert_eq!(cluster.ask("s0a", &["GET seat"]), text("ann"));
}

/// In a network namespace whose machine has 10.0.0.5, and lacks 10.0.0.6, as it would behind NAT.
#[test]
#[cfg(target_os = "linux")]
fn a_node_listens_only_at_its_address_if_its_machine_has_that() {
    let isolated = |lines: &str| {
        let mut command = crate::harness::as_root("unshare");
        let setup = "set -e; ip link set lo up; ip address add 10.0.0.5/32 dev lo";
        command.args(["--net", "bash", "-c", &format!("{setup}; {lines}")]);
        command
    };
    if !isolated("ss").output().is_ok_and(|output| output.status.success()) {
        return crate::transactions::skip("listeners", "iproute2, and have root");
    }
    for (host, bound) in [("10.0.0.5", "10.0.0.5:"), ("10.0.0.6", "0.0.0.0:"), ("db1.invalid", "*:")] {
        let scratch = TempDir::new().unwrap();
        fs::write(scratch.path().join("hosts"), host).unwrap();
        init(scratch.path(), "--out prod --shards 1 --replicas 1 --memory 8MiB --insecure");
        let lines = format!(
            "{SKEIN:?} node --config prod/cluster.toml --id s0a --data s0a --seals off --insecure >&2 &
            trap 'kill -9 $!; wait; rm -r s0a' EXIT
            until [ $(ss -Hltn | wc -l) = 4 ]; do kill -0 $!; sleep 0.05; done; ss -Hltn"
        );
        let output = isolated(&lines).current_dir(scratch.path()).output().unwrap();
        let sockets = String::from_utf8_lossy(&output.stdout);
        let addresses = sockets.lines().filter_map(|line| line.split_whitespace().nth(3));
        assert_eq!(
            addresses.filter(|it| it.starts_with(bound)).count(),
            4,
            "{}",
            crate::harness::printed(&output)
        );
    }
}

#[test]
fn a_locked_cluster_does_not_start_without_its_keys() {
    let cluster = Cluster::start_like(sole_replica(true), 1);
    assert_eq!(cluster.ask("s0a", &["SET seat ann"]), ok());
    cluster.local.stop().unwrap();
    let (dir, aside) = (cluster.local.dir(), cluster.scratch.path());
    let secrets = ["keys", "credentials", "authority.key"];
    for (name, advice) in secrets.into_iter().zip(["cannot read", "is locked", "is locked"]) {
        fs::rename(dir.join(name), aside.join(name)).unwrap();
        fails_saying(&mut skein(dir, "up --detach"), advice);
    }
    let mut by_hand = Command::new(SKEIN);
    by_hand.args(["node", "--id", "s0a", "--data", "/dev/null/data", "--config"]);
    fails_saying(by_hand.arg(cluster.local.config_path()), "give --keys");

    secrets.into_iter().for_each(|name| fs::rename(aside.join(name), dir.join(name)).unwrap());
    succeeds(&mut skein(dir, "up --detach"));
    let _guard = cluster.local.guard().unwrap();
    assert_eq!(cluster.ask("s0a", &["GET seat"]), text("ann"));
}

#[test]
fn no_other_account_can_read_a_data_folder() {
    let cluster = Cluster::start_after(sole_replica(true), 1, |local, scratch| {
        local.with_program(script(&format!("umask 022; exec {SKEIN:?} \"$@\""), scratch))
    });
    let data = cluster.local.data_dir("s0a");
    let is_open = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o077 != 0;
    assert!(![data.clone(), data.join("log"), data.join("store/manifest")].iter().any(|path| is_open(path)));

    // As after a restore from a backup.
    cluster.fault(Fault::Kill, "s0a");
    fs::set_permissions(&data, Permissions::from_mode(0o755)).unwrap();
    cluster.local.start().unwrap();
    assert!(!is_open(&data));
}

#[test]
fn the_unit_of_a_deployment_names_a_user_for_each_node() {
    let scratch = TempDir::new().unwrap();
    fs::write(scratch.path().join("hosts"), "db1\ndb2\ndb3\n").unwrap();
    init(scratch.path(), "--out prod");
    let unit = fs::read_to_string(scratch.path().join("prod/skein@.service")).unwrap();
    let user = unit.lines().find_map(|line| line.strip_prefix("User=")).unwrap();
    assert!(user.contains("%i") && unit.contains("\nDynamicUser=yes\n"));
    let longest = user.replace("%i", &"x".repeat(skein_cluster::MAX_ID_BYTES));
    assert!(longest.len() <= 31, "systemd refuses the user {longest}");
}

/// With a dynamic user, systemd keeps the state directory under /var/lib/private.
#[test]
fn the_unit_of_a_deployment_waits_for_the_volume_of_its_node() {
    let scratch = TempDir::new().unwrap();
    fs::write(scratch.path().join("hosts"), "db1\ndb2\ndb3\n").unwrap();
    for (out, option) in [("locked", ""), ("open", "--insecure")] {
        init(scratch.path(), &format!("--out {out} {option}"));
        let unit = fs::read_to_string(scratch.path().join(out).join("skein@.service")).unwrap();
        let (general, service) = unit.split_once("[Service]").unwrap();
        let state = service.lines().find_map(|line| line.strip_prefix("StateDirectory=")).unwrap();
        let mounts = general.lines().find_map(|line| line.strip_prefix("RequiresMountsFor=")).unwrap();
        assert!(mounts.split(' ').any(|path| path == format!("/var/lib/private/{state}")), "{mounts}");
    }
}
