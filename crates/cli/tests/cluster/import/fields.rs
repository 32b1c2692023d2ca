//! Imports of hashes whose fields have deadlines.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Output, Stdio};
use std::thread;

use skein_check::unix_ms;
use skein_cluster::Spec;

use super::*;
use crate::harness::{fails_saying, printed, succeeds};

/// A file of `strings` keys, and then the hash `holds`, whose fields have these deadlines.
fn file(cluster: &Cluster, strings: usize, deadlines_ms: impl Iterator<Item = Option<u64>>) -> PathBuf {
    let field = |(number, deadline_ms): (usize, Option<u64>)| {
        format!(r#"["f{number}","held"{}]"#, deadline_ms.map_or(String::new(), |ms| format!(",{ms}")))
    };
    let fields = Vec::from_iter(deadlines_ms.enumerate().map(field)).join(",");
    let lines =
        String::from_iter((0..strings).map(|key| format!(r#"{{"key":{key},"type":"string","value":1}}"#)));
    let path = cluster.scratch.path().join("holds.json");
    std::fs::write(&path, format!(r#"{lines}{{"key":"holds","type":"hash","value":[{fields}]}}"#)).unwrap();
    path
}

/// Imports from `old` through a relay, which calls `between` before the second reading begins.
fn import_while(old: &Cluster, new: &Cluster, between: impl Fn() + Sync) -> Output {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let readings = std::sync::atomic::AtomicUsize::new(0);
    let relay = |mut from: TcpStream, mut to: TcpStream| {
        let (mut bytes, start) = (vec![0; 64 << 10], b"$4\r\nSCAN\r\n$1\r\n0\r\n");
        while let Ok(length @ 1..) = from.read(&mut bytes) {
            let begins = bytes[..length].windows(start.len()).any(|it| it == start);
            if begins && readings.fetch_add(1, std::sync::atomic::Ordering::SeqCst) == 1 {
                between();
            }
            _ = to.write_all(&bytes[..length]);
        }
        _ = to.shutdown(std::net::Shutdown::Both);
    };
    let mut command = import(new, format!("redis://{address}"));
    let mut child =
        command.args(["--db", "0"]).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    listener.set_nonblocking(true).unwrap();
    thread::scope(|scope| {
        eventually("the import to end", || {
            while let Ok((near, _)) = listener.accept() {
                let far = TcpStream::connect(old.node("s0a").client.to_string()).unwrap();
                let back = (far.try_clone().unwrap(), near.try_clone().unwrap());
                scope.spawn(|| relay(near, far));
                scope.spawn(|| relay(back.0, back.1));
            }
            child.try_wait().unwrap().is_some()
        })
    });
    assert!(readings.into_inner() >= 2);
    child.wait_with_output().unwrap()
}

#[test]
fn a_deadline_that_changes_between_the_readings_stops_the_import() {
    let (old, new) = (Cluster::start(1), Cluster::start(1));
    for change in
        ["HPERSIST seats FIELDS 1 a", "HEXPIRE seats 9000 FIELDS 1 a", "HEXPIRE seats 9000 FIELDS 1 b"]
    {
        old.ask("s0a", &["HSET seats a ann b bob", "HEXPIRE seats 5000 FIELDS 1 a"]);
        let said = printed(&import_while(&old, &new, || drop(old.ask("s0a", &[change]))));
        assert!(said.contains(r#"changed while it was read, in 1 key: "seats""#), "{change}: {said}");
    }
}

#[test]
fn fields_that_end_between_the_readings_are_no_change() {
    let (old, new) = (Cluster::start(1), Cluster::start(1));
    old.ask(
        "s0a",
        &["HSET seats a ann b bob", "HEXPIRE seats 4 FIELDS 1 a", "HSETEX all EX 4 FIELDS 1 a ann"],
    );
    let wait = || eventually("their end", || old.ask("s0a", &["EXISTS all"]) == Reply::Integer(0));
    let output = import_while(&old, &new, wait);
    assert!(output.status.success(), "{}", printed(&output));
    assert_eq!(words(new.ask("s0a", &["KEYS *"])), ["seats"]);
    assert_eq!(words(new.ask("s0a", &["HGETALL seats"])), ["b", "bob"]);
}

#[test]
fn a_deadline_that_the_cluster_would_reject_does_not_stop_an_import_half_way() {
    let level = Some(skein_data::Level::OLDEST);
    let cluster = Cluster::start_like(Spec { level, ..Spec::default() }, 1);
    let path = file(&cluster, 5_000, [Some(253_402_300_799_000)].into_iter());
    fails_saying(&mut import(&cluster, &path), "nothing was written");
    assert_eq!(cluster.ask("s0a", &["DBSIZE"]), Reply::Integer(0));
    succeeds(&mut skein(cluster.local.dir(), "upgrade --finalize"));
    assert!(succeeds(&mut import(&cluster, &path)).contains("Imported 5001 keys"));
    assert!(succeeds(&mut import(&cluster, &path)).contains("had 5001 keys already"));
}

#[test]
fn a_large_hash_is_written_although_its_first_pieces_have_ended() {
    let cluster = Cluster::start(1);
    let soon_ms = unix_ms() + 3_000;
    // At this rate, the strings before it take until then.
    let path = file(&cluster, 8_000, (0..3_000).map(|number| (number < 2_990).then_some(soon_ms)));
    succeeds(import(&cluster, &path).args(["--rate", "2000"]));
    assert_eq!(cluster.ask("s0a", &["HLEN holds"]), Reply::Integer(10));
    assert_eq!(words(cluster.ask("s0a", &["KEYS *[a-z]*"])), ["holds"]);
}

#[test]
fn an_interrupted_import_is_finished_while_fields_end_and_after_most_have() {
    for (first_ms, spread_ms) in [(0, 20_000), (5_000, 1)] {
        let (cluster, now_ms) = (Cluster::start(1), unix_ms());
        let deadline_ms = |number: u64| now_ms + first_ms + number * 7_919 % spread_ms;
        let path = file(&cluster, 0, (0..20_000).map(|it| (it % 200 > 0).then(|| deadline_ms(it))));
        let mut killed =
            import(&cluster, &path).args(["--rate", "2000"]).stderr(Stdio::null()).spawn().unwrap();
        eventually("a piece", || cluster.ask("s0a", &["EXISTS holds"]) == Reply::Integer(1));
        killed.kill().unwrap();
        killed.wait().unwrap();
        eventually("the first ends", || unix_ms() > now_ms + first_ms + 100);
        succeeds(&mut import(&cluster, &path));
        assert_eq!(words(cluster.ask("s0a", &["KEYS *"])), ["holds"]);
        let lasting = String::from_iter((0..20_000).step_by(200).map(|number| format!(" f{number}")));
        assert_eq!(words(cluster.ask("s0a", &[format!("HMGET holds{lasting}")])), ["held"; 100]);
    }
}
