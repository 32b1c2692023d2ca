//! Imports from running servers.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use skein_cluster::{Authority, Credentials, Ports, Spec};

use skein_cluster::resp::{Connection, Reply};

use super::{Contents, ask, assert_has, contents, filled_redis, import, words};
use crate::harness::{Cluster, SKEIN, TIMEOUT, eventually, fails_saying, ok, printed, skein, succeeds, text};
use crate::redis::Redis;

const NO_SYNC: [&str; 3] = ["--rename-command", "SYNC", ""];

fn url(address: impl std::fmt::Display) -> String {
    format!("redis://{address}")
}

#[test]
fn a_redis_is_copied_with_or_without_a_snapshot() {
    let cluster = Cluster::start(2);
    for options in [&[][..], &["--repl-diskless-sync", "no"], &NO_SYNC] {
        let Some(redis) = filled_redis(options, 7_000) else { return };
        let (source, address) = (contents(redis.connect()), &redis.address);
        redis
            .connect()
            .pipeline(&[
                "SELECT 2",
                "SET other 2",
                "XGROUP CREATE jobs g 0 MKSTREAM",
                "CONFIG SET requirepass p@ss",
            ])
            .unwrap();
        assert_eq!(cluster.ask("s0a", &["FLUSHALL"]), ok());

        fails_saying(&mut import(&cluster, url(address)), "NOAUTH");
        let said = printed(&import(&cluster, format!("redis://:hunter2@{address}")).output().unwrap());
        assert!(said.contains("WRONGPASS") && !said.contains("hunter2"), "{said}");
        assert_has(cluster.connect("s0a"), &Contents::new());

        let said = succeeds(&mut import(&cluster, format!("redis://:p%40ss@{address}/0")));
        assert_eq!(said.contains("key by key"), options == NO_SYNC);
        assert_has(cluster.connect("s0a"), &source);
        let mut second = import(&cluster, format!("redis://default:p%40ss@{address}/2"));
        let said = succeeds(second.args(["--skip", "consumer-groups"]));
        assert!(said.contains(r#"Skipped consumer groups, in 1 key: "jobs""#), "{said}");
        assert_eq!(cluster.ask("s0a", &["XINFO GROUPS jobs"]), Reply::Array(Vec::new()));
        assert_eq!(cluster.ask("s0a", &["GET other"]), text(2));

        assert_eq!(cluster.ask("s0a", &["FLUSHALL"]), ok());
        succeeds(import(&cluster, url(address)).env("SKEIN_SOURCE_PASSWORD", "p@ss"));
        assert_has(cluster.connect("s0a"), &source);
        assert_eq!(cluster.ask("s0a", &["SELECT 2", "EXISTS other jobs list"]), Reply::Integer(2));
    }
}

#[test]
fn a_save_that_began_before_the_last_write_is_not_taken_for_the_snapshot() {
    let options = ["--repl-diskless-sync", "no", "--rdb-key-save-delay", "3000000"];
    let Some(redis) = Redis::start_with(&options) else { return };
    let (cluster, mut source) = (Cluster::start(1), redis.connect());
    source.call("SET wallet 100").unwrap();
    // As `redis-cli --rdb` asks.
    let mut backup = TcpStream::connect(redis.address.to_string()).unwrap();
    backup.write_all(b"REPLCONF capa eof rdb-only 1\r\n").unwrap();
    backup.read_exact(&mut [0; b"+OK\r\n".len()]).unwrap();
    backup.write_all(b"SYNC\r\n").unwrap();
    eventually("its save", || format!("{:?}", source.call("INFO stats")).contains("sync_full:1"));
    source.pipeline(&["CONFIG SET rdb-key-save-delay 0", "SET wallet 20"]).unwrap();
    succeeds(&mut import(&cluster, url(&redis.address)));
    assert_eq!(cluster.ask("s0a", &["GET wallet"]), text(20));
}

#[test]
fn a_source_that_is_being_written_gives_one_moment_or_an_error() {
    let Some(redis) = filled_redis(&[], 1) else { return };
    let (cluster, has_ended) = (Cluster::start(1), AtomicBool::new(false));
    let run =
        |options: &[&str]| printed(&import(&cluster, url(&redis.address)).args(options).output().unwrap());
    let transfer = ["MULTI", "DECR string:2", "INCR string:3", "EXEC"];
    let mut writer = redis.connect();
    let [scanned, synced, allowed] = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !has_ended.load(Relaxed) {
                writer.pipeline(&transfer).unwrap();
            }
        });
        let said = [&["--scan"][..], &[], &["--scan", "--allow-changes", "--keep-existing"]].map(run);
        has_ended.store(true, Relaxed);
        said
    });
    assert!(
        scanned.contains("nothing was written: the source changed while it was read, in 2 keys"),
        "{scanned}"
    );
    assert!(synced.contains("Imported") && allowed.contains("own value for 2 keys"), "{synced}{allowed}");
    let wallets = words(cluster.ask("s0a", &["MGET string:2 string:3"]));
    assert_eq!(wallets.iter().map(|wallet| wallet.parse::<i64>().unwrap()).sum::<i64>(), 5_005);
}

