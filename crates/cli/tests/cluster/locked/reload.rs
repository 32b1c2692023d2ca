//! Users and certificates change on SIGHUP, and no node restarts.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use super::*;
use crate::deployment::{Deployment, Server};

const RELOADED: &str = "reloaded its users and keys";

fn hang_up(cluster: &Cluster, id: &str) {
    succeeds(Command::new("sh").args(["-c", &format!("kill -HUP {}", cluster.local.pid(id).unwrap())]));
}

pub(super) fn reload(cluster: &Cluster, ids: &[&str]) {
    for id in ids {
        let count = || cluster.log(id).matches(RELOADED).count();
        let before = count();
        hang_up(cluster, id);
        eventually("a reload", || count() > before);
    }
}

pub(super) fn change(cluster: &Cluster, words: &str) -> String {
    let said = succeeds(&mut skein(cluster.local.dir(), words));
    reload(cluster, &cluster.ids());
    said
}

fn log_in(cluster: &Cluster, user: &Credentials) -> Option<Connection> {
    Connection::open_as(&cluster.node("s0a").client, Some(user), TIMEOUT).ok()
}

#[test]
fn a_removed_user_is_cut_off_whatever_they_are_doing() {
    let cluster = locked(1);
    let (app, node, mut admin) = (user(&cluster, "app"), cluster.node("s0a"), cluster.connect("s0a"));
    let mut connections = ["PING", "MULTI", "SUBSCRIBE news", "PING"].map(|command| {
        let mut connection = log_in(&cluster, &app).unwrap();
        assert!(!matches!(connection.call(command).unwrap(), Reply::Error(_)));
        connection
    });
    connections[3].send(&["BLPOP jobs 0"]).unwrap();
    eventually(
        "the client to block",
        || matches!(admin.call("CLIENT LIST").unwrap(), Reply::Text(list) if list.contains("flags=b")),
    );
    let mut feed = remote("feed", &node.client, &path_of(cluster.local.dir(), "backup"));
    let mut feed = Server(feed.stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(feed.0.stdout.take().unwrap()).lines();
    lines.next().unwrap().unwrap();

    change(&cluster, "user app --remove");
    assert!(connections.iter_mut().all(is_hung_up_on) && log_in(&cluster, &app).is_none());
    change(&cluster, "user backup --remove");
    assert_eq!(cluster.ask("s0a", &["RPUSH jobs secret"]), Reply::Integer(1));
    eventually("the feed to fail", || feed.0.try_wait().unwrap().is_some_and(|end| !end.success()));
    assert!(lines.all(|line| !line.unwrap().contains("secret")));
    assert_eq!(cluster.ask("s0a", &["LPOP jobs"]), text("secret"));
    assert_eq!(admin.call("ECHO here").unwrap(), text("here"));
}

#[test]
fn a_later_login_does_not_save_what_a_removed_user_has_begun() {
    let cluster = locked(1);
    let (app, mut admin) = (user(&cluster, "app"), cluster.connect("s0a"));
    let other = format!("AUTH monitor {}", user(&cluster, "monitor").password());
    let mut connections = ["RESET", &other, &format!("HELLO 2 {other}")].map(|change| {
        let mut connection = log_in(&cluster, &app).unwrap();
        connection.send(&["BLPOP jobs 0", "GET secret", change]).unwrap();
        connection
    });
    eventually(
        "the clients to block",
        || matches!(admin.call("CLIENT LIST").unwrap(), Reply::Text(list) if list.matches("flags=b").count() == 3),
    );
    change(&cluster, "user app --remove");
    // Each frontend hears of the reload before it is asked for its connections.
    assert!(matches!(admin.call("CLIENT LIST").unwrap(), Reply::Text(list) if !list.contains("flags=b")));
    assert!(connections.iter_mut().all(is_hung_up_on));
}

#[test]
fn an_http_request_that_is_under_way_ends_with_its_user() {
    let cluster = locked(1);
    change(&cluster, "user ann --role admin");
    let pair = BASE64_STANDARD.encode(format!("ann:{}", user(&cluster, "ann").password()));
    let mut http = encrypted(&cluster, &cluster.node("s0a").http);
    let head = "POST /resize HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: 9\r\nExpect: 100-continue";
    write!(http, "{head}\r\nAuthorization: Basic {pair}\r\n\r\n").unwrap();
    let mut answer = [0; 25];
    http.read_exact(&mut answer).unwrap();
    assert_eq!(&answer, b"HTTP/1.1 100 Continue\r\n\r\n");
    change(&cluster, "user ann --remove");
    assert!(is_hung_up_on(&mut Connection::over(http)));
}

#[test]
fn two_passwords_overlap_and_a_new_role_applies() {
    let cluster = locked(1);
    let old = user(&cluster, "app");
    let mut with_old = log_in(&cluster, &old).unwrap();
    assert!(!change(&cluster, "user app --add-password").contains("warning"));
    fails_saying(&mut skein(cluster.local.dir(), "user app --add-password"), "two passwords already");
    fails_saying(&mut skein(cluster.local.dir(), "user ap --add-password"), "no user `ap`");
    let new = user(&cluster, "app");
    let mut with_new = log_in(&cluster, &new).unwrap();
    assert!(old.password() != new.password() && log_in(&cluster, &old).is_some());
    assert_eq!(with_old.call("ECHO here").unwrap(), text("here"));

    change(&cluster, "user app --drop-old-password");
    assert!(is_hung_up_on(&mut with_old) && log_in(&cluster, &old).is_none());
    assert_eq!(with_new.pipeline(&["MULTI", "SET seat ann"]).unwrap()[0], ok());

    change(&cluster, "user app --role read-only --keep-password");
    assert!(is_hung_up_on(&mut with_new));
    assert!(log_in(&cluster, &new).unwrap().call("SET seat ann").unwrap().is_error("NOPERM"));
    assert!(change(&cluster, "user app --role read-write").contains("will be cut off"));
    assert!(log_in(&cluster, &new).is_none());
}

#[test]
fn a_bad_file_changes_nothing_and_is_reported() {
    let cluster = locked(1);
    let (dir, app) = (cluster.local.dir(), user(&cluster, "app"));
    let mut connection = log_in(&cluster, &app).unwrap();
    succeeds(&mut skein(dir, "user app --remove"));
    let read = |name: &str| fs::read_to_string(dir.join("keys").join(name)).unwrap();
    let bad = [
        ("users.toml", String::new(), "lists nobody"),
        ("users.toml", read("users.toml")[..60].to_owned(), "does not hold a list of users"),
        ("ca.pem", read("ca.pem") + &read("ca.pem")[..200], "does not hold an authority's certificate"),
        ("node-s0a.pem", read("node-s0b.pem"), "is not valid for this node"),
        ("revoked.txt", "s0b".to_owned(), "does not hold a list of revoked"),
    ];
    for (name, text, complaint) in bad {
        let good = read(name);
        fs::write(dir.join("keys").join(name), text).unwrap();
        hang_up(&cluster, "s0a");
        cluster.wait_until_logged("s0a", &["cannot reload", complaint]);
        eventually("a line in the status", || succeeds(&mut skein(dir, "status")).contains(complaint));
        assert_eq!(cluster.metric("s0a", "skein_reload_failed", |_| true), 1);
        assert!(connection.call("PING").is_ok() && log_in(&cluster, &app).is_some());
        fs::write(dir.join("keys").join(name), good).unwrap();
    }
    reload(&cluster, &["s0a"]);
    assert_eq!(cluster.metric("s0a", "skein_reload_failed", |_| true), 0);
    assert!(is_hung_up_on(&mut connection));
}

#[test]
fn the_open_links_of_a_revoked_key_are_closed() {
    let cluster = locked(1);
    let [leader, kept, revoked] = cluster.replicas(0);
    succeeds(&mut skein(cluster.local.dir(), &format!("issue-cert {revoked}")));
    reload(&cluster, &[&leader, &kept]);
    assert_eq!(cluster.ask(&leader, &["SET seat ann"]), ok());
    cluster.wait_until_logged(&leader, &["turned away", "has been revoked"]);
    assert!(cluster.connect(&revoked).call("GET seat").unwrap().is_error("REFUSED"));
    reload(&cluster, &[&revoked]);
    assert_eq!(cluster.ask(&revoked, &["GET seat"]), text("ann"));
}

#[test]
fn a_revoked_key_neither_gets_the_config_nor_gives_it() {
    let cluster = locked(1);
    let (keys, old_keys) = (cluster.local.dir().join("keys"), cluster.scratch.path().join("old"));
    succeeds(Command::new("cp").arg("-r").arg(&keys).arg(&old_keys));
    succeeds(&mut skein(cluster.local.dir(), "issue-cert s0c"));
    reload(&cluster, &["s0a"]);
    let fetched = cluster.scratch.path().join("fetched.toml");
    for (keys, peer) in [(old_keys, "s0a"), (keys, "s0c")] {
        let mut join = Command::new(SKEIN);
        join.args(["node", "--id", "s0c", "--join", &cluster.node(peer).peer.to_string()]);
        join.arg("--keys").arg(keys).arg("--config").arg(&fetched);
        fails_saying(join.arg("--data").arg(cluster.local.data_dir("s0c")), "has been revoked");
        assert!(!fetched.exists());
    }
}

#[test]
fn the_authority_changes_under_load() {
    let cluster = locked(2);
    let (dir, early) = (cluster.local.dir(), user(&cluster, "app"));
    let (old_keys, mut open) = (cluster.scratch.path().join("old"), log_in(&cluster, &early).unwrap());
    change(&cluster, "issue-cert --new-authority");
    succeeds(Command::new("cp").arg("-r").arg(dir.join("keys")).arg(&old_keys));
    fails_saying(&mut skein(dir, "issue-cert --retire-old"), "`skein issue-cert --all` first");
    assert!(log_in(&cluster, &early).is_some());

    let trusting_both = RemoteCluster::load(dir).unwrap();
    let status = || trusting_both.status(TIMEOUT).unwrap();
    let applied = || status().shards[0].nodes[0].status.as_ref().unwrap().applied_index;
    std::thread::scope(|scope| {
        let bench = scope.spawn(|| succeeds(&mut skein(dir, "bench --rate 200 --duration 6s")));
        for step in ["issue-cert --all", "issue-cert --retire-old"] {
            let goal = applied() + 200;
            eventually("bookings", || applied() >= goal || bench.is_finished());
            change(&cluster, step);
        }
    });
    eventually("a healthy cluster", || status().is_healthy());
    assert!(log_in(&cluster, &early).is_none() && open.call("PING").is_ok());
    assert_eq!(fs::read_to_string(dir.join("keys/ca.pem")).unwrap().matches("BEGIN").count(), 1);

    // The old authority is shut out by itself, and not only by the list.
    fs::remove_file(dir.join("keys/revoked.txt")).unwrap();
    fs::copy(old_keys.join("node-s0a.pem"), dir.join("keys/node-s0a.pem")).unwrap();
    hang_up(&cluster, "s0a");
    cluster.wait_until_logged("s0a", &["cannot reload", "UnknownIssuer"]);
}

/// The unit's own command lines are run, with their paths moved. The copy of the keys stands for systemd's credentials.
#[test]
#[cfg(target_os = "linux")]
fn the_units_reload_gets_past_the_copy_that_systemd_made_at_the_start() {
    let mut prod = Deployment::new("--replicas 1 --shards 1");
    succeeds(Command::new("cp").arg("-r").arg(prod.path("prod/keys")).arg(prod.path("credentials")));
    prod.spawn("s0a", prod.unit_command("skein@.service", "ExecStart=", "s0a"));
    prod.wait_until_healthy();
    // A folder of an earlier release has no such file.
    fs::remove_file(prod.path("prod/keys/revoked.txt")).unwrap();
    for name in ["ann", "bob"] {
        succeeds(&mut prod.skein(&format!("user --dir prod {name} --role monitor")));
        let pid = prod.servers["s0a"].0.id().to_string();
        succeeds(prod.unit_command("skein@.service", "ExecReload=+", "s0a").env("MAINPID", pid));
        let new = Credentials::load(path_of(&prod.path("prod"), name)).unwrap();
        let address = prod.remote().config.first_node().client.clone();
        eventually("the new user to log in", || Connection::open_as(&address, Some(&new), TIMEOUT).is_ok());
    }
}
