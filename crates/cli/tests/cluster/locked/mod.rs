//! A locked cluster's three doors, each tried without credentials, with the wrong role, and as another cluster.

mod audit;
mod dead_keys;
mod expiry;
mod peers;
mod reload;
mod restricted;
mod rights;

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, iter};

use base64::prelude::{BASE64_STANDARD, Engine};
use skein_cluster::resp::{Connection, Reply};
use skein_cluster::{Address, Authority, ClusterStatus, Credentials, Fault, RemoteCluster, Spec};
use skein_trust::{Channel, Keys};

use crate::deployment::{init, skein_in};
use crate::harness::{Cluster, SKEIN, TIMEOUT, eventually, fails_saying, ok, skein, succeeds, text};

fn seen_by(cluster: &Cluster, user: &Credentials) -> RemoteCluster {
    RemoteCluster { config: cluster.local.config().clone(), credentials: Some(user.clone()) }
}

fn locked(shards: u16) -> Cluster {
    Cluster::start_like(Spec { locked: true, ..Spec::default() }, shards)
}

fn path_of(dir: &Path, user: &str) -> PathBuf {
    Authority::at(dir).credentials_path(user)
}

fn user(cluster: &Cluster, name: &str) -> Credentials {
    Credentials::load(path_of(cluster.local.dir(), name)).unwrap()
}

/// The folder of another authority, with the same nodes and users.
fn rival(cluster: &Cluster) -> PathBuf {
    let dir = cluster.scratch.path().join("rival");
    skein_cluster::LocalCluster::create(&dir, &Spec { locked: true, ..Spec::default() }).unwrap();
    dir
}

/// TLS, but no password yet.
fn encrypted(cluster: &Cluster, address: &Address) -> Channel {
    encrypted_for(&user(cluster, "monitor"), address)
}

fn encrypted_for(user: &Credentials, address: &Address) -> Channel {
    let tcp = TcpStream::connect(address.to_connect()).unwrap();
    tcp.set_nodelay(true).unwrap();
    tcp.set_read_timeout(Some(TIMEOUT)).unwrap();
    user.secure_blocking(&address.host, tcp).unwrap()
}

fn is_hung_up_on(connection: &mut Connection) -> bool {
    connection.receive().is_err_and(|error| error.kind() != ErrorKind::TimedOut)
}

fn remote(words: &str, address: &Address, credentials: &Path) -> Command {
    let mut command = Command::new(SKEIN);
    command
        .args(words.split(' '))
        .args(["--connect", &address.to_string()])
        .env("SKEIN_CREDENTIALS", credentials);
    command
}

#[test]
fn the_client_port_takes_tls_a_password_and_the_right_role() {
    let cluster = locked(1);
    let address = &cluster.node("s0b").client;
    assert_eq!(cluster.ask("s0b", &["SET seat ann"]), ok());

    let mut plain = Connection::open(address, TIMEOUT).unwrap();
    assert!(matches!(plain.call("GET seat").unwrap(), Reply::Error(why) if why.contains("connect with TLS")));
    assert!(is_hung_up_on(&mut plain));

    let theirs = Credentials::load(path_of(&rival(&cluster), "admin")).unwrap();
    let refusal = Connection::open_as(address, Some(&theirs), TIMEOUT).err().unwrap();
    assert!(refusal.to_string().contains("UnknownIssuer"), "{refusal}");
    let mut stranger = Connection::over(encrypted(&cluster, address));
    assert!(stranger.call(&format!("AUTH admin {}", theirs.password())).unwrap().is_error("WRONGPASS"));
    for command in ["GET seat", "SET seat bob", "CLUSTER SLOTS"] {
        assert!(stranger.call(command).unwrap().is_error("NOAUTH"));
    }

    for (name, command) in [("monitor", "GET seat"), ("reader", "SET seat bob"), ("app", "FLUSHALL")] {
        let mut connection = Connection::open_as(address, Some(&user(&cluster, name)), TIMEOUT).unwrap();
        assert!(connection.call(command).unwrap().is_error("NOPERM"), "{name} may {command}");
    }
    let hello = format!("HELLO 2 AUTH reader {}", user(&cluster, "reader").password());
    assert!(matches!(stranger.call(&hello).unwrap(), Reply::Array(_)));
    eventually("the reader to read", || stranger.call("GET seat").unwrap() == text("ann"));
}