#[test]
fn a_redis_cluster_is_copied_whole_or_not_at_all() {
    let start = || Redis::start_with(&["--cluster-enabled", "yes"]);
    let (Some(first), Some(second)) = (start(), start()) else { return };
    let (cluster, seed) = (Cluster::start(1), url(&first.address));
    let (mut one, mut other) = (first.connect(), second.connect());
    assert_eq!(ask(&mut one, "CLUSTER ADDSLOTSRANGE 0 8191"), ok());
    fails_saying(&mut import(&cluster, &seed), "only 8192 of 16384 slots");
    assert_eq!(ask(&mut other, "CLUSTER ADDSLOTSRANGE 8192 16383"), ok());
    ask(&mut one, &format!("CLUSTER MEET 127.0.0.1 {} {}", second.address.port, second.address.port + 1));
    for master in [&mut one, &mut other] {
        eventually("the cluster to form", || {
            words(ask(master, "CLUSTER INFO"))[0].contains("cluster_state:ok")
        });
        // Each master takes the keys that are its own.
        master.pipeline(&Vec::from_iter((0..100).map(|key| format!("RPUSH {key} a b")))).unwrap();
    }
    let source: Contents =
        [&first, &second].into_iter().flat_map(|master| contents(master.connect())).collect();
    assert_eq!(source.len(), 100);
    for options in [&[][..], &["--scan"]] {
        succeeds(import(&cluster, &seed).args(options));
        assert_has(cluster.connect("s0a"), &source);
        assert_eq!(cluster.ask("s0a", &["FLUSHALL"]), ok());
    }

    let id = words(ask(&mut one, "CLUSTER MYID")).remove(0);
    assert_eq!(ask(&mut other, &format!("CLUSTER SETSLOT 9000 MIGRATING {id}")), ok());
    fails_saying(&mut import(&cluster, &seed), "are moving");
    let lost = format!("its master {} fails", second.address);
    drop(second);
    fails_saying(&mut import(&cluster, &seed), &lost);
    assert_has(cluster.connect("s0a"), &Contents::new());
}

#[test]
fn a_master_that_its_peers_have_given_up_is_not_copied() {
    let start = || Redis::start_with(&["--cluster-enabled", "yes"]);
    let (Some(deposed), Some(peer)) = (start(), start()) else { return };
    let (cluster, mut one, mut other) = (Cluster::start(1), deposed.connect(), peer.connect());
    assert_eq!(ask(&mut one, "CLUSTER ADDSLOTSRANGE 0 8191"), ok());
    assert_eq!(ask(&mut other, "CLUSTER ADDSLOTSRANGE 8192 16383"), ok());
    ask(&mut one, &format!("CLUSTER MEET 127.0.0.1 {} {}", peer.address.port, peer.address.port + 1));
    for master in [&mut one, &mut other] {
        eventually("the cluster to form", || {
            words(ask(master, "CLUSTER INFO"))[0].contains("cluster_state:ok")
        });
    }
    let id = words(ask(&mut one, "CLUSTER MYID")).remove(0);
    assert_eq!(ask(&mut other, &format!("CLUSTER FORGET {id}")), ok());
    fails_saying(&mut import(&cluster, url(&deposed.address)), "for the working master of its slots");
}