fn request(mut stream: impl Read + Write, line: &str, user: Option<&Credentials>, more: &str) -> String {
    let pair = user.map(|user| BASE64_STANDARD.encode(format!("{}:{}", user.user(), user.password())));
    let login = pair.map_or_else(String::new, |pair| format!("Authorization: Basic {pair}\r\n"));
    let head = format!("{line} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n{login}{more}\r\n");
    stream.write_all(head.as_bytes()).unwrap();
    let mut response = Vec::new();
    stream.read_to_end(&mut response).unwrap();
    String::from_utf8_lossy(&response).into_owned()
}

#[test]
fn the_http_port_takes_tls_a_password_and_the_right_role() {
    let cluster = locked(1);
    let address = &cluster.node("s0a").http;
    let code = |line, user, more| request(encrypted(&cluster, address), line, user, more)[9..12].to_owned();
    let [admin, app, monitor] = ["admin", "app", "monitor"].map(|name| user(&cluster, name));
    let theirs = Credentials::load(path_of(&rival(&cluster), "admin")).unwrap();

    let plain = request(TcpStream::connect(address.to_connect()).unwrap(), "GET /status", Some(&admin), "");
    assert!(plain.starts_with("HTTP/1.0 400") && plain.contains("use https"), "{plain}");
    for line in [
        "GET /",
        "GET /status",
        "GET /config",
        "GET /health/../status",
        "POST /health",
        "GET /metrics",
        "GET /hot",
        "POST /unsafe-recover/1",
        "POST /confirm-not-restored",
    ] {
        assert_eq!([code(line, None, ""), code(line, Some(&theirs), "")], ["401"; 2], "{line}");
    }
    assert_eq!(["GET /health", "HEAD /health", "GET /live"].map(|line| code(line, None, "")), ["200"; 3]);
    eventually("a probe without a password", || code("GET /safe-to-stop", None, "") == "200");
    assert_eq!(["GET /", "GET /metrics"].map(|line| code(line, Some(&monitor), "")), ["200"; 2]);
    for line in [
        "POST /unsafe-recover/1",
        "POST /confirm-not-restored",
        "POST /promote/s0a",
        "POST /turn/take/1",
        "POST /reinitialize/1",
        "POST /fault/cut",
    ] {
        assert_eq!(code(line, Some(&app), ""), "403");
        assert_eq!(code(line, Some(&admin), "Origin: https://elsewhere\r\n"), "403");
    }
    assert_eq!(code("POST /fault/heal", Some(&admin), "Origin: https://node\r\n"), "200");
    assert!(seen_by(&cluster, &theirs).metrics(cluster.node("s0a")).is_err());

    // Only a user is told why a node is not ready.
    cluster.fault(Fault::Cut, "s0a");
    eventually("the node not to be ready", || code("GET /health", None, "") == "503");
    let is_told = |user| request(encrypted(&cluster, address), "GET /health", user, "").contains("no leader");
    assert_eq!([None, Some(&monitor)].map(is_told), [false, true]);
}

#[test]
fn the_tools_work_with_credentials_and_no_secret_shows() {
    let cluster = locked(2);
    let (dir, node) = (cluster.local.dir(), cluster.node("s0a"));
    let mut shown = succeeds(&mut remote("status --json", &node.client, &path_of(dir, "monitor")));
    let bench = "bench --rate 200 --duration 2s";
    shown += &succeeds(&mut remote(bench, &node.client, &path_of(dir, "app")));
    fails_saying(&mut remote(bench, &node.client, &path_of(dir, "reader")), "NOPERM");
    fails_saying(
        &mut remote("unsafe-recover s0b", &node.client, &path_of(dir, "admin")),
        "nothing to recover",
    );
    fails_saying(remote("status", &node.client, dir).env_remove("SKEIN_CREDENTIALS"), "is locked");

    let admin = user(&cluster, "admin");
    for line in ["GET /config", "GET /status", "GET /metrics"] {
        shown += &request(encrypted(&cluster, &node.http), line, Some(&admin), "");
    }
    shown += &succeeds(Command::new("ps").args([
        "-ww",
        "-o",
        "args",
        "-p",
        &cluster.local.pid("s0a").unwrap().to_string(),
    ]));
    shown.extend(cluster.ids().iter().map(|id| cluster.log(id)));
    let files = ["keys/users.toml", "keys/node-s0a.pem", "credentials/admin.toml", "credentials/app.toml"];
    for file in files.map(|file| fs::read_to_string(dir.join(file)).unwrap()) {
        // Every password and hash, and every full line of a key, has 64 characters.
        let secrets: Vec<_> = file.split(['"', '\n']).filter(|word| word.len() == 64).collect();
        assert!(!secrets.is_empty() && !secrets.iter().any(|secret| shown.contains(secret)));
    }

    let (old, new) = (user(&cluster, "app"), succeeds(&mut skein(dir, "user ann --role read-only")));
    assert!(!new.contains(user(&cluster, "ann").password()));
    succeeds(&mut skein(dir, "user app --remove"));
    succeeds(&mut skein(dir, "issue-cert s0a"));
    cluster.fault(Fault::Kill, "s0a");
    cluster.fault(Fault::Restart, "s0a");
    cluster.wait_until(ClusterStatus::is_healthy);
    let logs_in = |user| Connection::open_as(&node.client, Some(&user), TIMEOUT).is_ok();
    assert!(logs_in(user(&cluster, "ann")) && !logs_in(old));
}