#[test]
fn one_locked_skein_is_copied_to_another() {
    let Some(redis) = filled_redis(&[], 7_000) else { return };
    let [old, new] =
        [2, 1].map(|shards| Cluster::start_like(Spec { locked: true, ..Spec::default() }, shards));
    succeeds(&mut import(&old, redis.save()));
    let file_of = |cluster: &Cluster, user| Authority::at(cluster.local.dir()).credentials_path(user);
    let (reader, node) = (Credentials::load(file_of(&old, "reader")).unwrap(), old.node("s1b"));
    let copy = |port: u16, authority: &Cluster, user| {
        let mut command = Command::new(SKEIN);
        command.args(["import", &format!("rediss://reader:{}@127.0.0.1:{port}", reader.password())]);
        command
            .args(["--connect", &new.node("s0b").client.to_string()])
            .env("SKEIN_CREDENTIALS", file_of(&new, user));
        command.arg("--source-ca").arg(authority.local.dir().join("keys/ca.pem"));
        command
    };
    fails_saying(&mut copy(node.client.port, &new, "app"), "certificate");
    fails_saying(&mut copy(node.cluster_port.unwrap(), &old, "app"), "only one shard's keys");
    fails_saying(&mut copy(node.client.port, &old, "reader"), "NOPERM");
    assert_has(new.connect("s0a"), &Contents::new());
    succeeds(&mut copy(node.client.port, &old, "app"));
    assert_has(new.connect("s0a"), &contents(redis.connect()));
}

#[test]
fn a_restricted_user_of_the_source_must_name_each_database() {
    let (old, new) = (Cluster::start_like(Spec { locked: true, ..Spec::default() }, 1), Cluster::start(1));
    assert_eq!(old.ask("s0a", &["SELECT 3", "RPUSH shop:jobs mail"]), Reply::Integer(1));
    for (user, limit) in [("some", "--databases 0,3"), ("shop", "--keys shop:*")] {
        succeeds(&mut skein(old.local.dir(), &format!("user {user} --role read-write {limit}")));
        succeeds(Command::new("kill").args(["-HUP", &old.local.pid("s0a").unwrap().to_string()]));
        let login = Credentials::load(Authority::at(old.local.dir()).credentials_path(user)).unwrap();
        let address = &old.node("s0a").client;
        eventually("the user", || Connection::open_as(address, Some(&login), TIMEOUT).is_ok());
        let mut copy =
            import(&new, format!("rediss://{user}:{}@127.0.0.1:{}", login.password(), address.port));
        copy.arg("--source-ca").arg(old.local.dir().join("keys/ca.pem"));
        fails_saying(&mut copy, "may not read every key");
        succeeds(copy.args(["--db", "3", "--into-db", "3"]));
        assert_eq!(new.ask("s0a", &["SELECT 3", "LPOP shop:jobs"]), text("mail"));
    }
}

#[test]
fn a_replica_is_copied_only_once_it_has_all_that_its_master_has() {
    let Some(master) = Redis::start_with(&["--repl-ping-replica-period", "1"]) else { return };
    let replica_of = |redis: &Redis| {
        Redis::start_with(&["--replicaof", "127.0.0.1", &redis.address.port.to_string()]).unwrap()
    };
    let (cluster, first) = (Cluster::start(1), replica_of(&master));
    let second = replica_of(&first);
    assert_eq!(master.connect().call("SET wallet old").unwrap(), ok());
    eventually("replication", || second.connect().call("GET wallet").unwrap() == text("old"));
    assert!(succeeds(&mut import(&cluster, url(&second.address))).contains("Imported 1 key"));

    assert_eq!(cluster.ask("s0a", &["FLUSHALL"]), ok());
    master
        .connect()
        .pipeline(&["CONFIG SET requirepass other", "CLIENT KILL TYPE replica", "SET wallet new"])
        .unwrap();
    eventually("the link to break", || {
        words(first.connect().call("INFO replication").unwrap())[0].contains("status:down")
    });
    for (replica, options) in [(&first, &[][..]), (&first, &["--scan"]), (&second, &[])] {
        fails_saying(import(&cluster, url(&replica.address)).args(options), "REPLICAOF NO ONE");
    }
    assert_has(cluster.connect("s0a"), &Contents::new());
    assert_eq!(first.connect().call("REPLICAOF NO ONE").unwrap(), ok());
    assert!(succeeds(&mut import(&cluster, url(&first.address))).contains("Imported 1 key"));
}

#[test]
fn a_replica_that_is_working_off_a_backlog_is_not_copied() {
    let Some(master) = Redis::start_with(&[]) else { return };
    let (cluster, proxy) = (Cluster::start(1), TcpListener::bind("127.0.0.1:0").unwrap());
    let (port, address) = (proxy.local_addr().unwrap().port().to_string(), master.address.to_string());
    // It carries at most 10 kB a second.
    let pass = |mut from: TcpStream, mut to: TcpStream| {
        std::thread::spawn(move || {
            let mut bytes = [0; 1_000];
            while from.read(&mut bytes).is_ok_and(|count| count > 0 && to.write_all(&bytes[..count]).is_ok())
            {
                std::thread::sleep(Duration::from_millis(100));
            }
        })
    };
    std::thread::spawn(move || {
        for near in proxy.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&address) else { return };
            pass(near.try_clone().unwrap(), far.try_clone().unwrap());
            pass(far, near);
        }
    });
    let replica = Redis::start_with(&["--replicaof", "127.0.0.1", &port]).unwrap();
    eventually("replication", || {
        master.connect().call("SET wallet 1").unwrap() == ok()
            && replica.connect().call("GET wallet").unwrap() == text(1)
    });
    master.connect().pipeline(&Vec::from_iter((0..5_000).map(|n| format!("SET {n} {n:01000}")))).unwrap();
    fails_saying(import(&cluster, url(&replica.address)).args(["--timeout", "10s"]), "data may be old");
    assert_has(cluster.connect("s0a"), &Contents::new());
}

#[test]
fn a_replica_is_copied_by_tls_however_it_replicates_and_no_password_goes_in_the_clear() {
    let (cluster, ports) = (Cluster::start(1), Ports::reserve(1).unwrap());
    let new = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";
    for words in [
        "-subj /CN=ca -keyout ca.key -out ca",
        "-subj /CN=redis -keyout key -out cert -CA ca -CAkey ca.key -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE",
    ] {
        succeeds(
            Command::new("openssl").args(new.split(' ')).args(words.split(' ')).current_dir(&cluster.scratch),
        );
    }
    let [ca, key, cert] =
        ["ca", "key", "cert"].map(|it| cluster.scratch.path().join(it).display().to_string());
    let start = |tls_port: u16, options: &str| {
        let options = format!("--tls-port {tls_port} --tls-auth-clients no {options}");
        let files = ["--tls-ca-cert-file", &ca, "--tls-key-file", &key, "--tls-cert-file", &cert];
        Redis::start_with(&Vec::from_iter(options.split_whitespace().chain(files)))
    };
    let [top, middle, bottom] = [0, 1, 2].map(|offset| ports.first() + offset);
    let Some(master) = start(top, "") else { return };
    let first = start(middle, &format!("--replicaof 127.0.0.1 {}", master.address.port)).unwrap();
    let second = start(bottom, &format!("--replicaof 127.0.0.1 {middle} --tls-replication yes")).unwrap();
    let mut admin = master.connect();
    assert_eq!(admin.call("SET seat ada").unwrap(), ok());
    eventually("replication", || second.connect().call("GET seat").unwrap() == text("ada"));
    let copy = |login: &str, port| {
        let mut command = import(&cluster, format!("rediss://{login}127.0.0.1:{port}"));
        command.args(["--source-ca", &ca, "--timeout", "20s"]);
        command
    };
    for port in [middle, bottom] {
        assert!(succeeds(&mut copy("", port)).contains("Imported 1 key"));
        assert_eq!(cluster.ask("s0a", &["DEL seat"]), Reply::Integer(1));
    }

    assert_eq!(admin.call("CONFIG SET requirepass secret").unwrap(), ok());
    assert_eq!(first.connect().call("CONFIG SET requirepass secret").unwrap(), ok());
    fails_saying(&mut copy(":secret@", middle), "gets no password");
    assert!(!words(admin.call("INFO commandstats").unwrap())[0].contains("cmdstat_auth"));
}