#[test]
fn idle_strangers_are_dropped_and_keep_nobody_out() {
    let cluster = locked(1);
    let node = cluster.node("s0a");
    let mut known = cluster.connect("s0a");
    let silent = [&node.client, &node.peer, &node.http].map(|port| Connection::open(port, TIMEOUT).unwrap());
    let nameless = [&node.client, &node.http].map(|port| Connection::over(encrypted(&cluster, port)));
    assert_eq!(cluster.ask("s0a", &["SET seat ann"]), ok());
    assert!(silent.into_iter().chain(nameless).all(|mut stranger| is_hung_up_on(&mut stranger)));
    assert_eq!(known.call("ECHO here").unwrap(), text("here"));
}

#[test]
fn clients_that_together_hold_too_much_are_dropped() {
    let cluster = Cluster::start(1);
    let mut modest = cluster.connect("s0a");
    modest.pipeline(&["MULTI", "ECHO unharmed"]).unwrap();
    // Each is within its own limits, but 45 times 7 MB is more than the node's budget.
    let set = format!("SET k {}", "v".repeat(1_000_000));
    let block: Vec<_> = iter::once("MULTI").chain(iter::repeat_n(&*set, 7)).collect();
    let mut hoarders: Vec<_> = (0..45).map(|_| cluster.connect("s0a")).collect();
    hoarders.iter_mut().for_each(|hoarder| drop(hoarder.pipeline(&block)));
    let left = hoarders.iter_mut().filter_map(|hoarder| hoarder.call("DISCARD").ok()).count();
    assert!((30..=38).contains(&left), "{left} are left");
    assert_eq!(modest.call("EXEC").unwrap(), Reply::Array(vec![text("unharmed")]));
}

#[test]
fn a_deployment_listens_beyond_loopback_only_if_it_is_locked_or_told_to() {
    let scratch = tempfile::TempDir::new().unwrap();
    let skein = |words: &str| skein_in(scratch.path(), words);
    fs::write(scratch.path().join("hosts"), "db1 east\ndb2 west\ndb3 north\n").unwrap();
    init(scratch.path(), "--out locked --shards 2");
    init(scratch.path(), "--out open --insecure");
    fails_saying(&mut skein("init --hosts hosts --founders founders --out locked"), "holds files already");
    let node = "node --config locked/cluster.toml --id s1a --data data";
    fails_saying(&mut skein(node), "give --keys");
    fails_saying(&mut skein(&format!("{node} --keys open/keys")), "cannot read");

    let unit = |dir: &str| fs::read_to_string(scratch.path().join(dir).join("skein@.service")).unwrap();
    assert!(unit("locked").contains(" --keys ") && !unit("locked").contains("--insecure"));
    assert!(unit("open").contains(" --insecure\n") && !unit("open").contains("keys"));
    let config = skein_cluster::Config::load(scratch.path().join("locked/cluster.toml")).unwrap();
    assert!(!config.fault_injection);
    for (place, node) in config.nodes() {
        Keys::load(&scratch.path().join("locked/keys"), &node.id, node.identity(place), &node.hosts())
            .unwrap();
    }
}
